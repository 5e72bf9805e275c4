package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Metadata;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More groups of one alert fire, and fall silent, than the catalog keeps rows for. */
class PageOverflowTest {
  private static final int VOLUMES = 100;
  private static final int SERVERS_WITH_ROOM = 20;

  /** This leaves an alert room for exactly 2,000 rows. */
  private static final Metadata WORDY = Metadata.of(Map.of(), Map.of("summary", "x".repeat(671)));

  private static final Labels OVERFLOW = Labels.of(Page.OVERFLOW);

  private final ExporterFleet fleet = new ExporterFleet(2);

  @ParameterizedTest
  @ValueSource(strings = {"used > 90", "max by (instance, volume) (used) > 90"})
  void aGroupWithoutRoomIsAwaitedAfterARestart(String condition) {
    List<SourceHost> servers =
        IntStream.range(0, SERVERS_WITH_ROOM + 3)
            .mapToObj(index -> fleet.addServer("s" + index, index % 2 == 0 ? "a" : "b"))
            .toList();
    servers.forEach(server -> fleet.show(server, "used", "volume", Map.of("root", 1.0)));
    SourceHost last = servers.get(SERVERS_WITH_ROOM);
    SourceHost dead = servers.get(SERVERS_WITH_ROOM + 1);
    fleet.put("full", condition + " tolerate 22 missing", WORDY);
    fail(dead);
    for (SourceHost server : servers.subList(0, SERVERS_WITH_ROOM + 1)) {
      fleet.show(server, "used", "volume", fullVolumesOf(server));
      fleet.runBeats(2);
      fail(server);
    }
    assertThat(rows()).containsKey(OVERFLOW).hasSize(SERVERS_WITH_ROOM * VOLUMES + 1);

    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.coordinators().forEach(Host::start);
    servers.subList(0, SERVERS_WITH_ROOM).forEach(this::recover);
    fleet.runBeats(10);
    assertThat(rows()).containsOnlyKeys(OVERFLOW);
    assertThat(fleet.latest("full").result().alert()).isEqualTo(AlertState.UNKNOWN);

    recover(last);
    fleet.runBeats(3);
    assertThat(fleet.latest("full").result().alert()).isEqualTo(AlertState.CLEAR);
    assertThat(rows()).isEmpty();
  }

  @Test
  void outagesThatOverlapDoNotHoldAnIncidentThatHadRoom() {
    assertThat(afterOutagesThatOverlap(SERVERS_WITH_ROOM)).isEqualTo(AlertState.CLEAR);
  }

  @Test
  void outagesThatOverlapDoNotHoldAnOverflow() {
    assertThat(afterOutagesThatOverlap(SERVERS_WITH_ROOM + 1)).isEqualTo(AlertState.CLEAR);
  }

  /** Each site is heard in full after the incident, but some server is always missing. */
  private AlertState afterOutagesThatOverlap(int full) {
    List<SourceHost> ofA =
        IntStream.range(0, full + 1).mapToObj(index -> fleet.addServer("a" + index, "a")).toList();
    List<SourceHost> ofB = List.of(fleet.addServer("b0", "b"), fleet.addServer("b1", "b"));
    ofA.forEach(this::recover);
    ofB.forEach(this::recover);
    fleet.put("full", "sum by (site, volume) (used) > 90 tolerate 22 missing", WORDY);
    for (SourceHost server : ofA.subList(0, full)) {
      fleet.show(server, "used", "volume", fullVolumesOf(server));
      fleet.runBeats(2);
      fail(server);
    }
    ofA.subList(0, full - 1).forEach(this::recover);
    fleet.runBeats(3);

    fail(ofB.get(0));
    recover(ofA.get(full - 1));
    fleet.runBeats(10);
    return requireNonNull(fleet.latest("full").result().alert());
  }

  private static Map<String, Double> fullVolumesOf(SourceHost server) {
    return IntStream.range(0, VOLUMES)
        .boxed()
        .collect(Collectors.toMap(volume -> server + "-" + volume, volume -> 95.0));
  }

  private void fail(SourceHost server) {
    fleet.stopShowing(server);
    fleet.runBeats(1);
  }

  private void recover(SourceHost server) {
    fleet.show(server, "used", "volume", Map.of("root", 1.0));
  }

  private Map<Labels, Page> rows() {
    return fleet.world.coordinators().get(0).coordinatorApi().catalog().pages().of("full");
  }
}
