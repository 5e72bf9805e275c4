package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Status;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The time that agents are told moves, though their own clocks are right. */
class ClusterTimeTest {
  @ParameterizedTest
  @CsvSource({"1, 500", "1, -500", "1, 40", "1, 20000", "3, 500", "3, -500"})
  void aStepOfTheClustersTimeEmptiesNoWindow(int coordinators, long stepMs) {
    ExporterFleet fleet = new ExporterFleet(coordinators);
    fleet.show(fleet.addServer("first", "a"), "bytes", "customer", Map.of("x", 1.0));
    fleet.put("rate", "sum(rate(bytes[80s])) + sum(rate(bytes[20s])) within 1");
    fleet.runBeats(50);

    fleet.world.coordinators().forEach(host -> host.clock().stepWall(stepMs * 1_000));
    fleet.runBeats(20);

    assertThat(fleet.answers("rate", 60)).allMatch(answer -> answer.status() == Status.BOUNDED);
  }
}
