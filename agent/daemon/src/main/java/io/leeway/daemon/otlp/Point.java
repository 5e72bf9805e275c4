package io.leeway.daemon.otlp;

import io.leeway.agent.instrument.Buckets;
import io.leeway.agent.instrument.ExactSum;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.expression.Unknown;
import io.opentelemetry.proto.metrics.v1.ExponentialHistogramDataPoint;
import io.opentelemetry.proto.metrics.v1.HistogramDataPoint;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import io.opentelemetry.proto.metrics.v1.SummaryDataPoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The series that one set of attributes has in a {@link MetricStream}, and their latest values. */
final class Point {
  /** One of its series: what it adds to the metric's name, and to the labels. */
  private record Part(String suffix, String label, String value) {
    static final Part NUMBER = new Part("", "", "");
    static final Part COUNT = new Part("_count", "", "");
    static final Part SUM = new Part("_sum", "", "");
  }

  /** What the next cumulative data point of an exponential histogram is compared with. */
  private record Cumulative(ExponentialCounts counts, long zeros, long startNs, long timeNs) {}

  private static final class Value {
    double number;

    /** The sum of what has been added to it, if it is of deltas. */
    @Nullable ExactSum total;

    /** Made when a query first wants it. */
    @Nullable Labels labels;

    void add(double amount) {
      total = total == null ? new ExactSum() : total;
      total.add(amount);
      number = total.value();
    }
  }

  /** More than OpenTelemetry's 160 buckets for each sign, with some changes of scale. */
  private static final int MAX_PARTS = 1_000;

  /** The share of a total by which the sum of its rounded deltas may exceed it. */
  private static final double ROUNDING = 1e-9;

  private static final int BYTES = 500;
  private static final int BYTES_PER_PART = 300;
  private static final String QUANTILE = "quantile";

  final MetricStream stream;
  final Arrivals arrivals;
  private final Labels labels;
  private final Map<Part, Value> values = new LinkedHashMap<>();
  private @Nullable List<Double> bounds;
  private @Nullable Cumulative lastCumulative;
  private @Nullable Unknown problem;
  private boolean seemsToGoOn;
  private boolean hasFallen;
  private boolean hasMovedCounts;
  private boolean followsGap;
  private boolean isNew = true;

  /** The sum of a sum's deltas, from the last that may have been a whole total. */
  private double sinceWholeTotal;

  /**
   * Whether a sum has had a delta, since it was last collected, that follows a gap and is no less
   * than those. An SDK that has lost sight of a callback's total sends all of it.
   */
  private boolean hasDoubtfulRise;

  /** Whether its sum has fallen, since it was last collected, though its count has not. */
  private boolean hasNegativeValues;

  Point(MetricStream stream, Labels labels, Arrivals arrivals) {
    this.stream = stream;
    this.arrivals = arrivals;
    this.labels = labels;
  }

  /** Returns why its values can no longer be trusted, or null if they can. */
  @Nullable Unknown problem() {
    return problem;
  }

  void take(DataPoint data, boolean afterGap) {
    followsGap = afterGap;
    seemsToGoOn = false;
    hasFallen = false;
    hasMovedCounts = false;
    data.update().accept(this);
  }

  /** Whether the latest data point has a total that has not fallen, and so shows no reset. */
  boolean seemsToGoOn() {
    return seemsToGoOn;
  }

  /** Whether the latest data point has a count or a sum's total that is lower than the last. */
  boolean hasFallen() {
    return hasFallen;
  }

  /**
   * Whether a bucket fell in the latest data point though nothing shows a reset, as when the zero
   * bucket is widened. What each bucket has gained is then not known.
   */
  boolean hasMovedCounts() {
    return hasMovedCounts;
  }

  /** Whether it has a delta that may be a whole total, as from a sender that has restarted. */
  boolean hasDoubtfulRise() {
    return hasDoubtfulRise;
  }

  void take(NumberDataPoint data) {
    double number = data.hasAsInt() ? (double) data.getAsInt() : data.getAsDouble();
    boolean isRise = number >= 0 && Double.isFinite(number);
    expect((data.hasAsInt() || data.hasAsDouble()) && (isRise || !isOfDeltas()));
    if (isOfDeltas()) {
      boolean mayBeWholeTotal =
          followsGap && number > 0 && number >= sinceWholeTotal * (1 - ROUNDING);
      sinceWholeTotal = mayBeWholeTotal ? number : sinceWholeTotal + number;
      hasDoubtfulRise |= mayBeWholeTotal;
    }
    put(Part.NUMBER, number);
  }

  void take(SummaryDataPoint data) {
    values.keySet().removeIf(part -> part.label().equals(QUANTILE));
    put(Part.COUNT, (double) data.getCount());
    put(Part.SUM, data.getSum());
    for (SummaryDataPoint.ValueAtQuantile at : data.getQuantileValuesList()) {
      put(new Part("", QUANTILE, Buckets.classic(at.getQuantile())), at.getValue());
    }
  }

