package io.leeway.coordinator.admission;

import io.leeway.coordinator.admission.Cost.Input;
import java.util.HashMap;
import java.util.Map;

/** A sum of costs, in which an input that several of them have counts once. */
final class Account {
  private static final class Use {
    final long bytes;
    int users;

    Use(long bytes) {
      this.bytes = bytes;
    }
  }

  private final Map<Input, Use> uses = new HashMap<>();
  private long bytes;

  long bytes() {
    return bytes;
  }

  boolean isEmpty() {
    return uses.isEmpty();
  }

  void add(Cost cost) {
    bytes += extraFor(cost);
    cost.inputBytes()
        .forEach((input, size) -> uses.computeIfAbsent(input, i -> new Use(size)).users++);
  }

  /** It must have been added. */
  void remove(Cost cost) {
    bytes -= cost.ownBytes();
    for (Input input : cost.inputBytes().keySet()) {
      Use use = uses.get(input);
      if (use != null && --use.users == 0) {
        uses.remove(input);
        bytes -= use.bytes;
      }
    }
  }

  /** How much the sum would grow. */
  long extraFor(Cost cost) {
    long extra = cost.ownBytes();
    for (Map.Entry<Input, Long> input : cost.inputBytes().entrySet()) {
      extra += uses.containsKey(input.getKey()) ? 0 : input.getValue();
    }
    return extra;
  }

  /** Whether the costs of both accounts together are within a limit. */
  boolean fitsWith(Account other, long limitBytes) {
    long total = bytes + other.bytes;
    if (total > limitBytes) {
      for (Map.Entry<Input, Use> use : other.uses.entrySet()) {
        total -= uses.containsKey(use.getKey()) ? use.getValue().bytes : 0;
      }
    }
    return total <= limitBytes;
  }
}
