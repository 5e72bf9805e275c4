package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.link.Assignment;
import io.leeway.link.Heartbeat;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A coordinator whose clock is behind may give a relay an old roster for a moment. */
class StaleRosterTest {
  @Test
  void aServerThatHasRestartedDoesNotBecomeNewByIt() {
    ExporterFleet fleet = new ExporterFleet(1);
    SourceHost server = fleet.addServer("a", "ams");
    fleet.show(server, "heat", "core", Map.of("0", 95.0));
    fleet.put("peak", "max(max_over_time(heat[2m])) within 1 allow partial windows");
    fleet.show(server, "heat", "core", Map.of("0", 5.0));
    RelayHost relay = fleet.world.relaysOf("ams").get(0);
    CoordinatorHost owner = fleet.world.coordinators().get(0);
    fleet.world.network().corrupt(owner, StaleRosterTest::asBeforeAnyEnrolment);
    List.of(relay, server).forEach(Host::kill);
    List.of(relay, server).forEach(Host::start);
    fleet.runBeats(3);

    fleet.world.network().corrupt(owner, List::of);
    fleet.world.network().resetLinks(relay);
    fleet.runBeats(5);

    assertThat(fleet.answers("peak", 20))
        .extracting(Answer::reason)
        .containsOnly(Reason.WARMING_UP);
  }

  private static List<MessageCodec.Message> asBeforeAnyEnrolment(MessageCodec.Message message) {
    if (message instanceof Assignment given) {
      return List.of(
          new Assignment(
              given.session(),
              given.active(),
              given.timetable(),
              given.spreadUs(),
              given.metrics(),
              List.of()));
    }
    return message instanceof Heartbeat ? List.of(message) : List.of();
  }
}
