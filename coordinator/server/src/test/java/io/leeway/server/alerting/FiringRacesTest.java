package io.leeway.server.alerting;

import static io.leeway.coordinator.answer.AlertState.CLEAR;
import static io.leeway.coordinator.answer.AlertState.FIRING;
import static io.leeway.coordinator.answer.AlertState.UNKNOWN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.server.alerting.ScriptedCluster.Heard;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first coordinator alone hears b at fault, and crashes as soon as it has told a client. */
class FiringRacesTest {
  private static final List<String> SERVERS = List.of("a", "b", "c", "d");

  @ParameterizedTest
  @ValueSource(strings = {"max", "sum"})
  void anAlertIsUnknownAfterTheCrashOfTheOnlyCoordinatorThatHeardItsServer(String aggregate) {
    ScriptedCluster cluster = clusterOf(aggregate);
    cluster.nextBeat();
    cluster.node(0).answer(Set.of("z"), true);
    tellAndCrash(cluster);

    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
    assertThat(cluster.page()).isNotNull();
    assertThat(beat(cluster, Set.of("z"), false)).isEqualTo(CLEAR);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();
  }

  @Test
  void aLateAnswerThatLacksTheServerAtFaultIsNotClearedByALaterEnd() {
    ScriptedCluster cluster = clusterOf("max");
    beat(cluster, Set.of("z"), true);
    for (int beat = 0; beat < 2; beat++) {
      cluster.nextBeat();
      cluster.node(0).answer(Set.of("z"), false);
      cluster.settle();
    }
    assertThat(cluster.ownRows()).isEmpty();

    assertThat(cluster.node(1).answerLate(1, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
  }

  @Test
  void theLastBeatOfALongFiringUndoesWhatHadShownItsServerInnocent() {
    ScriptedCluster cluster = clusterOf("max");
    fireLongWhileTheOtherFindsItsServerInnocent(cluster);

    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
    assertThat(beat(cluster, Set.of("z"), false)).isEqualTo(CLEAR);
  }

  @Test
  void theSameHoldsWithoutRoomForTheRow() {
    ScriptedCluster cluster = clusterOf("max");
    cluster.fillCatalog();
    fireLongWhileTheOtherFindsItsServerInnocent(cluster);

    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
  }

  @Test
  void aServerThatOneCoordinatorHeardIsAwaitedWithoutRoomForTheList() {
    ScriptedCluster cluster = clusterOf("sum");
    cluster.fillCatalog();
    cluster.deleteFloods(1);
    cluster.nextBeat();
    cluster.node(0).answer(Set.of("z"), true);
    cluster.node(1).answer(Set.of("b", "z"), true);
    tellAndCrash(cluster);

    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"max", "sum"})
  void anEndThatIsOnItsWayDoesNotUndoAFiring(String aggregate) {
    ScriptedCluster cluster = clusterOf(aggregate);
    beat(cluster, Set.of("z"), true);
    cluster.nextBeat();
    cluster.node(1).answer(Set.of("z"), false);
    cluster.nextBeat();
    cluster.node(0).answer(Set.of("z"), true);
    tellAndCrash(cluster);
    cluster.settle();

    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
    assertThat(beat(cluster, Set.of("z"), false)).isEqualTo(CLEAR);
  }

  @ParameterizedTest
  @ValueSource(strings = {"max", "sum"})
  void aFiringThatIsStillUnwrittenWhenItsEndIsKnownIsPaged(String aggregate) {
    ScriptedCluster cluster = clusterOf(aggregate);
    beat(cluster, Set.of(), false);
    cluster.nextBeat();
    cluster.node(0).answer(Set.of(), true);

    beat(cluster, Set.of(), false);
    assertThat(cluster.page()).isNotNull();

    cluster.repeatBeat();
    assertThat(cluster.ownRows()).isEmpty();
    assertThat(cluster.page()).isNull();
  }

  /** A group's labels take a whole write, so the second group's row is left out of the first. */
  @Test
  void onlyTheGroupsWhoseRowsHaveBeenWrittenAreToldToFireAndAwaitTheirServers() {
    ScriptedCluster cluster =
        new ScriptedCluster("sum(load) by (site) > 500 tolerate 3 missing", 6);
    cluster.nextBeat();
    cluster.node(0).answer(sites(Set.of("z"), Set.of("z"), true));
    cluster.node(0).commit();
    assertThat(cluster.node(0).latest().groups())
        .extracting(group -> group.result().alert())
        .containsExactly(FIRING, UNKNOWN, CLEAR);
    cluster.restart(0);

    assertThat(beatOfSites(cluster, Set.of("b", "z"), Set.of("b", "z")))
        .containsExactly(UNKNOWN, CLEAR, CLEAR);
    assertThat(beatOfSites(cluster, Set.of("z"), Set.of("z"))).containsOnly(CLEAR);
  }

  @Test
  void aServerThatWasDeadBeforeAFiringHoldsNothingUp() {
    ScriptedCluster cluster =
        new ScriptedCluster("sum(load) by (site) > 500 tolerate 3 missing", 6);
    cluster.nextBeat();
    cluster.node(0).answer(sites(Set.of("z"), Set.of("z"), true));
    tellAndCrash(cluster);

    assertThat(beatOfSites(cluster, Set.of("z"), Set.of("z"))).containsOnly(CLEAR);
  }

  @Test
  void aCoordinatorThatSawTheFiringTooKeepsTheListsOfOneThatHasStopped() {
    ScriptedCluster cluster = toldByACoordinatorThatHasStopped(Set.of("z"));

    assertThat(beatOfSites(cluster, Set.of("b", "z"), Set.of("b", "z")))
        .containsExactly(UNKNOWN, UNKNOWN, CLEAR);
    assertThat(beatOfSites(cluster, Set.of("z"), Set.of("z"))).containsOnly(CLEAR);
  }

  @Test
  void itWaitsForAServerThatOnlyTheWriterHadHeard() {
    ScriptedCluster cluster = toldByACoordinatorThatHasStopped(Set.of("b", "z"));

    assertThat(beatOfSites(cluster, Set.of("b", "z"), Set.of("b", "z")))
        .containsExactly(UNKNOWN, UNKNOWN, CLEAR);
  }

  /** Both sites fire at the other coordinator too, which lacks these servers. */
  private static ScriptedCluster toldByACoordinatorThatHasStopped(Set<String> missing) {
    ScriptedCluster cluster =
        new ScriptedCluster("sum(load) by (site) > 500 tolerate 3 missing", 6);
    cluster.nextBeat();
    cluster.node(0).answer(sites(Set.of("z"), Set.of("z"), true));
    cluster.node(0).commit();
    cluster.node(0).commit();
    tellAndCrash(cluster);
    cluster.node(1).answer(sites(missing, missing, true));
    cluster.settle();
    return cluster;
  }

  @Test
  void aRestartAfterEveryRowHasBeenWrittenHoldsNothingUp() {
    ScriptedCluster cluster =
        new ScriptedCluster("sum(load) by (site) > 500 tolerate 3 missing", 6);
    cluster.nextBeat();
    cluster.node(0).answer(sites(Set.of("z"), Set.of("z"), true));
    cluster.settle();
    cluster.restart(0);

    assertThat(beatOfSites(cluster, Set.of("z"), Set.of("z"))).containsOnly(CLEAR);
  }

  @ParameterizedTest
  @ValueSource(strings = {"max", "sum"})
  void whateverCameBeforeNoAlertIsClearWhileAServerThatWasHeardIsSilent(String aggregate) {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(131L * seed + 5);
      ScriptedCluster cluster = clusterOf(aggregate);
      for (int beat = 0; beat < 6; beat++) {
        cluster.nextBeat();
        for (int node = 0; node < 2; node++) {
          cluster.node(node).answer(someMissing(random), random.nextInt(3) == 0);
          if (random.nextBoolean()) {
            cluster.node(random.nextInt(2)).commit();
          }
        }
      }
      cluster.nextBeat();
      Set<String> missing = someMissing(random);
      missing.remove("b");
      assertThat(cluster.node(0).answer(missing, true)).isNotEqualTo(CLEAR);
      Set<String> withCulprit = new HashSet<>(missing);
      withCulprit.add("b");
      cluster.node(1).answer(withCulprit, false);
      if (random.nextBoolean()) {
        cluster.node(1).commit();
      }
      tellAndCrash(cluster);

      for (int beat = 0; beat < 3; beat++) {
        assertThat(beat(cluster, Set.of("b", "z"), false)).as("seed %d", seed).isEqualTo(UNKNOWN);
      }
      beat(cluster, Set.of(), false);
      cluster.repeatBeat();
      assertThat(beat(cluster, Set.of("b", "z"), false)).as("seed %d", seed).isEqualTo(CLEAR);
    }
  }

