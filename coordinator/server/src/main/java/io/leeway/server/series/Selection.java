package io.leeway.server.series;

import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.work.WorkMeter;
import io.leeway.server.series.RecentRankings.Shown;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A PromQL selector, and its value over the history. Functions and operators are left out on
 * purpose: they know nothing of intervals or status, and would make a figure with no guarantee.
 */
public final class Selection {
  private static final Pattern FORM =
      Pattern.compile("([a-zA-Z_:][\\w:]*)?\\s*(\\{.*})?", Pattern.DOTALL);
  private static final int MAX_VALUES = 250_000;

  private static final int MAX_WARNINGS = 10;
  private static final int LOOKS_PER_STEP = 4;
  private static final int MOST_BYTES_PER_CHARACTER = 3;

  /** As in Prometheus, a series ends this long after it was last heard of. */
  private static final long LOOKBACK_US = 300_000_000;

  /** No answer comes this long after a later one. */
  private static final long SETTLED_AFTER_US = 20_000_000;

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

  /** Says that the one query which was asked for has no interval to act on. */
  public static final class NoUsableInterval extends RuntimeException {
    private static final long serialVersionUID = 1;

    private NoUsableInterval(String query) {
      super(
          "the query %s has no such interval to act on; its answer says why".formatted(query),
          null,
          false,
          false);
    }
  }

  private final List<Matcher> matchers;

  private final WorkMeter meter;
  private final Map<String, Boolean> passedByName = new HashMap<>();
  private final Map<Map<String, String>, Boolean> passedByTrack =
      new TreeMap<>(LabelOrder::compare);

  private Selection(List<Matcher> matchers, WorkMeter meter) {
    this.meter = meter;
    this.matchers = matchers;
  }

