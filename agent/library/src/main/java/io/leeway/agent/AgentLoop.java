package io.leeway.agent;

import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.seal.PacketCodec;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.MalformedMessageException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.UnsupportedAddressTypeException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A thread and a socket that run sources: one on a real server, or thousands in a simulated fleet.
 * Each still sends its own datagrams. Any thread may call.
 */
public final class AgentLoop implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(AgentLoop.class.getName());
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;

  /**
   * After this many the timers are run, so that a flood of datagrams cannot hold up the reports.
   */
  private static final int DATAGRAMS_PER_TURN = 256;

  /**
   * After this many the socket is read. Sources that repeat their hellos can fall due faster than
   * they are served, and only the replies will stop them.
   */
  private static final int TIMERS_PER_TURN = 64;

  private static final long IDLE_US = 1_000_000;
  private static final double WARNINGS_PER_SECOND = 1.0 / 60;

  private final DatagramChannel channel;
  private final Selector selector;
  private final Thread thread;
  private final ByteBuffer received = ByteBuffer.allocateDirect(2 * Datagram.MAX_BYTES);
  private final Map<String, Hosted> hosted = new ConcurrentHashMap<>();
  private final Timers<Hosted> timers = new Timers<>();

  /** A stack linked through the sources themselves, so that waking one allocates nothing. */
  private final AtomicReference<@Nullable Hosted> woken = new AtomicReference<>();

  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong bytesSent = new AtomicLong();
  private final AtomicLong refused = new AtomicLong();
  private final TokenBucket warnings =
      new TokenBucket(1, WARNINGS_PER_SECOND, Clock.SYSTEM.monotonicUs());
  private volatile boolean running = true;
  private volatile boolean hasFailed;

  /** The woken sources that have been taken off the stack and not yet polled. */
  private @Nullable Hosted toPoll;

  /** The socket has been read since then without being found empty. */
  private long backlogSinceUs = Long.MAX_VALUE;

  public AgentLoop(InetSocketAddress bindAddress, String threadName) throws IOException {
    selector = Selector.open();
    channel = DatagramChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
      channel.bind(bindAddress).configureBlocking(false).register(selector, SelectionKey.OP_READ);
    } catch (IOException e) {
      channel.close();
      selector.close();
      throw e;
    }
    thread = new Thread(this::run, threadName);
    thread.setDaemon(true);
    thread.start();
  }

  /**
   * Starts a source.
   *
   * @param clock its monotonic time must be the system's
   * @param passes which datagrams get through, either way; a test can cut the source off with it
   */
  public Source add(SourceConfig config, Clock clock, Predicate<Datagram> passes) {
    return add(config, clock, passes, store -> {});
  }

  /** The same, with feeds that are there before the source can say that it has no such series. */
  public Source add(
      SourceConfig config,
      Clock clock,
      Predicate<Datagram> passes,
      Consumer<SeriesStore> addFeeds) {
    return add(new Hosted(config, clock, passes, null), addFeeds);
  }

  /** Starts a source with the series of one whose loop has been closed. */
  public Source addSuccessor(Source predecessor, SourceConfig config, Predicate<Datagram> passes) {
    return add(new Hosted(config, Clock.SYSTEM, passes, predecessor), store -> {});
  }

  private Source add(Hosted entry, Consumer<SeriesStore> addFeeds) {
    addFeeds.accept(entry.source.series());
    if (hosted.putIfAbsent(entry.source.id(), entry) != null) {
      throw new IllegalArgumentException(
          "a source named " + entry.source.id() + " is already running");
    }
    entry.isHosted = true;
    entry.wake();
    return entry.source;
  }

  /** Stops a source without telling its relay, as a crash would. */
  public void remove(Source source) {
    Hosted entry = hosted.get(source.id());
    if (entry != null && entry.source == source) {
      entry.isHosted = false;
      hosted.remove(source.id(), entry);
    }
  }

  /** Whether its last turn ran to its end. */
  boolean isWorking() {
    return !hasFailed && thread.isAlive();
  }

  /** How many datagrams the sources have sent, whether or not they got through. */
  public long sent() {
    return sent.get();
  }

  /** The bytes in the datagrams that were handed to the socket. */
  public long bytesSent() {
    return bytesSent.get();
  }

  /** How many datagrams were garbage, forged or replayed. */
  public long refused() {
    return refused.get();
  }

  @Override
  public void close() {
    running = false;
    selector.wakeup();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    try (channel;
        selector) {
      Repeater.untilInterrupted(this::takeTurn);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "the agent's socket could not be closed", e);
    }
  }

  private void takeTurn() throws IOException, InterruptedException {
    if (!running) {
      throw new InterruptedException();
    }
    try {
      if (hasFailed) {
        recover();
      }
      receive();
      pollWoken();
      long waitUs = pollTimers();
      hasFailed = false;
      if (waitUs > 0) {
        selector.select(key -> {}, (waitUs + 999) / 1_000);
      }
    } catch (IOException | RuntimeException | Error e) {
      hasFailed = true;
      throw e;
    }
  }

  /** Makes anew what the turn that failed may have left half changed. */
  private void recover() {
    timers.clear();
    for (Hosted entry : hosted.values()) {
      entry.source.recover();
      entry.dueUs = Long.MAX_VALUE;
      entry.poll();
    }
  }

  private void receive() throws IOException {
    backlogSinceUs = Math.min(backlogSinceUs, Clock.SYSTEM.monotonicUs());
    for (int i = 0; i < DATAGRAMS_PER_TURN; i++) {
      if (!(channel.receive(received.clear()) instanceof InetSocketAddress from)) {
        backlogSinceUs = Long.MAX_VALUE;
        return;
      }
      try {
        Hosted entry = hosted.get(PacketCodec.claimedSource(received.flip()));
        if (entry != null) {
          entry.receive(from, received);
        }
      } catch (MalformedMessageException e) {
        refuse(from, e);
      } catch (RuntimeException bug) {
        refuse(from, bug);
        recover();
      }
    }
  }

  private void refuse(InetSocketAddress from, RuntimeException problem) {
    long count = refused.incrementAndGet();
    if (warnings.tryTake(Clock.SYSTEM.monotonicUs())) {
      LOG.log(
          Level.WARNING,
          "Refused a datagram from {0} ({1} refused so far): {2}",
          from,
          count,
          problem instanceof MalformedMessageException ? problem.getMessage() : problem);
    }
  }

  private void pollWoken() {
    if (toPoll == null) {
      toPoll = woken.getAndSet(null);
    }
    while (toPoll != null) {
      Hosted entry = toPoll;
      toPoll = entry.nextWoken;
      // Left in place, the link would keep a source in memory after it has been removed.
      entry.nextWoken = null;
      entry.isWoken.set(false);
      entry.poll();
    }
  }

  /** Returns the time until the next one, or zero if some may still be due. */
  private long pollTimers() {
    for (int i = 0; i < TIMERS_PER_TURN; i++) {
      if (timers.isEmpty()) {
        return IDLE_US;
      }
      long dueUs = timers.firstDueUs();
      long waitUs = dueUs - Clock.SYSTEM.monotonicUs();
      if (waitUs > 0) {
        return waitUs;
      }
      Hosted entry = timers.removeFirst();
      if (entry.dueUs == dueUs) {
        entry.dueUs = Long.MAX_VALUE;
        entry.poll();
      }
    }
    return 0;
  }

  private final class Hosted {
    final Source source;
    final Predicate<Datagram> passes;
    final PacketCodec codec;
    final AtomicBoolean isWoken = new AtomicBoolean();
    volatile boolean isHosted;
    @Nullable Hosted nextWoken;
    long dueUs = Long.MAX_VALUE;

    Hosted(
        SourceConfig config,
        Clock clock,
        Predicate<Datagram> passes,
        @Nullable Source predecessor) {
      this.passes = passes;
      this.codec =
          config.keys() == null
              ? PacketCodec.plain(this::transmit)
              : PacketCodec.atSource(config.id(), config.keys(), clock, this::transmit);
      this.source =
          new Source(
              config, clock, new SplittableRandom(seed()), this::send, this::wake, predecessor);
    }

    void wake() {
      if (isWoken.compareAndSet(false, true)) {
        do {
          nextWoken = woken.get();
        } while (!woken.compareAndSet(nextWoken, this));
        selector.wakeup();
      }
    }

    void poll() {
      if (!isHosted) {
        return;
      }
      source.shareMemoryAmong(hosted.size());
      long nextUs = source.poll();
      if (nextUs < dueUs) {
        dueUs = nextUs;
        timers.add(nextUs, this);
      }
    }

    void receive(InetSocketAddress from, ByteBuffer packet) {
      Datagram datagram = codec.receive(from, packet);
      if (datagram != null && passes.test(datagram)) {
        source.onDatagram(from, datagram, Clock.SYSTEM.monotonicUs() - backlogSinceUs);
        poll();
      }
    }

    private void send(InetSocketAddress to, Datagram datagram) {
      if (passes.test(datagram)) {
        codec.send(to, datagram);
      } else {
        sent.incrementAndGet();
      }
    }

    private void transmit(InetSocketAddress to, byte[] packet) {
      if (to.isUnresolved()) {
        return;
      }
      sent.incrementAndGet();
      bytesSent.addAndGet(packet.length);
      try {
        channel.send(ByteBuffer.wrap(packet), to);
      } catch (IOException | UnsupportedAddressTypeException e) {
        LOG.log(Level.DEBUG, "a datagram to {0} was not sent: {1}", to, e.getMessage());
      }
    }
  }

  /** Servers cloned from one image and started together must still draw different incarnations. */
  private static long seed() {
    return new SecureRandom().nextLong();
  }
}