  /** The totals of buckets with other bounds than before could not be compared with the old. */
  void take(HistogramDataPoint data) {
    List<Double> edges = data.getExplicitBoundsList();
    expect(edges.isEmpty() || data.getBucketCountsCount() > edges.size());
    expect(bounds == null || bounds.equals(edges));
    bounds = edges;
    put(Part.COUNT, (double) data.getCount());
    put(Part.SUM, data.hasSum() ? data.getSum() : Double.NaN);
    double notAbove = 0;
    for (int i = 0; i < edges.size() && problem == null; i++) {
      expect(i == 0 || edges.get(i - 1) < edges.get(i));
      notAbove += (double) data.getBucketCounts(i);
      if (edges.get(i) < Double.POSITIVE_INFINITY) {
        put(classicBucket(edges.get(i)), notAbove);
      }
    }
    put(classicBucket(Double.POSITIVE_INFINITY), (double) data.getCount());
  }

  /**
   * The buckets' series are totals of what each data point added, so that a change of scale starts
   * new series and does not count anything twice.
   */
  void take(ExponentialHistogramDataPoint data) {
    if (!ExponentialCounts.isValid(data)) {
      problem = Unknown.MALFORMED;
      return;
    }
    put(Part.COUNT, (double) data.getCount());
    put(Part.SUM, data.hasSum() ? data.getSum() : Double.NaN);
    ExponentialCounts counts = ExponentialCounts.of(data);
    ExponentialCounts added = counts;
    long zeros = data.getZeroCount();
    Cumulative last = lastCumulative;
    if (last != null && !startsAfter(last, data)) {
      ExponentialCounts since = added.minus(last.counts());
      if (!since.hasFallen() && zeros >= last.zeros()) {
        added = since;
        zeros -= last.zeros();
      } else if (!hasFallen) {
        hasMovedCounts = true;
        values.keySet().removeIf(part -> part.label().equals(Buckets.EXPONENTIAL_LABEL));
      }
    }
    lastCumulative =
        isOfDeltas()
            ? null
            : new Cumulative(
                counts, data.getZeroCount(), data.getStartTimeUnixNano(), data.getTimeUnixNano());
    added.forEach(this::addToBucket);
    if (zeros > 0) {
      addToBucket(Buckets.zero(data.getZeroThreshold()), (double) zeros);
    }
  }

  /** Returns about how much memory it takes. */
  int bytes() {
    return BYTES + labels.bytes() + BYTES_PER_PART * values.size();
  }

  /** Whether no collection that has closed has had it. */
  boolean isNew() {
    return isNew;
  }

  /**
   * Whether it is of a sum, which may be a callback's reading of a total that is kept elsewhere.
   */
  boolean isSum() {
    return values.containsKey(Part.NUMBER);
  }

  void collect(Scrape.Builder scrape) {
    isNew = false;
    values.forEach((part, value) -> collect(part, value, scrape));
    hasNegativeValues = false;
    if (hasDoubtfulRise) {
      scrape.doubtLastRise(stream.name());
      hasDoubtfulRise = false;
    }
  }

  /**
   * A start that equals the data point's own time is not known, and shows no restart. Nor do the
   * later data points that keep that start.
   */
  private static boolean startsAfter(Cumulative last, ExponentialHistogramDataPoint data) {
    long startNs = data.getStartTimeUnixNano();
    return startNs != last.startNs()
        && last.timeNs() <= startNs
        && startNs < data.getTimeUnixNano();
  }

  private void collect(Part part, Value value, Scrape.Builder scrape) {
    String metric = stream.name() + part.suffix();
    if (scrape.accepts(metric)) {
      if (value.labels == null) {
        value.labels = labels.from(Labels.of(part.label(), part.value()));
      }
      if (part.equals(Part.NUMBER) && Double.isNaN(value.number)) {
        // A sender gives NaN for what it could not read, and max would pass over it.
        scrape.unknown(metric, Unknown.INPUT_FAILED);
      } else if (value.total == null) {
        scrape.add(metric, value.labels, value.number);
      } else {
        value.total.addTo(scrape, metric, value.labels);
      }
      if (hasNegativeValues && part.equals(Part.SUM)) {
        scrape.noteLastFall(metric);
      }
    }
  }

  private void put(Part part, double number) {
    if (part.equals(Part.SUM) && values.containsKey(part)) {
      hasNegativeValues |= isOfDeltas() ? number < 0 : number < valueOf(part).number && !hasFallen;
    }
    if (isOfDeltas()) {
      valueOf(part).add(number);
    } else {
      Value value = valueOf(part);
      seemsToGoOn |= 0 < value.number && value.number <= number;
      hasFallen |= number < value.number && (part.equals(Part.NUMBER) || part.equals(Part.COUNT));
      value.number = number;
    }
  }

  private void expect(boolean makesSense) {
    if (!makesSense) {
      problem = Unknown.MALFORMED;
    }
  }

  private boolean isOfDeltas() {
    return stream.kind() == MetricStream.Kind.DELTA;
  }

  private void addToBucket(String bucket, double count) {
    valueOf(new Part("", Buckets.EXPONENTIAL_LABEL, bucket)).add(count);
  }

  private Value valueOf(Part part) {
    if (values.size() >= MAX_PARTS && !values.containsKey(part)) {
      problem = Unknown.TOO_MANY_SERIES;
      return new Value();
    }
    return values.computeIfAbsent(part, first -> new Value());
  }

  private static Part classicBucket(double bound) {
    return new Part("_bucket", Buckets.CLASSIC_LABEL, Buckets.classic(bound));
  }
}
