package io.leeway.server.series;

import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Tolerance;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.number.Range;
import io.leeway.server.series.Recall.Shown;
import io.leeway.server.series.Row.Track;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A PromQL selector, and its value over what was recalled. Functions and operators are left out on
 * purpose: they know nothing of intervals or status, and would make a figure with no guarantee.
 */
public final class PromSelector {
  private static final Pattern FORM =
      Pattern.compile("([a-zA-Z_:][\\w:]*)?\\s*(\\{.*})?", Pattern.DOTALL);
  private static final int MOST_BYTES_PER_CHARACTER = 3;

  /** One series that is selected. */
  public record Match(MetricFamily series, Map<String, String> track) implements Comparable<Match> {
    /** A hash table needs an order to stay quick when hash codes collide. */
    @Override
    public int compareTo(Match other) {
      int order = series.metricName().compareTo(other.series.metricName());
      return order == 0 ? LabelOrder.compare(track, other.track) : order;
    }

    public SortedMap<String, String> labels() {
      SortedMap<String, String> labels = new TreeMap<>(track);
      labels.put(Series.NAME_LABEL, series.metricName());
      return labels;
    }
  }

  public record Value(long instantUs, double value) {}

  /** A series, and at least one of its values in order of time. */
  public record Result(Match match, List<Value> values) {}

  /** The selected series, and what they lack. */
  public record Results(List<Result> series, List<String> warnings) {}

  /** Says that the one query which was asked for has no interval to act on. */
  public static final class NoUsableInterval extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoUsableInterval(String query) {
      this(query, "has no such interval to act on; its answer says why");
    }

    static NoUsableInterval forMissingServers(String query) {
      return new NoUsableInterval(
          query,
          "lacks servers that may be selected; to do without some, give the parameter tolerate");
    }

