package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.catalog.state.FleetChange;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.join.StatedMetrics;
import io.leeway.protocol.join.Verdict;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedLog;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A range is assumed of a missing server only as far as its values bear that out. */
class UncheckedRangeTest {
  private static final double BEYOND_RANGE = 50_000;

  private final ScenarioCluster scene = new ScenarioCluster();

  @ParameterizedTest
  @ValueSource(longs = {50_000, 300_000, 800_000})
  void aNewServerThatWasHeardOutsideStaysSoWhenItsSiteIsCutOff(long joinsBeforeBeatUs) {
    scene.runPastBeat(BEAT_US - joinsBeforeBeatUs);
    scene.startRun("b3", "b", 1, BEYOND_RANGE);
    scene.runPastBeat(BEAT_US / 2);
    assertThat(highestOf("all")).isInfinite();

    scene.impairUplink("b", Conditions.CUT);
    scene.run(5 * BEAT_US);

    assertThat(highestOf("all")).isInfinite();
  }

  @Test
  void aNewServerThatHasComeBackInsideCostsOnlyItsRange() {
    scene.startRun("b3", "b", 1, BEYOND_RANGE);
    scene.run(BEAT_US);
    scene.set("b3", 100);
    scene.run(3 * BEAT_US);

    scene.source("b3").kill();
    scene.run(3 * BEAT_US);

    assertThat(highestOf("b")).isEqualTo(1_000);
  }

  @Test
  void seriesThatNoQueryAskedForMayBeOutside() {
    List.of("all", "b").forEach(query -> scene.put(query, "max(load{site='a'}) within 1"));
    var server = scene.startWithSeries("b3", "b", BEYOND_RANGE);
    scene.run(5 * BEAT_US);
    server.kill();

    scene.put("q", "max(load) within 1");
    scene.run(4 * BEAT_US);

    assertThat(highestOf("q")).isInfinite();
  }

