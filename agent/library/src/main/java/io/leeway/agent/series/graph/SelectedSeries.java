package io.leeway.agent.series.graph;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.LostTime;
import io.leeway.agent.series.Recording;
import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.SavedWindow;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.graph.Selection.Matches;
import io.leeway.agent.series.value.Origins;
import io.leeway.agent.series.value.Transfer;
import io.leeway.agent.series.value.Values;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.agent.series.window.AcrossLoss;
import io.leeway.agent.series.window.Checkpoints;
import io.leeway.agent.series.window.PartialWindow;
import io.leeway.agent.series.window.Stage;
import io.leeway.agent.series.window.StepWindow;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The series that one {@link Selection} finds in one feed, with their history. A series that has
 * gone keeps its place for as long as the window can still see it. Some keep it for longer, so that
 * one which comes back is not taken to be new.
 */
final class SelectedSeries {

  /** A series that has gone is remembered for this long, if there is room. */
  private static final long MEMORY_US = 300_000_000;

  /** There is room for as many of those as there are series that are offered, and so many more. */
  private static final int SPARE_ROOM = 100;

  private static final long[] NO_TIMES = {};
  private static final int[] NO_INDEXES = {};
  private static final int CELLS_OF_ITS_OBJECTS = 100;

  /** Playing a scrape takes about as long as so many of its samples do. */
  private static final int SAMPLES_PER_SCRAPE = 10;

  private static final int FEW_SERIES = 128;

  private static final long UNBEGUN = -1;
  private static final long UP_TO_DATE = Long.MAX_VALUE;

  private Selection selection;
  private final String metric;
  private final String creationMetric;
  private final Feed feed;
  private final long reachUs;
  private Stage[] stages;

  /** All the metric's series at the last scrape; null if they must be looked through again. */
  private @Nullable List<Labels> offered;

  /** First those that are offered, and then those that have gone. */
  private Labels[] series = Node.NO_SERIES;

  /** For each that is offered, its index there. */
  private int[] indexes = NO_INDEXES;

  /** For each that has gone, when it was last seen. */
  private long[] lastSeenUs = NO_TIMES;

  private long firstGoneUs;
  private Values values = Values.NONE;
  private @Nullable Unknown problem = Unknown.NOT_EVALUATED;
  private boolean sampled;
  private long sampledAtUs;
  private long sampleDoubtUs;
  private long beganAtUs = Long.MIN_VALUE;

  /** The gaps that were too long for its window, and that its offset has yet to pass. */
  private final List<TimeInterval> outages = new ArrayList<>(0);

  private final AcrossLoss acrossLoss;
  private boolean isOneSided;

  /** When the scrape was taken that followed the last samples which its history has lost. */
  private long resumedAtUs = Long.MIN_VALUE;

  /** When it last remembered a series that had gone. */
  private long lastAbsenceUs = Long.MIN_VALUE;

  /** The number of the recorded scrape that it needs next, while it is being filled. */
  private long needed = UNBEGUN;

  /** Several leaves may hand it one scrape, so it notes which it took last, and to what effect. */
  private long taken;

  private boolean hasChanged;
  private boolean keepsSpans;

  /** Its history until the last scrape, if that ended it for a fault of only some of its series. */
  private @Nullable SelectedSeries abandoned;

  private boolean hasAbandonedOne;

  /** Whether its last scrape had only what selectors find of the metric, which no program reads. */
  private boolean isSifted;

  /** Whether it takes no scrapes for as long as the feed lacks the metric. */
  private boolean rests;

  SelectedSeries(Selection selection, Feed feed) {
    this.selection = selection;
    this.metric = selection.metric();
    this.creationMetric = selection.plan().creationMetric;
    this.feed = feed;
    this.reachUs = selection.reachUs();
    this.stages = selection.plan().newStages();
    this.acrossLoss = selection.plan().acrossLoss;
  }

  /**
   * Takes the feed's newest scrape, unless that must wait its turn in {@link #catchUp}. Returns
   * whether its leaf may have changed.
   */
  boolean take(Scrape samples, ScrapeContext scrape) {
    rests = rests && !isRelevant();
    if (rests) {
      return false;
    } else if (taken != feed.scrapes()) {
      abandoned = null;
      hasChanged = takeNewest(samples, scrape);
      taken = feed.scrapes();
    }
    return hasChanged;
  }

