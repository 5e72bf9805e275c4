package io.leeway.agent.series.graph;

import io.leeway.agent.series.Departure;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedJobs;
import io.leeway.agent.series.KnownSenders;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.graph.SenderChanges.Pushed;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Origins;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The series that one leaf has lost since their senders fell silent, with their last values. That
 * silence is no evidence that their trouble has ended, so they still count for an open page.
 *
 * <p>Each is kept until it is heard again or has a successor, and for a day at most. A successor is
 * a new process of its job, or a newer series that an expression puts in the same group, pods
 * aside. It must have begun no earlier than shortly before the silence. A total that is merely idle
 * is kept as one without events.
 */
final class ForgottenSeries {

  /** Beyond so many, those that were forgotten first are given up. */
  private static final int MOST = 1_000;

  private static final int CELLS_OF_ONE_KEPT = 12;
  private static final int CELLS_OF_ONE_HEARD = Values.CELLS + 2;

  /**
   * @param succeededFromUs a series that has arrived since then is its successor
   */
  private record Kept(
      Range value, Departure departure, long forgottenAtUs, long succeededFromUs, long untilUs) {
    String job() {
      return departure.job();
    }

    Kept endingBy(long endUs) {
      return new Kept(value, departure, forgottenAtUs, succeededFromUs, Math.min(untilUs, endUs));
    }
  }

  private final boolean countsEvents;
  private final long reachUs;
  private final Map<Labels, Kept> kept = new LinkedHashMap<>(0);

  /** The feeds whose series go only by being forgotten. */
  private final Map<Feed, Departure> departures = new HashMap<>(0);

  // These describe the leaf's series as they were when it was last known.
  private Labels[] series = Node.NO_SERIES;
  private Values values = Values.NONE;
  private Feed[] feeds = {};
  private long[] arrivedAtUs = {};

  /** The silence after which series were last forgotten. */
  private long silenceUs;

  private final String metric;
  private final Labels server;
  private final SenderChanges changes = new SenderChanges();

  /** The series that the leaf has when it is first known may be of any age. */
  private boolean hasBeenKnown;

  ForgottenSeries(Selection selection, boolean hasBeenKnown) {
    this.metric = selection.metric();
    this.server = selection.server();
    this.hasBeenKnown = hasBeenKnown;
    this.reachUs = selection.reachUs();
    this.countsEvents =
        selection.expression() instanceof WindowCall call
            && switch (call.function()) {
              case RATE, IRATE, INCREASE, DELTA, IDELTA, DERIV, CHANGES, RESETS -> true;
              default -> false;
            };
  }

  void onForgotten(Feed feed, Departure departure) {
    departures.put(feed, departure);
    silenceUs = departure.silenceUs();
  }

  /** A new process succeeds those of its job, once it has had time to show their trouble. */
  void onSenderStarted(String job, long nowUs) {
    departures.values().removeIf(departure -> departure.job().equals(job));
    kept.replaceAll(
        (labels, one) -> one.job().equals(job) ? one.endingBy(nowUs + reachUs + silenceUs) : one);
  }

  /** Gives up the series that are kept, and those that are on their way out. */
  void clear() {
    kept.clear();
    departures.clear();
  }

  /** Takes the leaf, whose value is known, and the parts that give its series in turn. */
  void take(Node leaf, FeedPart[] parts, long nowUs) {
    boolean hasChanged = leaf.series != series || !departures.isEmpty() || !hasTheSeriesOf(leaf);
    if (leaf.series != series) {
      int[] origins = Origins.of(leaf.series, series);
      keepTheGone(leaf, Origins.of(series, leaf.series), nowUs);
      Values had = values;
      long[] before = arrivedAtUs;
      arrivedAtUs = Arrays.stream(origins).mapToLong(it -> it < 0 ? nowUs : before[it]).toArray();
      series = leaf.series;
      values = new Values(series.length);
      feeds =
          Arrays.stream(parts)
              .flatMap(part -> Stream.generate(part::feed).limit(part.series().length))
              .toArray(Feed[]::new);
      noteArrivals(leaf, i -> origins[i] >= 0 && had.isPresent(origins[i]), nowUs);
    } else if (hasChanged) {
      int[] places = new int[series.length];
      Arrays.setAll(places, i -> i);
      keepTheGone(leaf, places, nowUs);
      noteArrivals(leaf, values::isPresent, nowUs);
    }
    hasBeenKnown = true;
    values.copy(0, leaf.values, 0, series.length);
    if (!departures.isEmpty()) {
      departures.keySet().removeIf(feed -> feed.isClosed() && !List.of(feeds).contains(feed));
    }
    kept.values().removeIf(one -> one.untilUs() < nowUs);
    if (hasChanged && !kept.isEmpty()) {
      dropTheSucceeded();
    }
  }

