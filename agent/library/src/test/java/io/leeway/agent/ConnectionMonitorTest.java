package io.leeway.agent;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.time.Clock;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An agent that cannot connect says why in its log. */
class ConnectionMonitorTest {

  @Test
  void eachRelayThatCannotBeReachedIsNamed() throws Exception {
    try (DatagramSocket deaf = new DatagramSocket(new InetSocketAddress("127.0.0.1", 0))) {
      KeyRing keys = KeyRing.random();
      SourceConfig.Builder config =
          SourceConfig.builder("lonely")
              .relay(InetSocketAddress.createUnresolved("[no such host]", 7420))
              .relay(InetSocketAddress.createUnresolved("127.0.0.1", deaf.getLocalPort()))
              .keys(() -> keys);

      assertThat(firstLineOf(config.gauges("g").build()))
          .contains("127.0.0.1:" + deaf.getLocalPort() + " does not reply")
          .contains("[no such host]:7420 has a name that cannot be looked up");
    }
  }

  @Test
  void aMissingJoinTokenIsNamed(@TempDir Path dir) throws Exception {
    SourceConfig.Builder config =
        SourceConfig.builder("keyless")
            .relay(new InetSocketAddress("127.0.0.1", 1))
            .keyFile(dir.resolve("own.key"), dir.resolve("join.token"));

    assertThat(firstLineOf(config.gauges("g").build())).contains("there is no key", "join.token");
  }

  @Test
  void aPauseEndsTheRestBetweenChecksOfTheKey() throws Exception {
    AtomicInteger ticks = new AtomicInteger();
    Clock pausedInSecondTick =
        new Clock() {
          private int readings;

          @Override
          public long monotonicUs() {
            return 0;
          }

          @Override
          public long wallUs() {
            return ++readings < 4 ? 0 : 60_000_000;
          }
        };

    assertThat(
            ConnectionMonitor.restWhile(() -> ticks.incrementAndGet() > 0, 4, pausedInSecondTick))
        .isFalse();
    assertThat(ticks).hasValue(2);
  }

  private static String firstLineOf(SourceConfig config) throws Exception {
    CompletableFuture<String> line = new CompletableFuture<>();
    Handler handler =
        new Handler() {
          @Override
          public void publish(LogRecord entry) {
            String message = new SimpleFormatter().formatMessage(entry);
            if (message.startsWith(config.id())) {
              line.complete(message);
            }
          }

          @Override
          public void flush() {}

          @Override
          public void close() {}
        };
    Logger log = Logger.getLogger(ConnectionMonitor.class.getName());
    log.addHandler(handler);
    try (Agent ignored = Agent.start(config)) {
      return line.get(60, SECONDS);
    } finally {
      log.removeHandler(handler);
    }
  }
}
