package io.leeway.agent.instrument;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.expression.Unknown;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * How some values are distributed, for {@code histogram_quantile}. Its series are {@code NAME}, in
 * exponential {@link Buckets}, {@code NAME_count} and {@code NAME_sum}; and {@code NAME_bucket} if
 * it is given classic bounds.
 */
public final class Histogram implements Instrument {
  /** Values nearer to zero than this, about 1e-12, share one bucket. */
  private static final double ZERO_THRESHOLD = 0x1p-40;

  private static final int BYTES_PER_LABELLED_BUCKET = 250;

  private enum Kind {
    NEGATIVE,
    ZERO,
    POSITIVE,
    CLASSIC
  }

  private record Place(Kind kind, int index) {}

  private final String metric;
  private final Labels labels;
  private final double[] bounds;
  private final double[] classic;
  private final BucketCounts positive = new BucketCounts();
  private final BucketCounts negative = new BucketCounts();
  private double zeros;
  private double count;
  private boolean hasLostAValue;
  private final ExactSum sum = new ExactSum();
  private double collectedSum = Double.NEGATIVE_INFINITY;

  /** Made only for buckets that a query has wanted. */
  private final Map<Place, Labels> bucketLabels = new HashMap<>();

  /** The classic buckets end at the bounds, and at infinity. With no bounds there are none. */
  public Histogram(String metric, Labels labels, double... classicBounds) {
    this.metric = metric;
    this.labels = labels;
    DoubleStream finite = Arrays.stream(classicBounds).filter(Double::isFinite);
    DoubleStream last = DoubleStream.of(Double.POSITIVE_INFINITY).limit(classicBounds.length);
    this.bounds = DoubleStream.concat(finite, last).sorted().distinct().toArray();
    this.classic = new double[bounds.length];
  }

  /** The metrics that a histogram of this name may have. */
  public static List<String> metricsOf(String name) {
    return List.of(name, name + "_bucket", name + "_count", name + "_sum");
  }

  /** A value that is infinite or NaN cannot be counted, so the metric's windows start again. */
  public void observe(double value) {
    observe(value, 1);
  }

  /** Counts the value so many times, as for one of a sample. */
  public synchronized void observe(double value, double times) {
    if (!Double.isFinite(value)) {
      hasLostAValue = true;
      return;
    }
    count += times;
    sum.add(value * times);
    if (Math.abs(value) <= ZERO_THRESHOLD) {
      zeros += times;
    } else {
      (value > 0 ? positive : negative).add(Buckets.indexOf(Math.abs(value)), times);
    }
    for (int i = bounds.length - 1; i >= 0 && value <= bounds[i]; i--) {
      classic[i] += times;
    }
  }

  /** Returns about how much memory its buckets take. */
  public synchronized int bytes() {
    return Double.BYTES * (positive.length() + negative.length())
        + BYTES_PER_LABELLED_BUCKET * bucketLabels.size();
  }

  @Override
  public synchronized void collect(Scrape.Builder scrape) {
    if (hasLostAValue) {
      hasLostAValue = false;
      metricsOf(metric).forEach(name -> scrape.unknown(name, Unknown.MALFORMED));
    }
    scrape.add(metric + "_count", labels, count);
    sum.addTo(scrape, metric + "_sum", labels);
    if (sum.value() < collectedSum) {
      scrape.noteLastFall(metric + "_sum");
    }
    collectedSum = sum.value();
    if (scrape.accepts(metric)) {
      collectExponential(scrape);
    }
    if (bounds.length > 0 && scrape.accepts(metric + "_bucket")) {
      collectClassic(scrape);
    }
  }

  private void collectExponential(Scrape.Builder scrape) {
    negative.forEach((index, held) -> collect(Kind.NEGATIVE, index, held, scrape));
    if (zeros > 0) {
      collect(Kind.ZERO, 0, zeros, scrape);
    }
    positive.forEach((index, held) -> collect(Kind.POSITIVE, index, held, scrape));
  }

  /** No more labels are made once the metric has gone over a limit. */
  private void collect(Kind kind, int index, double held, Scrape.Builder scrape) {
    if (scrape.accepts(metric)) {
      scrape.add(metric, labelsOf(kind, index), held);
    }
  }

  private void collectClassic(Scrape.Builder scrape) {
    String name = metric + "_bucket";
    for (int i = 0; i < bounds.length; i++) {
      scrape.add(name, labelsOf(Kind.CLASSIC, i), classic[i]);
    }
  }

  private Labels labelsOf(Kind kind, int index) {
    return bucketLabels.computeIfAbsent(new Place(kind, index), this::describe);
  }

  private Labels describe(Place place) {
    String value =
        switch (place.kind()) {
          case NEGATIVE -> Buckets.negative(Buckets.SCALE, place.index());
          case ZERO -> Buckets.zero(ZERO_THRESHOLD);
          case POSITIVE -> Buckets.positive(Buckets.SCALE, place.index());
          case CLASSIC -> Buckets.classic(bounds[place.index()]);
        };
    String name = place.kind() == Kind.CLASSIC ? Buckets.CLASSIC_LABEL : Buckets.EXPONENTIAL_LABEL;
    return labels.from(Labels.of(name, value));
  }
}
