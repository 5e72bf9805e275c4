package io.leeway.agent.series.graph;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.series.BootTimes;
import io.leeway.agent.series.ClockSlips;
import io.leeway.agent.series.Departure;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedSink;
import io.leeway.agent.series.Kinships;
import io.leeway.agent.series.KnownSenders;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Loss;
import io.leeway.agent.series.LostTime;
import io.leeway.agent.series.MetricOrigins;
import io.leeway.agent.series.Recording;
import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.SeriesTests;
import io.leeway.agent.series.value.Prefetch;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.expression.NameSeries;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the expressions up to date whenever a feed changes, one feed at a time and the oldest
 * expression first. An expression that takes too much memory or work is suspended: it is unknown,
 * holds nothing, and is tried again later. The parts that it shared go on serving the others.
 */
public final class Evaluator implements FeedSink {
  /** An expression that took too much memory is tried again after this long. */
  private static final long RETRY_US = 10_000_000;

  /** A suspended expression repays its work as if there were at least this many. */
  private static final int FEWEST_SHARES = 256;

  /** Once so many have been suspended in one evaluation, no new one of their metric is tried. */
  private static final int MOST_SUSPENSIONS = 32;

  private static final Comparator<Root> OLDEST_FIRST = Comparator.comparingLong(Root::rank);

  /** The expressions to evaluate from the next scrape on, and the metrics that they name. */
  private static final class Request {
    final List<Demand> demands;

    /** Those that only one-off questions need. */
    final Set<Demand> questions;

    private volatile @Nullable Map<String, Boolean> metrics;

    Request(List<Demand> demands, Set<Demand> questions) {
      this.demands = demands;
      this.questions = questions;
    }

    /** Returns each metric, and whether a standing query needs it. */
    Map<String, Boolean> metrics() {
      Map<String, Boolean> found = metrics;
      if (found == null) {
        found = new HashMap<>();
        for (Demand demand : demands) {
          boolean isStanding = !questions.contains(demand);
          for (String metric : demand.metrics()) {
            found.merge(metric, isStanding, Boolean::logicalOr);
            found.merge(SampleNotes.creationMetricOf(metric), isStanding, Boolean::logicalOr);
          }
        }
        found = Map.copyOf(found);
        metrics = found;
      }
      return found;
    }
  }

  private final Clock clock;
  private final ClockSlips slips;
  private volatile Labels server;
  private final WorkBudget budget;
  private final WastedWork wasted;
  private final Graph graph;
  private final ReentrantLock lock = new ReentrantLock();
  private final List<Root> roots = new ArrayList<>();
  private final Backlog backlog = new Backlog();
  private Block[] blocks = {};
  private volatile Request requested = new Request(List.of(), Set.of());
  private @Nullable Request adopted = requested;
  private long requests = 1;
  private long ranks;
  private LostTime lost;
  private volatile boolean hadEarlierRun;
  private volatile boolean isIdNew;
  private final long startedAtUs;
  private final KnownSenders knownSenders;
  private final Kinships kinships = new Kinships(this);
  private volatile boolean hasForgottenSenders;
  private final AtomicInteger drops = new AtomicInteger();
  private int obeyedDrops;

  /** It stays set if a change throws, after which no node can be trusted. */
  private boolean isChanging;

  /** This counts the changes that have begun. No result is logged except in one. */
  private volatile long changes;

  // The last two scrapes were handed over at these times.
  private volatile long scrapedAtUs = Long.MIN_VALUE;
  private volatile long scrapedBeforeUs = Long.MIN_VALUE;

  /** The cells that the graph's nodes are charged, or more if some have been freed since. */
  private long cells;

  /** How many expressions of each metric the present evaluation has suspended for memory. */
  private final Map<String, Integer> suspensions = new HashMap<>(0);

  /** The {@link SpareRates}, once the present evaluation has run out of memory. */
  private @Nullable Set<Root> spare;

  /** How many of those it has suspended to make room for others. */
  private int spareSuspensions;

