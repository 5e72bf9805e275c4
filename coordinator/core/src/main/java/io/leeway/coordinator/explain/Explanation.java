package io.leeway.coordinator.explain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a query costs, or would, if it were the only one. It is an estimate, and promises nothing:
 * queries with members in common share their reports, so one more usually adds less.
 *
 * @param serverExpressions what agents evaluate, each followed by the selector of those agents;
 *     none for a query of gauges
 * @param measured the members whose value and noise were known; the costs are scaled up from them
 * @param groups among those measured; null for a query without {@code by}
 * @param unfilteredReportsPerS if every member were passed on for every answer
 * @param extraSourceMessagesPerS what {@code every} makes the members send between beats
 * @param costs at the query's own bound, and then at looser ones
 * @param costliest the members that are passed on most, at the query's own bound
 * @param clockShare how much of the allowed width is used up by uncertainty about when values
 *     changed, in the group where that is most; over 1, the bound cannot be met
 */
public record Explanation(
    String query,
    List<String> serverExpressions,
    int members,
    int measured,
    @Nullable Integer groups,
    double unfilteredReportsPerS,
    double extraSourceMessagesPerS,
    List<Cost> costs,
    List<Costly> costliest,
    double clockShare) {

  /** The reports that reach the coordinators. */
  public record Cost(String bound, double reportsPerS) {}

  /** A member's value and its typical move from beat to beat are in the metric's unit. */
  public record Costly(String source, double reportsPerS, double value, double noise) {}
}
