package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Status;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The time that agents are told moves, though their own clocks are right. */
class ClusterTimeTest {
  @ParameterizedTest
  @CsvSource({"1, 500, 60", "1, -500, 20", "1, 40, 20", "3, 500, 60", "3, -500, 20"})
  void aSmallStepOfTheClustersTimeOrOneBackEmptiesNoWindow(
      int coordinators, long stepMs, int windowS) {
    assertBoundedAfterAStep(coordinators, stepMs, windowS);
  }

  @Test
  @ExpectedToFail("Bug 2046: a step forwards of over 1% of a window empties it")
  void aLargeStepForwardsEmptiesNoWindow() {
    assertBoundedAfterAStep(1, 20_000, 20);
  }

  @Test
  @ExpectedToFail("Bug 2046: a step forwards of over 1% of a window empties it")
  void halfASecondForwardsEmptiesNoShortWindow() {
    assertBoundedAfterAStep(1, 500, 20);
    assertBoundedAfterAStep(3, 500, 20);
  }

  private static void assertBoundedAfterAStep(int coordinators, long stepMs, int windowS) {
    ExporterFleet fleet = new ExporterFleet(coordinators);
    fleet.show(fleet.addServer("first", "a"), "bytes", "customer", Map.of("x", 1.0));
    fleet.put("rate", "sum(rate(bytes[80s])) + sum(rate(bytes[%ds])) within 1".formatted(windowS));
    fleet.runBeats(50);

    fleet.world.coordinators().forEach(host -> host.clock().stepWall(stepMs * 1_000));
    fleet.runBeats(20);

    assertThat(fleet.answers("rate", 60)).allMatch(answer -> answer.status() == Status.BOUNDED);
  }
}
