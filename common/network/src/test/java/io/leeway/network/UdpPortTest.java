package io.leeway.network;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.ReportRequest;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class UdpPortTest {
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
        byte[] bytes = Datagram.WIRE.encode(new ReportRequest(source, 0, false));
        sender.send(new DatagramPacket(bytes, bytes.length, port.address()));
      }

      assertThat(outcomes.poll(30, SECONDS)).isEqualTo("bystander");
      assertThat(loops.malformedInput().count()).isEqualTo(1);
      runner.stop(port::close);
    }
  }

  private void receive(Datagram datagram) {
    if (datagram.source().equals("fatal")) {
      throw new IndexOutOfBoundsException("planted by the test");
    }
    outcomes.add(datagram.source());
  }
}
