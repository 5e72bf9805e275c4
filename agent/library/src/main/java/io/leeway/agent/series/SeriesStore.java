package io.leeway.agent.series;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.graph.Demand;
import io.leeway.agent.series.graph.Evaluator;
import io.leeway.agent.series.graph.ExpressionReader;
import io.leeway.agent.series.graph.GaugeValues;
import io.leeway.agent.series.graph.LimitMeter;
import io.leeway.agent.series.graph.Operands;
import io.leeway.agent.series.graph.PassedLimit;
import io.leeway.agent.series.graph.ResultLog;
import io.leeway.agent.series.graph.SlippedReader;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the cluster's expressions over one server's series. Inputs publish through feeds, on
 * any threads, and do all the work. One thread sets the expressions and reads their values, and it
 * never waits for an evaluation.
 */
public final class SeriesStore {
  private final Clock clock;
  private volatile Labels server;
  private final Evaluator evaluator;
  private boolean lacksRecordOfSenders;
  private final WorkBudget readingBudget;
  private final InputNotes notes = new InputNotes();
  private final InputNotes lastingNotes = new InputNotes();
  private final ProfileBuilder profiles = new ProfileBuilder();
  private final ClockSlips slips = new ClockSlips();

  /** The keys are the very objects that were last set. */
  private IdentityHashMap<ServerExpression, Demand> demands = new IdentityHashMap<>(0);

  private volatile boolean hasInputs;
  private volatile boolean hasOtherNames;
  private volatile boolean recordsGauges;
  private volatile long gaugeIntervalUs = Long.MAX_VALUE;
  private volatile Runnable inputListener = () -> {};

  /** The server's labels, and its id as {@code instance}, are labels of every series. */
  public SeriesStore(Clock clock, String id, Map<String, String> serverLabels) {
    this.clock = clock;
    this.server = Labels.of(serverLabels).with("instance", id);
    this.evaluator = new Evaluator(clock, slips, server);
    this.readingBudget = new WorkBudget(clock.monotonicUs());
  }

  /** Any thread may call. The metrics that the input may have are unknown until it publishes. */
  public Feed addFeed(FeedConfig config) {
    hasInputs = true;
    inputListener.run();
    Feed feed = new Feed(evaluator, config, false);
    feed.whenNamesChange(
        () -> {
          hasOtherNames = true;
          inputListener.run();
        });
    return add(feed);
  }

  /**
   * The feed of the declared gauges. A gauge is hidden if another feed has a metric of its name.
   */
  public Feed addFeedOfGauges(FeedConfig config) {
    return add(new Feed(evaluator, config, true));
  }

  /** Replaces the server's labels on every series, and keeps their windows. */
  public void relabel(Map<String, String> serverLabels) {
    Labels next = Labels.of(serverLabels).with("instance", server.get("instance"));
    if (!next.equals(server)) {
      server = next;
      evaluator.relabel(next);
    }
  }

  /** Returns the metrics that the server's inputs have or have had. It never waits. */
  public Set<String> metrics() {
    Set<String> metrics = new HashSet<>();
    evaluator.feeds().forEach(feed -> metrics.addAll(feed.metrics()));
    return metrics;
  }

  /** Returns whether an input has gained or lost a metric since the last {@link #profile}. */
  public boolean hasOtherNames() {
    return hasOtherNames;
  }

  /** Returns the metrics that each job had when it was last read. It never waits. */
  public Profile profile() {
    hasOtherNames = false;
    return profiles.of(evaluator.feeds(), server);
  }

  /**
   * Returns the series that a metric had when it was last read, with their inputs' and the server's
   * labels. There are none while it is unknown, or has no room to be recorded. It never waits.
   */
  public Stream<Labels> seriesOf(String metric) {
    return evaluator.feeds().stream()
        .flatMap(
            feed -> {
              Recording recording = feed.recording();
              Labels origin = feed.config().labels().from(server).inOneArray();
              List<Labels> own = recording == null ? List.of() : recording.seriesOf(metric);
              return feed.mayHave(metric)
                  ? own.stream().map(labels -> labels.withNormalNumbers().from(origin))
                  : Stream.empty();
            });
  }

