package io.leeway.server.alerting;

import static io.leeway.server.alerting.Snapshots.FIRING;
import static io.leeway.server.alerting.Snapshots.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.ClusterLabels;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageEnds;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Metadata;
import io.leeway.model.roster.Roster;
import io.leeway.server.alerting.AlertmanagerClient.Fate;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MirrorTest {
  private final Mirror mirror =
      new Mirror(
          "am",
          new AlertingOptions(List.of(), Map.of(), Duration.ofMinutes(1)),
          () -> "http://console");
  private StandingQuery query =
      Snapshots.query("max(load) > 90 tolerate 30 missing", Map.of("team", "ops"));
  private Result result = Snapshots.result(FIRING, List.of());
  private List<Page> pages = List.of(page(Map.of()));
  private List<PageEnds.End> ends = List.of();
  private @Nullable String problem;
  private @Nullable List<AlertSnapshot.Entry> firingInRegion;
  private boolean isAnswered = true;
  private boolean isShared;
  private boolean mayRegionPageAlone;
  private long cluster = 1;
  private int second = 110;

  private List<ClusterLabels> clusterLabels = List.of();

  @Test
  void aPageIsPostedAtOnceAndThenEveryFifteenSecondsButOnlyFromAConfirmedCatalog() {
    assertThat(mirror.due(snapshot(), false)).isEmpty();
    assertThat(post(Fate.UNSENT)).hasSize(1);
    assertThat(post(Fate.TAKEN)).hasSize(1);
    second += 14;
    assertThat(post(Fate.TAKEN)).isEmpty();
    second++;
    assertThat(post(Fate.TAKEN))
        .extracting(AlertmanagerAlert::startsAt)
        .containsExactly(Instant.ofEpochSecond(100));
  }

  @Test
  void aRegionThatIsCutOffPostsOnlyThePagesThatFireThereAndEndsNone() {
    problem = "it is cut off";
    firingInRegion = List.of(Snapshots.entry(query, result, pages));
    List<AlertmanagerAlert> due = mirror.due(snapshot(), false);
    assertThat(due).extracting(AlertmanagerAlert::query).containsExactly("Hot");

    mirror.onPosted(due, Fate.TAKEN, snapshot().now());
    firingInRegion = List.of();
    second += 20;
    assertThat(mirror.due(snapshot(), false)).isEmpty();
  }

  /** Bug 4241. The others may have recorded it and ended it. */
  @ParameterizedTest
  @EnumSource(names = {"TAKEN", "UNSENT"})
  void aRegionSendsAnEarlierPageOfServersBeyondTheCutOnlyOnce(Fate beforeTheCut) {
    pages = List.of(page(Map.of("instance", "far")));
    assertThat(post(beforeTheCut)).hasSize(1);

    assertThat(postsInACut()).isEqualTo(beforeTheCut == Fate.TAKEN ? 0 : 1);
  }

  @Test
  void itRenewsAPageThatOpenedInTheCutThoughItsServerIsNoLongerHeard() {
    pages = List.of();
    post(Fate.TAKEN);
    pages =
        List.of(
            Page.none(new TreeMap<>(Map.of("instance", "near")))
                .opened(120_000_000, Excused.NOBODY, 1));

    assertThat(postsInACut()).isEqualTo(3);
  }

  @Test
  void itRenewsAnEarlierPageOfAGroupThatItHearsInPart() {
    post(Fate.TAKEN);
    result = Snapshots.result(AlertDecision.UNKNOWN, List.of(), "far");

    assertThat(postsInACut()).isEqualTo(3);
  }

  /** Returns how often the pages are posted in three intervals of a cut. They have no rows. */
  private int postsInACut() {
    problem = "it is cut off";
    firingInRegion = List.of(Snapshots.entry(query, result, pages));
    int posts = 0;
    for (int interval = 0; interval < 3; interval++) {
      second += 15;
      List<AlertmanagerAlert> due = mirror.due(snapshot(), false);
      mirror.onPosted(due, Fate.TAKEN, snapshot().now());
      posts += (int) due.stream().filter(alert -> alert.query().equals("Hot")).count();
    }
    return posts;
  }

  @Test
  void aPageThatIsUnknownKeepsItsValueAndSaysAtOnceWhomItWaitsFor() {
    post(Fate.TAKEN);
    result = Snapshots.result(AlertDecision.UNKNOWN, List.of(), "b", "c");

    assertThat(post(Fate.TAKEN).get(0).annotations())
        .containsEntry("value", "1 to 2")
        .containsEntry("waiting_for", "b");
  }

  @Test
  void aListThatIsCutSaysHowManyMoreThereAre() {
    result =
        Snapshots.result(
            FIRING,
            List.of(),
            IntStream.range(0, 25).mapToObj(index -> "s" + index).toArray(String[]::new));

    Map<String, String> annotations = post(Fate.TAKEN).get(0).annotations();
    assertThat(annotations.get("waiting_for")).endsWith(", and 5 more");
    assertThat(annotations.get("missing")).startsWith("25 of 28: ").endsWith(", and 5 more");
  }

  @Test
  void anEndIsSentWithItsOwnDateUntilItIsTakenEvenIfAnotherCoordinatorHasDeliveredIt() {
    post(Fate.TAKEN);
    end("am");

    for (Fate fate : List.of(Fate.REFUSED, Fate.TAKEN)) {
      second++;
      assertThat(post(fate))
          .extracting(AlertmanagerAlert::endsAt)
          .containsExactly(Instant.ofEpochSecond(110));
    }
    assertThat(post(Fate.TAKEN)).isEmpty();
  }

  @Test
  void aCoordinatorThatHasRestartedSendsOnlyTheEndsThatNobodyHasDelivered() {
    end("am");
    assertThat(post(Fate.TAKEN)).isEmpty();
    end("another");
    assertThat(post(Fate.TAKEN))
        .extracting(AlertmanagerAlert::endsAt)
        .containsExactly(Instant.ofEpochSecond(110));
  }

  @Test
  void aCoordinatorThatHasRestartedStartsNoPageWhoseEndMayHaveArrived() {
    end("am");
    ends.get(0).receivers().clear();
    ends.get(0).posts().put(1L, second * 1_000_000L);

    assertThat(post(Fate.TAKEN))
        .extracting(AlertmanagerAlert::endsAt)
        .containsExactly(Instant.ofEpochSecond(110));
  }

  @Test
  void aPageIsNotStartedWhileAnotherCoordinatorPostsItsEnd() {
    post(Fate.UNSENT);
    second++;
    end("am");
    ends.get(0).receivers().clear();
    ends.get(0).posts().put(1L, second * 1_000_000L);

    assertThat(mirror.missedStarts(ends, snapshot())).isEmpty();
  }

  @Test
  void aCoordinatorThatHasRestartedStartsAPageWhoseEndNoAlertmanagerHasTaken() {
    end("am");
    ends.get(0).receivers().clear();

    assertThat(post(Fate.TAKEN))
        .extracting(AlertmanagerAlert::endsAt)
        .containsExactly(snapshot().now().plus(Duration.ofDays(1)), Instant.ofEpochSecond(110));
  }

  @Test
  void anEndIsRepeatedOnceByAnyCoordinatorSinceAStartMayHaveOvertakenIt() {
    end("am");
    assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
    second += 14;
    assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
    second++;
    assertThat(mirror.endsToRepeat(snapshot())).isEqualTo(ends);

    ends.get(0).receivers().add(mirror.receiverOfRepeats());
    assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
  }

  @Test
  void anEndIsSentAgainOnlyIfAlertmanagerIsReadToHoldItsPageHoweverLate() {
    List<AlertmanagerAlert> start = post(Fate.IN_DOUBT);
    end("am");
    post(Fate.TAKEN);
    for (int read = 0; read < 100; read++) {
      mirror.onRead(List.of(), snapshot());
      second += 15;
      assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
      assertThat(post(Fate.TAKEN)).isEmpty();
    }

    mirror.onRead(start, snapshot());
    assertThat(mirror.endsToRepeat(snapshot())).isEqualTo(ends);
    mirror.onEndsTaken(ends, snapshot().now());
    assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
  }

  /** Bug 4140. */
  @Test
  void anEndIsNotSentAgainForALaterPageThatACutOffRegionKeepsRenewing() {
    end("am");
    for (int read = 0; read < 10; read++) {
      second += 15;
      mirror.onRead(pageOfACutOffRegion(), snapshot());

      assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
      assertThat(mirror.abandoned(snapshot().now())).isEmpty();
    }
  }

  /** Bug 4141. */
  @Test
  void norIsItIfAlertmanagerCannotBeRead() {
    end("am");
    cutOffARegion();
    for (int read = 0; read < 3; read++) {
      second += 15;
      mirror.onRead(null, snapshot());

      assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
    }
  }

  /** Bug 6002. The cut has kept this sender from reading the region's Alertmanager. */
  @Test
  void norAsTheCutHealsWhileTheRegionHasYetToTellOfItsPage() {
    end("am");
    cutOffARegion();
    mirror.onRead(null, snapshot());
    assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
    second += 40;

    result = Snapshots.result(AlertDecision.UNKNOWN, List.of());
    assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
    mayRegionPageAlone = false;
    assertThat(mirror.endsToRepeat(snapshot())).isEqualTo(ends);
  }

  @Test
  void theEndOfAGroupWithNoMemberInThatRegionDoesNotWait() {
    end("another");
    result = Snapshots.result(AlertDecision.of(AlertState.CLEAR, Basis.REPORTED), List.of(), "b");
    mayRegionPageAlone = true;

    assertThat(mirror.dueEnds(snapshot())).isEqualTo(ends);
  }

  private void cutOffARegion() {
    MissingMembers beyond = MissingMembers.listedLater(2, Stream::empty);
    result = Snapshots.result(AlertDecision.UNKNOWN, List.of(), beyond);
    mayRegionPageAlone = true;
  }

  /** Bug 4420. */
  @Test
  void norByACoordinatorThatWasAwayWhenTheOthersDeliveredIt() {
    post(Fate.TAKEN);
    end("am");
    second += 20;
    mirror.onRead(pageOfACutOffRegion(), snapshot());

    assertThat(post(Fate.TAKEN)).isEmpty();
  }

  /** Bugs 5001, 5054 and 5314. Alertmanager keeps the start of the page that both sides sent. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEndWaitsWhileARegionMayRenewItsPage(boolean isRenewed) {
    List<AlertmanagerAlert> own = post(Fate.TAKEN);
    List<AlertmanagerAlert> ofRegion = List.of(own.get(0).of(pages.get(0).unrecorded()));
    end("am");
    ends.get(0).receivers().clear();
    cutOffARegion();
    for (int read = 0; read < 3; read++) {
      assertThat(mirror.dueEnds(snapshot())).isEmpty();
      second += 15;
      mirror.onRead(isRenewed ? ofRegion : own, snapshot());
    }
    assertThat(mirror.dueEnds(snapshot())).hasSize(isRenewed ? 0 : 1);

    mayRegionPageAlone = false;
    assertThat(mirror.dueEnds(snapshot())).hasSize(1);
  }

  /** Bug 6630. The page opened in an outage, and ended before it was due to be posted again. */
  @Test
  void butNotForAPageWithoutARowThatNobodyHasSentSinceTheEnd() {
    pages = List.of(page(Map.of()).unrecorded());
    List<AlertmanagerAlert> own = post(Fate.TAKEN);
    second += 10;
    end("another");
    cutOffARegion();
    for (int read = 0; read < 3; read++) {
      assertThat(mirror.dueEnds(snapshot())).isEmpty();
      second += 15;
      mirror.onRead(own, snapshot());
    }

    assertThat(mirror.dueEnds(snapshot())).isEqualTo(ends);
    assertThat(mirror.abandoned(snapshot().now())).isEmpty();
  }

  @Test
  void anEndIsNotRepeatedAgainstAFiringThatBeganBeforeIt() {
    AlertmanagerAlert ofRegion = post(Fate.UNSENT).get(0).of(pages.get(0).unrecorded());
    end("am");
    second += 15;
    mirror.onRead(List.of(ofRegion), snapshot());

    assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
  }

  /** Bugs 5003 and 5313 did their harm in this way. */
  @Test
  void aPageIsNotEndedBecauseItsSenderNoLongerKnowsIt() {
    pages = List.of(page(Map.of("site", "a")).unrecorded());
    List<AlertmanagerAlert> sent = post(Fate.TAKEN);
    pages = List.of();
    second++;

    assertThat(post(Fate.TAKEN)).isEmpty();
    assertThat(mirror.vanished()).isEqualTo(sent);
  }

  @Test
  void butItIsIfItsRowHasOtherLabels() {
    Page page = page(Map.of("site", "a"));
    pages = List.of(page.unrecorded());
    post(Fate.TAKEN);
    pages = List.of(page.stored(7, page.excused(), 1));
    second++;

    assertThat(post(Fate.TAKEN))
        .filteredOn(alert -> !alert.endsAt().isAfter(snapshot().now()))
        .singleElement()
        .matches(end -> !end.labels().containsKey("leeway_page"));
  }

  /** Bug 5151. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStrayWhoseAlertIsAbsentEndsOnlyIfThatWasWithdrawn(boolean isWithdrawn) {
    query = new StandingQuery("Later", query.query(), 3, 0, "", query.metadata());
    List<AlertmanagerAlert> abandoned = abandon(page(Map.of()));
    StrayPages.Cluster known =
        new StrayPages.Cluster(isWithdrawn ? Set.of("Later") : Set.of(), Set.of());

    assertThat(mirror.endsOfStrays(abandoned, snapshot(), known)).hasSize(isWithdrawn ? 1 : 0);
    assertThat(mirror.straysToAdopt(abandoned, snapshot(), known)).isEmpty();
  }

  /** Bugs 5056 and 5307. */
  @Test
  void aStrayThatOnlyAToleranceClearsIsAdoptedOnceWithItsOwnGroup() {
    Page page = page(Map.of("team", "a&b=c d", "disk", ""));
    List<AlertmanagerAlert> abandoned = abandon(page);
    result = Snapshots.result(AlertDecision.of(AlertState.CLEAR, Basis.REPORTED), List.of(), "b");
    StrayPages.Cluster known = new StrayPages.Cluster(Set.of(), Set.of());

    assertThat(mirror.endsOfStrays(abandoned, snapshot(), known)).isEmpty();
    assertThat(mirror.straysToAdopt(abandoned, snapshot(), known))
        .singleElement()
        .matches(stray -> stray.group().orElseThrow().equals(page.group()));
    assertThat(mirror.straysToAdopt(abandoned, snapshot(), known)).isEmpty();
  }

  /** Bug 5312. */
  @Test
  void aStrayOfAnotherClusterWithTheSameLabelsAndConsoleIsLeftAlone() {
    List<AlertmanagerAlert> abandoned = abandon(page(Map.of()));
    StrayPages.Cluster known = new StrayPages.Cluster(Set.of("Hot"), Set.of());
    assertThat(mirror.endsOfStrays(abandoned, snapshot(), known)).hasSize(1);

    cluster++;
    assertThat(mirror.endsOfStrays(abandoned, snapshot(), known)).isEmpty();
  }

  /** Returns a page that Alertmanager has held for a minute, and that has no row. */
  private List<AlertmanagerAlert> abandon(Page page) {
    pages = List.of(page);
    List<AlertmanagerAlert> held = mirror.due(snapshot(), true);
    pages = List.of();
    mirror.onRead(held, snapshot());
    second += 60;
    List<AlertmanagerAlert> abandoned = mirror.abandoned(snapshot().now());
    assertThat(abandoned).hasSize(1);
    return abandoned;
  }

  private List<AlertmanagerAlert> pageOfACutOffRegion() {
    Page later = ends.get(0).page().opened(120_000_000, Excused.NOBODY, 1);
    AlertmanagerAlert page =
        new AlertMessages(Map.of(), () -> "http://console")
            .page("Hot", query.metadata(), later, PageFacts.Facts.NONE, snapshot());
    return List.of(page.under(mirror.endsOf(ends, snapshot()).get(0).labels()));
  }

  /** The page was closing as all coordinators stopped, and another is about to end it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCoordinatorThatHasJustStartedPostsAPageAtOnceOnlyIfAlertmanagerLacksIt(boolean isHeld) {
    pages = List.of(page(Map.of()).moved(Page.Phase.CLOSING, (second - 8) * 1_000_000L));
    List<AlertmanagerAlert> page = mirror.due(snapshot(), true);
    mirror.onRead(isHeld ? page : List.of(), snapshot());

    assertThat(post(Fate.TAKEN)).hasSize(isHeld ? 0 : 1);
    second += 15;
    assertThat(post(Fate.TAKEN)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "CLEAR, , false, 1",
    "CLEAR, , true, 0",
    "CLEAR, other, false, 0",
    "CLEAR, other, true, 0",
    "CLEAR, hot, false, 0",
    "UNKNOWN, other, false, 0",
    "FIRING, other, false, 0"
  })
  void aPageWithNoRowEndsOnlyIfNobodyRenewsItAndItsServersAreHeardToBeWell(
      AlertState state, @Nullable String missing, boolean isRenewed, int ended) {
    pages = List.of(page(Map.of()).naming(List.of("hot")));
    AlertmanagerAlert page = mirror.due(snapshot(), true).get(0);
    pages = List.of();
    result =
        missing == null
            ? Snapshots.result(AlertDecision.of(state, Basis.ALL), List.of())
            : Snapshots.result(AlertDecision.of(state, Basis.REPORTED), List.of(), missing);
    StrayPages.Cluster known = new StrayPages.Cluster(Set.of(), Set.of());
    for (int read = 0; read < 5; read++) {
      assertThat(mirror.abandoned(snapshot().now())).isEmpty();
      second += 15;
      page = isRenewed ? page.endingAt(page.endsAt().plusSeconds(15)) : page;
      mirror.onRead(List.of(page), snapshot());
    }

    assertThat(mirror.endsOfStrays(mirror.abandoned(snapshot().now()), snapshot(), known))
        .hasSize(ended);
  }

  /** Both clusters' consoles have the same address, as they do on loopback. */
  @ParameterizedTest
  @CsvSource({"'', 1", "staging, 0"})
  void anAbandonedPageIsLeftAloneIfItsClusterHasMoreLabels(String env, int ended) {
    Map<String, String> labels = new HashMap<>(AlertingOptions.DEFAULT_LABELS);
    labels.put("env", env);
    labels.remove("env", "");
    Mirror sender = mirrorOfCluster(labels);
    Mirror reader = mirrorOfCluster(AlertingOptions.DEFAULT_LABELS);
    pages = List.of(page(Map.of()));
    List<AlertmanagerAlert> held = sender.due(snapshot(), true);
    pages = List.of();
    result = Snapshots.result(AlertDecision.of(AlertState.CLEAR, Basis.ALL), List.of());
    reader.onRead(held, snapshot());
    second += 60;

    List<AlertmanagerAlert> abandoned = reader.abandoned(snapshot().now());
    StrayPages.Cluster known = new StrayPages.Cluster(Set.of(), Set.of("127.0.0.1:7400"));
    assertThat(abandoned).hasSize(1);
    assertThat(reader.endsOfStrays(abandoned, snapshot(), known)).hasSize(ended);
  }

  private static Mirror mirrorOfCluster(Map<String, String> labels) {
    return new Mirror(
        "am", new AlertingOptions(List.of(), labels, Duration.ZERO), () -> "http://127.0.0.1:7400");
  }

  @Test
  void aCoordinatorThatHasJustStartedLeavesAnEndingPageToThoseThatPostedIt() {
    pages = List.of(page(Map.of()).moved(Page.Phase.CLOSING, second * 1_000_000L));

    assertThat(post(Fate.TAKEN)).isEmpty();
  }

  @Test
  void aPageThatIsClosingIsPostedOnlyToRenewIt() {
    post(Fate.TAKEN);
    end("am");
    post(Fate.TAKEN);
    ends = List.of();
    pages = List.of(page(Map.of()));
    post(Fate.TAKEN);

    pages = List.of(page(Map.of()).moved(Page.Phase.CLOSING, second * 1_000_000L));
    result = Snapshots.result(AlertDecision.UNKNOWN, List.of(), "b");
    second += 14;
    assertThat(post(Fate.TAKEN)).isEmpty();
    second++;
    assertThat(post(Fate.TAKEN)).hasSize(1);
  }

  @Test
  void aPageThatStaysClosingIsPostedByACoordinatorThatHasJustStarted() {
    pages = List.of(page(Map.of()).moved(Page.Phase.CLOSING, second * 1_000_000L));
    post(Fate.TAKEN);
    second += 4;

    assertThat(post(Fate.TAKEN)).hasSize(1);
  }

  @Test
  void afterARestartASecondAlertmanagerGetsAnEndedPageThatOnlyTheFirstHasHad() {
    AlertingOptions both =
        new AlertingOptions(
            List.of(URI.create("http://one"), URI.create("http://two")),
            Map.of(),
            Duration.ofMinutes(1));
    Mirror one = new Mirror("http://one", both, () -> "http://console");
    Mirror two = new Mirror("http://two", both, () -> "http://console");
    end("http://one");
    ends.get(0).receivers().add(one.receiverOfRepeats());
    ends.get(0).posts().put(one.idOfPost(-1), second * 1_000_000L);
    second += 60;
    two.due(snapshot(), true);
    assertThat(two.missedStarts(ends, snapshot())).hasSize(1);

    ends.get(0).posts().put(two.idOfPost(-1), second * 1_000_000L);
    assertThat(two.missedStarts(ends, snapshot())).isEmpty();
  }

  @Test
  void withoutACatalogOnlyNeglectedPagesAreRenewed() {
    AlertmanagerAlert fresh = post(Fate.TAKEN).get(0);
    Instant now = snapshot().now();
    AlertmanagerAlert old = fresh.endingAt(now.plus(Duration.ofHours(1)));
    AlertmanagerAlert watchdog = fresh.endingAt(now.plus(Duration.ofMinutes(4)));
    AlertmanagerAlert foreign = old.under(Map.of("alertname", "Other"));

    assertThat(mirror.neglectedAmong(List.of(fresh, watchdog, foreign), now)).isEmpty();
    assertThat(mirror.neglectedAmong(List.of(old), now)).containsExactly(fresh);
  }

  @Test
  void aPageThatCameAndWentIsStartedBeforeItIsEnded() {
    second = 90;
    pages = List.of();
    post(Fate.TAKEN);
    second = 110;
    end("another");

    assertThat(post(Fate.TAKEN))
        .extracting(alert -> alert.endsAt().isAfter(snapshot().now()))
        .containsExactly(true, false);
  }

  @Test
  void anEndIsRepeatedWhileAStartThatHadNoReplyMayStillArrive() {
    post(Fate.IN_DOUBT);
    end("am");
    for (int wait : List.of(0, 15, 900, 60)) {
      second += wait;
      assertThat(post(Fate.TAKEN)).hasSize(1);
    }
    second += 15;
    assertThat(post(Fate.TAKEN)).isEmpty();
  }

  @Test
  void aPageIsPostedEveryTwoSecondsWhileACopyOfAnEarlierEndMayArrive() {
    post(Fate.TAKEN);
    end("am");
    post(Fate.TAKEN);
    pages = List.of(page(Map.of()));
    ends = List.of();

    for (int wait : List.of(0, 2, 955, 2)) {
      second += wait;
      assertThat(post(Fate.TAKEN)).hasSize(1);
    }
    second += 2;
    assertThat(post(Fate.TAKEN)).isEmpty();
  }

  @Test
  void aPageIsNotEndedBecauseItsAlertIsNoLongerAnsweredHere() {
    post(Fate.TAKEN);
    isAnswered = false;

    assertThat(post(Fate.TAKEN)).isEmpty();
  }

  @Test
  void everyPageGetsItsTurnThoughOnlySomeFitInEachRound() {
    pages = IntStream.range(0, 500).mapToObj(site -> page(Map.of("site", "s" + site))).toList();
    Set<Map<String, String>> received = new HashSet<>();
    for (int round = 0; round < 3; round++) {
      List<AlertmanagerAlert> some = mirror.due(snapshot(), true).subList(0, 200);
      mirror.onPosted(some, Fate.TAKEN, snapshot().now());
      some.forEach(alert -> received.add(alert.labels()));
      second += 20;
    }
    assertThat(received).hasSize(500);
  }

  @Test
  void aServersLabelsNeitherReplaceTheQuerysNorMakeTwoGroupsOneAlert() {
    pages = List.of(page(Map.of("team", "x", "leeway_page", "1")), page(Map.of("team", "y")));

    assertThat(post(Fate.TAKEN))
        .extracting(AlertmanagerAlert::labels)
        .doesNotHaveDuplicates()
        .hasSize(2)
        .allSatisfy(
            labels ->
                assertThat(labels)
                    .containsEntry("team", "ops")
                    .containsKey("exported_team")
                    .doesNotContainKey("leeway_page"));
  }

  @Test
  void beingUnknownIsAnAlertOnlyWhileItHasLastedAndACoordinatorThatIsCutOffBlamesItself() {
    pages = List.of();
    result = Snapshots.result(AlertDecision.UNKNOWN, List.of(), "b");
    assertThat(post(Fate.TAKEN)).isEmpty();
    second += 61;
    assertThat(post(Fate.TAKEN))
        .extracting(alert -> alert.labels().get("alertname"))
        .containsExactly("LeewayAlertUnknown");

    problem = "it is cut off";
    assertThat(post(Fate.TAKEN)).isEmpty();
    second += 61;
    assertThat(post(Fate.TAKEN))
        .extracting(alert -> alert.labels().get("alertname"))
        .containsExactly("LeewayCoordinatorCannotDecide");

    problem = null;
    result = Snapshots.result(FIRING, List.of());
    assertThat(post(Fate.TAKEN))
        .hasSize(2)
        .allMatch(alert -> alert.endsAt().equals(snapshot().now()));
  }

  @Test
  void aCauseThatOthersMayStillSeeIsNotEnded() {
    isShared = true;
    pages = List.of();
    result = Snapshots.result(AlertDecision.UNKNOWN, List.of(), "b");
    post(Fate.TAKEN);
    second += 61;
    assertThat(post(Fate.TAKEN)).hasSize(1);

    result = Snapshots.result(FIRING, List.of());
    assertThat(post(Fate.TAKEN)).isEmpty();
  }

  @Test
  void aRulesPageIsLabelledAsByPrometheusAndKeepsItsNumberWhileItIsUnknown() {
    Metadata metadata =
        Metadata.of(
            Map.of(
                "alertname", "Load", "disk", "{{ $labels.disk }}", "to", "{{ $labels.site }}-ops"),
            Map.of(Metadata.RULE_FILE, "rules.yml", "summary", "{{ $value | printf \"%.2f\" }}"));
    query = new StandingQuery("Hot", query.query(), 3, 0, "", metadata);
    pages =
        List.of(
            page(Map.of("disk", "sda", "cluster", ""))
                .labelled(new TreeMap<>(Map.of("site", "ams"))));
    post(Fate.TAKEN);
    result = Snapshots.result(AlertDecision.UNKNOWN, List.of(), "b");

    AlertmanagerAlert alert = post(Fate.TAKEN).get(0);

    assertThat(alert.labels())
        .isEqualTo(
            Map.of(
                "alertname",
                "Load",
                "disk",
                "sda",
                "site",
                "ams",
                "to",
                "ams-ops",
                "query",
                "Hot",
                "monitor",
                "leeway"));
    assertThat(alert.annotations())
        .containsEntry("summary", "1.50")
        .doesNotContainKey(Metadata.RULE_FILE);
    assertThat(alert.link()).matches("http://console/\\?cluster=\\p{XDigit}+#/queries/Hot");
  }

  @Test
  void aRulesPageAlsoEndsUnderTheLabelsThatItHadBeforeTheUpgrade() {
    Metadata rule = Metadata.of(Map.of("monitor", "own"), Map.of(Metadata.RULE_FILE, "rules.yml"));
    query = new StandingQuery("Hot", query.query(), 3, 0, "", rule);
    end("another");

    assertThat(mirror.endsOf(ends, snapshot()))
        .extracting(end -> end.labels().get("monitor"))
        .containsExactly("own", "leeway");
  }

  @Test
  void anEndUnderFormerLabelsClosesNoOpenPage() {
    Metadata rule =
        Metadata.of(
            Map.of("monitor", "{{ $labels.monitor }}"), Map.of(Metadata.RULE_FILE, "rules.yml"));
    query = new StandingQuery("Hot", query.query(), 3, 0, "", rule);
    pages = List.of(page(Map.of("monitor", "leeway")));
    Page ended = page(Map.of("monitor", "staging")).moved(Page.Phase.GONE, second * 1_000_000L);
    ends = List.of(new PageEnds.End("Hot", rule, ended, new TreeSet<>(), new TreeMap<>()));

    assertThat(mirror.endsOf(ends, snapshot()))
        .extracting(end -> end.labels().get("monitor"))
        .containsExactly("staging");
  }

  @Test
  void aWatchdogLapsesSoonAfterItsSendersAndAnyOtherPageOnlyAfterADay() {
    assertThat(post(Fate.UNSENT).get(0).endsAt())
        .isEqualTo(snapshot().now().plus(Duration.ofDays(1)));
    query = Snapshots.query("vector(1) for 0s", Map.of());
    assertThat(post(Fate.UNSENT).get(0).endsAt())
        .isEqualTo(snapshot().now().plus(Duration.ofMinutes(4)));
  }

  @ParameterizedTest
  @CsvSource({"99, 0", "101, 1"})
  void aPageAlsoEndsUnderTheClusterLabelsThatItBeganWith(long untilS, int copies) {
    clusterLabels =
        List.of(new ClusterLabels(new TreeMap<>(Map.of("monitor", "former")), untilS * 1_000_000));
    end("another");

    assertThat(mirror.endsOf(ends, snapshot()))
        .hasSize(1 + copies)
        .filteredOn(end -> "former".equals(end.labels().get("monitor")))
        .hasSize(copies);
  }

  @Test
  void aPageIsRenewedBeforeItLapsesWhileTheCatalogIsDown() {
    AlertmanagerAlert page = post(Fate.TAKEN).get(0);
    second += 23 * 3_600;
    Instant inADay = snapshot().now().plus(Duration.ofDays(1));

    assertThat(mirror.neglected(snapshot(), Map.of(page.labels(), page.endsAt())))
        .extracting(AlertmanagerAlert::endsAt)
        .containsExactly(inADay);
    assertThat(mirror.neglected(snapshot(), Map.of(page.labels(), inADay)))
        .as("renewed by others")
        .isEmpty();
    assertThat(mirror.neglected(snapshot(), Map.of())).as("ended by others").isEmpty();
  }

  @Test
  void noEndIsSentUnderTheLabelsOfAnOpenPage() {
    post(Fate.TAKEN);
    end("am");
    pages = List.of(page(Map.of()));

    for (int wait : List.of(1, 15, 15)) {
      second += wait;
      assertThat(post(Fate.TAKEN)).allMatch(alert -> alert.endsAt().isAfter(snapshot().now()));
      assertThat(mirror.endsToRepeat(snapshot())).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSED", "IN_DOUBT"})
  void aPageWhoseStartWasNeverTakenIsStartedBeforeItIsEnded(Fate fate) {
    post(fate);
    second++;
    end("another");
    post(fate);

    assertThat(post(Fate.TAKEN))
        .extracting(alert -> alert.endsAt().isAfter(snapshot().now()))
        .containsExactly(true, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30, 200, 890})
  void anEndReachesAnAlertmanagerWhoseClockIsBehind(int lagS) {
    end("am");
    List<Integer> obeyedAfterS = new ArrayList<>();
    for (int ageS = 0; ageS < 7_200; ageS++, second++) {
      List<PageEnds.End> due = mirror.endsToRepeat(snapshot());
      for (AlertmanagerAlert end : mirror.endsOf(due, snapshot())) {
        ends.get(0).receivers().add(mirror.receiverOfRepeats());
        if (!end.endsAt().isAfter(snapshot().now().minusSeconds(lagS))) {
          obeyedAfterS.add(ageS);
        }
      }
      mirror.onEndsTaken(due, snapshot().now());
    }
    assertThat(obeyedAfterS).hasSizeBetween(1, 7);
    assertThat(obeyedAfterS.get(0)).isLessThanOrEqualTo(2 * lagS + 15);
  }

  @Test
  void aWideAlertWithLongTextsIsPostedInSmallRequests() {
    query =
        Snapshots.query(
            "max(load{instance=~'" + "host|".repeat(1_500) + "a'}) by (site) > 90", Map.of());
    pages = IntStream.range(0, 150).mapToObj(site -> page(Map.of("site", "s" + site))).toList();

    assertThat(Batches.firstOf(mirror.due(snapshot(), true))).hasSizeBetween(1, 21);
  }

  private void end(String deliveredTo) {
    pages = List.of();
    Page ended = page(Map.of()).moved(Page.Phase.GONE, second * 1_000_000L);
    ends =
        List.of(
            new PageEnds.End(
                "Hot",
                query.metadata(),
                ended,
                new TreeSet<>(Set.of(deliveredTo)),
                new TreeMap<>()));
  }

  private List<AlertmanagerAlert> post(Fate fate) {
    AlertSnapshot snapshot = snapshot();
    List<AlertmanagerAlert> alerts = new ArrayList<>(mirror.due(snapshot, true));
    alerts.addAll(mirror.missedStarts(mirror.dueEnds(snapshot), snapshot));
    alerts.addAll(mirror.endsOf(mirror.dueEnds(snapshot), snapshot));
    mirror.onPosted(alerts, fate, snapshot.now());
    return alerts;
  }

  private AlertSnapshot snapshot() {
    return new AlertSnapshot(
        "c1",
        problem,
        true,
        true,
        Instant.ofEpochSecond(second),
        isAnswered ? Map.of("Hot", Snapshots.entry(query, result, pages)) : Map.of(),
        isAnswered ? Set.of() : Set.of("Hot"),
        isShared || !isAnswered,
        Map.of(),
        List.of(),
        ends,
        Roster.EMPTY,
        Set.of(),
        clusterLabels,
        Map.of(),
        firingInRegion,
        mayRegionPageAlone,
        cluster);
  }
}
