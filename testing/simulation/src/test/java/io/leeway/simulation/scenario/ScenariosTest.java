package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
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
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What random trials cannot ask for: that one fault, on its own, costs no more than it must. */
class ScenariosTest {
  private static final long TEN_MINUTES_US = 600 * SECOND_US;

  private static final Conditions FAR = Conditions.delayed(40_000, 0);

  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aCutSourceIsNamedInTimeAndCostsOtherQueriesNothing() {
    Host cut = scene.source("a1");
    long lastHeardUs = Timetable.DEFAULT.beatAtOrBefore(scene.nowUs());
    scene.world.network().impair((from, to) -> from == cut || to == cut, Conditions.CUT);

    List<Told> told = scene.run(3 * BEAT_US);

    assertThat(told)
        .filteredOn(one -> isOf(one, "b", "c", "d"))
        .hasSize(27)
        .allMatch(this::isBounded);
    assertThat(told)
        .filteredOn(one -> isOf(one, "a", "all"))
        .hasSize(18)
        .allMatch(one -> one.answer().missingSources().equals(List.of("a1")))
        .allMatch(one -> one.answer().reported() != null)
        .anyMatch(one -> one.atUs() < lastHeardUs + 3 * SECOND_US);
  }

  @Test
  void aSourceThatDiedBeforeEveryProcessRestartedIsMissingUntilItIsRetired() {
    scene.source("a1").kill();
    scene.run(2 * BEAT_US);
    List<Host> cluster = new ArrayList<>(scene.world.coordinators());
    cluster.addAll(scene.world.relays());
    cluster.forEach(Host::kill);
    cluster.forEach(Host::start);
    scene.run(5 * BEAT_US);

    assertThat(scene.run(BEAT_US))
        .filteredOn(one -> isOf(one, "all"))
        .hasSize(3)
        .allMatch(one -> one.answer().missingSources().equals(List.of("a1")));

    scene.submit(new Command.Retire(List.of("a1")));
    scene.run(BEAT_US);
    assertAllBounded(scene.run(BEAT_US));
  }

  @Test
  void aRetiredSourceThatIsAliveIsEnrolledAgain() {
    scene.submit(new Command.Retire(List.of("a1")));

    assertThat(scene.run(5 * BEAT_US))
        .filteredOn(one -> isOf(one, "all"))
        .allMatch(one -> one.answer().members() == 8)
        .extracting(one -> one.answer().reason())
        .contains(Reason.NOT_ENROLLED)
        .last()
        .isNull();
  }

  @Test
  void onlyTheSilentAreRetiredAutomatically() {
    scene.submit(new Command.Configure(new Settings(Timetable.DEFAULT, 4 * SECOND_US)));
    scene.source("a1").kill();
    scene.addTwin("b1");
    scene.run(6 * BEAT_US);

    List<Told> told = scene.run(6 * BEAT_US);
    assertAllMiss("b1", told);
    assertThat(told).filteredOn(one -> isOf(one, "a")).allMatch(this::isBounded);
  }

  @Test
  void anIdThatIsRetiredWhileItHasTwinsIsEnrolledAgain() {
    scene.addTwin("b1");
    scene.run(2 * BEAT_US);
    scene.submit(new Command.Retire(List.of("b1")));
    scene.run(4 * BEAT_US);

    assertAllMiss("b1", scene.run(2 * BEAT_US));
  }

  @Test
  void coordinatorsAreAddedAndDrainedWithNoWidenedAnswer() {
    CoordinatorHost drained = scene.ownerOf("a");
    CoordinatorHost added = scene.addCoordinator();
    assertAllBounded(scene.run(3 * BEAT_US).stream().filter(one -> one.by() != added).toList());

    scene.submit(new Command.Drain(drained.config().id(), true));

    assertAllBounded(scene.run(3 * BEAT_US));
    assertThat(scene.ownerOf("a")).isNotSameAs(drained);
    assertThat(added.isHealthy()).isTrue();
  }

  @Test
  void aKilledCoordinatorsSitesMoveAndAreRebalancedOnItsReturn() {
    CoordinatorHost owner = scene.ownerOf("a");
    owner.kill();
    scene.run(BEAT_US);
    assertAllBounded(scene.run(BEAT_US));

    owner.start();
    scene.run(3 * BEAT_US);

    assertThat(Stream.of("a", "b", "c", "d").map(scene::ownerOf)).contains(owner);
    assertAllBounded(scene.run(BEAT_US));
  }

  @Test
  void aFailoverThatEndsAfterTheDeadlineOnlyDelaysAnswers() {
    scene.runPastBeat(BEAT_US - 10_000);
    scene.ownerOf("a").pause();

    assertAllBounded(scene.run(2 * BEAT_US));
  }

