package io.leeway.server.alerting;

import static io.leeway.coordinator.answer.AlertState.CLEAR;
import static io.leeway.coordinator.answer.AlertState.FIRING;
import static io.leeway.coordinator.answer.AlertState.UNKNOWN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Coordinators hear different servers, late reports overturn answers that have been given, and
 * writes are slow. No table says exactly what must happen then, but a server that was last heard
 * making the alert fire must still have its page.
 */
class PageRacesTest {
  private static final String MAX = "max(load) > 500 tolerate 2 missing";
  private static final int HISTORIES = 200;

  @Test
  void aLateReportAtFaultOutweighsTheEndThatItsBeatWasGiven() {
    ScriptedCluster cluster = new ScriptedCluster(MAX, 6);
    beat(cluster, Set.of("b"), true);
    beat(cluster, Set.of("b"), false);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();

    cluster.node(0).answer(Set.of(), true);
    cluster.settle();

    assertThat(beat(cluster, Set.of("b"), false)).isEqualTo(UNKNOWN);
    assertThat(waitingFor(cluster)).isEqualTo("b");
    assertThat(beat(cluster, Set.of(), false)).isEqualTo(CLEAR);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();
  }

  @Test
  void aServerThatCeasesToBeExcusedIsNotTakenToHaveBeenHeardInnocent() {
    ScriptedCluster cluster = new ScriptedCluster(MAX, 6);
    beat(cluster, Set.of("b"), true);
    cluster.nextBeat();
    cluster.node(0).answer(Set.of("b", "c"), false);
    cluster.node(1).answer(Set.of(), true);
    cluster.settle();

    assertThat(beat(cluster, Set.of("b"), false)).isEqualTo(UNKNOWN);
    assertThat(waitingFor(cluster)).isEqualTo("b");
  }

  @ParameterizedTest
  @CsvSource({"2900, false", "2900, true", "4000, false"})
  void aPageWithThousandsMissingStillEndsWithoutThem(int count, boolean restarts) {
    Set<String> dead =
        IntStream.range(0, count)
            .mapToObj("cache-%05d.ams.example.net"::formatted)
            .collect(Collectors.toSet());
    Set<String> withCulprit = new HashSet<>(dead);
    withCulprit.add("b");
    ScriptedCluster cluster = new ScriptedCluster("max(load) > 500 tolerate 10% missing", 60_000);
    beat(cluster, dead, true);
    if (restarts) {
      cluster.restart(0);
      cluster.restart(1);
    }
    cluster.restartAlertmanager();

    assertThat(beat(cluster, withCulprit, false)).isEqualTo(UNKNOWN);
    assertThat(cluster.page()).isNotNull();
    assertThat(beat(cluster, dead, false)).isEqualTo(CLEAR);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();
  }

  @Test
  void aPageForWhichTheCatalogHasNoRoomOutlastsSilenceAndARestart() {
    ScriptedCluster cluster = fireWithoutRoomAndRestart(Set.of());

    beat(cluster, Set.of("b"), false);
    assertThat(cluster.ownRows()).isEmpty();
    assertThat(waitingFor(cluster)).isEqualTo("b");

    beat(cluster, Set.of(), false);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();
  }

  @Test
  void anAlertForWhichTheCatalogHasNoRoomIsUnknownAfterARestart() {
    ScriptedCluster cluster = fireWithoutRoomAndRestart(Set.of("z"));

    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);