  public Evaluator(Clock clock, ClockSlips slips, Labels server) {
    this.clock = clock;
    this.slips = slips;
    this.startedAtUs = clock.monotonicUs();
    this.knownSenders = new KnownSenders(clock, this::pushedSeriesOf);
    this.server = server;
    this.budget = new WorkBudget(clock.monotonicUs());
    this.wasted = new WastedWork(clock.monotonicUs());
    this.lost = new LostTime(Long.MIN_VALUE, clock.monotonicUs(), false);
    this.graph = new Graph(clock, server, budget);
  }

  public BootTimes bootTimes() {
    return graph.bootTimes();
  }

  @Override
  public MetricOrigins origins() {
    return graph.origins();
  }

  public void allowCells(long most) {
    graph.allowCells(most);
  }

  @Override
  public ClockSlips slips() {
    return slips;
  }

  /** Sets the expressions, and takes no lock to do so. */
  public void request(List<Demand> demands, Set<Demand> questions) {
    if (!demands.equals(requested.demands) || !questions.equals(requested.questions)) {
      requested = new Request(demands, Set.copyOf(questions));
    }
  }

  /** Adds expressions, and takes no lock to do so. */
  public void requestToo(List<Demand> more, Set<Demand> moreQuestions) {
    List<Demand> all = new ArrayList<>(requested.demands.size() + more.size());
    all.addAll(requested.demands);
    all.addAll(more);
    Set<Demand> questions = new HashSet<>(requested.questions);
    more.forEach(questions::remove);
    questions.addAll(moreQuestions);
    request(all, questions);
  }

  @Override
  public boolean wants(String metric) {
    return requested.metrics().containsKey(metric);
  }

  @Override
  public Set<String> wantedMetrics() {
    return requested.metrics().keySet();
  }

  @Override
  public boolean isOnlyAskedAbout(String metric) {
    return !requested.metrics().getOrDefault(metric, true);
  }

  @Override
  public Map<String, Set<Integer>> tokensByMetric() {
    Request request = requested;
    Map<String, Set<Integer>> tokens = new HashMap<>();
    for (Demand demand : request.demands) {
      if (!request.questions.contains(demand)) {
        demand.metrics().stream()
            .flatMap(metric -> Stream.of(metric, SampleNotes.creationMetricOf(metric)))
            .forEach(it -> tokens.computeIfAbsent(it, first -> new HashSet<>()).add(demand.token));
      }
    }
    return tokens;
  }

  @Override
  public Map<SeriesTests, Boolean> selectorsOf(String metric, Labels input) {
    Request request = requested;
    Labels origin = input.from(server);
    Map<SeriesTests, Boolean> selectors = new HashMap<>();
    for (Demand demand : request.demands) {
      if (demand.metrics().contains(metric)) {
        boolean isStanding = !request.questions.contains(demand);
        demand.expression().parts().stream()
            .filter(SeriesSelector.class::isInstance)
            .map(SeriesSelector.class::cast)
            .filter(it -> it.metric().equals(metric) && SeriesTests.mayFindAny(it, origin))
            .forEach(
                it -> selectors.merge(SeriesTests.of(it, origin), isStanding, Boolean::logicalOr));
      }
    }
    return selectors;
  }

  /** Returns the oldest expression that is over each limit, and waits for no evaluation. */
  public Map<PassedLimit, ServerExpression> passedLimits() {
    Map<PassedLimit, ServerExpression> passed = new EnumMap<>(PassedLimit.class);
    for (Demand demand : requested.demands) {
      // A list of names that is too long is no fault, since it is then asked for in parts.
      PassedLimit.of(demand.log().latestProblem(), demand.isSuspended)
          .filter(
              limit -> demand.metrics().stream().noneMatch(it -> it.startsWith(NameSeries.PREFIX)))
          .ifPresent(limit -> passed.putIfAbsent(limit, demand.expression()));
    }
    return passed;
  }

  /** Shows the numbers that are held and their limit, unless another thread is evaluating. */
  public void measureCells(LimitMeter meter) {
    runIfIdle(() -> meter.accept(Node.cellsOf(graph.nodes()), graph.mostCells()));
  }

