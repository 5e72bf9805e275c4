package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnreadInputsTest {
  private final ExporterFleet fleet = new ExporterFleet(3);

  @Test
  @ExpectedToFail("Bug 3100: an agent gives a name up only to another input of its own server")
  void anUnreadInputOfAnotherJobOnAnotherServerCostsNothing() {
    fleet.show(fleet.addServer("lb", "a"), "sessions", "job", Map.of("haproxy", 7.0));
    SourceHost database = fleet.addServer("db", "a");
    database
        .source()
        .series()
        .addFeed(FeedConfig.of(Duration.ZERO).withLabels(Labels.of("job", "node")))
        .fail();
    fleet.put("q", "sum(sessions) within 1%");
    fleet.runBeats(6);

    assertThat(fleet.latest("q").status()).isEqualTo(Status.BOUNDED);
  }
}
