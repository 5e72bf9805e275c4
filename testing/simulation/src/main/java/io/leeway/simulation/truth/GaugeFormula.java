package io.leeway.simulation.truth;

import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.TimeInterval;
import java.math.BigDecimal;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Arithmetic between two aggregates of gauges, and its true value worked out by hand.
 *
 * @param left the text of one aggregate with no groups, as is {@code right}
 */
public record GaugeFormula(String left, Operation operation, String right) {
  /** Each is at its extremes when its operands are. */
  public enum Operation {
    SUM("%s + %s", BigDecimal::add),
    DIFFERENCE("%s - %s", BigDecimal::subtract),
    WEIGHTED_DIFFERENCE(
        "(%s / 2 - %s) * -0.5", (left, right) -> half(half(left).subtract(right)).negate()),
    PRODUCT("%s * %s", BigDecimal::multiply);

    private final String format;
    private final BinaryOperator<BigDecimal> function;

    Operation(String format, BinaryOperator<BigDecimal> function) {
      this.format = format;
      this.function = function;
    }

    public Range apply(Range left, Range right) {
      return apply(ends(left), ends(right));
    }

    /**
     * From the least result to the greatest. One that overflows is the largest double. The operands
     * are exact, since two sums that both overflow may still have a small difference.
     */
    private Range apply(List<BigDecimal> left, List<BigDecimal> right) {
      DoubleSummaryStatistics results =
          left.stream()
              .flatMap(one -> right.stream().map(other -> function.apply(one, other)))
              .mapToDouble(BigDecimal::doubleValue)
              .map(result -> Math.max(-Double.MAX_VALUE, Math.min(result, Double.MAX_VALUE)))
              .summaryStatistics();
      return new Range(results.getMin(), results.getMax());
    }

    private static List<BigDecimal> ends(Range range) {
      return List.of(new BigDecimal(range.lo()), new BigDecimal(range.hi()));
    }

    private static BigDecimal half(BigDecimal value) {
      return value.multiply(new BigDecimal("0.5"));
    }
  }

  public String text() {
    return operation.format.formatted(left, right);
  }

  /**
   * For each way that things may have stood at an instant, all that its value may be wherever in
   * their ranges the unknown lie. None if it had no value.
   *
   * @param counted leaves out the members that do not count
   * @param mayBeMissing as for {@link MemberValues#assumingRangeOf}
   */
  public List<Range> spans(
      Truth truth,
      Roster roster,
      long instantUs,
      UnaryOperator<MemberValues> counted,
      Predicate<String> mayBeMissing) {
    List<List<BigDecimal>> rights =
        extremesOf(right, truth, roster, instantUs, counted, mayBeMissing);
    return extremesOf(left, truth, roster, instantUs, counted, mayBeMissing).stream()
        .flatMap(one -> rights.stream().map(other -> operation.apply(one, other)))
        .toList();
  }

  /** Returns what its value may be at the end of some time, as {@link Truth#asLastHeld} has it. */
  public Stream<Range> spansAsLastHeld(Truth truth, List<Roster> rosters, TimeInterval when) {
    Function<String, Stream<List<BigDecimal>>> extremes =
        side ->
            truth.moments(queryOf(side), when.latestUs(), rosters).stream()
                .flatMap(moment -> truth.asLastHeld(moment, when))
                .map(MemberValues::extremes)
                .filter(ends -> !ends.isEmpty());
    return extremes
        .apply(left)
        .flatMap(one -> extremes.apply(right).map(other -> operation.apply(one, other)));
  }

  /** Returns whether a member of either side had no value at an instant. */
  public boolean lackedAValue(Truth truth, List<Roster> rosters, long instantUs) {
    return Stream.of(left, right)
        .flatMap(side -> truth.moments(queryOf(side), instantUs, rosters).stream())
        .anyMatch(moment -> moment.unknown() > 0);
  }

  /** Whether either side selects no source. */
  public boolean lacksMembers(Roster roster) {
    return !TrueValue.hasMembers(queryOf(left), roster)
        || !TrueValue.hasMembers(queryOf(right), roster);
  }

  private static List<List<BigDecimal>> extremesOf(
      String side,
      Truth truth,
      Roster roster,
      long instantUs,
      UnaryOperator<MemberValues> counted,
      Predicate<String> mayBeMissing) {
    return truth.moments(queryOf(side), instantUs, List.of(roster)).stream()
        .map(counted)
        .flatMap(moment -> moment.assumingRangeOf(mayBeMissing))
        .map(MemberValues::extremes)
        .filter(extremes -> !extremes.isEmpty())
        .toList();
  }

  private static Query queryOf(String side) {
    return Query.parse(side + " within 1");
  }
}