  @Test
  void aCoordinatorThatIsLateForTheDeadlineOnlyDelaysAnswers() {
    CoordinatorHost late = scene.ownerOf("a");
    scene.runPastBeat(BEAT_US - 10_000);
    Runnable wake = late.pause();
    List<Told> told = new ArrayList<>(scene.run(AnswerTimes.LOCAL_DUE_US + 20_000));
    wake.run();
    told.addAll(scene.run(BEAT_US));

    assertAllBounded(told);
  }

  @Test
  void aCoordinatorWithNoRelaysLeftDoesNotDelayTheNews() {
    CoordinatorHost owner = scene.ownerOf("a");
    Stream.of("a", "b", "c", "d")
        .filter(site -> scene.ownerOf(site) == owner)
        .forEach(site -> scene.world.relaysOf(site).forEach(Host::kill));

    assertThat(scene.runPastBeat(AnswerTimes.LOCAL_DUE_US + 50_000))
        .anyMatch(one -> isOf(one, "a") && !isBounded(one));
  }

  @Test
  void aFailoverDoesNotDelayTheNewsOfASilentSourceElsewhere() {
    String elsewhere =
        Stream.of("b", "c", "d")
            .filter(site -> scene.ownerOf(site) != scene.ownerOf("a"))
            .findFirst()
            .orElseThrow();
    scene.runPastBeat(BEAT_US - 10_000);
    scene.ownerOf("a").pause();
    scene.source(elsewhere + "1").kill();

    assertThat(scene.run(AnswerTimes.LOCAL_DUE_US + 50_000))
        .anyMatch(one -> isOf(one, "all") && !isBounded(one));
  }

  @Test
  void coordinatorsThatAreAllHeldUpDoNotEvictTheSlowest() {
    CoordinatorHost slowest = scene.ownerOf("a");
    Runnable wakeSlowest = slowest.pause();
    List<Runnable> wakeOthers =
        scene.world.coordinators().stream().filter(one -> one != slowest).map(Host::pause).toList();
    scene.run(SECOND_US);
    wakeOthers.forEach(Runnable::run);

    scene.run(SECOND_US / 2);

    assertThat(scene.ownerOf("a")).isSameAs(slowest);
    wakeSlowest.run();
    scene.run(2 * BEAT_US);
    assertAllBounded(scene.run(BEAT_US));
  }

  @Test
  void aReturningCoordinatorIsGivenSitesUntilItHasItsShare() {
    CoordinatorHost returning = scene.world.coordinators().get(1);
    scene.world.coordinators().get(2).kill();
    returning.kill();
    scene.run(4 * BEAT_US);

    returning.start();
    scene.run(4 * BEAT_US);

    assertThat(Stream.of("a", "b", "c", "d").map(scene::ownerOf))
        .filteredOn(returning::equals)
        .hasSize(2);
  }

  @Test
  void queriesTooManyForOneTurnAreEachAnsweredOnceABeat() {
    scene.world.coordinators().forEach(host -> host.request(api -> api.keepAnswering(Set.of())));
    int queries = 3_500;
    for (int query = 0; query < queries; query++) {
      scene.put("q" + query, "max(load) within " + (1 + query));
      scene.run(1_000);
    }
    scene.run(BEAT_US);
    scene.runPastBeat(SECOND_US);

    List<Told> told = scene.run(BEAT_US);
    assertAllBounded(told);
    assertThat(told).filteredOn(one -> one.answer().query().startsWith("q")).hasSize(3 * queries);
  }

  @Test
  void eitherRelayOfASiteIsEnough() {
    for (RelayHost relay : scene.world.relaysOf("a")) {
      Runnable wake = relay.pause();
      scene.run(2 * BEAT_US);
      assertAllBounded(scene.run(BEAT_US));
      wake.run();
      scene.run(2 * BEAT_US);
    }
  }

