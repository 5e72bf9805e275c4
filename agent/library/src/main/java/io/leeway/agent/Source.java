package io.leeway.agent;

import io.leeway.agent.Filter.Held;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.datagram.BudgetShare;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.ExpressionPiece;
import io.leeway.protocol.datagram.FailingInputs;
import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.KinshipReply;
import io.leeway.protocol.datagram.ListedSeries;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.MovePause;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.ProfilePart;
import io.leeway.protocol.datagram.ProfileRequest;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.ReplayRequest;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.datagram.SenderCensus;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.datagram.StreakRequest;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ClockSync;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.StateMachine;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Versions;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of one source. It says hello until a relay tells it the time, and from then on sends
 * one report a beat, another whenever it is asked, and a move when a gauge leaves its filter.
 *
 * <p>Reports are not acknowledged, since that would double the traffic. The relay asks again for
 * one that is overdue, and the source reports to whichever relay last spoke to it.
 */
public final class Source implements StateMachine {

  /** After this many unanswered requests for the time, the other relays are tried too. */
  private static final int UNANSWERED_BEATS_LIMIT = 3;

  private static final long NEVER = Long.MAX_VALUE;

  private final SourceConfig config;
  private final Clock clock;
  private final RandomGenerator random;
  private final DatagramPort port;
  private final ClockSync time;
  private final LagCover cover = new LagCover();
  private final List<Filter> filters = new ArrayList<>();
  private final SeriesStore series;
  private final ExpressionReporter expressions;
  private final GaugeSeries gaugeSeries;
  private final PastReports pastReports;
  private final ProfileAnnouncer announcer;
  private final Set<String> failingInputs = new ConcurrentSkipListSet<>();
  private long budgetsDueAtUs = Long.MIN_VALUE;
  private long failingInputsDueAtUs = Long.MIN_VALUE;

  private final long lookAheadUs;

  private final Runnable wakeUp;

  private long incarnation;

  /** The incarnation that this process has stopped for the present one, or 0. */
  private long earlierIncarnation;

  /** Whether this run, or the one that it follows, has said hello as one without inputs. */
  private boolean deniedInputs;

  private boolean hasSaidHello;

  /** Whether this run follows one that had other labels. */
  private final boolean isRelabelled;

  /** Whether some expressions have been ordered that must not wait for an input's next reading. */
  private boolean hasUrgentExpressions;

  private boolean asksOfUnreadInputs;

  private InetSocketAddress relay;
  private Timetable timetable = Timetable.DEFAULT;
  private long offsetUs;

  /** The latest that the next report may follow its beat, so that the lease does not run out. */
  private long latestOffsetUs = Long.MAX_VALUE;

  private long orderId;

  /** When it sent the latest message that an order has answered. Earlier answers are outdated. */
  private long answeredAtUs = Long.MIN_VALUE;

  private long nextBeatUs = NEVER;
  private long lastBeatUs = Long.MIN_VALUE;
  private long lastBeatPassedAtUs;
  private long draftedForUs = NEVER;
  private long askedForUs = NEVER;
  private long requestQueuedUs;
  private long reportedForUs = NEVER;
  private long reportedAtUs;
  private long reportedBeatAtUs = Long.MIN_VALUE;
  private long reportsSent;
  private long nextHelloAtUs;
  private long helloRetryUs = ClockTimes.SHORTEST_HELLO_RETRY_US;
  private long timeCheckAtUs;
  private long usualUncertaintyUs;
  private int unansweredBeats;

  private boolean twinned;
  private long leftAtUs = NEVER;
  private boolean wasEnrolled;
  private volatile boolean leaving;
  private volatile boolean retired;
  private volatile boolean enrolled;
  private volatile boolean ready;
  private volatile boolean answered;
  private volatile List<InetSocketAddress> relays;
  private volatile BeatPhase beatPhase = BeatPhase.UNKNOWN;

  /**
   * Creates a source. It sends nothing until it is polled.
   *
   * @param wakeUp called, on any thread, when the source wants to be polled at once
   */
  public Source(
      SourceConfig config,
      Clock clock,
      RandomGenerator random,
      DatagramPort port,
      Runnable wakeUp) {
    this(config, clock, random, port, wakeUp, null);
  }

