package io.leeway.model.formula;

import io.leeway.model.metric.Range;
import io.leeway.protocol.expression.Call;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A function of each group's value, such as {@code abs} or {@code clamp_min}.
 *
 * @param parameters its other arguments
 */
public record MathFunction(Call.Function function, Formula operand, List<Double> parameters)
    implements Formula {
  @Override
  public Vector evaluate(Inputs inputs) {
    return operand.evaluate(inputs).map(sample -> sample.withRange(apply(sample.range())));
  }

  @Override
  public List<String> labels() {
    return operand.labels();
  }

  @Override
  public List<Formula> operands() {
    return List.of(operand);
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

  /** All but {@code abs} never fall as the value rises, so the ends give the ends. */
  private @Nullable Range apply(@Nullable Range range) {
    if (range == null) {
      return null;
    }
    return switch (function) {
      case ABS -> new Range(range.smallestMagnitude(), Math.max(-range.lo(), range.hi()));
      case CEIL -> ofEnds(range, Math::ceil);
      case FLOOR -> ofEnds(range, Math::floor);
      case SGN -> ofEnds(range, Math::signum);
      case ROUND -> ofEnds(range, this::round);
      case CLAMP_MIN -> ofEnds(range, value -> Math.max(value, parameters.get(0)));
      case CLAMP_MAX -> ofEnds(range, value -> Math.min(value, parameters.get(0)));
      case CLAMP ->
          ofEnds(range, value -> Math.max(parameters.get(0), Math.min(value, parameters.get(1))));
      case SQRT -> range.lo() < 0 ? null : ofEndsRoundedOut(range, Math::sqrt);
      case EXP -> ofEndsRoundedOut(range, Math::exp);
      case LN -> range.lo() <= 0 ? null : ofEndsRoundedOut(range, Math::log);
      case LOG10 -> range.lo() <= 0 ? null : ofEndsRoundedOut(range, Math::log10);
      case LOG2 ->
          range.lo() <= 0
              ? null
              : ofEndsRoundedOut(range, Math::log)
                  .dividedBy(ofEndsRoundedOut(Range.exactly(2), Math::log));
      default -> throw new IllegalStateException(function + " is not a function of one value");
    };
  }

  /** PromQL's definition, which is in floating point. */
  private double round(double value) {
    double inverse = 1 / parameters.get(0);
    return Math.floor(value * inverse + 0.5) / inverse;
  }

  private static Range ofEnds(Range range, DoubleUnaryOperator rising) {
    return new Range(rising.applyAsDouble(range.lo()), rising.applyAsDouble(range.hi()));
  }

  /** For the functions of {@link Math} that are within one unit in the last place. */
  private static Range ofEndsRoundedOut(Range range, DoubleUnaryOperator rising) {
    Range near = ofEnds(range, rising);
    return new Range(Math.nextDown(Math.nextDown(near.lo())), Math.nextUp(Math.nextUp(near.hi())));
  }
}
