package io.leeway.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;
import io.leeway.simulation.truth.SeriesQuestion;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.truth.Truth;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * An alert on labelled series is never wrongly firing or clear, in any group. Its condition fails
 * of a group that does not exist. One that is clear as a whole is clear for the groups that it does
 * not list too.
 */
final class TrueSeriesAlerts {
  private final Truth truth;
  private final StrictAlerts alerts;

  TrueSeriesAlerts(Truth truth) {
    this.truth = truth;
    this.alerts = new StrictAlerts(truth);
  }

  void check(Answer answer, Query query) {
    SeriesQuestion question = truth.pages().questionOf(query.expression().toString());
    Alert alert = query.alert();
    if (question == null || alert == null) {
      return;
    }
    alerts.note(answer.query(), answer, () -> lackedASample(answer));
    Check check = new Check(answer, query, alert, atUs -> offendersAt(atUs, query, question));
    answer.groups().forEach(group -> check.ofGroup(group.labels(), group.result()));
    if (answer.result().alert() == AlertState.CLEAR) {
      check.ofAllGroups();
    } else if (answer.groups().isEmpty()) {
      check.ofGroup(Map.of(), answer.result());
    } else if (answer.result().alert() == AlertState.FIRING) {
      check.require(
          answer.groups().stream().anyMatch(group -> group.result().alert() == AlertState.FIRING),
          "it is firing, and no group is");
    }
  }

  /** Returns whether the input of a server that the answer lacks had lately failed to be read. */
  private boolean lackedASample(Answer answer) {
    return answer.result().coverage().missing().sources().stream()
        .anyMatch(server -> truth.hadLatelyLackedAPage(server, answer.timestampUs()));
  }

  /** For each way that things may have stood, the groups of which the condition held. */
  private List<Set<Map<String, String>>> offendersAt(
      long instantUs, Query query, SeriesQuestion question) {
    return truth.claimedMembers().at(instantUs).stream()
        .flatMap(roster -> question.accounts(roster, truth.pages(), instantUs).stream())
        .map(
            pages ->
                question.valueOver(pages).entrySet().stream()
                    .filter(group -> !question.isCountOfNone(group.getValue()))
                    .filter(group -> passes(group.getValue(), requireNonNull(query.alert())))
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet()))
        .toList();
  }

  private static boolean passes(double value, Alert alert) {
    return TrueValue.passes(new BigDecimal(value), requireNonNull(alert.threshold()));
  }

  /** The checks of one answer. */
  private final class Check {
    private final Answer answer;
    private final Query query;
    private final Alert alert;
    private final LongFunction<List<Set<Map<String, String>>>> compute;
    private final Map<Long, List<Set<Map<String, String>>>> offenders = new HashMap<>();

    Check(
        Answer answer,
        Query query,
        Alert alert,
        LongFunction<List<Set<Map<String, String>>>> compute) {
      this.answer = answer;
      this.query = query;
      this.alert = alert;
      this.compute = compute;
    }

    void ofGroup(Map<String, String> labels, Result result) {
      AlertState state = result.alert();
      require(state != null, "it has no state for " + labels);
      if (state == AlertState.FIRING || state == AlertState.CLEAR) {

        require(isBorneOut(labels, result), "it is wrongly " + state + " for " + labels);
      }
    }

    void ofAllGroups() {
      require(
          at(answer.timestampUs()).stream()
              .anyMatch(all -> all.stream().allMatch(group -> isBorneOut(group, answer.result()))),
          "it is wrongly clear, where the condition holds of " + at(answer.timestampUs()));
    }

    void require(boolean condition, String complaint) {
      if (!condition) {
        throw new Violation(
            TrueSeriesAlerts.this, query + ": " + complaint + "\n  answer: " + answer);
      }
    }

    private boolean isBorneOut(Map<String, String> labels, Result result) {
      boolean firing = result.alert() == AlertState.FIRING;
      return alerts.isBorneOut(
          answer.query(),
          alert,
          answer.timestampUs(),
          requireNonNull(result.alertDecision()),
          instantUs -> at(instantUs).stream().anyMatch(all -> all.contains(labels) == firing),
          this::canBeRecalled);
    }

    /** Any server's series may have the labels that are selected, so every server is asked. */
    private boolean canBeRecalled(long beatUs) {
      return truth.fleet().canAllRecall(run -> true, beatUs, answer.timestampUs())
          && truth.claimedMembers().at(beatUs).stream()
              .flatMap(roster -> roster.zones().stream())
              .flatMap(zone -> zone.members().stream())
              .noneMatch(
                  server ->
                      truth.hadLatelyLackedAPage(server.id(), beatUs)
                          || truth.hadLatelyStarted(server.id(), beatUs));
    }

    private List<Set<Map<String, String>>> at(long instantUs) {
      return offenders.computeIfAbsent(instantUs, compute::apply);
    }
  }
}
