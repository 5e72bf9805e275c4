package io.leeway.workload.judge;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.leeway.workload.Aggregate;
import io.leeway.workload.Fault;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How useful a run was, from the end of its warm-up. A figure is null where there was nothing to
 * measure, or where what it waits for never happened. docs/internals/bench.md defines each.
 */
public record Figures(
    long answersBounded,
    long answersWidened,
    long answersUnavailable,
    int notices,
    @Nullable Double boundedShare,
    @Nullable Double boundedShareCalm,
    WhileMissing whileMissing,
    @Nullable Tracked tracked,
    @Nullable Seconds age,
    @Nullable Seconds ack,
    @Nullable Seconds putToBounded,
    long operationsUnacked,
    Traffic traffic,
    double applyLagMaxS,
    double applyLagWarmS,
    double clockSlackS,
    List<OfFault> faults) {

  /** How useful answers were although members were missing. */
  public record WhileMissing(
      @Nullable Double inBoundShare,
      @Nullable Double usableShare,
      @Nullable Double usableShareCalm,
      @Nullable Double usableShareCalmFleetWide,
      SortedMap<String, Double> usableShareByKind,
      @JsonProperty("usable_share_worst_10s") @Nullable Double usableShareWorst10s,
      @Nullable Double usableShareWhereReported,
      @Nullable Double largeSumsInBoundShare,
      @Nullable Double boundedShareUnaffected,
      @Nullable Double missingWithoutCause) {}

  /** A distribution of delays. */
  public record Seconds(double p50, double p99, double max) {}

  /**
   * How well clients followed the truth of the moment.
   *
   * @param offShare of the looks that found a number, those at which it was further off than its
   *     bound
   */
  public record Tracked(
      int estimates,
      double looksWithANumber,
      double offShare,
      SortedMap<Aggregate, Double> offShareByAggregate) {}

  /** Percentages are of what streaming every change would send. */
  public record Traffic(
      double sourceMessagesPercent,
      double coordinatorMessagesPercent,
      double coordinatorReportsPercent,
      double allMessagesPercent,
      double coordinatorBytesPerS,
      double sourceBytesPerS,
      Peak peak) {}

  /** The busiest second. */
  public record Peak(double sourceMessagesPercent, double coordinatorMessagesPercent) {}

  /**
   * Dependent queries are those with a member that the fault affected.
   *
   * @param usableShareInside for a region's cut, of the queries of only that region's servers whose
   *     clients are inside it
   */
  public record OfFault(
      int line,
      Fault.Kind fault,
      double startS,
      double durationS,
      int sources,
      int dependentQueries,
      @Nullable Double flaggedS,
      @Nullable Double recoveredS,
      @Nullable Double settledS,
      @Nullable Double boundedShareDependent,
      @Nullable Double boundedShareIndependent,
      @Nullable Double usableShareInside,
      Peak peak) {}
}
