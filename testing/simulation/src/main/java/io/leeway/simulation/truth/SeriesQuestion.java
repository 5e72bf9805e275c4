package io.leeway.simulation.truth;

import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.Page.Line;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A query of labelled series, and its true value worked out by hand. It uses neither the agent's
 * evaluator nor the coordinator's formulas.
 *
 * @param label with {@code value}, the server label that it selects by; empty for all servers
 * @param customer the one whose series it selects, or empty
 */
public record SeriesQuestion(Kind kind, String label, String value, String customer) {
  /** Of its rankings. */
  public static final int K = 2;

  private static final Map<String, String> ALL = Map.of();

  /** In each text, SEL stands for the matchers that select servers. */
  public enum Kind {
    ERROR_SHARE(
        "sum(rate(requests_total{code=~\"5..\",SEL}[3s])) / sum(rate(requests_total{SEL}[3s])) * 100"
            + " within 5% or 0.01"),
    LATENCY("histogram_quantile(0.9, sum by (le, site) (rate(latency_bucket{SEL}[3s]))) within 5%"),
    TOP_CUSTOMERS("topk(2, sum by (customer) (sessions{SEL})) within 2%"),
    FULLEST_DISK("max(1 - disk_free{SEL} / disk_size{SEL}) by (site) within 0.01"),
    FULL_DISKS("count(disk_free{SEL} / disk_size{SEL} < 0.5) within 0"),
    DIFFERENCE("sum(sessions{SEL}) * 8 - sum(rate(requests_total{SEL}[3s])) within 1% or 100"),
    BY_CUSTOMER("sum by (site, customer) (sessions{SEL}) within 1%"),
    LEAST_BY_CUSTOMER("min by (customer) (sessions{SEL}) within 1%"),
    AVERAGE("avg(sessions{SEL}) within 1%"),
    MEDIAN_DISK("quantile(0.5, disk_free{SEL}) within 1%"),
    TOP_DISKS("topk(2, disk_free{SEL}) within 1%"),
    WAITING("histogram_quantile(0.9, sum by (le, site) (waiting{SEL})) within 10%");

    private final String text;

    Kind(String text) {
      this.text = text;
    }

    public boolean isRanking() {
      return text.startsWith("topk");
    }
  }

  public SeriesQuestion(Kind kind, String label, String value) {
    this(kind, label, value, "");
  }

  /** Returns the mean of one customer's sessions, on the same servers. */
  public SeriesQuestion meanOf(String oneCustomer) {
    return new SeriesQuestion(Kind.AVERAGE, label, value, oneCustomer);
  }

  public Query query() {
    return parse(kind.text);
  }

  /** With clauses such as {@code " > 5 for 3s"}. */
  public Query alert(String clauses) {
    return parse(kind.text.replace(" within", clauses + " within"));
  }

  private Query parse(String text) {
    String matcher = label.isEmpty() ? "" : "%s=\"%s\"".formatted(label, value);
    String ofSeries = customer.isEmpty() ? "" : "customer=\"%s\",".formatted(customer);
    return Query.parse(
        text.replace("SEL", ofSeries + matcher).replace(",}", "}").replace("{}", ""));
  }

  /**
   * For each way that things may have stood at an instant, the pages of the query's members. A
   * server has the roster's labels, since one whose agent has others must be missing.
   */
  public List<List<Page>> accounts(Roster roster, Pages pages, long instantUs) {
    Set<String> ids = new HashSet<>();
    List<Member> members =
        roster.zones().stream()
            .flatMap(
                zone ->
                    zone.members().stream()
                        .filter(one -> !zone.maintenance().containsKey(one.id())))
            .filter(
                member -> label.isEmpty() || ClaimedMembers.idOf(member.label(label)).equals(value))
            .filter(member -> ids.add(member.id()))
            .toList();
    return pages.accountsAt(members.stream().map(Member::id).toList(), instantUs).stream()
        .map(account -> withSitesOf(members, account))
        .toList();
  }

  /** A count of none is shown as zero, but meets no condition, as in Prometheus. */
  public boolean isCountOfNone(double result) {
    return kind == Kind.FULL_DISKS && result == 0;
  }

  /** By the labels of each group. For a ranking, of all the groups that it ranks. */
  public Map<Map<String, String>, Double> valueOver(List<Page> pages) {
    return switch (kind) {
      case ERROR_SHARE ->
          combine(
              sum(pages, "requests_total", line -> line.labelValue().startsWith("5")),
              sum(pages, "requests_total", line -> true),
              (failed, all) -> failed / all * 100);
      case LATENCY, WAITING -> latencies(pages, SeriesQuestion::ninetieth);
      case TOP_CUSTOMERS -> reduce(pages, "sessions", SeriesQuestion::customerOf, Double::sum);
      case FULLEST_DISK -> fullestDisks(pages);
      case FULL_DISKS -> {
        List<Double> shares = pages.stream().flatMap(page -> freeShares(page).stream()).toList();
        long full = shares.stream().filter(free -> free < 0.5).count();
        yield shares.isEmpty() ? Map.of() : Map.of(ALL, (double) full);
      }
      case DIFFERENCE ->
          combine(
              sum(pages, "sessions", line -> true),
              sum(pages, "requests_total", line -> true),
              (sessions, requests) -> sessions * 8 - requests);
      case BY_CUSTOMER ->
          reduce(
              pages,
              "sessions",
              (page, line) -> Map.of("site", page.label("site"), "customer", line.labelValue()),
              Double::sum);
      case LEAST_BY_CUSTOMER -> reduce(pages, "sessions", SeriesQuestion::customerOf, Math::min);
      case AVERAGE -> {
        List<Double> all = sorted(pages, "sessions");
        yield all.isEmpty()
            ? Map.of()
            : Map.of(ALL, all.stream().mapToDouble(one -> one).sum() / all.size());
      }
      case MEDIAN_DISK -> {
        List<Double> all = sorted(pages, "disk_free");
        yield all.isEmpty() ? Map.of() : Map.of(ALL, all.get((all.size() - 1) / 2));
      }
      case TOP_DISKS ->
          reduce(
              pages,
              "disk_free",
              (page, line) -> Map.of("instance", page.server(), "mount", line.labelValue()),
              Math::max);
    };
  }

