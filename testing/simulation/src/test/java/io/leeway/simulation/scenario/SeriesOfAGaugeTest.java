package io.leeway.simulation.scenario;

import io.leeway.link.RunClaims;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.datagram.MetricList;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.SeriesNotice;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One server has a gauge. The roster must learn that another, in another zone, has such series. */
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
  @ExpectedToFail("Bug 900: the roster cannot hear of series while their server is cut off")
  void seriesThatAppearWhileTheirServerIsCutOffAreMissed() {
    putSum();
    fleet.world.network().impair((from, to) -> from == withSeries, Conditions.CUT);
    showSeries();
    fleet.runBeats(4);

    assertThat(fleet.latest("q").missingSources()).containsExactly("b");
  }

  @Test
  @ExpectedToFail("Bug 900: an agent tells only of the metrics that are declared")
  void seriesOfAServerThatIsCutOffBeforeTheirMetricIsDeclaredAreMissed() {
    showSeries();
    fleet.runBeats(3);
    fleet.world.network().impair((from, to) -> from == withSeries, Conditions.CUT);
    putSum();
    fleet.runBeats(4);

    assertThat(fleet.latest("q").missingSources()).containsExactly("b");
  }

  @Test
  void noAnswerIsBoundedWithoutSeriesThatOnlyTheirRelayHasHeardOf() {
    fleet.addServer("c", "fra", config -> config.gauges("gpu")).set(0, 0);
    putSum();
    fleet.put("ams", "sum(gpu{site='ams'}) within 1");
    fleet.put("c", "sum(gpu{instance='c'}) within 1");
    Runnable mend = loseApplications();
    showSeries();

    assertThat(fleet.answers("q", 3)).allMatch(answer -> answer.reason() == Reason.WARMING_UP);
    assertThat(List.of(fleet.latest("ams"), fleet.latest("c")))
        .allMatch(answer -> answer.status() == Status.BOUNDED);
    mend.run();
    assertOnlyEverBoundedWithTheSeries();
  }

  @Test
  void seriesThatAGaugeHidesCostNoAnswer() {
    putSum();
    fleet.show(withGauge, "gpu", "card", Map.of("0", 70.0));
    fleet
        .world
        .network()
        .corrupt(
            fleet.world.relaysOf("ams").get(0),
            sent -> sent instanceof RunClaims ? List.of() : List.of(sent));

    assertThat(fleet.answers("q", 3)).allMatch(answer -> answer.status() == Status.BOUNDED);
  }

  @Test
  void seriesInAFarZoneWithoutMembersAreMissed() {
    putSum();
    Host relay = fleet.world.relaysOf("fra").get(0);
    fleet
        .world
        .network()
        .impair((from, to) -> from == relay && to != withSeries, Conditions.delayed(150_000, 0));
    fleet.runBeats(4);
    loseApplications();
    showSeries();

    assertThat(fleet.answers("q", 3)).noneMatch(answer -> answer.status() == Status.BOUNDED);
  }

  @Test
  void seriesInAZoneWithoutMembersAreMissedBetweenBeatsToo() {
    fleet.declare(GPU);
    fleet.put("q", "sum(gpu) within 1 every 450ms");
    fleet.runBeats(4);
    assertThat(fleet.latest("q").timestampUs() % Timetable.DEFAULT.beatUs()).isNotZero();
    loseApplications();
    showSeries();
    fleet.runBeats(1);

    for (int look = 0; look < 20; look++) {
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 200_000);
      assertThat(fleet.latest("q").reason()).isEqualTo(Reason.WARMING_UP);
    }
  }

  @Test
  void aDeadZoneWithoutMembersWidensNothing() {
    putSum();
    fleet.runBeats(3);
    fleet.world.relaysOf("fra").forEach(Host::kill);

    assertThat(fleet.answers("q", 5)).allMatch(answer -> answer.status() == Status.BOUNDED);
  }

  @Test
  void seriesOfAnIdThatTwoAgentsClaimAreMissed() {
    putSum();
    SourceHost twin = fleet.world.addSource("twin", withSeries.config());
    twin.start();
    fleet.runBeats(3);
    showSeries();
    fleet.runBeats(6);

    assertThat(fleet.latest("q").missingSources()).containsExactly("b");
  }

  @Test
  @ExpectedToFail("Bug 900: an agent of version 5 tells of no series")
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
  void reportsMakeUpForLostNoticesAndLists() {
    AtomicInteger lists = new AtomicInteger();
    fleet
        .world
        .network()
        .corrupt(withSeries, sent -> sent instanceof SeriesNotice ? List.of() : List.of(sent));
    fleet
        .world
        .network()
        .corrupt(
            fleet.world.relaysOf("fra").get(0),
            sent ->
                sent instanceof MetricList && lists.incrementAndGet() < 3
                    ? List.of()
                    : List.of(sent));
    showSeries();
    putSum();
    fleet.runBeats(4);

    assertThat(lists).hasValue(3);
    assertThat(fleet.latest("q").range()).isEqualTo(Range.exactly(151));
  }

  @Test
  void reportsThatGoInPiecesDoSoToo() {
    fleet
        .world
        .network()
        .corrupt(withSeries, sent -> sent instanceof SeriesNotice ? List.of() : List.of(sent));
    Scrape.Builder page = new Scrape.Builder(name -> true).add("gpu", Labels.NONE, 150);
    IntStream.range(0, 900).forEach(n -> page.add("other", Labels.of("card", "c" + n), n + 0.3));
    fleet.show(withSeries, page.build());
    fleet.put("cards", "sum by (card) (other) within 1");
    fleet.runBeats(3);
    putSum();
    fleet.runBeats(4);

    assertThat(fleet.latest("q").range()).isEqualTo(Range.exactly(151));
  }

  @Test
  void theyAreFoundInTheLongestListOfMetrics() {
    for (int place = 1; place < MetricList.MAX_SIZE; place++) {
      fleet.declare(new Metric("m%099d".formatted(place), "", 0, 1, 1));
    }
    fleet.runBeats(2);
    showSeries();
    putSum();
    fleet.runBeats(4);

    assertThat(fleet.latest("q").range()).isEqualTo(Range.exactly(151));
  }

  @Test
  void aSilentZoneOfGaugesCostsOnlyTheirRanges() {
    showSeries();
    putSum();
    fleet.runBeats(3);
    fleet.world.relaysOf("ams").forEach(Host::kill);
    fleet.runBeats(4);

    assertThat(fleet.latest("q").reason()).isEqualTo(Reason.ZONE_SILENT);
    assertThat(fleet.latest("q").range()).isEqualTo(new Range(150, 250));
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

  /** Returns what lets them through again. */
  private Runnable loseApplications() {
    Host relay = fleet.world.relaysOf("fra").get(0);
    fleet
        .world
        .network()
        .corrupt(relay, sent -> sent instanceof RunClaims ? List.of() : List.of(sent));
    return () -> fleet.world.network().corrupt(relay, sent -> List.of(sent));
  }

  /** Restarts an agent as one that says only what version 5 can. */
  private void downgrade(SourceHost server) {
    server.kill();
    fleet
        .world
        .network()
        .corrupt(
            server,
            sent -> {
              if (sent instanceof Report report) {
                return List.of(report.withDating(null).withHeld(null));
              }
              return sent instanceof SeriesNotice ? List.of() : List.of(sent);
            });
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
}