  /**
   * Creates a source that takes over the gauges, feeds, expressions and windows of one that has
   * stopped. The two must have the same id.
   */
  public Source(
      SourceConfig config,
      Clock clock,
      RandomGenerator random,
      DatagramPort port,
      Runnable wakeUp,
      @Nullable Source predecessor) {
    this.config = config;
    this.announcer = new ProfileAnnouncer(config.id());
    this.clock = clock;
    this.random = random;
    this.port = port;
    this.wakeUp = wakeUp;
    this.pastReports = new PastReports(config.gauges());
    this.time = new ClockSync(clock, config.clockError());
    this.series =
        predecessor == null
            ? new SeriesStore(clock, config.id(), config.labels())
            : predecessor.series;
    this.isRelabelled = predecessor != null && !config.labels().equals(predecessor.config.labels());
    series.relabel(config.labels());
    series.whenInputsChange(wakeUp);
    this.incarnation = random.nextLong();
    this.offsetUs = random.nextLong(ReportTimes.SPREAD_US);
    this.lookAheadUs =
        ClockTimes.LOOK_AHEAD_US + Math.floorMod(incarnation, 2 * ClockTimes.LOOK_AHEAD_US);
    this.relays = config.relays();
    this.relay = relays.get(0);
    this.nextHelloAtUs = clock.monotonicUs();
    AlarmBudget alarms = new AlarmBudget(config.gauges().size(), clock.monotonicUs());
    for (int i = 0; i < config.gauges().size(); i++) {
      String name = config.gauges().get(i);
      History history =
          predecessor != null && predecessor.config.gauges().contains(name)
              ? predecessor.gauge(name).history()
              : new History(clock, config.historySlots());
      Gauge gauge = new Gauge(history, wakeUp);
      filters.add(new Filter(gauge, config.maxAgeUs(), alarms.of(i), clock.monotonicUs()));
    }
    List<Gauge> gauges = filters.stream().map(Filter::gauge).toList();
    this.gaugeSeries =
        new GaugeSeries(
            config, gauges, series, predecessor == null ? null : predecessor.gaugeSeries);
    this.expressions = new ExpressionReporter(series, gaugeSeries);
    if (predecessor != null) {
      expressions.takeOver(predecessor.expressions);
      earlierIncarnation = predecessor.incarnation;
      enrolled =
          predecessor.isReady()
              && !isRelabelled
              && Set.copyOf(config.gauges()).equals(Set.copyOf(predecessor.config.gauges()))
              && config.limits().equals(predecessor.config.limits());
      deniedInputs = predecessor.deniedInputs;
      ready = enrolled;
    }
  }

  String id() {
    return config.id();
  }

  /** May be called on any thread. */
  public Gauge gauge(String name) {
    int index = config.gauges().indexOf(name);
    if (index < 0) {
      throw new IllegalArgumentException(
          "no gauge is named " + name + ": this source has " + config.gauges());
    }
    return filters.get(index).gauge();
  }

  /** Where inputs publish labelled series, on any thread. */
  public SeriesStore series() {
    return series;
  }

  /** Returns whether the relay last said that this run counts. Any thread may ask. */
  public boolean isEnrolled() {
    return enrolled;
  }

  /**
   * Returns whether the catalog's record names this run, and it has not said goodbye. Any thread
   * may ask.
   */
  public boolean isReady() {
    return ready && !leaving;
  }

  /** Whether it is enrolled, and its latest requests for the time were answered. Any thread. */
  boolean isConnected() {
    return enrolled && answered;
  }

  /**
   * Gives the relays' present addresses, to which later hellos go. One whose name was not found
   * keeps its last address. Any thread.
   */
  void useRelays(List<InetSocketAddress> addresses) {
    List<InetSocketAddress> next = new ArrayList<>(addresses);
    List<InetSocketAddress> last = relays;
    for (int index = 0; index < Math.min(next.size(), last.size()); index++) {
      if (next.get(index).isUnresolved()) {
        next.set(index, last.get(index));
      }
    }
    relays = List.copyOf(next);
  }

