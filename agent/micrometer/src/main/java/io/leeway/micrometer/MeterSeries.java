package io.leeway.micrometer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.leeway.agent.instrument.Histogram;
import io.leeway.agent.instrument.Instrument;
import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.expression.Unknown;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.LongTaskTimer;
import io.micrometer.core.instrument.Measurement;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Statistic;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.cumulative.CumulativeCounter;
import io.micrometer.core.instrument.cumulative.CumulativeDistributionSummary;
import io.micrometer.core.instrument.cumulative.CumulativeTimer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.micrometer.core.instrument.distribution.pause.PauseDetector;
import io.micrometer.core.instrument.internal.DefaultMeter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;

/** A registry's meters as series, with the names that Micrometer gives them for Prometheus. */
final class MeterSeries implements Instrument {
  private static final double NANOSECONDS_PER_SECOND = 1e9;
  private static final Pattern RESERVED_SUFFIXES =
      Pattern.compile("(?<=.)(_total|_created|_bucket|_info)+$");

  private final Map<Meter.Id, Instrument> instruments = new ConcurrentHashMap<>();

  void add(Meter meter) {
    instruments.put(meter.getId(), meter instanceof Instrument own ? own : measuring(meter));
  }

  void remove(Meter meter) {
    instruments.remove(meter.getId());
  }

  @Override
  public void collect(Scrape.Builder scrape) {
    instruments.values().forEach(instrument -> instrument.collect(scrape));
  }

  /**
   * A gauge's function is called only if some query needs it. Micrometer gives NaN for one that
   * throws, or whose object has been collected.
   */
  private static Instrument measuring(Meter meter) {
    List<Instrument> parts = new ArrayList<>();
    for (Measurement measurement : meter.measure()) {
      Statistic statistic = measurement.getStatistic();
      boolean isCustom = meter instanceof DefaultMeter;
      String metric =
          isCustom
              ? nameOf(meter.getId()) + customSuffixOf(statistic)
              : nameOf(meter.getId(), statistic);
      Labels labels =
          labelsOf(
              isCustom
                  ? meter.getId().withTag(Tag.of("statistic", statistic.name()))
                  : meter.getId());
      parts.add(
          scrape -> {
            if (scrape.accepts(metric)) {
              scrape.addReading(metric, labels, measurement.getValue());
            }
          });
    }
    if (meter instanceof LongTaskTimer tasks && tasks.takeSnapshot().histogramCounts().length > 0) {
      parts.add(bucketsOf(tasks));
    }
    return scrape -> parts.forEach(part -> part.collect(scrape));
  }

  /** The buckets count the tasks that are running, so they are gauges. */
  private static Instrument bucketsOf(LongTaskTimer tasks) {
    String name = nameOf(tasks.getId());
    Labels labels = labelsOf(tasks.getId());
    return scrape -> {
      HistogramSnapshot running = tasks.takeSnapshot();
      double all = (double) running.count();
      for (CountAtBucket bucket : running.histogramCounts()) {
        // Tasks may end while the snapshot is taken.
        all = Math.max(all, bucket.count());
        if (Double.isFinite(bucket.bucket())) {
          scrape.add(
              name + "_bucket",
              labels.with(NumericLabels.EDGE, Double.toString(bucket.bucket(SECONDS))),
              bucket.count());
        }
      }
      scrape.add(name + "_bucket", labels.with(NumericLabels.EDGE, NumericLabels.INFINITY), all);
      scrape.add(name + "_gcount", labels, all).add(name + "_gsum", labels, running.total(SECONDS));
    };
  }

  private static String customSuffixOf(Statistic statistic) {
    return switch (statistic) {
      case COUNT -> "_total";
      case TOTAL, TOTAL_TIME -> "_sum_total";
      case MAX -> "_max";
      case VALUE, UNKNOWN -> "_value";
      case ACTIVE_TASKS -> "_active_count";
      case DURATION -> "_duration_sum";
    };
  }

  private static String nameOf(Meter.Id id, Statistic statistic) {
    String name = nameOf(id);
    if (id.getType() == Meter.Type.COUNTER) {
      return name + "_total";
    } else if (id.getType() == Meter.Type.GAUGE && id.getName().endsWith(".info")) {
      return name + "_info";
    }
    return switch (statistic) {
      case COUNT, ACTIVE_TASKS -> name + "_count";
      case TOTAL, TOTAL_TIME, DURATION -> name + "_sum";
      case MAX -> name + "_max";
      case VALUE, UNKNOWN -> name;
    };
  }

