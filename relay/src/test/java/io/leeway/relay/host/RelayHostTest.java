package io.leeway.relay.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.network.EventLoops;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.time.ClockError;
import io.leeway.relay.RelayConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RelayHostTest {
  private static final int PATIENCE_MS = 30_000;

  private final AtomicBoolean failNext = new AtomicBoolean();

  /** The test plays a coordinator. If the exception were not contained, it would stop this JVM. */
  @Test
  void aRelayThatThrowsHangsUpAndStartsAgain() throws IOException {
    InetAddress loopback = InetAddress.getByName("127.0.0.1");
    try (ServerSocket coordinator = new ServerSocket(0, 0, loopback);
        EventLoops loops = new EventLoops("relay", 1)) {
      coordinator.setSoTimeout(PATIENCE_MS);
      ClockError faulty = this::throwOnceWhenTold;
      RelayConfig config =
          new RelayConfig(
              "zone", "relay", List.of("127.0.0.1:" + coordinator.getLocalPort()), faulty);
      InetSocketAddress anyPort = new InetSocketAddress(loopback, 0);
      RelayHost host = RelayHost.start(config, anyPort, null, loops, TrafficMeter.inMemory());
      try (host;
          Socket first = coordinator.accept()) {
        first.setSoTimeout(PATIENCE_MS);
        failNext.set(true);

        // Returns only when the relay has hung up.
        first.getInputStream().readAllBytes();

        assertThat(failNext).isFalse();
        try (Socket second = coordinator.accept()) {
          second.setSoTimeout(PATIENCE_MS);
          assertThat(second.getInputStream().read()).isNotNegative();
        }
      }
    }
  }

  private OptionalLong throwOnceWhenTold() {
    if (failNext.getAndSet(false)) {
      throw new IllegalStateException("planted by the test");
    }
    return OptionalLong.of(1_000);
  }
}
