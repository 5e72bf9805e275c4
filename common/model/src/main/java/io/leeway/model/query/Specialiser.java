package io.leeway.model.query;

import io.leeway.model.keyed.Narrowing;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.ServerExpressionCodec;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives what one server evaluates for a term. The term's tests of the labels that the server has
 * chose it as a member, so they are left out, and queries that differ only in those share an
 * expression. The result depends only on which labels the server lacks.
 */
public final class Specialiser {
  private Specialiser() {}

  /**
   * Returns the expression over the series of a server that lacks some labels, or null if a test of
   * one of those is beyond what an agent can evaluate.
   */
  public static @Nullable Aggregation of(Term term, Collection<String> lacked) {
    List<Matcher> tests =
        term.selector().matchers().stream().filter(Matcher::passesAbsent).toList();
    List<Matcher> open = tests.stream().filter(test -> lacked.contains(test.label())).toList();
    if (!term.isOfGauge() && !open.stream().allMatch(test -> hasTest(term.expression(), test))) {
      return null;
    }
    List<Matcher> settled = tests.stream().filter(test -> !open.contains(test)).toList();
    try {
      ServerExpression own =
          term.isOfGauge() ? inPlaceOfGauge(term, open) : without(settled, term.expression());
      ServerExpressionCodec.encode(own);
      return (Aggregation) own;
    } catch (IllegalArgumentException beyondAgents) {
      return null;
    }
  }

  /** Each series counts as one server's gauge would. */
  private static Aggregation inPlaceOfGauge(Term term, List<Matcher> tests) {
    List<LabelMatcher> sent = tests.stream().map(test -> test.forAgents(test.label())).toList();
    ServerExpression each =
        term.reduction().contributionOf(new SeriesSelector(term.metric(), sent, Duration.ZERO));
    return switch (term.reduction().combination()) {
      case SUM -> Aggregation.of(Aggregation.Function.SUM, each);
      case MAX -> Aggregation.of(Aggregation.Function.MAX, each);
      case MIN -> Aggregation.of(Aggregation.Function.MIN, each);
      case LOWEST -> new Aggregation(Aggregation.Function.MIN, LabelChoice.ALL, each);
      case HIGHEST, DISTRIBUTION ->
          new Aggregation(Aggregation.Function.MAX, LabelChoice.ALL, each);
    };
  }

  static boolean hasTest(ServerExpression expression, Matcher test) {
    return expression.parts().stream()
        .anyMatch(
            part ->
                part instanceof SeriesSelector series
                    && series.matchers().stream().anyMatch(test::isSameAs));
  }

  static ServerExpression without(List<Matcher> tests, ServerExpression part) {
    return Narrowing.withMatchers(
        left -> tests.forEach(test -> left.removeIf(test::isSameAs)), part);
  }
}
