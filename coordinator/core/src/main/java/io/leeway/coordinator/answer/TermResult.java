package io.leeway.coordinator.answer;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Range;
import io.leeway.model.metric.Sides;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Bound;
import io.leeway.model.query.Query;
import io.leeway.model.reduction.PartialAggregate.Leader;
import io.leeway.model.reduction.PartialAggregate.Leaders;
import io.leeway.model.reduction.PartialAggregate.Peaked;
import io.leeway.model.reduction.PartialAggregate.Total;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of a term at one instant, from every coordinator.
 *
 * @param members how many sources the roster says it has
 * @param assumed where each missing member is taken to be
 */
public record TermResult(
    long instantUs,
    long expiresUs,
    Metric metric,
    int members,
    TermSummary summary,
    Interval assumed) {
  /** With the missing members taken to be in the metric's declared range. */
  public TermResult(
      long instantUs, long expiresUs, Metric metric, int members, TermSummary summary) {
    this(instantUs, expiresUs, metric, members, summary, metric.anyValue());
  }

  public int missing() {
    return members - summary.reporting();
  }

  /** Whether every member has either reported or is known not to be coming. */
  public boolean isSettled() {
    return summary.missingMembers().count() == missing();
  }

  /** The value of a query that has this one term. */
  public Result estimate(Query query) {
    Aggregate aggregate = query.aggregate();
    if (members == 0 && !aggregate.isZeroWhenEmpty()) {
      return Result.unavailable(Reason.NO_MEMBERS);
    } else if (isBlank()) {
      return unavailable(reason());
    }
    Reduction reduction = query.expression().terms().get(0).reduction();
    Range range = rangeOf(aggregate, reduction);
    Range reported =
        missing() > 0
            ? aggregate.rangeOf(summary.value(), openInReported(), metric, summary.reporting())
            : null;
    return label(query.bound(), range, reported, peak(aggregate), ranking(reduction));
  }

  /** The ratio of this sum to another. It speaks of the members of whichever has more missing. */
  public Result estimateOver(TermResult denominator, Bound bound) {
    TermResult weaker = missing() > denominator.missing() ? this : denominator;
    if (denominator.members == 0) {
      return Result.unavailable(Reason.NO_MEMBERS);
    } else if (isBlank() || denominator.isBlank()) {
      return weaker.unavailable(weaker.reason());
    }
    Range range = total().dividedBy(denominator.total());
    if (range == null) {
      return weaker.unavailable(weaker.missing() > 0 ? weaker.reason() : Reason.DIVISION_BY_ZERO);
    }
    return weaker.label(bound, range, null, null, List.of());
  }

  /**
   * Labels a value by its evidence alone. What was ordered, planned or hoped plays no part here,
   * which is why no fault in allocation can make an answer wrong.
   */
  private Result label(
      Bound bound,
      Range value,
      @Nullable Range reported,
      @Nullable Double peak,
      List<Ranked> ranking) {
    boolean bounded = missing() == 0 && fits(value, bound);
    boolean open = value.isOpen();
    for (Ranked ranked : ranking) {
      bounded &= fits(ranked.range(), bound);
      open |= ranked.range().isOpen();
    }
    Reason reason = open && missing() == 0 ? Reason.VALUE_TOO_LARGE : reason();
    return new Result(
        bounded ? Status.BOUNDED : Status.WIDENED,
        value,
        bound.allowedWidth(value),
        members,
        missing(),
        bounded ? null : reason,
        summary.missingMembers().names(),
        reported,
        peak,
        ranking,
        null);
  }

  private static boolean fits(Range range, Bound bound) {
    double allowedWidth = bound.allowedWidth(range);
    return !range.isOpen() && range.width() <= allowedWidth;
  }

  private Result unavailable(Reason reason) {
    return Result.withoutRange(
        Status.UNAVAILABLE, members, missing(), reason, summary.missingMembers().names());
  }

  /** Whether there are members, and nothing is known of any. */
  private boolean isBlank() {
    return members > 0 && summary.reporting() == 0;
  }

  /** Over all the members, the missing included. */
  private Range rangeOf(Aggregate aggregate, Reduction reduction) {
    Interval result = reduction.withMissing(summary.partial(), missing(), assumed, metric);
    Sides openInMissing = missing() > 0 ? Sides.openIn(assumed) : Sides.NONE;
    return aggregate.rangeOf(result, openInReported().or(openInMissing), metric, members);
  }

  private Sides openInReported() {
    return summary.partial() instanceof Total total ? total.open() : Sides.NONE;
  }

  private Range total() {
    return rangeOf(Aggregate.SUM, Reduction.SUM);
  }

  private Reason reason() {
    if (missing() == 0) {
      return Reason.TOO_WIDE;
    }
    return summary.missingMembers().count() == 0
        ? Reason.SOURCE_SILENT
        : summary.missingMembers().reason();
  }

  private @Nullable Double peak(Aggregate aggregate) {
    if (!(summary.partial() instanceof Peaked peaked)) {
      return null;
    }
    Range peak = metric.rangeOfOne(new Interval(peaked.peak(), peaked.peak()));
    double reached = aggregate == Aggregate.MAX ? peak.lo() : peak.hi();
    return Double.isFinite(reached) ? reached : null;
  }

  private List<Ranked> ranking(Reduction reduction) {
    if (!(reduction instanceof TopK top && summary.partial() instanceof Leaders leaders)) {
      return List.of();
    }
    List<Ranked> ranking = new ArrayList<>();
    for (Leader leader : leaders.named()) {
      ranking.add(
          new Ranked(
              leader.source(),
              metric.rangeOfOne(leader.value()),
              top.bestRank(leader, leaders),
              top.worstRank(leader, leaders, summary.reporting(), missing())));
    }
    return ranking;
  }
}
