package io.leeway.simulation.truth;

import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Range;
import io.leeway.model.query.Query;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query's members and their values at one instant.
 *
 * @param query one without groups
 * @param values by source id; NaN where a value is unknown
 * @param denominator for a ratio, whose numerator is the rest of this
 */
public record MemberValues(
    Query query,
    Metric metric,
    SortedMap<String, Double> values,
    @Nullable MemberValues denominator) {

  public Set<String> members() {
    return sums().flatMap(sum -> sum.values.keySet().stream()).collect(Collectors.toSet());
  }

  /** An answer for a ratio counts the members of one of its sums. */
  public boolean hasMembers(int count) {
    return sums().anyMatch(sum -> sum.values.size() == count);
  }

  /** For a ratio, in whichever sum has more. */
  public long unknown() {
    return sums()
        .mapToLong(sum -> sum.values.values().stream().filter(value -> value.isNaN()).count())
        .max()
        .orElseThrow();
  }

  /** Whether the range holds the query's value, wherever in the metric's range the unknown lie. */
  public boolean isWithin(Range range) {
    return isAtLeast(range.lo()) && isAtMost(range.hi());
  }

  public boolean isAtLeast(double lo) {
    return isCertainly(
        value -> lo == Double.NEGATIVE_INFINITY || new BigDecimal(lo).compareTo(value) <= 0);
  }

  public boolean isAtMost(double hi) {
    return isCertainly(
        value -> hi == Double.POSITIVE_INFINITY || value.compareTo(new BigDecimal(hi)) <= 0);
  }

  /**
   * What an answer may go by if these members could be among its missing, of whom it assumes the
   * declared range: the facts, and the facts with those members brought back to either end of it.
   */
  public Stream<MemberValues> assumingRangeOf(Predicate<String> mayBeMissing) {
    Stream<MemberValues> own =
        Stream.of(
                this,
                changing(mayBeMissing, value -> Math.min(value, metric.max())),
                changing(mayBeMissing, value -> Math.max(value, metric.min())))
            .distinct();
    MemberValues divisor = denominator;
    return divisor == null
        ? own
        : own.flatMap(sum -> divisor.assumingRangeOf(mayBeMissing).map(sum::over));
  }

  /** Whether the query has a value, and both the least and the greatest that it can be pass. */
  public boolean isCertainly(Predicate<BigDecimal> test) {
    List<BigDecimal> extremes = extremes();
    return !extremes.isEmpty() && extremes.stream().allMatch(test);
  }

  /** The members' values, with this one for each that is unknown. */
  public List<Double> valuesWith(double forUnknown) {
    return values.values().stream().map(value -> value.isNaN() ? forUnknown : value).toList();
  }

  public MemberValues without(Collection<String> sources) {
    SortedMap<String, Double> rest = new TreeMap<>(values);
    rest.keySet().removeAll(sources);
    return new MemberValues(query, metric, rest, denominator);
  }

  MemberValues with(String source, double value) {
    SortedMap<String, Double> more = new TreeMap<>(values);
    more.put(source, value);
    return new MemberValues(query, metric, more, denominator);
  }

  MemberValues over(MemberValues other) {
    return new MemberValues(query, metric, values, other);
  }

  private MemberValues changing(Predicate<String> sources, DoubleUnaryOperator change) {
    SortedMap<String, Double> changed = new TreeMap<>(values);
    changed.replaceAll(
        (source, value) -> sources.test(source) ? change.applyAsDouble(value) : value);
    return new MemberValues(query, metric, changed, denominator);
  }

  /** Every aggregate is at its extremes when the unknown are. None if it may have no value. */
  private List<BigDecimal> extremes() {
    List<BigDecimal> own =
        Stream.of(metric.min(), metric.max())
            .flatMap(forUnknown -> TrueValue.of(query, valuesWith(forUnknown)).stream())
            .toList();
    if (denominator == null) {
      return own;
    }
    List<BigDecimal> divisors = denominator.extremes();
    if (divisors.get(0).signum() * divisors.get(1).signum() <= 0) {
      return List.of();
    }
    return own.stream()
        .flatMap(sum -> divisors.stream().map(by -> TrueValue.quotient(sum, by).orElseThrow()))
        .toList();
  }

  private Stream<MemberValues> sums() {
    return denominator == null ? Stream.of(this) : Stream.of(this, denominator);
  }

  @Override
  public String toString() {
    return "%s = %s from %s"
        .formatted(
            query,
            extremes().stream().map(BigDecimal::doubleValue).distinct().toList(),
            sums().map(MemberValues::values).toList());
  }
}
