package io.leeway.server.alerting;

import static io.leeway.coordinator.answer.AlertState.CLEAR;
import static io.leeway.coordinator.answer.AlertState.UNKNOWN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.server.alerting.ScriptedCluster.Heard;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog has no room for an alert's rows. Each server's id begins with its site. */
class OverflowRacesTest {
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final List<String> SERVERS = List.of("a1", "a2", "b1", "b2", "c1", "c2");
  private static final Set<String> NOBODY = Set.of();

  @Test
  void theSharedRowWaitsForAnyServerThatReportedWhileAnyOfItsGroupsFired() {
    ScriptedCluster cluster = withoutRoom("sum");
    beat(cluster, Set.of("a9"), Set.of("a1"));
    beat(cluster, Set.of("a9", "a1"), NOBODY);
    beat(cluster, Set.of("a9", "a1"), Set.of("b1"));
    restartBoth(cluster);

    assertThat(beat(cluster, Set.of("a9", "a1", "b1"), NOBODY))
        .containsExactly(UNKNOWN, UNKNOWN, CLEAR);
    assertThat(beat(cluster, Set.of("a9", "a1"), NOBODY)).containsExactly(UNKNOWN, CLEAR, CLEAR);
    assertThat(beat(cluster, Set.of("a9"), NOBODY)).containsOnly(CLEAR);
    cluster.repeatBeat();
    assertThat(cluster.hasOverflowed()).isFalse();
  }

  @Test
  void aPageOutlastsEachRestartOfAlertmanagerAndEnds() {
    ScriptedCluster cluster = withoutRoom("sum");
    beat(cluster, Set.of("a9"), Set.of("a1"));
    cluster.restart(0);

    for (int restart = 0; restart < 2; restart++) {
      cluster.restartAlertmanager();
      beat(cluster, Set.of("a9", "a1"), NOBODY);
      assertThat(requireNonNull(pageOf(cluster, "a")).annotations())
          .containsEntry("waiting_for", "a1");
    }

    beat(cluster, Set.of("a9"), NOBODY);
    cluster.repeatBeat();
    assertThat(pageOf(cluster, "a")).isNull();
    assertThat(cluster.ends()).isEqualTo(1);
  }

  @Test
  void aPageOutlastsTheRestartOfAlertmanagerAndEveryCoordinator() {
    ScriptedCluster cluster = withoutRoom("sum");
    beat(cluster, NOBODY, Set.of("a1"));
    restartBoth(cluster);
    cluster.restartAlertmanager();

    beat(cluster, Set.of("a1"), NOBODY);

    assertThat(pageOf(cluster, "a")).isNotNull();
  }

  @Test
  void aCoordinatorThatCannotHearAServerUndoesNoEndOfOneThatCan() {
    ScriptedCluster cluster = withoutRoom("sum");
    beat(cluster, NOBODY, Set.of("a1", "b1", "c1"));
    cluster.nextBeat();
    cluster.node(0).answer(heard(Set.of("a1", "b1", "c1"), NOBODY));
    cluster.node(1).answer(heard(NOBODY, NOBODY));
    cluster.settle();

    for (int beat = 0; beat < 4; beat++) {
      cluster.repeatBeat();
      assertThat(pageOf(cluster, "a")).isNull();
    }
    assertThat(cluster.ends()).isEqualTo(1);
  }

  /** The first coordinator alone has heard a1, and its write comes after the other's end. */
  @Test
  void aPageThatWasEndedInIgnoranceOfASilentServerStartsAgain() {
    ScriptedCluster cluster = withoutRoom("sum");
    cluster.nextBeat();
    cluster.node(1).answer(heard(Set.of("a1"), Set.of("a2")));
    cluster.node(1).commit();
    cluster.node(0).answer(heard(NOBODY, Set.of("a1", "a2")));
    for (int beat = 0; beat < 2; beat++) {
      cluster.nextBeat();
      cluster.node(0).answer(heard(Set.of("a1"), NOBODY));
      cluster.node(1).answer(heard(Set.of("a1"), NOBODY));
      cluster.node(1).commit();
      cluster.node(1).send();
    }
    assertThat(pageOf(cluster, "a")).isNull();

    for (int beat = 0; beat < 15; beat++) {
      assertThat(beat(cluster, Set.of("a1"), NOBODY)).containsExactly(UNKNOWN, CLEAR, CLEAR);
    }
    assertThat(pageOf(cluster, "a")).isNotNull();
    beat(cluster, NOBODY, NOBODY);
    cluster.repeatBeat();
    assertThat(pageOf(cluster, "a")).isNull();
    assertThat(cluster.ends()).isEqualTo(2);
  }

  /** Coordinators hear different servers, and their writes are slow and overtake each other. */
  @ParameterizedTest
  @ValueSource(strings = {"max", "sum"})
  void aSiteOverflowsWhileAServerThatMadeItFireIsSilentAndNoLonger(String aggregate) {
    int owed = 0;
    for (int seed = 0; seed < 50; seed++) {
      owed += playHistory(aggregate, seed);
    }
    assertThat(owed).as("beats at which only a silent server held a site").isGreaterThan(200);
  }

