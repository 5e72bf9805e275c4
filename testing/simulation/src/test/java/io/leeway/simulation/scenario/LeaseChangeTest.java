package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseChangeTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  /** A client that is changing coordinator may see no more than the answers on either side. */
  @Test
  void aLapseLeavesAGapEvenIfTheLeaseAndTheRelaysChangeDuringIt() {
    long lastBeatUs = Timetable.DEFAULT.beatAtOrBefore(scene.nowUs());
    long backAtUs = lastBeatUs + 2_400_000;
    Runnable resume = scene.source("a1").pause();
    scene.submit(new Command.Configure(new Settings(withABeatSoonAfter(backAtUs), 0)));
    for (Host relay : scene.world.relaysOf("a")) {
      relay.kill();
      relay.start();
    }

    List<Told> told = new ArrayList<>(scene.run(backAtUs - scene.nowUs()));
    resume.run();
    told.addAll(scene.run(8 * SECOND_US));

    assertThat(told)
        .filteredOn(
            one -> one.answer().query().equals("a") && one.answer().status() == Status.BOUNDED)
        .isNotEmpty()
        .allMatch(one -> one.atUs() > Timetable.DEFAULT.expiryOf(lastBeatUs));
  }

  /** Every old answer has expired before any new one is given, even after two changes at once. */
  @ParameterizedTest
  @ValueSource(longs = {2_000_000, 2_100_000, 2_500_000, 2_900_000})
  void answersUnderDifferentLeasesAreNeverCurrentTogether(long leaseUs) {
    Timetable slow = new Timetable(5 * SECOND_US);
    scene.submit(new Command.Configure(new Settings(slow, 0)));
    List<Told> before = scene.run(20 * SECOND_US);
    long expiresUs = before.stream().mapToLong(one -> one.answer().expiresUs()).max().orElseThrow();
    scene.submit(new Command.Configure(new Settings(new Timetable(2_200_000), 0)));
    scene.submit(new Command.Configure(new Settings(new Timetable(leaseUs), 0)));

    assertThat(scene.run(12 * SECOND_US))
        .anyMatch(one -> one.answer().status() == Status.BOUNDED)
        .allMatch(one -> one.atUs() > expiresUs);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_100_000, 2_400_000, 2_500_000, 2_900_000})
  void anAlertThatChangesWithTheLeaseIsNeverGivenOutAfterItExpires(long leaseUs) {
    scene.put("high", "sum(load) by (id) > 105 within 0.1%");
    scene.run(8 * SECOND_US);
    scene.submit(new Command.Configure(new Settings(new Timetable(leaseUs), 0)));

    assertThat(scene.run(20 * SECOND_US))
        .anyMatch(one -> one.answer().result().alert() == AlertState.FIRING)
        .allMatch(one -> one.atUs() < one.answer().expiresUs());
  }

  /** The lease is shorter than the silence, and the beat comes before the last answer expires. */
  private static Timetable withABeatSoonAfter(long instantUs) {
    return LongStream.range(2_001, 2_200)
        .mapToObj(leaseMs -> new Timetable(leaseMs * 1_000))
        .filter(
            timetable -> Math.abs(timetable.beatAfter(instantUs) - instantUs - 250_000) < 50_000)
        .findFirst()
        .orElseThrow();
  }
}
