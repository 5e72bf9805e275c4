package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A "for" that no one agent judges fires only if its condition held at every beat, and soon after
 * it has, whatever is cut off or restarted meanwhile. The load moves between the servers at each
 * beat, so no server's own history shows whether it held. The truth is what the test showed.
 */
class AggregateWaitsAcrossGapsTest {
  private static final List<String> CONDITIONS =
      List.of(
          "sum(temp) > 100",
          "max(temp) > 80",
          "avg(temp) > 17",
          "sum by (part) (temp) > 100",
          "sum by (pool) (temp) > 100",
          "sum(temp{part='cpu'}) / sum(temp{part='fan'}) > 33",
          "count(temp > 80) > 0",
          "quantile(1, temp) > 80",
          "topk(1, sum by (part) (temp)) > 100",
          "sum(temp) > 100 and on () hour() < 24",
          "histogram_quantile(0.5, sum by (le) (wait_bucket)) > 1",
          "sum by (queue) (depth) > 100",
          "sum(load) > 100",
          "avg(load) > 33",
          "count(load > 80) > 0",
          "topk(1, steady) > 80",
          "steady > 80 and on () hour() < 24",
          "broken");

  /** An instant, and the beats of the 27 s before it. */
  private static final int WINDOW_BEATS = 16;

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final List<SourceHost> servers = new ArrayList<>();
  private final Map<Long, Integer> heldBeatsByInstant = new HashMap<>();
  private int heldBeats;

  AggregateWaitsAcrossGapsTest() {
    fleet.declare(new Metric("load", "", 0, 1_000, 0.5));
    for (String site : List.of("ams", "ams", "fra")) {
      servers.add(
          fleet.addServer(
              "s" + servers.size(), site, config -> config.label("pool", "web").gauges("load")));
    }
    beat(false);
  }