  @Test
  void aSiteWhoseRelaysCannotReachItsOwnerMovesAndIsNotSentBack() {
    CoordinatorHost owner = scene.ownerOf("a");
    cutApart(owner, scene.world.relays());
    scene.run(4 * BEAT_US);

    assertAllBounded(scene.run(10 * BEAT_US));
    assertThat(Stream.of("a", "b", "c", "d").map(scene::ownerOf)).doesNotContain(owner);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCoordinatorThatNoRelayCanReachIsNobodysSuccessor(int killed) {
    List<CoordinatorHost> coordinators = scene.world.coordinators();
    cutApart(coordinators.get(0), scene.world.relays());
    scene.run(15 * BEAT_US);

    coordinators.get(killed).kill();
    scene.run(SECOND_US / 10);

    assertThat(Stream.of("a", "b", "c", "d").map(scene::ownerOf))
        .containsOnly(coordinators.get(3 - killed));
    assertAllBounded(scene.run(5 * BEAT_US));
  }

  @Test
  void whileTheOwnerMayOnlyBeBusyASiteIsAdoptedOnlyAfterTwoBeats() {
    // With no query, a cluster expects the rush of an enrolment.
    List.copyOf(scene.catalog().queries().keySet())
        .forEach(id -> scene.submit(new Command.DeleteQuery(id)));
    scene.run(BEAT_US);
    CoordinatorHost owner = scene.ownerOf("a");
    cutApart(owner, scene.world.relaysOf("a"));

    scene.run(2 * BEAT_US);
    assertThat(scene.ownerOf("a")).isSameAs(owner);
    scene.run(2 * BEAT_US);
    assertThat(scene.ownerOf("a")).isNotSameAs(owner);
  }

  @Test
  void aReturningCoordinatorTakesItsShareInSteps() {
    CoordinatorHost returning = scene.world.coordinators().get(1);
    scene.world.coordinators().get(2).kill();
    returning.kill();
    scene.run(4 * BEAT_US);
    returning.start();

    List<Long> shares = new ArrayList<>();
    for (int beat = 0; beat < 4; beat++) {
      scene.run(BEAT_US);
      shares.add(
          Stream.of("a", "b", "c", "d").map(scene::ownerOf).filter(returning::equals).count());
    }

    assertThat(shares).containsSequence(1L, 2L);
  }

  @Test
  void aSiteThatLosesItsOwnerJustAfterABeatIsBoundedAgainBeforeTheSecond() {
    scene.runPastBeat(100_000);
    cutApart(scene.ownerOf("a"), scene.world.relays());

    assertThat(scene.run(2 * BEAT_US - 200_000))
        .filteredOn(one -> isOf(one, "a"))
        .last()
        .matches(this::isBounded);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 300, 500, 700, 900, 1_100, 1_300, 1_500, 1_700})
  void aSiteWithADistantRelayIsAdoptedWithinTwoBeats(long afterBeatMs) {
    List<RelayHost> relays = scene.world.relays();
    // Each site's second relay is nearer to the coordinators, and so is the first to complain.
    List<RelayHost> distant =
        Stream.of("a", "b", "c", "d").map(site -> scene.world.relaysOf(site).get(0)).toList();
    scene
        .world
        .network()
        .impair(
            (from, to) ->
                (distant.contains(from) && to instanceof CoordinatorHost)
                    || (distant.contains(to) && from instanceof CoordinatorHost),
            Conditions.delayed(100_000, 0));
    scene.run(2 * BEAT_US);
    scene.runPastBeat(afterBeatMs * 1_000);
    cutApart(scene.ownerOf("a"), relays);

    assertThat(scene.run(2 * BEAT_US - 200_000))
        .filteredOn(one -> isOf(one, "all"))
        .last()
        .matches(this::isBounded);
  }