    private NoUsableInterval(String query, String problem) {
      super("the query %s %s".formatted(query, problem), null, false, false);
    }
  }

  private final List<Matcher> matchers;
  private final WorkMeter meter;

  private PromSelector(List<Matcher> matchers, WorkMeter meter) {
    this.meter = meter;
    this.matchers = matchers;
  }

  /** The meter is charged for compiling it, and for each use of it. */
  public static PromSelector parse(String text, WorkMeter meter) {
    java.util.regex.Matcher form = FORM.matcher(text.strip());
    if (text.isBlank() || !form.matches()) {
      throw new IllegalArgumentException(
          "of the answers to queries only selectors are understood, such as leeway_query_hi{query=\"egress\"}; for the rest"
              + " of PromQL, have a Prometheus scrape /metrics/queries");
    }
    List<Matcher> matchers = new ArrayList<>();
    if (form.group(1) != null) {
      matchers.add(new Matcher(Series.NAME_LABEL, Matcher.Operator.EQUALS, form.group(1)));
    }
    if (form.group(2) != null) {
      matchers.addAll(Selector.parse(form.group(2)).matchers());
    }
    meter.charge(matchers.stream().mapToLong(Matcher::stepsToCompile).sum());
    return new PromSelector(matchers, meter);
  }

  /** Refuses series whose labels would make a reply that takes too much of the heap. */
  public static void requireRoomFor(Stream<Match> matches) {
    long characters =
        matches
            .flatMap(match -> match.track().entrySet().stream())
            .mapToLong(label -> label.getKey().length() + label.getValue().length())
            .sum();
    if (characters > Exposition.MAX_CHARACTERS / MOST_BYTES_PER_CHARACTER) {
      throw new IllegalArgumentException("those series are too large for one reply; select fewer");
    }
  }

  /** Returns the one name that it selects, or null if there may be several. */
  public @Nullable String name() {
    return requiredValueOf(Series.NAME_LABEL);
  }

  /** Returns the id of the one query that it selects, or none if there may be several. */
  public Set<String> queries() {
    String query = requiredValueOf(Series.QUERY_LABEL);
    return query == null ? Set.of() : Set.of(query);
  }

  public TrackFilter filter() {
    return new TrackFilter(
        matchers.stream().filter(test -> !test.label().equals(Series.NAME_LABEL)).toList(),
        null,
        /* isPlain= */ false);
  }

  WorkMeter meter() {
    return meter;
  }

  public List<Match> matches(Recall recall) {
    List<MetricFamily> families = families();
    TrackFilter filter = filter();
    List<Match> matches = new ArrayList<>();
    forEachTrack(recall, filter, (query, name) -> matches.addAll(matchesOf(query, name, families)));
    return matches;
  }

  /**
   * Returns enough of the matches to have every name and label among them. There is one for each
   * track and each name, and not one for each pair of the two.
   */
  public List<Match> examples(Recall recall) {
    List<MetricFamily> families = families();
    TrackFilter filter = filter();
    Set<MetricFamily> named = new HashSet<>();
    List<Match> examples = new ArrayList<>();
    forEachTrack(
        recall,
        filter,
        (query, name) -> {
          List<Match> ofTrack = matchesOf(query, name, families);
          for (int index = 0; index < ofTrack.size(); index++) {
            if (named.add(ofTrack.get(index).series()) || index == 0) {
              examples.add(ofTrack.get(index));
            }
          }
        });
    return examples;
  }

  private void forEachTrack(
      Recall recall, TrackFilter filter, BiConsumer<String, TrackName> action) {
    recall
        .rows()
        .forEach(
            (query, rows) ->
                rows.stream()
                    .flatMap(row -> row.tracks().stream())
                    .map(Track::name)
                    .distinct()
                    .filter(name -> filter.passes(query, name, meter))
                    .forEach(name -> action.accept(query, name)));
  }

  /**
   * Returns the values at one instant. An autoscaler takes an empty or infinite result for 0, so
   * this throws {@link NoUsableInterval} instead if an end of one query's interval is asked for.
   *
   * @param tolerance that query's. An answer stays usable beside more servers if they are in doubt
   */
  public Results evaluateAt(Recall recall, long instantUs, Tolerance tolerance) {
    requireKnownName();
    Evaluation evaluation = new Evaluation(recall, Steps.only(instantUs), tolerance);
    Results results = evaluation.results();
    String query = requiredValueOf(Series.QUERY_LABEL);
    String name = name();
    if (query == null || name == null || !(name.endsWith("_lo") || name.endsWith("_hi"))) {
      return results;
    } else if (results.series().isEmpty()) {
      throw new NoUsableInterval(query);
    }
    // Whoever asks for the members that reported has chosen to do without the others.
    boolean isOfReported =
        name.equals(Series.REPORTED_LO.metricName())
            || name.equals(Series.REPORTED_HI.metricName());
    boolean asksForAllGroups = matchers.size() == 2;
    Shown shown = evaluation.sampling.shownFirst().get(0);
    if ((asksForAllGroups && shown.row().isAbridged())
        || results.series().stream().anyMatch(one -> !Double.isFinite(one.values().get(0).value()))
        || (!isOfReported && evaluation.selectsUnusable)
        || (!isOfReported
            && !isOfOneGroup(results.series())
            && shown.row().unlisted().stream()
                .anyMatch(known -> filter().mayPass(Series.trackOf(query, known), meter)))) {
      throw new NoUsableInterval(query);
    }
    return results;
  }

  public Results evaluate(Recall recall, Steps steps) {
    return new Evaluation(recall, steps, Tolerance.NONE).results();
  }

  private void requireKnownName() {
    String name = requiredValueOf(Series.NAME_LABEL);
    List<String> known = MetricFamily.all().stream().map(MetricFamily::metricName).toList();
    if (name != null && !known.contains(name)) {
      throw new IllegalArgumentException(
          "answers have no series named %s; use one of %s"
              .formatted(name, String.join(", ", known)));
    }
  }

  /** Whether the selector gives every label of a result its value, so that no other can pass. */
  private boolean isOfOneGroup(List<Result> results) {
    return results.size() == 1
        && results.get(0).match().track().keySet().stream()
            .allMatch(label -> requiredValueOf(label) != null);
  }

  private @Nullable String requiredValueOf(String label) {
    return matchers.stream()
        .filter(each -> each.label().equals(label) && each.onlyValue() != null)
        .map(Matcher::onlyValue)
        .findFirst()
        .orElse(null);
  }

  private List<MetricFamily> families() {
    TrackFilter all = new TrackFilter(matchers, null, /* isPlain= */ false);
    return MetricFamily.all().stream()
        .filter(family -> all.mayPass(Map.of(Series.NAME_LABEL, family.metricName()), meter))
        .toList();
  }

  private List<Match> matchesOf(String query, TrackName name, List<MetricFamily> families) {
    meter.charge(families.size());
    Map<String, String> labels = name.labelsIn(query);
    boolean hasSeries = name.hasSeries();
    return families.stream()
        .filter(family -> family instanceof Series ? hasSeries : name.isLeader())
        .map(family -> new Match(family, labels))
        .toList();
  }

  private static @Nullable Double valueOf(
      MetricFamily family, long atUs, Shown shown, Track track, Point point) {
    if (family instanceof Series series) {
      return series.valueAt(atUs, point);
    } else if (point.lo() == null
        || point.hi() == null
        || shown.whole().reason() == Reason.CATALOG_UNCONFIRMED) {
      return null;
    }
    Range range = new Range(point.lo(), point.hi());
    return ((RankSeries) family)
        .read(new Ranked("", Map.of(), range, null, track.bestRank(), track.worstRank()));
  }

  private final class Evaluation {
    final Map<Match, List<Value>> bySeries = new TreeMap<>();
    final List<MetricFamily> families = families();
    final TrackFilter filter = filter();
    final Sampling sampling;
    final Tolerance tolerance;
    boolean selectsUnusable;

    Evaluation(Recall recall, Steps steps, Tolerance tolerance) {
      this.tolerance = tolerance;
      sampling = new Sampling(recall, steps, meter);
      for (String query : recall.rows().keySet()) {
        if (filter.mayPassAnyOf(query, meter)) {
          sampling.sample(query, name -> samplerOf(query, name));
        }
      }
    }

    Sampling.@Nullable Sampler samplerOf(String query, TrackName name) {
      if (!filter.passes(query, name, meter)) {
        return null;
      }
      List<Result> results = new ArrayList<>();
      for (Match match : matchesOf(query, name, families)) {
        results.add(new Result(match, bySeries.computeIfAbsent(match, first -> new ArrayList<>())));
      }
      boolean counts = !results.isEmpty() || name.isWhole();
      return (atUs, shown, track, point) -> {
        selectsUnusable |= counts && (point.actOn() == null || lacksTooMany(point));
        for (Result result : results) {
          Double value = valueOf(result.match().series(), atUs, shown, track, point);
          if (value != null) {
            sampling.add(result.values(), atUs, value);
          }
        }
      };
    }

    /** A tolerance applies to each group by itself, and their whole has no interval. */
    boolean lacksTooMany(Point point) {
      return point.actOn() == Basis.REPORTED
          && (point.lo() != null || tolerance.isNone())
          && !tolerance.allows(point.missing(), point.members());
    }

    Results results() {
      Map<String, Result> inOrder = new TreeMap<>();
      bySeries.forEach(
          (match, values) -> {
            if (!values.isEmpty()) {
              inOrder.put(match.track() + " " + inOrder.size(), new Result(match, values));
            }
          });
      return new Results(List.copyOf(inOrder.values()), sampling.warnings("the least or the most"));
    }
  }
}
