package io.leeway.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TcpStreamTest {
  private static final int PACKET_BYTES = 1_448;
  private static final Conditions FAR = Conditions.delayed(100_000, 0);

  private final World world = new World(1);
  private final List<Long> arrivedAtMs = new ArrayList<>();
  private Conditions forward = FAR;
  private final TcpStream stream = new TcpStream(world, () -> forward, () -> FAR);

  @Test
  void slowStartDoublesTheWindowEachRoundTrip() {
    send(10);
    send(20);
    send(40);
    send(1);
    runUntilMs(10_000);

    assertThat(arrivedAtMs).containsExactly(100L, 300L, 500L, 700L);
  }

  @Test
  void anIdleConnectionStartsSlowlyAgain() {
    send(70);
    runUntilMs(3_000);
    send(30);
    runUntilMs(10_000);

    assertThat(arrivedAtMs).containsExactly(500L, 3_300L);
  }

  @Test
  void aLostPacketThatOthersFollowIsResentAfterARoundTrip() {
    forward = FAR.plus(Conditions.CUT);
    send(1);
    forward = FAR;
    send(1);
    runUntilMs(10_000);

    assertThat(arrivedAtMs).containsExactly(300L, 300L);
  }

  @Test
  void aLastPacketWaitsForATimerThatBacksOff() {
    forward = FAR.plus(Conditions.CUT);
    send(1);
    runUntilMs(1_300);
    forward = FAR;
    runUntilMs(10_000);

    assertThat(arrivedAtMs).containsExactly(400L + 800 + 1_600 + 100);
  }

  @Test
  void everythingArrivesInOrderThroughHeavyLoss() {
    Conditions bad = new Conditions(0.2, 0, 10_000, 50_000);
    TcpStream lossy = new TcpStream(world, () -> bad, () -> bad);
    List<Integer> arrived = new ArrayList<>();
    List<Integer> sent = IntStream.range(0, 200).boxed().toList();

    sent.forEach(n -> lossy.send(1 + 50 * n, () -> arrived.add(n)));
    runUntilMs(3_600_000);

    assertThat(arrived).isEqualTo(sent);
  }

  private void send(int packets) {
    stream.send(
        packets * PACKET_BYTES,
        () -> arrivedAtMs.add((world.timeline().nowUs() - World.START_US) / 1_000));
  }

  private void runUntilMs(long ms) {
    world.timeline().runUntil(World.START_US + ms * 1_000);
  }
}
