package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A whole fleet asks to join at once. */
class ColdStartTest {
  private static final int SERVERS_OF_A_SITE = 250;

  @Test
  void noServerHasToClaimItsIdTwice() {
    ScenarioCluster scene = new ScenarioCluster();
    List<String> sites = IntStream.range(0, 48).mapToObj(number -> "site" + number).toList();
    sites.forEach(site -> scene.world.addRelay(site, OptionalLong.empty()).start());
    scene.run(4 * BEAT_US);
    int before = scene.catalog().rosters().latest().sources();

    for (String site : sites) {
      for (int server = 0; server < SERVERS_OF_A_SITE; server++) {
        scene.startRun(site + "-" + server, site, 1);
      }
    }
    scene.run(BEAT_US / 2);

    assertThat(scene.catalog().rosters().latest().sources() - before)
        .isEqualTo(sites.size() * SERVERS_OF_A_SITE);
  }
}
