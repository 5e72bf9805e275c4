package io.leeway.micrometer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.Agent;
import io.leeway.agent.Rate;
import io.leeway.agent.Repeater;
import io.leeway.agent.SamplingScheduler;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.FeedConfig.NewCounters;
import io.leeway.protocol.time.Clock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.LongTaskTimer;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.distribution.pause.PauseDetector;
import io.micrometer.core.instrument.internal.DefaultLongTaskTimer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Offers every meter to Leeway's queries as labelled series, through an agent of its own.
 *
 * <pre>{@code
 * Metrics.addRegistry(
 *     LeewayMeterRegistry.builder().start(SourceConfig.builder("api-3").relay(relay)));
 * }</pre>
 *
 * <p>It is a registry, and not a reader of another, because many registries reset their counters at
 * every step.
 */
public final class LeewayMeterRegistry extends SimpleMeterRegistry {
  private static final System.Logger LOG = System.getLogger(LeewayMeterRegistry.class.getName());
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** So that a gauge whose function hangs leaves values unknown, and not frozen. */
  private static final Duration MAX_AGE = INTERVAL.multipliedBy(2);

  private final Agent agent;
  private final List<MeterGroup> selections;
  private final MeterSeries series = new MeterSeries();
  private final Thread sampler = new Thread(this::sampleUntilClosed, "leeway-micrometer");

  private LeewayMeterRegistry(Agent agent, List<MeterGroup> selections) {
    this.agent = agent;
    this.selections = selections;
    config().onMeterAdded(series::add).onMeterRemoved(series::remove);
  }

  public static Builder builder() {
    return new Builder();
  }

  /** For retiring before a planned shutdown, and for gauges that are set directly. */
  public Agent agent() {
    return agent;
  }

  @Override
  public void close() {
    sampler.interrupt();
    agent.close();
    super.close();
  }

  @Override
  protected Counter newCounter(Meter.Id id) {
    return new MeterSeries.RisingCounter(id);
  }

  @Override
  protected LongTaskTimer newLongTaskTimer(Meter.Id id, DistributionStatisticConfig config) {
    return new DefaultLongTaskTimer(id, clock, getBaseTimeUnit(), config, true);
  }

  @Override
  protected Timer newTimer(Meter.Id id, DistributionStatisticConfig config, PauseDetector pauses) {
    return new MeterSeries.HistogramTimer(id, clock, config, pauses);
  }

  @Override
  protected DistributionSummary newDistributionSummary(
      Meter.Id id, DistributionStatisticConfig config, double scale) {
    return new MeterSeries.HistogramSummary(id, clock, config, scale);
  }

  private void sampleUntilClosed() {
    SamplingScheduler scheduler = agent.samplingScheduler(INTERVAL);
    Repeater.untilInterrupted(
        () -> {
          scheduler.awaitSample();
          for (MeterGroup selection : selections) {
            double value = sample(selection);
            scheduler.awaitClearOfBeat();
            agent.gauge(selection.metric()).set(value);
          }
        });
  }

  private double sample(MeterGroup selection) {
    long startUs = Clock.SYSTEM.monotonicUs();
    try {
      double value = selection.sample(this, Clock.SYSTEM::monotonicUs);
      boolean stale = Clock.SYSTEM.monotonicUs() - startUs > MICROSECONDS.convert(INTERVAL);
      Rate rate = selection.rate();
      boolean isMistimed =
          rate != null && !agent.series().slips().sparesWindow(rate.windowUs(), startUs);
      return stale || isMistimed ? Double.NaN : value;
    } catch (RuntimeException e) {
      LOG.log(Level.DEBUG, selection.metric() + " is unknown, since one of its meters failed", e);
      return Double.NaN;
    }
  }

  /**
   * Optionally makes gauges too, for metrics that are declared in the cluster. Each adds up the
   * meters that have a name, and tags given as keys and values in turn.
   */
  public static final class Builder {
    private final List<MeterGroup> selections = new ArrayList<>();

    private Builder() {}

    /** Reports gauges as they are. */
    public Builder gauge(String metric, String meterName, String... tags) {
      selections.add(new MeterGroup(metric, meterName, Tags.of(tags), null));
      return this;
    }

    /** Reports how fast counters rise, or how often timers and summaries record, in a second. */
    public Builder rate(String metric, Duration window, String meterName, String... tags) {
      if (window.compareTo(INTERVAL) < 0) {
        throw new IllegalArgumentException("give " + metric + " a window of a second or more");
      }
      selections.add(new MeterGroup(metric, meterName, Tags.of(tags), new Rate(window, MAX_AGE)));
      return this;
    }

    /** Adds the metrics to the source, sets its maximum age to 2 s, and starts it. Call it once. */
    public LeewayMeterRegistry start(SourceConfig.Builder source) throws IOException {
      selections.forEach(selection -> source.gauges(selection.metric()));
      Agent agent = Agent.start(source.maxAge(MAX_AGE).build());
      LeewayMeterRegistry registry = new LeewayMeterRegistry(agent, List.copyOf(selections));
      agent.sample(registry.series, NewCounters.START_AT_ZERO);
      if (!selections.isEmpty()) {
        registry.sampler.setDaemon(true);
        registry.sampler.start();
      }
      return registry;
    }
  }
}