    assertThat(beat(cluster, Set.of("z"), false)).isEqualTo(CLEAR);
    cluster.repeatBeat();
    cluster.restart(0);
    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(CLEAR);
  }

  @ParameterizedTest
  @CsvSource({"1", "5"})
  void aLaterRowDoesNotExcuseTheServerOfOneThatHadNoRoom(int deleted) {
    ScriptedCluster cluster = fireWithoutRoomAndRestart(Set.of("z"));
    cluster.deleteFloods(deleted);
    beat(cluster, Set.of("b", "z"), true);
    assertThat(cluster.ownRows()).isNotEmpty();

    assertThat(beat(cluster, Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
    assertThat(waitingFor(cluster)).isEqualTo("b");
    assertThat(beat(cluster, Set.of("z"), false)).isEqualTo(CLEAR);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();
  }

  @Test
  void aPageForWhichTheCatalogHasNoRoomOutlastsAlertmanagersRestart() {
    ScriptedCluster cluster = fireWithoutRoomAndRestart(Set.of("z"));
    cluster.restartAlertmanager();
    beat(cluster, Set.of("b", "z"), false);

    assertThat(cluster.page()).isNotNull();
  }

  @Test
  void aPageOutlastsTheCrashOfTheOnlyCoordinatorThatHeardItsServer() {
    ScriptedCluster cluster = fireAtOneCoordinatorThatThenCrashes();

    beat(cluster, Set.of("b"), false);
    assertThat(waitingFor(cluster)).isEqualTo("b");

    beat(cluster, Set.of(), false);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();
  }

  @Test
  void aPageMakesItsAlertUnknownAtCoordinatorsThatNeverSawItFire() {
    ScriptedCluster cluster = fireAtOneCoordinatorThatThenCrashes();
    beat(cluster, Set.of("b"), false);

    assertThat(beat(cluster, Set.of("b"), false)).isEqualTo(UNKNOWN);
    cluster.restartAlertmanager();
    assertThat(beat(cluster, Set.of("b"), false)).isEqualTo(UNKNOWN);
    assertThat(waitingFor(cluster)).isEqualTo("b");

    assertThat(beat(cluster, Set.of(), false)).isEqualTo(CLEAR);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();
    assertThat(beat(cluster, Set.of("b"), false)).isEqualTo(CLEAR);
  }

  /** The row is held by c, while the second coordinator finds b innocent. */
  @ParameterizedTest
  @CsvSource({"5", "1", "0"})
  void aServerThatOneCoordinatorHeardAtFaultAgainIsAwaitedAfterItsRestart(int fifthsOfRoom) {
    ScriptedCluster cluster = new ScriptedCluster("max(load) > 500 tolerate 3 missing", 6);
    cluster.fillCatalog();
    cluster.deleteFloods(fifthsOfRoom);
    beat(cluster, Set.of("z"), true);
    beat(cluster, Set.of("c", "z"), false);
    cluster.nextBeat();
    cluster.node(0).answer(Set.of("c", "z"), true);
    cluster.node(1).answer(Set.of("b", "c", "z"), false);
    beat(cluster, Set.of("b", "c", "z"), false);
    cluster.restart(0);

    beat(cluster, Set.of("b", "z"), false);
    assertThat(cluster.node(1).state()).isEqualTo(UNKNOWN);
    assertThat(cluster.page()).isNotNull();

    assertThat(beat(cluster, Set.of(), false)).isEqualTo(CLEAR);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();
  }

  /** As above, but the coordinator crashes before its next answer. */
  @ParameterizedTest
  @CsvSource({"5", "1"})
  void aRelapseIsWrittenAtOnce(int fifthsOfRoom) {
    ScriptedCluster cluster = new ScriptedCluster("max(load) > 500 tolerate 3 missing", 6);
    cluster.fillCatalog();
    cluster.deleteFloods(fifthsOfRoom);
    beat(cluster, Set.of("z"), true);
    beat(cluster, Set.of("c", "z"), false);
    cluster.nextBeat();
    cluster.node(0).answer(Set.of("c", "z"), true);
    cluster.node(1).answer(Set.of("b", "c", "z"), false);
    cluster.settle();
    cluster.restart(0);

    beat(cluster, Set.of("b", "z"), false);
    assertThat(cluster.node(1).state()).isEqualTo(UNKNOWN);
    assertThat(cluster.page()).isNotNull();

    assertThat(beat(cluster, Set.of(), false)).isEqualTo(CLEAR);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();
  }

  /** The other coordinator has seen the row from its beginning, but never heard the server. */
  @Test
  void aRowWithoutItsListOutlastsTheSilenceOfAServerThatOneCoordinatorHeard() {
    ScriptedCluster cluster = new ScriptedCluster(MAX, 6);
    cluster.fillCatalog();
    cluster.deleteFloods(1);
    cluster.nextBeat();
    cluster.node(0).answer(Set.of("z"), true);
    cluster.node(1).answer(Set.of("b", "z"), true);
    cluster.settle();

    for (int beat = 0; beat < 3; beat++) {
      beat(cluster, Set.of("b", "z"), false);
      assertThat(cluster.page()).isNotNull();
    }
    assertThat(beat(cluster, Set.of(), false)).isEqualTo(CLEAR);
    cluster.repeatBeat();
    assertThat(cluster.page()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"max, ''", "sum, ''", "max, for 3s", "sum, for 3s"})
  void withoutRoomForListsAServerThatWasLastHeardMakingItFireHasAPage(
      String aggregate, String wait) {
    for (int seed = 0; seed < HISTORIES / 4; seed++) {
      History history = new History(seed, aggregate, wait);
      history.leaveNoRoomForLists();
      IntStream.rangeClosed(1, 60).forEach(history::play);
      // A row without its list does not say that the dead server was dead before.
      beat(history.cluster, Set.of(), false);
      history.cluster.repeatBeat();
      history.recover();
    }
  }

  @ParameterizedTest
  @CsvSource({"max, ''", "sum, ''", "max, for 3s", "sum, for 3s"})
  void withoutRoomNoAlertIsClearWhileAServerThatMadeItFireIsSilent(String aggregate, String wait) {
    int owed = 0;
    for (int seed = 0; seed < HISTORIES / 4; seed++) {
      History history = new History(seed, aggregate, wait);
      history.fillCatalog();
      IntStream.rangeClosed(1, 60).forEach(history::play);
      history.recover();
      owed += history.beatsOwedToTheSilent;
    }
    assertThat(owed).as("beats at which only a silent server held it").isGreaterThan(HISTORIES / 4);
  }

  @ParameterizedTest
  @CsvSource({"max, ''", "sum, ''", "max, for 3s", "sum, for 3s"})
  void aServerThatWasLastHeardMakingItFireHasAPage(String aggregate, String wait) {
    int owed = 0;
    for (int seed = 0; seed < HISTORIES; seed++) {
      History history = new History(seed, aggregate, wait);
      IntStream.rangeClosed(1, 60).forEach(history::play);
      history.recover();
      owed += history.beatsOwedToTheSilent;
    }
    assertThat(owed).as("beats at which only a silent server held a page").isGreaterThan(HISTORIES);
  }

  private static ScriptedCluster fireWithoutRoomAndRestart(Set<String> dead) {
    ScriptedCluster cluster = new ScriptedCluster(MAX, 6);
    cluster.fillCatalog();
    beat(cluster, dead, true);
    cluster.restart(0);
    cluster.restart(1);
    return cluster;
  }

  private static ScriptedCluster fireAtOneCoordinatorThatThenCrashes() {
    ScriptedCluster cluster = new ScriptedCluster(MAX, 6);
    cluster.nextBeat();
    cluster.node(0).answer(Set.of(), true);
    cluster.node(0).commit();
    cluster.node(0).send();
    cluster.restart(0);
    return cluster;
  }

  /** Both coordinators hear the same, and Alertmanager is told. */
  private static AlertState beat(ScriptedCluster cluster, Set<String> missing, boolean holds) {
    cluster.nextBeat();
    cluster.node(0).answer(missing, holds);
    cluster.node(1).answer(missing, holds);
    cluster.settle();
    cluster.node(0).send();
    cluster.node(1).send();
    return cluster.node(0).state();
  }

  private static String waitingFor(ScriptedCluster cluster) {
    return requireNonNull(cluster.page()).annotations().getOrDefault("waiting_for", "");
  }

  private static final class History {
    private static final List<String> SERVERS = List.of("a", "b", "c", "d", "e");

    /** This server is never heard, so it must hold nothing up. */
    private static final String DEAD = "z";

    private final String name;
    private final Random random;
    private final boolean isMax;
    private final ScriptedCluster cluster;
    private final Map<String, Integer> values = new TreeMap<>();
    private final Set<String> silent = new TreeSet<>(Set.of(DEAD));

    /** For each coordinator, the servers that only it cannot hear. */
    private final List<Set<String>> unreachable = List.of(new TreeSet<>(), new TreeSet<>());

    /** The servers that made the alert fire, and that nobody has heard to be well since. */
    private final Set<String> culprits = new TreeSet<>();

    private int beatsOwedToTheSilent;
    private boolean hasRoom = true;

    History(int seed, String aggregate, String wait) {
      String text = "%s(load) > 500 %s tolerate 3 missing".formatted(aggregate, wait);
      this.name = text + ", seed " + seed;
      this.random = new Random(131L * seed + 5);
      this.isMax = aggregate.equals("max");
      this.cluster = new ScriptedCluster(text, SERVERS.size() + 1);
      SERVERS.forEach(server -> values.put(server, 10));
    }

    void fillCatalog() {
      cluster.fillCatalog();
      hasRoom = false;
    }

    void leaveNoRoomForLists() {
      cluster.fillCatalog();
      cluster.deleteFloods(1);
    }

    void play(int beat) {
      cluster.nextBeat();
      disturb();
      int first = random.nextInt(2);
      for (int index : List.of(first, 1 - first)) {
        Set<String> missing = new TreeSet<>(silent);
        missing.addAll(unreachable.get(index));
        if (happens(0.3)) {
          Set<String> withLate = new TreeSet<>(missing);
          withLate.add(SERVERS.get(random.nextInt(SERVERS.size())));
          answer(index, withLate);
        }
        answer(index, missing);
      }
      if (happens(0.4)) {
        return;
      }
      cluster.settle();
      cluster.node(first).send();
      cluster.node(1 - first).send();
      if (!culprits.isEmpty()) {
        String when = "%s, beat %d: %s at fault".formatted(name, beat, culprits);
        if (hasRoom) {
          assertThat(cluster.ownRows()).as(when).isNotEmpty();
          assertThat(cluster.page()).as(when).isNotNull();
        } else {
          assertThat(cluster.hasOverflowed()).as(when).isTrue();
        }
        beatsOwedToTheSilent += silent.containsAll(culprits) ? 1 : 0;
      }
      if (happens(0.1)) {
        cluster.restart(first);
      }
      if (happens(0.05)) {
        cluster.restartAlertmanager();
      }
    }

    void recover() {
      for (int beat = 0; beat < 3; beat++) {
        beat(cluster, Set.of(DEAD), false);
      }
      assertThat(cluster.node(0).state()).as(name).isEqualTo(CLEAR);
      assertThat(cluster.ownRows()).as(name).isEmpty();
      assertThat(cluster.hasOverflowed()).as(name).isFalse();

      assertThat(cluster.page()).as(name).isNull();
    }

    private void answer(int index, Set<String> missing) {
      List<String> heard = SERVERS.stream().filter(id -> !missing.contains(id)).toList();
      IntStream loads = heard.stream().mapToInt(values::get);
      boolean holds = (isMax ? loads.max().orElse(0) : loads.sum()) > 500;
      boolean fires = cluster.node(index).answer(missing, holds) == FIRING;
      for (String server : heard) {
        if (requireNonNull(values.get(server)) <= 500) {
          culprits.remove(server);
        } else if (fires) {
          culprits.add(server);
        }
      }
      if (happens(0.4)) {
        cluster.node(random.nextInt(2)).commit();
      }
    }

    private void disturb() {
      for (String server : SERVERS) {
        boolean isHigh = requireNonNull(values.get(server)) > 10;
        if (happens(isHigh ? 0.3 : 0.06)) {
          values.put(server, isHigh ? 10 : happens(0.7) ? 900 : 300);
        }
        toggle(silent, server, 0.08);
        unreachable.forEach(servers -> toggle(servers, server, 0.06));
      }
    }

    private void toggle(Set<String> absent, String server, double chanceOfGoing) {
      if (happens(absent.contains(server) ? 0.35 : chanceOfGoing) && !absent.remove(server)) {
        absent.add(server);
      }
    }

    private boolean happens(double chance) {
      return random.nextDouble() < chance;
    }
  }
}
