package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertDecision.Failure;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Assumption;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
      new AlertmanagerAlert(LABELS, Map.of(), at(100), at(100).plus(Duration.ofDays(1)));

  private static final Episode OPEN =
      Episode.after(
          null, new TreeMap<>(Map.of("site", "ams")), 100_000_000, Map.of("load", Set.of("dead")));

  private Episodes.OfQuery episodes = Episodes.OfQuery.NONE;
  private final AlertStates states =
      new AlertStates(new AlertingOptions(List.of(), Map.of(), Duration.ofMinutes(1)));

  @Test
  void anAlertThatAnotherStartedEndsWhenThisOneFindsItClear() {
    see(102, answer(102, "ams", AlertState.CLEAR), null);

    assertThat(changes(102)).containsExactly(ACTIVE.endingAt(at(102)));
  }

  /** Alertmanager ignores an end that is still to come by its own clock. */
  @Test
  void anEndThatAlertmanagerHasNotTakenIsSentAgainWithItsFirstDate() {
    see(102, answer(102, "ams", AlertState.CLEAR), null);
    changes(102);

    see(117, answer(117, "ams", AlertState.CLEAR), null);

    assertThat(changes(117)).containsExactly(ACTIVE.endingAt(at(102)));
  }

  @Test
  void aPageThatHasBegunAgainDoesNotKeepTheDateOfItsEarlierEnd() {
    see(102, answer(102, "ams", AlertState.CLEAR), null);
    changes(102);
    AlertmanagerAlert again = new AlertmanagerAlert(LABELS, Map.of(), at(110), ACTIVE.endsAt());

    see(117, answer(117, "ams", AlertState.CLEAR), null);

    assertThat(Reconciler.changes(states, List.of(again), true, at(117)))
        .containsExactly(again.endingAt(at(117)));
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
    see(50_000, noAnswer(50_000), null);

    assertThat(changes(50_000))
        .containsExactly(ACTIVE.endingAt(at(50_000).plus(Duration.ofDays(1))));
  }

  @Test
  void theAlertOfAQueryThatItHasNeverSeenIsLeftAlone() {
    states.update(new AlertSnapshot("c1", null, at(300), Map.of(), Map.of(), Roster.EMPTY));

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

  @Test
  void aPageUnderItsOldLabelsLastsUntilItsGroupIsDecided() {
    Map<String, String> old = new HashMap<>(LABELS);
    old.put("severity", "ticket");
    AlertmanagerAlert page = new AlertmanagerAlert(old, Map.of(), at(100), at(100_000));

    see(102, answer(102, "ams", AlertState.UNKNOWN), null);
    assertThat(Reconciler.changes(states, List.of(page), true, at(102))).isEmpty();

    see(104, answer(104, "ams", AlertState.FIRING), null);
    assertThat(Reconciler.changes(states, List.of(page), true, at(104)))
        .contains(page.endingAt(at(104)));
  }

  /** The page began at 100 s, and the condition fails over the servers that report. */
  @ParameterizedTest
  @CsvSource({
    // failed at, seen to fire from, last seen to hold, its episode, whether it ends
    "110, 100, 108, none,  true",
    "110, 102, 108, none,  false",
    "110,    , 108, none,  false",
    "110,    , 0,   none,  false",
    "110, 80,  90,  none,  false",
    "99,  80,  98,  none,  false",
    "110, 100, 108, open,  false",
    "110,    , 0,   108,   true",
    "110,    , 0,   98,    false"
  })
  void aToleranceEndsAPageOnlyIfTheMissingDidNotMakeItFire(
      int failedAt, @Nullable Integer firedFrom, int heldUntil, String episode, boolean ends) {
    long firedFromUs = firedFrom == null ? Long.MIN_VALUE : firedFrom * 1_000_000L;
    Failure failure = new Failure(failedAt * 1_000_000L, firedFromUs, heldUntil * 1_000_000L, 0);
    if (episode.equals("open")) {
      record(OPEN);
    } else if (!episode.equals("none")) {
      record(OPEN.endedAt(Long.parseLong(episode) * 1_000_000));
    }
    see(
        110,
        answer(110, "ams", new AlertDecision(AlertState.CLEAR, Basis.REPORTED, failure)),
        null);

    assertThat(changes(110)).isEqualTo(ends ? List.of(ACTIVE.endingAt(at(110))) : List.of());
  }

  @ParameterizedTest
  @CsvSource({
    // the coordinator's problem, whether its answer is current, and the catalog confirmed
    ",              true,  true,  1",
    "it is cut off, true,  true,  0",
    ",              false, true,  0",
    ",              true,  false, 0"
  })
  void anOpenEpisodeIsPostedAgainOnlyByACoordinatorThatWouldKnowOfItsEnd(
      @Nullable String problem, boolean isCurrent, boolean isConfirmed, int posted) {
    record(OPEN);
    see(
        110,
        isCurrent ? answer(110, "ams", AlertDecision.UNKNOWN, lacking("b")) : noAnswer(110),
        problem);

    assertThat(Reconciler.changes(states, List.of(), isConfirmed, at(110)))
        .hasSize(posted)
        .allSatisfy(
            page -> {
              assertThat(page.labels()).isEqualTo(LABELS);
              assertThat(page.startsAt()).isEqualTo(at(100));
              assertThat(page.annotations()).containsEntry("waiting_for", "b");
            });
  }

  @ParameterizedTest
  @CsvSource({"FIRING, b, b", "UNKNOWN, b, b", "FIRING, dead,"})
  void aPageNamesTheMissingThatHoldItsEpisode(
      AlertState state, String missing, @Nullable String named) {
    record(OPEN);
    AlertDecision decision =
        new AlertDecision(state, state == AlertState.FIRING ? Basis.ALL : null);
    see(110, answer(110, "ams", decision, lacking(missing)), null);

    assertThat(changes(110))
        .singleElement()
        .satisfies(page -> assertThat(page.annotations().get("waiting_for")).isEqualTo(named));
  }

  @Test
  void anAnswerFromBeforeTheEndOfItsEpisodeStartsNoPage() {
    record(OPEN.endedAt(102_000_000));
    see(102, answer(101, "ams", AlertState.FIRING), null);

    assertThat(Reconciler.changes(states, List.of(), true, at(102))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"max(load) by (site) > 1, true", "max(load) by (site) > 9 within 1%, false"})
  void changingTheQueryEndsTheWaitForItsSilentServersUnlessOnlyTheBoundChanged(
      String formerText, boolean ends) {
    Failure failure = new Failure(110_000_000, Long.MIN_VALUE, 0, 0);
    see(
        110,
        answer(110, "ams", new AlertDecision(AlertState.CLEAR, Basis.REPORTED, failure)),
        null);
    AlertmanagerAlert page =
        new AlertmanagerAlert(
            LABELS, Map.of("servers", "b", "expression", formerText), at(100), at(100_000));

    assertThat(Reconciler.changes(states, List.of(page), true, at(110)))
        .isEqualTo(ends ? List.of(page.endingAt(at(110))) : List.of());
  }

  @Test
  void aServerAtFaultStaysNamedWhileItIsMissing() {
    AlertDecision firing = new AlertDecision(AlertState.FIRING, Basis.ALL);
    see(102, answer(102, "ams", firing, lacking("b")), null);
    AlertmanagerAlert page =
        new AlertmanagerAlert(
            LABELS, Map.of("servers", "b", "missing", "1 of 3: b"), at(100), at(100_000));

    assertThat(Reconciler.changes(states, List.of(page), true, at(102)))
        .singleElement()
        .satisfies(renewed -> assertThat(renewed.annotations()).containsEntry("servers", "b"));
  }

  @Test
  void aServersLabelsNeitherReplaceTheQuerysNorMakeTwoGroupsOneAlert() {
    Map<String, String> claimed =
        Map.of("alertname", "Other", "query", "Other", "severity", "none", "monitor", "theirs");
    AlertMessages messages = new AlertMessages(Map.of("monitor", "leeway"));

    claimed.forEach(
        (name, value) ->
            assertThat(messages.labels(QUERY, Map.of("site", "ams", name, value)))
                .containsAllEntriesOf(LABELS)
                .containsEntry("exported_" + name, value));
  }

  @ParameterizedTest
  @CsvSource({"flooding, false", "another, true"})
  void aServerWithTooManyUndecidedPagesStartsNoMore(String server, boolean starts) {
    Result firing = answer(102, "ams", AlertState.FIRING).result();
    Result unknown = answer(102, "ams", AlertState.UNKNOWN).result();
    List<Answer.Group> groups = new ArrayList<>();
    List<AlertmanagerAlert> active = new ArrayList<>();
    for (int disk = 0; disk < 1_000; disk++) {
      Map<String, String> group = Map.of("instance", "flooding", "site", "ams", "disk", "d" + disk);
      groups.add(new Answer.Group(new TreeMap<>(group), unknown));
      Map<String, String> labels = new TreeMap<>(LABELS);
      labels.putAll(group);
      active.add(new AlertmanagerAlert(labels, Map.of(), at(100), at(100_000)));
    }
    groups.add(new Answer.Group(new TreeMap<>(Map.of("instance", server)), firing));
    see(102, new Answer("Hot", 1, 102_000_000, Long.MAX_VALUE, firing, groups), null);

    assertThat(Reconciler.changes(states, active, true, at(102))).hasSize(starts ? 1 : 0);
  }

  /** Those that it never had may be a flood of groups that fired once each. */
  @ParameterizedTest
  @CsvSource({"true, 1500", "false, 1000"})
  void everyUndecidedPageThatAlertmanagerHasHadIsSentAgain(boolean hasHadThem, int sent) {
    Result unknown = answer(102, "ams", AlertState.UNKNOWN).result();
    SortedMap<Labels, Episode> open = new TreeMap<>();
    List<Answer.Group> groups = new ArrayList<>();
    for (int disk = 0; disk < 1_500; disk++) {
      SortedMap<String, String> group = new TreeMap<>(Map.of("site", "ams", "disk", "d" + disk));
      open.put(Labels.of(group), Episode.after(null, group, 100_000_000, Map.of()));
      groups.add(new Answer.Group(group, unknown));
    }
    episodes = new Episodes.OfQuery(open, new TreeMap<>());
    see(102, new Answer("Hot", 1, 102_000_000, Long.MAX_VALUE, unknown, groups), null);

    states.onDelivered(hasHadThem ? states.undecidedPages() : List.of());

    assertThat(Reconciler.changes(states, List.of(), true, at(102))).hasSize(sent);
  }

  @Test
  void aTokenWithTooManyPagesHoldsUpNeitherItsSmallAlertsNorAnotherTokens() {
    Map<String, AlertSnapshot.Entry> alerts = new TreeMap<>();
    for (int query = 0; query < 20; query++) {
      alerts.put("Flood" + query, firingIn(500, "Flood" + query, "mallory"));
    }
    alerts.put("Small", firingIn(1, "Small", "mallory"));
    alerts.put("Other", firingIn(600, "Other", "alice"));
    states.update(new AlertSnapshot("c1", null, at(102), alerts, Map.of(), Roster.EMPTY));

    List<String> names = namesIn(Reconciler.changes(states, List.of(), true, at(102)));

    assertThat(names).containsOnlyOnce("Small", "LeewayAlertsWithheld");
    assertThat(names).filteredOn("Other"::equals).hasSize(600);
    assertThat(names).filteredOn(name -> name.startsWith("Flood")).hasSizeBetween(500, 3_000);
  }

  @Test
  void beingWithheldDoesNotEndAPage() {
    AlertSnapshot.Entry hot = firingIn(1_000, "Hot", "mallory");
    Map<String, AlertSnapshot.Entry> alerts = new TreeMap<>(Map.of("Hot", hot));
    states.update(new AlertSnapshot("c1", null, at(100), alerts, Map.of(), Roster.EMPTY));
    List<AlertmanagerAlert> active = Reconciler.changes(states, List.of(), true, at(100));
    for (int query = 0; query < 20; query++) {
      alerts.put("Flood" + query, firingIn(500, "Flood" + query, "mallory"));
    }
    states.update(new AlertSnapshot("c1", null, at(102), alerts, Map.of(), Roster.EMPTY));

    assertThat(active).hasSize(1_000);
    assertThat(namesIn(Reconciler.changes(states, active, true, at(102)))).doesNotContain("Hot");
  }

  private static AlertSnapshot.Entry firingIn(int sites, String id, String owner) {
    Metadata metadata = Metadata.of(Map.of(), Map.of("runbook", "x".repeat(3_900)));
    Result firing = answer(102, "ams", AlertState.FIRING).result();
    List<Answer.Group> groups = new ArrayList<>();
    for (int site = 0; site < sites; site++) {
      groups.add(new Answer.Group(new TreeMap<>(Map.of("site", "s" + site)), firing));
    }
    return new AlertSnapshot.Entry(
        new StandingQuery(id, QUERY.query(), 1, 0, owner, metadata),
        new Answer(id, 1, 102_000_000, Long.MAX_VALUE, firing, groups));
  }

  private static MissingMembers lacking(String server) {
    Member member = new Member(server, new TreeMap<>());
    Zone zone = Roster.EMPTY.withZone(1, 0, "ams", List.of(member)).zones().get(0);
    Assumption assumed = new Assumption("load", any -> Range.ALL);
    return new MissingMembers(
        1,
        List.of(new MissingMembers.Part(zone, Positions.only(0), Reason.SOURCE_SILENT, assumed)));
  }

  private void record(Episode episode) {
    episodes = new Episodes.OfQuery(new TreeMap<>(), new TreeMap<>());
    (episode.isOpen() ? episodes.open() : episodes.ended()).put(episode.labels(), episode);
  }

  private void see(int second, Answer answer, @Nullable String problem) {
    Map<String, AlertSnapshot.Entry> alerts =
        Map.of("Hot", new AlertSnapshot.Entry(QUERY, answer, episodes));
    states.update(new AlertSnapshot("c1", problem, at(second), alerts, Map.of(), Roster.EMPTY));
  }

  private List<AlertmanagerAlert> changes(int second) {
    return Reconciler.changes(states, List.of(ACTIVE), true, at(second));
  }

  private static List<String> namesIn(List<AlertmanagerAlert> alerts) {
    return alerts.stream().map(alert -> alert.labels().get("alertname")).toList();
  }

  private static Answer noAnswer(int second) {
    return Answer.unavailable(QUERY, second * 1_000_000L, Long.MAX_VALUE, Reason.NO_CURRENT_ANSWER);
  }

  private static Answer answer(int second, String site, AlertState state) {
    return answer(
        second, site, new AlertDecision(state, state == AlertState.UNKNOWN ? null : Basis.ALL));
  }

  private static Answer answer(int second, String site, AlertDecision decision) {
    return answer(second, site, decision, MissingMembers.NONE);
  }

  private static Answer answer(
      int second, String site, AlertDecision decision, MissingMembers missing) {
    Result result =
        new Result(
            Status.BOUNDED,
            new Range(1, 2),
            1,
            new Coverage(1, missing, true, 0),
            null,
            null,
            true,
            Basis.ALL,
            null,
            null,
            List.of(),
            decision);
    Answer.Group group = new Answer.Group(new TreeMap<>(Map.of("site", site)), result);
    return new Answer("Hot", 1, second * 1_000_000L, Long.MAX_VALUE, result, List.of(group));
  }

  private static Instant at(int second) {
    return Instant.ofEpochSecond(second);
  }
}
