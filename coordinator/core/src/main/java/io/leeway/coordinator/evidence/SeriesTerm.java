package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.ExpressionDigest.Question;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.ExpressionRange;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Range;
import io.leeway.model.metric.Sides;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.List;

/** What a term over a server expression asks of relays, and what it assumes of missing members. */
public final class SeriesTerm {
  private final ServerExpression expression;
  private final String text;
  private final EncodedExpression encoded;
  private final Question question;

  // For these declarations. Each side is opened for good once a result has been beyond it.
  private List<Metric> declared = List.of();
  private Range assumed;

  SeriesTerm(Term term) {
    this.expression = term.expression();
    this.text = expression.text();
    this.encoded = EncodedExpression.of(expression);
    this.question = new Question(encoded.id(), combinationOf(term.reduction()));
    this.assumed = ExpressionRange.of(expression, declared);
  }

  public EncodedExpression encoded() {
    return encoded;
  }

  public Question question() {
    return question;
  }

  String text() {
    return text;
  }

  /** Where each value of a missing member is taken to be, now that others have reported these. */
  Range assumedRange(Roster roster, KeyedSummary reported) {
    if (!roster.metrics().equals(declared)) {
      declared = roster.metrics();
      assumed = ExpressionRange.of(expression, declared);
    }
    if (question.combination() != Combination.DISTRIBUTION) {
      for (KeyedValue value : reported.listed()) {
        assumed = sidesExceededBy(value).open(assumed);
      }
    }
    return assumed;
  }

  /** A sum of n values that are each in the range is within n times it. */
  private Sides sidesExceededBy(KeyedValue value) {
    if (value.surely() == 0) {
      return Sides.NONE;
    }
    int most = question.combination() == Combination.SUM ? value.possibly() : 1;
    Sides below =
        value.hi() < Math.min(assumed.lo(), most * assumed.lo()) ? Sides.BELOW : Sides.NONE;
    return below.or(
        value.lo() > Math.max(assumed.hi(), most * assumed.hi()) ? Sides.ABOVE : Sides.NONE);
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