  boolean isEmpty() {
    return kept.isEmpty();
  }

  /** Returns whether it keeps any series that counts for trouble that began at a time. */
  boolean hasAnySince(long sinceUs, Predicate<String> isOfGroup, long nowUs) {
    return !counting(sinceUs, isOfGroup, nowUs).isEmpty();
  }

  /** Returns the leaf with the series that count for such trouble, at their last values. */
  Node addedTo(Node leaf, long sinceUs, Predicate<String> isOfGroup, long nowUs) {
    List<Map.Entry<Labels, Kept>> added = counting(sinceUs, isOfGroup, nowUs);
    int[] present = leaf.values.presentIndexes();
    Labels[] all = new Labels[present.length + added.size()];
    Values allValues = new Values(all.length);
    for (int i = 0; i < present.length; i++) {
      all[i] = leaf.series[present[i]];
      allValues.copy(i, leaf.values, present[i], 1);
    }
    for (int i = 0; i < added.size(); i++) {
      all[present.length + i] = added.get(i).getKey();
      allValues.set(present.length + i, added.get(i).getValue().value());
    }
    return new GivenNode(all, allValues);
  }

  /** Returns whether it still knows which series it had at a time. */
  boolean reachesBackTo(long atUs) {
    return changes.reachesBackTo(atUs);
  }

  /** Counts its senders, now and at an earlier time, or gives up the kept ones if it is told to. */
  List<SenderCensus.Count> count(SenderCensus.Scope scope, long atUs, long nowUs) {
    Predicate<Pushed> isMeant = one -> one.isIn(scope, server);
    if (scope.task() == SenderCensus.Task.GIVE_UP) {
      kept.entrySet()
          .removeIf(it -> it.getValue().forgottenAtUs() <= atUs && isMeant.test(pushed(it)));
      return List.of();
    }
    int[] places =
        Arrays.stream(values.presentIndexes()).filter(i -> feeds[i].hasSenders()).toArray();
    List<Pushed> present = Arrays.stream(places).mapToObj(this::pushed).toList();
    Function<Stream<Pushed>, Map<String, Integer>> sendersByJob =
        some ->
            some.filter(isMeant)
                .map(one -> Map.entry(one.job(), one.sender(scope)))
                .distinct()
                .collect(Collectors.toMap(Map.Entry::getKey, one -> 1, Integer::sum));
    Set<Pushed> earlier = changes.seriesAt(atUs, present.stream());
    Set<Pushed> lasting = changes.seriesAt(nowUs - scope.leastAgeUs(), present.stream());
    Map<String, Integer> has =
        sendersByJob.apply(
            present.stream().filter(it -> earlier.contains(it) || lasting.contains(it)));
    Map<String, Integer> settled =
        sendersByJob.apply(
            Arrays.stream(places)
                .filter(i -> arrivedAtUs[i] <= nowUs - scope.leastAgeUs())
                .mapToObj(this::pushed));
    if (scope.task() == SenderCensus.Task.COUNT_AS_HOLDER) {
      kept.entrySet().stream()
          .filter(it -> it.getValue().forgottenAtUs() > atUs)
          .forEach(it -> earlier.add(pushed(it)));
    }
    Map<String, Integer> had = sendersByJob.apply(earlier.stream());
    Map<String, Long> withinUs = new HashMap<>();
    Map<String, Long> overlapsUs = new HashMap<>();
    for (Map.Entry<Labels, Kept> one : kept.entrySet()) {
      if (counts(one.getValue(), atUs, nowUs) && isMeant.test(pushed(one))) {
        withinUs.merge(pushed(one).job(), nowUs - one.getValue().succeededFromUs(), Math::max);
        overlapsUs.merge(pushed(one).job(), overlapOf(one.getValue().departure()), Math::max);
      }
    }
    return Stream.of(had, has, settled, withinUs)
        .flatMap(byJob -> byJob.keySet().stream())
        .distinct()
        .sorted()
        .map(
            job ->
                new SenderCensus.Count(
                    metric,
                    job,
                    had.getOrDefault(job, 0),
                    has.getOrDefault(job, 0) - had.getOrDefault(job, 0),
                    settled.getOrDefault(job, 0),
                    withinUs.getOrDefault(job, 0L),
                    overlapsUs.getOrDefault(job, 0L)))
        .toList();
  }

  long cells() {
    return (long) series.length * CELLS_OF_ONE_HEARD
        + (long) (kept.size() + changes.size()) * CELLS_OF_ONE_KEPT;
  }

  /**
   * A deploy is allowed one silence to stop a sender after it has started the next. A total then
   * looks alive for another, where a gauge would be unknown.
   */
  private long overlapOf(Departure departure) {
    return reachUs + (departure.mayBeIdle() ? 2 : 1) * departure.silenceUs();
  }

