package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.link.evidence.MovePlan;
import io.leeway.link.evidence.Plan;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import io.leeway.simulation.world.Writes;
import java.util.HashSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a zone's relay is told of the other zones. */
class RelayLearnsTest {
  private final ExporterFleet fleet = new ExporterFleet(1);

  @Test
  @ExpectedToFail(
      value = "Bug 518: a relay sizes its filters from the total",
      withExceptions = AssertionError.class)
  void aRelayIsNotSentTheTotalOfAQuery() {
    assertThat(hostsSentTheTotalOfAAndB()).isEmpty();
  }

  @Test
  void aZoneWithNoMemberOfAQueryIsNotSentItsTotal() {
    assertThat(hostsSentTheTotalOfAAndB())
        .isSubsetOf(fleet.world.relaysOf("a").get(0), fleet.world.relaysOf("b").get(0));
  }

  private Set<Host> hostsSentTheTotalOfAAndB() {
    addServer("a", 437);
    addServer("b", 100);
    addServer("c", 11);
    Set<Host> told = new HashSet<>();
    fleet
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                MovePlan moves = message instanceof Plan plan ? plan.moves() : null;
                if (moves != null) {
                  moves.targets().stream()
                      .map(MovePlan.NewTarget::target)
                      .filter(Objects::nonNull)
                      .filter(target -> Math.abs(target.level() - 537) < 6)
                      .forEach(target -> told.add(to));
                }
              }
            });

    Writes writes = new Writes(fleet.world);
    writes.submit(new Command.DeclareMetric(new Metric("load", "", 0, 1_000, 1)), outcome -> {});
    fleet.runBeats(4);
    writes.submit(
        new Command.PutQuery("total", Query.parse("sum(load{id=~\"a|b\"}) within 1%")),
        outcome -> {});
    fleet.runBeats(6);
    return told;
  }

  private void addServer(String site, double load) {
    fleet.world.addRelay(site, OptionalLong.empty()).start();
    SourceConfig.Builder config =
        SourceConfig.builder(site)
            .gauges("load")
            .relay(fleet.world.relaysOf(site).get(0).address());
    SourceHost server = fleet.world.addSource(site, config.build());
    server.start();
    server.set(0, load);
  }
}
