package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.membership.Pins;
import io.leeway.model.query.Query;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reader of a recorded name, beside a far server that is none of its members. */
class RecordedNamesTest {
  private final ExporterFleet fleet = new ExporterFleet(2);
  private final SourceHost near = fleet.addServer("a", "ams");
  private final SourceHost far = fleet.addServer("b", "syd");

  @BeforeEach
  void start() {
    fleet.show(near, "temp", "core", Map.of("0", 10.0));
    fleet.world.network().impair((from, to) -> from == far, Conditions.delayed(400_000, 0));
    fleet.put("plain", "sum(temp{site='ams'}) within 1%");
    fleet.runBeats(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"warmth", "job:warmth"})
  void aNewReaderWaitsForItsFirstWord(String name) {
    fleet.show(far, name, "core", Map.of("0", 950.0));
    fleet.runBeats(4);
    putReaderOf(name);

    assertThat(fleet.answers("reader", 6))
        .extracting(Answer::status)
        .containsOnly(Status.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"warmth", "job:warmth"})
  void aNewReaderLosesOneBeatIfItHasNoSuchSeries(String name) {
    putReaderOf(name);
    fleet.runBeats(1);

    assertThat(fleet.answers("reader", 6)).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }

  @Test
  void aNewReaderSoonDoesWithoutItsZone() {
    fleet.world.relaysOf("syd").get(0).kill();
    putReaderOf("warmth");
    fleet.runBeats(2);

    assertThat(fleet.answers("reader", 4)).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8})
  void anOldReaderIsStoppedWithinABeatOfItsSeries(int beats) {
    putReaderOf("job:warmth");
    fleet.runBeats(beats);
    fleet.show(far, "job:warmth", "core", Map.of("0", 950.0));
    fleet.runBeats(1);

    assertThat(fleet.answers("reader", 4))
        .extracting(Answer::status)
        .containsOnly(Status.UNAVAILABLE);
  }

  @Test
  void anOldReaderIsStoppedAtTheFirstBeatOfItsSeries() {
    putReaderOf("job:warmth");
    fleet.runBeats(6);
    fleet.show(far, "job:warmth", "core", Map.of("0", 950.0));

    assertThat(fleet.answers("reader", 4))
        .extracting(Answer::status)
        .containsOnly(Status.UNAVAILABLE);
  }

  @Test
  void aReaderIsStoppedByAServerThatDiedBeforeItWasPut() {
    fleet.show(far, "warmth", "core", Map.of("0", 950.0));
    fleet.runBeats(8);
    far.kill();
    fleet.runBeats(4);

    putReaderOf("warmth");
    fleet.runBeats(4);

    assertThat(fleet.latest("reader").status()).isEqualTo(Status.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"warmth, 150000", "job:warmth, 150000", "job:warmth, 200000"})
  void anOldReaderWaitsForASlowServerThatIsInTime(String name, long delayUs) {
    SourceHost third = fleet.addServer("c", "nyc");
    fleet.world.network().impair((from, to) -> from == third, Conditions.delayed(delayUs, 0));
    // The pins spare the reader any wait for these zones' lists of servers.
    for (String zone : List.of("nyc", "syd")) {
      fleet.submit(
          new FleetChange.PinZone(zone, new Pins(new TreeMap<>(Map.of("site", List.of(zone))))));
    }
    fleet.runBeats(4);
    putReaderOf(name);
    fleet.runBeats(6);

    fleet.show(third, name, "core", Map.of("0", 950.0));

    assertThat(fleet.answers("reader", 4))
        .extracting(Answer::status)
        .containsOnly(Status.UNAVAILABLE);
  }

  @Test
  void anOldReaderStaysBoundedThroughTheLossOfAnotherZone() {
    putReaderOf("job:warmth");
    fleet.runBeats(6);

    fleet.world.relaysOf("syd").get(0).kill();

    assertThat(fleet.answers("reader", 10)).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }

  @Test
  @ExpectedToFail("Bug 1855: a reader waits for no server that is not its member")
  void aNameThatIsReadJustBeforeABeatStopsItsReaderAtThatBeat() {
    putReaderOf("warmth");
    fleet.runBeats(6);
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 500_000);
    fleet.show(far, "warmth", "core", Map.of("0", 950.0));

    assertThat(fleet.answers("reader", 1).get(0).status()).isEqualTo(Status.UNAVAILABLE);
  }

  /** Bug 3820. */
  @ParameterizedTest
  @ValueSource(strings = {"", " else (sum(temp{site='ams'} or warmth))"})
  void aNameThatComesDuringAnOutageOfTheCatalogStopsItsReader(String fallback) {
    fleet.put("reader", "sum(temp{site='ams'}) within 1% recorded (warmth)" + fallback);
    fleet.put("other", "sum(temp{site='ams'}) within 2% recorded (warmth{site='ams'})");
    fleet.runBeats(6);
    Runnable restore = stallTheCatalog();
    fleet.runBeats(4);
    assertThat(statusesOf("reader", 2)).containsOnly(Status.BOUNDED);

    fleet.show(far, "warmth", "core", Map.of("0", 950.0));
    assertThat(statusesOf("reader", 20)).containsOnly(Status.UNAVAILABLE);
    assertThat(statusesOf("other", 2)).containsOnly(Status.BOUNDED);

    restore.run();
    fleet.runBeats(8);
    assertThat(fleet.latest("reader").status() == Status.UNAVAILABLE).isEqualTo(fallback.isEmpty());
  }

  /** The page loses what the rule reads, so an answer without the name is of no page at all. */
  @Test
  void aMembersNewNameCountsWithItsReportThoughItsRelayHasJustToldOfAnother() {
    SourceHost other = fleet.addServer("c", "ams");
    SourceHost bystander = fleet.addServer("d", "ams");
    fleet.show(other, "temp", "core", Map.of("0", 90.0));
    putReaderOf("warmth");
    fleet.runBeats(8);
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 520_000);
    Scrape unrelated = new Scrape.Builder(name -> true).add("fans", Labels.NONE, 1).build();
    fleet.show(bystander, unrelated);
    bystander.publish(unrelated, 0);
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 40_000);
    fleet.show(other, "warmth", "core", Map.of("0", 90.0));

    assertThat(fleet.answers("reader", 3))
        .allMatch(answer -> answer.range() == null || answer.range().hi() >= 100);
  }

  private Runnable stallTheCatalog() {
    return fleet.world.log().impair((host, way) -> true, Conditions.CUT);
  }

  private List<Status> statusesOf(String query, int beats) {
    List<Status> statuses = new ArrayList<>();
    for (int beat = 0; beat < beats; beat++) {
      fleet.runBeats(1);
      fleet
          .world
          .coordinators()
          .forEach(host -> statuses.add(fleet.latestAt(host, query).status()));
    }
    return statuses;
  }

  private void putReaderOf(String name) {
    Query reader = Query.parse("sum(temp{site='ams'}) within 1% recorded (" + name + ")");
    assertThat(fleet.submit(new Command.PutQuery("reader", reader))).isTrue();
  }
}