  /** Returns whether the recording could fill it again, if the feed were to gain the metric. */
  boolean mayRest(LostTime lost, long nowUs) {
    return lookBackUs() < Recording.KEPT_US
        && !lost.isReachedBy(reachUs, nowUs)
        && !feed.config().gainsMetricsUnread();
  }

  void rest() {
    if (!rests) {
      giveUp(Unknown.NOT_EVALUATED);
      needed = UNBEGUN;
      rests = true;
    }
  }

  /** Tells a trace how it got its values, which must be samples or rates of them. */
  int[] trace(Trace trace) {
    if (offered == null || isSifted || feed.isOfGauges() || stages.length > 1 || !isSoundSoFar()) {
      throw new Trace.Refused();
    }
    abandoned = null;
    offered = feed.sharedCopy(metric, offered);
    if (series.length > indexes.length) {
      trace.holdUntil(firstGoneUs + Math.max(reachUs * 3 / 2, MEMORY_US));
    }
    return stages.length == 0
        ? trace.samples(selection.plan(), offered, indexes)
        : trace.rates(selection.plan(), offered, rates(), values);
  }

  private StepWindow rates() {
    StepWindow rates = stages[0].asRatesOf(indexes);
    if (rates == null) {
      throw new Trace.Refused();
    }
    return rates;
  }

  /** Catches up with the scrapes that a program has taken in its place. */
  void settle(Program program) {
    ScrapeContext last = program.lastScrape(feed);
    if (stages.length == 0) {
      values.setSamples(program.keptOf(metric), indexes);
    } else if (sampledAtUs != last.atUs()) {
      if (keepsSpans) {
        values.keepSpans();
      }
      rates().settle(values, last);
    }
    sampledAtUs = last.atUs();
    sampleDoubtUs = last.doubtUs();
    lastAbsenceUs = series.length > indexes.length ? sampledAtUs : lastAbsenceUs;
  }

  /** Has its rates remember their {@code Span}s, and returns whether they already did. */
  boolean keepSpans() {
    boolean did = keepsSpans;
    keepsSpans = true;
    return did;
  }

  @Nullable SelectedSeries abandoned() {
    return abandoned;
  }

  /** Returns whether it knows all that a window over fewer series does, even of those that left. */
  boolean canStandFor(SelectedSeries part) {
    long ageUs = sampledAtUs - beganAtUs;
    if (!isSoundSoFar() || (problem != null && !mayFillFor(part))) {
      return false;
    } else if (ageUs > 3 * reachUs + MEMORY_US) {
      return true;
    }
    return part.sampled
        ? beganAtUs <= part.beganAtUs || (ageUs >= lookBackUs() && part.lastAbsenceUs < beganAtUs)
        : !hasAbandonedOne;
  }

  /** Returns whether it has taken every scrape, and lacks nothing but perhaps the time to fill. */
  private boolean isSoundSoFar() {
    return problem() == null || (problem() == Unknown.WINDOW_FILLING && sampled && !isBehind());
  }

  /**
   * A part may know more than a window that is filling, if it is partial or outlasted a restart.
   */
  private boolean mayFillFor(SelectedSeries part) {
    Recording recording = feed.recording();
    return !part.selection.plan().allowsPartial
        && beganAtUs != Long.MIN_VALUE
        && recording != null
        && !recording.hasSavedWindows();
  }

  /** Begins with a copy of what an equal window holds of some of its series. */
  void copyFrom(SelectedSeries other, int[] places) {
    WireWriter out = new WireWriter();
    other.transfer(Transfer.to(out));
    restore(other.series, WireReader.ofTrusted(out.toBytes()));
    Arrays.stream(stages).forEach(stage -> stage.rearrange(places));
    series = Arrays.stream(places).mapToObj(place -> other.series[place]).toArray(Labels[]::new);
    values = other.values.rearranged(places, 1);
    lastSeenUs = Origins.rearranged(lastSeenUs, places);
    sampled = other.sampled;
    outages.addAll(other.outages);
    sampleDoubtUs = other.sampleDoubtUs;
    beganAtUs = other.beganAtUs;
    resumedAtUs = other.resumedAtUs;
    lastAbsenceUs = sampledAtUs;
    problem = other.problem;
    isOneSided = other.isOneSided;
    taken = other.taken;
    needed = UP_TO_DATE;
  }