  @Test
  void aGaugeDoesNotVouchForTheSeriesOfItsName() {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.declare(new Metric("m", "", 0, 1_000, 1));
    List<SourceHost> servers =
        Stream.of("ok", "hot")
            .map(id -> fleet.addServer(id, "a", config -> config.gauges("m")))
            .toList();
    servers.forEach(server -> server.set(0, 100));
    fleet.show(servers.get(0), "m", "disk", Map.of("y", 100.0));
    fleet.show(servers.get(1), "m", "disk", Map.of("y", BEYOND_RANGE));
    fleet.put("gauges", "max(m) within 1");
    fleet.runBeats(4);
    fleet.stopShowing(servers.get(1));
    servers.get(1).kill();

    fleet.put("series", "max(m{disk='y'}) within 1");
    fleet.runBeats(4);

    assertThat(fleet.latest("series").range()).extracting(Range::hi).isEqualTo(Range.ALL.hi());
    assertThat(fleet.latest("gauges").range()).extracting(Range::hi).isEqualTo(1_000.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void seriesAreComparedAgainOnlyAfterMaintenance(boolean diesInMaintenance) {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.declare(new Metric("m", "", 0, 1_000, 1));
    SourceHost server = fleet.addServer("resting", "a");
    fleet.show(fleet.addServer("ok", "a"), "m", "disk", Map.of("y", 100.0));
    fleet.show(server, "m", "disk", Map.of("y", 100.0));
    fleet.put("q", "max(m) within 1");
    fleet.runBeats(4);
    fleet.submit(new FleetChange.StartMaintenance("w", List.of("resting"), null, 8 * BEAT_US, ""));
    fleet.runBeats(3);
    fleet.show(server, "m", "disk", Map.of("y", diesInMaintenance ? BEYOND_RANGE : 100.0));
    fleet.runBeats(diesInMaintenance ? 3 : 9);
    fleet.stopShowing(server);
    server.kill();
    fleet.runBeats(6);

    assertThat(fleet.latest("q").range())
        .extracting(Range::hi)
        .isEqualTo(diesInMaintenance ? Range.ALL.hi() : 1_000.0);
  }

  /** A server may have any number of series, so their sum is above no maximum. */
  @Test
  void aSumOfSeriesIsNoCheckOfTheirMaximum() {
    scene.put("b", "sum(load{site='b'}) within 1");

    assertThat(highestAfterDeathOf(scene.startWithSeries("b3", "b", BEYOND_RANGE))).isInfinite();
  }

  @Test
  void seriesAreAssumedInsideOnceAQueryHasComparedThem() {
    scene.put("b", "sum(load{site='b'}) within 1");
    SourceHost server = scene.startWithSeries("b3", "b", 100);
    scene.run(5 * BEAT_US);
    scene.put("b", "max(load{site='b'}) within 1");

    assertThat(highestAfterDeathOf(server)).isEqualTo(1_000);
  }

  @Test
  void aCheckLapsesOnceTheServerReportsWithoutIt() {
    SourceHost server = scene.startWithSeries("b3", "b", 100);
    scene.run(5 * BEAT_US);
    scene.put("b", "sum(load{site='b'}) within 1");

    assertThat(highestAfterDeathOf(server)).isInfinite();
  }

  @Test
  void seriesThatEveryQueryFilteredOutMayBeOutside() {
    scene.put("b", "max(load{site='b', disk='sda'}) within 1");

    assertThat(highestAfterDeathOf(scene.startWithSeries("b3", "b", BEYOND_RANGE))).isInfinite();
  }

  @Test
  void aQueryOfOneJobDoesNotVouchForAnotherThatCannotBeRead() {
    scene.put("all", "max(load{site='a'}) within 1");
    scene.put("b", "max(load{job!='down'}) within 1");
    SourceHost server = scene.startWithSeries("b3", "b", 100);
    server
        .source()
        .series()
        .addFeed(FeedConfig.of(Duration.ofSeconds(2)).withLabels(Labels.of("job", "down")));
    scene.run(5 * BEAT_US);
    assertThat(highestOf("b")).isLessThan(1_000);

    assertThat(highestAfterDeathOf(server)).isInfinite();
  }

  private double highestAfterDeathOf(SourceHost server) {
    scene.run(5 * BEAT_US);
    server.kill();
    scene.put("q", "max(load) within 1");
    scene.run(4 * BEAT_US);
    return highestOf("q");
  }

  @Test
  void anOutlierOutlastsAllThatKnewOfItWhileTheCatalogStalled() {
    Runnable endStall = loseAnOutlierInAStall();
    scene.impairUplink("b", Conditions.CUT);
    replaceCoordinators(endStall);

    assertThat(highestOf("all")).isInfinite();
  }

  @Test
  void soDoesOneOfSeriesThatOnlyItsRelayRemembers() {
    SourceHost server = scene.startWithSeries("b3", "b", 100);
    scene.run(5 * BEAT_US);
    scene.runPastBeat(BEAT_US / 4);
    Runnable endStall = stallCatalog();
    scene.setSeries("b3", BEYOND_RANGE);
    scene.run(2 * BEAT_US);
    assertThat(scene.ownerOf("b").coordinatorApi().overview().outOfRange()).isNotEmpty();
    server.kill();
    replaceCoordinators(endStall);

    assertThat(highestOf("b")).isInfinite();
  }

  @Test
  void anOutlierOutlastsItsRelaysToo() {
    Runnable endStall = loseAnOutlierInAStall();
    scene.world.relaysOf("b").forEach(Host::kill);
    scene.world.relaysOf("b").forEach(Host::start);
    restartCoordinators(endStall);

    assertThat(highestOf("all")).isInfinite();
  }

  @Test
  void theDiskOfAnyOneCoordinatorIsEnough() {
    Runnable endStall = loseAnOutlierInAStall();
    CoordinatorHost owner = scene.ownerOf("b");
    restartRelaysOfB();
    restartCoordinators(
        () -> {
          owner.loseOutliers();
          endStall.run();
        });

    assertThat(highestOf("all")).isInfinite();
  }

  /** Bug 5356. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeadServerIsOpenUntilEveryCoordinatorHasHandedInItsMarks(boolean wasOutside) {
    Runnable endStall = wasOutside ? loseAnOutlierInAStall() : stallCatalog();
    scene.source("b1").kill();
    restartRelaysOfB();
    List<CoordinatorHost> all = scene.world.coordinators();
    all.forEach(CoordinatorHost::kill);
    endStall.run();
    all.subList(0, 2).forEach(CoordinatorHost::loseOutliers);
    all.subList(0, 2).forEach(CoordinatorHost::start);
    scene.run(10 * BEAT_US);
    scene.source("a1").kill();
    scene.run(2 * BEAT_US);
    assertThat(highestOf("b")).isInfinite();
    assertThat(highestOf("a")).isFinite();

    all.get(2).start();
    scene.run(10 * BEAT_US);

    assertThat(Double.isInfinite(highestOf("b"))).isEqualTo(wasOutside);
  }

  @Test
  void anOutlierOfSeriesOutlastsItsRelaysToo() {
    SourceHost server = scene.startWithSeries("b3", "b", 100);
    scene.run(5 * BEAT_US);
    scene.runPastBeat(BEAT_US / 4);
    Runnable endStall = stallCatalog();
    scene.setSeries("b3", BEYOND_RANGE);
    scene.run(2 * BEAT_US);
    scene.setSeries("b3", 100);
    scene.run(3 * BEAT_US);
    server.kill();
    restartRelaysOfB();
    restartCoordinators(endStall);

    assertThat(highestOf("b")).isInfinite();
  }

  @Test
  void aServerThatCameBackIntoItsRangeDuringTheStallKeepsIt() {
    Runnable endStall = stallCatalog();
    scene.set("b1", BEYOND_RANGE);
    scene.run(2 * BEAT_US);
    scene.set("b1", 100);
    scene.run(2 * BEAT_US);
    scene.source("b1").kill();
    restartRelaysOfB();
    restartCoordinators(endStall);

    assertThat(highestOf("all")).isFinite();
  }

  private void restartRelaysOfB() {
    scene.world.relaysOf("b").forEach(Host::kill);
    scene.world.relaysOf("b").forEach(Host::start);
  }

  @Test
  void aSilentZoneKeepsItsRangesThroughARollingRestart() {
    scene.impairUplink("b", Conditions.CUT);
    for (CoordinatorHost host : scene.world.coordinators()) {
      host.kill();
      host.start();
      scene.run(6 * BEAT_US);
    }

    assertThat(highestOf("all")).isFinite();
  }

  private Runnable loseAnOutlierInAStall() {
    Runnable endStall = stallCatalog();
    scene.runPastBeat(BEAT_US - 100_000);
    scene.set("b1", BEYOND_RANGE);
    scene.run(700_000);
    scene.source("b1").kill();
    return endStall;
  }

  private Runnable stallCatalog() {
    return scene.world.log().impair((host, way) -> way == SimulatedLog.Way.WRITING, Conditions.CUT);
  }

  private void replaceCoordinators(Runnable whileAllAreDead) {
    restartCoordinators(
        () -> {
          scene.world.coordinators().forEach(CoordinatorHost::loseOutliers);
          whileAllAreDead.run();
        });
  }

  private void restartCoordinators(Runnable whileAllAreDead) {
    scene.world.coordinators().forEach(CoordinatorHost::kill);
    whileAllAreDead.run();
    scene.world.coordinators().forEach(CoordinatorHost::start);
    scene.run(10 * BEAT_US);
  }

  @Test
  void aDeadServerKeepsItsLimitInAQueryThatDoesNotSelectItsClaimant() {
    scene.put("all", "sum(load{site!='elsewhere'}) within 1%");
    scene.startWithLimit("b3", "b", 200, 100);
    scene.run(4 * BEAT_US);
    scene.source("b3").kill();
    var labels = new TreeMap<>(Map.of("site", "elsewhere"));
    var metrics = new StatedMetrics(List.of("load"), false);
    for (var host : scene.world.relaysOf("b")) {
      scene
          .world
          .timeline()
          .every(
              BEAT_US / 4,
              () -> host.relay().onKeyRequest("b3", labels, metrics, Verdict.ID_IN_USE));
    }
    scene.run(6 * BEAT_US);

    assertThat(highestOf("b")).isEqualTo(200);
  }

  private double highestOf(String query) {
    return ScenarioCluster.highestOfKnownServers(scene.read(scene.ownerOf("a"), query));
  }
}
