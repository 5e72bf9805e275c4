package io.leeway.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.graph.ExpressionReader;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples a source's gauges as series without labels, while some expression names one. */
final class GaugeSeries {
  private static final long INTERVAL_US = MICROSECONDS.convert(InstrumentSampler.INTERVAL);

  /** After the threads that poll for the gauges' values, and still before the beat. */
  private static final long LAG_US = 50_000;

  /** An evaluation that another thread is in the way of is tried again after this long. */
  static final long RETRY_US = 5_000;

  private final SourceConfig config;
  private final List<Gauge> gauges;
  private final SeriesStore store;
  private final Feed feed;
  private final GaugesAtInstant atInstant;

  /** Whether sampling has stopped for a while, so that no window may go on from before that. */
  private boolean hasPaused;

  private long dueUs = Long.MIN_VALUE;

  /** Goes on with the predecessor's feed, and so with its windows, if the gauges are the same. */
  GaugeSeries(
      SourceConfig config,
      List<Gauge> gauges,
      SeriesStore store,
      @Nullable GaugeSeries predecessor) {
    this.config = config;
    this.gauges = gauges;
    this.store = store;
    this.atInstant = new GaugesAtInstant(config, gauges);
    if (predecessor != null
        && Set.copyOf(predecessor.config.gauges()).equals(Set.copyOf(config.gauges()))) {
      this.feed = predecessor.feed;
      this.hasPaused = predecessor.hasPaused;
    } else {
      this.feed =
          store.addFeedOfGauges(
              FeedConfig.of(InstrumentSampler.MAX_AGE).withOnly(config.gauges()::contains));
      feed.outlastRestartsAs("gauges " + new TreeSet<>(config.gauges()));

      if (predecessor != null) {
        predecessor.feed.close();
      }
    }
  }

  /** Returns when it is next due. */
  long poll(long nowUs, BeatPhase phase) {
    if (!isNeeded()) {
      hasPaused |= dueUs != Long.MIN_VALUE;
      return Long.MAX_VALUE;
    } else if (hasPaused && nowUs - INTERVAL_US > dueUs) {
      Scrape.Builder gap = feed.newScrape();
      config.gauges().forEach(gauge -> gap.unknown(gauge, Unknown.NOT_EVALUATED));
      if (!feed.tryToPublish(gap.build(), nowUs - 1)) {
        return nowUs + RETRY_US;
      }
    }
    hasPaused = false;
    if (nowUs >= dueUs) {
      // This thread renews the lease, so it must not wait for an input's evaluation.
      dueUs =
          feed.tryToPublish(sample(nowUs), nowUs)
              ? phase.sampleAfter(nowUs - LAG_US, Math.min(INTERVAL_US, store.gaugeIntervalUs()))
                  + LAG_US
              : nowUs + RETRY_US;
    }
    return dueUs;
  }

  GaugesAtInstant atInstant() {
    return atInstant;
  }

  /** Reads the present values of gauges at the instant itself, and anything else from samples. */
  ExpressionReader readerOf(ServerExpression expression) {
    ExpressionReader sampled = store.readerOf(expression, atInstant);
    if (!atInstant.evaluates(expression)) {
      return sampled;
    }
    List<String> metrics = metricsThatSeriesHide(expression).distinct().toList();
    return (fromUs, untilUs, into) ->
        metrics.stream().anyMatch(store::mayHide)
            ? sampled.read(fromUs, untilUs, into)
            : atInstant.read(expression, into);
  }

  private Stream<String> metricsThatSeriesHide(ServerExpression part) {
    return part instanceof SeriesSelector selector
            && !selector.prefersGaugeOf(config.labels().keySet())
        ? Stream.of(selector.metric())
        : part.operands().stream().flatMap(this::metricsThatSeriesHide);
  }

  /** With no other input, only this can find out that the server has no series of a metric. */
  private boolean isNeeded() {
    return store.recordsGauges()
        || (store.hasExpressions()
            && (store.feedCount() == 1
                || (!gauges.isEmpty() && config.gauges().stream().anyMatch(feed::wants))));
  }

  private Scrape sample(long nowUs) {
    Scrape.Builder scrape = feed.newScrape();
    for (int i = 0; i < gauges.size(); i++) {
      double value = gauges.get(i).history().latest(nowUs, config.maxAgeUs());
      if (Double.isNaN(value)) {
        scrape.withhold(config.gauges().get(i));
      } else {
        scrape.add(config.gauges().get(i), Labels.NONE, Gauge.valueOf(value));
      }
    }
    return scrape.build();
  }
}
