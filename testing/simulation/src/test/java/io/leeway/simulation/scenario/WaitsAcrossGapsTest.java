package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * While its agent runs, a series' "for" fires only if the condition held at every beat, and soon
 * after it has, whatever is cut off or restarted meanwhile. The truth is what the test showed.
 */
class WaitsAcrossGapsTest {
  private static final List<String> CONDITIONS =
      List.of(
          "temp > 80",
          "temp{site='ams'} > 80",
          "temp{part!='gpu'} > 80",
          "100 - temp < 20",
          "max by (instance, part) (temp) > 80",
          "sum by (instance, site) (temp) > 80",
          "temp unless temp < 80");

  /** An instant, and the beats of the 27 s before it. */
  private static final int WINDOW_BEATS = 16;

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final SourceHost server = fleet.addServer("server", "ams");
  private final Map<Long, Integer> heldBeatsByInstant = new HashMap<>();
  private int heldBeats;

  static IntStream seeds() {
    return IntStream.range(0, 2 * CONDITIONS.size());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSeriesFiresOnceItsConditionHasHeldAtEveryBeat(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    fleet.show(fleet.addServer("other", "ams"), "temp", "part", Map.of("cpu", 50.0));
    beat(false);
    fleet.put(
        "q",
        CONDITIONS.get(seed % CONDITIONS.size())
            + " for 27s"
            + (seed % 2 == 0 ? "" : " tolerate 1 missing"));
    fleet.runBeats(3);
    for (int incident = 0; incident < 5; incident++) {
      IntStream.range(0, 4).forEach(well -> beat(false));
      IntStream.range(0, random.nextInt(3, 14)).forEach(hot -> beat(true));
      Runnable mend = fault(random);
      boolean dips = random.nextBoolean();
      for (int unseen = random.nextInt(1, 8); unseen > 0; unseen--) {
        beat(!dips || random.nextBoolean());
      }
      mend.run();
      for (int mended = 0; mended < 5 || heldBeats < WINDOW_BEATS; mended++) {
        beat(true);
      }
      assertThat(answers())
          .extracting(answer -> answer.result().alert())
          .containsOnly(AlertState.FIRING);
    }
  }

  private Runnable fault(RandomGenerator random) {
    Host relay = fleet.world.relaysOf("ams").get(0);
    return switch (random.nextInt(4)) {
      case 0 ->
          fleet
              .world
              .network()
              .impair((from, to) -> from == server || to == server, Conditions.CUT);
      case 1 -> relay.pause();
      case 2 -> kill(List.of(relay));
      default -> kill(fleet.world.coordinators());
    };
  }

  private static Runnable kill(List<? extends Host> hosts) {
    hosts.forEach(Host::kill);
    return () -> hosts.forEach(Host::start);
  }

  private void beat(boolean holds) {
    heldBeats = holds ? heldBeats + 1 : 0;
    heldBeatsByInstant.put(Timetable.DEFAULT.beatAfter(fleet.world.timeline().nowUs()), heldBeats);
    Scrape.Builder page = new Scrape.Builder(name -> true);
    page.add("temp", Labels.of("part", "cpu", "board", "main"), holds ? 95 : 50);
    fleet.show(server, page.build());
    fleet.runBeats(1);
    for (Answer answer : answers()) {
      if (answer.result().alert() == AlertState.FIRING) {
        assertThat(heldBeatsByInstant.get(answer.timestampUs()))
            .as("beats held before a firing")
            .isGreaterThanOrEqualTo(WINDOW_BEATS);
      }
    }
  }

  private List<Answer> answers() {
    return fleet.world.coordinators().stream()
        .filter(
            host -> host.isAlive() && host.coordinatorApi().catalog().queries().containsKey("q"))
        .map(host -> fleet.latestAt(host, "q"))
        .toList();
  }
}
