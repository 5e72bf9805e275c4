package io.leeway.model.query;

import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Sensitivity;
import io.leeway.model.formula.Vector;
import io.leeway.protocol.number.Range;

/** How wide each term of an expression of gauges may be, for its value to meet a bound. */
public final class TermWidths {
  private final double[] widths;
  private final boolean relative;

  private TermWidths(double[] widths, boolean relative) {
    this.widths = widths;
    this.relative = relative;
  }

  /** If the terms' values give the expression none, only exact terms will do. */
  public static TermWidths of(Expression expression, Bound bound, Formula.Inputs values) {
    Formula.Inputs exact =
        new Formula.Inputs(
            values.terms().stream().map(Vector::atMiddles).toList(), values.instantUs());
    Sample sample = expression.formula().evaluate(exact).get(Labels.NONE);
    Range range = sample == null ? null : sample.range();
    if (range == null) {
      return new TermWidths(new double[expression.terms().size()], false);
    }
    boolean relative = bound.isRelativeAt(range);
    // A relative bound is a share of the interval's nearer end, not of its middle.
    double width = bound.allowedWidth(range) / (relative ? 1 + bound.relative() : 1);
    return new TermWidths(Sensitivity.termWidths(expression.formula(), exact, width), relative);
  }

  /** In the term's own unit. */
  public double of(int term) {
    return widths[term];
  }

  /** Whether they grow and shrink with the terms. */
  public boolean isRelative() {
    return relative;
  }
}
