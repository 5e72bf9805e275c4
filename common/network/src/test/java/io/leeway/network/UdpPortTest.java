package io.leeway.network;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.seal.PacketCodec.Challenged;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class UdpPortTest {
  private static final int BURST = 50;

  private final BlockingQueue<Object> outcomes = new LinkedBlockingQueue<>();

  @Test
  void anExceptionFromADatagramCostsOnlyThatDatagram() throws Exception {
    try (EventLoops loops = new EventLoops("test", 1, outcomes::add);
        DatagramSocket sender = new DatagramSocket()) {
      MachineRunner runner = loops.newRunner();
      UdpPort port =
          new UdpPort(new InetSocketAddress("127.0.0.1", 0), null, loops, runner, new Counts());
      runner.execute(() -> port.start((from, datagram) -> receive(datagram)));

      for (String source : List.of("fatal", "bystander")) {
        send(sender, port, source);
      }

      assertThat(outcomes.poll(30, SECONDS)).isEqualTo("bystander");
      assertThat(loops.malformedInput().count()).isEqualTo(1);
      runner.stop(port::close);
    }
  }

  @Test
  void aBurstIsStampedBeforeItIsHandledAndTheSocketIsWatchedAgainAfterIt() throws Exception {
    try (EventLoops loops = new EventLoops("test", 1, outcomes::add);
        DatagramSocket sender = new DatagramSocket()) {
      MachineRunner runner = loops.newRunner();
      UdpPort port =
          new UdpPort(new InetSocketAddress("127.0.0.1", 0), null, loops, runner, new Counts());
      List<Long> arrivedAtUs = new CopyOnWriteArrayList<>();
      List<Long> handledAtUs = new CopyOnWriteArrayList<>();
      UdpPort.Receiver slow =
          (from, datagram, salt, atUs) -> {
            arrivedAtUs.add(atUs);
            handledAtUs.add(Clock.SYSTEM.monotonicUs());
            LockSupport.parkNanos(600_000);
            outcomes.add(datagram.source());
          };
      for (int i = 0; i < BURST; i++) {
        send(sender, port, "s" + i);
      }
      runner.execute(() -> port.start(slow, source -> 0, Challenged.IGNORED));

      for (int i = 0; i < BURST; i++) {
        assertThat(outcomes.poll(30, SECONDS)).isEqualTo("s" + i);
      }
      assertThat(arrivedAtUs).allMatch(atUs -> atUs <= handledAtUs.get(0));

      Thread.sleep(100);
      long sentAtUs = Clock.SYSTEM.monotonicUs();
      send(sender, port, "later");
      assertThat(outcomes.poll(30, SECONDS)).isEqualTo("later");
      assertThat(arrivedAtUs.get(BURST)).isGreaterThanOrEqualTo(sentAtUs);
      runner.stop(port::close);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aDatagramThatWaitsForABusyLoopIsTimedFromItsArrival() throws Exception {
    try (EventLoops loops = new EventLoops("test", 1, outcomes::add);
        DatagramSocket sender = new DatagramSocket()) {
      MachineRunner runner = loops.newRunner();
      UdpPort port =
          new UdpPort(new InetSocketAddress("127.0.0.1", 0), null, loops, runner, new Counts());
      runner.execute(
          () ->
              port.start(
                  (from, datagram, salt, atUs) -> outcomes.add(atUs), id -> 0, Challenged.IGNORED));
      for (int i = 0; i < 10; i++) {
        send(sender, port, "prompt");
        assertThat(outcomes.poll(30, SECONDS)).isInstanceOf(Long.class);
      }
      Semaphore work = new Semaphore(0);
      runner.execute(
          () -> {
            outcomes.add("busy");
            work.acquireUninterruptibly();
          });
      assertThat(outcomes.poll(30, SECONDS)).isEqualTo("busy");

      long sentAtUs = Clock.SYSTEM.monotonicUs();
      send(sender, port, "waiting");
      Thread.sleep(300);
      long freedAtUs = Clock.SYSTEM.monotonicUs();
      work.release();

      assertThat((Long) outcomes.poll(30, SECONDS)).isBetween(sentAtUs, freedAtUs - 100_000);
      runner.stop(port::close);
    }
  }

  private static void send(DatagramSocket sender, UdpPort to, String source) throws IOException {
    byte[] bytes = Datagram.WIRE.encode(new ReportRequest(source, 0, false));
    sender.send(new DatagramPacket(bytes, bytes.length, to.address()));
  }

  private void receive(Datagram datagram) {
    if (datagram.source().equals("fatal")) {
      throw new IndexOutOfBoundsException("planted by the test");
    }
    outcomes.add(datagram.source());
  }
}
