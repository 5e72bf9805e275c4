package io.leeway.workload.series;

import io.leeway.workload.Fault;
import io.leeway.workload.Outline;
import io.leeway.workload.series.Counters.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;

/** Makes up one server's series, of which there are 200 on average. */
final class CacheServer {
  private static final double BYTES_PER_REQUEST = 60_000;
  private static final double MEDIAN_REQUESTS_PER_SECOND = 3_000;
  private static final double SPREAD_OF_REQUESTS = 0.9;

  static final double MEAN_BYTES_PER_SECOND =
      BYTES_PER_REQUEST
          * MEDIAN_REQUESTS_PER_SECOND
          * StrictMath.exp(SPREAD_OF_REQUESTS * SPREAD_OF_REQUESTS / 2);

  /** A status code, its share of requests, and how many times more that is in trouble. */
  private record Code(String code, double share, double inTrouble) {}

  private static final List<Code> CODES =
      List.of(
          new Code("200", 0.80, 1),
          new Code("204", 0.01, 1),
          new Code("206", 0.06, 1),
          new Code("301", 0.01, 1),
          new Code("304", 0.09, 1),
          new Code("400", 0.002, 1),
          new Code("403", 0.004, 1),
          new Code("404", 0.02, 1),
          new Code("429", 2e-5, 100),
          new Code("500", 3e-4, 20),
          new Code("502", 6e-4, 60),
          new Code("503", 2e-4, 200),
          new Code("504", 1e-7, 1e4));

  /** OpenTelemetry's scale 3, in which each bucket is 9% wider than the last. */
  private static final double BUCKETS_PER_DOUBLING = 8;

  private static final int EXPONENTIAL_BUCKETS = 40;
  private static final double SLOWDOWN = 3;
  private static final double SECONDS_BETWEEN_RESTARTS = 7_200;
  private static final double GIGABYTE = 0x1p30;

  private final Outline outline;
  private final Exporters.Site site;
  private final Function<Map<String, String>, LabelSet> labels;
  private final SplittableRandom random;
  private final List<Fault> surges;
  private final double requests;
  private final double missShare;
  private final double uptimeSteps;

  CacheServer(
      Outline outline,
      Exporters.Site site,
      Function<Map<String, String>, LabelSet> labels,
      SplittableRandom random,
      List<Fault> surges) {
    this.surges = surges;
    this.outline = outline;
    this.site = site;
    this.labels = labels;
    this.random = random;
    this.requests =
        Math.min(50_000, MEDIAN_REQUESTS_PER_SECOND * factor(SPREAD_OF_REQUESTS))
            * outline.stepMs()
            / 1_000;
    this.missShare = Math.min(0.4, 0.08 * factor(0.4));
    this.uptimeSteps = (3_600 + 86_400 * factor(1)) * 1_000 / outline.stepMs();
  }

  Exporter exporter() {
    List<Counters> ofCache =
        List.of(statusCodes(), requestDurations(), originDurations(), customers(), originBytes());
    int restartStep = -1;
    if (random.nextDouble() < outline.durationUs() / 1e6 / SECONDS_BETWEEN_RESTARTS) {
      restartStep = random.nextInt(outline.steps());
      ofCache.forEach(Counters::makeResetsVisible);
    }
    List<Family> ofHost = new ArrayList<>();
    ofHost.add(network(MetricName.TRANSMITTED, 1.04));
    ofHost.add(network(MetricName.RECEIVED, 0.03 + missShare));
    ofHost.add(processors());
    ofHost.addAll(memory());
    ofHost.addAll(filesystems());
    return new Exporter(List.copyOf(ofCache), ofHost, site.demand(), restartStep, surges, random);
  }

  private Counters statusCodes() {
    List<Counter> counters = new ArrayList<>();
    for (Code code : CODES) {
      double events = requests * code.share() * (code.inTrouble() > 1 ? factor(0.8) : 1);
      for (String method : List.of("GET", "POST")) {
        double usual = events * (method.equals("GET") ? 0.95 : 0.05);
        LabelSet set = labels.apply(Map.of("code", code.code(), "method", method));
        counters.add(new Counter(set, usual, usual * code.inTrouble()));
      }
    }
    return counters(MetricName.REQUESTS, counters, 1);
  }

  private Counters requestDurations() {
    List<Counter> counters = new ArrayList<>();
    addClassicBuckets("hit", 0.98 - missShare, 0.004 * factor(0.3), counters);
    addClassicBuckets("miss", missShare, 1.2 * site.originSeconds(), counters);
    addClassicBuckets("pass", 0.02, 2 * site.originSeconds(), counters);
    return new Counters(MetricName.REQUEST_DURATION, counters, 1, ClassicBucket.ALL.size())
        .aged(uptimeSteps);
  }

  private void addClassicBuckets(String cache, double share, double median, List<Counter> into) {
    for (ClassicBucket edges : ClassicBucket.ALL) {
      LabelSet set = labels.apply(Map.of("cache", cache, "le", edges.le()));
      into.add(bucket(set, requests * share, median, edges.lower(), edges.upper()));
    }
  }

  /** The buckets reach from a quarter of the median to eight times it. */
  private Counters originDurations() {
    double median = site.originSeconds() * factor(0.1);
    long first = Math.round(BUCKETS_PER_DOUBLING * StrictMath.log(median / 4) / StrictMath.log(2));
    List<Counter> counters = new ArrayList<>();
    for (long index = first; index < first + EXPONENTIAL_BUCKETS; index++) {
      double lower = StrictMath.pow(2, index / BUCKETS_PER_DOUBLING);
      double upper = StrictMath.pow(2, (index + 1) / BUCKETS_PER_DOUBLING);
      LabelSet set = labels.apply(Map.of("bucket", lower + "," + upper));
      counters.add(bucket(set, requests * missShare, median, lower, upper));
    }
    return counters(MetricName.ORIGIN_DURATION, counters, 1);
  }

