package io.leeway.coordinator.terms;

import io.leeway.coordinator.answer.AlertDecider;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Range;
import io.leeway.model.metric.Sides;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Query;
import io.leeway.model.query.RatioWidths;
import io.leeway.model.reduction.AllowedWidth;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** One value that a query keeps: a group of its members, or without {@code by} all of them. */
public final class LiveGroup implements Certifier.Group {
  private final LiveQuery query;
  private final SortedMap<String, String> labels;
  private final List<LiveTerm> terms;
  private @Nullable AlertDecider alertDecider;

  LiveGroup(LiveQuery query, SortedMap<String, String> labels, List<LiveTerm> terms) {
    this.query = query;
    this.labels = labels;
    this.terms = terms;
  }

  public LiveQuery query() {
    return query;
  }

  @Override
  public SortedMap<String, String> labels() {
    return labels;
  }

  /** In the order of the expression's. */
  @Override
  public List<LiveTerm> terms() {
    return terms;
  }

  @Override
  public AlertDecider alertDecider() {
    if (alertDecider == null) {
      alertDecider = new AlertDecider();
    }
    return alertDecider;
  }

  /** What the query's bound allows one of its terms, if that has a value in this interval. */
  AllowedWidth allowance(LiveTerm term, Interval value, Metric metric, int members) {
    Query asked = query.standing().query();
    if (asked.expression().isRatio()) {
      return partOfRatio(term, metric.range(value).smallestMagnitude(), metric);
    }
    int divisor = asked.aggregate() == Aggregate.AVG ? Math.max(1, members) : 1;
    Range range = asked.aggregate().rangeOf(value, Sides.NONE, metric, divisor);
    double unit = asked.aggregate() == Aggregate.COUNT ? 1 : metric.tick();
    double ticks = asked.bound().allowedWidth(range) * divisor / unit;
    return new AllowedWidth(ticks, asked.bound().isRelativeAt(range));
  }

  /** How wide a term may be for the interval over those that reported to meet the bound. */
  public double roomOverReported(LiveTerm term, TermResult result) {
    TermSummary summary = result.summary();
    return allowance(term, summary.value(), result.metric(), summary.reporting()).ticks();
  }

  /**
   * How wide its reported part may be for the whole interval to meet the bound. Negative if the
   * missing members alone take more than the bound allows.
   */
  public double roomBesideMissing(LiveTerm term, TermResult result) {
    Reduction reduction = term.reduction();
    double allowed =
        allowance(term, wholeIfSharp(reduction, result), result.metric(), result.members()).ticks();
    return result.missing() == 0
        ? allowed
        : allowed
            - reduction.leastWidthWith(
                result.summary().partial(), result.assumed(), result.metric());
  }

  /**
   * The missing can move a quantile to a member whose filter reaches far down. A relative bound
   * would allow almost nothing there, though one probe would bring that end back.
   */
  private static Interval wholeIfSharp(Reduction reduction, TermResult result) {
    if (result.missing() > 0 && !result.isBlank() && reduction instanceof Quantile quantile) {
      Quantile.Shift shift =
          quantile.shiftBy(result.summary().partial(), result.assumed(), result.metric());
      return new Interval(Math.min(shift.downTo(), shift.upTo()), shift.upTo());
    }
    return result.whole(reduction);
  }

  /** The other sum is taken to be what it last was. */
  private AllowedWidth partOfRatio(LiveTerm term, double size, Metric metric) {
    boolean isDenominator = term == terms.get(1);
    RatioWidths widths =
        RatioWidths.of(
            query.standing().query().bound(),
            isDenominator ? latestSize(terms.get(0)) : size,
            isDenominator ? size : latestSize(terms.get(1)));
    double width = isDenominator ? widths.denominator() : widths.numerator();
    return new AllowedWidth(width / metric.tick(), widths.relative());
  }

  /** NaN if the term has had no value yet. */
  private static double latestSize(LiveTerm term) {
    TermResult latest = term.statistics().latest();
    return latest == null
        ? Double.NaN
        : latest.metric().range(latest.summary().value()).smallestMagnitude();
  }
}
