package io.leeway.relay.evidence;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.model.formula.Truth;
import io.leeway.model.roster.KeyValidator;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One expression that a zone's sources are asked for. This is where a gauge, which every report
 * has, and a server expression, which an agent must be ordered to evaluate, become the same thing:
 * an {@link ExpressionReading}.
 */
final class Column {
  private final EncodedExpression encoded;

  /**
   * It is null if this build cannot read the expression, which is still passed on to the agents.
   */
  private final @Nullable ServerExpression expression;

  private final @Nullable KeyValidator validator;
  private final @Nullable String gauge;
  private final @Nullable EncodedExpression screen;

  Column(EncodedExpression encoded) {
    this.encoded = encoded;
    this.expression = decode(encoded);
    this.validator = expression == null ? null : new KeyValidator(expression);
    this.gauge = gaugeIn(expression);
    this.screen =
        expression == null ? null : Screens.of(expression).map(EncodedExpression::of).orElse(null);
  }

  /** Returns its {@linkplain Screens screen}, if it has one. */
  @Nullable EncodedExpression screen() {
    return screen;
  }

  EncodedExpression encoded() {
    return encoded;
  }

  @Nullable ServerExpression expression() {
    return expression;
  }

  boolean isEvaluatedByAgents() {
    return gauge == null;
  }

  /**
   * Returns a source's reading, or null if its agent has not evaluated the expression.
   *
   * @param evaluated the report's readings of server expressions, by their ids
   */
  @Nullable ExpressionReading read(
      SourceReport said, Map<Long, ExpressionReading> evaluated, Enrolled enrolled) {
    if (gauge != null) {
      return enrolled.isRelabelled(said.member(), said.fingerprint())
          ? ExpressionReading.unknown(Unknown.INVALID_KEY)
          : ofGauge(said.gauge(gauge));
    }
    if (namesAnyOf(enrolled.lostGauges())) {
      // The agent would say that it has no such series, and so shrink a sum.
      return ExpressionReading.unknown(Unknown.INPUT_FAILED);
    }
    ExpressionReading reading = evaluated.get(encoded.id());
    return reading == null || isAsEnrolled(reading.values(), said, enrolled)
        ? reading
        : ExpressionReading.unknown(Unknown.INVALID_KEY);
  }

  /** Returns the furthest that a source has gone in one direction since the last beat, or NaN. */
  double peak(SourceReport said, int direction) {
    if (gauge == null) {
      return Double.NaN;
    }
    Reading reading = said.gauge(gauge);
    return direction > 0 ? reading.peak() : reading.trough();
  }

  /** A gauge may be compared with a constant, so that the sources which pass can be counted. */
  private ExpressionReading ofGauge(Reading reading) {
    if (!reading.isKnown()) {
      return ExpressionReading.unknown(Unknown.INPUT_FAILED);
    }
    // An agent keeps an infinite value as the largest double.
    Range value =
        new Range(
            reading.lo() == -Double.MAX_VALUE ? Range.ALL.lo() : reading.lo(),
            reading.hi() == Double.MAX_VALUE ? Range.ALL.hi() : reading.hi());
    if (expression instanceof Binary test && test.right() instanceof Constant level) {
      value = Truth.of(value, test.operator(), Range.exactly(level.value())).asNumber();
    }
    return new ExpressionReading(null, List.of(KeyedValue.of(Key.NONE, value.lo(), value.hi())));
  }

  /** An expression that this build cannot read may name any metric. */
  private boolean namesAnyOf(List<String> metrics) {
    return !metrics.isEmpty()
        && (expression == null || !Collections.disjoint(expression.metrics(), metrics));
  }

  /**
   * An agent's series have the labels and the gauges that it states. The roster chose it as a
   * member by its own copy of those, so the values count only while the two are the same.
   */
  private boolean isAsEnrolled(List<KeyedValue> values, SourceReport said, Enrolled enrolled) {
    return said.fingerprint() == enrolled.fingerprint()
        && (validator == null || validator.accepts(values, said.member()));
  }

  /** Returns null unless the expression is a gauge, or a gauge that is compared with a constant. */
  private static @Nullable String gaugeIn(@Nullable ServerExpression expression) {
    boolean isTest =
        expression instanceof Binary test
            && test.operator().kind() == Operator.Kind.BOOL
            && test.right() instanceof Constant;
    ServerExpression operand =
        expression instanceof Binary test && isTest ? test.left() : expression;
    return operand instanceof SeriesSelector selector ? selector.metrics().get(0).intern() : null;
  }

  private static @Nullable ServerExpression decode(EncodedExpression encoded) {
    try {
      return encoded.decode();
    } catch (MalformedMessageException e) {
      return null;
    }
  }
}
