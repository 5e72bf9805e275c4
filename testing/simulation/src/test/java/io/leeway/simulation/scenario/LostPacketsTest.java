package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Network;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every site is 300 ms from the coordinators. */
class LostPacketsTest {
  private static final long ROUND_TRIP_US = 300_000;

  private final ScenarioCluster scene = farCluster();
  private final Network network = scene.world.network();

  @Test
  void lostPacketsNeitherCostNorDelayAnswers() {
    ScenarioCluster lossless = farCluster();
    lossless.run(10 * BEAT_US);
    scene.run(10 * BEAT_US);
    network.impair(
        (from, to) -> from instanceof CoordinatorHost != to instanceof CoordinatorHost,
        Conditions.lossy(0.03));

    List<Told> told = scene.run(300 * BEAT_US);

    assertAllBounded(told);
    Map<String, Long> losslessAgesUs =
        lossless.run(300 * BEAT_US).stream()
            .collect(toMap(LostPacketsTest::keyOf, LostPacketsTest::ageUs, Math::min));
    assertThat(told)
        .filteredOn(
            one -> ageUs(one) > losslessAgesUs.getOrDefault(keyOf(one), 0L) + ROUND_TRIP_US / 2)
        .hasSizeLessThan(told.size() / 100);
  }

  @Test
  void aFirewallThatBeginsToBlockDatagramsCostsNoAnswer() {
    Runnable unblock = network.blockLinkDatagrams();
    assertAllBounded(scene.run(25 * BEAT_US));

    unblock.run();
    assertAllBounded(scene.run(25 * BEAT_US));
  }

  @Test
  void aConfirmationThatIsHeldUpAtOneCoordinatorWidensNothing() {
    CoordinatorHost far = scene.world.coordinators().get(0);
    scene.runPastBeat(BEAT_US - 10_000);
    Runnable lift =
        scene.world.log().impair((host, way) -> host == far, Conditions.delayed(600_000, 0));

    List<Told> told = scene.run(BEAT_US);
    lift.run();

    assertAllBounded(told);
  }

  private static ScenarioCluster farCluster() {
    return new ScenarioCluster(world -> world.network().lengthenUplinks(ROUND_TRIP_US));
  }

  private static String keyOf(Told told) {
    return told.answer().query() + " at " + told.answer().timestampUs();
  }

  private static long ageUs(Told told) {
    return told.atUs() - told.answer().timestampUs();
  }

  private static void assertAllBounded(List<Told> told) {
    assertThat(told).isNotEmpty().allMatch(one -> one.answer().status() == Status.BOUNDED);
  }
}