  /**
   * The same with sends at any moment. Then the servers at fault fall silent, and later recover.
   */
  @ParameterizedTest
  @ValueSource(strings = {"max", "sum"})
  void aPageThatHasStartedIsActiveSoonAfterItsServerFellSilent(String aggregate) {
    int owed = 0;
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      ScriptedCluster cluster = withoutRoom(aggregate);
      Set<String> hot = new TreeSet<>();
      Set<String> culprits = new TreeSet<>();
      for (int beat = 0; beat < 12; beat++) {
        cluster.nextBeat();
        SERVERS.forEach(server -> toggle(hot, server, random));
        int first = random.nextInt(2);
        for (int index : List.of(first, 1 - first)) {
          Set<String> missing = new TreeSet<>();
          SERVERS.stream().filter(server -> random.nextInt(3) == 0).forEach(missing::add);
          cluster.node(index).answer(heard(missing, hot));
          culprits.removeIf(server -> !missing.contains(server));
          hot.stream().filter(server -> !missing.contains(server)).forEach(culprits::add);
          if (random.nextBoolean()) {
            cluster.node(random.nextInt(2)).commit();
          }
          cluster.node(index).send();
        }
      }
      for (int beat = 0; beat < 15; beat++) {
        beat(cluster, culprits, NOBODY);
      }
      for (String server : culprits) {
        assertThat(pageOf(cluster, server.substring(0, 1))).as("seed %d", seed).isNotNull();
      }
      owed += culprits.size();
      beat(cluster, NOBODY, NOBODY);
      cluster.repeatBeat();
      assertThat(SITES).allMatch(site -> pageOf(cluster, site) == null);
    }
    assertThat(owed).as("servers at fault that fell silent").isGreaterThan(20);
  }

  private static int playHistory(String aggregate, int seed) {
    Random random = new Random(seed);
    ScriptedCluster cluster = withoutRoom(aggregate);
    Set<String> dead = Set.of("a9", "b9", "c9");
    Set<String> hot = new TreeSet<>();
    Set<String> silent = new TreeSet<>(dead);
    Set<String> culprits = new TreeSet<>();
    int owed = 0;
    for (int beat = 0; beat < 60; beat++) {
      cluster.nextBeat();
      for (String server : SERVERS) {
        toggle(hot, server, random);
        toggle(silent, server, random);
      }
      int first = random.nextInt(2);
      for (int index : List.of(first, 1 - first)) {
        Set<String> missing = new TreeSet<>(silent);
        SERVERS.stream().filter(server -> random.nextInt(8) == 0).forEach(missing::add);
        cluster.node(index).answer(heard(missing, hot));
        culprits.removeIf(server -> !missing.contains(server));
        hot.stream().filter(server -> !missing.contains(server)).forEach(culprits::add);
        if (random.nextBoolean()) {
          cluster.node(random.nextInt(2)).commit();
        }
      }
      if (random.nextBoolean()) {
        cluster.settle();
        for (String server : culprits) {
          assertThat(cluster.hasOverflowed())
              .as("seed %d, beat %d: %s at fault", seed, beat, server)
              .isTrue();
          owed += silent.contains(server) ? 1 : 0;
        }
      }
    }
    beat(cluster, dead, NOBODY);
    cluster.repeatBeat();
    assertThat(cluster.hasOverflowed()).as("seed %d", seed).isFalse();
    return owed;
  }

  private static void toggle(Set<String> some, String server, Random random) {
    if (random.nextInt(some.contains(server) ? 3 : 10) == 0 && !some.remove(server)) {
      some.add(server);
    }
  }

  private static ScriptedCluster withoutRoom(String aggregate) {
    ScriptedCluster cluster =
        new ScriptedCluster(aggregate + "(load) by (site) > 500 tolerate 3 missing", 6);
    cluster.fillCatalog();
    return cluster;
  }

  private static void restartBoth(ScriptedCluster cluster) {
    cluster.restart(0);
    cluster.restart(1);
  }

  private static @Nullable AlertmanagerAlert pageOf(ScriptedCluster cluster, String site) {
    return cluster.page(Map.of("site", site));
  }

  /** Both coordinators hear the same, and Alertmanager is told. Returns the state of each site. */
  private static List<AlertState> beat(
      ScriptedCluster cluster, Set<String> missing, Set<String> hot) {
    cluster.nextBeat();
    Answer answer = cluster.node(0).answer(heard(missing, hot));
    cluster.node(1).answer(heard(missing, hot));
    cluster.settle();
    cluster.node(0).send();
    cluster.node(1).send();
    return answer.groups().stream().map(group -> requireNonNull(group.result().alert())).toList();
  }

  private static List<Heard> heard(Set<String> missing, Set<String> hot) {
    return SITES.stream()
        .map(
            site ->
                new Heard(
                    Map.of("site", site),
                    missing.stream().filter(id -> id.startsWith(site)).collect(Collectors.toSet()),
                    hot.stream().anyMatch(id -> id.startsWith(site) && !missing.contains(id))))
        .toList();
  }
}