  /** Returns how many series the expressions need of the input of which they need most. */
  public int mostSeriesNeeded() {
    Set<String> needed = new HashSet<>();
    requested.demands.forEach(demand -> needed.addAll(demand.metrics()));
    int most = 0;
    for (Feed feed : feeds()) {
      Recording kept = feed.recording();
      if (kept != null) {
        most = Math.max(most, needed.stream().mapToInt(it -> kept.seriesOf(it).size()).sum());
      }
    }
    return most;
  }

  /**
   * Returns a number that stays the same for as long as no result is logged, or -1 while some may
   * be. It never waits.
   */
  public long editionOfResults() {
    long begun = changes;
    return lock.isLocked() ? -1 : begun;
  }

  /** Returns whether one of the last two scrapes came in some span. It never waits. */
  public boolean wasScrapedBetween(long fromUs, long untilUs) {
    long atUs = scrapedAtUs;
    atUs = atUs > untilUs ? scrapedBeforeUs : atUs;
    return fromUs <= atUs && atUs <= untilUs;
  }

  /** Notes that the server's id is new, and takes no lock to do so. */
  public void onNewId() {
    isIdNew = true;
  }

  /** Withdraws every result that took the server for a new one. */
  public void onOldId() {
    if (isIdNew) {
      isIdNew = false;
      change(
          () -> {
            lost = new LostTime(lost.fromUs(), lost.untilUs(), false);
            startAfresh();
          });
    }
  }

  @Override
  public boolean isIdNew() {
    return isIdNew;
  }

  @Override
  public LostTime lostTime() {
    return lost;
  }

  @Override
  public long wallUs() {
    return clock.wallUs();
  }

  @Override
  public List<Feed> feeds() {
    return graph.feeds();
  }

  public void add(Feed feed) {
    change(
        () -> {
          wakeAll();
          graph.add(feed);
        });
  }

  /** Takes new labels of the server. Each expression is unknown until a feed is next read. */
  public void relabel(Labels next) {
    change(
        () -> {
          server = next;
          startAfresh();
        });
  }

  private void startAfresh() {
    dropBlocks();
    graph.relabel(server);
    roots.addAll(backlog.takeAll());
    roots.forEach(root -> root.log().addUnknown(Unknown.NOT_EVALUATED));
    roots.clear();
    adopted = null;
  }

  @Override
  public void remove(Feed feed) {
    change(
        () -> {
          wakeAll();
          graph.remove(feed);
          feed.onClose();
          adoptRequest(/* isAtScrape= */ false);
          evaluate(feed.isOfGauges(), leaf -> leaf.onFailure(feed));
        });
  }

  @Override
  public void publish(Feed feed, Scrape scrape, ScrapeContext taken, long readAtUs) {
    change(
        () -> {
          if (!feed.isClosed()) {
            Prefetch.keep(feed.prefetch() + Block.prefetch(blocks, feed));
            graph.beforeScrape(feed);
            ScrapeContext context = taken.onLastingClock();
            if (!feed.keepsItsMetricsIn(scrape)) {
              wakeAll();
              feed.noteMetricsOf(scrape);
              graph.onMoreMetricsOf(feed);
            }
            if (feed.noteGoneMetricsOf(scrape)) {
              graph.renewNames();
            }
            if (scrape.mayHaveLostMetrics() != (feed.loss() != null)) {
              wakeAll();
              graph.endLossOf(feed);
              feed.setLoss(
                  scrape.mayHaveLostMetrics() ? Loss.of(feed.config(), Loss.Kind.UNHEARD) : null);
            }
            scrapedBeforeUs = scrapedAtUs;
            scrapedAtUs = clock.monotonicUs();
            feed.onRead(scrape, context, Math.min(readAtUs, scrapedAtUs));
            keepRecordingsWithinMemory();
            adoptRequest(/* isAtScrape= */ true);
            for (Block block : blocks) {
              block.take(scrape, context);
            }
            if (!backlog.isEmpty()) {
              workOffBacklog();
            }
            evaluate(feed.isOfGauges(), leaf -> leaf.take(feed, scrape, context));
          }
        });
  }

