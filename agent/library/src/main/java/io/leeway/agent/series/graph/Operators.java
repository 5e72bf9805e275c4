package io.leeway.agent.series.graph;

import static io.leeway.agent.series.value.Arithmetic.ONE;
import static io.leeway.agent.series.value.Arithmetic.UNKNOWN;
import static io.leeway.agent.series.value.Arithmetic.ZERO;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Span;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.List;

/** What arithmetic and comparisons do to two values. */
final class Operators {
  private static final Range EITHER = ZERO.hull(ONE);

  private Operators() {}

  /** Makes the node of an operator that has a scalar on at least one side. */
  static Node withNumber(Binary binary, Node left, Node right) {
    boolean isOnRight = binary.right().isScalar();
    Node mapped = isOnRight ? left : right;
    // A filter keeps the value of the series, on whichever side they are.
    boolean swaps = !isOnRight && binary.operator().kind() == Operator.Kind.FILTER;
    Operator operator = swaps ? binary.operator().mirrored() : binary.operator();
    return new Node(List.of(left, right)) {
      @Override
      void bind() {
        setSeries(mapped.series);
      }

      @Override
      void compute() {
        Values number = (isOnRight ? right : left).values;
        for (int i = 0; i < series.length; i++) {
          if (!mapped.values.isPresent(i)) {
            values.set(i, null);
          } else if (isOnRight || swaps) {
            apply(operator, mapped.values, i, number, 0, values, i);
          } else {
            apply(operator, number, 0, mapped.values, i, values, i);
          }
        }
      }

      @Override
      int[] trace(Trace trace) {
        int number = trace.of(isOnRight ? right : left)[0];
        int[] symbols = trace.of(mapped).clone();
        for (int i = 0; i < symbols.length; i++) {
          if (symbols[i] != Trace.ABSENT) {
            symbols[i] =
                isOnRight || swaps
                    ? trace.apply(operator, symbols[i], number, values.isPresent(i))
                    : trace.apply(operator, number, symbols[i], true);
          }
        }
        return symbols;
      }
    };
  }

  /** Returns whether the result is an amount over the one span that the operands have. */
  static boolean keepsSpan(Operator operator, boolean ofLeft, boolean ofRight, boolean isShared) {
    return switch (operator) {
      case ADD, SUBTRACT -> isShared;
      case MULTIPLY -> ofLeft != ofRight;
      case DIVIDE -> ofLeft && !ofRight;
      default -> false;
    };
  }

  /** Returns whether a span that both operands have makes no difference to the result. */
  static boolean cancelsSpan(Operator operator) {
    return operator == Operator.DIVIDE || operator.kind() != Operator.Kind.ARITHMETIC;
  }

  /** Applies an operator to two of a {@link Program}'s registers. A filter gives 1 or 0. */
  static void apply(Operator operator, double[] ends, int left, int right, int to) {
    if (operator == Operator.SUBTRACT) {
      ends[to] = Range.sumAtMost(ends[left], -ends[right + 1]);
      ends[to + 1] = Range.sumAtLeast(ends[left + 1], -ends[right]);
    } else if (operator == Operator.DIVIDE && ends[right] > 0) {
      divideByPositive(ends, left, right, to);
    } else if (operator.kind() != Operator.Kind.ARITHMETIC) {
      ends[to] = surely(operator, ends[left], ends[left + 1], ends[right], ends[right + 1]) ? 1 : 0;
      ends[to + 1] =
          possibly(operator, ends[left], ends[left + 1], ends[right], ends[right + 1]) ? 1 : 0;
    } else {
      Range first = new Range(ends[left], ends[left + 1]);
      Range result = calculate(operator, first, new Range(ends[right], ends[right + 1]));
      ends[to] = result.lo();
      ends[to + 1] = result.hi();
    }
  }

