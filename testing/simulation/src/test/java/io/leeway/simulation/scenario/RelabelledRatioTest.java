package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.coordinator.answer.Answer;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RelabelledRatioTest {
  /** The server has the divisor already, for another query, and is asked only for the dividend. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 300_000, 900_000, 1_500_000})
  void aServerCountsInBothSidesOfItsNewPoolsRatioAtOnce(long readAfterBeatUs) {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.readAfterUs = readAfterBeatUs;
    SourceHost stayer = fleet.addServer("a", "ams", config -> config.label("pool", "new"));
    SourceHost moved = fleet.addServer("b", "ams", config -> config.label("pool", "old"));
    fleet.show(stayer, "depth", "queue", Map.of("x", 1.0, "y", 3.0));
    fleet.show(moved, "depth", "queue", Map.of("x", 5.0, "y", 3.0));
    fleet.put("all", "sum(max_over_time(depth[20s])) within 5%");
    fleet.put(
        "share",
        "sum(max_over_time(depth{pool='new', queue='x'}[20s]))"
            + " / sum(max_over_time(depth{pool='new'}[20s])) within 5% tolerate 1 missing");
    fleet.runBeats(20);

    moved.reload(
        SourceConfig.builder("b")
            .label("site", "ams")
            .label("pool", "new")
            .relay(fleet.world.relaysOf("ams").get(0).address())
            .build());
    List<Answer> answers = fleet.answers("share", 5);

    assertThat(answers).allMatch(Answer::mayBeActedOn).anyMatch(answer -> answer.members() == 2);
    for (Answer answer : answers) {
      boolean hasBoth = answer.members() - answer.missing() == 2;
      Range value = requireNonNullElse(answer.reported(), answer.range());
      assertThat(hasBoth ? 6.0 / 12 : 1.0 / 4).isBetween(value.lo(), value.hi());
    }
  }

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
