package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.link.evidence.Outliers;
import io.leeway.model.keyed.RangeBasis;
import io.leeway.model.keyed.RangeBasis.End;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the sources whose value of a server expression is one that their assumed ranges rule out.
 * Only a relay can, since a tally hides its members' own values.
 */
final class OutlierFinder {
  /** An agent rounds a value outwards by less than this share of it. */
  private static final double ROUNDING = Math.scalb(4.0, -RowCodec.COARSEST_BITS);

  /** Beyond this many, checks are worked out anew, since each source may have limits of its own. */
  private static final int MAX_CHECKS = 100_000;

  /** An expression, and a source's own limits of the metrics in it. */
  private record Case(Column column, Map<String, Double> limits) {}

  private final List<Metric> metrics;
  private final List<Enrolled> sources;
  private final SeriesBreaches breaches;
  private final Map<String, Integer> indexByName = new HashMap<>();
  private final Map<Integer, Outliers> found = new TreeMap<>();
  private final Map<Integer, Outliers> uncompared = new HashMap<>();
  private final Map<Case, RangeBasis> checks = new HashMap<>();

  /** The declared metrics that each watched expression names. */
  private Map<Column, List<String>> watched = Map.of();

  private int[] watchedColumns = {};

  OutlierFinder(List<Metric> metrics, List<Enrolled> sources, SeriesBreaches breaches) {
    this.breaches = breaches;
    this.metrics = metrics;
    this.sources = sources;
    for (int index = 0; index < metrics.size(); index++) {
      indexByName.put(metrics.get(index).name(), index);
    }
  }

  /** From now on only these are looked at. A gauge is judged by its own value instead. */
  void watch(List<Column> columns) {
    watched = new IdentityHashMap<>();
    for (Column column : columns) {
      ServerExpression expression = column.expression();
      if (expression != null && column.isEvaluatedByAgents() && !metrics.isEmpty()) {
        watched.put(
            column, expression.metrics().stream().filter(indexByName::containsKey).toList());
      }
    }
    watched.values().removeIf(List::isEmpty);
    checks.keySet().removeIf(one -> !watched.containsKey(one.column()));
    watchedColumns =
        IntStream.range(0, columns.size())
            .filter(index -> watched.containsKey(columns.get(index)))
            .toArray();
  }

  /** Returns the indexes of the columns whose values are to be inspected. */
  int[] watchedColumns() {
    return watchedColumns;
  }

  /**
   * Notes whether a report that is about to be inspected has the {@link Extreme} of an end that it
   * relies on.
   */
  void onReliedOn(int source, End end, boolean hasExtreme) {
    sideOf(uncompared, end).set(source, !hasExtreme);
    if (hasExtreme) {
      breaches.remove(sources.get(source).id(), end);
    }
  }

  /** Returns those that lacked an end's {@link Extreme} when a query last relied on that end. */
  Outliers uncompared(int metric) {
    return Outliers.none(metric).and(uncompared.getOrDefault(metric, Outliers.none(metric)));
  }

  /** A value counts as outside if it may be so by more than rounding, as an infinite one is. */
  void inspect(int source, Column column, Rows values, int row) {
    List<String> names = requireNonNull(watched.get(column));
    RangeBasis check = checkFor(column, names, sources.get(source).limits());
    double lo = check.range().lo();
    double hi = check.range().hi();
    for (int cell = values.start(row); cell < values.end(row); cell++) {
      if (values.hi(cell) < lo || values.lo(cell) < lo - ROUNDING * magnitudeOf(check.range())) {
        check.lowRestsOn().forEach(end -> note(source, end));
      }
      if (values.lo(cell) > hi || values.hi(cell) > hi + ROUNDING * magnitudeOf(check.range())) {
        check.highRestsOn().forEach(end -> note(source, end));
      }
    }
  }

  /**
   * Returns all that have been found in this session, since an expression seldom shows that all of
   * a metric's series are back inside.
   */
  Outliers found(int metric) {
    return found.getOrDefault(metric, Outliers.none(metric));
  }

  private void note(int source, End end) {
    breaches.add(sources.get(source).id(), end);
    sideOf(found, end).set(source);
  }

  private BitSet sideOf(Map<Integer, Outliers> byMetric, End end) {
    Outliers outliers = byMetric.computeIfAbsent(indexOf(end.metric()), Outliers::none);
    return end.isUpper() ? outliers.above() : outliers.below();
  }

  private static double magnitudeOf(Range range) {
    double lo = Double.isFinite(range.lo()) ? Math.abs(range.lo()) : 0;
    return Math.max(lo, Double.isFinite(range.hi()) ? Math.abs(range.hi()) : 0);
  }

  private RangeBasis checkFor(Column column, List<String> names, Limits limits) {
    Map<String, Double> own = Map.of();
    if (!limits.isEmpty()) {
      own = new HashMap<>(limits.byMetric());
      own.keySet().retainAll(names);
    }
    if (checks.size() > MAX_CHECKS) {
      checks.clear();
    }
    return checks.computeIfAbsent(
        new Case(column, own),
        absent -> checkOf(requireNonNull(column.expression()), names, limits));
  }

  private RangeBasis checkOf(ServerExpression expression, List<String> names, Limits limits) {
    Map<String, Range> declared = new HashMap<>();
    names.forEach(name -> declared.put(name, metrics.get(indexOf(name)).assumedRange(limits)));
    return RangeBasis.of(expression, declared);
  }

  private int indexOf(String metric) {
    return requireNonNull(indexByName.get(metric));
  }
}
