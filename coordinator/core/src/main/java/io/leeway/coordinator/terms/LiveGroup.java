package io.leeway.coordinator.terms;

import io.leeway.coordinator.answer.AlertDeciders;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Vector;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Sides;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Bound;
import io.leeway.model.query.Query;
import io.leeway.model.query.TermWidths;
import io.leeway.model.reduction.AllowedWidth;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** One value that a query keeps: a group of its members, or without {@code by} all of them. */
public final class LiveGroup implements Certifier.Group {
  private final LiveQuery query;
  private final SortedMap<String, String> labels;
  private final List<LiveTerm> terms;
  private @Nullable AlertDeciders alertDeciders;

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
  public AlertDeciders alertDeciders() {
    if (alertDeciders == null) {
      alertDeciders = new AlertDeciders();
    }
    return alertDeciders;
  }

  /** What the query's bound allows one of its terms, if that has a value in this interval. */
  AllowedWidth allowance(LiveTerm term, Interval value, Metric metric, int members) {
    Query asked = query.standing().query();
    int index = terms.indexOf(term);
    Aggregate aggregate = asked.expression().uses().get(index).aggregate();
    int divisor = aggregate == Aggregate.AVG ? Math.max(1, members) : 1;
    Range range = aggregate.rangeOf(value, Sides.NONE, metric, divisor);
    double ticksPerUnit = divisor / (aggregate == Aggregate.COUNT ? 1 : metric.tick());
    if (asked.aggregate() != null) {
      Bound bound = asked.bound();
      return new AllowedWidth(bound.allowedWidth(range) * ticksPerUnit, bound.isRelativeAt(range));
    }
    TermWidths widths = TermWidths.of(asked.expression(), asked.bound(), valuesWith(term, range));
    double strictest = Math.min(widths.of(index), widths.of(terms.lastIndexOf(term)));
    // A formula may be far from zero while this term is at zero, of which no share can be taken.
    boolean relative = widths.isRelative() && range.smallestMagnitude() > 0;
    return new AllowedWidth(strictest * ticksPerUnit, relative);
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

  /** The other terms are taken to be what they last were. */
  private Formula.Inputs valuesWith(LiveTerm known, Range range) {
    List<Vector> values = new ArrayList<>();
    long instantUs = 0;
    for (int index = 0; index < terms.size(); index++) {
      LiveTerm term = terms.get(index);
      TermResult latest = term.statistics().latest();
      Aggregate aggregate = query.standing().query().expression().uses().get(index).aggregate();
      if (term == known) {
        values.add(Vector.of(Sample.certain(range)));
      } else {
        values.add(
            latest == null
                ? Vector.EMPTY
                : Vector.of(Sample.certain(latest.overReported(aggregate))));
      }
      instantUs = latest == null ? instantUs : latest.instantUs();
    }
    return new Formula.Inputs(values, instantUs);
  }
}