  @Override
  public void onDrop(Feed feed, Loss loss) {
    change(
        () -> {
          wakeAll();
          feed.onDrop(loss.metrics());
          graph.endLoss(loss);
        });
  }

  @Override
  public void onForgotten(Feed feed, Set<String> metrics, Departure departure) {
    hasForgottenSenders = true;
    change(
        () ->
            graph
                .forgottenSeriesOf(metrics::contains)
                .forEach(series -> series.onForgotten(feed, departure)));
  }

  @Override
  public void onSenderStarted(String job) {
    change(
        () ->
            graph
                .forgottenSeriesOf(any -> true)
                .forEach(series -> series.onSenderStarted(job, clock.monotonicUs())));
  }

  @Override
  public Kinships kinships() {
    return kinships;
  }

  @Override
  public KnownSenders knownSenders() {
    return knownSenders;
  }

  /**
   * Returns what the senders that were forgotten since a time would add to an expression. It never
   * waits, and returns null if it cannot tell at this moment.
   */
  public @Nullable ForgottenValues readForgotten(Demand demand, long sinceUs) {
    ForgottenValues unheard =
        knownSenders.unheardOf(demand.metrics(), clock.monotonicUs() - sinceUs);
    return !unheard.isNone() || !(hasForgottenSenders || hadEarlierRun)
        ? unheard
        : readRoot(demand, root -> root.readForgotten(graph, sinceUs));
  }

  /**
   * Counts an expression's senders. It never waits, and returns null if it cannot just now. It does
   * not know those of an earlier run, which may have moved away since.
   */
  public @Nullable SenderCensus countSenders(Demand demand, SenderCensus.Scope scope, long atUs) {
    boolean ranThen = scope.task() != SenderCensus.Task.COUNT || atUs >= startedAtUs || isIdNew;
    return readRoot(demand, root -> root.countSenders(scope, atUs, clock.monotonicUs(), ranThen));
  }

  private Stream<Labels> pushedSeriesOf(String metric) {
    return feeds().stream()
        .filter(Feed::hasSenders)
        .flatMap(
            feed ->
                Stream.ofNullable(feed.recording())
                    .flatMap(recording -> recording.seriesOf(metric).stream())
                    .map(own -> own.withNormalNumbers().from(feed.config().labels().from(server))));
  }

  private <T> @Nullable T readRoot(Demand demand, Function<Root, @Nullable T> read) {
    if (!lock.tryLock()) {
      return null;
    }
    try {
      Block block =
          Arrays.stream(blocks).filter(it -> it.rootOf(demand) != null).findAny().orElse(null);
      if (block == null || isChanging) {
        return null;
      }
      block.settle();
      budget.beginEvaluation(false);
      budget.beginTurn(false, false, demand.token, clock.monotonicUs());
      return read.apply(requireNonNull(block.rootOf(demand)));
    } catch (WorkBudget.Overrun e) {
      return null;
    } finally {
      lock.unlock();
    }
  }

  /** Gives up every forgotten sender from the next scrape on, and takes no lock to do so. */
  public void dropSilentSenders() {
    knownSenders.clear();
    drops.incrementAndGet();
  }

  @Override
  public int dropsOfSenders() {
    return drops.get();
  }

  private void obeyDrops() {
    if (obeyedDrops != drops.get()) {
      obeyedDrops = drops.get();
      graph.forgottenSeriesOf(any -> true).forEach(ForgottenSeries::clear);
    }
  }

  @Override
  public Stream<String> metricsOfFeeds() {
    return graph.metricsOfFeeds();
  }

  public void save(WireWriter index, List<byte[]> parts) {
    change(
        () -> {
          Arrays.stream(blocks).forEach(Block::settle);
          if (lost.mayHideAnyMetric()) {
            graph.losses().add(Loss.OF_AN_EARLIER_RUN, lost.untilUs());
          }
          graph.save(index, parts);
        });
  }