  /** Hands its history, which it is about to forget, to the leaves that read part of it. */
  private void abandon() {
    hasAbandonedOne = true;
    abandoned = new SelectedSeries(selection, feed);
    abandoned.beganAtUs = beganAtUs;
    abandoned.resumedAtUs = resumedAtUs;
    abandoned.stages = stages;
    abandoned.series = series;
    abandoned.indexes = indexes;
    abandoned.lastSeenUs = lastSeenUs;
    abandoned.values = values;
    abandoned.sampled = sampled;
    abandoned.outages.addAll(outages);
    abandoned.sampleDoubtUs = sampleDoubtUs;
    abandoned.sampledAtUs = sampledAtUs;
  }

  private boolean takeNewest(Scrape samples, ScrapeContext scrape) {
    if (isBehind()) {
      if (stages.length > 0 && recordingOfMetric() != null) {
        return false;
      }
      giveUp(Unknown.NOT_EVALUATED);
      takeNext(samples, scrape, true);
      needed = UP_TO_DATE;
      return true;
    }
    return takeNext(samples, scrape, true);
  }

  /** An older recording might reach back to a feed that has closed and been forgotten. */
  boolean canCatchUp(long nowUs) {
    return isBehind()
        && !rests
        && !feed.isClosed()
        && nowUs - feed.readAtUs() <= Recording.KEPT_US
        && recordingOfMetric() != null;
  }

  boolean isBehind() {
    return needed != UP_TO_DATE;
  }

  boolean isUnbegun() {
    return needed == UNBEGUN && !rests;
  }

  /** Returns whether its metric is recorded, and has so few series that any leaf can afford all. */
  boolean isSmall() {
    Recording recording = recordingOfMetric();
    int count = recording == null ? 0 : recording.seriesOf(metric).size();
    return count > 0 && Math.max(count, series.length) <= FEW_SERIES;
  }

  /** Fills it for a borrower, before its own leaf has had its turn at the newest scrape. */
  void fillFor(boolean needsSpans) {
    keepsSpans |= needsSpans;
    catchUp();
    hasChanged = true;
  }

  /** Takes as many of the recorded scrapes that it lacks as the budget allows. */
  void catchUp() {
    Recording recording = recordingOfMetric();
    WorkBudget budget = selection.budget();
    if (recording == null || !budget.mayFill()) {
      return;
    }
    if (needed < recording.knownFrom(metric)) {
      giveUp(Unknown.NOT_EVALUATED);
      SavedWindow saved = recording.takeWindow(selection::savedName);
      needed =
          saved != null && restore(saved)
              ? saved.needed()
              : recording.startFor(
                  metric, lookBackUs(), Math.max(MEMORY_US, reachUs * 3 / 2), feed, budget);
    }
    recording.play(
        metric,
        creationMetric,
        needed,
        feed,
        (samples, scrape) -> {
          int count = Math.max(series.length, samples.family(metric).series().size());
          Labels[] before = series;
          takeNext(samples, scrape, needed + 1 == recording.next());
          boolean isRearranged = series != before;
          needed++;
          budget.spendOnFilling(
              SAMPLES_PER_SCRAPE + count * (isRearranged ? SAMPLES_PER_SCRAPE : 1));
          return budget.mayFill();
        });
    needed = needed == recording.next() ? UP_TO_DATE : needed;
    taken = feed.scrapes();
  }

  /** Returns whether it should outlast a restart, and the recording could not fill it again. */
  boolean isLong() {
    Recording recording = feed.outlastsRestarts() && sampled ? feed.recording() : null;
    return recording != null
        && reachUs > 0
        && (!isPartial() || reachUs == selection.windowUs())
        && outlastsALoss()
        && !recording.reaches(metric, lookBackUs(), feed);
  }

  SavedWindow save() {
    WireWriter out = new WireWriter().list(Arrays.asList(series), Labels::write);
    transfer(Transfer.to(out));
    out.list(outages, (it, to) -> to.signed(it.earliestUs()).signed(it.latestUs()));
    out.signed(resumedAtUs);
    long next = Math.min(needed, Objects.requireNonNull(feed.recording()).next());
    return new SavedWindow(selection.savedName(), metric, next, selection.server(), out.toBytes());
  }

