package io.leeway.agent.series.graph;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Loss;
import io.leeway.agent.series.LostTime;
import io.leeway.agent.series.SavedWindow;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.value.Values;
import io.leeway.agent.series.window.AcrossLoss;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leaf of the graph: a selector, or a function of its window. It has each feed's {@link FeedPart}
 * in turn.
 */
final class SelectorNode extends Node {
  /** A gauge whose present value is one of the node's series, which has this index. */
  record Gauge(String name, int index) {}

  private Selection selection;
  private FeedPart[] byFeed = {};

  /** If one input has all the series, the node shows its arrays and copies nothing. */
  private @Nullable FeedPart sole;

  private long feedsEdition;

  /** A feed for which it has no window cannot show that a restart hid nothing. */
  private boolean hasPassedOverAFeed;

  private boolean keepsSpans;
  private boolean mayLackSamples;

  // The latest losses of each kind that may affect the leaf ended at these times.
  private long lostUntilUs = Long.MIN_VALUE;
  private long unheardUntilUs = Long.MIN_VALUE;
  private long droppedUntilUs = Long.MIN_VALUE;
  private long droppedUnlistedUntilUs = Long.MIN_VALUE;

  private final boolean mayNeedAnEarlierRun;
  private final boolean namesJobs;
  private @Nullable Gauge gauge;

  private final Clock clock;

  /** Only a leaf that has had a sender's series has these. */
  private @Nullable ForgottenSeries forgotten;

  private boolean hasBeenKnown;

  SelectorNode(Selection selection, Clock clock) {
    super(List.of());
    this.clock = clock;
    this.selection = selection;
    this.mayNeedAnEarlierRun = selection.mayHaveSuffered(Loss.OF_AN_EARLIER_RUN);
    this.namesJobs = selection.plan().namesJobs;
  }

  /** Notes the edition of the graph's feeds, and returns the one that it knew before. */
  long takeEdition(long latest) {
    long known = feedsEdition;
    feedsEdition = latest;
    return known;
  }

  String metric() {
    return selection.metric();
  }

  @Nullable ForgottenSeries forgotten() {
    return forgotten;
  }

  int windowCount() {
    return byFeed.length;
  }

  /**
   * Makes a window for a feed, and returns whether it did.
   *
   * @param evenIfEmpty whether to do so before the feed has the metric. A window that is made later
   *     is filled only as far as the feed's recording goes.
   */
  boolean follow(Feed feed, boolean evenIfEmpty) {
    String metric = selection.metric();
    if ((feed.isClosed() && !feed.hasHad(metric))
        || !selection.mayFindAnyIn(feed.config())
        || follows(feed)) {
      return false;
    } else if (!(evenIfEmpty || feed.mayHave(metric) || feed.config().gainsMetricsUnread())) {
      hasPassedOverAFeed = true;
      return false;
    }
    FeedPart part = new FeedPart(selection, feed);
    if (keepsSpans) {
      part.keepSpans();
    }
    byFeed = Arrays.copyOf(byFeed, byFeed.length + 1);
    byFeed[byFeed.length - 1] = part;
    changed = true;
    return true;
  }

  private boolean follows(Feed feed) {
    for (FeedPart part : byFeed) {
      if (part.feed() == feed) {
        return true;
      }
    }
    return false;
  }

  /** Gives the series new labels of their server, unless those would select other series. */
  boolean tryToRelabel(Labels server) {
    if (!selection.isUnaffectedBy(server)) {
      return false;
    }
    forgotten = selection.server().equals(server) ? forgotten : null;
    hasBeenKnown &= selection.server().equals(server);
    selection = selection.withServer(server);
    Arrays.stream(byFeed).forEach(selected -> selected.relabel(selection));
    changed = true;
    return true;
  }

  void take(Feed feed, Scrape scrape, ScrapeContext context) {
    for (FeedPart selected : byFeed) {
      if (selected.feed() == feed) {
        // An input that was in doubt may turn out to have no bearing, which is a change too.
        changed |= problem != null;
        changed |= selected.take(scrape, context);
      }
    }
  }

  /** Fills what is new from the feeds' recordings, without waiting for their next scrapes. */
  void catchUp(long nowUs) {
    for (FeedPart selected : byFeed) {
      if (selected.window().canCatchUp(nowUs)) {
        changed = true;
        selected.window().catchUp();
      }
    }
  }

  /** Adds each feed that it follows, with its window if a recording could not fill that again. */
  void saveLongWindows(Map<Feed, List<SavedWindow>> windows, Room room) {
    for (FeedPart selected : byFeed) {
      selected.saveIfLong(
          windows.computeIfAbsent(selected.feed(), feed -> new ArrayList<>()), room);
    }
  }

  @Nullable Plan withoutMatchers() {
    return selection.plan().withoutMatchers;
  }

  /** Names the leaf that has the same window over all the metric's series, if there is one. */
  void borrowFrom(@Nullable SelectorNode whole) {
    for (FeedPart part : byFeed) {
      part.borrowFrom(whole == null ? List.of() : Arrays.asList(whole.byFeed));
    }
  }

