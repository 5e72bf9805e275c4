package io.leeway.workload.generator;

import io.leeway.workload.Bound;
import io.leeway.workload.Fleet;
import io.leeway.workload.Operation;
import io.leeway.workload.Outline;
import io.leeway.workload.Question;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import io.leeway.workload.series.Customers;
import io.leeway.workload.series.Matcher;
import io.leeway.workload.series.MetricName;
import io.leeway.workload.series.Rate;
import io.leeway.workload.series.SeriesQuestion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes up queries about series, a sixth of each kind. In a list, repeats make a choice likelier.
 */
final class SeriesQueries {
  /** The labels that pick the members of a share of the queries, and those to group them by. */
  private record Scope(double share, List<String> labels, List<String> groupings) {}

  /** The shares are those of Kestrel's queries. */
  private static final List<Scope> SCOPES =
      List.of(
          new Scope(0.004, List.of(), List.of("region", "site")),
          new Scope(0.04, List.of("region"), List.of("site", "hardware")),
          new Scope(0.30, List.of("site"), List.of("rack", "hardware")),
          new Scope(0.25, List.of("pool"), List.of("region", "hardware")),
          new Scope(0.18, List.of("region", "pool"), List.of("site", "hardware")),
          new Scope(0.12, List.of("rack"), List.of("hardware")),
          new Scope(0.05, List.of("region", "hardware"), List.of("site")),
          new Scope(0.056, List.of("pool", "hardware"), List.of("region")));

  private static final double GROUPED_SHARE = 0.2;
  private static final double LATE_SHARE = 0.02;
  private static final int QUERIES_PER_CUSTOMER_ALERT = 5;
  private static final int LONGEST_WINDOW_SECONDS = 30;

  /** Time enough to see whether a late query's first bounded answer comes within 5 s. */
  private static final long WATCHED_US = 8_000_000;

  private static final Matcher SERVER_ERRORS = new Matcher("code", "=~", "5..");
  private static final Matcher NOT_LOOPBACK = new Matcher("device", "!=", "lo");
  private static final Matcher NOT_TMPFS = new Matcher("fstype", "!=", "tmpfs");

  private record Draft(Question question, Bound bound) {}

  private final Fleet fleet;
  private final Outline outline;
  private final Recipe recipe;
  private final Distributions random;

  /** 30 s, unless the warm-up is too short to fill that. */
  private final int longSeconds;

  SeriesQueries(Fleet fleet, Outline outline, Recipe recipe, Distributions random) {
    this.fleet = fleet;
    this.outline = outline;
    this.recipe = recipe;
    this.random = random;
    this.longSeconds = even((int) Math.min(LONGEST_WINDOW_SECONDS, outline.warmupUs() * 0.8e-6));
  }

