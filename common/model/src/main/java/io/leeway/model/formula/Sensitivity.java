package io.leeway.model.formula;

import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;

/**
 * Shares the width that a bound allows a formula among its terms, by how strongly each moves the
 * result. It is a first-order rule that guides allocation and probes, and no answer relies on it.
 * The formula must have no labels.
 */
public final class Sensitivity {
  /** The share that is given out where terms meet. The rest is for higher-order effects. */
  private static final double MARGIN = 0.9;

  /** Of a divisor's or a factor's size. Any wider, and the first-order rule would not hold. */
  private static final double WIDEST_FACTOR = 0.2;

  /** Of a value that only decides a condition. It is probed if it leaves that open. */
  private static final double CONDITION_SHARE = 0.1;

  private final Formula.Inputs inputs;
  private final double[] widths;

  private Sensitivity(Formula.Inputs inputs) {
    this.inputs = inputs;
    this.widths = new double[inputs.terms().size()];
  }

  /** How wide each term may be, in its own unit, for the result to be no wider than this. */
  public static double[] termWidths(Formula formula, Formula.Inputs inputs, double width) {
    Sensitivity sensitivity = new Sensitivity(inputs);
    sensitivity.share(formula, width);
    return sensitivity.widths;
  }

  private void share(Formula formula, double width) {
    if (formula instanceof Formula.Leaf leaf) {
      widths[leaf.term()] = Double.isFinite(width) ? Math.abs(width) : 0;
    } else if (formula instanceof Arithmetic arithmetic) {
      shareBetween(arithmetic, width);
    } else if (formula instanceof MathFunction function) {
      share(function.operand(), width / function.slopeAt(sizeOf(function.operand())));
    } else if (formula instanceof SetOperation set && set.operator() != Operator.OR) {
      share(set.left(), width);
      share(set.right(), CONDITION_SHARE * sizeOf(set.right()));
    } else {
      formula.operands().forEach(operand -> share(operand, width));
    }
  }

  private void shareBetween(Arithmetic arithmetic, double width) {
    Formula left = arithmetic.left();
    Formula right = arithmetic.right();
    double leftSize = sizeOf(left);
    double rightSize = sizeOf(right);
    double leftTerms = (double) countTerms(left);
    double rightTerms = (double) countTerms(right);
    boolean bothVary = leftTerms > 0 && rightTerms > 0;
    double each = (bothVary ? MARGIN : 1) * width / (leftTerms + rightTerms);
    double forLeft = each * leftTerms;
    double forRight = each * rightTerms;
    switch (arithmetic.operator()) {
      case ADD, SUBTRACT -> {
        share(left, forLeft);
        share(right, forRight);
      }
      case MULTIPLY -> {
        share(left, ofFactor(forLeft, rightSize, leftSize));
        share(right, ofFactor(forRight, leftSize, rightSize));
      }
      case DIVIDE -> {
        share(left, forLeft * rightSize);
        share(right, ofFactor(forRight, leftSize / rightSize / rightSize, rightSize));
      }
      default -> {
        boolean showsLeft = arithmetic.operator().kind() == Operator.Kind.FILTER;
        share(left, showsLeft ? width : CONDITION_SHARE * leftSize);
        share(right, CONDITION_SHARE * rightSize);
      }
    }
  }

  private static double ofFactor(double width, double slope, double size) {
    return slope == 0 ? WIDEST_FACTOR * size : Math.min(width / slope, WIDEST_FACTOR * size);
  }

  /** NaN if it has no value, which leaves its terms no width. */
  private double sizeOf(Formula formula) {
    Sample sample = formula.evaluate(inputs).get(Labels.NONE);
    Range range = sample == null ? null : sample.range();
    return range == null ? Double.NaN : range.smallestMagnitude();
  }

  private static long countTerms(Formula formula) {
    return formula.parts().filter(Formula.Leaf.class::isInstance).count();
  }
}
