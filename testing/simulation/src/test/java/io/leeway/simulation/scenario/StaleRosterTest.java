package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.link.RunClaims;
import io.leeway.protocol.datagram.Order;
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
    // The restart is not recorded meanwhile, so its agent is never told that it is enrolled.
    fleet
        .world
        .network()
        .corrupt(
            fleet.world.relaysOf("ams").get(0),
            message -> message instanceof RunClaims ? List.of() : List.of(message));
    server.kill();
    server.start();
    fleet.runBeats(3);

    fleet
        .world
        .network()
        .corrupt(
            fleet.world.relaysOf("ams").get(0),
            message -> List.of(message instanceof Order order ? asToANewSource(order) : message));

    assertThat(fleet.answers("peak", 20))
        .extracting(Answer::reason)
        .containsOnly(Reason.WARMING_UP);
  }

  private static Order asToANewSource(Order order) {
    return new Order(
        order.source(),
        order.incarnation(),
        order.echo(),
        order.timetable(),
        order.offsetUs(),
        false,
        order.id() | Order.SOURCE_IS_NEW,
        order.rules(),
        order.twinned());
  }
}
