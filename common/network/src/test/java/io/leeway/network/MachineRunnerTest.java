package io.leeway.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.StateMachine;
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
class MachineRunnerTest {
  private final BlockingQueue<Object> seen = new LinkedBlockingQueue<>();
  private final EventLoops loops = new EventLoops("test", 1, seen::add);
  private final MachineRunner runner = loops.newRunner();

  @AfterEach
  void stop() {
    loops.close();
  }

  @Test
  void pollsOnceAfterABatch() throws InterruptedException {
    startRecordingPolls();
    runner.call(
        () -> {
          runner.execute(() -> seen.add("a"));
          runner.execute(() -> seen.add("b"));
          return runner;
        });

    assertThat(seen.take() + " " + seen.take() + " " + seen.take()).isEqualTo("a b poll");
    assertThat(seen.poll(100, MILLISECONDS)).isNull();
  }

  @Test
  void anEventCanOvertakeThoseThatATurnHadNoTimeFor() throws InterruptedException {
    runner.call(
        () -> {
          runner.execute(
              () -> {
                long endUs = Clock.SYSTEM.monotonicUs() + 60_000;
                while (Clock.SYSTEM.monotonicUs() < endUs) {
                  Thread.onSpinWait();
                }
              });
          runner.execute(() -> seen.add("waiting"));
          runner.executeFirst(() -> seen.add("first"));
          return runner;
        });

    assertThat(seen.take() + " " + seen.take()).isEqualTo("first waiting");
  }

  @Test
  void pollsAgainAtTheTimeAskedFor() throws InterruptedException {
    long dueUs = Clock.SYSTEM.monotonicUs() + 50_000;
    runner.execute(
        () ->
            runner.start(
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
  void doesNotWakeForATimeThatHasBeenPutOff() throws InterruptedException {
    long[] dueUs = {Clock.SYSTEM.monotonicUs() + 200_000};
    runner.execute(
        () ->
            runner.start(
                () -> {
                  seen.add(dueUs[0]);
                  return dueUs[0];
                }));
    seen.take();

    runner.execute(() -> dueUs[0] = Long.MAX_VALUE);

    while (!seen.take().equals(Long.MAX_VALUE)) {
      // On a busy machine the first time may have come already.
    }
    assertThat(seen.poll(400, MILLISECONDS)).isNull();
  }

  @Test
  void reportsAMachineThatThrowsAndNeverRunsItAgain() throws InterruptedException {
    startRecordingPolls();
    IllegalStateException bug = new IllegalStateException();
    runner.execute(
        () -> {
          throw bug;
        });
    runner.execute(() -> seen.add("a later event"));

    assertThat(seen.take()).isSameAs(bug);
    assertThat(seen.poll(100, MILLISECONDS)).isNull();
  }

  @Test
  void countsAMalformedDatagramAndCarriesOn() throws IOException, InterruptedException {
    UdpPort port =
        new UdpPort(new InetSocketAddress("127.0.0.1", 0), null, loops, runner, new Counts());
    runner.execute(() -> port.start((from, datagram) -> seen.add(datagram)));
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.send(new DatagramPacket(new byte[] {1, 2, 3}, 3, port.address()));
      socket.send(new DatagramPacket(new byte[0], 0, port.address()));
    }
    while (loops.malformedInput().count() < 2) {
      Thread.sleep(10);
    }

    assertThat(seen).isEmpty();
    assertThatThrownBy(() -> new UdpPort(port.address(), null, loops, runner, new Counts()))
        .isInstanceOf(BindException.class)
        .hasMessageContaining("agents on " + Addresses.format(port.address()));
    runner.stop(port::close);
  }

  @Test
  void readsItsSocketsBetweenAnyTwoPolls() throws IOException, InterruptedException {
    UdpPort port =
        new UdpPort(new InetSocketAddress("127.0.0.1", 0), null, loops, runner, new Counts());
    runner.execute(() -> port.start((from, datagram) -> {}));
    AtomicInteger polls = new AtomicInteger();
    try (DatagramSocket socket = new DatagramSocket()) {
      StateMachine busy =
          () -> {
            if (polls.incrementAndGet() == 1) {
              // While it works a datagram arrives, and so does an event from another thread.
              sendMalformed(socket, port.address());
              runner.execute(() -> {});
            } else {
              seen.add(loops.malformedInput().count());
            }
            return Long.MAX_VALUE;
          };
      runner.execute(() -> runner.start(busy));

      assertThat(seen.take()).isEqualTo(1L);
    }
    runner.stop(port::close);
  }

  @Test
  void pollsBetweenLongEventsAndKeepsTheirOrder() throws InterruptedException {
    startRecordingPolls();

    runner.call(
        () -> {
          runner.execute(() -> takeLongOver("a"));
          runner.execute(() -> takeLongOver("b"));
          runner.execute(() -> seen.add("c"));
          return runner;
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
    runner.call(
        () -> {
          runner.start(
              () -> {
                seen.add("poll");
                return Long.MAX_VALUE;
              });
          return runner;
        });
    assertThat(seen.take()).isEqualTo("poll");
  }
}
