package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.membership.Pins;
import io.leeway.model.query.Query;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.SourceHost;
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

  private void putReaderOf(String name) {
    Query reader = Query.parse("sum(temp{site='ams'}) within 1% recorded (" + name + ")");
    assertThat(fleet.submit(new Command.PutQuery("reader", reader))).isTrue();
  }
}
