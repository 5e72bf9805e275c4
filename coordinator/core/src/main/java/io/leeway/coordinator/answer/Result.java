package io.leeway.coordinator.answer;

import io.leeway.model.formula.Truth;
import io.leeway.model.query.Bound;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one value at one instant: a query's, or that of one of its groups.
 *
 * @param range null if it is unavailable, or if it only sums up groups
 * @param allowedWidth what the bound allows a range like this one
 * @param reason null if and only if it is bounded
 * @param reported the aggregate over the members that reported, if {@code range} allows for others
 * @param withinBound whether {@code range} meets the bound, with members missing or not
 * @param actOn the interval that a controller may act on, if any. It meets the bound, and no more
 *     members are missing than the query tolerates
 * @param peak for a max, the highest value known to have been held since the last beat; for a min,
 *     the lowest
 * @param bucket for a histogram's quantile, the edges between which the real quantile lies
 * @param ranking for topk and bottomk, the leading members in order; otherwise empty
 * @param alertDecision null unless the query is an alert
 * @param late whether a member reported only after its lease had run out, whatever the reason says
 * @param lastHeard only in a query of steps, its value with the missing as they last reported, if
 *     it then has one that differs
 */
public record Result(
    Status status,
    @Nullable Range range,
    double allowedWidth,
    Coverage coverage,
    @Nullable Reason reason,
    @Nullable Range reported,
    boolean withinBound,
    @Nullable Basis actOn,
    @Nullable Double peak,
    @Nullable Range bucket,
    List<Ranked> ranking,
    @Nullable AlertDecision alertDecision,
    boolean late,
    @Nullable Range lastHeard) {

  /** Makes one that has no late member. */
  public Result(
      Status status,
      @Nullable Range range,
      double allowedWidth,
      Coverage coverage,
      @Nullable Reason reason,
      @Nullable Range reported,
      boolean withinBound,
      @Nullable Basis actOn,
      @Nullable Double peak,
      @Nullable Range bucket,
      List<Ranked> ranking,
      @Nullable AlertDecision alertDecision) {
    this(
        status,
        range,
        allowedWidth,
        coverage,
        reason,
        reported,
        withinBound,
        actOn,
        peak,
        bucket,
        ranking,
        alertDecision,
        /* late= */ false,
        null);
  }

  public static Result unavailable(Reason reason) {
    return unavailable(reason, Coverage.NONE);
  }

  /** Names the members that a term lacks, without which nothing can be said. */
  public static Result unavailableWithout(TermResult term) {
    MissingMembers missing = term.missingMembers();
    return unavailable(missing.reason(), new Coverage(term.members(), missing, false, 0));
  }

  public static Result unavailable(Reason reason, Coverage coverage) {
    return new Result(
        Status.UNAVAILABLE,
        null,
        0,
        coverage,
        reason,
        null,
        false,
        null,
        null,
        null,
        List.of(),
        null);
  }

  /** It has a status, or may be acted on, only if every group has or may. */
  static Result ofGroups(List<Result> groups) {
    return ofGroups(groups, Coverage.ofGroups(groups.stream().map(Result::coverage).toList()));
  }

  /** The same, for groups that share members. */
  static Result ofGroups(List<Result> groups, Coverage coverage) {
    if (groups.isEmpty()) {
      return unavailable(Reason.NO_MEMBERS);
    }
    Status status = groups.get(0).status;
    Reason reason = null;
    boolean withinBound = true;
    Basis actOn = Basis.ALL;
    boolean late = false;
    for (Result group : groups) {
      status = group.status == status ? status : Status.WIDENED;
      reason = worse(reason, group.reason);
      withinBound &= group.withinBound;
      late |= group.late;
      actOn = actOn == null || group.actOn == null ? null : worse(actOn, group.actOn);
    }
    return new Result(
        status,
        null,
        0,
        coverage,
        reason,
        null,
        withinBound,
        actOn,
        null,
        null,
        List.of(),
        null,
        late,
        null);
  }

  /**
   * Of the groups that an answer does not list. It meets any bound if there are none.
   *
   * @param anyAtAll whether there is such a group
   * @param anyReported whether a member that reported has one
   */
  static Result ofUnlisted(Truth anyAtAll, Truth anyReported, Coverage coverage) {
    boolean none = anyAtAll == Truth.FALSE;
    boolean bounded = none && coverage.isWhole();
    Reason reason = coverage.isWhole() ? Reason.TOO_MANY_GROUPS : coverage.reason();
    Basis basis = none ? Basis.ALL : Basis.REPORTED;
    return new Result(
        bounded ? Status.BOUNDED : Status.WIDENED,
        null,
        0,
        coverage,
        bounded ? null : reason,
        null,
        none,
        coverage.tolerated() && anyReported == Truth.FALSE ? basis : null,
        null,
        null,
        List.of(),
        null);
  }

  Result notCounting(Zone zone, BitSet positions) {
    return coverage.isComplete() ? this : withCoverage(coverage.notCounting(zone, positions));
  }

  public int members() {
    return coverage.counted();
  }

  public int missing() {
    return coverage.missing().counted().count();
  }

  /** The ids of the first {@link MissingMembers#MAX_NAMES} missing members. */
  public List<String> missingSources() {
    return coverage.missing().counted().names();
  }

  public @Nullable AlertState alert() {
    return alertDecision == null ? null : alertDecision.state();
  }

  public Result withExcluded(int excluded) {
    return excluded == coverage.excluded()
        ? this
        : withCoverage(
            new Coverage(
                members(),
                coverage.missing(),
                coverage.tolerated(),
                excluded,
                coverage.partial(),
                0,
                coverage.gaps(),
                coverage.unreported()));
  }

  public Result withCoverage(Coverage other) {
    return new Result(
        status,
        range,
        allowedWidth,
        other,
        reason,
        reported,
        withinBound,
        actOn,
        peak,
        bucket,
        ranking,
        alertDecision,
        late,
        lastHeard);
  }

  /** Returns the same result, which lacks too many members to be acted on. */
  Result notTolerated() {
    return new Result(
        status,
        range,
        allowedWidth,
        coverage.notTolerated(),
        reason,
        reported,
        withinBound,
        null,
        peak,
        bucket,
        ranking,
        alertDecision,
        late,
        lastHeard);
  }

  /**
   * Returns the same result, which is not tolerated, and may only be waiting for windows to fill.
   */
  Result inDoubt() {
    return coverage.missing().isAnyWarmingUp() ? notTolerated().blamingWindows() : notTolerated();
  }

  /** Returns whether its reported value, or that of any rank, is beyond a bound from another's. */
  boolean isFarFrom(Result other, Bound bound) {
    return ranking.isEmpty()
        ? areApart(reported, other.reported, bound)
        : ranking.size() != other.ranking.size()
            || areApart(reported, other.reported, bound)
            || IntStream.range(0, ranking.size())
                .anyMatch(
                    at ->
                        areApart(
                            ranking.get(at).overReported(),
                            other.ranking.get(at).overReported(),
                            bound));
  }

  /** A group that a ranking has not fetched may be as high as its ceiling, which then counts. */
  private static boolean areApart(@Nullable Range one, @Nullable Range other, Bound bound) {
    return one != null
        && other != null
        && Math.max(one.lo() - other.hi(), other.hi() - one.hi()) > bound.allowedWidth(one) / 2;
  }

  /** It must not be bounded. */
  Result withReason(Reason other) {
    return new Result(
        status,
        range,
        allowedWidth,
        coverage,
        other,
        reported,
        withinBound,
        actOn,
        peak,
        bucket,
        ranking,
        alertDecision,
        late,
        lastHeard);
  }

  /** Returns the same result, which shows that a lease ran out. It keeps any other reason. */
  public Result withLateMember() {
    return new Result(
        status == Status.BOUNDED ? Status.WIDENED : status,
        range,
        allowedWidth,
        coverage,
        worse(reason, Reason.SOURCE_LATE),
        reported,
        withinBound,
        actOn,
        peak,
        bucket,
        ranking,
        alertDecision,
        /* late= */ true,
        lastHeard);
  }

  /** See {@link Answer#withLateZone}. */
  Result withLateZone(boolean isTolerated) {
    return new Result(
        status == Status.BOUNDED ? Status.WIDENED : status,
        range,
        allowedWidth,
        isTolerated ? coverage : coverage.notTolerated(),
        worse(reason, Reason.ZONE_SILENT),
        reported,
        false,
        isTolerated && actOn != null ? Basis.REPORTED : null,
        peak,
        bucket,
        ranking,
        isTolerated || alert() != AlertState.CLEAR ? alertDecision : AlertDecision.UNKNOWN,
        late,
        lastHeard);
  }

  /** Returns the same result of a whole answer, whose use is limited to that of its groups. */
  Result noBetterThan(List<Answer.Group> groups) {
    boolean isWithin = withinBound;
    Basis basis = actOn;
    for (Answer.Group group : groups) {
      isWithin &= group.result().withinBound;
      basis =
          basis == null || group.result().actOn == null ? null : worse(basis, group.result().actOn);
    }
    return new Result(
        status,
        range,
        allowedWidth,
        coverage,
        reason,
        reported,
        isWithin,
        basis,
        peak,
        bucket,
        ranking,
        alertDecision,
        late,
        lastHeard);
  }

  /** Returns the same result with open ends. What it had of its known members is reported. */
  Result withUnknownMembers(Bound bound) {
    if (range == null) {
      return this;
    }
    Range overKnown = reported == null && coverage.isWhole() ? range : reported;
    List<Ranked> leaders =
        ranking.stream().map(leader -> leader.besideUnknownMembers(coverage.isComplete())).toList();
    Result open = new Measurement(coverage, Range.ALL, overKnown, peak, leaders).label(bound);
    return new Result(
        Status.WIDENED,
        Range.ALL,
        allowedWidth,
        coverage,
        reason,
        overKnown,
        false,
        actOn == null ? null : open.actOn,
        peak,
        null,
        leaders,
        alertDecision,
        late,
        lastHeard);
  }

  /** See {@link Answer#withUnreadInputs}. Some of the members that it counts are then missing. */
  Result withUnreadInputs(MissingMembers some) {
    Range overRead =
        reported == null && (coverage.isWhole() || actOn == Basis.ALL) ? range : reported;
    return new Result(
        status == Status.BOUNDED ? Status.WIDENED : status,
        range == null ? null : Range.ALL,
        allowedWidth,
        coverage.alsoMissing(some),
        reason == null ? Reason.VALUE_UNKNOWN : reason,
        overRead,
        false,
        actOn == null ? null : Basis.REPORTED,
        peak,
        null,
        ranking.stream().map(leader -> leader.unconfirmed(leader.reported() == null)).toList(),
        alertDecision == null ? null : AlertDecision.of(alertDecision.state(), Basis.REPORTED),
        late,
        lastHeard);
  }

  /** Returns the same result, which blames the clocks if it is too wide. */
  public Result blamingClocks() {
    return reason == Reason.TOO_WIDE ? withReason(Reason.CLOCK_UNCERTAIN) : this;
  }

  /** Returns the same result, in which the missing members that matter are those warming up. */
  public Result blamingWindows() {
    return !coverage.isComplete() && reason == coverage.missing().reason()
        ? withReason(Reason.WARMING_UP)
        : this;
  }

  /**
   * Returns the same result, which lacks only servers in maintenance if its missing are tolerated.
   */
  public Result blamingMaintenance() {
    return reason != null && coverage.tolerated() ? withReason(Reason.NO_MEMBERS) : this;
  }

  Result withBucket(@Nullable Range edges) {
    return new Result(
        status,
        range,
        allowedWidth,
        coverage,
        reason,
        reported,
        withinBound,
        actOn,
        peak,
        edges,
        ranking,
        alertDecision,
        late,
        lastHeard);
  }

  Result withLastHeard(Range value) {
    return new Result(
        status,
        range,
        allowedWidth,
        coverage,
        reason,
        reported,
        withinBound,
        actOn,
        peak,
        bucket,
        ranking,
        alertDecision,
        late,
        value);
  }

  public Result withAlert(AlertDecision decision) {
    return new Result(
        status,
        range,
        allowedWidth,
        coverage,
        reason,
        reported,
        withinBound,
        actOn,
        peak,
        bucket,
        ranking,
        decision,
        late,
        lastHeard);
  }

  /**
   * What is left of it if the queries and the roster may have changed unnoticed. There may be any
   * number of other members, so the true value can be anything, and nothing may be acted on.
   */
  public Result unconfirmed() {
    if (range == null) {
      return unavailable(Reason.CATALOG_UNCONFIRMED, coverage);
    }
    Range overReported = coverage.isWhole() ? range : reported;
    return new Result(
        Status.WIDENED,
        Range.ALL,
        allowedWidth,
        coverage,
        Reason.CATALOG_UNCONFIRMED,
        overReported,
        false,
        null,
        null,
        null,
        ranking.stream().map(leader -> leader.unconfirmed(coverage.isComplete())).toList(),
        null,
        late,
        lastHeard);
  }

  int doubts() {
    return missing()
        + (status == Status.BOUNDED ? 0 : 1)
        + (withinBound ? 0 : 1)
        + (actOn == null ? 1 : 0)
        + (alert() == AlertState.UNKNOWN ? 1 : 0)
        + (reason == Reason.CATALOG_UNCONFIRMED ? 1 : 0);
  }

  static <E extends Enum<E>> @Nullable E worse(@Nullable E one, @Nullable E other) {
    return one == null || (other != null && other.compareTo(one) > 0) ? other : one;
  }
}
