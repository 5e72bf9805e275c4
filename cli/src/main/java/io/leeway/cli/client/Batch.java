package io.leeway.cli.client;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.client.LeewayException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Makes one write for each of a command's ids, with an exit code that is true of them all. */
final class Batch {
  private Batch() {}

  /**
   * Goes on after a write that is refused or pending. It stops at one that no coordinator serves,
   * since each of the rest would wait as long.
   */
  static void run(List<String> ids, Consumer<String> remark, Consumer<String> write) {
    Map<String, RuntimeException> failures = new LinkedHashMap<>();
    List<String> untried = new ArrayList<>(ids);
    boolean hasChanged = false;
    while (!untried.isEmpty()) {
      String id = untried.remove(0);
      try {
        write.accept(id);
        hasChanged = true;
      } catch (LeewayException | IllegalArgumentException e) {
        failures.put(id, e);
        if (e instanceof LeewayException failure && mayBeMade(failure) && !failure.isPending()) {
          break;
        }
      }
    }
    if (failures.isEmpty()) {
      return;
    } else if (ids.size() > 1) {
      failures.forEach((id, failure) -> remark.accept(id + ": " + failure.getMessage()));
    }
    if (!untried.isEmpty()) {
      remark.accept("not tried: " + String.join(" ", untried));
    }
    throw outcomeOf(List.copyOf(failures.values()), hasChanged, ids.size());
  }

  /** A refusal's exit code means that nothing was changed. */
  private static RuntimeException outcomeOf(
      List<RuntimeException> failures, boolean hasChanged, int count) {
    return failures.stream()
        .filter(failure -> failure instanceof LeewayException known && mayBeMade(known))
        .findFirst()
        .orElse(
            hasChanged
                ? new CommandFailure(
                    Exit.FAILED,
                    "%d of %d were refused, and the rest are done"
                        .formatted(failures.size(), count))
                : failures.get(0));
  }

  private static boolean mayBeMade(LeewayException failure) {
    return failure.kind() == LeewayException.Kind.UNAVAILABLE;
  }
}
