package io.leeway.server.alerting;

import static io.leeway.coordinator.answer.AlertState.CLEAR;
import static io.leeway.coordinator.answer.AlertState.FIRING;
import static io.leeway.coordinator.answer.AlertState.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.server.alerting.ActiveAlerts.Item;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ActiveAlertsTest {
  private static final StandingQuery QUERY =
      new StandingQuery(
          "Hot",
          Query.parse("max(load) by (site) > 9"),
          1,
          0,
          "",
          Metadata.of(Map.of("severity", "page"), Map.of("summary", "{{ $labels.site }} is hot")));

  private final AlertOnsets onsets = new AlertOnsets();

  @Test
  void aRulesLabelWinsOverTheClustersAndAnEmptyOneRemovesTheSeries() {
    Metadata rule =
        Metadata.of(Map.of("env", "staging", "pid", "{{``}}"), Map.of(Metadata.RULE_FILE, "a.yml"));
    Page page = Page.none(new TreeMap<>(Map.of("pid", "412")));
    AlertMessages messages = new AlertMessages(Map.of("env", "prod", "monitor", "m"), () -> "");

    assertThat(messages.labels("Hot", rule, page))
        .containsAllEntriesOf(Map.of("env", "staging", "monitor", "m", "exported_pid", "412"))
        .doesNotContainKey("pid");
  }

  @Test
  void eachGroupThatIsNotClearIsListedWithWhenItBegan() {
    see(answer(1, UNKNOWN, CLEAR));
    see(answer(2, UNKNOWN, FIRING));

    assertThat(see(answer(3, UNKNOWN, FIRING)).alerts())
        .extracting(Item::group, Item::firingSinceUs, Item::unknownSinceUs, Item::annotations)
        .containsExactly(
            tuple(Map.of("site", "fra"), 2L, null, Map.of("summary", "fra is hot")),
            tuple(Map.of("site", "ams"), null, 1L, Map.of()));
  }

  @Test
  void beingUnknownDoesNotRestartAnAlertButBeingClearDoes() {
    see(answer(1, FIRING, FIRING));
    see(answer(2, UNKNOWN, CLEAR));
    ActiveAlerts unavailable =
        see(Answer.unavailable(QUERY, 3, Long.MAX_VALUE, Reason.ZONE_SILENT));

    assertThat(unavailable.alerts())
        .extracting(Item::group, Item::state)
        .containsExactly(tuple(Map.of(), UNKNOWN));
    assertThat(see(answer(4, FIRING, FIRING)).alerts())
        .extracting(item -> item.group().get("site"), Item::firingSinceUs)
        .containsExactly(tuple("ams", 1L), tuple("fra", 4L));
  }

  @Test
  void theLimitIsForEachStateAndLeavesTheCountsWhole() {
    ActiveAlerts both = ActiveAlerts.of(snapshot(answer(1, UNKNOWN, FIRING)), onsets, "", 1);
    ActiveAlerts cut = ActiveAlerts.of(snapshot(answer(1, FIRING, FIRING)), onsets, "", 1);

    assertThat(both.alerts()).extracting(Item::state).containsExactly(FIRING, UNKNOWN);
    assertThat(cut.alerts()).hasSize(1);
    assertThat(cut.firing()).isEqualTo(2);
  }

  @Test
  void aCutListHasTheNewest() {
    see(answer(1, FIRING, CLEAR));
    see(answer(2, FIRING, FIRING));

    assertThat(ActiveAlerts.of(snapshot(answer(2, FIRING, FIRING)), onsets, "", 1).alerts())
        .extracting(Item::group)
        .containsExactly(Map.of("site", "fra"));
  }

  @Test
  void aSearchIsOfTheIdTheGroupAndTheLabels() {
    AlertSnapshot snapshot = snapshot(answer(1, FIRING, FIRING));

    assertThat(ActiveAlerts.of(snapshot, onsets, "hot site=fra PAGE", 10).alerts())
        .extracting(Item::group)
        .containsExactly(Map.of("site", "fra"));
  }

  @Test
  void aTemplateCannotRepeatALongLabelWithoutEnd() {
    Metadata repeating =
        Metadata.of(Map.of(), Map.of("summary", "{{$labels.site}}".repeat(200) + "end"));
    Page page = Page.none(new TreeMap<>(Map.of("site", "x".repeat(1_000))));

    AlertmanagerAlert alert =
        new AlertMessages(Map.of(), () -> "")
            .page(
                "Hot", repeating, page, PageFacts.Facts.NONE, snapshot(answer(1, FIRING, FIRING)));

    assertThat(alert.annotations().get("summary")).hasSizeBetween(1_000, 6_000).endsWith("xend");
  }

  private ActiveAlerts see(Answer answer) {
    onsets.onAnswers(List.of(answer));
    return ActiveAlerts.of(snapshot(answer), onsets, "", 10);
  }

  private static AlertSnapshot snapshot(Answer answer) {
    Map<String, AlertSnapshot.Entry> alerts =
        Map.of("Hot", new AlertSnapshot.Entry(QUERY, answer, List.of()));
    return new AlertSnapshot(
        "c1",
        null,
        true,
        true,
        Instant.EPOCH,
        alerts,
        Set.of(),
        false,
        Map.of(),
        List.of(),
        List.of(),
        Roster.EMPTY,
        Set.of(),
        List.of(),
        Map.of(),
        null,
        false,
        1);
  }

  private static Answer answer(long timestampUs, AlertState ams, AlertState fra) {
    Result whole = result(ams == FIRING || fra == FIRING ? FIRING : UNKNOWN);
    List<Answer.Group> groups = List.of(group("ams", ams), group("fra", fra));
    return new Answer("Hot", 1, timestampUs, Long.MAX_VALUE, whole, groups);
  }

  private static Answer.Group group(String site, AlertState state) {
    return new Answer.Group(new TreeMap<>(Map.of("site", site)), result(state));
  }

  /** Only its alert's state matters here. */
  private static Result result(AlertState state) {
    return Result.unavailable(Reason.SOURCE_SILENT)
        .withAlert(new AlertDecision(state, state == UNKNOWN ? null : Basis.ALL));
  }
}
