package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.protocol.expression.Unknown;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The series that one {@link Selection} finds in one feed, with their history. A series that has
 * gone keeps its place for as long as the window can still see it. Some keep it for longer, so that
 * one which comes back is not taken to be new.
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

  /** A series that has gone is remembered for this long, if there is room. */
  private static final long MEMORY_US = 300_000_000;

  /** There is room for as many of those as there are series that are offered, and so many more. */
  private static final int SPARE_ROOM = 100;

  private static final long[] NO_TIMES = {};

  private Selection selection;
  private final Feed feed;
  private final long reachUs;
  private Stage[] stages;

  /** All the metric's series at the last scrape; null if they must be looked through again. */
  private @Nullable List<Labels> offered;

  /** First those that are offered, and then those that have gone. */
  private Labels[] series = Node.NO_SERIES;

  /** For each that is offered, its index there. */
  private int[] indexes = {};

  /** For each that has gone, when it was last seen. */
  private long[] lastSeenUs = NO_TIMES;

  private Values values = Values.NONE;
  private @Nullable Unknown problem = Unknown.NOT_EVALUATED;
  private boolean sampled;
  private long sampledAtUs;

  SelectedSeries(Selection selection, Feed feed) {
    this.selection = selection;
    this.feed = feed;
    this.reachUs = selection.reachUs();
    this.stages = selection.newStages(feed.maxAgeUs());
  }

  /** Takes a scrape's samples. If the selection overruns its budget, nothing has changed. */
  Change take(Scrape samples, ScrapeContext scrape, boolean keepsSpans) {
    Family family = samples.family(selection.metric());
    if (family.isWithheld()) {
      problem = family.problem();
      return Change.VALUES;
    } else if (family.problem() != null) {
      return giveUp(family.problem());
    }
    long atUs = scrape.atUs();
    Labels[] before = series;
    boolean restarts = sampled && (!continuesAt(atUs) || wouldBeMisledBy(family));
    boolean same = !restarts && family.series().equals(offered) && !hasExpired(atUs);
    if (!same) {
      Map<Labels, Integer> selected = selection.select(family.series(), feed.config());
      if (selected == null) {
        return giveUp(Unknown.AMBIGUOUS);
      } else if (restarts) {
        forgetHistory();
      }
      offered = List.copyOf(family.series());
      rearrange(selected, atUs);
    }
    if (keepsSpans && stages.length > 0) {
      values.keepSpans();
    }
    sample(family, scrape, new SampleNotes(samples, selection.metric(), indexes));
    if (series != before) {
      return Change.SERIES;
    }
    return same && !isRelevant() && !feed.config().gainsMetricsUnread()
        ? Change.NONE
        : Change.VALUES;
  }

  /** Gives its series the labels of a selection on a relabelled server, and keeps their history. */
  void relabel(Selection next) {
    Labels[] renamed =
        Arrays.stream(series)
            .map(labels -> selection.relabelled(labels, feed.config(), next.server()))
            .filter(Objects::nonNull)
            .toArray(Labels[]::new);
    selection = next;
    if (renamed.length == series.length) {
      series = renamed;
    } else {
      giveUp(Unknown.NOT_EVALUATED);
    }
  }

  /** Whether the input may have the metric. If it does not, it has no bearing on the selection. */
  boolean isRelevant() {
    return feed.mayHave(selection.metric());
  }

  /** A declared gauge is often made from the metric of its name, and must not count twice. */
  boolean hidesGauge() {
    return !feed.isOfGauges() && (series.length > 0 || (offered != null && !offered.isEmpty()));
  }

  boolean isPresentValueOfGauge() {
    return feed.isOfGauges() && stages.length == 0 && series.length > 0;
  }

  /** Whether the feed has closed, and the window can no longer see any of its samples. */
  boolean isOver(long nowUs) {
    return feed.isClosed()
        && !(feed.hasHad(selection.metric()) && isWithinReach(feed.readAtUs(), nowUs));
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

  Values values() {
    return values;
  }

  /** Counts the numbers that it holds. */
  long cells() {
    long cells = offered == null ? 0 : offered.size();
    for (Stage stage : stages) {
      cells += (long) stage.cellsPerSeries() * series.length;
    }
    return cells;
  }

  private boolean continuesAt(long atUs) {
    long gapUs = atUs - sampledAtUs;
    long longestUs = Math.max(feed.maxAgeUs(), reachUs / LONGEST_GAP_DIVISOR);
    return stages.length == 0 || (gapUs > 0 && gapUs <= longestUs);
  }

  private boolean wouldBeMisledBy(Family family) {
    return !family.falls().isEmpty()
        && stages.length > 0
        && stages[0].readsFallsAsResets()
        && selectsAnyOf(family.falls());
  }

  private boolean selectsAnyOf(List<Labels> some) {
    Map<Labels, Integer> selected = selection.select(some, feed.config());
    return selected == null || !selected.isEmpty();
  }

  private Change giveUp(Unknown reason) {
    Change change = series.length > 0 ? Change.SERIES : Change.VALUES;
    forgetHistory();
    problem = reason;
    return change;
  }

  private void forgetHistory() {
    stages = selection.newStages(feed.maxAgeUs());
    series = Node.NO_SERIES;
    indexes = new int[0];
    lastSeenUs = NO_TIMES;
    values = Values.NONE;
    offered = null;
    sampled = false;
  }

  private void sample(Family family, ScrapeContext scrape, SampleNotes notes) {
    values.clear();
    for (int i = 0; i < indexes.length; i++) {
      family.copyValue(indexes[i], values, i);
    }
    problem = null;
    for (int i = 0; i < stages.length && problem == null; i++) {
      problem = stages[i].apply(values, scrape, notes);
    }
    sampled = true;
    sampledAtUs = scrape.atUs();
  }

  private boolean hasExpired(long atUs) {
    for (long seenUs : lastSeenUs) {
      if (!isWithinReach(seenUs, atUs) && !isRecent(seenUs, atUs)) {
        return true;
      }
    }
    return false;
  }

  /** A window may be up to half as long again as was asked for. */
  private boolean isWithinReach(long seenUs, long atUs) {
    return reachUs > 0 && atUs - seenUs <= reachUs * 3 / 2;
  }

  private boolean isRecent(long seenUs, long atUs) {
    return reachUs > 0 && atUs - seenUs <= MEMORY_US;
  }

  private void rearrange(Map<Labels, Integer> selected, long atUs) {
    List<Labels> next = new ArrayList<>(selected.keySet());
    List<Long> seen = new ArrayList<>();
    Map<Labels, Integer> places = new HashMap<>();
    for (int i = 0; i < series.length; i++) {
      places.put(series[i], i);
      long seenUs = i < indexes.length ? sampledAtUs : lastSeenUs[i - indexes.length];
      boolean hasRoom = seen.size() < selected.size() + SPARE_ROOM;
      boolean isKept = isWithinReach(seenUs, atUs) || (hasRoom && isRecent(seenUs, atUs));
      if (isKept && !selected.containsKey(series[i])) {
        next.add(series[i]);
        seen.add(seenUs);
      }
    }
    indexes = selected.values().stream().mapToInt(Integer::intValue).toArray();
    lastSeenUs = seen.stream().mapToLong(Long::longValue).toArray();
    if (!next.equals(Arrays.asList(series))) {
      int[] origins = next.stream().mapToInt(labels -> places.getOrDefault(labels, -1)).toArray();
      Arrays.stream(stages).forEach(stage -> stage.rearrange(origins));
      series = next.toArray(Labels[]::new);
      values = new Values(series.length);
    }
  }
}
