package io.leeway.protocol.expression;

import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The functions of one value, such as {@code abs} and {@code clamp_min}, over a range of values.
 * Agents and coordinators both use them. {@code StrictMath} gives the same bits on every host.
 */
public final class RangeFunctions {
  private static final Range LN_2 = nearly(Range.exactly(2), StrictMath::log);

  private RangeFunctions() {}

  /**
   * Returns a range that holds the function of every value in this one, or null if the function may
   * be undefined there. No function but {@code abs} ever falls, so the ends give the ends.
   *
   * @param parameters the function's other arguments
   */
  public static @Nullable Range apply(Call.Function function, Range range, List<Range> parameters) {
    return switch (function) {
      case ABS -> new Range(range.smallestMagnitude(), Math.max(-range.lo(), range.hi()));
      case CEIL -> ofEnds(range, Math::ceil);
      case FLOOR -> ofEnds(range, Math::floor);
      case SGN -> ofEnds(range, Math::signum);
      case ROUND -> round(range, parameters.get(0));
      case CLAMP_MIN -> range.max(parameters.get(0));
      case CLAMP_MAX -> range.min(parameters.get(0));
      case CLAMP -> range.min(parameters.get(1)).max(parameters.get(0));
      case SQRT -> range.lo() < 0 ? null : squareRoot(range);
      case EXP -> nearly(range, StrictMath::exp);
      case LN -> range.lo() <= 0 ? null : nearly(range, StrictMath::log);
      case LOG10 -> range.lo() <= 0 ? null : nearly(range, StrictMath::log10);
      case LOG2 -> range.lo() <= 0 ? null : nearly(range, StrictMath::log).dividedBy(LN_2);
      default -> throw new IllegalArgumentException(function + " is not a function of one value");
    };
  }

  /** Rounds by PromQL's definition, which is in floating point. */
  /**
   * Returns a remainder, or null if it may wrap round. That of two doubles is exact, and rises with
   * the dividend until then.
   */
  public static @Nullable Range modulo(Range left, Range right) {
    Range ends = new Range(left.lo() % right.lo(), left.hi() % right.lo());
    boolean isOneStretch =
        right.isExact()
            && (left.isExact() || left.smallestMagnitude() > 0)
            && left.width() < Math.abs(right.lo())
            && ends.lo() <= ends.hi();
    return isOneStretch ? ends : null;
  }

  private static @Nullable Range round(Range range, Range step) {
    double inverse = 1 / step.lo();
    if (!step.isExact() || inverse == 0 || !Double.isFinite(inverse)) {
      return null;
    }
    return ofEnds(range, value -> Math.floor(value * inverse + 0.5) / inverse);
  }

  private static Range squareRoot(Range range) {
    Range root = ofEnds(range, Math::sqrt);
    return new Range(
        isSquare(range.lo(), root.lo()) ? root.lo() : Math.nextDown(root.lo()),
        isSquare(range.hi(), root.hi()) ? root.hi() : Math.nextUp(root.hi()));
  }

  private static boolean isSquare(double value, double root) {
    Range square = Range.exactly(root).times(Range.exactly(root));
    return square.isExact() && square.lo() == value;
  }

  private static Range ofEnds(Range range, DoubleUnaryOperator rising) {
    return new Range(rising.applyAsDouble(range.lo()), rising.applyAsDouble(range.hi()));
  }

  /** Applies a function whose result is within one unit in the last place. */
  private static Range nearly(Range range, DoubleUnaryOperator rising) {
    return ofEnds(range, rising).roundedOut().roundedOut();
  }
}