  /** Durations are log-logistic, which has a heavier tail than the log-normal distribution. */
  private static Counter bucket(
      LabelSet set, double events, double median, double lower, double upper) {
    DoubleUnaryOperator shareBelow = seconds -> 1 / (1 + StrictMath.pow(seconds / median, -3));
    return new Counter(
        set,
        events * (shareBelow.applyAsDouble(upper) - shareBelow.applyAsDouble(lower)),
        events
            * (shareBelow.applyAsDouble(upper / SLOWDOWN)
                - shareBelow.applyAsDouble(lower / SLOWDOWN)));
  }

  /** Popularity follows Zipf's law. One customer in ten arrives or leaves during the run. */
  private Counters customers() {
    int count = (int) Math.min(150, 10 + 32 * factor(0.4));
    Map<Integer, Double> weights = new TreeMap<>();
    while (weights.size() < count) {
      int rank = (int) StrictMath.pow(Customers.COUNT + 1, random.nextDouble()) - 1;
      int customer =
          random.nextDouble() < Customers.LOCAL_SHARE
              ? (rank + site.firstCustomer()) % Customers.COUNT
              : rank;
      weights.merge(customer, factor(1), Double::sum);
    }
    double total = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    List<Counter> counters = new ArrayList<>();
    weights.forEach(
        (customer, weight) -> {
          double events = requests * weight / total;
          LabelSet set = labels.apply(Map.of(Customers.LABEL, Customers.name(customer)));
          double fate = random.nextDouble();
          int step = 1 + random.nextInt(outline.steps());
          int fromStep = fate < 0.05 ? step : 0;
          int untilStep = fate > 0.95 ? step : Integer.MAX_VALUE;
          counters.add(new Counter(set, events, events, fromStep, untilStep));
        });
    if (surges.isEmpty()) {
      return counters(MetricName.BYTES_SENT, counters, BYTES_PER_REQUEST);
    }
    counters.add(steady(Map.of(Customers.LABEL, Customers.UNKNOWN), 0));
    return counters(MetricName.BYTES_SENT, counters, BYTES_PER_REQUEST)
        .withSurgesInTheLast(requests);
  }

  private Counters originBytes() {
    double events = requests * missShare;
    Counter counter = new Counter(labels.apply(Map.of()), events, 1.5 * events);
    return counters(MetricName.ORIGIN_BYTES, List.of(counter), BYTES_PER_REQUEST);
  }

  private Counters network(MetricName metric, double share) {
    int cards = random.nextDouble() < 0.4 ? 1 : 2;
    List<Counter> counters = new ArrayList<>();
    counters.add(steady(Map.of("device", "lo"), 0.1 * requests));
    for (int card = 0; card < cards; card++) {
      counters.add(steady(Map.of("device", "eth" + card), share * requests / cards));
    }
    return counters(metric, counters, BYTES_PER_REQUEST);
  }

  /** No query asks for these. */
  private Counters processors() {
    List<Counter> counters = new ArrayList<>();
    for (int cpu = 0; cpu < 8; cpu++) {
      for (String mode : List.of("user", "system", "softirq", "idle")) {
        counters.add(steady(Map.of("cpu", String.valueOf(cpu), "mode", mode), 22));
      }
    }
    return counters(MetricName.CPU, counters, 0.01);
  }

  private List<Family> memory() {
    List<LabelSet> series = List.of(labels.apply(Map.of()));
    double[] total = {(64 << random.nextInt(4)) * GIGABYTE};
    double[] free = {Math.max(0.02, 0.4 + 0.11 * random.nextGaussian())};
    return List.of(
        Gauges.constant(MetricName.MEMORY_TOTAL, series, total),
        new Gauges(MetricName.MEMORY_AVAILABLE, series, total, free, 0.02));
  }

  private List<Family> filesystems() {
    List<LabelSet> series = new ArrayList<>();
    series.add(filesystem("/", "ext4"));
    series.add(filesystem("/run", "tmpfs"));
    series.add(filesystem("/dev/shm", "tmpfs"));
    for (int disk = random.nextInt(6); disk >= 0; disk--) {
      series.add(filesystem("/cache" + disk, "xfs"));
    }
    double[] sizes =
        random.doubles(series.size()).map(x -> Math.ceil(4_000 * x) * GIGABYTE).toArray();
    double[] free = random.doubles(series.size()).map(Math::sqrt).toArray();
    return List.of(
        Gauges.constant(MetricName.FILESYSTEM_SIZE, series, sizes),
        new Gauges(MetricName.FILESYSTEM_AVAILABLE, series, sizes, free, 0.005));
  }

  private LabelSet filesystem(String mountpoint, String type) {
    return labels.apply(Map.of("mountpoint", mountpoint, "fstype", type));
  }

  private Counter steady(Map<String, String> ofSeries, double events) {
    return new Counter(labels.apply(ofSeries), events, events);
  }

  private Counters counters(MetricName metric, List<Counter> counters, double eachEvent) {
    return new Counters(metric, counters, eachEvent, 1).aged(uptimeSteps);
  }

  /** Its median is 1, and its logarithm is normal. */
  private double factor(double spread) {
    return StrictMath.exp(spread * random.nextGaussian());
  }
}
