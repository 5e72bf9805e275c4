package io.leeway.model.formula;

import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import org.jspecify.annotations.Nullable;

/** A value of Kleene's three-valued logic. */
public enum Truth {
  FALSE,
  UNKNOWN,
  TRUE;

  /** Of a comparison between any value in one range and any in the other. Null is undefined. */
  public static Truth of(@Nullable Range left, Operator comparison, @Nullable Range right) {
    if (left == null || right == null) {
      return UNKNOWN;
    }
    return switch (comparison) {
      case LESS, BOOL_LESS -> less(left, right);
      case GREATER, BOOL_GREATER -> less(right, left);
      case LESS_OR_EQUAL, BOOL_LESS_OR_EQUAL -> less(right, left).not();
      case GREATER_OR_EQUAL, BOOL_GREATER_OR_EQUAL -> less(left, right).not();
      case EQUAL, BOOL_EQUAL -> less(left, right).or(less(right, left)).not();
      case NOT_EQUAL, BOOL_NOT_EQUAL -> less(left, right).or(less(right, left));
      default -> throw new IllegalArgumentException(comparison + " is not a comparison");
    };
  }

  public Truth and(Truth other) {
    return compareTo(other) <= 0 ? this : other;
  }

  public Truth or(Truth other) {
    return compareTo(other) >= 0 ? this : other;
  }

  public Truth not() {
    return switch (this) {
      case FALSE -> TRUE;
      case UNKNOWN -> UNKNOWN;
      case TRUE -> FALSE;
    };
  }

  /** As a count: 0, 1 or either. */
  public Range asNumber() {
    return new Range(this == TRUE ? 1 : 0, this == FALSE ? 0 : 1);
  }

  private static Truth less(Range left, Range right) {
    if (left.hi() < right.lo()) {
      return TRUE;
    }
    return left.lo() >= right.hi() ? FALSE : UNKNOWN;
  }
}
