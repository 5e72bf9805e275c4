package io.leeway.agent;

import io.leeway.agent.instrument.Instrument;
import io.leeway.agent.instrument.Instruments;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.FeedConfig.NewCounters;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports one server's gauges and series to Leeway, from daemon threads of its own.
 *
 * <pre>{@code
 * Agent agent = Agent.start(SourceConfig.builder("cache-17")
 *     .label("site", "ams-3")
 *     .relay(new InetSocketAddress("relay-a.ams-3", 7420))
 *     .keyFile(Path.of("/etc/leeway/source.key"))
 *     .gauges("egress_mbps")
 *     .build());
 * agent.gauge("egress_mbps").set(1520.4);
 * agent.instruments().counter("http_requests_total", "code", "200").increment();
 * }</pre>
 */
public final class Agent implements AutoCloseable {
  /**
   * How the agent is doing. The counts are since it started.
   *
   * @param connected whether it is enrolled, and a relay answers it
   * @param refusedDatagrams those received that were malformed, forged or replayed
   */
  public record Statistics(
      boolean connected, long sentDatagrams, long sentBytes, long refusedDatagrams) {}

  private static final String THREAD_NAME = "leeway-agent";
  private static final long RETIREMENT_CHECK_MS = 20;

  private final AgentLoop loop;
  private final SourceConfig config;
  private final Source source;
  private final List<Thread> threads = new ArrayList<>();
  private @Nullable Instruments instruments;
  private boolean closed;

  private Agent(AgentLoop loop, SourceConfig config, Source source) {
    this.loop = loop;
    this.config = config;
    this.source = source;
    source.useRelays(config.lookUpRelays());
    startThread(new ConnectionMonitor(config, source, loop), "leeway-agent-monitor");
  }

  /**
   * Does not wait: the server is enrolled once a relay accepts it. Until then the log says why not.
   */
  public static Agent start(SourceConfig config) throws IOException {
    return start(config, store -> {});
  }

  /** For a program with inputs of its own, which adds their feeds before anything is reported. */
  public static Agent start(SourceConfig config, Consumer<SeriesStore> addFeeds)
      throws IOException {
    AgentLoop loop = new AgentLoop(bindAddress(config), THREAD_NAME);
    return new Agent(
        loop, config, loop.add(config, Clock.SYSTEM, datagram -> !awaitsKey(config), addFeeds));
  }

  /**
   * Closes this agent, and starts one that goes on with its {@link #series} and their windows. It
   * is for a program that publishes its own feeds, since instruments are not handed over. If it
   * throws, this agent is still running.
   *
   * @param next a config with the same id
   */
  public Agent restartWith(SourceConfig next) throws IOException {
    if (!next.id().equals(config.id())) {
      throw new IllegalArgumentException("series cannot be handed to another id");
    }
    AgentLoop nextLoop = new AgentLoop(bindAddress(next), THREAD_NAME);
    close();
    return new Agent(
        nextLoop, next, nextLoop.addSuccessor(source, next, datagram -> !awaitsKey(next)));
  }

  /** Where a program's own inputs add their feeds. */
  public SeriesStore series() {
    return source.series();
  }

  private static InetSocketAddress bindAddress(SourceConfig config) {
    if (config.keys() != null || config.insecureNetwork()) {
      return new InetSocketAddress(0);
    }
    config.checkSecurity();
    return new InetSocketAddress(config.lookUpRelays().get(0).getAddress(), 0);
  }

  private static boolean awaitsKey(SourceConfig config) {
    return config.keys() instanceof KeyFile file && file.isEmpty();
  }

  public Gauge gauge(String name) {
    return source.gauge(name);
  }

  /** Labelled counters, gauges and histograms, which need no declaration. */
  public synchronized Instruments instruments() {
    if (instruments == null) {
      instruments = new Instruments();
      sample(instruments, NewCounters.START_AT_ZERO);
    }
    return instruments;
  }

  /**
   * Collects series that are kept elsewhere, about once a second, on a thread of their own. A
   * counter that appears among them may be an old one.
   */
  public void sample(Instrument instrument) {
    sample(instrument, NewCounters.MAY_BE_OLD);
  }

  /** Collects series whose owner can say what the first value of a counter means. */
  public void sample(Instrument instrument, NewCounters newCounters) {
    FeedConfig config =
        FeedConfig.of(InstrumentSampler.MAX_AGE)
            .withNewCounters(newCounters)
            .gainingMetricsUnread();
    Feed feed = source.series().addFeed(config);
    SamplingScheduler scheduler = samplingScheduler(InstrumentSampler.INTERVAL);
    startThread(new InstrumentSampler(instrument, feed, scheduler), "leeway-agent-sampler");
  }

  /** Says whether one of a program's own inputs is failing, so that operators are told its name. */
  public void noteInput(String name, boolean isFailing) {
    source.noteInput(name, isFailing);
  }

  /** For a thread that polls for values, at least as often as the interval. */
  public SamplingScheduler samplingScheduler(Duration interval) {
    return new SamplingScheduler(source::beatPhase, interval);
  }

  /** Whether the server counts towards answers, as far as it has been told. */
  public boolean isEnrolled() {
    return source.isEnrolled();
  }

  /**
   * Returns whether the server may be given work. From then on every answer counts it or says that
   * it is missing, whatever fails. It is false again once the agent begins to {@link #retire}.
   */
  public boolean isReady() {
    return source.isReady();
  }

  public Statistics statistics() {
    return new Statistics(
        source.isConnected() && loop.isWorking(), loop.sent(), loop.bytesSent(), loop.refused());
  }

  /**
   * Takes the server off the roster before a planned shutdown, so that its silence widens nothing.
   * It takes two or three beats, during which the gauges must stay valid.
   *
   * @return whether the cluster confirmed it in time
   */
  public boolean retire(Duration timeout) throws InterruptedException {
    source.leave();
    long startNs = System.nanoTime();
    while (!source.isRetired() && System.nanoTime() - startNs < timeout.toNanos()) {
      Thread.sleep(RETIREMENT_CHECK_MS);
    }
    return source.isRetired();
  }

  /** Stops reporting. Unless it was retired, the server will be reported as missing. */
  @Override
  public synchronized void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
    loop.close();
  }

  private synchronized void startThread(Runnable task, String name) {
    if (!closed) {
      Thread thread = new Thread(task, name);
      thread.setDaemon(true);
      thread.start();
      threads.add(thread);
    }
  }
}