  static void divideByPositive(double[] ends, int dividend, int divisor, int to) {
    double lo = ends[dividend];
    double hi = ends[dividend + 1];
    ends[to] = Range.quotientAtMost(lo, ends[lo < 0 ? divisor : divisor + 1]);
    ends[to + 1] = 0 - Range.quotientAtMost(-hi, ends[hi < 0 ? divisor + 1 : divisor]);
  }

  /**
   * Applies an operator to two values that are present, and writes the result into another array. A
   * filter yields the left one if it holds. A {@link Span} that both have cancels.
   */
  static void apply(
      Operator operator, Values lefts, int left, Values rights, int right, Values results, int at) {
    Range result = apply(operator, lefts.get(left), rights.get(right));
    Span ofLeft = lefts.spanOf(left);
    Span ofRight = rights.spanOf(right);
    boolean isShared = ofLeft != null && ofLeft.equals(ofRight);
    Span kept = ofLeft == null ? ofRight : ofLeft;
    if (kept != null
        && keepsSpan(operator, ofLeft != null, ofRight != null, isShared)
        && Arithmetic.isFinite(result)) {
      Range amount = apply(operator, lefts.amountOf(left), rights.amountOf(right));
      results.setQuotient(at, amount, kept, result);
      return;
    }
    if (isShared && cancelsSpan(operator)) {
      result = apply(operator, lefts.amountOf(left), rights.amountOf(right));
    }
    if (operator.kind() != Operator.Kind.FILTER) {
      results.set(at, result);
    } else if (result.equals(ONE)) {
      results.copy(at, lefts, left, 1);
    } else {
      results.set(at, result.isExact() ? null : UNKNOWN);
    }
  }

  private static Range apply(Operator operator, Range left, Range right) {
    return Arithmetic.isUnknown(left) || Arithmetic.isUnknown(right)
        ? UNKNOWN
        : calculate(operator, left, right);
  }

  private static Range calculate(Operator operator, Range left, Range right) {
    return switch (operator) {
      case ADD -> Arithmetic.plus(left, right);
      case SUBTRACT -> Arithmetic.minus(left, right);
      case MULTIPLY -> Arithmetic.times(left, right);
      case DIVIDE -> Arithmetic.dividedBy(left, right);
      case MODULO -> Arithmetic.modulo(left, right);
      case POWER -> Arithmetic.power(left, right);
      default ->
          truth(
              surely(operator, left.lo(), left.hi(), right.lo(), right.hi()),
              possibly(operator, left.lo(), left.hi(), right.lo(), right.hi()));
    };
  }

  /** Returns whether a comparison holds for all the values of two ranges. */
  private static boolean surely(Operator operator, double lo, double hi, double from, double to) {
    return switch (operator) {
      case EQUAL, BOOL_EQUAL -> lo == hi && from == to && lo == from;
      case NOT_EQUAL, BOOL_NOT_EQUAL -> !(lo <= to && from <= hi);
      case LESS, BOOL_LESS -> hi < from;
      case GREATER, BOOL_GREATER -> lo > to;
      case LESS_OR_EQUAL, BOOL_LESS_OR_EQUAL -> hi <= from;
      case GREATER_OR_EQUAL, BOOL_GREATER_OR_EQUAL -> lo >= to;
      default -> throw new IllegalArgumentException(operator + " is no comparison");
    };
  }

  /** Returns whether it holds for some. An order does if it holds for the opposite ends. */
  private static boolean possibly(Operator operator, double lo, double hi, double from, double to) {
    return switch (operator) {
      case EQUAL, BOOL_EQUAL -> !surely(Operator.NOT_EQUAL, lo, hi, from, to);
      case NOT_EQUAL, BOOL_NOT_EQUAL -> !surely(Operator.EQUAL, lo, hi, from, to);
      default -> surely(operator, /* lo= */ hi, /* hi= */ lo, /* from= */ to, /* to= */ from);
    };
  }

  private static Range truth(boolean surely, boolean possibly) {
    if (surely) {
      return ONE;
    }
    return possibly ? EITHER : ZERO;
  }
}