  void stopBorrowing(Room room) {
    Arrays.stream(byFeed).forEach(part -> part.stopBorrowing(room));
    changed = true;
  }

  void onFailure(Feed feed) {
    changed |= follows(feed);
  }

  void forgetClosedFeeds(long nowUs) {
    for (FeedPart selected : byFeed) {
      if (selected.window().isOver(nowUs)) {
        byFeed =
            Arrays.stream(byFeed).filter(it -> !it.window().isOver(nowUs)).toArray(FeedPart[]::new);
        bind();
        changed = true;
        return;
      }
    }
  }

  void onLoss(Loss loss, long untilUs) {
    if (!selection.mayHaveSuffered(loss)) {
      return;
    } else if (loss.kind() == Loss.Kind.UNRECORDED) {
      lostUntilUs = Math.max(lostUntilUs, untilUs);
    } else if (loss.kind() == Loss.Kind.UNHEARD) {
      unheardUntilUs = Math.max(unheardUntilUs, untilUs);
    } else if (loss.metrics().lists(selection.metric())) {
      droppedUntilUs = Math.max(droppedUntilUs, untilUs);
    } else {
      droppedUnlistedUntilUs = Math.max(droppedUnlistedUntilUs, untilUs);
    }
  }

  /** Makes the leaf unknown while one of its windows may lack samples from lost time. */
  void allowFor(LostTime lost, long nowUs) {
    boolean mayLack = reachesALoss(lost, nowUs);
    boolean isHeard = isMetricHeard();
    for (FeedPart selected : byFeed) {
      mayLack |=
          !leavesItToAnother(selected) && selected.window().lacksSamples(lost, nowUs, isHeard);
    }
    changed |= mayLack != mayLackSamples;
    mayLackSamples = mayLack;
  }

  /** Returns whether some window goes by the samples on both sides of a restart. */
  boolean spansALoss() {
    return Arrays.stream(byFeed).anyMatch(part -> part.window().spansALoss());
  }

  /** Returns whether it is unknown only since lost samples may have moved its results one way. */
  boolean isOneSided() {
    return problem == Unknown.WINDOW_FILLING
        && !mayLackSamples
        && spansALoss()
        && Arrays.stream(byFeed)
            .filter(this::bearsOnIt)
            .allMatch(part -> part.problem() == null || part.window().isOneSided());
  }

  /** Returns its results with room for whatever was lost. It must be one-sided. */
  Node withOpenEnds() {
    AcrossLoss across = selection.plan().acrossLoss;
    Values widened = new Values(series.length);
    for (int i : values.presentIndexes()) {
      widened.set(i, across.widen(values.get(i)));
    }
    return new GivenNode(series, widened);
  }

  @Nullable Gauge gauge() {
    return gauge;
  }

  @Override
  void keepSpans() {
    keepsSpans = true;
    for (FeedPart part : byFeed) {
      part.keepSpans();
    }
  }

  @Override
  boolean readsGauge() {
    return gauge != null;
  }

  @Override
  long cells() {
    long cells = super.cells() + (forgotten == null ? 0 : forgotten.cells());
    for (FeedPart selected : byFeed) {
      cells += selected.cells();
    }
    return cells;
  }

  @Override
  void bind() {
    List<FeedPart> having = new ArrayList<>(1);
    for (FeedPart part : byFeed) {
      if (part.series().length > 0) {
        having.add(part);
        if (forgotten == null && part.feed().hasSenders()) {
          forgotten = new ForgottenSeries(selection, hasBeenKnown);
        }
      }
    }
    sole = having.size() == 1 && !having.get(0).feed().isOfGauges() ? having.get(0) : null;
    values = sole == null ? Values.NONE : sole.values();
    setSeries(
        sole == null
            ? having.stream().flatMap(it -> Arrays.stream(it.series())).toArray(Labels[]::new)
            : sole.series());
  }

  @Override
  void compute() {
    boolean hasNewSeries = false;
    for (FeedPart part : byFeed) {
      hasNewSeries |= part.hasNewSeries();
    }
    if (hasNewSeries) {
      bind();
    }
    if (sole == null) {
      values.clear();
    }
    gauge = null;
    int at = 0;
    for (FeedPart selected : byFeed) {
      if (bearsOnIt(selected) && !(selected.feed().isOfGauges() && isGaugeHidden())) {
        dependOn(selected.problem(), selected.feed().freshUntilUs());
        if (sole == null) {
          values.copy(at, selected.values(), 0, selected.series().length);
        }
        if (selected.window().isPresentValueOfGauge()) {
          gauge = new Gauge(selection.metric(), at);
        }
      } else if (selected.feed().config().gainsMetricsUnread()) {
        // That it lacks the metric is known only while it is being read.
        Feed feed = selected.feed();
        dependOn(feed.hasFailed() ? Unknown.INPUT_FAILED : null, feed.freshUntilUs());
      }
      at += selected.series().length;
    }
    if (mayLackSamples && problem == null) {
      dependOn(Unknown.WINDOW_FILLING, Long.MAX_VALUE);
    }
    noteLastValues();
  }

