package io.leeway.server.alerting;

import static io.leeway.coordinator.answer.AlertState.CLEAR;
import static io.leeway.coordinator.answer.AlertState.FIRING;
import static io.leeway.coordinator.answer.AlertState.UNKNOWN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    assertThat(cluster.page()).isNull();
  }

  @Test
  void theLastBeatOfALongFiringUndoesWhatHadShownItsServerInnocent() {
    ScriptedCluster cluster = clusterOf("max");
    fireLongWhileTheOtherFindsItsServerInnocent(cluster);

    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
    assertThat(beat(cluster, Set.of("z"), false)).isEqualTo(CLEAR);
  }

  @Test
  @ExpectedToFail("Bug 402: an overflow is not dated by each beat at which its groups fire")
  void theSameHoldsWithoutRoomForTheEpisode() {
    ScriptedCluster cluster = clusterOf("max");
    cluster.fillCatalog();
    fireLongWhileTheOtherFindsItsServerInnocent(cluster);

    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
  }

  @Test
  @ExpectedToFail(
      "Bug 402: an episode without its list does not say that one coordinator knew more")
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
  void aFiringThatIsStillHeldWhenItsEndIsKnownIsPaged(String aggregate) {
    ScriptedCluster cluster = clusterOf(aggregate);
    beat(cluster, Set.of(), false);
    cluster.nextBeat();
    Answer firing = cluster.node(0).offer(Set.of(), true);
    cluster.nextBeat();
    Answer clear = cluster.node(0).offer(Set.of(), false);
    cluster.node(1).offer(Set.of(), false);
    cluster.settle();

    cluster.node(0).give(firing);
    cluster.settle();
    cluster.node(0).send();
    assertThat(cluster.page()).isNotNull();

    cluster.node(0).give(clear);
    cluster.settle();
    cluster.node(0).send();
    assertThat(cluster.openEpisodes()).isEmpty();
    assertThat(cluster.page()).isNull();
  }

  /**
   * A group's labels take a whole write, so the second group's episode is left out of the first.
   */
  @Test
  void aMarkWhoseListsNeverCameHoldsOnlyItsOwnSitesUntilEachIsHeardInFull() {
    ScriptedCluster cluster =
        new ScriptedCluster("sum(load) by (site) > 500 tolerate 3 missing", 6);
    cluster.nextBeat();
    cluster.node(0).answer(sites(Set.of("z"), Set.of("z"), true));
    tellAndCrash(cluster);
    assertThat(cluster.openEpisodes()).hasSize(1);

    assertThat(beatOfSites(cluster, Set.of("b", "z"), Set.of("b", "z")))
        .containsExactly(UNKNOWN, UNKNOWN, CLEAR);
    assertThat(beatOfSites(cluster, Set.of(), Set.of("z"))).containsExactly(CLEAR, UNKNOWN, CLEAR);
    assertThat(beatOfSites(cluster, Set.of("z"), Set.of())).containsOnly(CLEAR);
    assertThat(beatOfSites(cluster, Set.of("z"), Set.of("z"))).containsOnly(CLEAR);
  }

  @Test
  @ExpectedToFail("Bug 1203: a mark whose lists never came excuses nobody")
  void aServerThatWasDeadBeforeAMarkedFiringHoldsNothingUp() {
    ScriptedCluster cluster =
        new ScriptedCluster("sum(load) by (site) > 500 tolerate 3 missing", 6);
    cluster.nextBeat();
    cluster.node(0).answer(sites(Set.of("z"), Set.of("z"), true));
    tellAndCrash(cluster);

    assertThat(beatOfSites(cluster, Set.of("z"), Set.of("z"))).containsOnly(CLEAR);
  }

  @Test
  void aCoordinatorThatSawTheFiringTooLiftsTheMarkOfOneThatHasStopped() {
    ScriptedCluster cluster = markedByACoordinatorThatHasStopped(Set.of("z"));

    assertThat(beatOfSites(cluster, Set.of("b", "z"), Set.of("b", "z")))
        .containsExactly(UNKNOWN, UNKNOWN, CLEAR);
    assertThat(beatOfSites(cluster, Set.of("z"), Set.of("z"))).containsOnly(CLEAR);
  }

  @Test
  @ExpectedToFail("Bug 402: a mark does not say whom its writer had heard")
  void itWaitsForAServerThatOnlyTheWriterHadHeard() {
    ScriptedCluster cluster = markedByACoordinatorThatHasStopped(Set.of("b", "z"));

    assertThat(beatOfSites(cluster, Set.of("b", "z"), Set.of("b", "z")))
        .containsExactly(UNKNOWN, UNKNOWN, CLEAR);
  }

  /** Both sites fire at the other coordinator too, which lacks these servers. */
  private static ScriptedCluster markedByACoordinatorThatHasStopped(Set<String> missing) {
    ScriptedCluster cluster =
        new ScriptedCluster("sum(load) by (site) > 500 tolerate 3 missing", 6);
    cluster.nextBeat();
    cluster.node(0).answer(sites(Set.of("z"), Set.of("z"), true));
    tellAndCrash(cluster);
    cluster.node(1).answer(sites(missing, missing, true));
    cluster.settle();
    return cluster;
  }

  @Test
  void aMarkIsLiftedOnceItsListsHaveCome() {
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
      assertThat(cluster.node(0).answer(missing, true)).isEqualTo(FIRING);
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

  /** No answer waits for more than the write that is under way and two of its own. */
  private static void tellAndCrash(ScriptedCluster cluster) {
    for (int write = 0; write < 3 && cluster.node(0).holdsBackItsAnswer(); write++) {
      cluster.node(0).commit();
    }
    assertThat(cluster.node(0).holdsBackItsAnswer()).isFalse();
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
        new Heard(Map.of("site", "a".repeat(40_000)), ofFirst, holds),
        new Heard(Map.of("site", "b".repeat(40_000)), ofSecond, holds),
        new Heard(Map.of("site", "c"), Set.of("y"), false));
  }
}
