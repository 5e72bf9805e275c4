package io.leeway.agent.series.graph;

import io.leeway.agent.series.Loss;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * When each {@link Loss} ended, which a window that is made later must know. Beyond its limits, the
 * oldest losses count as one loss of everything.
 */
final class Losses {
  private static final int MOST_LOSSES = 256;
  private static final int MOST_NAMES = 20_000;

  private final Map<Loss, Long> endedAtUs = new LinkedHashMap<>(0);

  void add(Loss loss, long untilUs) {
    endedAtUs.merge(loss, untilUs, Math::max);
    long forgottenUntilUs = Long.MIN_VALUE;
    while (endedAtUs.size() > MOST_LOSSES
        || endedAtUs.keySet().stream().mapToInt(Loss::nameCount).sum() > MOST_NAMES) {
      Loss oldest = Collections.min(endedAtUs.entrySet(), Map.Entry.comparingByValue()).getKey();
      forgottenUntilUs = Objects.requireNonNull(endedAtUs.remove(oldest));
    }
    if (forgottenUntilUs != Long.MIN_VALUE) {
      endedAtUs.merge(Loss.OF_EVERYTHING, forgottenUntilUs, Math::max);
    }
  }

  void tell(SelectorNode leaf) {
    endedAtUs.forEach(leaf::onLoss);
  }

  void write(WireWriter out) {
    out.list(endedAtUs.entrySet(), (it, to) -> it.getKey().write(to.signed(it.getValue())));
  }

  /** Adds what {@link #write} wrote, so much later by the present clock. */
  void read(WireReader in, long shiftUs) {
    in.list(one -> Map.entry(one.signed(), Loss.read(one)))
        .forEach(it -> add(it.getValue(), it.getKey() + shiftUs));
  }
}
