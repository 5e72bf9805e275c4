package io.leeway.relay.evidence;

import io.leeway.link.evidence.Outliers;
import io.leeway.model.keyed.ExpressionRange;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the sources whose value of a server expression is one that the declared ranges rule out.
 * Only a relay can, since a tally hides its members' own values.
 */
final class OutlierFinder {
  /** The range of an expression, and the ends of declared ranges on which each end of it rests. */
  private record Check(Range range, List<End> lowRestsOn, List<End> highRestsOn) {}

  private record End(int metric, boolean isUpper) {}

  private static final Check NONE = new Check(Range.ALL, List.of(), List.of());

  private final List<String> names;
  private final Map<String, Range> declared = new HashMap<>();
  private final Map<Integer, Outliers> found = new TreeMap<>();
  private Map<Column, Check> byColumn = Map.of();

  OutlierFinder(List<Metric> metrics) {
    this.names = metrics.stream().map(Metric::name).toList();
    metrics.forEach(metric -> declared.put(metric.name(), metric.range()));
  }

  /** From now on only these are looked at. A gauge is judged by its own value instead. */
  void watch(List<Column> columns) {
    Map<Column, Check> next = new IdentityHashMap<>();
    for (Column column : columns) {
      ServerExpression expression = column.expression();
      if (expression != null && column.isEvaluatedByAgents()) {
        Check known = byColumn.get(column);
        next.put(column, known == null ? checkOf(expression) : known);
      }
    }
    byColumn = next;
  }

  void inspect(int source, Column column, List<KeyedValue> values) {
    Check check = byColumn.getOrDefault(column, NONE);
    for (KeyedValue value : values) {
      if (value.hi() < check.range().lo()) {
        check.lowRestsOn().forEach(end -> note(source, end));
      } else if (value.lo() > check.range().hi()) {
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
    Outliers outliers = found.computeIfAbsent(end.metric(), Outliers::none);
    (end.isUpper() ? outliers.above() : outliers.below()).set(source);
  }

  private Check checkOf(ServerExpression expression) {
    Range range = ExpressionRange.of(expression, declared);
    Check check = new Check(range, new ArrayList<>(), new ArrayList<>());
    for (String name : expression.metrics().stream().filter(declared::containsKey).toList()) {
      for (boolean isUpper : List.of(false, true)) {
        Map<String, Range> opened = new HashMap<>(declared);
        opened.computeIfPresent(
            name,
            (same, closed) ->
                isUpper
                    ? new Range(closed.lo(), Range.ALL.hi())
                    : new Range(Range.ALL.lo(), closed.hi()));
        Range wider = ExpressionRange.of(expression, opened);
        End end = new End(names.indexOf(name), isUpper);
        if (wider.lo() < range.lo()) {
          check.lowRestsOn().add(end);
        }
        if (wider.hi() > range.hi()) {
          check.highRestsOn().add(end);
        }
      }
    }
    return check;
  }
}
