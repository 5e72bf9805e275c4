package io.leeway.simulation.promql;

import io.leeway.simulation.trial.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A few servers whose series never change, but for those of their {@link RandomHistories}. Every
 * server has a {@code site}, most have a {@code pool}, and one has a {@code rack}.
 */
record RandomFleet(long seed, List<Server> servers) {
  /** A declared gauge. */
  static final String LOAD = "load";

  /** A declared gauge that each server's exporter has too, as one series with labels. */
  static final String INFLIGHT = "inflight";

  /** A histogram, whose buckets may differ from page to page. */
  static final String HISTOGRAM = "wait_bucket";

  /** The same observations, counted in every bucket that any server has. */
  static final String FINE_HISTOGRAM = "fine_bucket";

  private static final List<Double> VALUES =
      List.of(0., 0., 1., 1., 2., 3., 8., 100., .5, -1., -4.);
  private static final List<Double> NOT_FINITE =
      List.of(Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
  private static final List<String> EDGES = List.of("0.01", "0.1", "0.5", "0.52", "2.0", "+Inf");

  record Series(String metric, Map<String, String> labels, double value) {}

  /**
   * One server.
   *
   * @param pages its steady series, by the job of the input that reads them
   * @param history its other series, at each second
   */
  record Server(
      String id,
      Map<String, String> labels,
      Map<String, Double> gauges,
      Map<String, List<Series>> pages,
      List<List<Series>> history) {

    /** Its series as Prometheus stores them, if it scrapes each page as a target. */
    List<Series> scraped() {
      List<Series> all = new ArrayList<>();
      pages.forEach((job, page) -> page.forEach(series -> all.add(scraped(series, job))));
      all.add(scraped(new Series(LOAD, Map.of(), gauges.getOrDefault(LOAD, 0.0)), ""));
      return all;
    }

    /** Its series that move, as Prometheus stores them at one second. */
    List<Series> scraped(int second) {
      return history.get(second).stream().map(series -> scraped(series, "")).toList();
    }

    private Series scraped(Series series, String job) {
      Map<String, String> target = new TreeMap<>(labels);
      target.putAll(Map.of("instance", id, "job", job));
      Map<String, String> stored = new TreeMap<>(target);
      series
          .labels()
          .forEach(
              (name, value) ->
                  stored.put(target.containsKey(name) ? "exported_" + name : name, value));
      stored.values().remove("");
      return new Series(series.metric(), stored, series.value());
    }
  }

  static RandomFleet of(long seed) {
    Generator generator = new Generator(new SeededRandom(new SplittableRandom(seed)));
    return new RandomFleet(
        seed, IntStream.range(0, 3 + (int) (seed & 1)).mapToObj(generator::server).toList());
  }

  /** Returns a fleet with the same servers, each of which has a history in place of its pages. */
  RandomFleet withHistories(boolean areReadEarly) {
    SeededRandom random = new SeededRandom(new SplittableRandom(seed));
    boolean isOutage = random.of(0.3);
    List<Server> moving = new ArrayList<>();
    for (Server it : servers) {
      List<List<Series>> history = RandomHistories.of(random, isOutage, areReadEarly);
      moving.add(new Server(it.id(), it.labels(), it.gauges(), Map.of(), history));
    }
    return new RandomFleet(seed, moving);
  }

  private static final class Generator {
    private final SeededRandom random;
    private final double shareNotFinite;
    private final boolean bucketsDiffer;

    Generator(SeededRandom random) {
      this.random = random;
      this.shareNotFinite = random.of(0.3) ? 0.1 : 0;
      this.bucketsDiffer = random.of(0.5);
    }

    Server server(int index) {
      Map<String, String> labels = new TreeMap<>(Map.of("site", pick("x", "y")));
      if (index == 0) {
        labels.put("rack", "x");
      } else {
        labels.put("pool", pick("x", "y"));
      }
      Map<String, List<Series>> pages = new TreeMap<>();
      for (String job : List.of("x", "y", "z").subList(0, random.count(1, 3))) {
        pages.put(job, page());
      }
      double inflight = random.pick(VALUES);
      List<Series> first = pages.getOrDefault("x", List.of());
      first.add(new Series(INFLIGHT, Map.of("code", pick("x", "y")), inflight));
      first.add(new Series("info", Map.of("disk", pick("x", "y")), 1));
      return new Server(
          "s" + index,
          labels,
          Map.of(LOAD, random.pick(VALUES), INFLIGHT, inflight),
          pages,
          List.of());
    }

    private List<Series> page() {
      List<Series> page = new ArrayList<>();
      page.add(new Series("up", Map.of(), 1));
      maybeAdd(page, "c", Map.of());
      for (String code : List.of("x", "y")) {
        maybeAdd(page, "b", Map.of("code", code));
        maybeAdd(page, "a", Map.of("code", code));
        maybeAdd(page, "a", Map.of("code", code, "disk", pick("x", "y")));
        maybeAdd(page, "clash", Map.of(pick("site", "job", "instance", "rack"), code));
      }
      int observations = 0;
      for (String edge : EDGES) {
        observations += random.pick(List.of(0, 0, 1, 7, 50));
        page.add(new Series(FINE_HISTOGRAM, Map.of("le", edge), observations));
        if (!bucketsDiffer || edge.equals("+Inf") || random.of(0.7)) {
          page.add(new Series(HISTOGRAM, Map.of("le", edge), observations));
        }
      }
      return page;
    }

    private void maybeAdd(List<Series> page, String metric, Map<String, String> labels) {
      if (random.of(0.7)) {
        double value = random.pick(random.of(shareNotFinite) ? NOT_FINITE : VALUES);
        page.add(new Series(metric, labels, value));
      }
    }

    private String pick(String... choices) {
      return random.pick(List.of(choices));
    }
  }
}
