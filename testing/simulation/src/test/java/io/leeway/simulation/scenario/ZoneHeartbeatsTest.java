package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Heartbeat;
import io.leeway.link.RelayHeartbeat;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A zone costs few heartbeats, and still notices soon that it has lost its owner. */
class ZoneHeartbeatsTest {
  private final ScenarioCluster scene = new ScenarioCluster();
  private final List<RelayHost> relays = scene.world.relaysOf("a");
  private final List<Message> sent = new ArrayList<>();

  @BeforeEach
  void tapTheZone() {
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, Message message) {
                if (relays.contains(from) || relays.contains(to)) {
                  sent.add(message);
                }
              }
            });
  }

  @Test
  void aQuietZoneGetsFewerThanEightHeartbeatsABeatAndSuspectsNobody() {
    scene.run(50 * BEAT_US);

    assertThat(sent).filteredOn(Heartbeat.class::isInstance).hasSizeBetween(7 * 50, 8 * 50);
    assertThat(sent).noneMatch(ZoneHeartbeatsTest::isComplaint);
  }

  @Test
  void aRelayWhoseDigestsAreEchoedSendsItsOwnerNoHeartbeat() {
    scene.run(50 * BEAT_US);

    long toTheSuccessor = 50 * BEAT_US / LivenessTimes.IDLE_HEARTBEAT_US;
    assertThat(sent)
        .filteredOn(message -> message instanceof RelayHeartbeat it && it.status().active())
        .hasSizeBetween((int) toTheSuccessor - 1, (int) toTheSuccessor + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 310, 470, 700, 930, 1_200, 1_390, 1_520, 1_600, 1_790})
  void aCutIsNoticedWithinASecondAndTheZoneIsAdoptedAfterOneBeatWithoutIt(long afterBeatMs) {
    scene.runPastBeat(afterBeatMs * 1_000);
    long nextBeatUs = scene.nowUs() - afterBeatMs * 1_000 + BEAT_US;
    CoordinatorHost owner = cutOffTheOwner();

    scene.run(870_000);
    assertThat(sent).anyMatch(ZoneHeartbeatsTest::isComplaint);

    scene.run(nextBeatUs + 1_200_000 - scene.nowUs());
    assertThat(scene.ownerOf("a")).isNotSameAs(owner);
  }

  @Test
  void aQueryThatAwaitsTheZonesListDoesNotDelayItsAdoption() {
    scene.startRun("b3", "b", 1);
    scene.put("elsewhere", "sum(load{run='r1'}) within 1");
    scene.run(5 * BEAT_US);
    scene.runPastBeat(50_000);
    CoordinatorHost owner = cutOffTheOwner();

    scene.run(2_700_000);
    assertThat(scene.ownerOf("a")).isNotSameAs(owner);
  }

  private CoordinatorHost cutOffTheOwner() {
    CoordinatorHost owner = scene.ownerOf("a");
    scene
        .world
        .network()
        .impair(
            (from, to) ->
                (from == owner && relays.contains(to)) || (to == owner && relays.contains(from)),
            Conditions.CUT);
    return owner;
  }

  private static boolean isComplaint(Message message) {
    return message instanceof RelayHeartbeat heartbeat
        && !heartbeat.status().unreachable().isEmpty();
  }
}
