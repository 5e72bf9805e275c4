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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The series that one set of attributes has in one metric of one sender, and their latest values.
 */
final class Point {
  /** One of its series: what it adds to the metric's name, and to the labels. */
  private record Part(String suffix, String label, String value) {
    static final Part NUMBER = new Part("", "", "");
    static final Part COUNT = new Part("_count", "", "");
    static final Part SUM = new Part("_sum", "", "");
  }

  /** What the next cumulative data point of an exponential histogram is compared with. */
  private record Cumulative(ExponentialCounts counts, long zeros) {}

  private static final class Value {
    double number;

    /** The sum of what has been added to it, if it is an exponential bucket. */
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

  /** A start may be dated so much before the data point that it follows. */
  private static final long SLACK_NS = 10_000_000;

  private static final int BYTES = 500;
  private static final int BYTES_PER_PART = 300;
  private static final String QUANTILE = "quantile";

  private final String metric;
  private final Labels labels;
  private final boolean isTotal;
  private final Map<Part, Value> values = new LinkedHashMap<>();
  private @Nullable List<Double> bounds;
  private @Nullable Cumulative lastCumulative;
  private @Nullable Refusal problem;

  /** The number of the last collection that had it, or 0. */
  private long lastCollection;

  private long heardAtUs;

  /** When the second collection that lacked it came. */
  private long missedAgainAtUs;

  private long startNs;
  private long timeNs;
  private boolean hasValue;
  private boolean hasHadStart;

  // These describe the step to the latest data point.
  private boolean hasAppeared;
  private boolean wasAwaited;
  private boolean hasRestarted;
  private boolean startedAfterGap;
  private boolean seemsToGoOn;
  private boolean hasFallen;

  /** Whether a bucket fell though nothing shows a reset, as when the zero bucket is widened. */
  private boolean hasMovedCounts;

  /** Whether its sum has fallen though its count has not. */
  private boolean hasNegativeValues;

  Point(String metric, Labels labels, boolean isTotal) {
    this.metric = metric;
    this.labels = labels;
    this.isTotal = isTotal;
  }

  /** Takes a data point. Returns why its metric is refused, or null if it is not. */
  @Nullable Refusal take(DataPoint data, long collection, long nowUs) {
    boolean isSecondValue = collection == lastCollection;
    boolean keepsItsStart = data.hasStart() && data.startNs() == startNs;
    // A sender that knows its starts dates a new process's first data point from its own time.
    boolean beginsAnew = isTotal && hasHadStart && data.startNs() >= data.timeNs();
    boolean movesItsStart =
        (data.hasStart() || beginsAnew) && startNs > 0 && data.startNs() != startNs;
    boolean overlaps = movesItsStart && data.startNs() < timeNs - SLACK_NS;
    boolean wasMisleading = wouldMislead();
    hasAppeared = !hasValue || lastCollection < collection - 1;
    wasAwaited = hasAppeared && awaitedUntilUs(collection - 1, missedAgainAtUs) > nowUs;
    // Some gauges start anew after every collection, which shows no restart.
    boolean startsAfterGap = movesItsStart && data.startNs() > timeNs + SLACK_NS;
    hasRestarted = isTotal ? movesItsStart : startsAfterGap && !startedAfterGap;
    startedAfterGap = startsAfterGap;
    seemsToGoOn = false;
    hasFallen = false;
    hasMovedCounts = false;
    hasNegativeValues = false;
    lastCollection = collection;
    heardAtUs = nowUs;
    hasValue = data.hasValue();
    if (hasValue) {
      hasHadStart |= data.hasStart();
      startNs = data.startNs();
      timeNs = data.timeNs();
      data.update().accept(this);
    }
    boolean isOfTwoProcesses = isSecondValue || overlaps || (isTotal && keepsItsStart && hasFallen);
    if (isOfTwoProcesses || problem != null) {
      return isOfTwoProcesses ? Refusal.SHARED_RESOURCE : problem;
    }
    // One such step starts the windows again. Several in a row would keep them empty for good.
    boolean keepsMisleading = wasMisleading && wouldMislead();
    return !keepsMisleading ? null : hasMovedCounts ? Refusal.MOVING_BUCKETS : Refusal.MOVING_START;
  }

