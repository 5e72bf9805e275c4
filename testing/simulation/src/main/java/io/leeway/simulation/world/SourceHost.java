package io.leeway.simulation.world;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.Gauge;
import io.leeway.agent.Source;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.time.StateMachine;
import io.leeway.simulation.truth.Page;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A server with an agent. Its values go on changing while the agent is down. */
public final class SourceHost extends Host {
  private static final Duration PAGE_AGE = Duration.ofSeconds(3);

  private final Timeline timeline;
  private SourceConfig config;
  private final InetSocketAddress address;
  private final double[] values;
  private final Gauge[] gauges;
  private @Nullable Source source;

  private @Nullable AgentRun run;
  private @Nullable Source predecessor;
  private boolean hasInput;
  private @Nullable Feed feed;

  SourceHost(World world, String name, SourceConfig config) {
    super(world, name);
    this.timeline = world.timeline();
    this.config = config;
    this.address =
        world.network().bind(this, (from, datagram) -> source().onDatagram(from, datagram));
    this.values = new double[config.gauges().size()];
    this.gauges = new Gauge[values.length];
    Arrays.fill(values, Double.NaN);
  }

  public SourceConfig config() {
    return config;
  }

  @Override
  public OptionalLong declaredClockErrorUs() {
    return config.clockError().boundUs();
  }

  /** The agent in its latest life. */
  public Source source() {
    return requireNonNull(source);
  }

  /** Returns the latest life of its agent, or null if none has been started. */
  public @Nullable AgentRun run() {
    return run;
  }

  public void set(int gauge, double value) {
    values[gauge] = value;
    if (source != null) {
      gauges[gauge].set(value);
    }
  }

  /** Hands the agent a page, as an input would that has just read it. */
  public void publish(Page page) {
    long nowUs = timeline.nowUs();
    Scrape.Builder scrape = new Scrape.Builder(metric -> true);
    for (Page.Line line : page.lines()) {
      double seconds = (nowUs - World.START_US) / 1e6;
      scrape.add(
          line.metric(),
          Labels.of(line.label(), line.labelValue()),
          line.isCounter() ? line.value() * seconds : line.value());
    }
    publish(scrape.build());
  }

  /** Returns the feed of its input, which it must have. */
  public Feed feed() {
    return Objects.requireNonNull(feed);
  }

  public void publish(Scrape scrape) {
    publish(scrape, 0);
  }

  /** Publishes a scrape that has taken so long to read. */
  public void publish(Scrape scrape, long readUs) {
    if (feed != null) {
      feed.publish(scrape, timeline.nowUs() - readUs, readUs);
    }
  }

  /** Hands the agent series that were sampled at some moment of a reading. */
  public void publish(Scrape scrape, long earliestUs, long doubtUs) {
    if (feed != null && isAlive()) {
      feed.publish(scrape, earliestUs, doubtUs);
    }
  }

  public void failInput() {
    if (feed != null) {
      feed.fail();
    }
  }

  /** Gives each life of its agent an input for {@link #publish}. Call it before the first. */
  public void addInput() {
    hasInput = true;
  }

  /** Gives the agent other labels. If it is running, a successor takes over its windows. */
  public void reload(SourceConfig relabelled) {
    config = relabelled;
    if (isAlive()) {
      kill();
      predecessor = source;
      start();
      predecessor = null;
    }
  }

  @Override
  StateMachine boot(SimulatedProcess life, RandomGenerator random) {
    source =
        new Source(
            config, clock(), random, world.network().port(this, address), life::wake, predecessor);
    run = new AgentRun(config, source, life, timeline.nowUs());
    for (int i = 0; i < gauges.length; i++) {
      gauges[i] = source.gauge(config.gauges().get(i));
      gauges[i].set(values[i]);
    }
    if (predecessor == null) {
      feed = hasInput ? source.series().addFeed(FeedConfig.of(PAGE_AGE)) : null;
    }
    return source;
  }
}
