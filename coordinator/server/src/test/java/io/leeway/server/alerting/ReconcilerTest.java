package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReconcilerTest {
  private static final StandingQuery QUERY =
      new StandingQuery(
          "Hot",
          Query.parse("max(load) by (site) > 9"),
          1,
          0,
          "",
          Metadata.of(Map.of("severity", "page"), Map.of()));
  private static final Map<String, String> LABELS =
      Map.of(
          "alertname",
          "Hot",
          "query",
          "Hot",
          "site",
          "ams",
          "severity",
          "page",
          "monitor",
          "leeway");

  /** Another coordinator started it at 100 s. */
  private static final AlertmanagerAlert ACTIVE =
      new AlertmanagerAlert(LABELS, Map.of(), at(100), at(340));

  private final AlertStates states =
      new AlertStates(new AlertingOptions(List.of(), Map.of(), Duration.ofMinutes(1)));

  @Test
  void anAlertThatAnotherStartedEndsWhenThisOneFindsItClear() {
    see(102, answer(102, "ams", AlertState.CLEAR), null);

    assertThat(changes(102)).containsExactly(ACTIVE.endingAt(at(102)));
  }

  @Test
  void anAnswerOlderThanTheAlertDoesNotEndIt() {
    see(100, answer(99, "ams", AlertState.CLEAR), null);

    assertThat(changes(100)).isEmpty();
  }

  @Test
  void anAlertEndsWhenItsGroupIsGone() {
    see(102, answer(102, "fra", AlertState.CLEAR), null);

    assertThat(changes(102)).containsExactly(ACTIVE.endingAt(at(102)));
  }

  @Test
  void aCoordinatorThatKnowsNothingKeepsItAliveWithoutChangingIt() {
    see(300, noAnswer(300), null);

    assertThat(changes(300)).containsExactly(ACTIVE.endingAt(at(540)));
  }

  @Test
  void theAlertOfAQueryThatItHasNeverSeenIsLeftAlone() {
    states.update(new AlertSnapshot("c1", null, at(300), Map.of(), Map.of()));

    assertThat(changes(300)).isEmpty();
  }

  @Test
  void beingUnknownIsAnAlertOnlyOnceItHasLasted() {
    see(100, answer(100, "ams", AlertState.UNKNOWN), null);
    see(159, answer(159, "ams", AlertState.UNKNOWN), null);
    assertThat(changes(159)).isEmpty();

    see(161, answer(161, "ams", AlertState.UNKNOWN), null);

    assertThat(namesIn(changes(161))).containsExactly("LeewayAlertUnknown");
  }

  @Test
  void aCoordinatorThatIsCutOffBlamesItself() {
    see(100, noAnswer(100), "it is cut off");
    see(161, noAnswer(161), "it is cut off");

    assertThat(namesIn(changes(161))).containsExactly("LeewayCoordinatorCannotDecide");
  }

  private void see(int second, Answer answer, @Nullable String problem) {
    Map<String, AlertSnapshot.Entry> alerts = Map.of("Hot", new AlertSnapshot.Entry(QUERY, answer));
    states.update(new AlertSnapshot("c1", problem, at(second), alerts, Map.of()));
  }

  private List<AlertmanagerAlert> changes(int second) {
    return Reconciler.changes(states, List.of(ACTIVE), at(second));
  }

  private static List<String> namesIn(List<AlertmanagerAlert> alerts) {
    return alerts.stream().map(alert -> alert.labels().get("alertname")).toList();
  }

  private static Answer noAnswer(int second) {
    return Answer.unavailable(QUERY, second * 1_000_000L, Long.MAX_VALUE, Reason.NO_CURRENT_ANSWER);
  }

  private static Answer answer(int second, String site, AlertState state) {
    Result result =
        new Result(
            Status.BOUNDED,
            new Range(1, 2),
            1,
            new Coverage(1, MissingMembers.NONE, true, 0),
            null,
            null,
            true,
            Basis.ALL,
            null,
            List.of(),
            new AlertDecision(state, state == AlertState.UNKNOWN ? null : Basis.ALL));
    Answer.Group group = new Answer.Group(new TreeMap<>(Map.of("site", site)), result);
    return new Answer("Hot", 1, second * 1_000_000L, Long.MAX_VALUE, result, List.of(group));
  }

  private static Instant at(int second) {
    return Instant.ofEpochSecond(second);
  }
}
