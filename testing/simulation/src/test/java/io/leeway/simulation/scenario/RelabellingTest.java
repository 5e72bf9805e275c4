package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.membership.Pins;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Agents with one id and different labels come and go. The query "r1" selects the first run. */
class RelabellingTest {
  private static final String ID = "a3";

  private final ScenarioCluster scene = new ScenarioCluster();
  private final Host standby = scene.world.relaysOf("a").get(0);
  private final Host active = scene.world.relaysOf("a").get(1);
  private final SourceHost first = scene.startRun(ID, "a", 1);

  @BeforeEach
  void putAQueryForEachRun() {
    for (String run : List.of("r1", "r2", "r3")) {
      scene.put(run, "sum(load{run=\"" + run + "\"}) within 1");
    }
    scene.run(10 * BEAT_US);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRelayThatReturnsUndoesNoRelabelling(boolean isSilent) {
    Runnable mend = cut(active, other -> true);
    scene.run(5 * BEAT_US);
    first.kill();
    SourceHost second = scene.startRun(ID, "a", 2);
    scene.run(5 * BEAT_US);
    if (isSilent) {
      second.kill();
    }

    standby.kill();
    mend.run();

    List<Told> told = scene.run(10 * BEAT_US);
    assertThat(answersTo("r1", told)).extracting(Answer::members).containsOnly(0);
    assertThat(last("r2").members()).isOne();
    assertThat(last("r2").missing()).isEqualTo(isSilent ? 1 : 0);
  }

  @Test
  void aRelayThatReturnsAppliesForNoLabelsThatWereChangedBack() {
    Runnable mend = cut(active, other -> other instanceof CoordinatorHost);
    scene.run(5 * BEAT_US);
    first.kill();
    SourceHost second = scene.startRun(ID, "a", 2);
    cut(standby, other -> other == second);
    scene.run(BEAT_US);
    second.kill();
    SourceHost third = scene.startRun(ID, "a", 1);
    cut(active, other -> other == third);
    scene.run(3 * BEAT_US);
    third.kill();

    standby.kill();
    mend.run();
    scene.run(10 * BEAT_US);

    assertThat(last("r1").members()).isOne();
    assertMissingFrom(scene.run(10 * BEAT_US), "r1", "r2");

    scene.startRun(ID, "a", 1);
    scene.run(10 * BEAT_US);
    assertBoundedOverOne("r1");
    assertThat(last("all").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void aRelayThatReturnsAsTheStandbyTellsOfARelabellingThatOnlyItHeard() {
    Runnable mend = cut(active, other -> other instanceof CoordinatorHost);
    first.kill();
    SourceHost second = scene.startRun(ID, "a", 2);
    cut(standby, other -> other == second);
    scene.run(BEAT_US / 2);
    second.kill();
    scene.run(5 * BEAT_US);

    mend.run();
    scene.run(5 * BEAT_US);

    assertMissingFrom(scene.run(10 * BEAT_US), "r1", "r2");
    scene.startRun(ID, "a", 2);
    scene.run(5 * BEAT_US);
    assertBoundedOverOne("r2");
    assertThat(last("all").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void aRelayThatReturnsRetiresNoServerThatHasComeBack() {
    Runnable mend = cut(active, other -> other instanceof CoordinatorHost);
    Runnable rejoin = cut(standby, other -> other == first);
    scene.run(5 * BEAT_US);
    first.source().leave();
    scene.run(2 * BEAT_US);
    first.kill();
    Runnable unhide = cut(active, other -> other instanceof SourceHost);
    scene.startRun(ID, "a", 1);
    scene.run(5 * BEAT_US);

    standby.kill();
    List.of(mend, rejoin, unhide).forEach(Runnable::run);

    for (int beat = 0; beat < 20; beat++) {
      scene.run(BEAT_US / 2);
      assertThat(scene.catalog().rosters().isEnrolled(ID)).isTrue();
    }
    assertBoundedOverOne("r1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAgentThatRestartsDuringAFailoverFindsTheRelayThatTookOver(boolean isHelloLost) {
    cut(active, other -> other instanceof CoordinatorHost);
    first.kill();
    SourceHost second = scene.startRun(ID, "a", 2);
    Runnable mend = cut(standby, other -> isHelloLost && other == second);
    scene.run(BEAT_US / 2);
    mend.run();

    scene.run((isHelloLost ? 7 : 4) * BEAT_US);

    assertBoundedOverOne("r2");
    assertThat(last("all").status()).isEqualTo(Status.BOUNDED);
  }

  /** The standby tells of the new run while the catalog has yet to confirm its relabelling. */
  @Test
  void aServerThatIsRelabelledThroughASlowCatalogIsNotItsOwnTwin() {
    scene.runPastBeat(BEAT_US / 6);
    Runnable quicken =
        scene
            .world
            .log()
            .impair((host, way) -> way == Way.READING, Conditions.delayed(BEAT_US * 3 / 4, 0));
    first.kill();
    SourceHost second = scene.startRun(ID, "a", 2);
    Runnable mend =
        scene.world.network().impair((from, to) -> from == active && to == second, Conditions.CUT);
    scene.run(BEAT_US * 3 / 4);
    mend.run();
    quicken.run();
    scene.run(BEAT_US);

    assertThat(scene.catalog().rosters().latest().sources()).isEqualTo(9);
    scene.run(2 * BEAT_US);
    assertBoundedOverOne("r2");
  }

  @Test
  void aServerThatIsRelabelledDuringAnOutageSoonCountsOnce() {
    scene.world.coordinators().forEach(Host::kill);
    first.kill();
    scene.startRun(ID, "a", 2);
    scene.run(3 * BEAT_US);
    List<Boolean> isCountedTwice = new ArrayList<>();
    scene
        .catalogHistory()
        .follow(
            command -> {
              RosterHistory rosters = scene.catalog().rosters();
              if (requireNonNull(rosters.member(ID)).label("run").equals("r2")) {
                isCountedTwice.add(rosters.latest().sources() > 9);
              }
            });

    scene.world.coordinators().forEach(Host::start);

    scene.run(6 * BEAT_US);
    assertThat(isCountedTwice).containsOnly(false);
    assertBoundedOverOne("r2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twinsAreMissingUnderBothTheirLabelsUntilOneStops(int survivor) {
    SourceHost second = scene.startRun(ID, "a", 2);
    scene.run(2 * BEAT_US);

    assertMissingFrom(scene.run(10 * BEAT_US), "r1", "r2");

    (survivor == 1 ? second : first).kill();
    scene.run(8 * BEAT_US);
    assertBoundedOverOne("r" + survivor);
    assertThat(last("all").status()).isEqualTo(Status.BOUNDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRelabellingThatArrivesLateIsTakenBack(boolean isRelayReplaced) {
    Runnable release =
        scene
            .world
            .log()
            .impair((host, way) -> way == Way.WRITING, Conditions.delayed(10 * BEAT_US, 0));
    first.kill();
    SourceHost second = scene.startRun(ID, "a", 2);
    scene.run(BEAT_US / 4);
    second.kill();
    SourceHost third = scene.startRun(ID, "a", 1);
    scene.run(2 * BEAT_US);
    third.kill();
    release.run();
    scene.run(BEAT_US);
    if (isRelayReplaced) {
      Runnable mend = cut(active, other -> other instanceof SourceHost);
      scene.run(5 * BEAT_US);
      mend.run();
    }

    assertMissingFrom(scene.run(15 * BEAT_US), "r1");

    scene.startRun(ID, "a", 1);
    scene.run(8 * BEAT_US);
    assertBoundedOverOne("r1");
    assertThat(last("all").status()).isEqualTo(Status.BOUNDED);
  }

  /** A twin that is not contacted finds the other relay only when it misses an answer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twinsStayMissingUnderBothTheirLabelsThroughAFailover(boolean isOtherStopped) {
    SourceHost second = scene.startRun(ID, "a", 2);
    scene.run(10 * BEAT_US);

    active.kill();

    assertMissingFrom(scene.run(20 * BEAT_US), "r1", "r2");
    (isOtherStopped ? second : first).kill();
    scene.run(8 * BEAT_US);
    assertBoundedOverOne(isOtherStopped ? "r1" : "r2");
  }

  @Test
  void aServerStaysAMemberWhenItsTwinIsTakenForARestart() {
    scene.startRun("a4", "a", 1);
    scene.run(5 * BEAT_US);

    assertNoMemberIsLostToATwin(2);
  }

  @Test
  void soDoesOneThatIsItsQuerysOnlyMemberInTheZone() {
    assertNoMemberIsLostToATwin(1);
  }

  /** The twin comes so early that its relabelling counts from the next beat. */
  private void assertNoMemberIsLostToATwin(int members) {
    scene.runPastBeat(BEAT_US / 8);

    scene.startRun(ID, "a", 2);

    assertThat(answersTo("r1", scene.run(5 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.UNAVAILABLE || answer.members() == members);
    assertMissingFrom(scene.run(2 * BEAT_US), "r1", "r2");
  }

  @Test
  void twinsThatAreCutOffStayMissingUnderBothTheirLabels() {
    SourceHost second = scene.startRun(ID, "a", 2);
    scene.run(5 * BEAT_US);

    first.kill();
    second.kill();

    assertMissingFrom(scene.run(10 * BEAT_US), "r1", "r2");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void manyTwinsAreMissingUnderAllTheirLabelsUntilOneIsLeft(int twins) {
    List<SourceHost> others = startTwins(twins);

    assertMissingFrom(scene.run(10 * BEAT_US), queriesOfRuns(twins));

    others.forEach(Host::kill);
    scene.run(8 * BEAT_US);
    assertBoundedOverOne("r1");
    assertThat(last("all").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void maintenanceCoversAServerWhoseNewLabelsAreRefused() {
    scene.submit(new FleetChange.StartMaintenance("w", List.of(ID), null, 100 * BEAT_US, ""));
    scene.submit(
        new FleetChange.PinZone("a", new Pins(new TreeMap<>(Map.of("run", List.of("r1"))))));
    scene.run(3 * BEAT_US);

    first.kill();
    SourceHost refused = scene.startRun(ID, "a", 2);

    assertThat(answersTo("all", scene.run(8 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 8);
    assertThat(refused.source().isReady()).isFalse();
    scene.submit(new FleetChange.EndMaintenance("w", ""));
    scene.run(3 * BEAT_US);
    assertThat(last("all").missingSources()).containsExactly(ID);
  }

  @Test
  void tenTwinsAreMissingUnderAllTheirLabels() {
    startTwins(10);

    assertMissingFrom(scene.run(10 * BEAT_US), queriesOfRuns(10));
  }

  /** Starts more runs beside the first, each with a query, and returns them. */
  private List<SourceHost> startTwins(int total) {
    IntStream.rangeClosed(4, total)
        .forEach(run -> scene.put("r" + run, "sum(load{run=\"r" + run + "\"}) within 1"));
    List<SourceHost> others =
        IntStream.rangeClosed(2, total).mapToObj(run -> scene.startRun(ID, "a", run)).toList();
    scene.run(5 * BEAT_US);
    return others;
  }

  private static String[] queriesOfRuns(int runs) {
    return IntStream.rangeClosed(1, runs).mapToObj(run -> "r" + run).toArray(String[]::new);
  }

  /** Cuts a relay off from the hosts that pass the test. */
  private Runnable cut(Host relay, Predicate<Host> isCut) {
    return scene
        .world
        .network()
        .impair(
            (from, to) -> (from == relay && isCut.test(to)) || (to == relay && isCut.test(from)),
            Conditions.CUT);
  }

  private Answer last(String query) {
    return scene.read(scene.world.coordinators().get(0), query);
  }

  private void assertBoundedOverOne(String query) {
    assertThat(answersTo(query, scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 1);
  }

  private static void assertMissingFrom(List<Told> told, String... queries) {
    for (String query : queries) {
      assertThat(answersTo(query, told)).isNotEmpty().allMatch(answer -> answer.missing() > 0);
    }
  }
}
