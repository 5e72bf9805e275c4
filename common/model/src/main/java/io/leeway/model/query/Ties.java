package io.leeway.model.query;

import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.model.query.Syntax.Series;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the comparisons of sums of rates whose two sides can stay exactly equal, as those of {@code
 * sum(failed) / sum(all) >= 1} do in an outage. No interval of a rate is a single number, so
 * intervals cannot decide these. A <i>witness</i> is a sum that is exactly zero only in such a tie.
 *
 * <p>It also finds those whose sides are then closer than a rate is known, as those of {@code
 * sum(good) / sum(all) < 0.999} are in good health.
 */
final class Ties {
  private static final List<String> RATES = List.of("rate", "irate", "increase", "delta");

  /** This label keeps the series of two rates apart, so that {@code or} drops none of them. */
  private static final String SIDE = "__side__";

  /** An equality compares these labels as numbers, which a regular expression does not. */
  private static final List<String> NUMERIC_LABELS = List.of("le", "quantile");

  /** A slew and a slow exporter may put two rates in doubt by about this share. */
  private static final double DOUBT = 0x1p-8;

  /**
   * Says how to take one of two sums in units of the other.
   *
   * @param excess is the other sum, or else what that has more than the unit
   */
  record Near(Reduce unit, Reduce excess, boolean isDifference) {}

  /** An exact number, since rounding would make nearly equal sides equal. */
  private record Fraction(BigDecimal above, BigDecimal below) {
    static final Fraction UNDEFINED = new Fraction(BigDecimal.ZERO, BigDecimal.ZERO);

    static Fraction of(double value) {
      return Double.isFinite(value)
          ? new Fraction(BigDecimal.valueOf(value), BigDecimal.ONE)
          : UNDEFINED;
    }

    Fraction apply(Operator operator, Fraction other) {
      BigDecimal left = above.multiply(other.below);
      BigDecimal right = other.above.multiply(below);
      BigDecimal common = below.multiply(other.below);
      return switch (operator) {
        case ADD -> new Fraction(left.add(right), common);
        case SUBTRACT -> new Fraction(left.subtract(right), common);
        case MULTIPLY -> new Fraction(above.multiply(other.above), common);
        case DIVIDE -> common.signum() == 0 ? UNDEFINED : new Fraction(left, right);
        default -> UNDEFINED;
      };
    }

    int signum() {
      return above.signum() * below.signum();
    }

    boolean isSameAs(Fraction other) {
      Fraction gap = apply(Operator.SUBTRACT, other);
      return gap.above.signum() == 0 && gap.below.signum() != 0;
    }
  }

  private final Infix comparison;
  private final List<Reduce> sums;

  private Ties(Infix comparison) {
    this.comparison = comparison;
    this.sums = comparison.parts().filter(Ties::isSumOfRates).map(Reduce.class::cast).toList();
  }

  /** Returns the witnesses of a comparison of two different sums of rates. Most have none. */
  static List<Reduce> witnessesOf(Syntax syntax) {
    return syntax instanceof Infix infix && infix.operator().isComparison()
        ? new Ties(infix).witnesses()
        : List.of();
  }

  /** Returns null unless a comparison turns close to a proportion in which its sums may stay. */
  static @Nullable Near nearOf(Syntax syntax) {
    return syntax instanceof Infix infix && infix.operator().isComparison()
        ? new Ties(infix).near()
        : null;
  }

  /** Returns whether a comparison needs more than the intervals of its two sides. */
  static boolean isClose(Syntax syntax) {
    return nearOf(syntax) != null || !witnessesOf(syntax).isEmpty();
  }

  private boolean isOfTwoSums() {
    return sums.stream().map(Reduce::toString).distinct().count() == 2
        && sums.stream().map(Reduce::by).distinct().count() == 1
        && comparison.parts().allMatch(this::pairsNamesakes);
  }

  private @Nullable Near near() {
    if (!isOfTwoSums() || !Proportions.decide(comparison)) {
      return null;
    }
    Reduce first = sums.get(0);
    List<Reduce> seconds = sums.stream().filter(sum -> !isFirst(sum)).toList();
    if (seconds.size() > 1 && signAt(0, 1) * signAt(DOUBT, 1) < 0) {
      return new Near(seconds.get(0), first, /* isDifference= */ false);
    } else if (sums.size() - seconds.size() > 1 && signAt(1, 0) * signAt(1, DOUBT) < 0) {
      return new Near(first, seconds.get(0), /* isDifference= */ false);
    }
    int even = signAt(1, 1);
    Reduce difference =
        even * signAt(1 - DOUBT, 1) < 0 || even * signAt(1 + DOUBT, 1) < 0
            ? differenceOf(first, seconds.get(0))
            : null;
    return difference == null
        ? null
        : new Near(seconds.get(0), difference, /* isDifference= */ true);
  }

  /** Returns the sign of the left side less the right, or 0 if that is undefined. */
  private int signAt(double first, double second) {
    ToDoubleFunction<Syntax> ofSum = sum -> isFirst(sum) ? first : second;
    return valueOf(comparison.left(), ofSum)
        .apply(Operator.SUBTRACT, valueOf(comparison.right(), ofSum))
        .signum();
  }

  private List<Reduce> witnesses() {
    if (!isOfTwoSums()) {
      return List.of();
    }
    Reduce first = sums.get(0);
    List<Reduce> seconds = sums.stream().filter(sum -> !isFirst(sum)).toList();
    List<Reduce> witnesses = new ArrayList<>();
    // Where one sum is zero, intervals are in doubt only if the other is used twice.
    if (seconds.size() > 1 && areSidesEqualFor(0, 1)) {
      witnesses.add(first);
    }
    if (sums.size() - seconds.size() > 1 && areSidesEqualFor(1, 0)) {
      witnesses.add(seconds.get(0));
    }
    Reduce difference = areSidesEqualFor(1, 1) ? differenceOf(first, seconds.get(0)) : null;
    if (difference != null) {
      witnesses.add(difference);
    }
    return List.copyOf(witnesses);
  }

