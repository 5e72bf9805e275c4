package io.leeway.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class DriverTest {
  private final BlockingQueue<Object> seen = new LinkedBlockingQueue<>();
  private final EventLoops loops = new EventLoops("test", 1, seen::add);
  private final Driver driver = loops.newDriver();

  @AfterEach
  void stop() {
    loops.close();
  }

  @Test
  void pollsOnceAfterABatch() throws InterruptedException {
    startRecordingPolls();
    driver.call(
        () -> {
          driver.execute(() -> seen.add("a"));
          driver.execute(() -> seen.add("b"));
          return driver;
        });

    assertThat(seen.take() + " " + seen.take() + " " + seen.take()).isEqualTo("a b poll");
    assertThat(seen.poll(100, MILLISECONDS)).isNull();
  }

  @Test
  void pollsAgainAtTheTimeAskedFor() throws InterruptedException {
    long dueUs = Clock.SYSTEM.monotonicUs() + 50_000;
    driver.execute(
        () ->
            driver.start(
                () -> {
                  if (Clock.SYSTEM.monotonicUs() < dueUs) {
                    return dueUs;
                  }
                  seen.add("due");
                  return Long.MAX_VALUE;
                }));

    assertThat(seen.poll(10, SECONDS)).isEqualTo("due");
  }

  @Test
  void reportsAMachineThatThrowsAndNeverRunsItAgain() throws InterruptedException {
    startRecordingPolls();
    IllegalStateException bug = new IllegalStateException();
    driver.execute(
        () -> {
          throw bug;
        });
    driver.execute(() -> seen.add("a later event"));

    assertThat(seen.take()).isSameAs(bug);
    assertThat(seen.poll(100, MILLISECONDS)).isNull();
  }

  @Test
  void countsAMalformedDatagramAndCarriesOn() throws IOException, InterruptedException {
    UdpPort port =
        new UdpPort(new InetSocketAddress("127.0.0.1", 0), null, loops, driver, new Counts());
    driver.execute(() -> port.start((from, datagram) -> seen.add(datagram)));
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.send(new DatagramPacket(new byte[] {1, 2, 3}, 3, port.address()));
      socket.send(new DatagramPacket(new byte[0], 0, port.address()));
    }
    while (loops.malformedInput().count() < 2) {
      Thread.sleep(10);
    }

    assertThat(seen).isEmpty();
    assertThatThrownBy(() -> new UdpPort(port.address(), null, loops, driver, new Counts()))
        .isInstanceOf(BindException.class)
        .hasMessageContaining("agents on " + Addresses.format(port.address()));
    driver.stop(port::close);
  }

  @Test
  void readsItsSocketsBetweenAnyTwoPolls() throws IOException, InterruptedException {
    UdpPort port =
        new UdpPort(new InetSocketAddress("127.0.0.1", 0), null, loops, driver, new Counts());
    driver.execute(() -> port.start((from, datagram) -> {}));
    AtomicInteger polls = new AtomicInteger();
    try (DatagramSocket socket = new DatagramSocket()) {
      Machine busy =
          () -> {
            if (polls.incrementAndGet() == 1) {
              // While it works a datagram arrives, and so does an event from another thread.
              sendMalformed(socket, port.address());
              driver.execute(() -> {});
            } else {
              seen.add(loops.malformedInput().count());
            }
            return Long.MAX_VALUE;
          };
      driver.execute(() -> driver.start(busy));

      assertThat(seen.take()).isEqualTo(1L);
    }
    driver.stop(port::close);
  }

  @Test
  void pollsBetweenLongEventsAndKeepsTheirOrder() throws InterruptedException {
    startRecordingPolls();

    driver.call(
        () -> {
          driver.execute(() -> takeLongOver("a"));
          driver.execute(() -> takeLongOver("b"));
          driver.execute(() -> seen.add("c"));
          return driver;
        });

    for (String expected : List.of("a", "poll", "b", "poll", "c", "poll")) {
      assertThat(seen.take()).isEqualTo(expected);
    }
  }

  private void takeLongOver(String event) {
    long untilUs = Clock.SYSTEM.monotonicUs() + 60_000;
    while (Clock.SYSTEM.monotonicUs() < untilUs) {
      Thread.onSpinWait();
    }
    seen.add(event);
  }

  private static void sendMalformed(DatagramSocket socket, InetSocketAddress to) {
    try {
      socket.send(new DatagramPacket(new byte[] {1, 2, 3}, 3, to));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startRecordingPolls() throws InterruptedException {
    driver.call(
        () -> {
          driver.start(
              () -> {
                seen.add("poll");
                return Long.MAX_VALUE;
              });
          return driver;
        });
    assertThat(seen.take()).isEqualTo("poll");
  }
}
