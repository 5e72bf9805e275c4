package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Notice;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.SourceHost;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A server has a gauge, and series of the same name with a label that the server lacks. */
class HiddenGaugeTest {
  private static final String QUERY = "sum(inflight{site='ams', code!='500'}) within 1";

  private final ExporterFleet fleet = new ExporterFleet(2);

  HiddenGaugeTest() {
    fleet.declare(new Metric("inflight", "", 0, 1000, 1));
    SourceHost both = fleet.addServer("a", "ams", config -> config.gauges("inflight"));
    both.set(0, 15);
    fleet.show(both, "inflight", "code", Map.of("500", 10.0, "200", 5.0));
  }

  @Test
  void aQueryKeepsToTheSeriesWhenAServerWithTheLabelJoins() {
    fleet.put("q", QUERY);
    addServerWithTheLabel();

    assertIsOfSeries();
  }

  @Test
  void aQueryMeansTheSameIfItIsPutAfterThat() {
    addServerWithTheLabel();
    fleet.put("q", QUERY);

    assertIsOfSeries();
  }

  @Test
  void aSpikeOfAGaugeThatAQueryDoesNotReadIsNoNoticeOfIt() {
    ScenarioCluster scene = new ScenarioCluster();
    scene.startRun("labelled", "a", 1);
    scene.startWithInput("unlabelled", "a");
    scene.put("run", "max(load{run='r1'}) within 1");
    scene.run(12 * ScenarioCluster.BEAT_US);

    scene.set("unlabelled", 900);
    scene.run(ScenarioCluster.BEAT_US);

    assertThat(
            scene.notices().stream()
                .filter(notice -> notice.source().equals("unlabelled"))
                .map(Notice::query))
        .containsOnly("a");
  }

  private void addServerWithTheLabel() {
    fleet.addServer("b", "fra", config -> config.label("code", "x").gauges("inflight")).set(0, 1);
  }

  private void assertIsOfSeries() {
    fleet.runBeats(6);
    assertThat(fleet.latest("q").range()).isEqualTo(Range.exactly(5));
  }
}
