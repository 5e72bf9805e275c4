package io.leeway.simulation.scenario;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * A query of the metric {@code load}, and what the documents say that it means. It knows nothing of
 * schemas, terms or rosters.
 *
 * @param isScaled whether each value is doubled, so that the aggregate is not a plain one
 * @param by the label that it is grouped by, or empty
 */
record MixedQuestion(Kind kind, List<LabelTest> tests, boolean isScaled, String by) {
  private static final List<LabelTest> TESTS =
      List.of(
          new LabelTest("env", true, "x"),
          new LabelTest("env", false, "x"),
          new LabelTest("env", true, ""),
          new LabelTest("site", true, "a"),
          new LabelTest("instance", false, "s1"));

  enum Kind {
    SUM("sum BY (OF)"),
    AVERAGE("avg BY (OF)"),
    RATIO("sum BY (OF) / max BY (OF)"),
    MIN("min BY (OF)"),
    COUNT("count BY (OF > 50)"),
    MEDIAN("quantile BY (0.5, OF)"),
    FIRST("topk BY (1, OF)");

    private final String text;

    Kind(String text) {
      this.text = text;
    }
  }

  record LabelTest(String label, boolean isEqual, String value) {
    boolean passes(Server server, Line line) {
      return server.label(label, line).equals(value) == isEqual;
    }

    String text() {
      return label + (isEqual ? "='" : "!='") + value + "'";
    }
  }

  /** One series, whose own label {@code env} may be empty. */
  record Line(String env, double value) {}

  record Server(
      String id,
      String site,
      String env,
      boolean hasGauge,
      boolean hasLostGauge,
      double gauge,
      List<Line> lines) {
    /** A server's own labels win over those of its series. */
    String label(String name, Line line) {
      return switch (name) {
        case "env" -> env.isEmpty() ? line.env() : env;
        case "site" -> site;
        case "instance" -> id;
        default -> "";
      };
    }
  }

  static MixedQuestion random(Random random) {
    List<LabelTest> tests = new ArrayList<>();
    for (int left = random.nextInt(3); left > 0; left--) {
      tests.add(pick(random, TESTS));
    }
    return new MixedQuestion(
        pick(random, List.of(Kind.values())),
        tests.stream().distinct().toList(),
        random.nextInt(3) == 0,
        pick(random, List.of("", "", "site", "env", "env", "instance")));
  }

  static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  String text() {
    String selector =
        "load{" + String.join(",", tests.stream().map(LabelTest::text).toList()) + "}";
    return kind.text
            .replace("BY", by.isEmpty() ? "" : "by (" + by + ")")
            .replace("OF", isScaled ? selector + " * 2" : selector)
        + " within 0.01";
  }

  boolean isZeroWhenEmpty() {
    return kind == Kind.SUM || kind == Kind.COUNT;
  }

  /** Whether it may be refused, or unavailable, for being grouped by a label of series. */
  boolean needsLabelOfServers() {
    return !by.isEmpty() && (kind == Kind.MEDIAN || kind == Kind.FIRST);
  }

  /** Whether it selects the server's gauge. */
  boolean selects(Server server) {
    return passes(server, new Line("", server.gauge()));
  }

  /** Whether it has a value in each group, and nothing that it may select is unknown. */
  boolean canBeBoundedOver(List<Server> servers) {
    Map<String, Double> values = valuesOver(servers);
    return !values.isEmpty()
        && values.values().stream().allMatch(Double::isFinite)
        && servers.stream().noneMatch(Server::hasLostGauge)
        && !(needsLabelOfServers() && servers.stream().anyMatch(this::isGroupedBySeries));
  }

  /** By the value of the label that it is grouped by. */
  Map<String, Double> valuesOver(List<Server> servers) {
    Map<String, List<Double>> groups = new HashMap<>();
    for (Server server : servers) {
      for (Line line : selectedOf(server)) {
        groups
            .computeIfAbsent(server.label(by, line), first -> new ArrayList<>())
            .add(line.value() * (isScaled ? 2 : 1));
      }
    }
    Map<String, Double> values = new HashMap<>();
    groups.forEach((group, all) -> values.put(group, reduce(all.stream().sorted().toList())));
    return values;
  }

  private boolean isGroupedBySeries(Server server) {
    return selectedOf(server).stream()
        .anyMatch(line -> !server.label(by, line).equals(server.label(by, new Line("", 0))));
  }

  /** Series hide a gauge of their name, except from a plain aggregate of labels that it has. */
  private List<Line> selectedOf(Server server) {
    if (server.hasLostGauge()) {
      return List.of();
    }
    boolean namesEnv = by.equals("env") || tests.stream().anyMatch(it -> it.label().equals("env"));
    boolean lacksLabel = namesEnv && server.env().isEmpty();
    boolean takesGauge =
        server.hasGauge() && (!(isScaled || lacksLabel) || server.lines().isEmpty());
    List<Line> lines = takesGauge ? List.of(new Line("", server.gauge())) : server.lines();
    return lines.stream().filter(line -> passes(server, line)).toList();
  }

  private boolean passes(Server server, Line line) {
    return tests.stream().allMatch(test -> test.passes(server, line));
  }

  private double reduce(List<Double> sorted) {
    double sum = sorted.stream().mapToDouble(value -> value).sum();
    double max = sorted.get(sorted.size() - 1);
    return switch (kind) {
      case SUM -> sum;
      case AVERAGE -> sum / sorted.size();
      case RATIO -> sum / max;
      case MIN -> sorted.get(0);
      case COUNT -> sorted.stream().filter(value -> value > 50).count();
      case MEDIAN -> sorted.get((sorted.size() - 1) / 2);
      case FIRST -> max;
    };
  }
}
