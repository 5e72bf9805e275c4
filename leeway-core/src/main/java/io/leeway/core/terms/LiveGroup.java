package io.leeway.core.terms;

import io.leeway.core.answer.AlertHistory;
import io.leeway.core.answer.Finding;
import io.leeway.core.metric.Interval;
import io.leeway.core.metric.Metric;
import io.leeway.core.metric.Range;
import io.leeway.core.query.Aggregate;
import io.leeway.core.query.Bound;
import io.leeway.core.query.Query;
import io.leeway.core.reduction.Allowance;
import java.util.List;
import java.util.SortedMap;

/** One value that a query keeps: a group of its members, or without {@code by} all of them. */
public final class LiveGroup {
  /** Each sum's part of a ratio's width. The rest is for what the first-order rule leaves out. */
  private static final double RATIO_SHARE = 0.45;

  /** Of a denominator's size. Any wider, and the first-order rule would not hold. */
  private static final double WIDEST_DENOMINATOR = 0.2;

  private final LiveQuery query;
  private final SortedMap<String, String> labels;
  private final List<LiveTerm> terms;
  private final AlertHistory alertHistory = new AlertHistory();

  LiveGroup(LiveQuery query, SortedMap<String, String> labels, List<LiveTerm> terms) {
    this.query = query;
    this.labels = labels;
    this.terms = terms;
  }

  public LiveQuery query() {
    return query;
  }

  public SortedMap<String, String> labels() {
    return labels;
  }

  /** In the order of the expression's. */
  public List<LiveTerm> terms() {
    return terms;
  }

  public AlertHistory alertHistory() {
    return alertHistory;
  }

  /** What the query's bound allows one of its terms, if that has a value in this interval. */
  Allowance allowance(LiveTerm term, Interval value, Metric metric, int members) {
    Query asked = query.standing().query();
    if (asked.expression().isRatio()) {
      return partOfRatio(term, metric.range(value).smallestMagnitude(), metric);
    }
    int divisor = asked.aggregate() == Aggregate.AVG ? Math.max(1, members) : 1;
    Range range = asked.aggregate().rangeOf(value, metric, divisor);
    double ticks = asked.bound().allowedWidth(range) * divisor / metric.tick();
    return new Allowance(ticks, asked.bound().isRelativeAt(range));
  }

  /** To first order, the width of n / d is that of n over d, plus that of d times n over d². */
  private Allowance partOfRatio(LiveTerm term, double size, Metric metric) {
    boolean isDenominator = term == terms.get(1);
    double numerator = isDenominator ? latestSize(terms.get(0)) : size;
    double denominator = isDenominator ? size : latestSize(terms.get(1));
    double ratio = numerator / denominator;
    if (!Double.isFinite(ratio)) {
      return new Allowance(0, false);
    }
    Bound bound = query.standing().query().bound();
    Range range = new Range(ratio, ratio);
    boolean relative = bound.isRelativeAt(range);
    // A relative bound is a share of the interval's nearer end, not of its middle.
    double width = bound.allowedWidth(range) / (relative ? 1 + bound.relative() : 1);
    double share = RATIO_SHARE * width;
    if (isDenominator) {
      share = ratio == 0 ? WIDEST_DENOMINATOR : Math.min(share / ratio, WIDEST_DENOMINATOR);
    }
    return new Allowance(share * denominator / metric.tick(), relative);
  }

  /** NaN if the term has had no value yet. */
  private static double latestSize(LiveTerm term) {
    Finding latest = term.experience().latest();
    return latest == null
        ? Double.NaN
        : latest.metric().range(latest.summary().value()).smallestMagnitude();
  }
}