  /** The meter is charged for compiling it, and for each use of it. */
  public static Selection parse(String text, WorkMeter meter) {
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
    return new Selection(matchers, meter);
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

  public List<Match> matches(History history) {
    Set<Match> matches = new LinkedHashSet<>();
    forEachTracked(history, (series, match) -> matches.add(match));
    for (Shown shown : history.rankings()) {
      forEachRanked(shown, (match, entry, value) -> matches.add(match));
    }
    return List.copyOf(matches);
  }

  /**
   * Returns the values at one instant. An autoscaler takes an empty or infinite result for 0, so
   * this throws {@link NoUsableInterval} instead if an end of one query's interval is asked for.
   */
  public List<Result> evaluateAt(History history, long instantUs) {
    requireKnownName();
    if (instantUs < history.newestUs() - SETTLED_AFTER_US) {
      return evaluateUnchanging(history, instantUs);
    }
    // The patterns may be costly, so they are tried before others are kept from the history.
    forEachTracked(history, (series, match) -> {});
    history.rankings().forEach(shown -> forEachRanked(shown, (match, entry, value) -> {}));
    // An answer that came in between would end some series, and its new ones would go unseen.
    synchronized (history) {
      return evaluateUnchanging(history, instantUs);
    }
  }

  private void requireKnownName() {
    String name = requiredValueOf(Series.NAME_LABEL);
    List<String> known =
        Stream.<MetricFamily>concat(Stream.of(Series.values()), Stream.of(RankSeries.values()))
            .map(MetricFamily::metricName)
            .toList();
    if (name != null && !known.contains(name)) {
      throw new IllegalArgumentException(
          "answers have no series named %s; use one of %s"
              .formatted(name, String.join(", ", known)));
    }
  }

  private List<Result> evaluateUnchanging(History history, long instantUs) {
    List<Result> results = evaluate(history, Steps.only(instantUs));
    String query = requiredValueOf(Series.QUERY_LABEL);
    String name = requiredValueOf(Series.NAME_LABEL);
    if (query == null || name == null || !(name.endsWith("_lo") || name.endsWith("_hi"))) {
      return results;
    }
    // Whoever asks for the members that reported has chosen to do without the others.
    boolean isOfReported =
        name.equals(Series.REPORTED_LO.metricName())
            || name.equals(Series.REPORTED_HI.metricName());
    boolean asksForAllGroups = matchers.size() == 2;
    if (results.isEmpty()
        || (asksForAllGroups && !warningsFrom(history, instantUs).isEmpty())
        || results.stream().anyMatch(result -> !Double.isFinite(result.values().get(0).value()))
        || selectsUnusableRanking(history, instantUs, asksForAllGroups)
        || (!isOfReported && selectsUnusable(history, instantUs))
        || (!isOfReported
            && !isOfOneGroup(results)
            && history.unlistedAt(query, instantUs).stream().anyMatch(this::maySelect))) {
      throw new NoUsableInterval(query);
    }
    return results;
  }

  /** Returns what the selected series lack at an instant, or after it. */
  public List<String> warningsFrom(History history, long instantUs) {
    return history.incompleteFrom(instantUs).stream()
        .filter(query -> maySelect(Series.trackOf(query)))
        .limit(MAX_WARNINGS)
        .map(
            "the history had no room for some series of the query %s; its answer has them all"
                ::formatted)
        .toList();
  }

  /** Whether the selector gives every label of a result its value, so that no other can pass. */
  private boolean isOfOneGroup(List<Result> results) {
    return results.size() == 1
        && results.get(0).match().track().keySet().stream()
            .allMatch(label -> requiredValueOf(label) != null);
  }

  /** Whether it may select a series of which only these labels are known. */
  private boolean maySelect(Map<String, String> known) {
    return matchers.stream()
        .allMatch(
            test ->
                !known.containsKey(test.label()) || test.accepts(known.get(test.label()), meter));
  }

  private @Nullable String requiredValueOf(String label) {
    return matchers.stream()
        .filter(each -> each.label().equals(label) && each.onlyValue() != null)
        .map(Matcher::onlyValue)
        .findFirst()
        .orElse(null);
  }

  private boolean selectsUnusable(History history, long instantUs) {
    List<Point> shown = new ArrayList<>();
    forEachTracked(
        history,
        (series, match) ->
            history.walkBack(
                match.track(),
                (point, endUs) -> {
                  if (point.timestampUs() <= instantUs && instantUs < endUs) {
                    shown.add(point.asOf(instantUs));
                  }
                  return point.timestampUs() > instantUs;
                }));
    return shown.stream().anyMatch(point -> point.actOn() == null);
  }

  public List<Result> evaluate(History history, Steps steps) {
    Results results = new Results();
    forEachTracked(
        history,
        (series, match) -> {
          Sampler sampler = new Sampler(series, steps, history.isDeleted(match.track()));
          history.walkBack(match.track(), sampler);
          meter.charge(sampler.looks / LOOKS_PER_STEP);
          Collections.reverse(sampler.values);
          sampler.values.forEach(value -> results.add(match, value));
        });
    results.keepWholeAnswersOf(history);
    for (Shown shown : history.rankings()) {
      long[] instantsUs = steps.between(shown.answer().timestampUs(), shown.untilUs());
      forEachRanked(
          shown,
          (match, entry, value) ->
              LongStream.of(instantsUs)
                  .forEach(atUs -> results.add(match, new Value(atUs, value))));
    }
    return results.sorted();
  }

  private void forEachTracked(History history, BiConsumer<Series, Match> action) {
    for (Map<String, String> track : history.tracks()) {
      if (selectsTrack(track)) {
        for (Series series : Series.values()) {
          if (selectsName(series)) {
            action.accept(series, new Match(series, track));
          }
        }
      }
    }
  }

  private boolean selectsUnusableRanking(History history, long instantUs, boolean ofAllGroups) {
    List<RankSeries.Entry> unusable = new ArrayList<>();
    for (Shown shown : history.rankings()) {
      Answer answer = shown.answer();
      if (answer.timestampUs() <= instantUs
          && instantUs < shown.untilUs()
          && !answer.mayBeActedOn()) {
        forEachRanked(
            shown,
            (match, entry, value) -> {
              if (ofAllGroups || !entry.isUsableIn(answer)) {
                unusable.add(entry);
              }
            });
      }
    }
    return !unusable.isEmpty();
  }

  private interface RankVisitor {
    void accept(Match match, RankSeries.Entry entry, double value);
  }

  private void forEachRanked(Shown shown, RankVisitor action) {
    for (RankSeries.Entry entry : RankSeries.entriesOf(shown.answer())) {
      if (selectsTrack(entry.track())) {
        for (RankSeries series : RankSeries.values()) {
          if (selectsName(series)) {
            action.accept(new Match(series, entry.track()), entry, series.read(entry));
          }
        }
      }
    }
  }

  private boolean selectsName(MetricFamily series) {
    meter.charge(1);
    return passedByName.computeIfAbsent(
        series.metricName(), name -> maySelect(Map.of(Series.NAME_LABEL, name)));
  }

  private boolean selectsTrack(Map<String, String> track) {
    meter.charge(1);
    return passedByTrack.computeIfAbsent(
        track,
        first ->
            matchers.stream()
                .filter(test -> !test.label().equals(Series.NAME_LABEL))
                .allMatch(test -> test.accepts(track.getOrDefault(test.label(), ""), meter)));
  }

  /** Collects values by series, and refuses too many. */
  private static final class Results {
    private final Map<Match, List<Value>> bySeries = new LinkedHashMap<>();
    private int total;

    void add(Match match, Value value) {
      if (++total > MAX_VALUES) {
        throw new IllegalArgumentException(
            "that is over " + MAX_VALUES + " values; select fewer queries, or give a longer step");
      }
      bySeries.computeIfAbsent(match, first -> new ArrayList<>()).add(value);
    }

    /** Must follow the reading of every track, since points may be dropped during that. */
    void keepWholeAnswersOf(History history) {
      Map<String, Long> wholeFromUs = new HashMap<>();
      bySeries.forEach(
          (match, values) -> {
            long fromUs =
                wholeFromUs.computeIfAbsent(Series.queryOf(match.track()), history::wholeFromUs);
            values.removeIf(value -> value.instantUs() < fromUs);
          });
      bySeries.values().removeIf(List::isEmpty);
    }

    List<Result> sorted() {
      return bySeries.entrySet().stream()
          .map(series -> new Result(series.getKey(), series.getValue()))
          .sorted(Comparator.comparing(result -> result.match().track().toString()))
          .toList();
    }
  }

  /** Goes back through the steps as it is shown older and older points. */
  private static final class Sampler implements History.Visitor {
    final List<Value> values = new ArrayList<>();

    /** At points and at instants. */
    long looks;

    private final Series series;
    private final Steps steps;
    private final boolean deleted;
    private long instantUs;

    Sampler(Series series, Steps steps, boolean deleted) {
      this.series = series;
      this.steps = steps;
      this.deleted = deleted;
      this.instantUs = steps.lastUs();
    }

    /**
     * A query that has gone quiet shows as unavailable for a while, and a deleted one just ends.
     */
    @Override
    public boolean visit(Point point, long endUs) {
      looks++;
      long untilUs = Math.min(endUs, point.expiresUs() + (deleted ? 0 : LOOKBACK_US));
      while (instantUs >= Math.max(steps.startUs(), point.timestampUs())) {
        Double value = instantUs < untilUs ? series.valueAt(instantUs, point) : null;
        if (value != null) {
          values.add(new Value(instantUs, value));
        }
        looks++;
        instantUs -= steps.stepUs();
      }
      return instantUs >= steps.startUs();
    }
  }
}
