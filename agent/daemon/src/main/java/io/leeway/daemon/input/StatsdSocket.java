package io.leeway.daemon.input;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeInterval;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads StatsD's datagrams. A datagram does not say when it was sent, and waits in the kernel while
 * the process is paused or behind. So the lines that have been read are those of a known span of
 * time only at an instant when the socket is found empty, and samples are taken at such instants.
 */
final class StatsdSocket implements AutoCloseable {
  /** Takes a sample, while no more lines are passed on. */
  interface Sampler {
    /**
     * Is called once the backlog has been read.
     *
     * @param atUs the lines so far are exactly those that had arrived by this time
     * @param followsLoss whether the kernel has dropped datagrams since the last sample
     */
    void sample(long atUs, boolean followsLoss) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(StatsdSocket.class);
  private static final int MAX_DATAGRAM_BYTES = 65_535;
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;

  /** An idle socket is checked this often, which bounds how early a datagram may have come. */
  private static final long IDLE_CHECK_MS = 100;

  private final Clock clock;
  private final BiConsumer<String, TimeInterval> lines;
  private final DatagramChannel channel = DatagramChannel.open();
  private final Selector selector = Selector.open();
  private final UdpDrops drops;

  /** Guards the fields below. It is fair, so that a busy receiver does not starve the sampler. */
  private final Lock lock = new ReentrantLock(true);

  private final ByteBuffer datagram = ByteBuffer.allocate(MAX_DATAGRAM_BYTES);
  private final LineSplitter splitter = new LineSplitter();
  private long emptyAtUs;
  private boolean hasLost;

  /** Each line is passed on with the span of the monotonic clock in which it arrived. */
  StatsdSocket(InetSocketAddress listen, Clock clock, BiConsumer<String, TimeInterval> lines)
      throws IOException {
    this.clock = clock;
    this.lines = lines;
    this.drops = new UdpDrops(listen.getPort());
    this.emptyAtUs = clock.monotonicUs();
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES).bind(listen);
      channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    } catch (SocketException e) {
      close();
      throw new BindException("cannot listen for StatsD on " + listen + ": " + e.getMessage());
    }
  }

  /** Reads datagrams as they come, so that the kernel's buffer does not fill between samples. */
  void startReceiving() {
    Thread receiver = new Thread(this::receive, "receive statsd");
    receiver.setDaemon(true);
    receiver.start();
  }

  /** Reads the backlog and calls the sampler. Throws if the backlog outlasts the patience. */
  void sample(long patienceUs, Sampler sampler) throws IOException {
    lock.lock();
    try {
      long deadlineUs = clock.monotonicUs() + patienceUs;
      drain(deadlineUs);
      hasLost |= drops.haveRisen();
      if (hasLost) {
        // A datagram that came before a lost one must not be taken for news after the loss.
        drain(deadlineUs);
      }
      boolean followsLoss = hasLost;
      hasLost = false;
      sampler.sample(emptyAtUs, followsLoss);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    // The selector is closed first, since it would keep the port bound.
    try (channel) {
      selector.close();
    } catch (IOException e) {
      LOG.warn("The StatsD socket could not be closed", e);
    }
  }

  private void drain(long deadlineUs) throws IOException {
    while (readDatagram()) {
      if (clock.monotonicUs() > deadlineUs) {
        throw new IOException("datagrams come faster than they can be read");
      }
    }
  }

  /** Returns false if there was none. */
  private boolean readDatagram() throws IOException {
    lock.lock();
    try {
      long askedAtUs = clock.monotonicUs();
      if (channel.receive(datagram.clear()) == null) {
        emptyAtUs = askedAtUs;
        return false;
      }
      TimeInterval arrival = new TimeInterval(emptyAtUs, clock.monotonicUs());
      // A datagram that throws half way is as good as lost.
      boolean hadLost = hasLost;
      hasLost = true;
      splitter.feed(datagram.array(), datagram.position(), line -> lines.accept(line, arrival));
      splitter.finish(line -> lines.accept(line, arrival));
      hasLost = hadLost;
      return true;
    } finally {
      lock.unlock();
    }
  }

  private void receive() {
    try {
      while (true) {
        if (!readDatagram()) {
          selector.select(ready -> {}, IDLE_CHECK_MS);
        }
      }
    } catch (IOException | ClosedSelectorException e) {
      if (selector.isOpen()) {
        LOG.error("The StatsD socket failed: restart the agent", e);
      }
    }
  }
}
