package io.leeway.simulation.truth;

import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;

/**
 * Arithmetic between two aggregates of gauges, and its true value worked out by hand.
 *
 * @param left the text of one aggregate with no groups, as is {@code right}
 */
public record GaugeFormula(String left, Operation operation, String right) {
  /** Each is at its extremes when its operands are. */
  public enum Operation {
    SUM("%s + %s", (left, right) -> left + right),
    DIFFERENCE("%s - %s", (left, right) -> left - right),
    WEIGHTED_DIFFERENCE("(%s / 2 - %s) * -0.5", (left, right) -> (left / 2 - right) * -0.5),
    PRODUCT("%s * %s", (left, right) -> left * right);

    private final String format;
    private final DoubleBinaryOperator function;

    Operation(String format, DoubleBinaryOperator function) {
      this.format = format;
      this.function = function;
    }

    /** From the least result to the greatest. One that overflows is the largest double. */
    public Range apply(Range left, Range right) {
      DoubleSummaryStatistics results =
          ends(left)
              .flatMap(one -> ends(right).map(other -> function.applyAsDouble(one, other)))
              .map(result -> Math.max(-Double.MAX_VALUE, Math.min(result, Double.MAX_VALUE)))
              .summaryStatistics();
      return new Range(results.getMin(), results.getMax());
    }

    private static DoubleStream ends(Range range) {
      return DoubleStream.of(range.lo(), range.hi());
    }
  }

  public String text() {
    return operation.format.formatted(left, right);
  }

  /**
   * For each way that things may have stood at an instant, all that its value may be wherever in
   * their ranges the unknown lie. None if it had no value.
   *
   * @param mayBeMissing as for {@link MemberValues#assumingRangeOf}
   */
  public List<Range> spans(
      Truth truth, Roster roster, long instantUs, Predicate<String> mayBeMissing) {
    List<Range> rights = spansOf(right, truth, roster, instantUs, mayBeMissing);
    return spansOf(left, truth, roster, instantUs, mayBeMissing).stream()
        .flatMap(one -> rights.stream().map(other -> operation.apply(one, other)))
        .toList();
  }

  /** Whether either side selects no source. */
  public boolean lacksMembers(Roster roster) {
    return !TrueValue.hasMembers(queryOf(left), roster)
        || !TrueValue.hasMembers(queryOf(right), roster);
  }

  private static List<Range> spansOf(
      String side, Truth truth, Roster roster, long instantUs, Predicate<String> mayBeMissing) {
    return truth.moments(queryOf(side), instantUs, List.of(roster)).stream()
        .flatMap(moment -> moment.assumingRangeOf(mayBeMissing))
        .flatMap(moment -> moment.span().stream())
        .toList();
  }

  private static Query queryOf(String side) {
    return Query.parse(side + " within 1");
  }
}
