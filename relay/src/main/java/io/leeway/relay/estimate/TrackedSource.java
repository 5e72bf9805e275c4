package io.leeway.relay.estimate;

import static java.util.Objects.requireNonNullElseGet;

import io.leeway.protocol.datagram.MoveRule;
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

  /** The numbers of the session's metrics, by name. All the zone's sources share one map. */
  private Map<String, Integer> metrics = Map.of();

  /** By the number of the metric. */
  private TrackedValue[] values = {};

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

  /** Starts a session, in which the source has this position and the metrics have these numbers. */
  void place(int position, Map<String, Integer> numbers, List<TrackedMetric> ofZone) {
    TrackedValue[] placed = new TrackedValue[numbers.size()];
    numbers.forEach(
        (name, metric) -> {
          placed[metric] =
              requireNonNullElseGet(value(name), () -> new TrackedValue(ofZone.get(metric)));
          placed[metric].place(position, ofZone.get(metric));
        });
    metrics = numbers;
    values = placed;
  }

  /** Null if the gauge is of no declared metric. */
  @Nullable TrackedValue value(String gauge) {
    Integer metric = metrics.get(gauge);
    return metric == null ? null : values[metric];
  }

  TrackedValue value(int metric) {
    return values[metric];
  }

  void forgetIfSilentSince(long sinceUs) {
    for (TrackedValue value : values) {
      value.forgetIfSilentSince(sinceUs);
    }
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
    if (rules != null && allFit(wanted, tolerance)) {
      return false;
    }
    Map<String, MoveRule> next = new HashMap<>();
    metrics.forEach(
        (name, metric) -> next.put(name, values[metric].obey(wanted.apply(values[metric]))));
    rules = next;
    rulesHash = next.hashCode();
    return true;
  }

  private boolean allFit(Function<TrackedValue, MoveRule> wanted, double tolerance) {
    for (TrackedValue value : values) {
      if (!value.fits(wanted.apply(value), tolerance)) {
        return false;
      }
    }
    return true;
  }
}
