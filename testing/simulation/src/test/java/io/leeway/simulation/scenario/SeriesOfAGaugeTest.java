package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One server has a gauge. Another, in another zone, has an input and so may have such series. */
class SeriesOfAGaugeTest {
  private static final Metric GPU = new Metric("gpu", "", 0, 100, 1);

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final SourceHost withGauge = fleet.addServer("a", "ams", config -> config.gauges("gpu"));
  private final SourceHost withSeries = fleet.addServer("b", "fra");

  SeriesOfAGaugeTest() {
    withGauge.set(0, 1);
    fleet.show(withSeries, "other", "card", Map.of("0", 0.0));
    fleet.runBeats(4);
  }

  @Test
  void aQueryThatIsPutWithItsMetricIsNeverBoundedWithoutThem() {
    showSeries();
    fleet.runBeats(2);
    fleet.declare(GPU);
    fleet.submit(new Command.PutQuery("q", Query.parse("sum(gpu) within 1")));

    assertOnlyEverBoundedWithTheSeries();
  }

  @Test
  void noAnswerIsBoundedWithoutSeriesThatHaveJustAppeared() {
    putSum();
    showSeries();

    assertOnlyEverBoundedWithTheSeries();
  }

  @Test
  void seriesThatAppearWhileTheirServerIsCutOffAreMissed() {
    putSum();
    fleet.world.network().impair((from, to) -> from == withSeries, Conditions.CUT);
    showSeries();
    fleet.runBeats(4);

    assertThat(fleet.latest("q").missingSources()).containsExactly("b");
  }

  @Test
  void seriesOfAServerThatIsCutOffBeforeTheirMetricIsDeclaredAreMissed() {
    showSeries();
    fleet.runBeats(3);
    fleet.world.network().impair((from, to) -> from == withSeries, Conditions.CUT);
    putSum();
    fleet.runBeats(4);

    assertThat(fleet.latest("q").missingSources()).containsExactly("b");
  }

  @Test
  void seriesCountFromTheirFirstBeatWithNoChangeOfTheRoster() {
    putSum();
    fleet.runBeats(3);
    Catalog catalog = fleet.world.coordinators().get(0).coordinatorApi().catalog();
    long version = catalog.rosters().latest().version();

    showSeries();

    assertAllAreBoundedWithTheSeries(fleet.answers("q", 3));
    assertThat(catalog.rosters().latest().version()).isEqualTo(version);
  }

  @Test
  void seriesThatAGaugeHidesCostNoAnswer() {
    putSum();
    fleet.show(withGauge, "gpu", "card", Map.of("0", 70.0));

    assertThat(fleet.answers("q", 3)).allMatch(answer -> answer.status() == Status.BOUNDED);
  }

  @Test
  void seriesInAFarZoneCount() {
    putSum();
    Host relay = fleet.world.relaysOf("fra").get(0);
    fleet
        .world
        .network()
        .impair((from, to) -> from == relay && to != withSeries, Conditions.delayed(150_000, 0));
    fleet.runBeats(4);
    showSeries();

    assertAllAreBoundedWithTheSeries(fleet.answers("q", 3));
  }