  /** Where the beats fall, as of the last one. Any thread may ask. */
  BeatPhase beatPhase() {
    return beatPhase;
  }

  /** Asks to be retired; the source counts, and reports, until it is not enrolled. Any thread. */
  public void leave() {
    leaving = true;
    wakeUp.run();
  }

  /**
   * Whether a relay that knew of its leaving has said that it is no longer enrolled. Until it has
   * been enrolled, that may yet happen. Any thread may ask.
   */
  public boolean isRetired() {
    return retired;
  }

  /** So many sources share its thread, and the memory for their past reports. */
  public void shareMemoryAmong(int sources) {
    pastReports.shareRoomAmong(sources);
  }

  /** Discards what a call that threw may have left half changed. */
  void recover() {
    orderId = 0;
    expressions.recover();
  }

  public void onDatagram(InetSocketAddress from, Datagram datagram) {
    onDatagram(from, datagram, 0);
  }

  /** Takes a datagram that may have waited for so long behind others. */
  void onDatagram(InetSocketAddress from, Datagram datagram, long queuedUs) {
    if (datagram instanceof ReportRequest request) {
      requestQueuedUs = queuedUs;
      onReportRequest(from, request);
    } else if (datagram instanceof Order order
        && order.incarnation() == incarnation
        && order.echo().askedAtUs() >= answeredAtUs) {
      // Any other relay is replying to a greeting, and may not know that it has been replaced.
      reportedBeatAtUs = from.equals(relay) ? reportedBeatAtUs : Long.MIN_VALUE;
      relay = from;
      obey(order);
    } else if (datagram instanceof ExpressionOrder order && order.incarnation() == incarnation) {
      expressions.obey(order);
      onExpressionsOrdered();
    } else if (datagram instanceof ExpressionPiece piece && piece.incarnation() == incarnation) {
      expressions.obey(piece);
      onExpressionsOrdered();
    } else if (datagram instanceof StreakRequest request) {
      port.send(from, expressions.replyTo(request, incarnation));
    } else if (datagram instanceof ReplayRequest request) {
      onReplayRequest(from, request);
    } else if (datagram instanceof ProfileRequest request) {
      sendIfAny(announcer.onRequest(from, request));
    } else if (datagram instanceof KinshipReply reply) {
      series.kinships().onReply(reply, clock.monotonicUs());
    } else if (datagram instanceof MovePause) {
      filters.forEach(Filter::pause);
    } else if (datagram instanceof StandbyReply && from.equals(relay)) {
      sendHello(relays);
    } else if (datagram instanceof StandbyReply) {
      port.send(from, datagram);
    }
  }

  /**
   * A relabelled server is asked for more expressions just before it counts in its new queries. If
   * only its old ones had values at that beat, it would count in one side of a ratio and be missing
   * from the other, which no tolerance covers.
   */
  private void onExpressionsOrdered() {
    hasUrgentExpressions |= isRelabelled && !ready;
    asksOfUnreadInputs = true;
  }

  /** Any thread may call. */
  void noteInput(String name, boolean isFailing) {
    if (isFailing) {
      failingInputs.add(name);
    } else {
      failingInputs.remove(name);
    }
  }

  @Override
  public long poll() {
    if (deniedInputs && series.hasInputs()) {
      // A run never changes what it has said of itself, so another takes its place.
      earlierIncarnation = hasSaidHello ? incarnation : earlierIncarnation;
      incarnation = random.nextLong();
      deniedInputs = false;
      enrolled = false;
      ready = false;
      expressions.onNewReader();
      sendHello(relays);
    }
    if (leaving && leftAtUs == NEVER) {
      leftAtUs = clock.monotonicUs();
    }
    TimeFix now = time.read();
    if (now == null) {
      return pollHello();
    }
    long reportAtUs = Math.min(pollBeat(now), pollReportRequest(now));
    nameFailingInputs(now.monotonicUs());
    tellOfBudgets(now.monotonicUs());
    if (asksOfUnreadInputs) {
      asksOfUnreadInputs = false;
      series.kinships().requests(id(), now.monotonicUs()).forEach(it -> port.send(relay, it));
    }
    if (series.hasOtherNames()) {
      sendIfAny(announcer.onChange(series.profile()));
    }
    long sampleAtUs = gaugeSeries.poll(now.monotonicUs(), beatPhase);
    long evaluateAtUs = Math.min(sampleAtUs, pollUrgentExpressions(now.monotonicUs()));
    long workAtUs = Math.min(Math.min(reportAtUs, evaluateAtUs), pollFilters(now));
    return Math.min(workAtUs, time.nextReadAtUs());
  }

