package io.leeway.core.answer;

import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.metric.Range;
import io.leeway.core.query.Aggregate;
import io.leeway.core.query.Query;
import io.leeway.core.reduction.Gist;
import io.leeway.core.reduction.Reduction;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of a term at one instant, from every coordinator.
 *
 * @param members how many sources the roster says it has
 */
public record Finding(long instantUs, long expiresUs, Metric metric, int members, Summary summary) {

  public int missing() {
    return members - summary.reporting();
  }

  /**
   * Labels a query's answer by its evidence alone. What was ordered, planned or hoped plays no part
   * here, which is why no fault in allocation can make an answer wrong.
   */
  public Answer answer(StandingQuery standing) {
    Query query = standing.query();
    if (members == 0 && query.aggregate() != Aggregate.SUM) {
      return Answer.unavailable(standing, instantUs, expiresUs, Reason.NO_MEMBERS);
    }
    boolean anyReported = summary.reporting() > 0;
    Range range = rangeOf(query, withMissing(query.term().reduction()), members);
    double allowedWidth = query.bound().allowedWidth(range);
    boolean bounded = missing() == 0 && range.width() <= allowedWidth;
    Status status = bounded ? Status.BOUNDED : anyReported ? Status.WIDENED : Status.UNAVAILABLE;
    return new Answer(
        standing.id(),
        standing.revision(),
        instantUs,
        expiresUs,
        status,
        status == Status.UNAVAILABLE ? null : range,
        allowedWidth,
        members,
        missing(),
        bounded ? null : reason(),
        summary.absence().names(),
        anyReported && missing() > 0 ? rangeOf(query, summary.value(), summary.reporting()) : null,
        anyReported ? peak(query.aggregate()) : null);
  }

  /** A member of which there is no evidence may have had any value in the metric's range. */
  private Interval withMissing(Reduction reduction) {
    return summary.reporting() == 0
        ? metric.anyValue().times(reduction == Reduction.SUM ? members : 1)
        : reduction.withMissing(summary.gist(), missing(), metric);
  }

  private Range rangeOf(Query query, Interval value, int count) {
    Range range = metric.range(value);
    return query.aggregate() == Aggregate.AVG ? range.dividedBy(count) : range;
  }

  private Reason reason() {
    if (missing() == 0) {
      return Reason.TOO_WIDE;
    }
    return summary.absence().count() == 0 ? Reason.SOURCE_SILENT : summary.absence().reason();
  }

  private @Nullable Double peak(Aggregate aggregate) {
    if (!(summary.gist() instanceof Gist.Peaked peaked)) {
      return null;
    }
    Range peak = metric.range(new Interval(peaked.peak(), peaked.peak()));
    return aggregate == Aggregate.MAX ? peak.lo() : peak.hi();
  }
}
