package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 4103. A tolerance counts the servers of zones whose values stay within their filters. */
class QuietToleranceTest {
  private static final String REST = " within 2% tolerate 5% missing";

  private final ExporterFleet fleet = new ExporterFleet(1);
  private final List<SourceHost> servers = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(strings = {"sum(req)", "avg(req)", "max(req)", "max by (app) (req)"})
  void oneDeadServerOf39IsTolerated(String expression) {
    start(expression + REST);
    servers.remove(0).kill();

    assertThat(areUsable(30)).containsOnly(true);
  }

  @Test
  void butNotOnceMostOthersHaveLostTheSeriesWithinTheFilters() {
    start("max(req{app=\"web\"})" + REST);
    for (int index = servers.size() - 1; index >= 0; index--) {
      if (index % 13 >= 3) {
        fleet.show(servers.remove(index), "req", "app", Map.of("other", 100.0));
      }
    }
    assertThat(areUsable(3)).containsOnly(true);
    servers.remove(0).kill();

    assertThat(areUsable(5)).endsWith(false, false, false);
  }

  private void start(String query) {
    for (String site : List.of("a", "b", "c")) {
      for (int index = 0; index < 13; index++) {
        servers.add(fleet.addServer(site + index, site));
      }
    }
    showNewValues();
    fleet.put("q", query);
    fleet.runBeats(5);
    assertThat(areUsable(15)).containsOnly(true);
  }

  private List<Boolean> areUsable(int beats) {
    List<Boolean> usable = new ArrayList<>();
    for (int beat = 0; beat < beats; beat++) {
      showNewValues();
      fleet.runBeats(1);
      usable.add(fleet.latest("q").result().actOn() != null);
    }
    return usable;
  }

  private void showNewValues() {
    servers.forEach(
        server -> fleet.show(server, "req", "app", Map.of("web", random.nextDouble(100, 101))));
  }
}