  @Test
  void seriesCountBetweenBeatsToo() {
    fleet.declare(GPU);
    fleet.put("q", "sum(gpu) within 1 every 450ms");
    fleet.runBeats(4);
    assertThat(fleet.latest("q").timestampUs() % Timetable.DEFAULT.beatUs()).isNotZero();
    showSeries();
    fleet.runBeats(1);

    for (int look = 0; look < 20; look++) {
      withSeries.publish(new Scrape.Builder(name -> true).add("gpu", Labels.NONE, 150).build());
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 200_000);
      assertAllAreBoundedWithTheSeries(List.of(fleet.latest("q")));
    }
  }

  @Test
  void aDeadZoneIsMissedUnlessASelectorRulesItOut() {
    putSum();
    fleet.put("ams", "sum(gpu{site='ams'}) within 1");
    fleet.runBeats(3);
    fleet.world.relaysOf("fra").forEach(Host::kill);

    assertThat(fleet.answers("ams", 5)).allMatch(answer -> answer.status() == Status.BOUNDED);
    assertThat(fleet.latest("q").missingSources()).containsExactly("b");
  }

  @Test
  void seriesOfAnIdThatTwoAgentsClaimAreMissed() {
    putSum();
    SourceHost twin = fleet.world.addSource("twin", withSeries.config());
    twin.addInput();
    twin.start();
    fleet.runBeats(3);
    showSeries();
    fleet.runBeats(6);

    assertThat(fleet.latest("q").missingSources()).containsExactly("b");
  }

  @Test
  void theSeriesOfAnAgentOfVersion5Count() {
    downgrade(withSeries);
    showSeries();
    putSum();

    assertOnlyEverBoundedWithTheSeries();
  }

  @Test
  void theyCountOnceItIsUpgraded() {
    downgrade(withSeries);
    showSeries();
    putSum();
    withSeries.kill();
    fleet.world.network().corrupt(withSeries, sent -> List.of(sent));
    withSeries.start();
    fleet.runBeats(4);

    assertThat(fleet.latest("q").range()).isEqualTo(Range.exactly(151));
  }

  @Test
  void anAgentOfVersion5WithoutTheGaugeDilutesNoTolerance() {
    SourceHost dying = fleet.addServer("c", "ams", config -> config.gauges("gpu"));
    dying.set(0, 1);
    downgrade(withSeries);
    fleet.declare(GPU);
    fleet.put("q", "sum(gpu) within 1 tolerate 40% missing");
    fleet.runBeats(4);
    dying.kill();
    fleet.runBeats(3);

    assertThat(fleet.latest("q").members()).isEqualTo(2);
    assertThat(fleet.latest("q").result().actOn()).isNull();
  }

  @Test
  void aSilentZoneOfGaugesOpensOnlyTheEndThatANewServerCouldMove() {
    showSeries();
    putSum();
    fleet.runBeats(3);
    fleet.world.relaysOf("ams").forEach(Host::kill);
    fleet.runBeats(4);

    assertThat(fleet.latest("q").reason()).isEqualTo(Reason.ZONE_SILENT);
    assertThat(fleet.latest("q").range()).isEqualTo(new Range(150, Double.POSITIVE_INFINITY));
  }

  @Test
  void aSilentZoneWithSuchSeriesLeavesTheSumOpen() {
    fleet.addServer("c", "fra", config -> config.gauges("gpu")).set(0, 1);
    showSeries();
    putSum();
    fleet.runBeats(3);
    fleet.world.relaysOf("fra").forEach(Host::kill);
    fleet.runBeats(4);

    assertThat(fleet.latest("q").missingSources()).containsExactly("b", "c");
    assertThat(requireNonNull(fleet.latest("q").range()).hi()).isInfinite();
  }

  /** Restarts an agent as one that says only what version 5 can. */
  private void downgrade(SourceHost server) {
    server.kill();
    fleet
        .world
        .network()
        .corrupt(
            server,
            sent -> List.of(sent instanceof Report report ? report.withDating(null) : sent));
    server.start();
  }

  private void showSeries() {
    fleet.show(withSeries, "gpu", "card", Map.of("0", 70.0, "1", 80.0));
  }

  private void putSum() {
    fleet.declare(GPU);
    fleet.put("q", "sum(gpu) within 1");
  }

  private void assertOnlyEverBoundedWithTheSeries() {
    List<Answer> answers = fleet.answers("q", 6);

    assertThat(answers)
        .filteredOn(answer -> answer.status() == Status.BOUNDED)
        .contains(answers.get(5))
        .allMatch(answer -> Range.exactly(151).equals(answer.range()));
  }

  private static void assertAllAreBoundedWithTheSeries(List<Answer> answers) {
    assertThat(answers)
        .allMatch(answer -> answer.status() == Status.BOUNDED)
        .allMatch(answer -> requireNonNull(answer.range()).contains(Range.exactly(151)));
  }
}