  /** Returns the kept series that count for some trouble, and have no successor in their group. */
  private List<Map.Entry<Labels, Kept>> counting(
      long sinceUs, Predicate<String> isOfGroup, long nowUs) {
    List<Map.Entry<Labels, Kept>> found =
        kept.entrySet().stream().filter(it -> counts(it.getValue(), sinceUs, nowUs)).toList();
    return found.isEmpty() ? found : found.stream().filter(succeeded(isOfGroup).negate()).toList();
  }

  /** A successor that has gone in its turn still counts. */
  private Predicate<Map.Entry<Labels, Kept>> succeeded(Predicate<String> isOfGroup) {
    Map<String, Boolean> byName = new HashMap<>();
    Predicate<String> tellsApart =
        name ->
            !FeedJobs.OF_ONE_SERVER.contains(name) && byName.computeIfAbsent(name, isOfGroup::test);
    // A process that has a job may push other series than the one that it follows.
    UnaryOperator<Pushed> groupOf =
        one ->
            new Pushed(
                one.process().isEmpty() ? one.labels().keeping(tellsApart) : Labels.NONE,
                one.process());
    long fromUs = kept.values().stream().mapToLong(Kept::succeededFromUs).min().orElse(0);
    Map<Pushed, Long> newestAtUs = new HashMap<>();
    ObjLongConsumer<Pushed> note =
        (one, atUs) -> newestAtUs.merge(groupOf.apply(one), atUs, Math::max);
    changes.forEachArrivalAfter(fromUs, note);
    Arrays.stream(values.presentIndexes())
        .filter(i -> arrivedAtUs[i] > fromUs)
        .forEach(i -> note.accept(pushed(i), arrivedAtUs[i]));
    return one ->
        newestAtUs.getOrDefault(groupOf.apply(pushed(one)), Long.MIN_VALUE)
            > one.getValue().succeededFromUs();
  }

  /** A process that started during the trouble, or just before it, is a successor too. */
  private boolean counts(Kept one, long sinceUs, long nowUs) {
    Departure departure = one.departure();
    return sinceUs <= one.forgottenAtUs()
        && nowUs <= one.untilUs()
        && departure.successorAtUs() + reachUs + departure.silenceUs() <= sinceUs;
  }

  /** Takes the place that each earlier series has in the leaf now, or -1 if it has none. */
  private void keepTheGone(Node leaf, int[] places, long nowUs) {
    for (int i = 0; i < series.length; i++) {
      boolean isGone = values.isPresent(i) && (places[i] < 0 || !leaf.values.isPresent(places[i]));
      Departure departure = isGone ? departures.get(feeds[i]) : null;
      if (isGone && feeds[i].hasSenders()) {
        long silentUs = departure == null ? 0 : departure.silenceUs();
        long leftAtUs = Math.max(arrivedAtUs[i] + 1, nowUs - reachUs - silentUs);
        changes.add(pushed(i), /* isArrival= */ false, leftAtUs);
      }
      if (departure == null) {
        continue;
      }
      // A window loses a series late, and a successor may start before the sender stops.
      long shortlyBeforeUs = nowUs - 2 * (reachUs + departure.silenceUs());
      if (departure.successorAtUs() <= shortlyBeforeUs) {
        kept.put(
            series[i],
            new Kept(
                departure.mayBeIdle() && countsEvents ? Arithmetic.ZERO : values.get(i),
                departure,
                nowUs,
                Math.max(arrivedAtUs[i], shortlyBeforeUs),
                nowUs + KnownSenders.MEMORY_US));
      }
    }
    kept.keySet().removeIf(oldest -> kept.size() > MOST);
  }

  private boolean hasTheSeriesOf(Node leaf) {
    for (int i = 0; i < series.length; i++) {
      if (values.isPresent(i) != leaf.values.isPresent(i)) {
        return false;
      }
    }
    return true;
  }

  private void noteArrivals(Node leaf, IntPredicate wasPresent, long nowUs) {
    for (int i = 0; hasBeenKnown && i < series.length; i++) {
      if (leaf.values.isPresent(i) && !wasPresent.test(i) && feeds[i].hasSenders()) {
        changes.add(pushed(i), /* isArrival= */ true, nowUs);
      }
    }
  }

  private Pushed pushed(int index) {
    return new Pushed(series[index], feeds[index].jobOfSender());
  }

  private static Pushed pushed(Map.Entry<Labels, Kept> one) {
    return new Pushed(one.getKey(), one.getValue().job());
  }

  /** Gives up the series that are back, or that have a successor in any expression's eyes. */
  private void dropTheSucceeded() {
    Arrays.stream(values.presentIndexes()).forEach(i -> kept.remove(series[i]));
    kept.entrySet().removeIf(succeeded(any -> true));
  }
}