  private long pollUrgentExpressions(long nowUs) {
    hasUrgentExpressions = hasUrgentExpressions && !series.tryToEvaluateAdded();
    return hasUrgentExpressions ? nowUs + GaugeSeries.RETRY_US : NEVER;
  }

  private void onReplayRequest(InetSocketAddress from, ReplayRequest request) {
    SenderCensus.Scope scope = SenderCensus.Scope.of(request);
    Datagram reply;
    if (scope != null) {
      TimeFix now = time.read();
      reply = now == null ? null : expressions.replyOfCensus(request, scope, now, incarnation);
    } else if (ListedSeries.areAskedBy(request)) {
      reply = expressions.replyOfSeries(request, incarnation);
    } else if (ForgottenValues.areAskedBy(request)) {
      TimeFix now = time.read();
      reply = now == null ? null : expressions.replyOfSenders(request, now, incarnation);
    } else {
      reply = pastReports.replyTo(request, incarnation);
    }
    if (reply != null) {
      port.send(from, reply);
    }
  }

  private void onReportRequest(InetSocketAddress from, ReportRequest request) {
    if (request.introduce() || !from.equals(relay)) {
      reportedForUs = NEVER;
    }
    relay = from;
    if (request.instantUs() != nextBeatUs) {
      askedForUs = request.instantUs();
    }
    if (request.introduce()) {
      expressions.onNewReader();
      announcer.onNewReader();
      port.send(relay, hello());
    }
  }

  private void obey(Order order) {
    if (order.echo().askedAtUs() <= clock.monotonicUs()) {
      answeredAtUs = order.echo().askedAtUs();
    }
    time.onEchoOfRelay(order.echo());
    if (order.echo().askedAtUs() == reportedAtUs) {
      cover.onEcho(order.echo());
    }
    // A request that follows may be for the same report, dated anew.
    reportedForUs = NEVER;
    TimeFix now = time.read();
    if (now != null) {
      if (expressions.onTime(now, order.steps())) {
        pastReports.clear();
      }
      // Spread out, so that sources which started together do not all ask together.
      long delayUs =
          random.nextLong(ClockTimes.TIME_CHECK_US / 2, ClockTimes.TIME_CHECK_US * 3 / 2);
      long uncertaintyUs = now.time().widthUs();
      usualUncertaintyUs =
          Math.min(
              uncertaintyUs, usualUncertaintyUs * 5 / 4 + ClockTimes.USUAL_UNCERTAINTY_STEP_US);
      timeCheckAtUs =
          now.monotonicUs()
              + delayUs
                  * ClockTimes.LARGE_UNCERTAINTY_US
                  / Math.max(ClockTimes.LARGE_UNCERTAINTY_US, uncertaintyUs);
      helloRetryUs = ClockTimes.SHORTEST_HELLO_RETRY_US;
      nextHelloAtUs = now.monotonicUs();
      unansweredBeats = 0;
    }
    timetable = order.timetable();
    twinned = order.twinned();
    enrolled = order.enrolled();
    // Between beats a relay may already hold the next roster, which no answer goes by yet.
    ready = enrolled && (ready || order.echo().askedAtUs() == reportedBeatAtUs);
    if (order.isToNewSource() && !wasEnrolled && !leaving) {
      expressions.onNewId();
    } else if (order.isToOldSource()) {
      expressions.onOldId();
    }
    wasEnrolled |= enrolled;
    retired = wasEnrolled && !enrolled && order.echo().askedAtUs() >= leftAtUs;
    answered = true;
    offsetUs = order.offsetUs();
    if (order.id() != orderId && order.rules().size() == filters.size()) {
      for (int i = 0; i < filters.size(); i++) {
        filters.get(i).obey(order.rules().get(i));
      }
    }
    orderId = order.id();
  }

