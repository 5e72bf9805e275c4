package io.leeway.model.query;

import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.Texts;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A PromQL expression as it was written. Its {@code toString} is its canonical text. */
public sealed interface Syntax {
  /** Reads an expression that has no clauses. Throws {@link QuerySyntaxException}. */
  static Syntax parse(String text) {
    return QuerySyntaxException.at(1, () -> new QueryParser(text, false).loneExpression());
  }

  /** Where it starts in the query's text, counting from 1. */
  int column();

  default List<Syntax> operands() {
    return List.of();
  }

  /** This expression and all those inside it. */
  default Stream<Syntax> parts() {
    Stream.Builder<Syntax> parts = Stream.builder();
    addPartsTo(parts);
    return parts.build();
  }

  /** Returns its parts, and those of its subqueries. */
  default Stream<Syntax> partsAtAnyTime() {
    return parts()
        .flatMap(
            part ->
                part instanceof Subquery it
                    ? Stream.concat(Stream.of(part), it.inner().partsAtAnyTime())
                    : Stream.of(part));
  }

  /** Nested streams would pass each part through every level above it. */
  private void addPartsTo(Stream.Builder<Syntax> parts) {
    parts.add(this);
    operands().forEach(operand -> operand.addPartsTo(parts));
  }

  /** Returns it with a change made to each of its parts, from the inside out. */
  default Syntax rewritten(UnaryOperator<Syntax> change) {
    List<Syntax> inner = operands().stream().map(operand -> operand.rewritten(change)).toList();
    if (this instanceof Reduce reduce) {
      return change.apply(reduce.with(reduce.by(), inner.get(0)));
    } else if (this instanceof Infix infix) {
      return change.apply(infix.with(inner.get(0), inner.get(1)));
    }
    return change.apply(
        this instanceof Apply call ? new Apply(column(), call.function(), inner) : this);
  }

  /** How tightly its text holds together. */
  default Precedence precedence() {
    return Precedence.ATOM;
  }

  /** Its text, in brackets unless it binds at least this tightly. */
  default String asOperand(Precedence least) {
    return precedence().compareTo(least) >= 0 ? toString() : "(" + this + ")";
  }

  default QuerySyntaxException refusal(String advice) {
    return new QuerySyntaxException(column(), advice);
  }

  /** From the loosest to the tightest. */
  enum Precedence {
    OR,
    AND,
    COMPARISON,
    SUM,
    PRODUCT,
    SIGN,
    POWER,
    ATOM;

    static Precedence of(Operator operator) {
      return switch (operator) {
        case OR -> OR;
        case AND, UNLESS -> AND;
        case ADD, SUBTRACT -> SUM;
        case MULTIPLY, DIVIDE, MODULO -> PRODUCT;
        case POWER -> POWER;
        default -> COMPARISON;
      };
    }

    Precedence tighter() {
      return values()[Arrays.asList(values()).indexOf(this) + 1];
    }
  }

  /** What a count gives when its series all fail their test. {@link ZeroCounts} has the rule. */
  enum Zero {
    /** It gives 0 wherever that is only a value. */
    SHOWN,
    /** It feeds a comparison, and so has no result. */
    COMPARED,
    /** It was written {@code count_or_zero}, and always gives 0. */
    KEPT
  }

  /** A number. */
  record Literal(int column, BigDecimal value) implements Syntax {
    public Literal {
      value = value.stripTrailingZeros();
    }

    @Override
    public Precedence precedence() {
      return value.signum() < 0 ? Precedence.SIGN : Precedence.ATOM;
    }

    @Override
    public String toString() {
      return value.toPlainString();
    }
  }

  /** A string, which only a function takes. */
  record Text(int column, String value) implements Syntax {
    @Override
    public String toString() {
      return Matcher.quoted(value);
    }
  }

  /** The series of a metric. A window or an offset that was not given is zero. */
  record Series(int column, String metric, Selector selector, Duration window, Duration offset)
      implements Syntax {
    @Override
    public String toString() {
      return Texts.selector(metric, selector.toString())
          + (window.isZero() ? "" : "[" + Texts.duration(window) + "]")
          + (offset.isZero() ? "" : " offset " + Texts.duration(offset));
    }
  }

