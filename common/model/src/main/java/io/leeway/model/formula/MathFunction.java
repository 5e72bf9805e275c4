package io.leeway.model.formula;

import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.RangeFunctions;
import io.leeway.protocol.number.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A function of each group's value, such as {@code abs} or {@code clamp_min}.
 *
 * @param parameters its other arguments
 */
public record MathFunction(Call.Function function, Formula operand, List<Double> parameters)
    implements Formula.Unary {
  @Override
  public Vector compute(Inputs inputs) {
    return operand
        .evaluate(inputs)
        .map(sample -> sample.isNaN() ? sample : sample.withRange(apply(sample.range())));
  }

  /** How far the result moves for a small step from this value. Steps and clamps count as 1. */
  double slopeAt(double value) {
    return switch (function) {
      case SQRT -> 0.5 / Math.sqrt(value);
      case EXP -> Math.exp(value);
      case LN -> 1 / value;
      case LOG2 -> 1 / (value * Math.log(2));
      case LOG10 -> 1 / (value * Math.log(10));
      default -> 1;
    };
  }

  private @Nullable Range apply(@Nullable Range range) {
    if (range == null) {
      return null;
    }
    Range result =
        RangeFunctions.apply(function, range, parameters.stream().map(Range::exactly).toList());
    // An agent reports NaN as the widest range, and every function of NaN is NaN.
    return result != null && range.equals(Range.ALL) ? Range.ALL : result;
  }
}
