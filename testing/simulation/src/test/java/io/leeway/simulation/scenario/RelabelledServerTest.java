package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.SourceHost;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RelabelledServerTest {
  /** The long lease keeps the roster from changing while the query is answered. */
  @Test
  void aServerThatMovesBetweenGroupsCountsOnce() {
    ExporterFleet fleet = new ExporterFleet(1);
    SourceHost before = fleet.addServer("s", "a", config -> config.label("pool", "old"));
    fleet.show(before, "x", "disk", Map.of("sda", 1.0));
    fleet.submit(new Command.Configure(new Settings(new Timetable(20_000_000), 0)));
    fleet.runBeats(30);
    fleet.put("pools", "sum by (pool) (x) within 1% every 1s");
    fleet.runBeats(30);
    before.kill();
    SourceHost after = fleet.addServer("s", "a", config -> config.label("pool", "new"));
    fleet.show(after, "x", "disk", Map.of("sda", 1.0));
    fleet.runBeats(3);

    assertThat(fleet.answers("pools", 20)).isNotEmpty().allMatch(answer -> answer.members() == 1);
  }
}