  /** Prometheus's series of the alerts, which coordinators make. */
  record Alerts(int column, Selector selector) implements Syntax {
    public static final String NAME = "ALERTS";

    @Override
    public String toString() {
      return NAME + selector;
    }
  }

  /**
   * The past values of an expression. That is a query of its own, so it is not among the operands.
   * A step or an offset that was not given is zero.
   *
   * @param tests choose among its groups
   * @param name what its steps are kept under, so that they outlast a change of the expression
   * @param isInFull whether it must have filled, even if the query allows partial windows
   */
  record Subquery(
      int column,
      Syntax inner,
      Selector tests,
      Duration window,
      Duration step,
      Duration offset,
      String name,
      boolean isInFull)
      implements Syntax {
    Subquery allowingPart() {
      return new Subquery(column, inner, tests, window, step, offset, name, false);
    }

    Subquery with(Syntax otherInner, Selector otherTests, Duration otherOffset) {
      return new Subquery(
          column, otherInner, otherTests, window, step, otherOffset, name, isInFull);
    }

    @Override
    public String toString() {
      boolean isClosed = inner instanceof Apply || inner instanceof Reduce;
      return (isClosed ? inner.toString() : "(" + inner + ")")
          + tests
          + "[%s:%s]".formatted(Texts.duration(window), step.isZero() ? "" : Texts.duration(step))
          + (offset.isZero() ? "" : " offset " + Texts.duration(offset))
          + (name.isEmpty() ? "" : " as " + Matcher.quoted(name))
          + (isInFull ? " in full" : "");
    }
  }

  /** A call of a function that is not an aggregate. */
  record Apply(int column, String function, List<Syntax> operands) implements Syntax {
    @Override
    public String toString() {
      return function
          + operands.stream().map(Syntax::toString).collect(Collectors.joining(", ", "(", ")"));
    }
  }

  /** An aggregate. Only a quantile and a ranking have a parameter. */
  record Reduce(
      int column,
      Aggregate aggregate,
      @Nullable Literal parameter,
      LabelChoice by,
      Syntax operand,
      Zero zero)
      implements Syntax {
    static final String COUNT_OR_ZERO = "count_or_zero";

    Reduce(
        int column,
        Aggregate aggregate,
        @Nullable Literal parameter,
        LabelChoice by,
        Syntax operand) {
      this(column, aggregate, parameter, by, operand, Zero.SHOWN);
    }

    @Override
    public List<Syntax> operands() {
      return List.of(operand);
    }

    Reduce with(LabelChoice otherBy, Syntax otherOperand) {
      return new Reduce(column, aggregate, parameter, otherBy, otherOperand, zero);
    }

    Reduce with(Zero mark) {
      return new Reduce(column, aggregate, parameter, by, operand, mark);
    }

    @Override
    public String toString() {
      String first = parameter == null ? "" : parameter + ", ";
      String grouping = by.equals(LabelChoice.NONE) ? "" : " " + by.text("by", "without");
      return (zero == Zero.KEPT ? COUNT_OR_ZERO : aggregate.toString())
          + "("
          + first
          + operand
          + ")"
          + grouping;
    }
  }

  /** An operator between two operands. */
  record Infix(int column, Operator operator, Syntax left, Syntax right, Matching matching)
      implements Syntax {
    @Override
    public List<Syntax> operands() {
      return List.of(left, right);
    }

    @Override
    public Precedence precedence() {
      return Precedence.of(operator);
    }

    Infix with(Syntax otherLeft, Syntax otherRight) {
      return new Infix(column, operator, otherLeft, otherRight, matching);
    }

    @Override
    public String toString() {
      Precedence own = precedence();
      boolean fromTheRight = operator == Operator.POWER;
      return left.asOperand(fromTheRight ? own.tighter() : own)
          + " "
          + operator.symbol()
          + (matching.equals(Matching.DEFAULT) ? " " : " " + matching.text() + " ")
          + right.asOperand(fromTheRight ? own : own.tighter());
    }
  }
}
