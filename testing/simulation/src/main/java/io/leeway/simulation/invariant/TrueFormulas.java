package io.leeway.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Expression;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.GaugeFormula;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.truth.Truth;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An answer about a formula over gauges holds the true value, wherever in their ranges the missing
 * are. An alert on it is never wrongly firing or clear.
 */
final class TrueFormulas implements Invariant {
  /** The truth here is rounded to floating point. */
  private static final double ROUNDING = 1e-9;

  /** The most that a metric can declare. */
  private static final double WIDEST = 1e30;

  private final Truth truth;
  private final StrictAlerts alerts;

  TrueFormulas(Truth truth) {
    this.truth = truth;
    this.alerts = new StrictAlerts(truth);
  }

  @Override
  public void check(Claim claim) {
    GaugeFormula formula = truth.formulas().get(claim.query().expression().toString());
    if (formula == null) {
      return;
    }
    Answer answer = claim.answer();
    Range range = answer.range();
    if (range != null && !range.equals(Range.ALL)) {
      Predicate<String> mayBeMissing =
          source -> !claim.namesAllMissing() || answer.missingSources().contains(source);
      List<Range> spans =
          spans(formula, claim, claim.rosters(), answer.timestampUs(), mayBeMissing).toList();
      require(
          spans.stream().anyMatch(span -> range.lo() <= span.lo() + slackOf(span.lo()))
              && spans.stream().anyMatch(span -> span.hi() - slackOf(span.hi()) <= range.hi()),
          "the true value, " + spans + ", is outside the range",
          claim);
    }
    checkAlert(claim, formula);
  }

  private void checkAlert(Claim claim, GaugeFormula formula) {
    Alert alert = claim.query().alert();
    AlertState state = claim.answer().result().alert();
    require((alert == null) == (state == null), "only an alert has a state, and each has", claim);
    String key = claim.answer().query() + claim.labels();
    alerts.note(key, claim.answer(), () -> alert != null && onlyPauses(claim, formula, alert));
    if (alert == null || state == AlertState.UNKNOWN) {
      return;
    }

    boolean firing = state == AlertState.FIRING;
    Predicate<Double> agrees =
        value ->
            TrueValue.passes(new BigDecimal(value), requireNonNull(alert.threshold())) == firing;
    require(
        alerts.isBorneOut(
            key,
            alert,
            claim.answer().timestampUs(),
            requireNonNull(claim.answer().result().alertDecision()),
            instantUs ->
                spans(formula, claim, claim.rostersAt(truth, instantUs), instantUs, any -> true)
                    .anyMatch(span -> agrees.test(span.lo()) && agrees.test(span.hi())),
            beatUs ->
                !formula.lackedAValue(truth, claim.rostersAt(truth, beatUs), beatUs)
                    && TrueAlerts.canAllRecall(truth, claim, beatUs)),
        "it is wrongly " + state,
        claim);
  }

  /** Returns whether some members have no sample, and it holds with them as they last were. */
  private boolean onlyPauses(Claim claim, GaugeFormula formula, Alert alert) {
    long instantUs = claim.answer().timestampUs();
    return formula.lackedAValue(truth, claim.rosters(), instantUs)
        && formula
            .spansAsLastHeld(truth, claim.rosters(), TrueAlerts.ofLastReports(alert, instantUs))
            .flatMap(span -> Stream.of(span.lo(), span.hi()))
            .anyMatch(
                end -> TrueValue.passes(new BigDecimal(end), requireNonNull(alert.threshold())));
  }

  private Stream<Range> spans(
      GaugeFormula formula,
      Claim claim,
      List<Roster> rosters,
      long instantUs,
      Predicate<String> mayBeMissing) {
    // Where it is read as series, a server with no value has none, or is missing and may have none.
    UnaryOperator<MemberValues> counted =
        claim.query().expression().isOfGauges() ? UnaryOperator.identity() : MemberValues::known;
    return rosters.stream()
        .map(roster -> withUndeclared(claim.query().expression(), roster))
        .flatMap(roster -> formula.spans(truth, roster, instantUs, counted, mayBeMissing).stream());
  }

  /** As series, a gauge has its values before it is declared, and they may be anything. */
  private static Roster withUndeclared(Expression expression, Roster roster) {
    Roster whole = roster;
    for (String name : expression.metrics()) {
      if (!expression.isOfGauges() && whole.metricIndex(name) < 0) {
        whole = whole.withMetric(roster.version(), new Metric(name, "", -WIDEST, WIDEST, WIDEST));
      }
    }
    return whole;
  }

  private static double slackOf(double value) {
    return ROUNDING * Math.abs(value);
  }
}
