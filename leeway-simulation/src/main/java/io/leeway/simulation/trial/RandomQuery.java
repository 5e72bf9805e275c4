package io.leeway.simulation.trial;

import io.leeway.core.metric.Metric;
import io.leeway.core.query.Query;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;

/** Makes up queries, in the user's own language. Each has a bound that exact values can meet. */
final class RandomQuery {
  private static final List<String> QUANTILES = List.of("0", "0.2", "0.5", "0.9", "0.99", "1");

  private final Fleet fleet;
  private final Chance chance;

  RandomQuery(Fleet fleet, Chance chance) {
    this.fleet = fleet;
    this.chance = chance;
  }

  /** An expression over one metric, as yet without a bound. */
  record Question(String expression, Metric metric) {}

  Question question() {
    Metric metric = chance.pick(fleet.metrics());
    String series = metric.name() + selector();
    String aggregate = chance.pick(List.of("sum", "sum", "avg", "min", "max", "quantile"));
    String arguments =
        aggregate.equals("quantile") ? chance.pick(QUANTILES) + ", " + series : series;
    return new Question(aggregate + "(" + arguments + ")", metric);
  }

  /** Each call gives the question another bound. */
  Query bound(Question question) {
    String every = chance.of(0.1) ? " every " + chance.pick(List.of("450ms", "600ms", "1s")) : "";
    return Query.parse(question.expression() + " " + tolerance(question.metric()) + every);
  }

  private String selector() {
    List<String> matchers = new ArrayList<>();
    if (chance.of(0.4)) {
      matchers.add(matcher("site", fleet.zones()));
    }
    if (chance.of(0.4)) {
      matchers.add(matcher("pool", Fleet.POOLS));
    }
    if (chance.of(0.1)) {
      matchers.add(matcher("id", fleet.servers().stream().map(Server::id).toList()));
    }
    return matchers.isEmpty() ? "" : "{" + String.join(", ", matchers) + "}";
  }

  private String matcher(String label, List<String> values) {
    return chance.of(0.5)
        ? "%s%s\"%s\"".formatted(label, chance.of(0.7) ? "=" : "!=", chance.pick(values))
        : "%s%s\"%s\""
            .formatted(
                label, chance.of(0.7) ? "=~" : "!~", String.join("|", chance.some(values, 0.4)));
  }

  /** A share alone is asked only of a metric that stays away from zero. */
  private String tolerance(Metric metric) {
    String share = decimal(chance.spread(0.2, 20)) + "%";
    double least = 4 * metric.resolution();
    String amount = decimal(chance.spread(least, (metric.max() - metric.min()) / 4));
    return switch (chance.count(metric.min() > 0 ? 0 : 2, 4)) {
      case 0, 1 -> "within " + share;
      case 2 -> "within " + share + " or " + amount;
      case 3 -> "within " + amount;
      default -> "width " + amount;
    };
  }

  private static String decimal(double number) {
    return new BigDecimal(number, new MathContext(2)).toPlainString();
  }
}
