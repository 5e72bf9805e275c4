package io.leeway.daemon.fuzz;

import static java.util.stream.Collectors.joining;

import io.leeway.agent.series.SeriesStore;
import io.leeway.daemon.input.Staleness;
import io.leeway.daemon.otlp.OtlpPort;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * An OpenTelemetry sender that now and then splits a collection between two requests, and repeats
 * some. If it is unreliable, a second request may be seconds late or lost, and gauges' series come
 * and go. If it is reliable, its counters reset instead. In a history with traps it loses nothing,
 * and it finds old totals, stops for a while, and may gain a twin with the same resource.
 */
final class MessyOtlp implements MessyInput {

  /** The collection before may stand for this long after the next has begun to arrive. */
  private static final long PATIENCE_US = 1_000_000;

  private static final class Stream {
    final Map<String, String> labels;
    double total;
    boolean hasGauge = true;

    /** What it had counted before it was found. */
    double old;

    Stream(Map<String, String> labels, double total) {
      this.labels = labels;
      this.total = total;
    }
  }

  private record Request(long arrivesAtUs, long connection, String json) {}

  private final Wild wild;
  private final OtlpPort port;
  private final boolean isUnreliable;
  private final long periodUs;
  private final List<Stream> streams = new ArrayList<>();
  private final List<Sample> totals = new ArrayList<>();
  private final List<Sample> gauges = new ArrayList<>();
  private final PriorityQueue<Request> underWay =
      new PriorityQueue<>(Comparator.comparingLong(Request::arrivesAtUs));
  private long collectsAtUs;
  private boolean lostTheLast;
  private int splitsOneIn = 25;
  private boolean maySplit = true;
  private long reconnectsFromUs = Long.MAX_VALUE;
  private long lastConnection = 2;
  private long twinSinceUs = Long.MAX_VALUE;

  MessyOtlp(Wild wild, boolean isUnreliable, SeriesStore store) {
    this.wild = wild;
    this.port = new OtlpPort(store);
    this.isUnreliable = isUnreliable;
    this.periodUs = wild.random.nextLong(2_100_000, 3_000_000);
    for (int i = 0; i < 4; i++) {
      streams.add(new Stream(wild.labels("o" + i), 1e6));
    }
  }

  /** Has the sender and its twin open a connection for every request, from a certain time on. */
  void reconnectFrom(long timeUs) {
    reconnectsFromUs = timeUs;
  }

  @Override
  public void advanceTo(long nowUs) {
    for (; collectsAtUs <= nowUs; collectsAtUs += periodUs) {
      collect(collectsAtUs);
      collectsAtUs += wild.trapsOneIn(60) ? 15_000_000 : 0;
    }
    while (!underWay.isEmpty() && underWay.element().arrivesAtUs() <= nowUs) {
      Request request = underWay.remove();
      long connection = nowUs < reconnectsFromUs ? request.connection() : ++lastConnection;
      port.receive(request.json(), connection, request.arrivesAtUs());
    }
    port.sample(nowUs);
  }

  @Override
  public Map<String, String> origin() {
    return Map.of("job", "shop", "instance", "p1");
  }

  @Override
  public List<Sample> history(String metric) {
    if (metric.equals(GAUGE)) {
      return gauges;
    }
    return totals;
  }

  @Override
  public List<Integer> standing(String metric, long nowUs) {
    int latest = gauges.size() - 1;
    if (nowUs - gauges.get(latest).timeUs() > Staleness.DEFAULT.maxSilenceUs()
        || nowUs - PATIENCE_US > twinSinceUs) {
      return List.of();
    }
    boolean isNew = latest > 0 && nowUs - gauges.get(latest).timeUs() <= PATIENCE_US;
    return isNew ? List.of(latest, latest - 1) : List.of(latest);
  }

  @Override
  public Real startOf(Map<String, String> labels) {
    return Real.of(
        streams.stream()
            .filter(it -> fullLabels(it.labels).equals(labels))
            .mapToDouble(it -> it.old)
            .sum());
  }

  @Override
  public boolean maySkipSamples() {
    return isUnreliable;
  }

