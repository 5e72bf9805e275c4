package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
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

  /** Playing a scrape takes about as long as so many of its samples do. */
  private static final int SAMPLES_PER_SCRAPE = 10;

  private static final long UNBEGUN = -1;
  private static final long UP_TO_DATE = Long.MAX_VALUE;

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

  /** The number of the recorded scrape that it needs next, while it is being filled. */
  private long needed = UNBEGUN;

  SelectedSeries(Selection selection, Feed feed) {
    this.selection = selection;
    this.feed = feed;
    this.reachUs = selection.reachUs();
    this.stages = selection.newStages(feed.maxAgeUs());
  }

  /** Takes the feed's newest scrape, unless that must wait its turn in {@link #catchUp}. */
  Change take(Scrape samples, ScrapeContext scrape, boolean keepsSpans) {
    if (isBehind()) {
      if (stages.length > 0 && recordingOfMetric() != null) {
        return Change.NONE;
      }
      giveUp(Unknown.NOT_EVALUATED);
      takeNext(samples, scrape, keepsSpans);
      needed = UP_TO_DATE;
      return Change.SERIES;
    }
    return takeNext(samples, scrape, keepsSpans);
  }

  /** An older recording might reach back to a feed that has closed and been forgotten. */
  boolean canCatchUp(long nowUs) {
    return isBehind()
        && !feed.isClosed()
        && nowUs - feed.readAtUs() <= Recording.KEPT_US
        && recordingOfMetric() != null;
  }

  private boolean isBehind() {
    return needed != UP_TO_DATE;
  }

  /** Takes as many of the recorded scrapes that it lacks as the budget allows. */
  void catchUp(boolean keepsSpans) {
    Recording recording = recordingOfMetric();
    WorkBudget budget = selection.budget();
    if (recording == null || !budget.mayFill()) {
      return;
    }
    if (needed < recording.knownFrom(selection.metric())) {
      giveUp(Unknown.NOT_EVALUATED);
      SavedWindow saved = recording.takeWindow(selection.expression());
      needed =
          saved != null && restore(saved)
              ? saved.needed()
              : recording.startFor(
                  selection.metric(),
                  lookBackUs(),
                  Math.max(MEMORY_US, reachUs * 3 / 2),
                  feed,
                  budget);
    }
    recording.play(
        selection.metric(),
        needed,
        feed,
        (samples, scrape) -> {
          int count = Math.max(series.length, samples.family(selection.metric()).series().size());
          boolean isRearranged = takeNext(samples, scrape, keepsSpans) == Change.SERIES;
          needed++;
          budget.spendOnFilling(
              SAMPLES_PER_SCRAPE + count * (isRearranged ? SAMPLES_PER_SCRAPE : 1));
          return budget.mayFill();
        });
    needed = needed == recording.next() ? UP_TO_DATE : needed;
  }

  /** Adds the window's state to a list, unless the recording could fill it again. */
  void saveIfLong(List<SavedWindow> windows) {
    Recording recording = feed.outlastsRestarts() && sampled ? feed.recording() : null;
    String metric = selection.metric();
    if (recording == null || reachUs == 0 || recording.reaches(metric, lookBackUs(), feed)) {
      return;
    }
    WireWriter out = new WireWriter().list(Arrays.asList(series), Labels::write);
    transfer(Transfer.to(out));
    long next = Math.min(needed, recording.next());
    windows.add(
        new SavedWindow(
            selection.expression().text(), metric, next, selection.server(), out.toBytes()));
  }

  /** Takes up a saved state, and returns false if the server's labels have changed too much. */
  private boolean restore(SavedWindow saved) {
    Selection present = selection;
    if (!present.isUnaffectedBy(saved.server())) {
      return false;
    }
    WireReader in = WireReader.ofTrusted(saved.state());
    series = in.list(Labels::read).toArray(Labels[]::new);
    values = new Values(series.length);
    lastSeenUs = new long[series.length];
    int[] origins = Origins.of(Arrays.asList(series), List.of());
    Arrays.stream(stages).forEach(stage -> stage.rearrange(origins));
    lastSeenUs = transfer(Transfer.from(in));
    sampled = true;
    selection = present.withServer(saved.server());
    relabel(present);
    return sampled;
  }

  /** Saves or restores the history, and returns when each series was last seen. */
  private long[] transfer(Transfer state) {
    sampledAtUs = state.of(sampledAtUs);
    Arrays.stream(stages).forEach(stage -> stage.transfer(state));
    return state.of(IntStream.range(0, series.length).mapToLong(this::seenUs).toArray());
  }

  private long seenUs(int place) {
    return place < indexes.length ? sampledAtUs : lastSeenUs[place - indexes.length];
  }

  /** Returns the feed's recording, if that has what the newest scrape said of the metric. */
  private @Nullable Recording recordingOfMetric() {
    Recording recording = feed.recording();
    return recording != null && recording.knownFrom(selection.metric()) < recording.next()
        ? recording
        : null;
  }

  /** A window and an offset each begin at a kept sample, which may be a little further back. */
  private long lookBackUs() {
    return reachUs == 0 ? 0 : reachUs + reachUs / 16 + feed.maxAgeUs();
  }

  /** Takes a scrape's samples. If the selection overruns its budget, nothing has changed. */
  private Change takeNext(Scrape samples, ScrapeContext scrape, boolean keepsSpans) {
    Family family = samples.family(selection.metric());
    if (family.isWithheld()) {
      problem = family.problem();
      return Change.VALUES;
    } else if (family.problem() != null) {
      return giveUp(family.problem());
    }
    long atUs = scrape.atUs();
    Labels[] before = series;
    boolean restarts = sampled && (!continuesAt(scrape) || wouldBeMisledBy(family));
    boolean same = !restarts && family.series().equals(offered) && !hasExpired(atUs);
    if (!same) {
      Map<Labels, Integer> selected = select(family.series());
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
      needed = UNBEGUN;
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
    if (!feed.isClosed()) {
      return false;
    }
    boolean isSeen =
        feed.isOfEarlierRun()
            ? nowUs - feed.readAtUs() < reachUs
            : isWithinReach(feed.readAtUs(), nowUs);
    return !(isSeen && feed.hasHad(selection.metric()));
  }

  @Nullable Unknown problem() {
    if (feed.hasFailed()) {
      return Unknown.INPUT_FAILED;
    }
    return isBehind() && sampled ? Unknown.WINDOW_FILLING : problem;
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

  private boolean continuesAt(ScrapeContext scrape) {
    long gapUs = scrape.atUs() - sampledAtUs;
    long longestUs = Math.max(scrape.maxAgeUs(), reachUs / LONGEST_GAP_DIVISOR);
    return stages.length == 0
        || (gapUs > 0
            && gapUs <= longestUs
            && !(scrape.followsLoss() && stages[0].needsEverySample()));
  }

  private boolean wouldBeMisledBy(Family family) {
    return !family.falls().isEmpty()
        && stages.length > 0
        && stages[0].readsFallsAsResets()
        && selectsAnyOf(family.falls());
  }

  private boolean selectsAnyOf(List<Labels> some) {
    Map<Labels, Integer> selected = select(some);
    return selected == null || !selected.isEmpty();
  }

  /** Tests only the series that the last scrape did not offer. */
  private @Nullable Map<Labels, Integer> select(List<Labels> some) {
    List<Labels> tested = offered == null ? List.of() : offered;
    @Nullable Labels[] outcomes = new @Nullable Labels[tested.size()];
    for (int i = 0; i < indexes.length; i++) {
      outcomes[indexes[i]] = series[i];
    }
    return selection.select(some, feed.config(), Origins.of(some, tested), outcomes);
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
      long seenUs = seenUs(i);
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