  private long pollHello() {
    long nowUs = clock.monotonicUs();
    if (nowUs >= nextHelloAtUs) {
      // After a step of the clock the relay in use is known, so only that one is asked.
      boolean relayKnown =
          lastBeatUs != Long.MIN_VALUE && helloRetryUs == ClockTimes.SHORTEST_HELLO_RETRY_US;
      sendHello(relayKnown ? List.of(relay) : relays);
      nextHelloAtUs = nowUs + random.nextLong(helloRetryUs, helloRetryUs * 3 / 2);
      helloRetryUs = Math.min(2 * helloRetryUs, ClockTimes.LONGEST_HELLO_RETRY_US);
    }
    return nextHelloAtUs;
  }

  private long pollBeat(TimeFix now) {
    long earliestUs = now.time().earliestUs();
    if (nextBeatUs > timetable.beatAfter(now.time().latestUs()) || !timetable.isBeat(nextBeatUs)) {
      nextBeatUs = timetable.beatAfter(earliestUs);
    }
    if (now.monotonicUs() >= reportDueAtUs(now)) {
      lastBeatUs = timetable.beatAtOrBefore(earliestUs);
      nextBeatUs = timetable.beatAfter(lastBeatUs);
      lastBeatPassedAtUs = Math.min(now.monotonicAfter(lastBeatUs), now.monotonicUs());
      beatPhase =
          new BeatPhase(timetable, now.monotonicBefore(lastBeatUs), now.monotonicAfter(lastBeatUs));
      ready = enrolled;
      latestOffsetUs = enrolled ? nextOffsetUs() + ReportTimes.SLOT_STEP_US : Long.MAX_VALUE;
      cover.onBeat();
      asksOfUnreadInputs = true;
      recentreFilters(now);
      boolean wantsTime = wantsTime(now);
      report(now, lastBeatUs, wantsTime, /* isNewBeat= */ true);
      sendIfAny(series.hasInputs() ? announcer.onBeat(series.profile(), incarnation, relay) : null);
      if (earliestUs - lastBeatUs < AnswerTimes.LOCAL_DUE_US) {
        reportedBeatAtUs = reportedAtUs;
      }
      if (wantsTime && ++unansweredBeats > (twinned ? 1 : UNANSWERED_BEATS_LIMIT)) {
        answered = false;
        sendHello(relays);
      } else if (leaving || !enrolled) {
        // A standby that takes over must know of this run, or of its goodbye.
        sendHello(relays.stream().filter(other -> !other.equals(relay)).toList());
      }
    }
    long lookAtUs = now.monotonicBefore(nextBeatUs) - lookAheadUs;
    if (now.monotonicUs() < lookAtUs) {
      return lookAtUs;
    }
    draftReport(now);
    return reportDueAtUs(now);
  }

  /** Every source reports just after the beat, so each does what it can before then. */
  private void draftReport(TimeFix now) {
    long coveredFromUs = now.monotonicBefore(nextBeatUs) - ClockTimes.UNSEEN_LAG_US;
    if (draftedForUs != nextBeatUs && now.monotonicUs() < coveredFromUs) {
      draftedForUs = nextBeatUs;
      // The time may have become a little less certain by the report.
      long untilUs = now.monotonicAfter(nextBeatUs) + ClockTimes.TOLERABLE_DRIFT_US;
      expressions.draft(now.monotonicUs() + 1, untilUs);
    }
  }

  /** Clock uncertainty already delays a report, so it is subtracted from the source's offset. */
  private long reportDueAtUs(TimeFix now) {
    return now.monotonicAfter(nextBeatUs + Math.max(0, nextOffsetUs() - now.time().widthUs()));
  }

