package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Vector;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Sides;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Query;
import io.leeway.model.reduction.PartialAggregate.Leader;
import io.leeway.model.reduction.PartialAggregate.Leaders;
import io.leeway.model.reduction.PartialAggregate.Peaked;
import io.leeway.model.reduction.PartialAggregate.Total;
import io.leeway.model.reduction.Readings;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of a term at one instant, from every coordinator.
 *
 * @param members how many sources the roster says it has
 * @param missingMembers all that have not reported
 * @param assumed where those are taken to be
 * @param isSettled whether each of those is known not to be coming
 */
public record TermResult(
    long instantUs,
    long expiresUs,
    Metric metric,
    int members,
    TermSummary summary,
    MissingMembers missingMembers,
    List<Readings> assumed,
    boolean isSettled) {
  public TermResult {
    int missing = members - summary.reporting();
    if (missing != missingMembers.count()
        || missing != assumed.stream().mapToInt(Readings::size).sum()) {
      throw new IllegalArgumentException("each member must have either reported or be assumed");
    }
  }

  /** Of a term whose members have all reported. */
  public static TermResult complete(
      long instantUs, long expiresUs, Metric metric, TermSummary summary) {
    return new TermResult(
        instantUs,
        expiresUs,
        metric,
        summary.reporting(),
        summary,
        MissingMembers.NONE,
        List.of(),
        true);
  }

  public int missing() {
    return missingMembers.count();
  }

  /** Whether there are members, and nothing is known of any. */
  public boolean isBlank() {
    return members > 0 && summary.reporting() == 0;
  }

  /** The result over all the members, the missing included. It must not be blank. */
  public Interval whole(Reduction reduction) {
    return missing() == 0
        ? summary.value()
        : reduction.withMissing(summary.partial(), assumed, metric);
  }

  /** The interval and label of a query that has this one term. */
  public Result result(Query query) {
    Aggregate aggregate = requireNonNull(query.aggregate());
    if (members == 0 && !aggregate.isZeroWhenEmpty()) {
      return Result.unavailable(Reason.NO_MEMBERS);
    }
    Coverage coverage = Coverage.of(members, missingMembers, query.tolerance());
    if (isBlank()) {
      return Result.unavailable(missingMembers.reason(), coverage);
    }
    Reduction reduction = query.expression().terms().get(0).reduction();
    Range reported = missing() > 0 ? overReported(aggregate) : null;
    return new Measurement(
            coverage, overAll(aggregate, reduction), reported, peak(aggregate), ranking(reduction))
        .label(query.bound());
  }

  /** As one of the terms of a formula. */
  public Operand asOperand(Aggregate aggregate, Reduction reduction) {
    if (members == 0 && !aggregate.isZeroWhenEmpty()) {
      return new Operand(Vector.EMPTY, Vector.EMPTY, members, missingMembers);
    } else if (isBlank()) {
      return Operand.blank(members, missingMembers);
    }
    return new Operand(
        Vector.of(Sample.certain(overAll(aggregate, reduction))),
        Vector.of(Sample.certain(overReported(aggregate))),
        members,
        missingMembers);
  }

  private Range overAll(Aggregate aggregate, Reduction reduction) {
    Sides open = openInReported();
    for (Readings some : assumed) {
      open = open.or(some.openSides());
    }
    return aggregate.rangeOf(whole(reduction), open, metric, members);
  }

  /** Some member must have reported, unless the aggregate is zero without members. */
  public Range overReported(Aggregate aggregate) {
    return aggregate.rangeOf(summary.value(), openInReported(), metric, summary.reporting());
  }

  private Sides openInReported() {
    return summary.partial() instanceof Total total ? total.open() : Sides.NONE;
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
