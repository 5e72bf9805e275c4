package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Page;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Bug 5504: more servers are silent than the dead-host rule can list. */
class WideSilenceTest {
  private final ExporterFleet fleet = new ExporterFleet(1);

  @Test
  void aServerThatIsBackEndsItsPageAndOneThatIsUnlistedKeepsIt() {
    List<SourceHost> many =
        IntStream.range(0, 6_050).mapToObj(n -> fleet.addServer("many" + n, "ams")).toList();
    SourceHost back = fleet.addServer("back", "fra");
    SourceHost dead = fleet.addServer("dead", "fra");
    fleet.runBeats(8);
    fleet.put("q", "leeway_source_up == 0");
    fleet.runBeats(3);
    Stream.of(back, dead).forEach(SourceHost::kill);
    fleet.runBeats(4);
    many.forEach(SourceHost::kill);
    fleet.runBeats(3);
    assertThat(paged()).contains("back", "dead");

    back.start();
    fleet.runBeats(6);

    assertThat(paged()).contains("dead").doesNotContain("back");
  }

  private List<String> paged() {
    return fleet.activePages("q").stream()
        .map(Page::group)
        .map(group -> group.getOrDefault("instance", ""))
        .toList();
  }
}
