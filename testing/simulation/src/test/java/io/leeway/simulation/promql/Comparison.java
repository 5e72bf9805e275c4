package io.leeway.simulation.promql;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.ResultForm;
import io.leeway.model.query.Syntax;
import io.leeway.model.query.Term;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.promql.RandomFleet.Server;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds all that one answer claims against Prometheus's result. Each exemption quotes its row of
 * the table "Differences from Prometheus" in docs/series.md.
 */
final class Comparison {
  /** Prometheus rounds each operation to the nearest double. */
  private static final double ROUNDING = 1e-9;

  private final RandomFleet fleet;
  private final Query query;
  private final Expression expression;
  private final Answer answer;
  private final List<String> differences = new ArrayList<>();
  private int valuesCompared;

  Comparison(RandomFleet fleet, Query query, Answer answer) {
    this.fleet = fleet;
    this.query = query;
    this.expression = query.expression();
    this.answer = answer;
  }

  List<String> differences() {
    return differences;
  }

  /** Whether some bounded value or firing alert was held against one of Prometheus's series. */
  boolean hasComparedValues() {
    return valuesCompared > 0;
  }

  /** Takes Prometheus's result, and for a ranking also that of its operand. */
  void compareWith(
      Map<Map<String, String>, Double> result, Map<Map<String, String>, Double> ranked) {
    Map<Map<String, String>, Result> groups = groups();
    if (groups.keySet().stream().anyMatch(this::hasGaugeWithoutMembers)) {
      return;
    } else if (expression.isRanking()) {
      groups.forEach((labels, group) -> compareRanking(labels, group, result, ranked));
      return;
    }
    groups.forEach((labels, group) -> compareGroup(labels, group, result.get(labels)));
    if (answer.status() == Status.BOUNDED || saysThereAreNoSeries()) {
      require(groups.keySet().containsAll(result.keySet()), "a group is left out");
    }
    require(!saysThereAreNoSeries() || result.isEmpty(), "there are series");
    if (answer.result().alert() == AlertState.CLEAR) {
      require(result.isEmpty(), "the alert is clear");
    }
  }

  /** Takes Prometheus's result over finer buckets of the same observations. */
  void compareBucketsWith(Map<Map<String, String>, Double> finer) {
    Map<Map<String, String>, Result> groups = groups();
    finer.forEach(
        (labels, value) -> {
          Result group = groups.get(labels);
          if (group != null) {
            require(holds(group.bucket(), value), labels + " is not in its bucket");
            require(
                group.bucket() != null || group.status() != Status.BOUNDED,
                labels + " has no bucket");
          }
        });
  }

  private void compareGroup(Map<String, String> labels, Result group, @Nullable Double value) {
    if (value == null) {
      boolean isClaimed =
          query.alert() == null
              ? group.range() != null && !group.range().isOpen()
              : group.alert() == AlertState.FIRING;
      require(!isClaimed || isZeroCount(group), labels + " does not exist");
      return;
    }
    require(group.alert() != AlertState.CLEAR, labels + " is clear");
    require(holds(group.range(), value), labels + " is not in its interval");
    if (group.status() == Status.BOUNDED || group.alert() == AlertState.FIRING) {
      valuesCompared++;
    }
  }

  /** Ties may be broken either way, so each leader is looked up among all that were ranked. */
  private void compareRanking(
      Map<String, String> labels,
      Result group,
      Map<Map<String, String>, Double> result,
      Map<Map<String, String>, Double> ranked) {
    for (Ranked leader : group.ranking()) {
      Map<String, String> name = new TreeMap<>(leader.labels());
      boolean isGauge = ranksAGauge() && Set.of("instance").containsAll(name.keySet());
      name.putAll(labels);
      Double value = isGauge ? valueOfServer(leader.source(), ranked) : ranked.get(inFull(name));
      require(
          value == null ? leader.range().isOpen() : holds(leader.range(), value),
          name + " is ranked with another value");
    }
    if (group.status() == Status.BOUNDED) {
      List<Double> values =
          result.entrySet().stream()
              .filter(series -> isIn(labels, series.getKey()) && !series.getValue().isNaN())
              .map(Map.Entry::getValue)
              .toList();
      require(values.size() == group.ranking().size(), labels + " has too many or too few leaders");
      for (double value : values) {
        require(
            group.ranking().stream().anyMatch(leader -> holds(leader.range(), value))
                || (isCutOffInDoubt(group) && holds(group.range(), value)),
            "no leader has the value " + value);
      }
      valuesCompared++;
    }
  }