  /** Returns, for each group of a histogram's quantile, the edges of the bucket that it is in. */
  public Map<Map<String, String>, Range> bucketsOver(List<Page> pages) {
    return kind == Kind.LATENCY || kind == Kind.WAITING
        ? latencies(pages, SeriesQuestion::bucketOfNinetieth)
        : Map.of();
  }

  /** An inventory may expect a server at another site than its agent names, until that enrols. */
  private static List<Page> withSitesOf(List<Member> members, List<Page> pages) {
    return IntStream.range(0, pages.size())
        .mapToObj(index -> pages.get(index).with("site", members.get(index).label("site")))
        .toList();
  }

  private static Map<String, String> customerOf(Page page, Line line) {
    return Map.of("customer", line.labelValue());
  }

  private static Map<Map<String, String>, Double> reduce(
      List<Page> pages,
      String metric,
      BiFunction<Page, Line, Map<String, String>> group,
      BinaryOperator<Double> operation) {
    Map<Map<String, String>, Double> groups = new HashMap<>();
    for (Page page : pages) {
      page.of(metric)
          .forEach(line -> groups.merge(group.apply(page, line), line.value(), operation));
    }
    return groups;
  }

  private static List<Double> sum(List<Page> pages, String metric, Predicate<Line> test) {
    return pages.stream()
        .flatMap(page -> page.of(metric))
        .filter(test)
        .map(Line::value)
        .reduce(Double::sum)
        .stream()
        .toList();
  }

  private static Map<Map<String, String>, Double> combine(
      List<Double> left, List<Double> right, BinaryOperator<Double> operation) {
    return left.isEmpty() || right.isEmpty()
        ? Map.of()
        : Map.of(ALL, operation.apply(left.get(0), right.get(0)));
  }

  private List<Double> sorted(List<Page> pages, String metric) {
    return pages.stream()
        .flatMap(page -> page.of(metric))
        .filter(line -> customer.isEmpty() || line.labelValue().equals(customer))
        .map(Line::value)
        .sorted()
        .toList();
  }

  private static List<Double> freeShares(Page page) {
    Map<String, Double> sizes =
        page.of("disk_size").collect(Collectors.toMap(Line::labelValue, Line::value));
    return page.of("disk_free")
        .map(free -> free.value() / sizes.getOrDefault(free.labelValue(), Double.NaN))
        .toList();
  }

  private static Map<Map<String, String>, Double> fullestDisks(List<Page> pages) {
    Map<Map<String, String>, Double> bySite = new HashMap<>();
    for (Page page : pages) {
      freeShares(page)
          .forEach(free -> bySite.merge(Map.of("site", page.label("site")), 1 - free, Math::max));
    }
    return bySite;
  }

  private <T> Map<Map<String, String>, T> latencies(
      List<Page> pages, Function<TreeMap<Double, Double>, T> ofBuckets) {
    Map<String, TreeMap<Double, Double>> bySite = new HashMap<>();
    for (Page page : pages) {
      for (Line bucket : page.of(kind == Kind.LATENCY ? "latency_bucket" : "waiting").toList()) {
        double edge = Double.parseDouble(bucket.labelValue().replace("Inf", "Infinity"));
        bySite
            .computeIfAbsent(page.label("site"), site -> new TreeMap<>())
            .merge(edge, bucket.value(), Double::sum);
      }
    }
    Map<Map<String, String>, T> quantiles = new HashMap<>();
    bySite.forEach(
        (site, buckets) -> quantiles.put(Map.of("site", site), ofBuckets.apply(buckets)));
    return quantiles;
  }

  /** Interpolates within the bucket, as Prometheus does. */
  private static double ninetieth(TreeMap<Double, Double> cumulative) {
    Range bucket = bucketOfNinetieth(cumulative);
    double rank = 0.9 * cumulative.lastEntry().getValue();
    double below = cumulative.getOrDefault(bucket.lo(), 0.0);
    double share = (rank - below) / (cumulative.getOrDefault(bucket.hi(), 0.0) - below);
    return bucket.isOpen() ? bucket.lo() : bucket.lo() + share * (bucket.hi() - bucket.lo());
  }

  private static Range bucketOfNinetieth(TreeMap<Double, Double> cumulative) {
    double rank = 0.9 * cumulative.lastEntry().getValue();
    double lower = 0;
    for (Map.Entry<Double, Double> bucket : cumulative.entrySet()) {
      if (bucket.getValue() >= rank) {
        return new Range(lower, bucket.getKey());
      }
      lower = bucket.getKey();
    }
    throw new IllegalStateException("the last bucket holds all");
  }
}