  /** Takes up a saved state, and returns false if the server's labels have changed too much. */
  private boolean restore(SavedWindow saved) {
    Selection present = selection;
    if (!present.isUnaffectedBy(saved.server())) {
      return false;
    }
    WireReader in = WireReader.ofTrusted(saved.state());
    restore(in.list(Labels::read).toArray(Labels[]::new), in);
    if (in.hasRemaining()) {
      outages.addAll(in.list(one -> new TimeInterval(one.signed(), one.signed())));
    }
    resumedAtUs = in.hasRemaining() ? in.signed() : Long.MIN_VALUE;
    selection = present.withServer(saved.server());
    relabel(present);
    return sampled;
  }

  /** Takes up a history, all of whose series count as gone until the next scrape. */
  private void restore(Labels[] saved, WireReader in) {
    series = saved;
    values = new Values(series.length);
    lastSeenUs = new long[series.length];
    int[] origins = Origins.of(Arrays.asList(series), List.of());
    Arrays.stream(stages).forEach(stage -> stage.rearrange(origins));
    lastSeenUs = transfer(Transfer.from(in));
    sampled = true;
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
    return recording != null && recording.knownFrom(metric) < recording.next() ? recording : null;
  }

  /** A window and an offset each begin at a kept sample, which may be a little further back. */
  private long lookBackUs() {
    return reachUs == 0 ? 0 : reachUs + reachUs / 16 + feed.maxAgeUs();
  }

  /** Returns the earliest time at which a sample that its results rest on may have been read. */
  long earliestReadUs() {
    return feed.readAtUs() - lookBackUs();
  }

  /** Takes a scrape's samples. If the selection overruns its budget, nothing has changed. */
  private boolean takeNext(Scrape all, ScrapeContext scrape, boolean isNewest) {
    isSifted = all.isSifted(metric);
    Scrape samples =
        isSifted ? all.seenBy(metric, selection.testsIn(feed.config()), creationMetric) : all;
    Family family = samples.family(metric);
    if (family.isWithheld()) {
      if (isBrokenByLossBefore(scrape)) {
        forgetHistory();
      }
      noteAnyLossBefore(scrape);
      problem = family.problem();
      return true;
    } else if (family.problem() != null) {
      if (isSifted && sampled) {
        abandon();
      }
      giveUp(family.problem());
      return true;
    }
    long atUs = scrape.atUs();
    boolean isMisled = sampled && wouldBeMisledBy(family);
    boolean restarts = isMisled || (sampled && !continuesAt(scrape, family));
    if (!restarts && !staysWithoutMetric(family)) {
      noteAnyLossBefore(scrape);
    }
    boolean same = !restarts && family.series().equals(offered) && !hasExpired(atUs);
    if (!same) {
      Matches selected = select(family.series());
      if (selected == null || isMisled) {
        abandon();
      }
      if (selected == null) {
        giveUp(Unknown.AMBIGUOUS);
        return true;
      } else if (restarts) {
        forgetHistory();
      }
      offered = List.copyOf(family.series());
      rearrange(selected, atUs);
    }
    if (sampled && isGapTooLongForWindow(scrape)) {
      outages.add(new TimeInterval(sampledAtUs, atUs + scrape.doubtUs()));
    }
    if (keepsSpans && stages.length > 0) {
      values.keepSpans();
    }
    sample(
        family,
        scrape,
        new SampleNotes(samples, metric, creationMetric, indexes, isNewest || stages.length > 1));
    return !same || isRelevant() || feed.config().gainsMetricsUnread();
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
    return feed.mayHave(metric);
  }

  /**
   * Whether its results may not be used, since its window may lack samples that there were.
   *
   * @param isMetricHeard whether any of the leaf's inputs has had the metric
   */
  boolean lacksSamples(LostTime lost, long nowUs, boolean isMetricHeard) {
    if (isPartial() && isRelevant()) {
      return !feed.mayBePartial(reachUs) || beganAtUs != feed.firstSampledAtUs();
    }
    return !lost.isOfNewServer() && mayHaveLostItsMetric(lost, nowUs, isMetricHeard);
  }

  /** An offset goes on giving a window's partial results after that window has filled. */
  boolean isPartial() {
    return stages.length > 0
        && stages[0] instanceof PartialWindow
        && (stages[0].isPartial() || (stages.length > 1 && beganAtUs > sampledAtUs - lookBackUs()));
  }