  /** Returns whether its latest value is NaN, which a sender gives for what it could not read. */
  boolean isNaN() {
    Value value = values.get(Part.NUMBER);
    return hasValue && value != null && Double.isNaN(value.number);
  }

  /** Returns whether its values alone would misstate the last step. */
  private boolean wouldMislead() {
    return hasMovedCounts || (isTotal && hasRestarted && seemsToGoOn);
  }

  String metric() {
    return metric;
  }

  /** Returns the name of each of its series. */
  Stream<String> names() {
    return values.keySet().stream().map(part -> metric + part.suffix());
  }

  boolean isTotal() {
    return isTotal;
  }

  long lastCollection() {
    return lastCollection;
  }

  long heardAtUs() {
    return heardAtUs;
  }

  /** Whether its latest data point has a value, and not the flag that ends a series. */
  boolean hasValue() {
    return hasValue;
  }

  /** Notes that a collection lacks it, and returns until when a part may yet bring it. */
  long awaitedUntilUs(long collection, long nowUs) {
    if (!hasValue) {
      return Long.MIN_VALUE;
    }
    missedAgainAtUs = collection == lastCollection + 2 ? nowUs : missedAgainAtUs;
    return collection == lastCollection + 1 ? Long.MAX_VALUE : missedAgainAtUs + Sender.EXPORT_US;
  }

  /** Whether it has just come back so soon that it may have been in a part that was lost. */
  boolean wasAwaited() {
    return wasAwaited;
  }

  boolean hasRestarted() {
    return hasRestarted;
  }

  /**
   * Whether it has just appeared, and may have been counting before a certain time. No start time
   * shows that a sum is new, since SDKs date a callback's total from when they first saw it.
   */
  boolean mayBeOlderThan(long sinceUs) {
    boolean hasStartedSince = sinceUs * 1_000 + SLACK_NS < startNs && startNs < timeNs;
    return hasAppeared && (values.containsKey(Part.NUMBER) || !hasStartedSince);
  }

  void take(NumberDataPoint data) {
    expect(data.hasAsInt() || data.hasAsDouble());
    put(Part.NUMBER, data.hasAsInt() ? (double) data.getAsInt() : data.getAsDouble());
  }

  void take(SummaryDataPoint data) {
    values.keySet().removeIf(part -> part.label().equals(QUANTILE));
    put(Part.COUNT, (double) data.getCount());
    put(Part.SUM, data.getSum());
    for (SummaryDataPoint.ValueAtQuantile at : data.getQuantileValuesList()) {
      expect(0 <= at.getQuantile() && at.getQuantile() <= 1);
      put(new Part("", QUANTILE, Buckets.classic(at.getQuantile())), at.getValue());
    }
  }

