package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Status;
import io.leeway.link.Probe;
import io.leeway.link.evidence.MovePlan;
import io.leeway.link.evidence.Plan;
import io.leeway.model.membership.Pins;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import io.leeway.simulation.world.Writes;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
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
  void anUntrustedRelayIsSentTheSameWhateverTheOtherZonesHold() {
    assertThat(rulesAndProbesSentToB(Pins.UNTRUSTED, 1))
        .isNotEmpty()
        .isEqualTo(rulesAndProbesSentToB(Pins.UNTRUSTED, 7));
    assertThat(rulesAndProbesSentToB(Pins.NONE, 1))
        .isNotEqualTo(rulesAndProbesSentToB(Pins.NONE, 7));
  }

  /** Every answer must be bounded meanwhile. Zone b's values do not depend on the scale. */
  private static Set<String> rulesAndProbesSentToB(Pins pins, double scaleOfA) {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.submit(new FleetChange.PinZone("b", pins));
    fleet.declare(new Metric("load", "", 0, 1_000, 1));
    Map<SourceHost, Double> loads = new LinkedHashMap<>();
    for (String site : List.of("a", "b")) {
      for (int n = 1; n <= 4; n++) {
        double load = (site.equals("a") ? scaleOfA : 1) * (10 * n + 3);
        SourceHost server = fleet.addServer(site + n, site, config -> config.gauges("load"));
        Scrape.Builder page = new Scrape.Builder(name -> true);
        page.add("bytes", Labels.of("customer", "c" + n), load)
            .add("bytes", Labels.of("customer", "shared"), 2 * load)
            .add("time_bucket", Labels.of("le", "1"), load)
            .add("time_bucket", Labels.of("le", "2"), 500 + load)
            .add("time_bucket", Labels.of("le", "+Inf"), 500 + load);
        fleet.show(server, page.build());
        loads.put(server, load);
      }
    }
    Set<String> sent = new TreeSet<>();
    fleet.world.network().tap(tapOf(fleet.world.relaysOf("b").get(0), sent));
    fleet.runBeats(4);
    List<String> queries =
        List.of(
            "sum(load) within 1%",
            "max(load) within 1",
            "quantile(0.5, load) within 0.1",
            "topk(2, load) within 1",
            "sum(load) > 300",
            "sum by (customer) (bytes) within 1%",
            "topk(2, sum by (customer) (bytes)) within 1%",
            "histogram_quantile(0.9, sum by (le) (time_bucket)) within 5%");
    queries.forEach(query -> fleet.put("q" + queries.indexOf(query), query));
    loads.forEach((server, load) -> server.set(0, load));
    fleet.runBeats(6);
    for (int beat = 0; beat < 20; beat++) {
      double factor = 1 + beat % 5 * 0.1;
      loads.forEach((server, load) -> server.set(0, load * factor));
      fleet.runBeats(1);
      for (int query = 0; query < queries.size(); query++) {
        assertThat(fleet.latest("q" + query).status())
            .as(queries.get(query))
            .isEqualTo(Status.BOUNDED);
      }
    }
    return sent;
  }

  private static Wiretap tapOf(Host relay, Set<String> sent) {
    return new Wiretap() {
      @Override
      public void onSent(Host from, Host to, MessageCodec.Message message) {
        if (to == relay && message instanceof Plan plan) {
          plan.rules().forEach(rule -> sent.add(rule.rule() + " " + rule.stretch()));
          Stream.ofNullable(plan.moves())
              .flatMap(moves -> moves.targets().stream())
              .forEach(target -> sent.add(target.toString()));
        } else if (to == relay && message instanceof Probe probe) {
          sent.add(probe.toString());
        }
      }
    };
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
