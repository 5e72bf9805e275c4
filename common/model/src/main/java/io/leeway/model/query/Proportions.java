package io.leeway.model.query;

import io.leeway.model.formula.Arithmetic;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Proportion;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.protocol.expression.Operator;
import java.util.function.Function;

/** Makes the {@link Proportion} of a comparison of two sums of rates. */
final class Proportions {
  private static final Formula ONE = new Formula.Fixed(1);

  private Proportions() {}

  /**
   * Returns whether a comparison is the same if all its sums are multiplied by a positive number.
   */
  static boolean decide(Infix comparison) {
    double left = degreeOf(comparison.left());
    double right = degreeOf(comparison.right());
    return left == right
        || (isZero(comparison.right()) && !Double.isNaN(left))
        || (isZero(comparison.left()) && !Double.isNaN(right));
  }

  static Proportion of(
      Infix comparison, Arithmetic plain, Ties.Near near, Function<Reduce, Formula> termOf) {
    Formula excess = termOf.apply(near.excess());
    Formula unit = termOf.apply(near.unit());
    Formula share = new Arithmetic(Operator.DIVIDE, excess, unit);
    Formula other = near.isDifference() ? new Arithmetic(Operator.ADD, ONE, share) : share;
    Function<Syntax, Formula> ofSum =
        sum -> sum.toString().equals(near.unit().toString()) ? ONE : other;
    return new Proportion(
        plain,
        unit,
        Splitter.between(
            comparison, inUnits(comparison.left(), ofSum), inUnits(comparison.right(), ofSum)),
        degreeOf(comparison.left()) == 0 && degreeOf(comparison.right()) == 0);
  }

  /** A filter keeps its left side's value, and the plain comparison makes its test. */
  private static Formula inUnits(Syntax part, Function<Syntax, Formula> ofSum) {
    if (Constants.isConstant(part)) {
      return new Formula.Fixed(Constants.valueOf(part));
    }
    if (!(part instanceof Infix infix)) {
      return ofSum.apply(part);
    }
    Formula left = inUnits(infix.left(), ofSum);
    return infix.operator().kind() == Operator.Kind.FILTER
        ? left
        : new Arithmetic(infix.operator(), left, inUnits(infix.right(), ofSum));
  }

  /** Returns the power of a common factor of the sums that it is multiplied by, or else NaN. */
  private static double degreeOf(Syntax part) {
    if (Constants.isConstant(part)) {
      return 0;
    }
    if (!(part instanceof Infix infix)) {
      return Ties.isSumOfRates(part) ? 1 : Double.NaN;
    }
    double left = degreeOf(infix.left());
    double right = degreeOf(infix.right());
    return switch (infix.operator()) {
      case ADD, SUBTRACT -> left == right ? left : Double.NaN;
      case MULTIPLY -> left + right;
      case DIVIDE -> left - right;
      default ->
          infix.operator().kind() == Operator.Kind.FILTER && Constants.isConstant(infix.right())
              ? left
              : Double.NaN;
    };
  }

  private static boolean isZero(Syntax part) {
    return part instanceof Syntax.Literal number && number.value().signum() == 0;
  }
}
