package io.leeway.simulation.scenario;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingDouble;
import static java.util.stream.Collectors.toSet;

import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A random alert's condition, with its meaning in PromQL worked out by hand.
 *
 * @param by the label by which all its aggregates are grouped, or nothing
 * @param meaning gives the values of that label for which it holds over some servers
 */
record RandomCondition(
    String text, String by, List<String> metrics, Function<List<Server>, Set<String>> meaning) {
  static final List<String> METRICS = List.of("cpu", "gpu", "disk");

  /** A server, with one value of each metric that it has. */
  record Server(String id, Map<String, String> labels, Map<String, Double> values) {
    String label(String name) {
      return labels.getOrDefault(name, "");
    }
  }

  static RandomCondition of(Random random) {
    return of(random, pick(random, List.of("", "", "site", "pool")), random.nextInt(3));
  }

  static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static RandomCondition of(Random random, String by, int depth) {
    if (depth == 0) {
      return leaf(random, by);
    }
    RandomCondition left = of(random, by, depth - 1);
    RandomCondition right = of(random, by, random.nextInt(depth));
    String operator = pick(random, List.of("or", "or", "and", "unless"));
    return new RandomCondition(
        "(%s) %s (%s)".formatted(left.text, operator, right.text),
        by,
        Stream.concat(left.metrics.stream(), right.metrics.stream()).toList(),
        servers -> {
          Set<String> groups = new HashSet<>(left.meaning.apply(servers));
          Set<String> others = right.meaning.apply(servers);
          switch (operator) {
            case "or" -> groups.addAll(others);
            case "and" -> groups.retainAll(others);
            default -> groups.removeAll(others);
          }
          return groups;
        });
  }

  private static RandomCondition leaf(Random random, String by) {
    String metric = pick(random, METRICS);
    if (by.isEmpty() && random.nextInt(5) == 0) {
      return new RandomCondition(
          "absent(" + metric + ")",
          by,
          List.of(metric),
          servers ->
              servers.stream().anyMatch(it -> it.values.containsKey(metric))
                  ? Set.of()
                  : Set.of(""));
    }
    String aggregate = pick(random, List.of("sum", "avg", "min", "max"));
    double level = random.nextInt(90) + 0.37;
    // A gauge's sum of nothing is 0, as documented, so a sum is tested only from above.
    boolean isUpward = aggregate.equals("sum") || random.nextBoolean();
    String text =
        "%s by (%s) (%s) %s %s".formatted(aggregate, by, metric, isUpward ? ">" : "<", level);
    return new RandomCondition(
        text,
        by,
        List.of(metric),
        servers ->
            servers.stream()
                .filter(it -> it.values.containsKey(metric))
                .collect(
                    groupingBy(
                        it -> it.label(by),
                        summarizingDouble(it -> it.values.getOrDefault(metric, 0.0))))
                .entrySet()
                .stream()
                .filter(group -> (valueOf(aggregate, group.getValue()) > level) == isUpward)
                .map(Map.Entry::getKey)
                .collect(toSet()));
  }

  private static double valueOf(String aggregate, DoubleSummaryStatistics values) {
    return switch (aggregate) {
      case "sum" -> values.getSum();
      case "avg" -> values.getAverage();
      case "min" -> values.getMin();
      default -> values.getMax();
    };
  }
}
