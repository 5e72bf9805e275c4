package io.leeway.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads on which machines run. Hundreds of relays can share a few. */
public final class EventLoops implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoops.class);
  private static final int EXIT_BUG = 70;
  private static final int RESOLVER_THREADS = 4;
  private static final int HANDSHAKE_THREADS =
      Math.min(4, Runtime.getRuntime().availableProcessors());
  private static final int MAX_TASKS_WAITING = 4_096;
  private static final long POOL_IDLE_S = 30;
  private static final long SHUTDOWN_S = 2;
  private static final double FAILED_DIAL_LINES_PER_SECOND = 1 / 30.0;

  private final IoEventLoopGroup group;
  private final ThreadPoolExecutor resolver;
  private final ThreadPoolExecutor handshakes;
  private final Consumer<Throwable> onBug;
  private final MalformedInput malformedInput = new MalformedInput();
  private final TokenBucket failedDialLines =
      new TokenBucket(1, FAILED_DIAL_LINES_PER_SECOND, Clock.SYSTEM.monotonicUs());

  /** Starts loops that stop the whole process if one of their machines throws. */
  public EventLoops(String name, int threads) {
    this(name, threads, EventLoops::halt);
  }

  EventLoops(String name, int threads, Consumer<Throwable> onBug) {
    this.onBug = onBug;
    group =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    resolver = pool(name + "-resolver", RESOLVER_THREADS);
    handshakes = pool(name + "-handshakes", HANDSHAKE_THREADS);
  }

  /** A runner for one more machine, on the next loop in turn. */
  public MachineRunner newRunner() {
    return new MachineRunner(group.next(), onBug);
  }

  /** Starts further loops, whose machines' bugs have the same effect as those of these. */
  public EventLoops more(String name, int threads) {
    return new EventLoops(name, threads, onBug);
  }

  public MalformedInput malformedInput() {
    return malformedInput;
  }

  /** Machines retry several times a second, so failures are logged at a limited rate. */
  synchronized void noteFailedDial(String address, String why) {
    if (failedDialLines.tryTake(Clock.SYSTEM.monotonicUs())) {
      LOG.warn(
          "Cannot connect to {}: {}. Check that a coordinator is running with that --listen or"
              + " --advertise address. Still trying.",
          address,
          why);
    }
  }

  /** Where host names are looked up, since that blocks. */
  Executor resolver() {
    return resolver;
  }

  /** Where certificates are checked, since hundreds at once would hold up a loop. */
  Executor handshakes() {
    return handshakes;
  }

  @Override
  public void close() {
    resolver.shutdownNow();
    handshakes.shutdownNow();
    group.shutdownGracefully(0, SHUTDOWN_S, SECONDS).awaitUninterruptibly();
  }

  private static ThreadPoolExecutor pool(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            POOL_IDLE_S,
            SECONDS,
            new ArrayBlockingQueue<>(MAX_TASKS_WAITING),
            new DefaultThreadFactory(name, true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /**
   * A machine that has thrown may be halfway through a change. The cluster is built to survive a
   * crash, but not a process that continues with inconsistent state.
   *
   * <p>The stack is first written to the process's own stderr, because a halt flushes nothing, and
   * both the log and {@code System.err} may be buffered.
   */
  private static void halt(Throwable bug) {
    try {
      bug.printStackTrace(new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8));
      LOG.error("Stopping rather than risk a wrong answer. Please report this bug.", bug);
    } finally {
      Runtime.getRuntime().halt(EXIT_BUG);
    }
  }
}
