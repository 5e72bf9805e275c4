package io.leeway.relay.evidence;

import io.leeway.link.evidence.Outliers;
import io.leeway.model.keyed.ExpressionRange;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Sides;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.MalformedMessageException;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the sources whose value of a server expression is one that the declared ranges rule out.
 * Only a relay can, since a tally hides its members' own values.
 */
public final class OutlierFinder {
  /** The range of an expression, and the ends of declared ranges on which each end of it rests. */
  private record Check(Range range, List<End> lowRestsOn, List<End> highRestsOn) {}

  private record End(int metric, Sides side) {}

  private static final Check NONE = new Check(Range.ALL, List.of(), List.of());

  private final List<String> names;
  private final Map<String, Range> declared = new HashMap<>();
  private final Map<Integer, Outliers> found = new TreeMap<>();
  private Long2ObjectMap<Check> byExpression = new Long2ObjectOpenHashMap<>();

  public OutlierFinder(List<Metric> metrics) {
    this.names = metrics.stream().map(Metric::name).toList();
    metrics.forEach(metric -> declared.put(metric.name(), new Range(metric.min(), metric.max())));
  }

  /** From now on only these are looked at. */
  public void watch(List<EncodedExpression> expressions) {
    Long2ObjectMap<Check> next = new Long2ObjectOpenHashMap<>();
    for (EncodedExpression expression : expressions) {
      Check known = byExpression.get(expression.id());
      next.put(expression.id(), known == null ? checkOf(expression) : known);
    }
    byExpression = next;
  }

  void inspect(int source, long expression, List<KeyedValue> values) {
    Check check = byExpression.getOrDefault(expression, NONE);
    for (KeyedValue value : values) {
      if (value.hi() < check.range().lo()) {
        check.lowRestsOn().forEach(end -> note(source, end));
      } else if (value.lo() > check.range().hi()) {
        check.highRestsOn().forEach(end -> note(source, end));
      }
    }
  }

  /** Those that were found since the last call. */
  List<Outliers> take() {
    List<Outliers> taken = List.copyOf(found.values());
    found.clear();
    return taken;
  }

  private void note(int source, End end) {
    Outliers outliers =
        found.computeIfAbsent(
            end.metric(), metric -> new Outliers(metric, new BitSet(), new BitSet()));
    (end.side() == Sides.ABOVE ? outliers.above() : outliers.below()).set(source);
  }

  /** An expression that this build cannot read is still passed on to the agents. */
  private Check checkOf(EncodedExpression encoded) {
    try {
      return checkOf(encoded.decode());
    } catch (MalformedMessageException e) {
      return NONE;
    }
  }

  private Check checkOf(ServerExpression expression) {
    Range range = ExpressionRange.of(expression, declared);
    Check check = new Check(range, new ArrayList<>(), new ArrayList<>());
    for (String name : expression.metrics().stream().filter(declared::containsKey).toList()) {
      for (Sides side : List.of(Sides.BELOW, Sides.ABOVE)) {
        Map<String, Range> opened = new HashMap<>(declared);
        opened.computeIfPresent(name, (same, closed) -> side.open(closed));
        Range wider = ExpressionRange.of(expression, opened);
        End end = new End(names.indexOf(name), side);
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
