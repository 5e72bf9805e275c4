package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.link.evidence.Digest;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule with "or silent" fires for a server whose lease has run out, and for no other. */
class OrSilentTest {
  private final ExporterFleet fleet = new ExporterFleet(3);
  private final SourceHost server = fleet.addServer("a", "ams");

  OrSilentTest() {
    fleet.show(server, "up", "job", Map.of("node", 1.0));
    fleet.show(fleet.addServer("b", "ams"), "up", "job", Map.of("node", 1.0));
    fleet.put("down", "up == 0 for 0s or silent tolerate 1 missing allow no series");
    fleet.runBeats(3);
  }

  @Test
  void aServerThatItsRelayStillAwaitsIsNotSilent() {
    fleet.world.network().impair((from, to) -> from == server, Conditions.delayed(150_000, 0));
    fleet
        .world
        .network()
        .corrupt(
            fleet.world.relaysOf("ams").get(0),
            message ->
                message instanceof Digest digest && !digest.first() ? List.of() : List.of(message));

    assertThat(fleet.answers("down", 6))
        .extracting(answer -> answer.result().alert())
        .doesNotContain(AlertState.FIRING);
  }

  @Test
  void aServerKeepsItsLeaseWhileItsRelayDoesNotKnowTheTime() {
    fleet.world.relaysOf("ams").stream().skip(1).forEach(RelayHost::kill);
    RelayHost relay = fleet.world.relaysOf("ams").get(0);
    Runnable mend =
        fleet
            .world
            .network()
            .impair((from, to) -> to == relay && from instanceof CoordinatorHost, Conditions.CUT);
    relay.clock().stepWall(60_000_000);
    fleet.runBeats(3);

    List<SourceStatus> statuses = new ArrayList<>();
    fleet
        .world
        .timeline()
        .every(
            1_000, () -> Optional.ofNullable(relay.relay().statusOf("a")).ifPresent(statuses::add));
    mend.run();
    fleet.runBeats(3);

    assertThat(statuses).isNotEmpty().allMatch(SourceStatus::reporting);
  }

  @Test
  void aServerThatReportedBeforeItsRelayHadARosterIsAskedAgain() {
    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.relays().forEach(Host::kill);
    fleet
        .world
        .network()
        .corrupt(server, sent -> sent instanceof Hello ? List.of() : List.of(sent));
    fleet.world.relays().forEach(Host::start);
    fleet.runBeats(2);
    server.kill();
    List<Host> asked = new ArrayList<>();
    fleet
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                if (message instanceof ReportRequest) {
                  asked.add(to);
                }
              }
            });

    fleet.world.coordinators().forEach(Host::start);
    fleet.runBeats(5);

    assertThat(asked).contains(server);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1})
  void theAlertIsNotClearWhileTheRowOfASilentTargetIsBeingWritten(double formerly) {
    fleet.show(server, "up", "job", Map.of("node", formerly));
    fleet.runBeats(3);
    fleet.show(server, "up", "job", Map.of("node", 1.0));
    fleet.runBeats(5);
    server.kill();
    List<AlertState> states = new ArrayList<>();
    fleet
        .world
        .timeline()
        .every(
            BEAT_US / 100,
            () ->
                fleet.world.coordinators().stream()
                    .map(host -> fleet.latestAt(host, "down"))
                    .filter(answer -> answer.missing() > 0)
                    .forEach(answer -> states.add(answer.result().alert())));
    fleet.runBeats(3);

    assertThat(states).doesNotContain(AlertState.CLEAR).endsWith(AlertState.FIRING);
  }
}