  private long nextOffsetUs() {
    return Math.min(offsetUs, latestOffsetUs);
  }

  private long pollReportRequest(TimeFix now) {
    // Asked before it knew the time, for what turns out to be the next beat.
    if (askedForUs == nextBeatUs) {
      askedForUs = NEVER;
    }
    if (askedForUs == NEVER) {
      return NEVER;
    }
    long dueAtUs = now.monotonicAfter(askedForUs);
    if (now.monotonicUs() < dueAtUs) {
      return dueAtUs;
    }
    boolean isOvertaken =
        askedForUs < lastBeatUs && now.monotonicUs() - dueAtUs > ReportTimes.STALE_REQUEST_US;
    boolean isUnderWay =
        askedForUs == reportedForUs
            && now.monotonicUs() - requestQueuedUs - reportedAtUs <= ReportTimes.SITE_ROUND_TRIP_US;
    if (!isOvertaken && !isUnderWay) {
      report(now, askedForUs, /* wantsTime= */ false, /* isNewBeat= */ false);
    }
    askedForUs = NEVER;
    return NEVER;
  }

  private boolean wantsTime(TimeFix now) {
    return leaving
        || !enrolled
        || twinned
        || time.wasLatestEchoSlow()
        || now.monotonicUs() >= timeCheckAtUs
        || now.time().widthUs() > usualUncertaintyUs + ClockTimes.TOLERABLE_DRIFT_US;
  }

  private void report(TimeFix now, long instantUs, boolean wantsTime, boolean isNewBeat) {
    TimeFix then = time.forInstant(instantUs, now);
    boolean isRedated = time.isConfirmedSince(instantUs, now);
    long coverUs = isRedated ? ClockTimes.UNSEEN_LAG_US : cover.lengthUs();
    long beforeUs = time.beforeInstantUs(instantUs, now);
    long fromUs = beforeUs - coverUs;
    // If the host has slept or stood still since the instant, that was at a later reading than it
    // now seems.
    long untilUs =
        Math.max(Math.min(then.monotonicAfter(instantUs), now.monotonicUs()), time.knownSinceUs());
    if (instantUs == lastBeatUs) {
      untilUs = Math.max(untilUs, lastBeatPassedAtUs);
    }
    // A clock that was corrected since the previous beat may have stood still meanwhile.
    long previousInstantUs = instantUs - timetable.beatUs();
    long previousBeatUs =
        Math.max(
            time.forInstant(previousInstantUs, now).monotonicAfter(previousInstantUs),
            time.knownSinceUs());
    long spikesSinceUs = instantUs == lastBeatUs ? previousBeatUs : NEVER;
    List<Reading> readings = new ArrayList<>(filters.size());
    long steadyUs = timetable.beatUs();
    boolean isNearAStep = false;
    boolean areGaugesCurrent = series.slips().sparesValue(config.maxAgeUs(), fromUs);
    for (Filter filter : filters) {
      readings.add(
          areGaugesCurrent ? filter.read(fromUs, untilUs, spikesSinceUs) : Reading.UNKNOWN);
      steadyUs = Math.min(steadyUs, filter.gauge().history().steadyUs(fromUs));
      isNearAStep |=
          filter
              .gauge()
              .history()
              .hasStepBetween(fromUs - ClockTimes.NEAR_STEP_US, untilUs + ClockTimes.NEAR_STEP_US);
    }
    long seriesCoverUs = expressions.coverUs(beforeUs, coverUs);
    long seriesFromUs = beforeUs - seriesCoverUs;
    boolean isCutShort = seriesCoverUs < ClockTimes.UNSEEN_LAG_US;
    EncodedReadings ofSeries =
        isNewBeat && !isCutShort
            ? expressions.readBeat(seriesFromUs, untilUs, instantUs, timetable)
            : expressions.read(seriesFromUs, untilUs);
    long coveredUs = Math.min(coverUs + steadyUs, ofSeries == null ? NEVER : seriesCoverUs);
    boolean gainsByTime =
        isNearAStep
            && !time.believesWall()
            && now.time().widthUs() < ClockTimes.LARGE_UNCERTAINTY_US;
    reportedForUs = instantUs;
    reportedAtUs = clock.monotonicUs();
    Dating dating = time.date(instantUs, now).covering(coveredUs);
    cover.onReport(dating);
    Report report =
        new Report(
            id(),
            incarnation,
            reportedAtUs,
            instantUs,
            orderId,
            wantsTime || gainsByTime,
            leaving,
            readings,
            ofSeries,
            dating,
            expressions.questionIds(),
            expressions.charges());
    Fragment.split(report, reportsSent++).forEach(piece -> port.send(relay, piece));
    pastReports.note(report, isNewBeat && !isCutShort);
    if (isNewBeat && isCutShort) {
      // No relay checks the cover of what is remembered. To a relay, this is a lost report.
      long wholeFromUs = beforeUs - ClockTimes.UNSEEN_LAG_US;
      pastReports.note(
          report.withExpressions(expressions.readBeat(wholeFromUs, untilUs, instantUs, timetable)),
          /* isNewBeat= */ true);
    }
    expressions.onReportSent();
  }

