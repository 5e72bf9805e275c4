package io.leeway.daemon.otlp;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

/** A sender that keeps its connection is not taken for two because it pushes seldom. */
class ConnectionsTest extends OtlpFixture {
  private static final InetSocketAddress SENDER = new InetSocketAddress("127.0.0.1", 40_000);

  @Test
  void aConnectionKeepsItsNumberForAsLongAsTheServerKeepsItOpen() {
    Connections connections = new Connections();
    long number = connections.numberOf(SENDER, 0);

    assertThat(connections.numberOf(SENDER, MINUTES.toMicros(10))).isEqualTo(number);
    assertThat(connections.numberOf(SENDER, MINUTES.toMicros(22))).isGreaterThan(number);
  }

  /** The JDK reads this once, so only a process of its own could show a connection that stays. */
  @Test
  void theServerIsToldToKeepAnIdleConnectionForTenMinutes() throws IOException {
    new OtlpServer(new InetSocketAddress("127.0.0.1", 0), streams).close();

    assertThat(System.getProperty("sun.net.httpserver.idleInterval")).isEqualTo("600");
  }
}