  /** The registry gives every timer the base unit "seconds". */
  private static String nameOf(Meter.Id id) {
    String name = spelt(id.getName());
    String unit = id.getType() == Meter.Type.OTHER ? null : id.getBaseUnit();
    String whole = unit == null ? name : withSuffix(name, PrometheusNames.of("_" + unit));
    return RESERVED_SUFFIXES.matcher(whole).replaceFirst("");
  }

  private static String spelt(String name) {
    return PrometheusNames.of(name.replaceFirst("^[0-9]", "_"));
  }

  private static String withSuffix(String name, String suffix) {
    return name.endsWith(suffix) ? name : name + suffix;
  }

  private static Labels labelsOf(Meter.Id id) {
    Map<String, String> labels = new HashMap<>();
    for (Tag tag : id.getTags()) {
      labels.merge(spelt(tag.getKey()), tag.getValue(), PrometheusNames::join);
    }
    return Labels.of(labels);
  }

  /** Micrometer's own buckets forget old values, and a rate needs totals. */
  private static Histogram histogramOf(
      Meter.Id id, DistributionStatisticConfig config, double boundsPerUnit) {
    double[] bounds =
        config.getHistogramBuckets(true).stream().mapToDouble(it -> it / boundsPerUnit).toArray();
    return new Histogram(nameOf(id), labelsOf(id), bounds);
  }

  /**
   * A counter that never falls, since a fall is read as a reset. An amount that it cannot count
   * starts its metric's windows again, as with the library's own counter.
   */
  static final class RisingCounter extends CumulativeCounter implements Instrument {
    private final AtomicBoolean hasLostAnAmount = new AtomicBoolean();
    private final String metric;
    private final Labels labels;

    RisingCounter(Id id) {
      super(id);
      this.metric = nameOf(id, Statistic.COUNT);
      this.labels = labelsOf(id);
    }

    @Override
    public void increment(double amount) {
      if (amount >= 0 && Double.isFinite(amount)) {
        super.increment(amount);
      } else {
        hasLostAnAmount.set(true);
      }
    }

    @Override
    public void collect(Scrape.Builder scrape) {
      scrape.add(metric, labels, count());
      if (hasLostAnAmount.getAndSet(false)) {
        scrape.unknown(metric, Unknown.MALFORMED);
      }
    }
  }

  /** A timer that also fills a histogram. */
  static final class HistogramTimer extends CumulativeTimer implements Instrument {
    private final Histogram histogram;
    private final String maxName;
    private final Labels labels;

    HistogramTimer(Id id, Clock clock, DistributionStatisticConfig config, PauseDetector pauses) {
      super(id, clock, config, pauses, SECONDS, false);
      this.histogram = histogramOf(id, config, NANOSECONDS_PER_SECOND);
      this.maxName = nameOf(id, Statistic.MAX);
      this.labels = labelsOf(id);
    }

    @Override
    protected void recordNonNegative(long amount, TimeUnit unit) {
      super.recordNonNegative(amount, unit);
      histogram.observe(NANOSECONDS.convert(amount, unit) / NANOSECONDS_PER_SECOND);
    }

    @Override
    public void collect(Scrape.Builder scrape) {
      histogram.collect(scrape.add(maxName, labels, max(SECONDS)));
    }
  }

  /** A distribution summary that also fills a histogram. */
  static final class HistogramSummary extends CumulativeDistributionSummary implements Instrument {
    private final Histogram histogram;
    private final String maxName;
    private final Labels labels;

    HistogramSummary(Id id, Clock clock, DistributionStatisticConfig config, double scale) {
      super(id, clock, config, scale, false);
      this.histogram = histogramOf(id, config, 1);
      this.maxName = nameOf(id, Statistic.MAX);
      this.labels = labelsOf(id);
    }

    @Override
    protected void recordNonNegative(double amount) {
      super.recordNonNegative(amount);
      histogram.observe(amount);
    }

    @Override
    public void collect(Scrape.Builder scrape) {
      histogram.collect(scrape.add(maxName, labels, max()));
    }
  }
}