  /** Returns an expression for each limit that some are over. Any thread may call. */
  public Map<PassedLimit, ServerExpression> passedLimits() {
    return evaluator.passedLimits();
  }

  /** Shows how full the windows and the fullest input are. It never waits, and may skip one. */
  public void measure(LimitMeter windows, LimitMeter series) {
    evaluator.measureCells(windows);
    series.accept(evaluator.mostSeriesNeeded(), SeriesLimits.SERIES_PER_INPUT);
  }

  /** Lets windows take about so many bytes, if that is more than their usual limit. */
  public void allowWindows(long bytes) {
    evaluator.allowCells(Math.max(SeriesLimits.CELLS, bytes / Double.BYTES));
  }

  public InputNotes notes() {
    return notes;
  }

  /** Returns the notes that hold at any age, and so are kept apart from a checkpoint. */
  public InputNotes lastingNotes() {
    return lastingNotes;
  }

  public BootTimes bootTimes() {
    return evaluator.bootTimes();
  }

  public Kinships kinships() {
    return evaluator.kinships();
  }

  public KnownSenders knownSenders() {
    return evaluator.knownSenders();
  }

  /**
   * Returns what the silent senders that were forgotten since a monotonic time would add to an
   * expression that is set. It never waits, and returns null if it cannot tell at this moment.
   */
  public @Nullable ForgottenValues readForgotten(ServerExpression expression, long sinceUs) {
    return evaluator.readForgotten(new Demand(expression, clock), sinceUs);
  }

  /**
   * Returns how the senders of an expression that is set have changed since a monotonic time. It
   * never waits, and returns null if it cannot tell at this moment.
   */
  public @Nullable SenderCensus countSenders(
      ServerExpression expression, SenderCensus.Scope scope, long atUs) {
    return evaluator.countSenders(new Demand(expression, clock), scope, atUs);
  }

  /**
   * Has the senders that are silent or forgotten count for nothing, as an operator has asked. It
   * never waits, and takes effect as each input is next read.
   */
  public void dropSilentSenders() {
    evaluator.dropSilentSenders();
  }

  public ClockSlips slips() {
    return slips;
  }

  /** Makes an expression's reader allow for the slips of the clock. */
  public ExpressionReader allowingForSlips(ServerExpression expression, ExpressionReader reader) {
    return new SlippedReader(expression, reader, slips, this::maxAgeUsOf);
  }

  /**
   * Returns all that a later run needs to go on with the windows, of which the first part says what
   * the others are. No feed may publish afterwards, and no part may be changed.
   */
  public List<byte[]> save() {
    WireWriter index = new WireWriter();
    List<byte[]> parts = new ArrayList<>();
    evaluator.save(index, parts);
    slips.write(index);
    notes.write(index);
    parts.add(0, index.toBytes());
    return parts;
  }

  /**
   * Takes what an earlier run saved as it stopped, before any feed has published. The caller
   * vouches that the parts are whole, and are of this server and of this monotonic clock.
   */
  public void restore(List<byte[]> saved) {
    WireReader rest = restore(saved, 0);
    if (rest.hasRemaining()) {
      notes.read(rest);
    }
  }

  /**
   * The same, for a run of an earlier boot that {@linkplain ClockSlips#knowsTheTime knew the time}.
   *
   * @param shiftUs about what turns its monotonic times into this one's. Any error shows as a slip
   *     when the cluster's time is next heard, which is before the first report.
   */
  public void restoreOfEarlierBoot(List<byte[]> saved, long shiftUs) {
    restore(saved, shiftUs);
  }

