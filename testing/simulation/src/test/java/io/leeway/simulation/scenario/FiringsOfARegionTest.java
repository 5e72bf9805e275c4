package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server pages inside a region that is cut off, and dies. Its page gets a row at healing. */
class FiringsOfARegionTest {
  private static final String FLEET = "max(load) > 500 %s tolerate 5 missing";

  private final PinnedSites sites = new PinnedSites();
  private final ScenarioCluster scene = sites.scene;
  private final List<CoordinatorHost> hosts = List.copyOf(scene.world.coordinators());
  private final CoordinatorHost local = hosts.get(0);

  FiringsOfARegionTest() {
    sites.addServer("a3", "a");
  }

  /** Bugs 5003, 5051 and 5303. The peers restart, so that none can send the missing entries. */
  @Test
  void thoughItsCoordinatorMustLoadASnapshot() {
    Runnable heal = pageAndDieInACut();
    scene.put("elsewhere", "sum(load{site=\"c\"}) within 1%");
    scene.world.log().compact(scene.catalog().toSnapshot());
    for (Host outside : hosts.subList(1, hosts.size())) {
      outside.kill();
      outside.start();
    }
    scene.run(5 * BEAT_US);
    heal.run();
    scene.run(15 * BEAT_US);

    assertThat(activeRows()).hasSize(1);
  }

  /** Bugs 5055 and 5305. */
  @ParameterizedTest
  @ValueSource(strings = {"for 5s", "for 0s keep_firing_for 5s"})
  void thoughItsWaitsWereEditedOutside(String waits) {
    Runnable heal = pageAndDieInACut();
    scene.put("Hot", FLEET.formatted(waits));
    heal.run();
    scene.run(20 * BEAT_US);

    assertThat(activeRows()).hasSize(1);
  }

  @Test
  void andEndsIfItsAlertNowAsksSomethingElse() {
    Runnable heal = pageAndDieInACut();
    scene.put("Hot", "max(load) > 950 tolerate 5 missing");
    heal.run();
    scene.run(15 * BEAT_US);

    assertThat(activeRows()).isEmpty();
    assertThat(scene.catalog().pages().ends().all()).hasSize(1);
    assertThat(hosts).allMatch(host -> host.coordinatorApi().pagesToSave().isEmpty());
  }

  /** Bug 5651. The region's copy of the catalog still has the row of the page before. */
  @Test
  void thoughItFiredUnderARowThatHadEnded() {
    sites.addServer("a4", "a");
    scene.put("Hot", "max(load{site=\"a\"}) > 500");
    scene.run(4 * BEAT_US);
    scene.set("a4", 900);
    scene.run(4 * BEAT_US);
    assertThat(activeRows()).hasSize(1);
    Runnable log = scene.world.log().impair((host, way) -> host == local, Conditions.CUT);
    Runnable peers =
        scene
            .world
            .network()
            .impair(
                (from, to) ->
                    hosts.contains(from) && hosts.contains(to) && (from == local || to == local),
                Conditions.CUT);
    scene.set("a4", 100);
    scene.run(8 * BEAT_US);
    assertThat(activeRows()).isEmpty();

    Runnable heal = sites.cutOff(local);
    scene.run(8 * SECOND_US);
    fireAndDie();
    List.of(heal, peers, log).forEach(Runnable::run);
    scene.run(15 * BEAT_US);

    assertThat(activeRows()).hasSize(1);
  }

  @Test
  void andMeanwhileNobodyOutsideIsSureThatThereIsNoPage() {
    scene.put("Unpaged", "(count(ALERTS{alertname=\"Hot\"}) or vector(0)) < 1");
    scene.run(4 * BEAT_US);
    assertThat(scene.read(hosts.get(1), "Unpaged").result().alert()).isEqualTo(AlertState.FIRING);

    pageAndDieInACut();

    assertThat(scene.read(hosts.get(1), "Unpaged").result().alert()).isEqualTo(AlertState.UNKNOWN);
  }

  /** {@code MirrorTest} takes this knowledge as given (bug 4141). */
  @Test
  void andSendersOutsideKnowThatItMayBePagingOnlyUntilTheCutHasHealed() {
    Runnable heal = pageAndDieInACut();
    assertThat(hosts.subList(1, hosts.size()))
        .allMatch(host -> host.coordinatorApi().mayRegionPageAlone());

    heal.run();
    scene.run(15 * BEAT_US);

    assertThat(hosts).noneMatch(host -> host.coordinatorApi().mayRegionPageAlone());
  }

  @Test
  @ExpectedToFail("Bug 5652: no step is made of an answer that the catalog has not confirmed")
  void aWindowOfTheWholeFleetPagesForAGroupInsideTheCut() {
    scene.put("Window", "max_over_time((max by (site) (load))[72s:3600ms]) > 500");
    scene.run(45 * BEAT_US);
    sites.cutOff(local);
    scene.run(8 * SECOND_US);

    scene.set("a3", 900);
    scene.run(10 * BEAT_US);

    assertThat(local.coordinatorApi().rowlessPagesOf("Window")).hasSize(1);
  }

  private Runnable pageAndDieInACut() {
    scene.put("Hot", FLEET.formatted(""));
    scene.run(12 * BEAT_US);
    Runnable heal = sites.cutOff(local);
    scene.run(8 * SECOND_US);
    fireAndDie();
    assertThat(local.coordinatorApi().rowlessPagesOf("Hot")).hasSize(1);
    return heal;
  }

  private void fireAndDie() {
    scene.set("a3", 900);
    scene.run(4 * BEAT_US);
    scene.source("a3").kill();
    scene.run(4 * BEAT_US);
  }

  private List<Page> activeRows() {
    return scene.catalog().pages().of("Hot").values().stream().filter(Page::isActive).toList();
  }
}
