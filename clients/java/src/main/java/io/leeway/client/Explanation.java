package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a query costs, or would, if it were the only one. It is an estimate: queries with members in
 * common share their reports, so one more usually adds less.
 *
 * @param serverExpressions what agents evaluate, and on which servers; none for a query of gauges
 * @param measured the members whose value and noise were known; the costs are scaled up from them
 * @param groups null for a query without {@code by}
 * @param unfilteredReportsPerS if every member were passed on for every answer
 * @param extraSourceMessagesPerS what {@code every} makes the members send between beats
 * @param costs at the query's own bound, and then at looser ones
 * @param costliest the members that are passed on most
 * @param clockShare the part of the allowed width that goes to clock error; over 1, the bound
 *     cannot be met
 * @param warnings of the labels and values that it names and no source has at present
 */
public record Explanation(
    String query,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> serverExpressions,
    int members,
    int measured,
    @Nullable Integer groups,
    double unfilteredReportsPerS,
    double extraSourceMessagesPerS,
    List<Cost> costs,
    List<Costly> costliest,
    double clockShare,
    @Nullable Memory memory,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> warnings) {

  /**
   * The heap that the query takes at each coordinator.
   *
   * @param costBytes if it shared nothing with other queries
   * @param roomBytes what is left for this client's token
   */
  public record Memory(long costBytes, long roomBytes) {}

  /** The reports that reach the coordinators. */
  public record Cost(String bound, double reportsPerS) {}

  /** A member's value and its typical move from beat to beat are in the metric's unit. */
  public record Costly(String source, double reportsPerS, double value, double noise) {}
}
