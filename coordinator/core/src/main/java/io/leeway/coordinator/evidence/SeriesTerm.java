package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.ExpressionDigest.Question;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.ExpressionRange;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.KeyValidator;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** What a term over a server expression asks of relays, and what it assumes of missing members. */
public final class SeriesTerm {
  private final ServerExpression expression;
  private final String text;
  private final EncodedExpression encoded;
  private final Question question;
  private final List<String> metrics;
  private final KeyValidator keys;

  SeriesTerm(Term term) {
    this.expression = term.expression();
    this.text = expression.text();
    this.encoded = EncodedExpression.of(expression);
    this.question = new Question(encoded.id(), combinationOf(term.reduction()));
    this.metrics = expression.metrics();
    this.keys = new KeyValidator(expression);
  }

  public EncodedExpression encoded() {
    return encoded;
  }

  public Question question() {
    return question;
  }

  /** Whether these sources of a zone could have made the summary's keys. */
  boolean accepts(KeyedSummary summary, Zone zone, Positions sources) {
    return keys.accepts(summary, question.combination(), zone, sources);
  }

  String text() {
    return text;
  }

  /**
   * Where each value of a missing member is taken to be.
   *
   * @param ofMissing where the missing are taken to be in the declared metric with an index
   */
  Range assumedRange(Roster roster, IntFunction<Range> ofMissing) {
    Map<String, Range> byMetric = new HashMap<>();
    for (String metric : metrics) {
      int index = roster.metricIndex(metric);
      if (index >= 0) {
        byMetric.put(metric, ofMissing.apply(index));
      }
    }
    return ExpressionRange.of(expression, byMetric);
  }

  private static Combination combinationOf(Reduction reduction) {
    if (reduction instanceof Extreme extreme) {
      return extreme.direction() > 0 ? Combination.MAX : Combination.MIN;
    } else if (reduction instanceof TopK top) {
      return top.direction() > 0 ? Combination.HIGHEST : Combination.LOWEST;
    } else if (reduction instanceof Quantile) {
      return Combination.DISTRIBUTION;
    } else if (reduction == Reduction.SUM) {
      return Combination.SUM;
    }
    throw new IllegalArgumentException("agents count what passes a threshold: " + reduction);
  }
}
