package io.leeway.agent;

import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;

/**
 * Reports one server's gauges to Leeway, from daemon threads of its own.
 *
 * <pre>{@code
 * Agent agent = Agent.start(SourceConfig.builder("cache-17")
 *     .label("site", "ams-3")
 *     .relay(new InetSocketAddress("relay-a.ams-3", 7420))
 *     .keyFile(Path.of("/etc/leeway/source.key"))
 *     .gauges("egress_mbps")
 *     .build());
 * agent.gauge("egress_mbps").set(1520.4);
 * }</pre>
 */
public final class Agent implements AutoCloseable {
  private static final long RETIREMENT_CHECK_MS = 20;

  private final AgentLoop loop;
  private final Source source;
  private final Thread monitor;

  private Agent(AgentLoop loop, SourceConfig config) {
    this.loop = loop;
    this.source = loop.add(config, Clock.SYSTEM, datagram -> !awaitsKey(config));
    this.monitor = new Thread(new ConnectionMonitor(config, source, loop), "leeway-agent-monitor");
    source.useRelays(config.lookUpRelays());
    monitor.setDaemon(true);
    monitor.start();
  }

  /**
   * Does not wait: the server is enrolled once a relay accepts it. Until then the log says why not.
   */
  public static Agent start(SourceConfig config) throws IOException {
    return new Agent(new AgentLoop(bindAddress(config), "leeway-agent"), config);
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

  /** For a thread that polls for values, at least as often as the interval. */
  public SamplingScheduler samplingScheduler(Duration interval) {
    return new SamplingScheduler(source::beatPhase, interval);
  }

  /** Whether the server counts towards answers, as far as it has been told. */
  public boolean isEnrolled() {
    return source.isEnrolled();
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
    while (source.isEnrolled() && System.nanoTime() - startNs < timeout.toNanos()) {
      Thread.sleep(RETIREMENT_CHECK_MS);
    }
    return !source.isEnrolled();
  }

  /** Stops reporting. Unless it was retired, the server will be reported as missing. */
  @Override
  public void close() {
    monitor.interrupt();
    loop.close();
  }
}
