package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A beat's own waits, when each coordinator is equally far from every relay, peer and catalog. */
class LongLinksTest {
  private static final long MS = 1_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 150, 340})
  void aDigestThatIsOnlyLateCostsNoAnswer(int roundTripMs) {
    ScenarioCluster scene = farApart(roundTripMs);
    scene.runPastBeat(BEAT_US - 10 * MS);

    List<RelayHost> relays = scene.world.relaysOf("a");
    Runnable lift =
        scene
            .world
            .network()
            .impair(
                (from, to) -> relays.contains(from) && to instanceof CoordinatorHost,
                Conditions.delayed(400 * MS, 0));
    List<Told> told = new ArrayList<>(scene.run(300 * MS));
    lift.run();
    told.addAll(scene.run(BEAT_US));

    assertAllBounded(told);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150, 340})
  void theNewsOfADarkZoneReachesFarClientsInTime(int roundTripMs) {
    ScenarioCluster scene = farApart(roundTripMs);
    scene.runPastBeat((roundTripMs / 2 + 60) * MS);
    long cutAtUs = scene.nowUs();

    List<RelayHost> relays = scene.world.relaysOf("a");
    scene.world.network().impair((from, to) -> relays.contains(from), Conditions.CUT);

    long latestUs = cutAtUs + 2_900 * MS - roundTripMs * MS / 2;
    assertThat(scene.run(latestUs - cutAtUs))
        .filteredOn(told -> isOf(told, "all") && !isBounded(told))
        .extracting(Told::by)
        .containsAll(scene.world.coordinators());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void aTighterBoundIsMetByProbesWithNoWidenedAnswer(int slowerCatalogMs) {
    ScenarioCluster scene = farApart(340);
    scene.world.log().impair((host, way) -> true, Conditions.delayed(slowerCatalogMs * MS / 2, 0));
    List.of("a", "b", "c", "d").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    scene.put("all", "sum(load) within 20%");
    scene.run(10 * BEAT_US);
    scene.runPastBeat(BEAT_US - 500 * MS);

    // Too late for a new plan to reach the relays.
    scene.put("all", "sum(load) within 0.1%");

    assertThat(scene.run(3 * BEAT_US)).isNotEmpty().allMatch(LongLinksTest::isBounded);
  }

  /**
   * The cut-off meets the tighter bound, and the catalog's confirmation leaves no time to probe.
   */
  @Test
  void aRankingWhoseLeaderAloneIsTooWideIsProbedInTime() {
    ScenarioCluster scene = farApart(340);
    scene.world.log().impair((host, way) -> true, Conditions.delayed(200 * MS, 0));
    scene.startRun("a3", "a", 1, 900);
    scene.startRun("a4", "a", 1, 10);
    scene.put("top", "topk(2, load{run=\"r1\"}) within 5%");
    scene.run(10 * BEAT_US);
    scene.runPastBeat(BEAT_US - 500 * MS);

    scene.put("top", "topk(2, load{run=\"r1\"}) within 0.5");

    assertThat(scene.run(3 * BEAT_US))
        .filteredOn(told -> isOf(told, "top"))
        .isNotEmpty()
        .allMatch(LongLinksTest::isBounded);
  }

  /** The next in line is another coordinator's, and has been left a filter that is open below. */
  @ParameterizedTest
  @ValueSource(strings = {"max(load{run=\"r1\"})", "topk(1, load{run=\"r1\"})"})
  void aLeaderThatFallsBehindIsReplacedInTime(String expression) {
    ScenarioCluster scene = farApart(380);
    List.of("all", "a", "b", "c", "d").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    scene.startRun("leader", "a", 1, 900);
    List.of("b", "c", "d").forEach(site -> scene.startRun("next" + site, site, 1, 500));
    scene.put("top", expression + " within 1");
    scene.run(15 * BEAT_US);
    scene.runPastBeat(BEAT_US - 500 * MS);

    scene.set("leader", 100);
    scene.runPastBeat(AnswerTimes.LATEST_DEADLINE_US);

    assertThat(scene.world.coordinators())
        .allSatisfy(host -> assertThat(scene.read(host, "top").status()).isEqualTo(Status.BOUNDED));
  }

  /** A relay that has just taken over cannot know that a source is dead, and waits for it. */
  @Test
  void aProbeDoesNotWaitForAMemberThatWasMissingAtTheLastBeat() {
    ScenarioCluster scene = farApart(300);
    List.of("all", "a").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    scene.startRun("high", "b", 1, 900);
    scene.run(5 * BEAT_US);
    scene.source("a1").kill();

    for (RelayHost relay : scene.world.relaysOf("a")) {
      scene.put("most", "max(load) within 5% tolerate 1 missing");
      scene.run(10 * BEAT_US);
      scene.runPastBeat(BEAT_US - 600 * MS);
      relay.kill();
      scene.put("most", "max(load) within 0.1 tolerate 1 missing");
      scene.runPastBeat(AnswerTimes.LATEST_DEADLINE_US);

      assertThat(scene.world.coordinators())
          .allSatisfy(host -> assertThat(scene.read(host, "most").result().actOn()).isNotNull());
      relay.start();
    }
  }

  /** The median of those that report fits, but the dead member may move it to a neighbour. */
  @Test
  void aQuantileThatADeadMemberMakesTooWideIsProbedInTime() {
    ScenarioCluster scene = farApart(340);
    scene.world.log().impair((host, way) -> true, Conditions.delayed(200 * MS, 0));
    List.of("all", "a").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    List.of(760, 800, 990, 995).forEach(value -> scene.startRun("v" + value, "a", 1, value));
    scene.put("median", "quantile(0.5, load{run=\"r1\"}) within 50");
    scene.run(10 * BEAT_US);

    scene.source("v995").kill();
    scene.runPastBeat(BEAT_US - 10 * MS);

    assertThat(scene.run(3 * BEAT_US))
        .filteredOn(told -> isOf(told, "median"))
        .isNotEmpty()
        .allMatch(told -> told.answer().result().withinBound());
  }

  /** Each neighbour's filter meets the bound, and there is time for only one pass of probes. */
  @Test
  void aQuantileThatADeadMemberSpreadsOverTwoFiltersIsProbedInTime() {
    ScenarioCluster scene = farApart(340);
    scene.world.log().impair((host, way) -> true, Conditions.delayed(200 * MS, 0));
    List.of("all", "a").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    List.of(780, 800, 990, 995).forEach(value -> scene.startRun("v" + value, "a", 1, value));
    scene.put("median", "quantile(0.5, load{run=\"r1\"}) within 50");
    scene.run(10 * BEAT_US);

    scene.source("v995").kill();
    scene.runPastBeat(BEAT_US - 10 * MS);

    assertThat(scene.run(3 * BEAT_US))
        .filteredOn(told -> isOf(told, "median"))
        .isNotEmpty()
        .allMatch(told -> told.answer().result().withinBound());
  }

  /** The new query is too late for a plan, and the catalog's confirmation too late for a probe. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(load{run=\"r1\"}) within 510",
        "quantile(0, load{run=\"r1\"}) > 790 within 500 tolerate 1 missing"
      })
  void whateverAnAnswerWouldBeProbedForIsProbedBeforeTheCatalogIsConfirmed(String query) {
    ScenarioCluster scene = farApart(340);
    scene.world.log().impair((host, way) -> true, Conditions.delayed(200 * MS, 0));
    List.of("all", "a", "b", "c", "d").forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    List.of(800, 900, 995).forEach(value -> scene.startRun("v" + value, "a", 1, value));
    scene.put("q", query.replaceFirst("( > 790)? within \\d+", " within 2000"));
    scene.run(10 * BEAT_US);
    scene.source("v995").kill();
    scene.run(5 * BEAT_US);
    scene.runPastBeat(BEAT_US - 500 * MS);

    scene.put("q", query);
    scene.runPastBeat(AnswerTimes.LATEST_DEADLINE_US);

    long beatUs = Timetable.DEFAULT.beatAtOrBefore(scene.nowUs());
    for (CoordinatorHost host : scene.world.coordinators()) {
      assertThat(scene.read(host, "q").result().withinBound()).isTrue();
    }
    // No evidence counts after the deadline, but a firing is told only once its page is written.
    scene.run(500 * MS);
    for (CoordinatorHost host : scene.world.coordinators()) {
      Answer answer = scene.read(host, "q");
      assertThat(answer.timestampUs()).isEqualTo(beatUs);
      assertThat(answer.result().alert()).isNotEqualTo(AlertState.UNKNOWN);
    }
  }

  @Test
  void aJumpWhileTheClockIsUncertainCostsNoAnswer() {
    ScenarioCluster scene = farApart(150);
    scene.runPastBeat(10 * MS);

    scene.set("a1", 500);

    List<Told> told = scene.run(BEAT_US - 20 * MS);
    assertAllBounded(told);
    assertThat(told)
        .filteredOn(each -> isOf(each, "a"))
        .extracting(Told::by)
        .containsAll(scene.world.coordinators());
  }

  @Test
  void suchAJumpCostsNoAnswerWhileAToleratedMemberIsMissing() {
    ScenarioCluster scene = farApart(150);
    scene.put("tolerant", "sum(load{site='a'}) within 10 tolerate 1 missing");
    scene.scrap("a2");
    scene.run(6 * BEAT_US);
    scene.runPastBeat(10 * MS);

    scene.set("a1", 500);

    assertThat(ScenarioCluster.answersTo("tolerant", scene.run(BEAT_US - 20 * MS)))
        .isNotEmpty()
        .allMatch(answer -> answer.missing() == 1 && answer.mayBeActedOn());
  }

  /** With relays and peers all this far, the retry's partial comes just after the deadline. */
  @Test
  void overTheLongestLinksSuchAJumpIsBoundedBeforeTheNextBeat() {
    ScenarioCluster scene = farApart(340);
    scene.runPastBeat(10 * MS);

    scene.set("a1", 500);

    assertThat(scene.run(1_200 * MS))
        .filteredOn(each -> isOf(each, "a") && isBounded(each))
        .extracting(Told::by)
        .containsAll(scene.world.coordinators());
  }

  @Test
  void aValueThatNeverRestsIsWidenedInTime() {
    ScenarioCluster scene = farApart(150);
    SplittableRandom random = new SplittableRandom(1);
    scene.world.timeline().every(20 * MS, () -> scene.set("a1", random.nextDouble(200, 900)));
    Host watched = scene.world.coordinators().get(0);
    scene.runPastBeat(10 * MS);

    List<Told> told = scene.run(12 * BEAT_US);

    assertThat(told)
        .filteredOn(each -> each.by() == watched && isOf(each, "a"))
        .allMatch(each -> each.answer().status() == Status.WIDENED)
        .allMatch(
            each -> each.atUs() - each.answer().timestampUs() < AnswerTimes.LATEST_DEADLINE_US)
        .hasSize(12);
  }

  @Test
  void anUndecidedAlertDoesNotHoldAnAnswerPastItsDueTime() {
    ScenarioCluster scene = farApart(150);
    scene.put("odd", "sum(load) by (id) / sum(load{site=\"a\"}) by (id) > 1 within 0.5");
    scene.run(3 * BEAT_US);

    long dueUs = new AnswerTimes(160 * MS, 160 * MS, 160 * MS).dueUs() + 10 * MS;
    assertThat(scene.run(3 * BEAT_US))
        .filteredOn(told -> isOf(told, "odd"))
        .isNotEmpty()
        .allMatch(told -> told.atUs() - told.answer().timestampUs() < dueUs);
  }

  @Test
  void anAlertThatOnlyRoundingLeavesUndecidedIsAnsweredAtOnce() {
    ScenarioCluster scene = farApart(0);
    scene.put("level", "sum(load{site=\"a\"}) / sum(load{site=~\"a\"}) < 1 within 0.5");
    scene.run(3 * BEAT_US);

    assertThat(scene.run(3 * BEAT_US))
        .filteredOn(told -> isOf(told, "level"))
        .isNotEmpty()
        .allMatch(told -> told.atUs() - told.answer().timestampUs() < AnswerTimes.LOCAL_DUE_US);
  }

  /** The catalog is 300 ms away, and the beat's confirmation has to be sent again. */
  @Test
  void aFirstLossWaitsForADistantCatalogUntilThatIsOverdue() {
    ScenarioCluster scene =
        new ScenarioCluster(
            world -> world.log().impair((host, way) -> true, Conditions.delayed(150 * MS, 0)));
    scene.source("a2").kill();
    scene.world.log().impair((host, way) -> true, Conditions.delayed(200 * MS, 0));

    assertThat(scene.run(BEAT_US))
        .filteredOn(told -> isOf(told, "all"))
        .extracting(told -> told.answer().reason())
        .containsOnly(Reason.SOURCE_SILENT);
  }

  @Test
  void aChangeOfTheRosterMakesNobodyMissingButTheNewcomer() {
    ScenarioCluster scene = farApart(340);

    for (long afterBeatUs = 0; afterBeatUs < BEAT_US; afterBeatUs += 200 * MS) {
      assertAllBounded(scene.runPastBeat(afterBeatUs));
      String id = "new" + afterBeatUs;
      scene.startRun(id, "a", 1);
      assertThat(scene.run(2 * BEAT_US))
          .filteredOn(told -> !isBounded(told))
          .allMatch(told -> isOf(told, "a") || isOf(told, "all"))
          .allMatch(told -> told.answer().reason() == Reason.NOT_ENROLLED)
          .allMatch(told -> told.answer().missingSources().equals(List.of(id)));
    }
    assertThat(scene.catalog().rosters().latest().sources()).isEqualTo(17);
  }

  @Test
  void aFreshReadIsAnswered() {
    ScenarioCluster scene = farApart(340);
    CoordinatorHost asked = scene.world.coordinators().get(0);
    scene.runPastBeat(200 * MS);

    long instantUs = asked.coordinatorApi().refresh("all").orElseThrow();

    assertThat(scene.run(BEAT_US))
        .anyMatch(
            told ->
                told.by() == asked && told.answer().timestampUs() == instantUs && isBounded(told));
  }

  /** The owner polls twice, and the digest for the first poll says nothing of the second source. */
  @Test
  void twoFreshReadsForOneInstantNameNoHealthySourceAsSilent() {
    ScenarioCluster scene = farApart(340);
    scene.startRun("a3", "a", 1);
    scene.startRun("a4", "a", 2);
    scene.put("first", "sum(load{run=\"r1\"}) within 10");
    scene.put("second", "sum(load{run=\"r2\"}) within 10");
    scene.run(6 * BEAT_US);
    CoordinatorHost owner = scene.ownerOf("a");
    CoordinatorHost asked =
        scene.world.coordinators().stream().filter(host -> host != owner).findAny().orElseThrow();
    scene.runPastBeat(4 * AnswerTimes.FRESH_GRID_US);

    long instantUs = asked.coordinatorApi().refresh("first").orElseThrow();
    scene.run(AnswerTimes.FRESH_GRID_US / 2);
    assertThat(asked.coordinatorApi().refresh("second")).hasValue(instantUs);

    assertThat(scene.run(BEAT_US))
        .filteredOn(told -> told.answer().timestampUs() == instantUs)
        .anyMatch(told -> isOf(told, "second"))
        .allMatch(told -> isBounded(told));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 60})
  void aFrequentQueryIsAnsweredBetweenBeats(int leaseSeconds) {
    ScenarioCluster scene = farApart(340);
    Timetable timetable = new Timetable(leaseSeconds * SECOND_US);
    scene.submit(new Command.Configure(new Settings(timetable, 0)));
    scene.put("often", "sum(load) within 10% every 300ms");
    scene.run(3 * timetable.beatUs() + 5 * SECOND_US);
    Host watched = scene.world.coordinators().get(0);

    assertThat(scene.run(60 * SECOND_US))
        .filteredOn(told -> told.by() == watched && isOf(told, "often") && isBounded(told))
        .hasSizeGreaterThan(200);
  }

  @Test
  void aRelayThatTakesOverBetweenBeatsCostsNoAnswer() {
    ScenarioCluster scene = farApart(340);

    for (RelayHost relay : scene.world.relaysOf("a")) {
      scene.runPastBeat(900 * MS);
      relay.kill();
      assertAllBounded(scene.run(3 * BEAT_US));
      relay.start();
      assertAllBounded(scene.run(3 * BEAT_US));
    }
  }

  private static ScenarioCluster farApart(int roundTripMs) {
    Conditions oneWay = Conditions.delayed(roundTripMs * MS / 2, 0);
    ScenarioCluster scene =
        new ScenarioCluster(
            world -> {
              world
                  .network()
                  .impair(
                      (from, to) ->
                          from instanceof CoordinatorHost || to instanceof CoordinatorHost,
                      oneWay);
              world.log().impair((host, way) -> true, oneWay);
            });
    scene.run(10 * BEAT_US);
    return scene;
  }

  private static void assertAllBounded(List<Told> told) {
    assertThat(told).allMatch(LongLinksTest::isBounded);
  }

  private static boolean isOf(Told told, String query) {
    return told.answer().query().equals(query);
  }

  private static boolean isBounded(Told told) {
    return told.answer().status() == Status.BOUNDED;
  }
}