  /**
   * Whether the input shows no sign of the metric, but may have had it in lost time that the window
   * reaches. An empty window must then fill, or bridge that time, as one with series must.
   */
  private boolean mayHaveLostItsMetric(LostTime lost, long nowUs, boolean isMetricHeard) {
    if (!lost.isReachedBy(reachUs, nowUs)
        || isRelevant()
        || !feed.config().mayHave().test(metric)) {
      return false;
    }
    // An input that starts again may have been sent any metric meanwhile, but not another input's.
    boolean isBridged =
        isMetricHeard
            && !feed.outlastsRestarts()
            && selection.expression() instanceof WindowCall
            && outlastsALoss()
            && lost.isAtMost(reachUs / Stage.LONGEST_GAP_DIVISOR);
    return !isBridged && (problem != null || isBehind() || isPartial());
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
    return !(isSeen && feed.hasHad(metric));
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

  /**
   * Counts the numbers that it holds. The graph limits the windows of feeds that lack the metric.
   */
  long cells() {
    return series.length > 0 || isRelevant() ? cellsFor(series.length) : 0;
  }

  /** Counts the numbers that it would hold with so many series. */
  long cellsFor(int count) {
    long cells = CELLS_OF_ITS_OBJECTS + (offered == null ? 0L : offered.size());
    for (Stage stage : stages) {
      cells += stage.cellsOfTimes() + (long) stage.cellsPerSeries() * count;
    }
    return cells;
  }

  private boolean continuesAt(ScrapeContext scrape, Family family) {
    long gapUs = scrape.atUs() - sampledAtUs;
    long longestUs = Math.max(scrape.maxAgeUs(), reachUs / Stage.LONGEST_GAP_DIVISOR);
    return stages.length == 0
        || (gapUs > 0
            && gapUs <= longestUs
            && (staysWithoutMetric(family) || !isBrokenByLossBefore(scrape))
            && !(reachUs == selection.windowUs() && isGapTooLongForWindow(scrape)));
  }

  /**
   * Returns whether the window alone, without its offset, is too short to bridge the gap before a
   * scrape. After an outage, the gap lasts until the next read has ended.
   */
  private boolean isGapTooLongForWindow(ScrapeContext scrape) {
    long gapUs = scrape.atUs() - sampledAtUs;
    boolean isOutage = gapUs > scrape.maxAgeUs() || (gapUs - sampleDoubtUs) / 2 > feed.intervalUs();
    long windowUs = isOutage ? selection.windowUs() : 0;
    return windowUs > 0 && gapUs + scrape.doubtUs() > windowUs / Stage.LONGEST_GAP_DIVISOR;
  }

  /** Returns whether the offset now gives the result of a window that lay across an outage. */
  private boolean isOffsetInOutage(ScrapeContext scrape) {
    long offsetUs = reachUs - selection.windowUs();
    long endUs = scrape.atUs() - offsetUs;
    long errorUs = reachUs / Checkpoints.STEPS + scrape.maxAgeUs();
    outages.removeIf(outage -> outage.latestUs() + selection.windowUs() < endUs - errorUs);
    return !outages.isEmpty() && outages.get(0).earliestUs() < endUs + errorUs;
  }

  private boolean staysWithoutMetric(Family family) {
    return series.length == 0 && family.series().isEmpty() && family.series().equals(offered);
  }

  private boolean isBrokenByLossBefore(ScrapeContext scrape) {
    return scrape.followsLoss() && stages.length > 0 && !outlastsALoss();
  }

  private boolean outlastsALoss() {
    return !stages[0].needsEverySample() || acrossLoss != AcrossLoss.NOTHING;
  }

  private void noteAnyLossBefore(ScrapeContext scrape) {
    if (sampled && scrape.followsLoss() && acrossLoss != AcrossLoss.NOTHING) {
      resumedAtUs = scrape.atUs();
    }
  }

  /** Returns whether its results are only of the samples on both sides of some that are lost. */
  boolean spansALoss() {
    return resumedAtUs > sampledAtUs - reachUs;
  }

  /** Returns whether it is unknown only for that, and so its results are limits on one side. */
  boolean isOneSided() {
    return isOneSided && problem() == Unknown.WINDOW_FILLING && !isBehind();
  }

  private boolean wouldBeMisledBy(Family family) {
    return !family.falls().isEmpty()
        && stages.length > 0
        && stages[0].readsFallsAsResets()
        && selectsAnyOf(family.falls());
  }

  private boolean selectsAnyOf(List<Labels> some) {
    Matches selected = select(some);
    return selected == null || !selected.series().isEmpty();
  }

  /**
   * Tests only the series that the last scrape did not offer. Returns null if the matches are
   * ambiguous, as they are if two have equal labels.
   */
  private @Nullable Matches select(List<Labels> some) {
    List<Labels> tested = offered == null ? List.of() : offered;
    @Nullable Labels[] outcomes = new @Nullable Labels[tested.size()];
    for (int i = 0; i < indexes.length; i++) {
      outcomes[indexes[i]] = series[i];
    }
    Matches found = selection.select(some, feed.config(), Origins.of(some, tested), outcomes);
    return found != null && Origins.areDistinct(found.series(), Arrays.asList(series))
        ? found
        : null;
  }

  private void giveUp(Unknown reason) {
    forgetHistory();
    problem = reason;
  }

  private void forgetHistory() {
    stages = selection.plan().newStages();
    series = Node.NO_SERIES;
    indexes = NO_INDEXES;
    lastSeenUs = NO_TIMES;
    values = Values.NONE;
    offered = null;
    sampled = false;
    resumedAtUs = Long.MIN_VALUE;
    isOneSided = false;
    outages.clear();
  }

  private void sample(Family family, ScrapeContext scrape, SampleNotes notes) {
    values.setSamples(family.values(), indexes);
    for (int i = 0; family.upperValues() != family.values() && i < indexes.length; i++) {
      family.copyValue(indexes[i], values, i);
    }
    problem = null;
    for (int i = 0; i < stages.length && problem == null; i++) {
      problem = stages[i].apply(values, scrape, notes);
    }
    if (!outages.isEmpty() && isOffsetInOutage(scrape) && problem == null) {
      problem = Unknown.INPUT_FAILED;
    }
    beganAtUs = sampled ? beganAtUs : scrape.atUs();
    lastAbsenceUs = series.length > indexes.length ? scrape.atUs() : lastAbsenceUs;
    sampled = true;
    sampledAtUs = scrape.atUs();
    sampleDoubtUs = scrape.doubtUs();
    isOneSided = problem == null && acrossLoss.isOneSided() && spansALoss();
    problem = isOneSided ? Unknown.WINDOW_FILLING : problem;
  }

  private boolean hasExpired(long atUs) {
    return series.length > indexes.length
        && !isWithinReach(firstGoneUs, atUs)
        && !isRecent(firstGoneUs, atUs);
  }

  /** A window may be up to half as long again as was asked for. */
  private boolean isWithinReach(long seenUs, long atUs) {
    return reachUs > 0 && atUs - seenUs <= reachUs * 3 / 2;
  }

  private boolean isRecent(long seenUs, long atUs) {
    return reachUs > 0 && atUs - seenUs <= MEMORY_US;
  }

  private void rearrange(Matches selected, long atUs) {
    int present = selected.series().size();
    int[] origins =
        Arrays.copyOf(
            Origins.of(selected.series(), Arrays.asList(series)), present + series.length);
    Labels[] next = selected.series().toArray(new Labels[origins.length]);
    BitSet stays = new BitSet(series.length);
    for (int i = 0; i < present; i++) {
      if (origins[i] >= 0) {
        stays.set(origins[i]);
      }
    }
    long[] seen = new long[series.length];
    int gone = 0;
    for (int i = stays.nextClearBit(0); i < series.length; i = stays.nextClearBit(i + 1)) {
      long seenUs = seenUs(i);
      if (isWithinReach(seenUs, atUs) || (gone < present + SPARE_ROOM && isRecent(seenUs, atUs))) {
        next[present + gone] = series[i];
        origins[present + gone] = i;
        firstGoneUs = gone == 0 ? seenUs : Math.min(firstGoneUs, seenUs);
        seen[gone++] = seenUs;
      }
    }
    indexes = selected.indexes();
    lastSeenUs = gone == 0 ? NO_TIMES : Arrays.copyOf(seen, gone);
    if (!Arrays.equals(next, 0, present + gone, series, 0, series.length)) {
      series = Arrays.copyOf(next, present + gone);
      values = new Values(series.length);
      for (Stage stage : stages) {
        stage.rearrange(Arrays.copyOf(origins, series.length));
      }
    }
  }
}
