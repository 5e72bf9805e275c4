package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.ExpressionPiece;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.Network;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of two servers has an agent of an earlier version. */
class OldAgentTest {
  private final ExporterFleet fleet = new ExporterFleet(2);
  private final SourceHost old = fleet.addServer("old", "ams", config -> config.gauges("load"));

  @BeforeEach
  void start() {
    SourceHost current = fleet.addServer("new", "ams", config -> config.gauges("load"));
    fleet
        .world
        .network()
        .corrupt(old, sent -> List.of(sent instanceof Hello hello ? ofVersion(11, hello) : sent));
    for (SourceHost server : List.of(old, current)) {
      server.set(0, 10);
      fleet.show(server, "queue", "pool", Map.of("a", 3.0));
    }
    fleet.declare(new Metric("load", "", 0, 100, 1));
    fleet.runBeats(6);
    fleet.put("gauges", "sum(load) within 1");
    fleet.put("series", "sum(queue) within 1");
    fleet.runBeats(6);
  }

  @Test
  void itsGaugesAndItsSeriesCount() {
    assertThat(fleet.latest("gauges").status()).isEqualTo(Status.BOUNDED);
    assertHolds(fleet.latest("gauges"), 20);
    assertThat(fleet.latest("series").status()).isEqualTo(Status.BOUNDED);
    assertHolds(fleet.latest("series"), 6);
  }

  @Test
  void oneOfVersion11IsMissingFromALongListAndIsSentNoneOfItsPieces() {
    List<String> sent = new ArrayList<>();
    Network.Lie noting =
        message -> {
          if (message instanceof ExpressionPiece piece) {
            sent.add(piece.source());
          }
          return List.of(message);
        };
    fleet.world.relaysOf("ams").forEach(it -> fleet.world.network().corrupt(it, noting));
    putALongListBesideVersion11();

    assertThat(sent).containsOnly("new");
    assertThat(fleet.latest("listed").missingSources()).containsExactly("old");
    assertThat(fleet.latest("series").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void oneOfVersion11IsCalledOutdatedForALongList() {
    putALongListBesideVersion11();

    assertThat(fleet.latest("listed").reason()).isEqualTo(Reason.AGENT_OUTDATED);
  }

  /** The list fits one datagram, but such an agent cannot compile it, and drops it (bug 5359). */
  @Test
  void oneOfVersion11IsCalledOutdatedForAListOfManyShortValues() {
    Network.Lie dropping =
        sent ->
            sent instanceof ExpressionOrder order && order.source().equals("old")
                ? List.of()
                : List.of(sent);
    fleet.world.relays().forEach(relay -> fleet.world.network().corrupt(relay, dropping));
    String pools = IntStream.range(100, 320).mapToObj(n -> "|" + n).collect(joining());
    fleet.put("listed", "sum(queue{pool=~\"a%s\"}) within 1".formatted(pools));
    fleet.runBeats(6);

    assertThat(fleet.latest("listed").reason()).isEqualTo(Reason.AGENT_OUTDATED);
  }

  private void putALongListBesideVersion11() {
    String pools = IntStream.range(0, 500).mapToObj(n -> "|pool" + n).collect(joining());
    fleet.put("listed", "sum(queue{pool=~\"a%s\"}) within 1".formatted(pools));
    fleet.runBeats(6);
  }

  private static void assertHolds(Answer answer, double truth) {
    Range range = requireNonNull(answer.range());
    assertThat(truth).isBetween(range.lo(), range.hi());
  }

  private static Hello ofVersion(int version, Hello hello) {
    return new Hello(
        hello.source(),
        hello.incarnation(),
        hello.sentAtUs(),
        hello.leaving(),
        hello.labels(),
        hello.gauges(),
        hello.limits(),
        version,
        true,
        0);
  }
}