  @Test
  void aSiteThatWasCutFromEveryCoordinatorKeepsItsOwner() {
    List<CoordinatorHost> coordinators = scene.world.coordinators();
    List<RelayHost> relays = scene.world.relaysOf("a");
    CoordinatorHost owner = scene.ownerOf("a");
    for (int cut = 0; cut < 5; cut++) {
      Runnable mend =
          scene
              .world
              .network()
              .impair(
                  (from, to) -> relays.contains(from) && coordinators.contains(to), Conditions.CUT);
      scene.run((5 + cut) * BEAT_US);
      mend.run();
      scene.run(5 * BEAT_US);

      assertThat(scene.ownerOf("a")).isSameAs(owner);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSiteStaysWhileOneOfItsRelaysCanReachItsOwner(int cut) {
    CoordinatorHost owner = scene.ownerOf("a");
    cutApart(owner, scene.world.relaysOf("a").subList(cut, cut + 1));
    scene.run(2 * BEAT_US);

    assertAllBounded(scene.run(6 * BEAT_US));
    assertThat(scene.ownerOf("a")).isSameAs(owner);
  }

  @Test
  void nothingIsBoundedWithoutTheCatalogWhileACoordinatorIsDown() {
    scene.world.listAbsentCoordinator();
    Runnable restore = scene.world.log().impair((host, way) -> true, Conditions.CUT);

    assertThat(scene.run(3 * BEAT_US))
        .isNotEmpty()
        .allMatch(one -> one.answer().reason() == Reason.CATALOG_UNCONFIRMED);

    restore.run();
    scene.run(2 * BEAT_US);
    assertAllBounded(scene.run(BEAT_US));
  }

  @Test
  void aCatalogThatConfirmsAfterTheDeadlineOnlyDelaysAnswers() {
    scene.world.log().impair((host, way) -> true, Conditions.delayed(400_000, 0));

    assertAllBounded(scene.run(3 * BEAT_US));
  }

  @Test
  void aSlowCatalogDoesNotDelayTheNewsOfASilentSource() {
    scene.world.log().impair((host, way) -> true, Conditions.delayed(400_000, 0));
    scene.source("a1").kill();
    long deadlineUs = Timetable.DEFAULT.beatAfter(scene.nowUs()) + AnswerTimes.LOCAL_DUE_US;

    assertThat(scene.run(2 * BEAT_US))
        .filteredOn(one -> isOf(one, "a") && !isBounded(one))
        .anyMatch(one -> one.atUs() < deadlineUs + 50_000);
  }

  @Test
  void aCoordinatorThatLosesTheCatalogVouchesForItsZonesUntilTheyMove() {
    scene
        .world
        .network()
        .impair(
            (from, to) -> from instanceof CoordinatorHost || to instanceof CoordinatorHost, FAR);
    scene.run(2 * BEAT_US);
    CoordinatorHost cut = scene.ownerOf("a");
    scene.world.log().impair((host, way) -> host == cut, Conditions.CUT);

    List<Told> told = scene.run(5 * BEAT_US);

    assertAllBounded(told.stream().filter(one -> one.by() != cut).toList());
    assertThat(told).filteredOn(one -> one.by() != cut && isOf(one, "all")).hasSize(10);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void aCoordinatorThatIsCutFromItsPeersEvictsNoneOfThem(boolean unheard, boolean deaf) {
    scene.addCoordinator();
    scene
        .world
        .network()
        .impair(
            (from, to) -> from instanceof CoordinatorHost && to instanceof CoordinatorHost, FAR);
    scene.run(4 * BEAT_US);
    for (CoordinatorHost cut : scene.world.coordinators()) {
      // The others' heartbeats stop at different moments, which differ from cut to cut.
      scene.run(BEAT_US / 7);
      Runnable mend =
          scene
              .world
              .network()
              .impair(
                  (from, to) ->
                      (unheard && from == cut && to instanceof CoordinatorHost)
                          || (deaf && to == cut && from instanceof CoordinatorHost),
                  Conditions.CUT);
      for (int look = 0; look < 100; look++) {
        scene.run(SECOND_US / 25);
        assertThat(scene.world.coordinators())
            .allMatch(
                host -> host == cut || scene.catalog().placement().isActive(host.config().id()));
      }
      mend.run();
      scene.run(5 * BEAT_US);
    }
  }

  @Test
  void aCoordinatorThatStartsWithAWrongClockIsOutvoted() {
    CoordinatorHost wrong = scene.ownerOf("a");
    wrong.kill();
    wrong.clock().stepWall(TEN_MINUTES_US);
    wrong.start();

    assertStandsDown(wrong);
  }

  @Test
  void aCoordinatorWhoseClockStaysSteppedIsOutvotedAfterItsProbation() {
    CoordinatorHost wrong = scene.ownerOf("a");
    wrong.clock().stepWall(-SECOND_US / 5);

    assertStandsDown(wrong);
  }

  private void cutApart(Host one, List<? extends Host> others) {
    scene
        .world
        .network()
        .impair(
            (from, to) ->
                (from == one && others.contains(to)) || (to == one && others.contains(from)),
            Conditions.CUT);
  }

  private void assertStandsDown(CoordinatorHost wrong) {
    assertThat(scene.run(25 * BEAT_US)).noneMatch(one -> one.by() == wrong);
    assertThat(wrong.coordinatorApi().problem()).contains("clock");
    assertAllBounded(scene.run(BEAT_US));
  }

  private void assertAllMiss(String source, List<Told> told) {
    assertThat(told)
        .filteredOn(one -> isOf(one, "all"))
        .isNotEmpty()
        .allMatch(one -> one.answer().missingSources().equals(List.of(source)));
  }

  private void assertAllBounded(List<Told> told) {
    assertThat(told).anyMatch(one -> isOf(one, "all")).allMatch(this::isBounded);
  }

  private boolean isBounded(Told told) {
    return told.answer().status() == Status.BOUNDED;
  }

  private static boolean isOf(Told told, String... queries) {
    return List.of(queries).contains(told.answer().query());
  }
}