  /** The filters are polled first, so that a spike which has just happened is in this report. */
  private void recentreFilters(TimeFix now) {
    pollFilters(now);
    long fromUs = time.beforeInstantUs(lastBeatUs, now) - cover.lengthUs();
    long untilUs = now.monotonicAfter(lastBeatUs);
    filters.forEach(filter -> filter.onBeat(fromUs, untilUs, now.monotonicUs()));
  }

  private long pollFilters(TimeFix now) {
    long nextUs = NEVER;
    for (int i = 0; i < filters.size(); i++) {
      int gauge = i;
      Filter.Sender sender = (held, isAlarm) -> sendMove(gauge, held, isAlarm, now);
      nextUs = Math.min(nextUs, filters.get(gauge).poll(now.monotonicUs(), sender));
    }
    return nextUs;
  }

  /**
   * A value is dropped if it cannot be dated: the host has slept since, or its clock is doubted.
   */
  private void sendMove(int gauge, Held held, boolean isAlarm, TimeFix now) {
    if (held.fromUs() >= time.awakeSinceUs() && !time.isDoubted()) {
      TimeInterval when =
          new TimeInterval(now.at(held.fromUs()).earliestUs(), now.at(held.untilUs()).latestUs());
      port.send(relay, new Move(id(), incarnation, gauge, held.value(), when, isAlarm));
    }
  }

  private void sendHello(List<InetSocketAddress> addresses) {
    addresses.forEach(address -> port.send(address, hello()));
  }

  private void sendIfAny(@Nullable ProfilePart part) {
    if (part != null) {
      port.send(relay, part);
    }
  }

  private void tellOfBudgets(long nowUs) {
    if (nowUs >= budgetsDueAtUs) {
      budgetsDueAtUs = nowUs + LivenessTimes.BUDGET_SHARES_US;
      expressions.measure(budget -> (used, limit) -> tellIfNotable(budget, used, limit));
    }
  }

  /** An agent that uses under a quarter of a budget says nothing of it, so most send nothing. */
  private void tellIfNotable(BudgetShare.Budget budget, long used, long limit) {
    if (4 * used >= limit) {
      int most = (int) Math.min(limit, Integer.MAX_VALUE);
      port.send(relay, new BudgetShare(id(), budget, (int) Math.min(used, most), most));
    }
  }

  private void nameFailingInputs(long nowUs) {
    if (!failingInputs.isEmpty() && nowUs >= failingInputsDueAtUs) {
      failingInputsDueAtUs = nowUs + LivenessTimes.FAILING_INPUTS_US;
      port.send(relay, new FailingInputs(id(), List.copyOf(failingInputs)));
    }
  }

  private Hello hello() {
    hasSaidHello = true;
    deniedInputs |= !series.hasInputs();
    return new Hello(
        id(),
        incarnation,
        clock.monotonicUs(),
        leaving,
        config.labels(),
        config.gauges(),
        config.limits(),
        Versions.CURRENT,
        !deniedInputs,
        earlierIncarnation,
        twinned);
  }
}