  static IntStream seeds() {
    return IntStream.range(0, CONDITIONS.size());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itFiresOnceItsConditionHasHeldAtEveryBeat(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    put(CONDITIONS.get(seed));
    for (int incident = 0; incident < 6; incident++) {
      IntStream.range(0, 4).forEach(well -> beat(false));
      IntStream.range(0, random.nextInt(4, 12)).forEach(hot -> beat(true));
      Runnable mend = fault(incident / 2);
      int unseen = random.nextInt(1, 6);
      int dip = incident % 2 == 0 ? random.nextInt(unseen) : -1;
      IntStream.range(0, unseen).forEach(beat -> beat(beat != dip));
      mend.run();
      for (int mended = 0; mended < 8 || heldBeats < WINDOW_BEATS; mended++) {
        beat(true);
      }
      assertThat(states())
          .as("%s, incident %d", CONDITIONS.get(seed), incident)
          .containsOnly(AlertState.FIRING);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(temp) > 100", "max(load) > 80", "sum(load) > 114"})
  void itFiresThoughAZoneStallsAtEveryFifthBeat(String condition) {
    put(condition);
    for (int turn = 0; turn < 6; turn++) {
      IntStream.range(0, 4).forEach(hot -> beat(true));
      Runnable mend = fault(0);
      beat(true);
      mend.run();
    }

    assertThat(fleet.activePages("q")).hasSize(1);
  }

  /** Bug 4060. */
  @ParameterizedTest
  @ValueSource(
      strings = {"max by (pool) (steady) > 80", "sum(steady) > 100", "count(steady > 80) > 0"})
  void itFiresThoughTheServerAtFaultIsUnheardAtEveryFifthBeat(String condition) {
    fleet.put("q", condition + " for 27s tolerate 1 missing");
    fleet.runBeats(WINDOW_BEATS + 3);
    for (int turn = 0; turn < 4; turn++) {
      IntStream.range(0, 4).forEach(hot -> beat(true));
      loseTheReportOfTheServerAtFault(true);
    }
    beat(true);

    assertThat(fleet.activePages("q")).hasSize(1);
  }

  @Test
  void aDipOfTheServerAtFaultBreaksTheWaitThoughItWasUnheard() {
    fleet.put("q", "max(steady) > 80 for 27s tolerate 1 missing");
    fleet.runBeats(3);
    IntStream.range(0, 12).forEach(hot -> beat(true));
    loseTheReportOfTheServerAtFault(false);

    holdUntilItMustFire();
  }

  @Test
  void aServerThatDiedAtFaultLeavesAnothersDipsClear() {
    SourceHost dead = fleet.addServer("dead", "ams");
    fleet.show(dead, "steady", "part", Map.of("cpu", 95.0));
    fleet.put("q", "max(steady) > 80 for 27s tolerate 1 missing");
    fleet.runBeats(3);
    dead.kill();
    fleet.runBeats(2 * WINDOW_BEATS);
    IntStream.range(0, 4).forEach(hot -> beat(true));
    beat(false);

    assertThat(states()).containsOnly(AlertState.CLEAR);
  }

  /** Bug 5201. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSilentZoneOnlyPausesAWaitThatToleratesIt(boolean holds) {
    fleet.put("q", "max(steady) > 80 for 27s tolerate 2 missing");
    fleet.runBeats(WINDOW_BEATS + 3);
    IntStream.range(0, WINDOW_BEATS).forEach(hot -> beat(true));
    beat(false);
    IntStream.range(0, 12).forEach(hot -> beat(true));
    Runnable mend = fault(0);
    beat(holds);
    beat(true);
    mend.run();
    IntStream.range(0, 2).forEach(hot -> beat(true));

    holdUntilItMustFire();
  }

  @Test
  void spikesAddUpToNothingWhileAToleratedZoneStaysSilent() {
    fleet.put("q", "max(steady) > 80 for 27s tolerate 1 missing");
    fleet.runBeats(3);
    fleet.world.relaysOf("fra").forEach(Host::kill);
    fleet.runBeats(3);

    IntStream.range(0, 3 * WINDOW_BEATS).forEach(number -> beat(number % 15 != 14));

    assertThat(states()).containsOnly(AlertState.CLEAR);
  }

  @Test
  void aZoneThatWasSilentThroughoutAWaitDoesNotPauseItAfterARestart() {
    fleet.put("q", "max(steady) > 80 for 5m tolerate 1 missing");
    fleet.runBeats(3);
    fleet.world.relaysOf("fra").forEach(Host::kill);
    fleet.runBeats(3);
    IntStream.range(0, WINDOW_BEATS).forEach(hot -> beat(true));
    Runnable mend = fault(2);
    beat(false);
    mend.run();

    IntStream.range(0, WINDOW_BEATS).forEach(well -> beat(false));

    assertThat(states()).containsOnly(AlertState.CLEAR);
  }

  /** Bug 5205. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void serversThatJoinHideNoDip(int beatsEarlier) {
    fleet.put("q", "max(steady) > 80 for 27s tolerate 1 missing");
    fleet.runBeats(3);
    IntStream.range(0, 12 - beatsEarlier).forEach(hot -> beat(true));
    for (int joining = 0; joining < 3; joining++) {
      servers.add(
          fleet.addServer(
              "new" + joining, "fra", config -> config.label("pool", "web").gauges("load")));
    }
    IntStream.range(0, beatsEarlier).forEach(hot -> beat(true));
    beat(false);

    holdUntilItMustFire();
  }

  @Test
  void moreDeadServersThanAreToleratedHideNoDip() {
    List<SourceHost> dead = List.of(fleet.addServer("d0", "fra"), fleet.addServer("d1", "fra"));
    dead.forEach(server -> fleet.show(server, "steady", "part", Map.of("cpu", 1.0)));
    fleet.put("q", "max(steady) > 80 for 27s tolerate 1 missing");
    fleet.runBeats(3);
    dead.forEach(Host::kill);
    fleet.runBeats(3);

    IntStream.range(0, 3 * WINDOW_BEATS).forEach(number -> beat(number % 15 != 14));

    assertThat(fleet.activePages("q")).isEmpty();
  }

  /** Bug 5653. The two either have no last report, or were last at fault. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spikesAddUpToNothingBesideServersWithNoValue(boolean wereAtFault) {
    List<SourceHost> blank = new ArrayList<>();
    for (String id : List.of("b0", "b1")) {
      blank.add(fleet.addServer(id, "fra", config -> config.gauges("load")));
    }
    blank.forEach(server -> server.set(0, 95));
    fleet.runBeats(3);
    blank.forEach(server -> server.set(0, wereAtFault ? 95 : Double.NaN));
    fleet.runBeats(3);
    fleet.put("q", "max(load) > 80 for 27s tolerate 1 missing");
    fleet.runBeats(3);
    blank.forEach(server -> server.set(0, Double.NaN));
    fleet.runBeats(WINDOW_BEATS + 3);

    IntStream.range(0, 3 * WINDOW_BEATS).forEach(number -> beat(number % 2 == 0));
    assertThat(fleet.activePages("q")).isEmpty();

    IntStream.range(0, WINDOW_BEATS + 1).forEach(hot -> beat(true));
    assertThat(fleet.activePages("q")).hasSize(1);
  }

  private void loseTheReportOfTheServerAtFault(boolean holds) {
    Runnable mend =
        fleet.world.network().impair((from, to) -> from == servers.get(0), Conditions.CUT);
    beat(holds);
    mend.run();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aGroupedQueryLosesNoBeatToARestartOfTheCoordinators(int downBeats) {
    put("sum by (pool) (temp) > 100");
    IntStream.range(0, 5).forEach(hot -> beat(true));
    Runnable mend = kill(fleet.world.coordinators());
    IntStream.range(0, downBeats).forEach(unseen -> beat(true));
    mend.run();

    holdUntilItMustFire();
  }

  @Test
  void aWaitOutlastsARestartOfEverythingAtOnce() {
    fleet.put("q", "sum(temp) > 100 for 27s tolerate 1 missing");
    fleet.runBeats(3);
    IntStream.range(0, 13).forEach(hot -> beat(true));
    Runnable coordinators = kill(fleet.world.coordinators());
    Runnable agents = kill(servers.subList(0, 2));
    IntStream.range(0, 3).forEach(unseen -> beat(true));
    agents.run();
    coordinators.run();
    IntStream.range(0, 13).forEach(hot -> beat(true));

    assertThat(states()).containsOnly(AlertState.FIRING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeadServerNeitherHidesADipNorHoldsUpThePage(boolean holds) {
    SourceHost dead = fleet.addServer("dead", "ams");
    fleet.show(dead, "temp", "part", Map.of("cpu", 1.0));
    fleet.put("q", "sum(temp) > 100 for 27s tolerate 1 missing");
    fleet.runBeats(3);
    dead.kill();
    fleet.runBeats(3);
    IntStream.range(0, 10).forEach(hot -> beat(true));
    Runnable mend = fault(0);
    beat(holds);
    beat(true);
    mend.run();

    holdUntilItMustFire();
  }

  /** The first zone's replies are slow, so the second can return while they are on their way. */
  @ParameterizedTest
  @ValueSource(longs = {100, 600, 700, 800})
  void aZoneThatReturnsDuringAReplayIsAskedToo(long lateMs) {
    fleet.put("q", "max(steady) > 80 for 27s tolerate 10% missing");
    fleet.runBeats(3);
    IntStream.range(0, 12).forEach(hot -> beat(true));
    Runnable first = fault(0);
    Host far = fleet.world.relaysOf("fra").get(0);
    Runnable second = far.pause();
    IntStream.range(0, 4).forEach(unseen -> beat(false));
    fleet
        .world
        .network()
        .impair(
            (from, to) -> to == fleet.world.relaysOf("ams").get(0) && !servers.contains(from),
            Conditions.delayed(500_000, 0));
    fleet.world.network().impair((from, to) -> from == far, Conditions.delayed(lateMs * 1_000, 0));
    first.run();
    second.run();

    holdUntilItMustFire();
  }

  @Test
  void aDeadServerThatIsRetiredAfterAGapHoldsUpNoPage() {
    waitBesideADeadServer("27s", 12);
    Runnable mend = fault(0);
    beat(true);
    beat(true);
    mend.run();
    IntStream.range(0, 3).forEach(hot -> beat(true));
    fleet.submit(new Command.Retire(List.of("dead")));
    IntStream.range(0, 7).forEach(hot -> beat(true));

    assertThat(states()).containsOnly(AlertState.FIRING);
  }

  @Test
  void aDeadServerHidesNoEarlyDipOfALongWait() {
    waitBesideADeadServer("288s", 15);
    Runnable mend = fault(0);
    beat(false);
    IntStream.range(0, 3).forEach(hot -> beat(true));
    mend.run();
    IntStream.range(0, 156).forEach(hot -> beat(true));
    assertThat(fleet.activePages("q")).isEmpty();

    IntStream.range(0, 7).forEach(hot -> beat(true));
    assertThat(states()).containsOnly(AlertState.FIRING);
  }

  /** The alert tolerates nobody. */
  private void waitBesideADeadServer(String wait, int beats) {
    SourceHost dead = fleet.addServer("dead", "ams");
    fleet.put("q", "max(steady{site='ams'}) > 80 for " + wait);
    fleet.runBeats(3);
    dead.kill();
    fleet.runBeats(3);
    IntStream.range(0, beats).forEach(hot -> beat(true));
  }

  private void holdUntilItMustFire() {
    while (heldBeats < WINDOW_BEATS) {
      beat(true);
    }
    assertThat(states()).containsOnly(AlertState.FIRING);
  }

  private void put(String condition) {
    fleet.put("q", condition + " for 27s" + (condition.contains(">") ? "" : " allow no series"));
    fleet.runBeats(3);
  }

  private Runnable fault(int kind) {
    Host relay = fleet.world.relaysOf("ams").get(0);
    return switch (kind) {
      case 0 -> relay.pause();
      case 1 -> kill(List.of(relay));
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
    for (int index = 0; index < servers.size(); index++) {
      if (servers.get(index).isAlive()) {
        show(servers.get(index), holds && heldBeats % servers.size() == index, holds && index == 0);
      }
    }
    fleet.runBeats(1);
    for (Answer answer : answers()) {
      if (answer.result().alert() == AlertState.FIRING) {
        assertThat(heldBeatsByInstant.get(answer.timestampUs()))
            .as("beats held before a firing")
            .isGreaterThanOrEqualTo(WINDOW_BEATS);
      }
    }
  }

  private void show(SourceHost server, boolean hasTheLoad, boolean isBroken) {
    double load = hasTheLoad ? 95 : 10;
    Scrape.Builder page = new Scrape.Builder(name -> true);
    page.add("temp", Labels.of("part", "cpu"), load);
    page.add("temp", Labels.of("part", "fan"), 1);
    page.add("wait_bucket", Labels.of("le", "1"), 10);
    page.add("wait_bucket", Labels.of("le", "10"), load);
    page.add("wait_bucket", Labels.of("le", "+Inf"), load);
    // A replay of so many takes several datagrams.
    IntStream.range(0, 80)
        .forEach(n -> page.add("depth", Labels.of("queue", "q" + n), n == 7 ? load : 1));
    page.add("steady", Labels.NONE, isBroken ? 95 : 10);
    if (isBroken) {
      page.add("broken", Labels.NONE, 1);
    }
    fleet.show(server, page.build());
    server.set(0, load);
  }

  private List<AlertState> states() {
    return answers().stream().map(answer -> answer.result().alert()).toList();
  }

  private List<Answer> answers() {
    return fleet.world.coordinators().stream()
        .filter(
            host -> host.isAlive() && host.coordinatorApi().catalog().queries().containsKey("q"))
        .map(host -> fleet.latestAt(host, "q"))
        .toList();
  }
}