  private static Set<String> someMissing(Random random) {
    Set<String> missing = new TreeSet<>(Set.of("z"));
    SERVERS.stream().filter(server -> random.nextInt(3) == 0).forEach(missing::add);
    return missing;
  }

  private static ScriptedCluster clusterOf(String aggregate) {
    return new ScriptedCluster(aggregate + "(load) > 500 tolerate 5 missing", 8);
  }

  private static void fireLongWhileTheOtherFindsItsServerInnocent(ScriptedCluster cluster) {
    beat(cluster, Set.of("z"), true);
    cluster.nextBeat();
    cluster.node(0).answer(Set.of("z"), true);
    cluster.node(1).answer(Set.of("c", "z"), false);
    cluster.settle();
    cluster.nextBeat();
    cluster.node(0).answer(Set.of("z"), true);
    cluster.node(1).answer(Set.of("b", "z"), false);
    tellAndCrash(cluster);
  }

  /** A firing is told after no more than the write that is under way and two of its own. */
  private static void tellAndCrash(ScriptedCluster cluster) {
    for (int write = 0; write < 3 && cluster.node(0).state() != FIRING; write++) {
      cluster.node(0).commit();
    }
    assertThat(cluster.node(0).state()).isEqualTo(FIRING);
    cluster.restart(0);
  }

  private static AlertState beat(ScriptedCluster cluster, Set<String> missing, boolean holds) {
    cluster.nextBeat();
    cluster.node(0).answer(missing, holds);
    AlertState state = cluster.node(1).answer(missing, holds);
    cluster.settle();
    cluster.node(1).send();
    return state;
  }

  private static List<AlertState> beatOfSites(
      ScriptedCluster cluster, Set<String> ofFirst, Set<String> ofSecond) {
    cluster.nextBeat();
    List<AlertState> states =
        cluster.node(1).answer(sites(ofFirst, ofSecond, false)).groups().stream()
            .map(group -> requireNonNull(group.result().alert()))
            .toList();
    cluster.settle();
    return states;
  }

  /** The third site never fires, and always lacks a server. */
  private static List<Heard> sites(Set<String> ofFirst, Set<String> ofSecond, boolean holds) {
    return List.of(
        new Heard(Map.of("site", "a".repeat(100_000)), ofFirst, holds),
        new Heard(Map.of("site", "b".repeat(100_000)), ofSecond, holds),
        new Heard(Map.of("site", "c"), Set.of("y"), false));
  }
}
