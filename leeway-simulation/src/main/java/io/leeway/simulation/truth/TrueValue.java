package io.leeway.simulation.truth;

import io.leeway.core.query.Query;
import io.leeway.core.reduction.Quantile;
import io.leeway.core.roster.Member;
import io.leeway.core.roster.Roster;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** What a query means, worked out by brute force and with none of the system's arithmetic. */
public final class TrueValue {
  /** Holds any quotient that a double can equal, and tells every other one from a double. */
  private static final MathContext QUOTIENTS = new MathContext(200);

  private TrueValue() {}

  /** The ids of the sources in a roster that the query ranges over. */
  public static List<String> members(Query query, Roster roster) {
    return roster.zones().stream()
        .flatMap(zone -> zone.members().stream())
        .filter(member -> passes(member, query))
        .map(Member::id)
        .toList();
  }

  /** The query's value when its members have these values, or empty if it then has none. */
  public static Optional<BigDecimal> of(Query query, Collection<Double> values) {
    return switch (query.aggregate()) {
      case SUM -> Optional.of(sum(values));
      case AVG ->
          values.isEmpty()
              ? Optional.empty()
              : Optional.of(sum(values).divide(new BigDecimal(values.size()), QUOTIENTS));
      case MIN -> values.stream().min(Double::compare).map(BigDecimal::new);
      case MAX -> values.stream().max(Double::compare).map(BigDecimal::new);
      case QUANTILE -> quantile(((Quantile) query.term().reduction()).q(), values);
    };
  }

  /** The smallest value that at least that share of the values do not exceed. */
  private static Optional<BigDecimal> quantile(BigDecimal share, Collection<Double> values) {
    BigDecimal needed = share.multiply(new BigDecimal(values.size()));
    List<Double> sorted = values.stream().sorted().toList();
    return IntStream.range(0, sorted.size())
        .filter(index -> new BigDecimal(index + 1).compareTo(needed) >= 0)
        .mapToObj(index -> new BigDecimal(sorted.get(index)))
        .findFirst();
  }

  private static boolean passes(Member member, Query query) {
    return query.selector().matchers().stream()
        .allMatch(matcher -> matcher.accepts(member.label(matcher.label())));
  }

  private static BigDecimal sum(Collection<Double> values) {
    return values.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
