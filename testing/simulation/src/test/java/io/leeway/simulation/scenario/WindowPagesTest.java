package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alert on a window over answers is clear, and ends its page, only as a plain one would. */
class WindowPagesTest {
  private static final String AS_RULE = " tolerate 2 missing allow partial windows, no series";

  private final ExporterFleet fleet = new ExporterFleet(1);
  private final List<SourceHost> servers =
      IntStream.range(0, 6).mapToObj(index -> fleet.addServer("s" + index, "ams")).toList();

  /** Bugs 5110 and 5259. One innocent server has had no last report since before the alert. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "avg_over_time(sum(load)[20s:2s]) > 900",
        "min_over_time(max by (site) (load)[20s:2s]) > 800",
        "max_over_time(sum by (k) (load)[20s:2s]) > 800"
      })
  void aDeadServersPageOutlastsTheLossOfItsLastReportUntilItIsRetired(String rule) {
    showAll(100);
    fleet.runBeats(10);
    servers.get(1).kill();
    fleet.runBeats(5);
    fleet.put("q", rule + AS_RULE);
    fleet.show(servers.get(0), "load", "k", Map.of("own", 900.0));
    fleet.runBeats(20);
    servers.get(0).kill();
    fleet.runBeats(20);
    for (int crash = 0; crash < 2; crash++) {
      crashTheRelayAndTheCoordinator();
      fleet.runBeats(40);
      assertThat(fleet.activePages("q")).hasSize(1);
    }

    fleet.submit(new Command.Retire(List.of("s0")));
    fleet.runBeats(30);
    assertThat(fleet.activePages("q")).isEmpty();
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  @Test
  void aPageEndsWithItsTroubleThoughAnInnocentServersLastReportWasLost() {
    showAll(100);
    fleet.put("q", "avg_over_time(sum(load)[20s:2s]) > 900" + AS_RULE);
    fleet.runBeats(10);
    servers.get(1).kill();
    fleet.runBeats(5);
    showAll(300);
    fleet.runBeats(20);
    crashTheRelayAndTheCoordinator();
    fleet.runBeats(30);
    assertThat(fleet.activePages("q")).hasSize(1);

    showAll(100);
    fleet.runBeats(20);
    assertThat(fleet.activePages("q")).isEmpty();
  }

  /** Bug 5260. */
  @Test
  void aLivingServerThatIsOverALimitLeavesTheAlertUnknownWhileItIs() {
    showAll(1);
    fleet.put("q", "min_over_time(max by (k) (load)[10m:2s]) > 100" + AS_RULE);
    fleet.runBeats(20);
    fleet.show(
        servers.get(0),
        "load",
        "k",
        IntStream.range(0, 600).boxed().collect(toMap(index -> "t" + index, index -> 900.0)));
    fleet.runBeats(10);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.UNKNOWN);

    showAll(1);
    fleet.runBeats(10);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  @Test
  void aLongWindowThatSeesNothingNowIsNotClear() {
    showAll(1);
    fleet.put("q", "max_over_time(sum(load)[1d:2s]) > 100" + AS_RULE);
    fleet.runBeats(100);
    servers.subList(0, 3).forEach(fleet::stopShowing);
    fleet.runBeats(10);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.UNKNOWN);

    showAll(1);
    fleet.runBeats(10);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  /** Bug 6251. If the server dies before the rule is put, only the older divisor has its report. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShareOfGoodRequestsIsClearBesideADeadServer(boolean diesFirst) {
    String all = "avg_over_time(sum(load)[1m:2s])";
    showAll(100);
    fleet.put("older", all + " > 900" + AS_RULE);
    fleet.runBeats(10);
    if (diesFirst) {
      servers.get(0).kill();
    }
    fleet.put("q", "1 - avg_over_time(sum(load{k=\"a\"})[1m:2s]) / " + all + " > 0.01" + AS_RULE);
    fleet.runBeats(10);
    if (!diesFirst) {
      servers.get(0).kill();
    }
    fleet.runBeats(50);

    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  /** Bug 5262. */
  @Test
  void anAbsenceDoesNotPageWhileItsLastHolderIsInMaintenanceNorAsThatEnds() {
    showAll(1);
    fleet.show(servers.get(0), "backups", "k", Map.of("a", 1.0));
    fleet.put("q", "absent_over_time(max by (k) (backups)[20s:10s]) > 0" + AS_RULE);
    fleet.runBeats(40);
    fleet.submit(new FleetChange.StartMaintenance("w", List.of("s0"), null, 90_000_000, ""));
    assertThat(fleet.answers("q", 80))
        .noneMatch(answer -> answer.result().alert() == AlertState.FIRING);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);

    showAll(1);
    fleet.runBeats(30);
    assertThat(fleet.activePages("q")).hasSize(1);
  }

  @Test
  void anAlertThatIsClearWithoutALivingServerSaysSo() {
    showAll(1);
    fleet.put("q", "max_over_time(max(load)[20s:2s]) > 100" + AS_RULE);
    fleet.runBeats(20);
    fleet.stopShowing(servers.get(0));
    fleet.runBeats(100);

    CoordinatorApi api = fleet.world.coordinators().get(0).coordinatorApi();
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
    assertThat(api.subqueriesOf(requireNonNull(api.catalog().queries().get("q"))))
        .singleElement()
        .extracting(hidden -> List.copyOf(api.latest(hidden).result().missingSources()))
        .isEqualTo(List.of("s0"));
  }

  private void crashTheRelayAndTheCoordinator() {
    fleet.world.coordinators().get(0).kill();
    fleet.world.relaysOf("ams").get(0).kill();
    fleet.runBeats(3);
    fleet.world.coordinators().get(0).start();
    fleet.world.relaysOf("ams").get(0).start();
  }

  private void showAll(double load) {
    servers.forEach(server -> fleet.show(server, "load", "k", Map.of("a", load)));
  }
}
