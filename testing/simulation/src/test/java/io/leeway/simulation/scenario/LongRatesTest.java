package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.model.query.RecordedRules;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules whose long sums of rates have been written as windows over answers, as apply does. */
class LongRatesTest {
  /** Beats and minutes come round together in three minutes. */
  private static final int BEATS_OF_A_ROUND = 100;

  private static final int BEATS_TO_FILL = 7 * BEATS_OF_A_ROUND;

  private final ExporterFleet fleet = new ExporterFleet(1);
  private final SourceHost server = fleet.addServer("server", "ams");
  private final Map<String, Double> counts = new TreeMap<>(Map.of("a", 0.0));

  /** Bug 4040. Multiplied by 1, the sum does not go by the agents' windows too. */
  @Test
  void noEventFallsBetweenTwoSteps() {
    for (int beat = 0; beat < BEATS_OF_A_ROUND; beat++) {
      counts.put("k" + beat, 0.0);
    }
    putRule("0 < sum by (k) (increase(failures[16m])) * 1");
    run(BEATS_TO_FILL);
    for (int beat = 0; beat < BEATS_OF_A_ROUND; beat++) {
      counts.put("k" + beat, 1.0);
      run(1);
    }
    run(BEATS_OF_A_ROUND);

    assertThat(fleet.activePages("q")).hasSize(BEATS_OF_A_ROUND);
  }

  /** Bug 4041. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(increase(failures[16m])) >= 1",
        "0 < sum by (k) (increase(failures[16m]))",
        "sum(rate(failures[16m])) > 0"
      })
  void oneEventPagesAtOnceAndForTheWholeWindow(String rule) {
    putRule(rule);
    run(10);
    counts.put("a", 1.0);
    run(5);
    assertThat(fleet.activePages("q")).hasSize(1);

    run(5 * BEATS_OF_A_ROUND);
    assertThat(fleet.activePages("q")).hasSize(1);

    run(2 * BEATS_OF_A_ROUND);
    assertThat(fleet.activePages("q")).isEmpty();
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  @Test
  void aLimitCountsWhatAServerGaveBeforeItLeft() {
    SourceHost leaver = fleet.addServer("leaver", "ams");
    fleet.show(leaver, "failures", "k", Map.of("a", 0.0));
    putRule("sum(increase(failures[16m])) > 100");
    run(BEATS_TO_FILL);
    fleet.show(leaver, "failures", "k", Map.of("a", 70.0));
    run(BEATS_OF_A_ROUND);
    fleet.stopShowing(leaver);
    leaver.kill();
    fleet.submit(new Command.Retire(List.of("leaver")));
    run(BEATS_OF_A_ROUND);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);

    counts.put("a", 70.0);
    run(BEATS_OF_A_ROUND);
    assertThat(fleet.activePages("q")).hasSize(1);
  }

  /** Bug 4041. */
  @ParameterizedTest
  @ValueSource(strings = {"< 1", "== 0"})
  void oneEventIsEnoughForARuleThatExpectsOne(String test) {
    putRule("sum(increase(failures[16m])) " + test);
    run(BEATS_TO_FILL);
    assertThat(fleet.activePages("q")).hasSize(1);

    counts.put("a", 1.0);
    run(5);
    assertThat(fleet.activePages("q")).isEmpty();

    run(2 * BEATS_OF_A_ROUND);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  /** Bug 5264. The share is young at first, and has filled in the other cases. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "100; sum(rate(requests{k=\"bad\"}[20m])) / sum(rate(requests[20m])) > 0.0144",
        "800; sum(rate(requests{k=\"bad\"}[20m])) / sum(rate(requests[20m])) > 0.0144",
        "800; 1 - sum(rate(requests{k=\"good\"}[20m])) / sum(rate(requests[20m])) > 0.0144",
        "800; 60 * sum(rate(requests{k=\"bad\"}[20m])) > 100"
      })
  void errorsThatAServerCountsWhileItCannotBeReadPage(int beatsBefore, String rule) {
    List<SourceHost> all =
        List.of(server, fleet.addServer("b", "ams"), fleet.addServer("c", "ams"));
    putRule(rule);
    double bad = 0;
    for (int beat = -beatsBefore; beat < 20 + BEATS_OF_A_ROUND; beat++) {
      for (SourceHost one : all) {
        double good = 100.0 * (beat + beatsBefore);
        fleet.show(one, "requests", "k", Map.of("good", good, "bad", one.equals(server) ? bad : 0));
      }
      if (beat == 0) {
        assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
      }
      if (beat >= 0 && beat < 20) {
        bad += 300;
        fleet.stopShowing(server);
      }
      fleet.runBeats(1);
    }

    assertThat(fleet.activePages("q")).hasSize(1);
  }

  @Test
  void aShareIsClearAtEveryBeatWhileTheAgentsOwnWindowsFill() {
    SourceHost dead = fleet.addServer("dead", "ams");
    fleet.show(dead, "failures", "k", Map.of("a", 0.0));
    for (int beat = 0; beat < BEATS_TO_FILL + 4 * BEATS_OF_A_ROUND; beat++) {
      counts.put("b", 100.0 * beat);
      if (beat == BEATS_TO_FILL) {
        putRule("sum(rate(failures{k=\"a\"}[1h])) / sum(rate(failures[1h])) > 0.01");
        dead.kill();
      } else if (beat == BEATS_TO_FILL + BEATS_OF_A_ROUND) {
        fleet.submit(new Command.Retire(List.of("dead")));
      }
      run(1);
      if (beat > BEATS_TO_FILL + BEATS_OF_A_ROUND) {
        assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
      }
    }
  }

  /** Bug 6660. The agents' window of three days is owed no step until those have passed. */
  @Test
  void aYoungShareOfDaysIsClearBesideADeadServer() {
    SourceHost dead = fleet.addServer("dead", "ams");
    fleet.show(dead, "failures", "k", Map.of("a", 0.0, "b", 0.0));
    putRule("sum(rate(failures{k=\"a\"}[3d])) / sum(rate(failures[3d])) > 0.01");
    for (int beat = 0; beat < 3 * BEATS_OF_A_ROUND; beat++) {
      counts.put("b", 100.0 * beat);
      if (beat == BEATS_OF_A_ROUND) {
        dead.kill();
      }
      run(1);
      if (beat >= BEATS_OF_A_ROUND) {
        assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
      }
    }
  }

  @Test
  void longRatesLeaveAnAgentRoomForAShortOne() {
    IntStream.range(0, 4_900).forEach(series -> counts.put("k" + series, 0.0));
    putRule(
        Stream.of("30m", "1h", "2h", "6h", "1d", "3d")
            .map(
                length ->
                    "sum(rate(failures{k!=\"a\"}[_])) / sum(rate(failures[_]))"
                        .replace("_", length))
            .collect(Collectors.joining(" + ", "", " > 1")));
    run(5);
    fleet.put("short", "sum(rate(failures[5m])) > 1 allow partial windows");
    run(10);

    assertThat(fleet.latest("short").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  private void putRule(String rule) {
    run(1);
    RecordedRules none = new RecordedRules(name -> false, name -> false);
    fleet.put(
        "q",
        none.writtenOut(rule, new TreeMap<>(), Duration.ofMinutes(1), /* rewritesRates= */ true)
            + " tolerate 5% or 1 missing allow partial windows, no series");
  }

  private void run(int beats) {
    fleet.show(server, "failures", "k", counts);
    fleet.runBeats(beats);
  }
}
