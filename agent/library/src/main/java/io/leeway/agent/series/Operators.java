package io.leeway.agent.series;

import static io.leeway.agent.series.Arithmetic.ONE;
import static io.leeway.agent.series.Arithmetic.UNKNOWN;
import static io.leeway.agent.series.Arithmetic.ZERO;

import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    };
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
    Span kept =
        switch (operator) {
          case ADD, SUBTRACT -> isShared ? ofLeft : null;
          case MULTIPLY -> onlyOneOf(ofLeft, ofRight);
          case DIVIDE -> ofRight == null ? ofLeft : null;
          default -> null;
        };
    if (kept != null && Arithmetic.isFinite(result)) {
      Range amount = apply(operator, lefts.amountOf(left), rights.amountOf(right));
      results.setQuotient(at, amount, kept, result);
      return;
    }
    if (isShared && (operator == Operator.DIVIDE || operator.kind() != Operator.Kind.ARITHMETIC)) {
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

  private static @Nullable Span onlyOneOf(@Nullable Span first, @Nullable Span second) {
    if (first == null) {
      return second;
    }
    return second == null ? first : null;
  }

  private static Range calculate(Operator operator, Range left, Range right) {
    return switch (operator) {
      case ADD -> Arithmetic.plus(left, right);
      case SUBTRACT -> Arithmetic.minus(left, right);
      case MULTIPLY -> Arithmetic.times(left, right);
      case DIVIDE -> Arithmetic.dividedBy(left, right);
      case MODULO -> Arithmetic.modulo(left, right);
      case POWER -> Arithmetic.power(left, right);
      case EQUAL, BOOL_EQUAL -> truth(areEqual(left, right), mayBeEqual(left, right));
      case NOT_EQUAL, BOOL_NOT_EQUAL -> truth(!mayBeEqual(left, right), !areEqual(left, right));
      case LESS, BOOL_LESS -> truth(left.hi() < right.lo(), left.lo() < right.hi());
      case GREATER, BOOL_GREATER -> truth(left.lo() > right.hi(), left.hi() > right.lo());
      case LESS_OR_EQUAL, BOOL_LESS_OR_EQUAL ->
          truth(left.hi() <= right.lo(), left.lo() <= right.hi());
      case GREATER_OR_EQUAL, BOOL_GREATER_OR_EQUAL ->
          truth(left.lo() >= right.hi(), left.hi() >= right.lo());
      case AND, OR, UNLESS -> throw new IllegalArgumentException(operator + " is not of values");
    };
  }

  private static boolean areEqual(Range left, Range right) {
    return left.isExact() && right.isExact() && left.lo() == right.lo();
  }

  private static boolean mayBeEqual(Range left, Range right) {
    return left.lo() <= right.hi() && right.lo() <= left.hi();
  }

  private static Range truth(boolean surely, boolean possibly) {
    if (surely) {
      return ONE;
    }
    return possibly ? EITHER : ZERO;
  }
}
