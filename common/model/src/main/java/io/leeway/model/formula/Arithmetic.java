package io.leeway.model.formula;

import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.RangeFunctions;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One of {@code + - * / %}, or a comparison, between the groups that match. The labels of one
 * operand must include those of the other, and the groups match in those.
 */
public record Arithmetic(Operator operator, Formula left, Formula right, List<String> labels)
    implements Formula {
  /** It has the labels of the operand that has more. */
  public Arithmetic(Operator operator, Formula left, Formula right) {
    this(operator, left, right, longer(left.labels(), right.labels()));
  }

  @Override
  public Vector compute(Inputs inputs) {
    return between(left.evaluate(inputs), right.evaluate(inputs));
  }

  /** Applies the operator to the results of the operands. */
  Vector between(Vector lefts, Vector rights) {
    return left.labels().size() >= right.labels().size()
        ? join(lefts, rights, right.labels(), (many, one) -> apply(operator, many, one))
        : join(rights, lefts, left.labels(), (many, one) -> apply(operator, one, many));
  }

  @Override
  public List<Formula> operands() {
    return List.of(left, right);
  }

  private static List<String> longer(List<String> first, List<String> second) {
    return first.size() >= second.size() ? first : second;
  }

  private static Vector join(
      Vector many, Vector one, List<String> matched, BinaryOperator<Sample> combine) {
    Sample only = matched.isEmpty() ? one.get(Labels.NONE) : null;
    if (only != null && many.unlisted() == null) {
      return many.map(sample -> combine.apply(sample, only));
    }
    Map<Labels, Sample> joined = new HashMap<>();
    many.listed()
        .forEach(
            (group, sample) -> {
              Sample match = one.get(group.only(matched));
              if (match != null) {
                joined.put(group, combine.apply(sample, match));
              }
            });
    Sample unlisted = many.unlisted();
    if (unlisted == null) {
      return new Vector(joined, null);
    }
    Sample anyMatch = one.anyGroup();
    return new Vector(joined, anyMatch == null ? null : combine.apply(unlisted, anyMatch));
  }

  static Sample apply(Operator operator, Sample a, Sample b) {
    Sample both = a.withPresence(a.exists().and(b.exists()), a.passes().and(b.passes()));
    return switch (operator.kind()) {
      case FILTER -> both.onlyIf(compare(operator, a, b));
      case BOOL -> both.withRange(compare(operator, a, b).asNumber());
      case ARITHMETIC, SET ->
          givesNaN(operator, a, b)
              ? both.asNaN()
              : both.withRange(calculate(operator, a.range(), b.range()));
    };
  }

  private static Truth compare(Operator operator, Sample a, Sample b) {
    if (a.isNaN() || b.isNaN()) {
      return operator.symbol().startsWith("!=") ? Truth.TRUE : Truth.FALSE;
    }
    return Truth.of(a.range(), operator, b.range());
  }

  private static boolean givesNaN(Operator operator, Sample a, Sample b) {
    return a.isNaN() || b.isNaN() || (operator == Operator.DIVIDE && isZero(a) && isZero(b));
  }

  private static boolean isZero(Sample sample) {
    return Truth.of(sample.range(), Operator.EQUAL, Range.exactly(0)) == Truth.TRUE;
  }

  private static @Nullable Range calculate(
      Operator operator, @Nullable Range a, @Nullable Range b) {
    if (a == null || b == null) {
      return null;
    }
    // An open end may be an infinite series. PromQL makes NaN of Inf * 0 and of Inf / Inf, and only
    // the widest range holds that.
    return switch (operator) {
      case ADD -> a.plus(b);
      case SUBTRACT -> a.plus(b.negated());
      case MULTIPLY -> isOpenTimesZero(a, b) || isOpenTimesZero(b, a) ? Range.ALL : a.times(b);
      case DIVIDE ->
          a.isOpen() && b.isOpen() && b.smallestMagnitude() > 0 ? Range.ALL : a.dividedBy(b);
      case MODULO -> RangeFunctions.modulo(a, b);
      default -> throw new IllegalStateException(operator + " cannot be applied to aggregates");
    };
  }

  private static boolean isOpenTimesZero(Range open, Range zero) {
    return open.isOpen() && zero.smallestMagnitude() == 0;
  }
}