  private boolean ranksAGauge() {
    return expression.syntax().operands().get(0) instanceof Syntax.Series series
        && List.of(RandomFleet.LOAD, RandomFleet.INFLIGHT).contains(series.metric());
  }

  /**
   * By the row "the labels of a series that is listed or ranked", a gauge has only its server's id.
   */
  private static @Nullable Double valueOfServer(
      String id, Map<Map<String, String>, Double> vector) {
    return vector.entrySet().stream()
        .filter(series -> id.equals(series.getKey().get("instance")))
        .map(Map.Entry::getValue)
        .findAny()
        .orElse(null);
  }

  /** Among values that move, a ranking may say that the last place is too close to call. */
  private boolean isCutOffInDoubt(Result group) {
    return !fleet.servers().get(0).history().isEmpty()
        && group.ranking().stream().anyMatch(it -> it.worstRank() > group.ranking().size());
  }

  private boolean isIn(Map<String, String> group, Map<String, String> series) {
    return expression.by().stream()
        .allMatch(label -> series.getOrDefault(label, "").equals(group.getOrDefault(label, "")));
  }

  private Map<Map<String, String>, Result> groups() {
    if (!expression.hasLabels()) {
      return Map.of(Map.of(), answer.result());
    }
    Map<Map<String, String>, Result> groups = new HashMap<>();
    for (Answer.Group group : answer.groups()) {
      Map<String, String> labels = inFull(group.labels());
      require(groups.put(labels, group.result()) == null, labels + " is listed twice");
    }
    return groups;
  }

  private boolean saysThereAreNoSeries() {
    return answer.reason() == Reason.NO_SERIES
        && answer.missing() == 0
        && answer.groups().isEmpty();
  }

  /** Adds the server's labels as a page and Prometheus's API do, so that all must be there. */
  private Map<String, String> inFull(Map<String, String> listed) {
    Map<String, String> labels = new TreeMap<>();
    fleet.servers().stream()
        .filter(server -> server.id().equals(listed.get("instance")))
        .forEach(server -> labels.putAll(server.labels()));
    labels.keySet().removeIf(label -> !ResultForm.keepsServerLabel(expression, label));
    labels.putAll(listed);
    labels.values().removeIf(String::isEmpty);
    return labels;
  }

  /** The row "a count of series that all fail their test". */
  private boolean isZeroCount(Result group) {
    return query.alert() == null
        && query.toString().startsWith("count(")
        && holds(group.range(), 0);
  }

  /** The row "a sum or a count of a gauge that no server is selected for". */
  private boolean hasGaugeWithoutMembers(Map<String, String> group) {
    return expression.isOfGauges()
        && expression.terms().stream()
            .anyMatch(term -> fleet.servers().stream().noneMatch(it -> selects(term, group, it)));
  }

  /** A test of a label that no server has is no excuse, since it may be meant for series. */
  private boolean selects(Term term, Map<String, String> group, Server server) {
    Map<String, String> labels = new TreeMap<>(server.labels());
    labels.put("instance", server.id());
    for (Matcher matcher : term.selector().matchers()) {
      if (List.of("instance", "site", "pool", "rack").contains(matcher.label())
          && !matcher.accepts(labels.getOrDefault(matcher.label(), ""))) {
        return false;
      }
    }
    return isIn(group, labels);
  }

  /** A NaN is in no interval but the widest. */
  private static boolean holds(@Nullable Range range, double value) {
    if (range == null || Double.isNaN(value)) {
      return range == null || range.equals(Range.ALL);
    }
    double slack = Double.isFinite(value) ? ROUNDING * Math.max(1, Math.abs(value)) : 0;
    return range.lo() <= value + slack && value - slack <= range.hi();
  }

  private void require(boolean agrees, String difference) {
    if (!agrees) {
      differences.add(difference);
    }
  }
}