  /**
   * Says, before a checkpoint is restored, that its run kept no {@link #knownSenders}. Any metric
   * that it had from no page or gauge may then have had a sender.
   */
  public void noteUnrecordedSenders() {
    lacksRecordOfSenders = true;
  }

  /** Returns the index at the inputs' notes. */
  private WireReader restore(List<byte[]> saved, long shiftUs) {
    Iterator<byte[]> parts = saved.iterator();
    WireReader index = WireReader.ofTrusted(parts.next());
    List<Feed> feeds = index.list(in -> Feed.read(in, parts, evaluator, shiftUs));
    if (lacksRecordOfSenders) {
      knownSenders()
          .suspect(
              feeds.stream()
                  .filter(feed -> !feed.outlastsRestarts())
                  .flatMap(feed -> feed.metrics().stream())
                  .toList());
    }
    evaluator.restore(feeds, index, shiftUs);
    if (index.hasRemaining()) {
      slips.read(index, shiftUs);
    }
    return index;
  }

  /**
   * Returns what a later run may use if this one crashes. That is no samples, since a window that
   * went on from them would take back whatever had been reported since.
   */
  public byte[] saveNotes() {
    return notes.save();
  }

  /** Takes the notes of an earlier run that has crashed, before any feed has published. */
  public void restoreNotes(byte[] saved) {
    notes.restore(saved);
    evaluator.onEarlierCrash();
  }

  /**
   * Says that the roster lacked the server's id when this run began. Unless a checkpoint shows an
   * earlier run, no samples were lost then, and the windows that allow it may be partial.
   */
  public void onNewId() {
    evaluator.onNewId();
  }

  /** Takes {@link #onNewId} back. Each expression is unknown until a feed is next read. */
  public void onOldId() {
    evaluator.onOldId();
  }

  // This lets a new window over a gauge be filled at once. It is off by default because the agent's
  // thread must then wake once more in each second. Turn it on where the agent has a process of its
  // own, as the daemon does. See journal/agents-remember.md.
  /** Has the declared gauges sampled and recorded even while no expression names one. */
  public void recordGauges() {
    recordsGauges = true;
  }

  public boolean recordsGauges() {
    return recordsGauges;
  }

  /** Says how often the gauges get new values, so that their windows can see each. */
  public void expectGaugesEvery(Duration interval) {
    gaugeIntervalUs = MICROSECONDS.convert(interval);
  }

  public long gaugeIntervalUs() {
    return gaugeIntervalUs;
  }

  public int feedCount() {
    return evaluator.feeds().size();
  }

  /** Whether some input may have a metric of a gauge's name, and so hide it. It never waits. */
  public boolean mayHide(String gauge) {
    return evaluator.feeds().stream().anyMatch(feed -> !feed.isOfGauges() && feed.mayHave(gauge));
  }

  /** Whether an input has ever been added, so that the server may have series of any metric. */
  public boolean hasInputs() {
    return hasInputs;
  }

  /** Replaces what is called as an input is added or its metrics change. It must not wait. */
  public void whenInputsChange(Runnable listener) {
    inputListener = listener;
  }

  public boolean hasExpressions() {
    return !demands.isEmpty();
  }

  /**
   * Replaces the expressions. One that was already there keeps its history, as does any part that a
   * new one has in common with an old one.
   */
  public void setExpressions(Collection<ServerExpression> expressions) {
    setExpressions(expressions, List.of());
  }

  /**
   * Replaces the expressions.
   *
   * @param questions those of the very same objects that only one-off questions need. They get the
   *     series, memory and work that the others leave.
   */
  public void setExpressions(
      Collection<ServerExpression> expressions, Collection<ServerExpression> questions) {
    IdentityHashMap<ServerExpression, Demand> next = new IdentityHashMap<>(expressions.size());
    List<Demand> inOrder = new ArrayList<>(expressions.size());
    Map<Demand, Demand> known = new HashMap<>();
    demands.values().forEach(demand -> known.put(demand, demand));
    for (ServerExpression expression : expressions) {
      Demand demand = demands.get(expression);
      if (demand == null) {
        demand = known.computeIfAbsent(new Demand(expression, clock), first -> first);
      }
      next.put(expression, demand);
      inOrder.add(demand);
    }
    demands = next;
    evaluator.request(inOrder, demandsOf(questions));
  }