  /**
   * Goes on from the feeds of a run that has stopped cleanly.
   *
   * @param index at the losses, which the first checkpoints lack
   */
  public void restore(List<Feed> earlier, WireReader index, long shiftUs) {
    change(
        () -> {
          wakeAll();
          earlier.forEach(graph::add);
          earlier.forEach(graph::remove);
          if (index.hasRemaining()) {
            graph.restoreLosses(index, shiftUs);
          }
          long lastReadUs = earlier.stream().mapToLong(Feed::readAtUs).max().orElse(lost.fromUs());
          lost = new LostTime(lastReadUs, clock.monotonicUs(), false);
          hadEarlierRun = !earlier.isEmpty();
        });
  }

  /** Notes that an earlier run has crashed, so that the server is not new even if its id is. */
  public void onEarlierCrash() {
    change(() -> hadEarlierRun = true);
  }

  @Override
  public boolean runIfIdle(Runnable task) {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      task.run();
      return true;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Evaluates the expressions that have been added since a feed was last read. It does nothing if
   * the older ones wait for a reading too, since a limit on this work could cost them their
   * windows.
   */
  public void evaluateAdded() {
    change(
        () -> {
          if (adopted != null && adopted != requested) {
            adoptRequest(/* isAtScrape= */ false);
            evaluate(/* delaysReport= */ true, leaf -> {});
          }
        });
  }

  @Override
  public void fail(Feed feed) {
    change(
        () -> {
          Arrays.stream(blocks).forEach(block -> block.onFailure(feed));
          graph.beforeFailure(feed);
          if (feed.onFailure()) {
            wakeAll();
            graph.onMoreMetricsOf(feed);
          }
          adoptRequest(/* isAtScrape= */ false);
          evaluate(feed.isOfGauges(), leaf -> leaf.onFailure(feed));
        });
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the lock counts.
  private void countChange() {
    changes++;
  }

  /** Makes a change. If the last one failed half way, every expression first starts afresh. */
  private void change(Runnable step) {
    lock.lock();
    try {
      countChange();
      if (isChanging) {
        blocks = new Block[0];
        roots.clear();
        backlog.takeAll();
        graph.keepOnly(List.of());
        feeds().forEach(Feed::forgetRecording);
        adopted = null;
      }
      isChanging = true;
      obeyDrops();
      if (kinships.takeNews()) {
        wakeAll();
        graph.nodes().forEach(node -> node.changed = true);
      }
      step.run();
      isChanging = false;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Tells the leaves of each block that is awake of a change to a feed, and recomputes what depends
   * on those that it affects.
   *
   * @param delaysReport whether this is the thread that makes the reports
   */
  private void evaluate(boolean delaysReport, Consumer<SelectorNode> change) {
    if (isIdNew && !lost.isOfNewServer() && !hadEarlierRun) {
      lost = new LostTime(lost.fromUs(), lost.untilUs(), true);
    }
    List<Block> awake = new ArrayList<>();
    List<Root> due = new ArrayList<>();
    for (Block block : blocks) {
      if (block.isAwake()) {
        awake.add(block);
        due.addAll(block.roots());
      }
    }
    if (!due.isEmpty()) {
      putInOrder(due);
      evaluate(due, delaysReport, change);
      awake.forEach(block -> block.tryToCompile(lost, clock));
    }
  }

  private void putInOrder(List<Root> due) {
    wasted.advance(clock.monotonicUs());
    // Another thread may change a token, which must not happen during the sort.
    for (Root root : due) {
      root.setDelay(root.hasHadAValue() ? 0 : wasted.stepsOf(root.demand().token));
    }
    due.sort(Root::compareTurns);
  }

  private void evaluate(List<Root> due, boolean delaysReport, Consumer<SelectorNode> change) {
    budget.beginEvaluation(delaysReport);
    long nowUs = clock.monotonicUs();
    suspensions.clear();
    spare = null;
    spareSuspensions = 0;
    boolean hasPutOffSome = false;
    for (Root root : due) {
      if (hasNoHopeOfRoom(root)) {
        root.suspend(Unknown.TOO_MANY_SERIES, nowUs + RETRY_US, false);
        hasPutOffSome = true;
      }
      root.resumeIfDue(graph, nowUs, delaysReport);
      budget.beginTurn(root.hasHadAValue(), root.isQuestion(), root.demand().token, nowUs);
      try {
        for (Node node : root.nodes()) {
          update(root, node, change, nowUs);
        }
        root.logResult(graph);
      } catch (WorkBudget.Overrun e) {
        wasted.add(root.demand().token, budget.stepsTaken());
        // At half an equal share each, suspended expressions cannot keep the budget empty.
        long waitUs = budget.repaymentUs(2 * Math.max(FEWEST_SHARES, roots.size()));
        suspend(root, Unknown.TOO_MUCH_WORK, nowUs + waitUs, budget.isCutToAllowance());
      }
    }
    for (Root root : due) {
      for (Node node : root.nodes()) {
        node.endEvaluation();
      }
    }
    if (hasPutOffSome) {
      graph.keepOnly(roots);
      offerLoans();
    }
  }

  private boolean hasNoHopeOfRoom(Root root) {
    return spare != null
        && !root.hasHadAValue()
        && cellsOf(root) == 0
        && ((spareSuspensions >= MOST_SUSPENSIONS && spare.contains(root))
            || root.metrics().stream()
                .anyMatch(it -> suspensions.getOrDefault(it, 0) >= MOST_SUSPENSIONS));
  }

  private void update(Root root, Node node, Consumer<SelectorNode> change, long nowUs) {
    if (root.isSuspended() || node.isUpToDate()) {
      return;
    }
    if (node instanceof SelectorNode leaf) {
      graph.bringUpToDate(leaf);
      change.accept(leaf);
      leaf.catchUp(nowUs);
      leaf.forgetClosedFeeds(nowUs);
      leaf.allowFor(lost, nowUs);
    }
    budget.spend(node.pendingWork());
    cells += node.update();
    if (cells > graph.mostCells()) {
      keepWithinMemory(nowUs);
    }
  }

  /**
   * Suspends a standing expression only if those alone take too much, and otherwise the largest
   * questions.
   */
  private void keepWithinMemory(long nowUs) {
    cells = Node.cellsOf(graph.nodes());
    while (cells > graph.mostCells()) {
      List<Root> standing = roots.stream().filter(root -> !root.isQuestion()).toList();
      spare = spare == null ? SpareRates.among(standing) : spare;
      Set<Node> needed = nodesOf(standing.stream());
      ToLongFunction<Root> ownCells =
          root ->
              Node.cellsOf(Arrays.stream(root.nodes()).filter(it -> !needed.contains(it)).toList());
      Root next =
          Node.cellsOf(needed) > graph.mostCells()
              ? orSpare(newestOverItsShare(standing), standing, spare)
              : Collections.max(
                  roots, Comparator.comparingLong(ownCells).thenComparingLong(Root::rank));
      suspend(next, Unknown.TOO_MANY_SERIES, nowUs + RETRY_US, false);
      if (spare.contains(next)) {
        spareSuspensions++;
      } else {
        next.metrics().forEach(metric -> suspensions.merge(metric, 1, Integer::sum));
      }
      cells = Node.cellsOf(graph.nodes());
    }
  }

  /** Returns the newest spare expression of the same token instead, if those can make the room. */
  private Root orSpare(Root chosen, List<Root> standing, Set<Root> spare) {
    Predicate<Root> mayGo =
        root -> spare.contains(root) && root.demand().token == chosen.demand().token;
    return Node.cellsOf(nodesOf(standing.stream().filter(mayGo.negate()))) > graph.mostCells()
        ? chosen
        : standing.stream()
            .filter(root -> mayGo.test(root) && cellsOf(root) > 0)
            .reduce((older, newer) -> newer)
            .orElse(chosen);
  }

  private static Set<Node> nodesOf(Stream<Root> some) {
    Set<Node> nodes = new HashSet<>();
    some.forEach(root -> Collections.addAll(nodes, root.nodes()));
    return nodes;
  }

  /**
   * Returns the newest expression that holds more than an equal share. So one metric's explosion
   * leaves room for the small expressions, and new expressions cannot displace an older one.
   */
  private Root newestOverItsShare(List<Root> roots) {
    long sharing = roots.stream().filter(Root::hasSeries).count();
    long most = roots.stream().mapToLong(Evaluator::cellsOf).max().orElseThrow();
    long share = Math.min(most - 1, graph.mostCells() / Math.max(1, sharing));
    return roots.stream()
        .filter(root -> cellsOf(root) > share)
        .reduce((older, newer) -> newer)
        .orElseThrow();
  }

  private static long cellsOf(Root root) {
    return Node.cellsOf(List.of(root.nodes()));
  }

  private void keepRecordingsWithinMemory() {
    long bytes = 0;
    for (Feed feed : feeds()) {
      Recording recording = feed.recording();
      bytes += recording == null ? 0 : recording.weight();
    }
    if (bytes > SeriesLimits.RECORDED_BYTES) {
      // Freeing a little more than it must saves doing this at every scrape.
      Recording.fit(graph.recordings(), SeriesLimits.RECORDED_BYTES * 31 / 32);
    }
  }

  private void suspend(Root root, Unknown reason, long untilUs, boolean orUntilInput) {
    Block block =
        Arrays.stream(blocks).filter(it -> it.roots().contains(root)).findAny().orElseThrow();
    block.wake();
    root.suspend(reason, untilUs, orUntilInput);
    graph.keepOnly(roots);
    graph.offerLoans(block);
  }

  /** Only a scrape leaves a backlog, since any other change may give its expressions a result. */
  private void adoptRequest(boolean isAtScrape) {
    Request request = requested;
    if (request == adopted && (isAtScrape || backlog.isEmpty())) {
      return;
    }
    boolean hasUnusedNodes = adopted == null;
    adopted = request;
    long number = ++requests;
    List<Root> added = backlog.takeAll();
    int earlier = roots.size() + added.size();
    int kept = 0;
    for (Demand demand : request.demands) {
      if (demand.lastRequest == number - 1 && !hasUnusedNodes) {
        kept++;
      } else if (demand.lastRequest != number) {
        added.add(new Root(demand, List.of(), server, ranks++));
      }
      demand.lastRequest = number;
    }
    List<Root> dropped = List.of();
    if (kept != earlier) {
      Predicate<Root> isDropped = root -> root.demand().lastRequest != number;
      dropped = roots.stream().filter(isDropped).toList();
      hasUnusedNodes |= roots.removeIf(isDropped);
      added.removeIf(isDropped);
    }
    Consumer<Root> mark = root -> root.setQuestion(request.questions.contains(root.demand()));
    roots.forEach(mark);
    added.forEach(mark);
    setUp(isAtScrape ? backlog.keepPatient(added, blocks, graph) : added, dropped);
    if (hasUnusedNodes) {
      graph.keepOnly(roots);
    }
    offerLoans();
  }

  /** The backlog overlaps no block, so this wakes none whose program has taken the scrape. */
  private void workOffBacklog() {
    List<Root> due = backlog.takeOverdue(graph);
    if (due.isEmpty() && Arrays.stream(blocks).noneMatch(Block::isAwake)) {
      due = backlog.takeNext();
    }
    backlog.logResults();
    if (!due.isEmpty()) {
      setUp(due, List.of());
      offerLoans();
    }
  }

  private void setUp(List<Root> added, List<Root> dropped) {
    added.sort(OLDEST_FIRST);
    added.forEach(root -> root.setUp(graph));
    roots.addAll(added);
    roots.sort(OLDEST_FIRST);
    blocks = Block.divide(blocks, added, dropped);
  }

  private void offerLoans() {
    for (Block block : blocks) {
      if (block.isAwake()) {
        graph.offerLoans(block);
      }
    }
  }

  private void wakeAll() {
    Arrays.stream(blocks).forEach(Block::wake);
  }

  private void dropBlocks() {
    wakeAll();
    blocks = new Block[0];
  }
}
