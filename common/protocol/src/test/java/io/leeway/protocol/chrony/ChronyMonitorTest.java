package io.leeway.protocol.chrony;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ManualClock;
import io.leeway.protocol.time.WallClock;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The replies were captured from chronyd 4.3. */
class ChronyMonitorTest {
  /** By chronyc: 1.284 us fast, with a root delay of 5.287 us and a dispersion of 0.477 us. */
  private static final String SYNCHRONISED =
      """
      060200000021000500000000000000000000000700000000000000007f0000017f000001000000000000000000000000
      0001000000020000000000006b3c48e53a28d899dd538e74cca1a865dc806ab4fb3392e8ef7b050afce52695e0b166fc
      d8f7856600817999""";

  private static final String FOLLOWING_NOTHING =
      """
      060200000021000500000000000000000000000700000000000000007f7f010100000000000000000000000000000000
      0000000000010000000000006b3c48df25f2ffe300000000000000000000000000000000000000000000000000000000
      0000000000000000""";

  private static final String UNSYNCHRONISED =
      """
      060200000021000500000000000000000000000700000000000000000000000000000000000000000000000000000000
      000000000000000300000000000000000000000000000000000000000000000000000000000000000000000004800000
      0480000000000000""";

  private final DatagramSocket chronyd = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final ManualClock clock = new ManualClock();
  private final ChronyMonitor monitor =
      new ChronyMonitor((InetSocketAddress) chronyd.getLocalSocketAddress(), clock);

  ChronyMonitorTest() throws IOException {}

  @AfterEach
  void stop() {
    chronyd.close();
  }

  @Test
  void theBoundIsChronysAndGrowsUntilTheReadingIsStale() throws IOException {
    assertThat(monitor.boundUs()).isEmpty();
    refreshWith(SYNCHRONISED);
    assertThat(monitor.boundUs()).hasValue(5 + 1);

    chronyd.close();
    clock.pass(10_000_000);
    monitor.refresh();
    assertThat(monitor.boundUs()).hasValue(5 + 2_001);

    clock.passUntil(ChronyMonitor.STALE_US);
    assertThat(monitor.boundUs()).isEmpty();
  }

  @Test
  void aClockThatIsNotSynchronisedHasNoBound() throws IOException {
    for (String reply : new String[] {UNSYNCHRONISED, FOLLOWING_NOTHING}) {
      refreshWith(SYNCHRONISED);
      refreshWith(reply);

      assertThat(monitor.boundUs()).isEmpty();
    }
  }

  @Test
  void aTruncatedReplyGivesNoBound() throws IOException {
    refreshWith(SYNCHRONISED.substring(0, 96));

    assertThat(monitor.boundUs()).isEmpty();
  }

  @Test
  void aReadingFromBeforeAStepIsStaleBeforeTheClockIsTrustedAgain() {
    assertThat(ChronyMonitor.STALE_US).isLessThan(WallClock.PROBATION_US);
  }

  private void refreshWith(String hex) throws IOException {
    CompletableFuture<Void> refreshed = CompletableFuture.runAsync(monitor::refresh);
    DatagramPacket packet = new DatagramPacket(new byte[Tracking.BYTES], Tracking.BYTES);
    chronyd.receive(packet);
    byte[] reply = HexFormat.of().parseHex(hex.replace("\n", ""));
    System.arraycopy(packet.getData(), 8, reply, 16, 4);
    packet.setData(reply);
    chronyd.send(packet);
    refreshed.join();
  }
}
