package io.leeway.agent.series.graph;

import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the expressions that a token can best do without. Those have a long rate of series of which
 * it has a far shorter one too, as a rule does whose long rate is made of the short one's steps.
 */
final class SpareRates {
  private static final Duration LONGEST_SHORT = Duration.ofMinutes(15);

  /** A long rate has ten steps or more, and the rate of each step spans two. */
  private static final int LEAST_MULTIPLE = 5;

  private SpareRates() {}

  static Set<Root> among(List<Root> roots) {
    Map<List<Object>, Duration> shortest = new HashMap<>();
    for (Root root : roots) {
      ratesOf(root)
          .forEach(
              rate ->
                  shortest.merge(
                      seriesOf(root, rate),
                      rate.window(),
                      (one, other) -> one.compareTo(other) <= 0 ? one : other));
    }
    return roots.stream()
        .filter(root -> ratesOf(root).anyMatch(rate -> isSpare(root, rate, shortest)))
        .collect(Collectors.toSet());
  }

  private static boolean isSpare(Root root, WindowCall rate, Map<List<Object>, Duration> shortest) {
    Duration length = rate.window();
    return length.compareTo(LONGEST_SHORT) > 0
        && length.dividedBy(shortest.getOrDefault(seriesOf(root, rate), length)) >= LEAST_MULTIPLE;
  }

  private static Stream<WindowCall> ratesOf(Root root) {
    return root.demand().expression().parts().stream()
        .filter(WindowCall.class::isInstance)
        .map(WindowCall.class::cast)
        .filter(call -> call.function() == WindowCall.Function.RATE);
  }

  private static List<Object> seriesOf(Root root, WindowCall rate) {
    return List.of(root.demand().token, rate.selector().metric(), rate.selector().tests());
  }
}
