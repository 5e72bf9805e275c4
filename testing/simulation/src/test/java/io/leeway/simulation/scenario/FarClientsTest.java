package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clients of a far coordinator that has failed read from the others, and are still as far. */
class FarClientsTest {
  private static final long MS = 1_000;
  private static final long ONE_WAY_US = 150 * MS;

  private final ScenarioCluster scene =
      new ScenarioCluster(
          world ->
              world
                  .network()
                  .impair(
                      (from, to) ->
                          from instanceof CoordinatorHost
                              && to instanceof CoordinatorHost
                              && List.of(from, to).contains(world.coordinators().get(0)),
                      Conditions.delayed(ONE_WAY_US, 0)));
  private final CoordinatorHost far = scene.world.coordinators().get(0);
  private final List<CoordinatorHost> near = scene.world.coordinators().subList(1, 3);

  @ParameterizedTest
  @ValueSource(ints = {200, 800, 1_400})
  void aSilenceDuringASlowFailoverReachesThemBeforeTheirAnswersExpire(int phaseMs) {
    scene.run(10 * BEAT_US);
    String site =
        Stream.of("a", "b", "c", "d")
            .filter(each -> scene.ownerOf(each) == far)
            .findFirst()
            .orElseThrow();
    scene.runPastBeat(phaseMs * MS);

    far.kill();
    scene.source(site + 1).kill();
    scene.world.log().impair((host, way) -> true, Conditions.CUT);

    assertToldInTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void soDoesAStallOfTheCatalog(int beatsAfterTheFailure) {
    scene.run(10 * BEAT_US);
    scene.runPastBeat(400 * MS);
    far.kill();
    scene.run(beatsAfterTheFailure * BEAT_US);

    scene.world.log().impair((host, way) -> true, Conditions.CUT);

    assertToldInTime();
  }

  private void assertToldInTime() {
    long sendByUs = Timetable.DEFAULT.expiryOf(scene.nowUs()) - ONE_WAY_US;
    assertThat(scene.run(sendByUs - scene.nowUs()))
        .filteredOn(told -> told.answer().query().equals("all"))
        .filteredOn(told -> told.answer().status() != Status.BOUNDED)
        .extracting(Told::by)
        .containsAll(near);
  }
}
