package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.model.formula.GaugeExpressions;
import io.leeway.model.keyed.RangeBasis;
import io.leeway.model.keyed.RangeBasis.End;
import io.leeway.model.roster.KeyValidator;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One expression that a zone's sources are asked for. It is a gauge, which every report has, or a
 * server expression, which an agent must be ordered to evaluate.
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
  private final List<End> reliesOn;

  /** Takes the validators of other columns, so that equal ones are one object. */
  Column(
      EncodedExpression encoded,
      Map<KeyValidator, KeyValidator> validators,
      Map<String, Range> declared) {
    this.encoded = encoded;
    this.expression = decode(encoded);
    this.validator =
        expression == null
            ? null
            : validators.computeIfAbsent(new KeyValidator(expression), first -> first);
    this.gauge = GaugeExpressions.gaugeIn(expression);
    this.screen =
        expression == null ? null : Screens.of(expression).map(EncodedExpression::of).orElse(null);
    this.reliesOn =
        expression == null || gauge != null
            ? List.of()
            : RangeBasis.of(expression, declared).ends();
  }

  /** Returns the ends of declared ranges on which the range of its series rests. */
  List<End> reliesOn() {
    return reliesOn;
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

  /** Returns the test of its keys, which is null if this build cannot read the expression. */
  @Nullable KeyValidator validator() {
    return validator;
  }

  /** Returns the name of its gauge. Agents must not evaluate the column. */
  String gauge() {
    return requireNonNull(gauge);
  }

  /**
   * Returns what a gauge's value adds to the count of the sources that pass a comparison with a
   * constant, or null if the column is the gauge itself.
   */
  @Nullable Range test(double lo, double hi) {
    return GaugeExpressions.test(expression, lo, hi);
  }

  /** An expression that this build cannot read may name any metric. */
  boolean namesLostGauge(Enrolled source) {
    return !source.lostGauges().isEmpty()
        && (expression == null || !Collections.disjoint(expression.metrics(), source.lostGauges()));
  }

  private static @Nullable ServerExpression decode(EncodedExpression encoded) {
    try {
      return encoded.decode();
    } catch (MalformedMessageException e) {
      return null;
    }
  }
}
