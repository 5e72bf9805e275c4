package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.Report;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * An agent writes version 5 between its hello and the reply, which the simulated network leaves
 * out. Here a server without the gauge does so for its first reports to a restarted relay.
 */
class RestartedRelayMembersTest {
  @Test
  void oneEarlyReportMakesNoMember() {
    assertNoMemberAfterEarlyReports(1);
  }

  @Test
  void threeEarlyReportsMakeNoMember() {
    assertNoMemberAfterEarlyReports(3);
  }

  private static void assertNoMemberAfterEarlyReports(int count) {
    ExporterFleet fleet = new ExporterFleet(2);
    fleet.addServer("a", "fra", config -> config.gauges("gpu")).set(0, 1);
    SourceHost without = fleet.addServer("b", "fra", config -> config.gauges("cpu"));
    fleet.show(without, "other", "card", Map.of("0", 0.0));
    fleet.declare(new Metric("gpu", "", 0, 100, 1));
    fleet.runBeats(4);
    fleet.put("q", "sum(gpu) within 1");
    fleet.runBeats(4);

    fleet.world.relaysOf("fra").forEach(Host::kill);
    fleet.world.relaysOf("fra").forEach(Host::start);
    AtomicInteger reports = new AtomicInteger();
    fleet
        .world
        .network()
        .corrupt(
            without,
            sent ->
                sent instanceof Report report && reports.getAndIncrement() < count
                    ? List.of(report.withDating(null))
                    : List.of(sent));

    // The zone is silent until its agents have had time to greet the new relay.
    assertThat(fleet.answers("q", 1)).extracting(Answer::reason).containsOnly(Reason.ZONE_SILENT);
    assertThat(fleet.answers("q", 8)).extracting(Answer::members).containsOnly(1);
  }
}
