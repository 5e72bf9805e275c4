package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.server.alerting.ScriptedCluster.Node;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares answers and pages with {@link EpisodeModel} over random histories. Servers go wrong and
 * fall silent, reports come late, coordinators miss beats and restart, the bound changes, and
 * Alertmanager goes away and forgets.
 */
class EpisodeModelTest {
  private static final List<String> SERVERS = List.of("a", "b", "c", "d", "e", "f");
  private static final int THRESHOLD = 500;
  private static final int TOLERATED = 2;
  private static final int HISTORIES = 200;
  private static final int BEATS = 80;

  @ParameterizedTest
  @CsvSource({"max, '', 1", "sum, '', 1", "max, for 3s, 3", "sum, for 3s, 3"})
  void pagesStartAndEndExactlyWhenTheTableSays(String aggregate, String wait, int beatsInWindow) {
    int ends = 0;
    for (int seed = 0; seed < HISTORIES; seed++) {
      History history = new History(seed, aggregate, wait, beatsInWindow);
      IntStream.rangeClosed(1, BEATS).forEach(history::play);
      ends += history.cluster.ends();
    }
    assertThat(ends).as("pages that started and ended").isGreaterThan(HISTORIES);
  }

  private static final class History {
    private final int seed;
    private final Random random;
    private final boolean isMax;
    private final String text;
    private final EpisodeModel model;
    private final ScriptedCluster cluster;
    private final Map<String, Integer> values = new TreeMap<>();
    private final Set<String> missing = new TreeSet<>();

    History(int seed, String aggregate, String wait, int beatsInWindow) {
      this.seed = seed;
      this.random = new Random(31L * seed + 7);
      this.isMax = aggregate.equals("max");
      this.text =
          "%s(load) > %d %s within BOUND tolerate %d missing"
              .formatted(aggregate, THRESHOLD, wait, TOLERATED);
      this.model = new EpisodeModel(isMax, beatsInWindow, TOLERATED);
      SERVERS.forEach(server -> values.put(server, 10));
      this.cluster = new ScriptedCluster(withAnyBound(), SERVERS.size());
    }

    void play(int beat) {
      cluster.nextBeat();
      disturb();
      Set<String> reported = new TreeSet<>(SERVERS);
      reported.removeAll(missing);
      model.beat(reported, missing, holdsWithout(missing));

      Set<String> withLate = new TreeSet<>(missing);
      withLate.add(SERVERS.get(random.nextInt(SERVERS.size())));
      // The first sees every beat, and the second only some.
      List<Node> awake =
          happens(0.6) ? List.of(cluster.node(1), cluster.node(0)) : List.of(cluster.node(0));
      for (Node node : awake) {
        if (happens(0.3)) {
          node.draft(withLate, holdsWithout(withLate));
        }
        node.answer(missing, holdsWithout(missing));
      }
      cluster.settle();

      String when =
          "%s, seed %d, beat %d: %s without %s".formatted(text, seed, beat, values, missing);
      checkAnswers(awake, when);
      if (!happens(0.15)) {
        int endsBefore = cluster.ends();
        awake.forEach(Node::send);
        assertThat(cluster.ends() > endsBefore && model.isOpen()).as("resolved: " + when).isFalse();
        checkPage(when);
      }
    }

    private void disturb() {
      for (String server : SERVERS) {
        boolean isHigh = requireNonNull(values.get(server)) > 10;
        if (happens(isHigh ? 0.15 : 0.035)) {
          values.put(server, isHigh ? 10 : happens(0.6) ? 900 : 300);
        }
        if (happens(missing.contains(server) ? 0.25 : 0.08) && !missing.remove(server)) {
          missing.add(server);
        }
      }
      if (happens(0.05)) {
        cluster.restart(0);
        cluster.restart(1);
        model.restart();
      }
      if (happens(0.05)) {
        cluster.put(withAnyBound());
      }
      if (happens(0.05)) {
        cluster.restartAlertmanager();
      }
    }

    private void checkAnswers(List<Node> awake, String when) {
      for (Node node : awake) {
        AlertState state = node.state();
        assertThat(state != AlertState.FIRING || model.isFiring()).as("firing: " + when).isTrue();
        assertThat(state != AlertState.CLEAR || model.mayBeClear()).as("clear: " + when).isTrue();
      }
      if (model.isFiring() || model.mustBeClear()) {
        assertThat(cluster.node(0).state())
            .as(when)
            .isEqualTo(model.isFiring() ? AlertState.FIRING : AlertState.CLEAR);
      }
    }

    private void checkPage(String when) {
      AlertmanagerAlert page = cluster.page();
      assertThat(page != null).as("whether it pages: " + when).isEqualTo(model.isOpen());
      if (page != null) {
        assertThat(Set.of(page.annotations().getOrDefault("waiting_for", "").split(", ")))
            .as(when)
            .containsAll(model.holders());
      }
    }

    private boolean holdsWithout(Set<String> absent) {
      IntStream heard = SERVERS.stream().filter(id -> !absent.contains(id)).mapToInt(values::get);
      return (isMax ? heard.max().orElse(0) : heard.sum()) > THRESHOLD;
    }

    private boolean happens(double chance) {
      return random.nextDouble() < chance;
    }

    private String withAnyBound() {
      return text.replace("BOUND", (1 + random.nextInt(9)) + "%");
    }
  }
}