  /**
   * Returns whether the sides are equal whenever the two sums are in this proportion. The sides are
   * quotients of polynomials, so they are if they agree at more points than there are sums.
   */
  private boolean areSidesEqualFor(double first, double second) {
    return IntStream.rangeClosed(0, sums.size())
        .<ToDoubleFunction<Syntax>>mapToObj(
            power -> sum -> Math.scalb(isFirst(sum) ? first : second, power))
        .allMatch(
            ofSum ->
                valueOf(comparison.left(), ofSum).isSameAs(valueOf(comparison.right(), ofSum)));
  }

  /** A witness is of one group, so it says nothing where an operator pairs different groups. */
  private boolean pairsNamesakes(Syntax part) {
    return !(part instanceof Infix infix)
        || sums.get(0).by().labels().stream().allMatch(infix.matching().on()::keeps);
  }

  private boolean isFirst(Syntax sum) {
    return sum.toString().equals(sums.get(0).toString());
  }

  /** The value is undefined for anything but arithmetic on numbers and sums of rates. */
  private static Fraction valueOf(Syntax part, ToDoubleFunction<Syntax> ofSum) {
    if (part instanceof Syntax.Literal number) {
      return Fraction.of(number.value().doubleValue());
    } else if (!(part instanceof Infix infix)) {
      return isSumOfRates(part) ? Fraction.of(ofSum.applyAsDouble(part)) : Fraction.UNDEFINED;
    } else if (infix.operator().kind() == Operator.Kind.ARITHMETIC) {
      return valueOf(infix.left(), ofSum).apply(infix.operator(), valueOf(infix.right(), ofSum));
    } else {
      boolean keepsLeft =
          infix.operator().kind() == Operator.Kind.FILTER && Constants.isConstant(infix.right());
      return keepsLeft ? valueOf(infix.left(), ofSum) : Fraction.UNDEFINED;
    }
  }

  static boolean isSumOfRates(Syntax part) {
    return part instanceof Reduce sum
        && sum.aggregate() == Aggregate.SUM
        && sum.by().mode() == LabelChoice.Mode.ONLY
        && sum.operand() instanceof Apply call
        && RATES.contains(call.function())
        && call.operands().size() == 1
        && call.operands().get(0) instanceof Series;
  }

  /**
   * Returns the difference of two sums, which each agent takes page by page so that the doubt about
   * a reading's time cancels. It returns null if the two are not of the same readings, or if the
   * difference could have members that neither sum has.
   */
  private static @Nullable Reduce differenceOf(Reduce first, Reduce second) {
    Series one = seriesOf(first);
    Series other = seriesOf(second);
    List<Matcher> either = testsOfEither(one.selector().matchers(), other.selector().matchers());
    if (either == null
        || !((Apply) first.operand()).function().equals(((Apply) second.operand()).function())
        || !one.window().equals(other.window())
        || !one.offset().equals(other.offset())) {
      return null;
    }
    int column = first.column();
    Syntax minusOne = new Syntax.Literal(column, BigDecimal.ONE.negate());
    List<Syntax> arguments = new ArrayList<>();
    arguments.add(
        new Infix(column, Operator.MULTIPLY, minusOne, rateOf(second, either), Matching.DEFAULT));
    Stream.of(SIDE, "2", SIDE, "").forEach(text -> arguments.add(new Syntax.Text(column, text)));
    Syntax negated = new Apply(column, "label_replace", arguments);
    Syntax both = new Infix(column, Operator.OR, rateOf(first, either), negated, Matching.DEFAULT);
    List<String> ofPage = new ArrayList<>(first.by().labels());
    ofPage.addAll(List.of(Schema.INSTANCE, "job"));
    return first.with(first.by(), first.with(LabelChoice.only(ofPage), both));
  }

  /**
   * Returns tests which, with those that two selectors share, pass just what either selector does.
   * It returns null unless one selector is the narrower, or they differ in one label's value.
   */
  private static @Nullable List<Matcher> testsOfEither(List<Matcher> one, List<Matcher> other) {
    if (one.containsAll(other) || other.containsAll(one)) {
      return List.of();
    }
    List<Matcher> unshared =
        Stream.concat(one.stream(), other.stream())
            .filter(test -> !one.contains(test) || !other.contains(test))
            .toList();
    List<String> values = new ArrayList<>();
    for (Matcher test : unshared) {
      String value = test.onlyValue();
      if (value == null
          || NUMERIC_LABELS.contains(test.label())
          || !value.matches("[\\w:/-]*")
          || !test.label().equals(unshared.get(0).label())) {
        return null;
      }
      values.add(value);
    }
    return List.of(
        new Matcher(unshared.get(0).label(), Matcher.Operator.MATCHES, String.join("|", values)));
  }

  private static Syntax rateOf(Reduce sum, List<Matcher> added) {
    return sum.operand()
        .rewritten(
            part -> {
              if (!(part instanceof Series it)) {
                return part;
              }
              List<Matcher> tests = new ArrayList<>(it.selector().matchers());
              tests.addAll(added);
              return new Series(
                  it.column(), it.metric(), new Selector(tests), it.window(), it.offset());
            });
  }

  private static Series seriesOf(Reduce sum) {
    return (Series) sum.operand().operands().get(0);
  }
}