  /**
   * Returns the recipe's number from the start, any alerts for customers, and some more during the
   * run.
   */
  List<Operation> make() {
    int count = recipe.queries();
    List<Operation> puts = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      puts.add(put(0, number, draft(number, usualWindows(number))));
    }
    for (int number = count; number < count + Math.max(6, LATE_SHARE * count); number++) {
      // Half have a window that no agent has been asked for yet, so nothing is there to share.
      List<Integer> windows =
          random.chance(0.5) ? List.of(shortSeconds() + 2) : usualWindows(number);
      Draft draft = draft(number, windows);
      long lastUs = outline.durationUs() - draft.question().windowUs() - WATCHED_US;
      int steps = Math.max(1, (int) (lastUs / outline.stepUs()) - outline.warmupSteps());
      puts.add(put(outline.warmupSteps() + random.below(steps), number, draft));
    }
    for (int rank = 0; recipe.living() && rank < count / QUERIES_PER_CUSTOMER_ALERT; rank++) {
      puts.add(put(0, puts.size(), customerAlert(rank)));
    }
    puts.sort(Comparator.comparingInt(Operation::step));
    return puts;
  }

  private Operation put(int step, int number, Draft draft) {
    return new Operation.Put(
        step,
        "q" + number,
        draft.question(),
        draft.bound().times(recipe.boundScale()),
        recipe.tolerance());
  }

  private List<Integer> usualWindows(int number) {
    int shortSeconds = shortSeconds();
    return number % 6 == 1
        ? List.of(longSeconds, longSeconds, longSeconds, shortSeconds)
        : List.of(shortSeconds, shortSeconds, shortSeconds, longSeconds);
  }

  private Draft draft(int number, List<Integer> windows) {
    Scope scope = scope();
    Server example = random.oneOf(fleet.servers());
    Map<String, List<String>> where = new TreeMap<>();
    scope.labels().forEach(label -> where.put(label, List.of(example.label(label))));
    Selector selector = new Selector(where);
    List<String> by =
        random.chance(GROUPED_SHARE) ? List.of(random.oneOf(scope.groupings())) : List.of();
    int seconds = random.oneOf(windows);
    return switch (number % 6) {
      case 0 -> errors(selector, by, seconds);
      case 1 -> latency(selector, by, seconds);
      case 2 -> customers(selector, seconds);
      case 3 -> memory(selector, by);
      case 4 -> filesystems(selector, by);
      default -> offload(selector, by, seconds);
    };
  }

  private int shortSeconds() {
    return even(longSeconds / 3);
  }

  /** Such a window never begins halfway between two samples, where either might be the nearest. */
  private static int even(int seconds) {
    return Math.max(2, seconds - seconds % 2);
  }

  private Scope scope() {
    double left = random.between(0, 1);
    for (Scope scope : SCOPES) {
      left -= scope.share();
      if (left < 0) {
        return scope;
      }
    }
    return SCOPES.get(0);
  }

  private Draft errors(Selector selector, List<String> by, int seconds) {
    Matcher failed =
        random.oneOf(
            List.of(
                SERVER_ERRORS,
                SERVER_ERRORS,
                SERVER_ERRORS,
                new Matcher("code", "=~", "4.."),
                new Matcher("code", "!~", "[23].."),
                new Matcher("code", "=", "503")));
    List<Matcher> ofWhole =
        random.chance(0.2) ? List.of(new Matcher("method", "=", "GET")) : List.of();
    List<Matcher> ofPart = new ArrayList<>(ofWhole);
    ofPart.add(failed);
    return new Draft(
        new SeriesQuestion.Percentage(
            selector,
            by,
            new Rate(MetricName.REQUESTS, ofPart, seconds),
            new Rate(MetricName.REQUESTS, ofWhole, seconds)),
        new Bound(random.oneOf(List.of(0.01, 0.01, 0.001)), share(0.05, 0.05, 0.02, 0.01)));
  }

  /** The bounds take no account of the buckets, as those of a first attempt would not. */
  private Draft latency(Selector selector, List<String> by, int seconds) {
    List<Matcher> matchers =
        random.chance(0.3)
            ? List.of(new Matcher("cache", "=", random.oneOf(List.of("hit", "miss"))))
            : List.of();
    Rate buckets =
        random.chance(0.65)
            ? new Rate(MetricName.REQUEST_DURATION, matchers, seconds)
            : new Rate(MetricName.ORIGIN_DURATION, List.of(), seconds);
    double q = random.oneOf(List.of(0.5, 0.9, 0.95, 0.99, 0.99));
    return new Draft(
        new SeriesQuestion.Latency(selector, by, q, buckets),
        new Bound(random.oneOf(List.of(0.0, 0.0, 0.01, 0.1)), share(0.05, 0.05, 0.1, 0.25)));
  }

  private Draft customers(Selector selector, int seconds) {
    Rate rate = new Rate(MetricName.BYTES_SENT, List.of(), seconds);
    return new Draft(
        new SeriesQuestion.TopCustomers(selector, random.oneOf(List.of(5, 10, 10, 20)), rate),
        new Bound(0, share(0.02, 0.02, 0.01, 0.05)));
  }

  private Draft memory(Selector selector, List<String> by) {
    SeriesQuestion.MemoryAlert alert =
        new SeriesQuestion.MemoryAlert(
            selector,
            by,
            random.oneOf(List.of(0.8, 0.85, 0.9, 0.9, 0.95)),
            random.oneOf(List.of(longSeconds, longSeconds, shortSeconds())));
    return new Draft(alert, alert.defaultBound());
  }

  /** Most thresholds are well above the customer's usual traffic, and one in ten is below it. */
  private Draft customerAlert(int rank) {
    double usual = recipe.sources() * Customers.usualBytesPerSecond(rank);
    double threshold = usual * (random.chance(0.1) ? 0.8 : random.between(1.2, 3));
    SeriesQuestion.CustomerAlert alert =
        new SeriesQuestion.CustomerAlert(
            Selector.EVERYONE,
            Customers.name(rank),
            shortSeconds(),
            Math.rint(threshold),
            shortSeconds());
    return new Draft(alert, alert.defaultBound());
  }

  private Draft filesystems(Selector selector, List<String> by) {
    Matcher matcher =
        random.oneOf(
            List.of(
                NOT_TMPFS,
                NOT_TMPFS,
                new Matcher("fstype", "=~", "ext4|xfs"),
                new Matcher("mountpoint", "=", "/")));
    double threshold = random.oneOf(List.of(0.1, 0.1, 0.05, 0.2));
    return new Draft(
        new SeriesQuestion.FullFilesystems(selector, by, matcher, threshold),
        new Bound(random.oneOf(List.of(0.0, 0.0, 0.0, 2.0)), 0));
  }

  private Draft offload(Selector selector, List<String> by, int seconds) {
    Matcher devices =
        random.oneOf(List.of(NOT_LOOPBACK, NOT_LOOPBACK, new Matcher("device", "=~", "eth.*")));
    return new Draft(
        new SeriesQuestion.BitsDifference(
            selector,
            by,
            new Rate(MetricName.TRANSMITTED, List.of(devices), seconds),
            new Rate(MetricName.ORIGIN_BYTES, List.of(), seconds)),
        new Bound(0, share(0.01, 0.01, 0.02, 0.05)));
  }

  private double share(double... choices) {
    return choices[random.below(choices.length)];
  }
}