  /** Nobody could wait for a series of which nothing is known, so a new one is never late. */
  private void collect(long timeUs) {
    List<List<Series>> counters = List.of(new ArrayList<>(), new ArrayList<>());
    List<List<Series>> levels = List.of(new ArrayList<>(), new ArrayList<>());
    int known = streams.size();
    if (wild.oneIn(15)) {
      Stream found = new Stream(wild.labels("o" + known), 0);
      found.old = wild.trapsOneIn(2) ? OLD_TOTAL : 0;
      found.total = found.old;
      streams.add(found);
    }
    boolean isSplit = wild.oneIn(splitsOneIn) && maySplit;
    for (int i = 0; i < streams.size(); i++) {
      Stream stream = streams.get(i);
      int part = isSplit && (i < known || !isUnreliable) ? i % 2 : 0;
      count(stream, counters.get(part));
      boolean changes = isUnreliable && i > 0 && wild.oneIn(40);
      stream.hasGauge ^= changes;
      if (stream.hasGauge) {
        double level = wild.oneIn(60) ? wild.glitch() : wild.ordinary();
        levels.get(changes ? 0 : part).add(new Series(stream.labels, Real.of(level)));
      }
    }
    totals.add(whole(timeUs, counters));
    gauges.add(whole(timeUs, levels));
    send(timeUs, timeUs, counters.get(0), levels.get(0));
    if (twinSinceUs < timeUs || (timeUs > 70_000_000 && wild.trapsOneIn(30))) {
      long twinsTimeUs = timeUs + periodUs / 2;
      twinSinceUs = Math.min(twinSinceUs, twinsTimeUs);
      String json = jsonOf(twinsTimeUs, both(counters), both(levels));
      underWay.add(new Request(twinsTimeUs, 2, json));
    }
    lostTheLast = isUnreliable && !wild.setsTraps() && !lostTheLast && wild.oneIn(12);
    if (!lostTheLast) {
      long delayUs = wild.random.nextLong(isUnreliable && wild.oneIn(6) ? 3_000_000 : 400_000);
      send(timeUs + 1 + delayUs, timeUs, counters.get(1), levels.get(1));
    }
  }

  private void count(Stream stream, List<Series> points) {
    double rise = wild.oneIn(wild.setsTraps() ? 40 : 5) ? 0 : wild.random.nextInt(1, 9);
    boolean resets = !isUnreliable && wild.oneIn(30) && stream.old == 0;
    stream.total = (resets ? 0 : stream.total) + rise;
    points.add(new Series(stream.labels, Real.of(stream.total)));
  }

  /** Says whether it splits at all, which changes nothing else of its history. */
  MessyOtlp splitting(boolean isAllowed) {
    maySplit = isAllowed;
    return this;
  }

  void splitHalfOfItsCollections() {
    splitsOneIn = 2;
  }

  private void send(long arrivesAtUs, long timeUs, List<Series> counters, List<Series> levels) {
    String json = jsonOf(timeUs, counters, levels);
    Request request = new Request(arrivesAtUs, 1, json);
    underWay.add(request);
    if (wild.oneIn(8)) {
      long againUs = arrivesAtUs + 1 + wild.random.nextLong(4_000_000);
      underWay.add(new Request(againUs, 1, json));
    }
  }

  private String jsonOf(long timeUs, List<Series> counters, List<Series> levels) {
    return """
        {"resourceMetrics":[{"resource":{"attributes":%s},"scopeMetrics":[{"metrics":[
          {"name":"c","sum":{"aggregationTemporality":2,"isMonotonic":true,"dataPoints":%s}},
          {"name":"g","gauge":{"dataPoints":%s}}]}]}]}
        """
        .formatted(
            attributes(Map.of("service.name", "shop", "service.instance.id", "p1")),
            points(counters, timeUs),
            points(levels, timeUs));
  }

  private Sample whole(long timeUs, List<List<Series>> parts) {
    return sampleOf(timeUs, both(parts));
  }

  private static List<Series> both(List<List<Series>> parts) {
    return parts.stream().flatMap(List::stream).toList();
  }

  private static String points(List<Series> series, long timeUs) {
    String form = "{\"timeUnixNano\":\"%d000\",\"asDouble\":%s,\"attributes\":%s}";
    return series.stream()
        .map(
            one ->
                form.formatted(OtlpPort.EPOCH_US + timeUs, one.value(), attributes(one.labels())))
        .collect(joining(",", "[", "]"));
  }

  private static String attributes(Map<String, String> labels) {
    String form = "{\"key\":\"%s\",\"value\":{\"stringValue\":\"%s\"}}";
    return labels.entrySet().stream()
        .map(label -> form.formatted(label.getKey(), label.getValue()))
        .collect(joining(",", "[", "]"));
  }
}
