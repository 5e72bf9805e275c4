package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Healthy fleets whose queries need more polls or probes than usual. */
class CostOfPrecisionTest {
  private final ExporterFleet fleet = new ExporterFleet(3);
  private final Random random = new Random(1);
  private int reports;

  @Test
  void aFrequentQueryKeepsToItsBudgetAsServersJoin() {
    int servers = 800;
    fleet.put("fast", "sum(load) within 1% every 200ms");
    for (int server = 0; server < servers; server++) {
      fleet.show(
          fleet.addServer("s" + server, "site" + server % 4), "load", "cpu", Map.of("0", 1.0));
    }
    fleet.runBeats(4);
    fleet.world.network().tap(new ReportCounter());

    fleet.runBeats(1);

    int allowedToOneQuery = (servers + 20_000) / 2;
    assertThat(reports).isBetween(servers, servers + allowedToOneQuery);
  }

  @Test
  void aRankingOfMovingValuesIsBoundedOverVeryLongLinks() {
    fleet
        .world
        .network()
        .impair(
            (from, to) -> from instanceof CoordinatorHost || to instanceof CoordinatorHost,
            Conditions.delayed(200_000, 0));
    List<SourceHost> servers =
        IntStream.range(0, 6).mapToObj(n -> fleet.addServer("s" + n, "site" + n % 3)).toList();
    fleet.runBeats(10);
    fleet.put("top", "topk(3, sum by (customer) (bytes)) within 2%");

    List<Answer> answers = new ArrayList<>();
    for (int beat = 0; beat < 30; beat++) {
      Map<String, Double> bytes = new HashMap<>();
      for (int customer = 0; customer < 100; customer++) {
        bytes.put("c" + customer, random.nextDouble(900, 1_000) / (1 + (customer + beat) % 100));
      }
      servers.forEach(server -> fleet.show(server, "bytes", "customer", bytes));
      answers.addAll(fleet.answers("top", 1));
    }

    assertThat(answers.subList(10, 30)).map(Answer::status).containsOnly(Status.BOUNDED);
  }

  @Test
  void aRankingIsBoundedOverLongLinksWhenAnUnwatchedKeyJumpsCloseToItsLeaders() {
    fleet
        .world
        .network()
        .impair(
            (from, to) -> from instanceof CoordinatorHost || to instanceof CoordinatorHost,
            Conditions.delayed(170_000, 0));
    Map<String, Double> bytes = new HashMap<>(Map.of("first", 1_000.0, "second", 900.0));
    IntStream.range(0, 100).forEach(customer -> bytes.put("c" + customer, 10.0 + customer));
    List<SourceHost> servers =
        IntStream.range(0, 6).mapToObj(n -> fleet.addServer("s" + n, "site" + n % 3)).toList();
    servers.forEach(server -> fleet.show(server, "bytes", "customer", bytes));
    fleet.runBeats(10);
    fleet.put("top", "topk(2, sum by (customer) (bytes)) within 0.1%");
    fleet.runBeats(15);

    bytes.put("c0", servers.size() * 895.0);
    fleet.show(servers.get(0), "bytes", "customer", bytes);

    assertThat(fleet.answers("top", 4)).map(Answer::status).containsOnly(Status.BOUNDED);
  }

  private final class ReportCounter implements Wiretap {
    @Override
    public void onSent(Host from, Host to, Message message) {
      reports += message instanceof Report ? 1 : 0;
    }
  }
}
