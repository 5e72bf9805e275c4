package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RegroupedHoldersTest {
  @Test
  void aLostHolderOutlastsItsRelaysRestartAndARegrouping() {
    ExporterFleet fleet = new ExporterFleet(1);
    SourceHost dead = fleet.addServer("a", "ams");
    fleet.show(dead, "requests", "app", Map.of("web", 100.0));
    fleet.show(fleet.addServer("b", "ams"), "requests", "app", Map.of("web", 100.0));
    fleet.addServer("c", "ams");
    fleet.put("apps", "sum by (app) (requests) within 1 tolerate 40% missing");
    fleet.runBeats(4);
    dead.kill();
    fleet.stopShowing(dead);
    fleet.runBeats(4);
    RelayHost relay = fleet.world.relaysOf("ams").get(0);
    relay.kill();
    relay.start();
    fleet.runBeats(12);

    fleet.addServer("d", "ams", config -> config.label("app", "db"));
    fleet.runBeats(10);

    assertThat(fleet.latest("apps").missingSources()).containsExactly("a");
    assertThat(fleet.latest("apps").groups())
        .filteredOn(group -> "web".equals(group.labels().get("app")))
        .singleElement()
        .matches(group -> group.result().actOn() == null);
  }
}
