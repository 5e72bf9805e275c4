package io.leeway.simulation.scenario;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.SourceHost;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server lacks a label or a gauge that more queries name than it can have expressions. */
class UnlabelledServerTest {
  private static final int QUERIES = EncodedReadings.MAX_EXPRESSIONS + 44;

  /**
   * Only the first racks have a server. The queries list two values, so that they share no term.
   */
  private static final int RACKS = 300;

  private static final int QUERIES_WITH_ITS_VALUE = 255;

  private final ExporterFleet fleet = new ExporterFleet(2);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(load{rack='r%d'})",
        "sum(requests{rack='r%d'})",
        "sum(requests{rack=~'r%d|none'})",
        "max(avg_over_time(requests{rack=~'r%d|none'}[4s]))"
      })
  void itWidensNoQueryOfOtherServers(String text) {
    addRacks();
    for (int rack = 0; rack < QUERIES; rack++) {
      put("q" + rack, text.formatted(rack) + " within 0.1");
    }
    Scrape.Builder page = new Scrape.Builder(name -> true);
    Stream.of("requests", "load").forEach(name -> page.add(name, Labels.of("code", "200"), 1000));
    fleet.show(fleet.addServer("new", "a"), page.build());
    fleet.runBeats(8);
    assertRacksAreBounded();

    put("all", "max(requests) within 0.1");
    fleet.runBeats(5);

    assertRacksAreBounded();
    assertBounded("all", 1000);
  }

  @Test
  void itCountsOrIsMissingWhileItsSeriesHaveTheLabel() {
    addRacks();
    for (int rack = 0; rack < QUERIES; rack++) {
      put("q" + rack, "sum(requests{rack=~'r%d|none'}) within 0.1".formatted(rack));
    }
    SourceHost unlabelled = fleet.addServer("new", "a");
    fleet.runBeats(6);
    assertRacksAreBounded();

    fleet.show(unlabelled, "requests", "rack", thousandInEach(QUERIES_WITH_ITS_VALUE));
    fleet.runBeats(1);
    int[] counted =
        IntStream.range(0, QUERIES)
            .filter(rack -> latest("q" + rack).reason() != Reason.OVER_LIMIT)
            .toArray();
    assertThat(counted).hasSize(EncodedReadings.MAX_EXPRESSIONS - 1);
    IntStream.of(counted)
        .filter(rack -> rack < RACKS)
        .forEach(
            rack -> assertBounded("q" + rack, rack < QUERIES_WITH_ITS_VALUE ? 1000 + rack : rack));

    fleet.show(unlabelled, Scrape.EMPTY);
    fleet.runBeats(2);
    assertRacksAreBounded();
  }

  @Test
  void aReportThatIsTooLargeGivesTheTrueValueOrOverLimit() {
    addRacks();
    for (int rack = 0; rack < QUERIES; rack++) {
      put("q" + rack, "sum(requests{rack=~'r%d|none'}) within 0.1".formatted(rack));
    }
    SourceHost unlabelled = fleet.addServer("new", "a");
    fleet.runBeats(6);

    fleet.show(unlabelled, "requests", "rack", Map.of("none", 1000.0));
    for (int beat = 0; beat < 3; beat++) {
      fleet.runBeats(1);
      IntStream.range(0, QUERIES)
          .filter(rack -> latest("q" + rack).reason() != Reason.OVER_LIMIT)
          .forEach(rack -> assertBounded("q" + rack, rack < RACKS ? 1000 + rack : 1000));
    }
  }

  @Test
  void queriesOfAGaugeThatItLacksLeaveRoomForQueriesOfSeries() {
    fleet.declare(new Metric("load", "", 0, 1000, 0.01));
    addServerOfRack(7);
    fleet.show(fleet.addServer("new", "a"), "load", "code", Map.of("200", 0.0));
    fleet.runBeats(4);
    for (int level = 0; level < QUERIES; level++) {
      put("q" + level, "count(load > %d) within 0.1".formatted(level));
    }
    fleet.runBeats(3);

    put("all", "max(requests) within 0.1");
    fleet.runBeats(4);
    assertBounded("all", 7);
    assertBounded("q0", 1);
  }

  private static Map<String, Double> thousandInEach(int racks) {
    return IntStream.range(0, racks).boxed().collect(toMap(rack -> "r" + rack, rack -> 1000.0));
  }

  /** The coordinators share out so many queries, and each answers only some. */
  private Answer latest(String id) {
    return fleet.world.coordinators().stream()
        .map(host -> fleet.latestAt(host, id))
        .filter(answer -> answer.reason() != Reason.NO_CURRENT_ANSWER)
        .max(comparingLong(Answer::timestampUs))
        .orElseGet(() -> fleet.latest(id));
  }

  private void addRacks() {
    fleet.declare(new Metric("load", "", 0, 1000, 0.01));
    for (int rack = 0; rack < RACKS; rack++) {
      addServerOfRack(rack);
    }
    fleet.runBeats(5);
  }

  /** Its gauge and its one series have the number of its rack as their value. */
  private void addServerOfRack(int rack) {
    SourceHost host =
        fleet.addServer("s" + rack, "b", config -> config.label("rack", "r" + rack).gauges("load"));
    host.set(0, rack);
    fleet.show(host, new Scrape.Builder(name -> true).add("requests", Labels.NONE, rack).build());
  }

  private void put(String id, String text) {
    assertThat(fleet.submit(new Command.PutQuery(id, Query.parse(text)))).isTrue();
  }

  private void assertRacksAreBounded() {
    IntStream.range(0, RACKS).forEach(rack -> assertBounded("q" + rack, rack));
  }

  private void assertBounded(String id, double truth) {
    Answer answer = latest(id);
    assertThat(answer.status()).as("%s", answer).isEqualTo(Status.BOUNDED);
    Range range = requireNonNull(answer.range());
    assertThat(truth).isBetween(range.lo(), range.hi());
  }
}
