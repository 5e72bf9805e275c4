package io.leeway.model.query;

import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The two ways in which a query can ask whether servers are alive. */
public final class Liveness {
  /** Each agent gives this for each of its exporters, so a silent server's is unknown. */
  public static final String UP = "up";

  /** Coordinators make this from the leases. It is 1 for a server that is heard, and else 0. */
  public static final String SOURCE_UP = "leeway_source_up";

  private Liveness() {}

  /** Returns whether a condition is {@code up == 0}, however it is spelt. */
  public static boolean saysTargetIsDown(Syntax condition) {
    return condition instanceof Syntax.Infix test
        && test.operator().kind() == Operator.Kind.FILTER
        && test.left() instanceof Syntax.Series series
        && series.metric().equals(UP)
        && series.offset().isZero()
        && test.right() instanceof Syntax.Literal level
        && holds(test.operator(), 0, level.value().doubleValue())
        && !holds(test.operator(), 1, level.value().doubleValue());
  }

  /** Returns whether a silent server can make a query's alert fire. */
  public static boolean looksForTheDead(Query query) {
    return query.alert() != null
        && (query.alert().countsSilence() || query.expression().readsLeases());
  }

  /**
   * Returns whether an alert picks leases by a label that no server has, such as {@code job}. It
   * watches nobody by mistake, so it is never clear.
   */
  public static boolean needsALabelOfNoServer(Query query, Predicate<String> isLacking) {
    if (query.alert() != null && query.expression().readsLeases()) {
      for (Term term : query.expression().terms()) {
        for (Matcher test : term.selector().matchers()) {
          if (!test.acceptsAbsent(true) && isLacking.test(test.label()) && isOfLeases(term)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Returns whether an expression looks for a step in a metric that only a reboot makes. */
  public static boolean looksForReboots(Syntax syntax) {
    return syntax
        .parts()
        .filter(part -> Shapes.isCallOf(part, "changes") || Shapes.isCallOf(part, "resets"))
        .flatMap(Syntax::parts)
        .anyMatch(
            part ->
                part instanceof Syntax.Series series && WindowCall.showsReboots(series.metric()));
  }

  /** Returns the term whose last values tell which targets a silent server had. */
  public static Term targetsOf(Query alertCountingSilence) {
    List<Term> terms = alertCountingSilence.expression().terms();
    return terms.get(terms.size() - 1);
  }

  /** Returns false if a target's labels show that the alert leaves it out, as after an edit. */
  public static boolean maySelect(Query alertCountingSilence, Labels target) {
    return targetsOf(alertCountingSilence).selector().matchers().stream()
        .allMatch(
            test -> target.get(test.label()).isEmpty() || test.accepts(target.get(test.label())));
  }

  /** Adds that term to an expression, whose formula does not read it. */
  static Expression withTargets(Expression down) {
    Syntax syntax = down.syntax();
    if (!saysTargetIsDown(syntax) || !(down.formula() instanceof Formula.Leaf)) {
      throw syntax.refusal("\"or silent\" goes only with up == 0");
    }
    Term targets =
        new ServerPart(syntax.operands().get(0), down.schema(), null)
            .termOfEachSeries(new TopK(TopK.MAX_K, -1));
    Expression.Use use = new Expression.Use(Aggregate.MAX, Need.OPTIONAL);
    return new Expression(
        syntax,
        down.schema(),
        down.formula(),
        Stream.concat(down.terms().stream(), Stream.of(targets)).toList(),
        Stream.concat(down.uses().stream(), Stream.of(use)).toList(),
        down.by(),
        down.lookups());
  }

  /** Returns whether coordinators make a term's values. A declared metric is left to agents. */
  public static boolean isOfLeases(Term term) {
    return term.gaugeLabels() == null && term.expression().metrics().contains(SOURCE_UP);
  }

  /** Returns whether a term lists the silent servers, and no others. */
  public static boolean listsTheSilent(Term term) {
    return isOfLeases(term)
        && term.reduction() instanceof TopK top
        && top.k() == TopK.MAX_K
        && valueOf(term.expression(), /* isHeard= */ true).isEmpty();
  }

  /** Refuses an expression that makes more of the leases than coordinators can work out. */
  static void check(Expression expression) {
    for (Term term : expression.terms()) {
      if (isOfLeases(term)
          && (term.reduction() instanceof Quantile
              || term.isOfHistogram()
              || !isSimple(term.expression()))) {
        throw expression
            .syntax()
            .refusal(
                SOURCE_UP + " can only be selected, compared with a number, ranked and aggregated");
      }
    }
  }

  /** Returns the value, if any, that a term of leases has on a server that passes its tests. */
  public static OptionalInt valueOf(ServerExpression part, boolean isHeard) {
    if (part instanceof Aggregation aggregate) {
      OptionalInt value = valueOf(aggregate.operand(), isHeard);
      return value.stream()
          .map(
              only ->
                  switch (aggregate.function()) {
                    case COUNT, GROUP -> 1;
                    case STDDEV, STDVAR -> 0;
                    default -> only;
                  })
          .findFirst();
    } else if (part instanceof Binary test && test.right() instanceof Constant level) {
      OptionalInt value = valueOf(test.left(), isHeard);
      OptionalInt passing =
          value.stream().filter(only -> holds(test.operator(), only, level.value())).findFirst();
      return test.operator().kind() == Operator.Kind.FILTER || value.isEmpty()
          ? passing
          : OptionalInt.of(passing.isPresent() ? 1 : 0);
    }
    return OptionalInt.of(isHeard ? 1 : 0);
  }

  /** Returns whether that value still has one of its server's labels. */
  public static boolean keeps(ServerExpression part, String label) {
    if (part instanceof Aggregation aggregate) {
      return aggregate.by().keeps(label) && keeps(aggregate.operand(), label);
    }
    return part instanceof Binary test ? keeps(test.left(), label) : !label.equals(Schema.ID);
  }

  private static boolean isSimple(ServerExpression part) {
    if (part instanceof Aggregation aggregate) {
      return isSimple(aggregate.operand());
    } else if (part instanceof Binary test) {
      return test.operator().isComparison()
          && test.right() instanceof Constant
          && isSimple(test.left());
    }
    return part instanceof SeriesSelector series
        && series.offset().isZero()
        && series.matchers().stream().noneMatch(test -> test.label().equals(Schema.ID));
  }

  private static boolean holds(Operator comparison, double value, double level) {
    String symbol = comparison.symbol();
    return symbol.startsWith("!=")
        ? value != level
        : symbol.contains(value < level ? "<" : value > level ? ">" : "=");
  }
}