  private void noteLastValues() {
    if (forgotten != null && problem == null) {
      forgotten.take(this, byFeed, clock.monotonicUs());
    }
    hasBeenKnown |= problem == null;
  }

  @Override
  int[] trace(Trace trace) {
    Trace.require(!mayLackSamples);
    int[] symbols = {};
    for (FeedPart part : byFeed) {
      if (bearsOnIt(part)) {
        symbols = part.trace(trace);
      }
    }
    Trace.require(symbols.length == series.length);
    return symbols;
  }

  /** Returns whether it needs no scrapes from the feeds that lack its metric. */
  boolean mayIgnoreOtherFeeds(LostTime lost, long nowUs) {
    for (FeedPart part : byFeed) {
      if (!part.window().isRelevant() && !part.window().mayRest(lost, nowUs)) {
        return false;
      }
    }
    return !reachesALoss(lost, nowUs);
  }

  void ignoreOtherFeeds() {
    for (FeedPart part : byFeed) {
      if (!part.window().isRelevant()) {
        part.stopBorrowing();
        part.window().rest();
      }
    }
  }

  /** Takes the values that a program's last run has left in the windows. */
  void settle(Program program) {
    for (FeedPart part : byFeed) {
      changed |= part.settle(program);
    }
    noteLastValues();
  }

  private boolean reachesALoss(LostTime lost, long nowUs) {
    long reachUs = selection.reachUs();
    boolean reachesUnheard =
        nowUs - reachUs < unheardUntilUs
            || (mayNeedAnEarlierRun
                && (lost.mayHideAnyMetric() || (hasPassedOverAFeed && !lost.isOfNewServer()))
                && lost.isReachedBy(reachUs, nowUs));
    if (reachesUnheard
        && (!isMetricHeard() || (nowUs - reachUs < unheardUntilUs && isMetricPushed()))) {
      return true;
    } else if (nowUs - reachUs < droppedUntilUs
        || (nowUs - reachUs < droppedUnlistedUntilUs && !isMetricOnlyOnPages())) {
      return true;
    } else if (lostUntilUs == Long.MIN_VALUE) {
      return false;
    }
    long startUs = nowUs - reachUs;
    for (FeedPart part : byFeed) {
      if (hasMetric(part.feed())) {
        if (part.window().isPartial()) {
          // The query asks for what the samples so far give, however few they are.
          return false;
        }
        startUs = Math.min(startUs, part.window().earliestReadUs());
      }
    }
    return startUs < lostUntilUs;
  }

  /** Whether anything suggests that the server has the metric, besides an input never read. */
  boolean hasSignOfMetric() {
    return Arrays.stream(byFeed)
        .anyMatch(
            part ->
                (!part.feed().isUnreadFor(selection.metric())
                        || selection.requiresLabelOf(part.feed().config()))
                    && (bearsOnIt(part)
                        || (part.feed().hasFailed() && part.feed().config().gainsMetricsUnread())));
  }

  /** Returns whether a feed may have the metric, and does not leave it to another. */
  private boolean bearsOnIt(FeedPart part) {
    return part.window().isRelevant() && !leavesItToAnother(part);
  }

  /** A metric is the feed's own unless some other input is known to give it. */
  private boolean leavesItToAnother(FeedPart part) {
    Feed feed = part.feed();
    if (!feed.hasAClaim() || hasMetric(feed) || (namesJobs && feed.hasAJob())) {
      return false;
    }
    List<Feed> givers = new ArrayList<>(1);
    for (FeedPart other : byFeed) {
      // A gauge is followed whatever the selector's labels, so it counts only if it is selected.
      if (hasMetric(other.feed()) && !(other.feed().isOfGauges() && other.series().length == 0)) {
        givers.add(other.feed());
      }
    }
    return feed.leaves(selection.metric(), givers);
  }

  private boolean isMetricHeard() {
    for (FeedPart part : byFeed) {
      if (hasMetric(part.feed())) {
        return true;
      }
    }
    return false;
  }

  /** What is pushed to one input may as well be pushed to another. */
  private boolean isMetricPushed() {
    return Arrays.stream(byFeed)
        .map(FeedPart::feed)
        .anyMatch(feed -> hasMetric(feed) && feed.config().gainsMetricsUnread());
  }

  private boolean isMetricOnlyOnPages() {
    return Arrays.stream(byFeed)
        .map(FeedPart::feed)
        .anyMatch(feed -> hasMetric(feed) && feed.isOnlyOnPages(selection.metric()));
  }

  private boolean hasMetric(Feed feed) {
    return !feed.isClosed() && feed.hasHad(selection.metric());
  }

  private boolean isGaugeHidden() {
    return Arrays.stream(byFeed).anyMatch(it -> it.window().hidesGauge());
  }
}
