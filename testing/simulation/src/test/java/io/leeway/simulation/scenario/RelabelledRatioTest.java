package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.coordinator.answer.Answer;
import io.leeway.simulation.world.SourceHost;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RelabelledRatioTest {
  @Test
  @ExpectedToFail("Bug 1653: a server that is missing from one side of a ratio is not tolerated")
  void aToleranceCoversAServerThatMustFillOneWindowAgain() {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.show(fleet.addServer("a", "ams"), "depth", "env", Map.of("prod", 1.0));
    SourceHost moved = fleet.addServer("b", "ams");
    fleet.show(moved, "depth", "queue", Map.of("x", 2.0));
    fleet.put(
        "share",
        "sum(min_over_time(depth{env!='test'}[20m])) / sum(max_over_time(depth[20m])) within 5% tolerate 1 missing");
    fleet.runBeats(700);

    moved.reload(
        SourceConfig.builder("b")
            .label("site", "ams")
            .label("env", "prod")
            .relay(fleet.world.relaysOf("ams").get(0).address())
            .build());
    fleet.runBeats(10);

    assertThat(fleet.latest("share")).matches(Answer::mayBeActedOn);
  }
}
