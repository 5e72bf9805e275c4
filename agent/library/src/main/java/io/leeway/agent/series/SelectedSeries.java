package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.protocol.expression.Unknown;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The series that one {@link Selection} finds in one feed, with their history. A series that has
 * gone keeps its place for as long as the window can still see it.
 */
final class SelectedSeries {
  /** What a scrape changed. */
  enum Change {
    NONE,
    VALUES,
    SERIES
  }

  /** A gap between scrapes is bridged if it is no more than the window divided by this. */
  private static final int LONGEST_GAP_DIVISOR = 5;

  private static final long RETRY_US = 10_000_000;
  private static final long[] NO_TIMES = {};

  private final Selection selection;
  private final Feed feed;
  private final long reachUs;
  private final int cellsPerSeries;
  private Stage[] stages;

  /** All the metric's series at the last scrape; null if they must be looked through again. */
  private @Nullable List<Labels> offered;

  /** First those that are offered, and then those that have gone. */
  private Labels[] series = Node.NO_SERIES;

  /** For each that is offered, its index there. */
  private int[] indexes = {};

  /** For each that has gone, when it was last seen. */
  private long[] lastSeenUs = NO_TIMES;

  private double[] values = Values.NONE;
  private @Nullable Unknown problem = Unknown.NOT_EVALUATED;
  private boolean givenUp;
  private boolean sampled;
  private long sampledAtUs;

  SelectedSeries(Selection selection, Feed feed) {
    this.selection = selection;
    this.feed = feed;
    this.reachUs = selection.reachUs();
    this.stages = selection.newStages(feed.config());
    this.cellsPerSeries = Arrays.stream(stages).mapToInt(Stage::cellsPerSeries).sum();
  }

  Change take(Family family, long atUs) {
    if (givenUp && Math.abs(atUs - sampledAtUs) < RETRY_US) {
      return Change.VALUES;
    }
    givenUp = false;
    boolean hadSeries = series.length > 0;
    if (family.problem() != null) {
      forgetHistory();
      problem = family.problem();
      return hadSeries ? Change.SERIES : Change.VALUES;
    }
    boolean restarts = sampled && !continuesAt(atUs);
    if (restarts) {
      forgetHistory();
    }
    boolean same = family.series().equals(offered) && !hasExpired(atUs);
    boolean rearranged = !same && rearrange(family.series(), atUs);
    sample(family.values(), atUs);
    if (rearranged || (restarts && hadSeries)) {
      return Change.SERIES;
    }
    return same && !isRelevant() ? Change.NONE : Change.VALUES;
  }

  /** Frees what it holds. It is unknown for a while, and then tries again. */
  void giveUp() {
    if (series.length > 0) {
      forgetHistory();
      givenUp = true;
      problem = Unknown.TOO_MANY_SERIES;
    }
  }

  /** An input that did not have the metric when it was last read has no bearing on it. */
  boolean isRelevant() {
    return givenUp || series.length > 0 || !feed.lacks(selection.metric());
  }

  /** A declared gauge is often made from the metric of its name, and must not count twice. */
  boolean hidesGauge() {
    return !feed.isOfGauges() && feed.has(selection.metric());
  }

  @Nullable Unknown problem() {
    return feed.hasFailed() ? Unknown.INPUT_FAILED : problem;
  }

  Feed feed() {
    return feed;
  }

  Labels[] series() {
    return series;
  }

  double[] values() {
    return values;
  }

  int cellsPerSeries() {
    return cellsPerSeries;
  }

  private boolean continuesAt(long atUs) {
    long gapUs = atUs - sampledAtUs;
    long longestUs = Math.max(feed.maxAgeUs(), reachUs / LONGEST_GAP_DIVISOR);
    return stages.length == 0 || (gapUs > 0 && gapUs <= longestUs);
  }

  private void forgetHistory() {
    stages = selection.newStages(feed.config());
    series = Node.NO_SERIES;
    indexes = new int[0];
    lastSeenUs = NO_TIMES;
    values = Values.NONE;
    offered = null;
    sampled = false;
  }

  private void sample(double[] offeredValues, long atUs) {
    for (int i = 0; i < values.length; i++) {
      values[i] = i < indexes.length ? Values.present(offeredValues[indexes[i]]) : Values.ABSENT;
    }
    problem = null;
    for (int i = 0; i < stages.length && problem == null; i++) {
      problem = stages[i].apply(values, atUs);
    }
    sampled = true;
    sampledAtUs = atUs;
  }

  private boolean hasExpired(long atUs) {
    for (long seenUs : lastSeenUs) {
      if (!isWithinReach(seenUs, atUs)) {
        return true;
      }
    }
    return false;
  }

  /** A window may be up to half as long again as was asked for. */
  private boolean isWithinReach(long seenUs, long atUs) {
    return reachUs > 0 && atUs - seenUs <= reachUs * 3 / 2;
  }

  /** Returns whether the list of series is new. */
  private boolean rearrange(List<Labels> nowOffered, long atUs) {
    offered = List.copyOf(nowOffered);
    Map<Labels, Integer> selected = selection.select(nowOffered, feed.config());
    List<Labels> next = new ArrayList<>(selected.keySet());
    List<Long> seen = new ArrayList<>();
    Map<Labels, Integer> places = new HashMap<>();
    for (int i = 0; i < series.length; i++) {
      places.put(series[i], i);
      long seenUs = i < indexes.length ? sampledAtUs : lastSeenUs[i - indexes.length];
      if (!selected.containsKey(series[i]) && isWithinReach(seenUs, atUs)) {
        next.add(series[i]);
        seen.add(seenUs);
      }
    }
    indexes = selected.values().stream().mapToInt(Integer::intValue).toArray();
    lastSeenUs = seen.stream().mapToLong(Long::longValue).toArray();
    if (next.equals(Arrays.asList(series))) {
      return false;
    }
    int[] origins = next.stream().mapToInt(labels -> places.getOrDefault(labels, -1)).toArray();
    Arrays.stream(stages).forEach(stage -> stage.rearrange(origins));
    series = next.toArray(Labels[]::new);
    values = new double[series.length];
    return true;
  }
}