  /** Adds some expressions, in a time that hardly depends on how many there are already. */
  public void addExpressions(Collection<ServerExpression> expressions) {
    addExpressions(expressions, List.of());
  }

  /** Adds some expressions, of which some are only those of questions. */
  public void addExpressions(
      Collection<ServerExpression> expressions, Collection<ServerExpression> questions) {
    List<Demand> added = new ArrayList<>(expressions.size());
    for (ServerExpression expression : expressions) {
      added.add(demands.computeIfAbsent(expression, first -> new Demand(first, clock)));
    }
    evaluator.requestToo(added, demandsOf(questions));
  }

  /**
   * Evaluates the added expressions from the recordings, without waiting for an input's next
   * reading. It returns false, and does nothing, while another thread is evaluating.
   */
  public boolean tryToEvaluateAdded() {
    return evaluator.runIfIdle(evaluator::evaluateAdded);
  }

  /** Says which token an expression is charged to, given the very object that was set or added. */
  public void charge(ServerExpression expression, int token) {
    Demand demand = demands.get(expression);
    if (demand != null) {
      demand.chargeTo(token);
    }
  }

  /** All that the expression can have been at an instant between two monotonic times. */
  public ExpressionReading read(ServerExpression expression, long fromUs, long untilUs) {
    return readerOf(expression).between(fromUs, untilUs);
  }

  /**
   * Saves looking the expression up for each reading. It is good until the expression is dropped.
   */
  public ExpressionReader readerOf(ServerExpression expression) {
    return readerOfLog(expression, null);
  }

  /**
   * Returns one row with all the series of an expression whose reading overflowed, given the very
   * object that was set. It returns null if they are more than so many, or cannot be told apart.
   */
  public @Nullable Rows readOverflow(
      ServerExpression expression, long fromUs, long untilUs, int most) {
    Demand demand = demands.get(expression);
    return demand == null ? null : demand.log().readOverflow(fromUs, untilUs, most);
  }

  /** Returns a number that stays the same until a result is logged, or -1 while some may be. */
  public long editionOfResults() {
    return evaluator.editionOfResults();
  }

  /** Returns whether a scrape came between two recent times. It may overlook one of several. */
  public boolean wasScrapedBetween(long fromUs, long untilUs) {
    return evaluator.wasScrapedBetween(fromUs, untilUs);
  }

  /** Renews the small allowance of work that readers share, since a report waits for them. */
  public void beginReport() {
    readingBudget.beginEvaluation(true);
  }

  /** Returns a reader that takes the present values of gauges from the instant that it reads. */
  public ExpressionReader readerOf(ServerExpression expression, GaugeValues gauges) {
    return readerOfLog(expression, new Operands.Reading(gauges, clock, server, readingBudget));
  }

  private ExpressionReader readerOfLog(
      ServerExpression expression, Operands.@Nullable Reading reading) {
    Demand demand = demands.get(expression);
    if (demand == null) {
      Demand unasked = new Demand(expression, clock);
      demand = demands.values().stream().filter(unasked::equals).findAny().orElse(unasked);
    }
    return new ResultLog.Reader(demand.log(), reading);
  }

  private Set<Demand> demandsOf(Collection<ServerExpression> some) {
    return some.stream().map(demands::get).collect(Collectors.toUnmodifiableSet());
  }

  private long maxAgeUsOf(String metric) {
    return evaluator.feeds().stream()
        .filter(feed -> feed.mayHave(metric))
        .mapToLong(Feed::maxAgeUs)
        .max()
        .orElse(0);
  }

  private Feed add(Feed feed) {
    evaluator.add(feed);
    return feed;
  }
}
