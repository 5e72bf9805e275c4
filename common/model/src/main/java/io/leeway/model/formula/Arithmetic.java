package io.leeway.model.formula;

import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One of {@code + - * /}, or a comparison, between the groups that match. The labels of one operand
 * must include those of the other, and the groups match in those.
 */
public record Arithmetic(Operator operator, Formula left, Formula right, List<String> labels)
    implements Formula {
  /** It has the labels of the operand that has more. */
  public Arithmetic(Operator operator, Formula left, Formula right) {
    this(operator, left, right, longer(left.labels(), right.labels()));
  }

  @Override
  public Vector evaluate(Inputs inputs) {
    Vector lefts = left.evaluate(inputs);
    Vector rights = right.evaluate(inputs);
    return left.labels().size() >= right.labels().size()
        ? join(lefts, rights, right.labels(), this::apply)
        : join(rights, lefts, left.labels(), (many, one) -> apply(one, many));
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

  private Sample apply(Sample a, Sample b) {
    Sample both = new Sample(a.range(), a.exists().and(b.exists()), a.passes().and(b.passes()));
    return switch (operator.kind()) {
      case FILTER -> both.onlyIf(Truth.of(a.range(), operator, b.range()));
      case BOOL -> both.withRange(Truth.of(a.range(), operator, b.range()).asNumber());
      case ARITHMETIC, SET ->
          both.withRange(calculate(a.range(), b.range())).onlyIf(isNumber(a, b));
    };
  }

  /** Zero divided by zero is left out, as a NaN passes no comparison and is no max in PromQL. */
  private Truth isNumber(Sample a, Sample b) {
    if (operator != Operator.DIVIDE) {
      return Truth.TRUE;
    }
    Range zero = Range.exactly(0);
    return Truth.of(a.range(), Operator.NOT_EQUAL, zero)
        .or(Truth.of(b.range(), Operator.NOT_EQUAL, zero));
  }

  private @Nullable Range calculate(@Nullable Range a, @Nullable Range b) {
    if (a == null || b == null) {
      return null;
    }
    return switch (operator) {
      case ADD -> a.plus(b);
      case SUBTRACT -> a.plus(b.negated());
      case MULTIPLY -> a.times(b);
      case DIVIDE -> a.dividedBy(b);
      default -> throw new IllegalStateException(operator + " cannot be applied to aggregates");
    };
  }
}
