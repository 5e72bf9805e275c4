package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 3984. The servers of a zone that the catalog has yet to open are missing members. */
class UnopenedZoneTest {
  private final PinnedSites sites = new PinnedSites();
  private final ScenarioCluster scene = sites.scene;

  @Test
  void itsServersAreNamedOnlyByTheQueriesThatSelectThem() {
    scene.put("tolerant", "sum(load) within 1% tolerate 2 missing");
    scene.put("bySite", "sum by (site) (load) within 1%");
    scene.run(2 * BEAT_US);
    loseTheCatalog();
    startTheZone();

    List<Told> told = scene.run(20 * BEAT_US);
    assertMissing(answersTo("all", told), "e1", "e2");
    assertThat(answersTo("all", told))
        .hasSize(3 * 20)
        .allMatch(one -> one.members() == 10 && one.reason() == Reason.NOT_ENROLLED);
    assertThat(answersTo("tolerant", told))
        .isNotEmpty()
        .allMatch(one -> one.result().actOn() != null);
    assertThat(answersTo("bySite", told)).isNotEmpty().allMatch(one -> one.groups().size() == 5);
    assertThat(answersTo("a", told)).isNotEmpty().allMatch(one -> one.status() == Status.BOUNDED);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 400_000, 900_000, 1_400_000, 1_790_000})
  void theyCountOnceAtEveryBeatWhileTheCatalogComesBack(long afterUs) {
    Runnable restore = loseTheCatalog();
    startTheZone();
    scene.run(afterUs);
    restore.run();

    assertThat(answersTo("all", scene.run(4 * BEAT_US)))
        .isNotEmpty()
        .allMatch(one -> one.members() == 10);
    assertBounded(answersTo("all", scene.run(8 * BEAT_US)), 10);
  }

  /**
   * The zone is then opened, and its roster or its servers' records may be committed or settled.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 2_000, 20_000, 200_000, 1_000_000})
  void theyAreNotLeftOutIfTheCatalogIsLostJustAfterItHasOpenedTheZone(long afterUs) {
    addHosts();
    while (scene.catalog().rosters().zoneNamed("e") == null) {
      scene.run(100);
    }
    scene.run(afterUs);
    loseTheCatalog();
    scene.run(2 * BEAT_US);

    assertThat(answersTo("all", scene.run(12 * BEAT_US)))
        .isNotEmpty()
        .allMatch(one -> one.members() == 10);
  }

  @Test
  void aGoodbyeEndsARunAndACrashDoesNot() {
    loseTheCatalog();
    startTheZone();
    scene.source("e1").source().leave();
    scene.scrap("e2");
    scene.run(3 * BEAT_US);

    assertMissing(answersTo("all", scene.run(12 * BEAT_US)), "e2");
  }

  @Test
  void theyStayMissingWhileTheirRelaysRestart() {
    loseTheCatalog();
    startTheZone();
    scene.world.relaysOf("e").forEach(Host::kill);
    scene.world.relaysOf("e").forEach(Host::start);

    assertMissing(answersTo("all", scene.run(12 * BEAT_US)), "e1", "e2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theyStayMissingWhenACoordinatorDiesToo(int dead) {
    loseTheCatalog();
    startTheZone();
    CoordinatorHost host = scene.world.coordinators().get(dead);
    host.kill();

    assertThat(answersTo("all", scene.run(12 * BEAT_US)))
        .filteredOn(one -> one.reason() != Reason.CATALOG_UNCONFIRMED)
        .isNotEmpty()
        .allMatch(one -> one.members() == 10);
  }

  /** Bug 4360. Witnesses may confirm its answers before a peer has renewed the lists. */
  @Test
  void theyStayMissingForACoordinatorThatWakesFromALongPause() {
    for (String site : List.of("a", "b", "c", "d")) {
      scene.put("with_" + site, "sum(load{site=~\"" + site + "|e\"}) within 1%");
    }
    scene.run(2 * BEAT_US);
    loseTheCatalog();
    startTheZone();
    for (int turn = 0; turn < 6; turn++) {
      Runnable resume = scene.world.coordinators().get(turn % 3).pause();
      scene.run(10 * BEAT_US + BEAT_US / 7);
      resume.run();

      List<Told> told = scene.run(6 * BEAT_US);
      for (String site : List.of("a", "b", "c", "d")) {
        assertThat(answersTo("with_" + site, told))
            .isNotEmpty()
            .noneMatch(one -> one.status() == Status.BOUNDED);
      }
    }
  }

  /** No operator could end them, since the catalog never hears of such a zone. */
  @Test
  void theyAreForgottenOnceTheirRelaysHaveGone() {
    loseTheCatalog();
    startTheZone();
    scene.world.relaysOf("e").forEach(Host::kill);
    List.of("e1", "e2").forEach(scene::scrap);
    scene.run(9 * BEAT_US);

    assertBounded(answersTo("all", scene.run(3 * BEAT_US)), 8);
  }

  @Test
  void aCoordinatorThatSleptWhileTheyWentSoonForgetsThemToo() {
    loseTheCatalog();
    startTheZone();
    Runnable resume = scene.world.coordinators().get(0).pause();
    scene.world.relaysOf("e").forEach(Host::kill);
    List.of("e1", "e2").forEach(scene::scrap);
    scene.run(10 * BEAT_US);
    resume.run();
    scene.run(5 * BEAT_US);

    assertBounded(answersTo("all", scene.run(3 * BEAT_US)), 8);
  }

  @Test
  void aRelayThatHearsNobodyCostsNoAnswer() {
    loseTheCatalog();
    scene.world.addRelay("e", OptionalLong.empty()).start();

    assertBounded(answersTo("all", scene.run(6 * BEAT_US)), 8);
  }

  private Runnable loseTheCatalog() {
    return scene.world.log().impair((host, way) -> true, Conditions.CUT);
  }

  private void addHosts() {
    scene.world.addRelay("e", OptionalLong.empty()).start();
    scene.world.addRelay("e", OptionalLong.empty()).start();
    scene.startRun("e1", "e", 1);
    scene.startRun("e2", "e", 1);
  }

  private void startTheZone() {
    scene.run(2 * BEAT_US);
    addHosts();
    scene.run(3 * BEAT_US);
  }

  private static void assertMissing(List<Answer> answers, String... servers) {
    assertThat(answers)
        .isNotEmpty()
        .allSatisfy(one -> assertThat(one.missingSources()).containsExactly(servers));
  }

  private static void assertBounded(List<Answer> answers, int members) {
    assertThat(answers)
        .isNotEmpty()
        .allMatch(one -> one.status() == Status.BOUNDED && one.members() == members);
  }
}
