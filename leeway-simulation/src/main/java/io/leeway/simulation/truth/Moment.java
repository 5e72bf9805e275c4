package io.leeway.simulation.truth;

import io.leeway.core.metric.Metric;
import io.leeway.core.metric.Range;
import io.leeway.core.query.Query;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A query's members and their values at one instant.
 *
 * @param values by source id; NaN where a value is unknown
 */
public record Moment(Query query, Metric metric, SortedMap<String, Double> values) {
  public Set<String> members() {
    return values.keySet();
  }

  public long unknown() {
    return values.values().stream().filter(value -> value.isNaN()).count();
  }

  /** Whether the range holds the query's value, wherever in the metric's range the unknown lie. */
  public boolean isWithin(Range range) {
    return holds(range, metric.min()) && holds(range, metric.max());
  }

  public Moment without(Collection<String> sources) {
    SortedMap<String, Double> rest = new TreeMap<>(values);
    rest.keySet().removeAll(sources);
    return new Moment(query, metric, rest);
  }

  Moment with(String source, double value) {
    SortedMap<String, Double> more = new TreeMap<>(values);
    more.put(source, value);
    return new Moment(query, metric, more);
  }

  private boolean holds(Range range, double forUnknown) {
    return valueWith(forUnknown)
        .filter(value -> new BigDecimal(range.lo()).compareTo(value) <= 0)
        .filter(value -> value.compareTo(new BigDecimal(range.hi())) <= 0)
        .isPresent();
  }

  private Optional<BigDecimal> valueWith(double forUnknown) {
    return TrueValue.of(
        query, values.values().stream().map(value -> value.isNaN() ? forUnknown : value).toList());
  }

  @Override
  public String toString() {
    return "%s = %s from %s"
        .formatted(
            query, valueWith(metric.min()).map(BigDecimal::doubleValue).orElse(null), values);
  }
}
