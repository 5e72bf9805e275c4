package io.leeway.relay.estimate;

import io.leeway.protocol.datagram.MoveRule;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One source's gauges and the rules of their filters. It outlasts sessions, so that a change of the
 * roster costs no orders, and no gauge's noise need be learned again.
 */
public final class TrackedSource {
  /** A smaller {@link MoveRules#difference} is not worth an order to a source that is quiet. */
  private static final double WORTH_AN_ORDER = 0.5;

  private final Map<String, TrackedValue> values = new HashMap<>();

  /** By metric. It is null until this relay has had a plan for the source. */
  private @Nullable Map<String, MoveRule> rules;

  private int rulesHash;
  private int movesSincePlan;

  /** Returns a rule for each of an agent's gauges, or none if its own are to stand. */
  public List<MoveRule> rules(List<String> gauges) {
    Map<String, MoveRule> known = rules;
    return known == null
        ? List.of()
        : gauges.stream().map(gauge -> known.getOrDefault(gauge, MoveRule.OPEN)).toList();
  }

  public int rulesHash() {
    return rulesHash;
  }

  /** Starts a session, in which the source has this position and the metrics have this order. */
  void place(int position, List<String> metrics) {
    values.keySet().retainAll(metrics);
    for (int metric = 0; metric < metrics.size(); metric++) {
      values
          .computeIfAbsent(metrics.get(metric), name -> new TrackedValue())
          .place(position, metric);
    }
  }

  /** Null if the gauge is of no declared metric. */
  @Nullable TrackedValue value(String gauge) {
    return values.get(gauge);
  }

  Collection<TrackedValue> values() {
    return values.values();
  }

  void countMove() {
    movesSincePlan++;
  }

  /**
   * Replaces the rules if any is far from what is wanted, and returns whether it did. A source that
   * sends many moves has its rules replaced sooner, since those are what keep the budget.
   */
  boolean review(Function<TrackedValue, MoveRule> wanted) {
    double tolerance = WORTH_AN_ORDER / (1 + movesSincePlan);
    movesSincePlan = 0;
    if (rules != null
        && values().stream().allMatch(value -> value.fits(wanted.apply(value), tolerance))) {
      return false;
    }
    Map<String, MoveRule> next = new HashMap<>();
    values.forEach((metric, value) -> next.put(metric, value.obey(wanted.apply(value))));
    rules = next;
    rulesHash = next.hashCode();
    return true;
  }
}