  /** The totals of buckets with other bounds than before could not be compared with the old. */
  void take(HistogramDataPoint data) {
    List<Double> edges = data.getExplicitBoundsList();
    List<Long> counts = data.getBucketCountsList();
    expect(counts.size() == edges.size() + 1 || (counts.isEmpty() && edges.isEmpty()));
    expect(edges.stream().noneMatch(edge -> edge.isNaN()));
    if (problem == null && !counts.isEmpty()) {
      expectToAddUp(counts.stream(), data.getCount());
    }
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
   * new series and does not count anything twice. They begin again with each process.
   */
  void take(ExponentialHistogramDataPoint data) {
    if (!ExponentialCounts.isValid(data)) {
      problem = Refusal.MALFORMED;
      return;
    }
    // An observation that is not finite is counted in no bucket, and shows in the sum.
    if (Double.isFinite(data.getSum())) {
      expectToAddUp(
          Stream.of(
                  data.getNegative().getBucketCountsList(),
                  List.of(data.getZeroCount()),
                  data.getPositive().getBucketCountsList())
              .flatMap(List::stream),
          data.getCount());
    }
    put(Part.COUNT, (double) data.getCount());
    put(Part.SUM, data.hasSum() ? data.getSum() : Double.NaN);
    ExponentialCounts counts = ExponentialCounts.of(data);
    ExponentialCounts added = counts;
    long zeros = data.getZeroCount();
    Cumulative last = lastCumulative;
    if (last != null && !hasRestarted) {
      ExponentialCounts since = added.minus(last.counts());
      if (!since.hasFallen() && zeros >= last.zeros()) {
        added = since;
        zeros -= last.zeros();
      } else if (!hasFallen) {
        hasMovedCounts = true;
        values.keySet().removeIf(part -> part.label().equals(Buckets.EXPONENTIAL_LABEL));
      }
    }
    lastCumulative = new Cumulative(counts, data.getZeroCount());
    Map<Part, Double> earlier = hasRestarted ? emptyBuckets() : Map.of();
    added.forEach(this::addToBucket);
    if (zeros > 0) {
      addToBucket(Buckets.zero(data.getZeroThreshold()), (double) zeros);
    }
    earlier.forEach((part, count) -> seemsToGoOn |= 0 < count && count <= valueOf(part).number);
  }

  /** Sets the exponential buckets to zero, and returns what they had. */
  private Map<Part, Double> emptyBuckets() {
    Map<Part, Double> counts = new LinkedHashMap<>();
    values.forEach(
        (part, value) -> {
          if (value.total != null) {
            counts.put(part, value.number);
            value.total = new ExactSum();
            value.number = 0;
          }
        });
    return counts;
  }

  /** Returns about how much memory it takes. */
  int bytes() {
    return BYTES + labels.bytes() + BYTES_PER_PART * values.size();
  }

  /** Adds its series. The windows start again if the values alone would misstate the last step. */
  void collect(Scrape.Builder scrape) {
    if (wouldMislead()) {
      SenderSeries.markUnknown(metric, Unknown.WINDOW_FILLING, scrape);
    } else {
      values.forEach((part, value) -> collect(part, value, scrape));
    }
  }

  private void collect(Part part, Value value, Scrape.Builder scrape) {
    String name = metric + part.suffix();
    if (scrape.accepts(name)) {
      if (value.labels == null) {
        value.labels = labels.from(Labels.of(part.label(), part.value()));
      }
      if (part.equals(Part.NUMBER) && Double.isNaN(value.number)) {
        // A sender gives NaN for what it could not read, and max would pass over it.
        scrape.unknown(name, Unknown.INPUT_FAILED);
      } else if (value.total == null) {
        scrape.add(name, value.labels, value.number);
      } else {
        value.total.addTo(scrape, name, value.labels);
      }
      if (hasNegativeValues && part.equals(Part.SUM)) {
        scrape.noteLastFall(name);
      }
    }
  }

  private void put(Part part, double number) {
    if (part.equals(Part.SUM) && values.containsKey(part)) {
      hasNegativeValues = number < valueOf(part).number && !hasFallen;
    }
    Value value = valueOf(part);
    seemsToGoOn |= 0 < value.number && value.number <= number;
    hasFallen |= number < value.number && (part.equals(Part.NUMBER) || part.equals(Part.COUNT));
    value.number = number;
  }

  private void expect(boolean makesSense) {
    if (!makesSense) {
      problem = Refusal.MALFORMED;
    }
  }

  /** A count is unsigned, so one that reads as negative is far too large. */
  private void expectToAddUp(Stream<Long> buckets, long count) {
    long left = buckets.reduce(count, (rest, one) -> rest < 0 || one < 0 ? -1 : rest - one);
    problem = left == 0 ? problem : Refusal.MISCOUNTED;
  }

  private void addToBucket(String bucket, double count) {
    valueOf(new Part("", Buckets.EXPONENTIAL_LABEL, bucket)).add(count);
  }

  private Value valueOf(Part part) {
    if (values.size() >= MAX_PARTS && !values.containsKey(part)) {
      problem = Refusal.TOO_MANY_SERIES;
      return new Value();
    }
    return values.computeIfAbsent(part, first -> new Value());
  }

  private static Part classicBucket(double bound) {
    return new Part("_bucket", Buckets.CLASSIC_LABEL, Buckets.classic(bound));
  }
}
