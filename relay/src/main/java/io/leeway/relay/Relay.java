package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.AgentAddresses;
import io.leeway.link.Assignment;
import io.leeway.link.Frame;
import io.leeway.link.FullestAgents;
import io.leeway.link.GaugeRequest;
import io.leeway.link.KinshipTold;
import io.leeway.link.Link;
import io.leeway.link.OverheardRuns;
import io.leeway.link.Poll;
import io.leeway.link.Probe;
import io.leeway.link.RelayHeartbeat.Hearing;
import io.leeway.link.RunRecords;
import io.leeway.link.RunsAsked;
import io.leeway.link.RunsTold;
import io.leeway.link.SoughtSources;
import io.leeway.link.Twins;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.InMaintenance;
import io.leeway.link.evidence.KeptOutliers;
import io.leeway.link.evidence.PartnersIdle;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Refill;
import io.leeway.link.evidence.ReplaysAsked;
import io.leeway.link.evidence.ReplaysTold;
import io.leeway.link.evidence.SeriesAsked;
import io.leeway.link.evidence.StreakAsked;
import io.leeway.link.evidence.StreakTold;
import io.leeway.model.membership.RunId;
import io.leeway.model.membership.RunState;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.protocol.datagram.BudgetShare;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.FailingInputs;
import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.KinshipReply;
import io.leeway.protocol.datagram.KinshipRequest;
import io.leeway.protocol.datagram.MetricList;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.MovePause;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.ProfilePart;
import io.leeway.protocol.datagram.ProfileRequest;
import io.leeway.protocol.datagram.ReplayPiece;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.datagram.Streak;
import io.leeway.protocol.datagram.StreakRequest;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.join.StatedMetrics;
import io.leeway.protocol.join.Verdict;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ClockSync;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.StateMachine;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.SourceState.Incarnation;
import io.leeway.relay.estimate.TrackedSource;
import io.leeway.relay.estimate.TrackedZone;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.SourceReport;
import io.leeway.relay.evidence.ZoneBudget;
import io.leeway.relay.expression.ExpressionOrderer;
import io.leeway.relay.expression.RunningAgent;
import io.leeway.relay.membership.HeardRuns;
import io.leeway.relay.membership.RunReporter;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One of a zone's relays. While its coordinator has it active, it answers agents, collects their
 * reports and digests them. Otherwise it stands by: it keeps its links and the agents' addresses,
 * and tells any agent that reports to it to find the active relay.
 */
public final class Relay implements StateMachine, Link.Listener {
  private final String zone;
  private final Clock clock;
  private final DatagramPort port;
  private final ClockSync time;
  private final ProvableTime provable;
  private final Uplink uplink;
  private final ReplayCourier replays;
  private final KinshipCache kinships;
  private final SourceTable sourceTable = new SourceTable();
  private final TwinHandover twins = new TwinHandover(sourceTable);
  private final OutlierHandover outliers = new OutlierHandover(sourceTable);
  private final ReportCollectors collectors;
  private final ZoneBudget budget;
  private final ReportMemory memory;
  private final FailingInputLog failingInputs = new FailingInputLog();
  private final FullestAgents fullest = new FullestAgents();
  private final ProfileCollector profiles;
  private final HeardRuns runs;
  private final RunReporter runReporter;
  private final StandbyCheck standbyCheck;
  private final StallWatch stalls;
  private final TrafficCeiling ceiling;

  /** The latest one. Agents are still served by it while the link is down. */
  private @Nullable Assignment assignment;

  private @Nullable Session session;

  /** Hands the last values of the latest session on to the next. */
  private DigestChecker.@Nullable Bequest bequest;

  private final Tenure tenure = new Tenure();

  private @Nullable ExpressionOrderer expressions;
  private @Nullable TrackedZone moves;
  private boolean assignedOnThisLink;

  public Relay(
      RelayConfig config,
      Supplier<List<Expiry>> keyExpiries,
      Clock clock,
      RandomGenerator random,
      DatagramPort port,
      Link.Dialer dialer) {
    this.zone = config.zone();
    this.budget = ZoneBudget.ofHeap(config.heapBytes());
    this.clock = clock;
    this.port = port;
    this.replays = new ReplayCourier(port, this::tellReplays);
    this.time = new ClockSync(clock, config.clockError());
    this.uplink = new Uplink(config, keyExpiries, dialer, random, new UplinkListener());
    this.kinships = new KinshipCache(uplink::send, clock.monotonicUs());
    this.provable = new ProvableTime(clock, time, uplink);
    this.collectors = new ReportCollectors(clock, provable::begun, uplink::roundTripUs, port);
    this.standbyCheck = new StandbyCheck(port);
    this.ceiling = new TrafficCeiling(clock.monotonicUs());
    this.stalls = new StallWatch(clock.monotonicUs());
    this.memory = new ReportMemory(config.heapBytes(), sourceTable, collectors::readingsOf);
    this.profiles = new ProfileCollector(sourceTable, config.heapBytes());
    this.runs =
        new HeardRuns(
            sourceTable::describes,
            id -> twins.isTwinned(id, clock.monotonicUs()),
            clock.monotonicUs());
    this.runReporter = new RunReporter(runs, uplink::send);
  }

  /** Takes a datagram whose key has no salt, or that is not sealed. */
  public void onDatagram(InetSocketAddress from, Datagram datagram) {
    onDatagram(from, datagram, 0);
  }

  /** Takes a datagram, and the salt of the key that sealed it. */
  public void onDatagram(InetSocketAddress from, Datagram datagram, long salt) {
    onDatagram(from, datagram, salt, clock.monotonicUs());
  }

  /** Takes a datagram that had arrived by an earlier reading of the monotonic clock. */
  public void onDatagram(InetSocketAddress from, Datagram datagram, long salt, long arrivedAtUs) {
    SourceState sender = sourceTable.find(datagram.source());
    if (sender != null && !sender.limits().mayBeHeard(clock.monotonicUs())) {
      return;
    }
    if (datagram instanceof Hello hello
        && !runs.onHello(hello, memberOf(hello, salt), stalls.dateArrival(clock.monotonicUs()))) {
      return;
    }
    if (assignment != null && sender != null && !sender.admits(salt)) {
      // Someone has another key for this id, and the real server may be either of the two.
      sender.twins().markTwinned(clock.monotonicUs(), assignment.timetable());
      return;
    }
    if (assignment != null && sender != null && sender.position() >= 0) {
      standbyCheck.onAgentHeard(sender, clock.monotonicUs(), assignment.timetable());
    } else if (assignment != null && datagram instanceof Hello) {
      standbyCheck.onHello(clock.monotonicUs(), assignment.timetable());
    }
    if (sender != null && datagram instanceof Report report) {
      onArrival(sender, report);
    }
    TimeFix now = provable.at(arrivedAtUs);
    // A relay that has lost its owner may have been replaced by one that will not find the agent.
    boolean isStranded = !assignedOnThisLink && sender != null && sourceTable.isNews(sender);
    if (assignment != null && (!assignment.active() || isStranded) && datagram.beginsReport()) {
      port.send(from, new StandbyReply(datagram.source()));
    }
    // A relay that has just started must ask again for the reports that it has had to drop.
    if ((!isActive() && datagram instanceof Hello)
        || (assignment == null && datagram.beginsReport())) {
      keepAddress(datagram.source(), from);
    }
    if (assignment == null || !assignment.active()) {
      return;
    } else if (now == null) {
      // A report that this relay cannot date still shows that its source is not silent.
      if (sender != null && datagram.beginsReport()) {
        sender.await(clock.monotonicUs(), assignment.timetable());
      }
      return;
    }
    if (datagram instanceof Hello hello) {
      onHello(from, hello, salt, assignment, now);
    } else if (sender != null && sender.saidHelloWithOtherKey(salt)) {
      if (datagram.beginsReport()) {
        long beatUs = assignment.timetable().beatAfter(now.time().earliestUs());
        port.send(from, new ReportRequest(datagram.source(), beatUs, true));
      }
    } else if (datagram instanceof Report report) {
      onReport(from, report, salt, assignment, now);
    } else if (datagram instanceof Fragment fragment) {
      onFragment(from, fragment, salt, assignment, now);
    } else if (datagram instanceof FailingInputs failing && sender != null) {
      failingInputs.onHeard(failing, now.monotonicUs());
    } else if (datagram instanceof BudgetShare use && sender != null) {
      fullest.onHeard(use, now.monotonicUs());
    } else if (datagram instanceof ProfilePart part && sender != null) {
      // After a challenge an agent repeats only its last datagram, so this may be all of a twin.
      sender.detectDuplicate(part.incarnation(), now.monotonicUs(), assignment.timetable());
      ProfileRequest reply = sender.isCurrent(part.incarnation()) ? profiles.onPart(part) : null;
      if (reply != null) {
        port.send(from, reply);
      }
    } else if (datagram instanceof KinshipRequest request && sender != null) {
      KinshipReply reply = kinships.replyTo(request, clock.monotonicUs());
      if (reply != null) {
        port.send(from, reply);
      }
    } else if (datagram instanceof MetricList part && sender != null) {
      if (sender.incarnation() != null) {
        profiles.onPart(part, sender.incarnation().id());
      }
    } else if (datagram instanceof Streak streak && sender != null) {
      if (sender.isTrusted(streak.incarnation(), now.monotonicUs())
          && sender.limits().mayTellOfThePast(clock.monotonicUs())) {
        tell(streak);
      }
    } else if (datagram instanceof ReplayPiece piece && sender != null) {
      replays.onReply(sender, piece, clock.monotonicUs());
    } else if (datagram instanceof Move move) {
      onMove(move, assignment, now);
    }
  }

  @Override
  public void onFrame(Link link, Frame frame) {
    collectors.onCoordinatorHeard(clock.monotonicUs());
    uplink.onFrame(link, frame, clock.monotonicUs());
    if (uplink.isAssignedBy(link)) {
      tenure.onOwnerHeard(isActive(), clock.monotonicUs());
    }
  }

  @Override
  public void onClosed(Link link) {
    uplink.onClosed(link, clock.monotonicUs());
  }

  @Override
  public long poll() {
    replays.flush();
    TimeFix now = provable.read();
    long nowUs = clock.monotonicUs();
    if (stalls.mustReadFirst(nowUs)) {
      return nowUs;
    }
    long nextUs = Long.MAX_VALUE;
    if (assignment != null && !assignment.active()) {
      nextUs = standbyCheck.poll(sourceTable.roster(), nowUs, assignment.timetable(), uplink::send);
    }
    uplink.noteClock(time.believesWall());
    uplink.noteHearing(isActive() ? Hearing.AGENTS : standbyCheck.hearing(nowUs));
    nextUs = Math.min(nextUs, uplink.poll(now, nowUs));
    if (now != null && assignment != null && assignment.active()) {
      nextUs = Math.min(nextUs, collectors.poll(now, this::sendDigest));
      nextUs = Math.min(nextUs, provable.poll(nowUs));
    }
    failingInputs.poll(nowUs, uplink::send);
    fullest.tell(nowUs, uplink::send);
    if (moves != null && session != null) {
      int groups = session.checker().layout().groups();
      ceiling.advance(
          session.roster().size(), groups, session.assignment().timetable().beatUs(), nowUs);
      moves.setHeldBack(!ceiling.allowsMoves());
      nextUs = Math.min(nextUs, moves.poll(nowUs, this::sendMoves));
    }
    if (session != null) {
      nextUs = Math.min(nextUs, profiles.poll(nowUs, uplink::send));
    }
    if (assignment != null && assignedOnThisLink) {
      nextUs = Math.min(nextUs, sourceTable.poll(assignment.timetable(), nowUs, uplink::send));
    }
    if (assignment != null && assignedOnThisLink && !assignment.active()) {
      nextUs = Math.min(nextUs, outliers.poll(assignment.timetable(), nowUs, uplink::send));
    }
    if (now != null && assignedOnThisLink) {
      nextUs = Math.min(nextUs, runReporter.poll(now));
    }
    return stalls.expectPoll(Math.min(nextUs, time.nextReadAtUs()), nowUs);
  }

  /** Null unless a coordinator serves this relay, since the roster may otherwise have changed. */
  public @Nullable SourceStatus statusOf(String id) {
    TimeFix now = provable.read();
    if (now == null || !assignedOnThisLink) {
      return null;
    }
    SourceState source = sourceTable.find(id);
    boolean enrolled = source != null && source.position() >= 0;
    boolean reporting = source != null && source.isAwaited(now.monotonicUs());
    return new SourceStatus(now.time().latestUs(), isActive(), enrolled, reporting, saltOf(id));
  }

  /** Returns whether the roster has a source with just these labels. */
  public boolean isEnrolledWith(String id, Map<String, String> labels) {
    SourceState source = sourceTable.find(id);
    return assignment != null
        && source != null
        && source.position() >= 0
        && assignment.sources().get(source.position()).fingerprintOfLabels()
            == new Member(id, new TreeMap<>(labels)).fingerprintOfLabels();
  }

  /** Returns whether answers count or miss a run that has this id, and a key with this salt. */
  public boolean hasRun(String id, long salt) {
    return runs.hasRun(id, salt);
  }

  /** Takes the authentic request of an agent that has a join token and no key. */
  public void onKeyRequest(
      String id, SortedMap<String, String> labels, StatedMetrics metrics, Verdict verdict) {
    RunState state =
        switch (verdict) {
          case TOKEN_USED_UP -> RunState.TOKEN_USED_UP;
          case TOKEN_EXPIRED -> RunState.TOKEN_EXPIRED;
          case ID_IN_USE -> RunState.TOKEN_REFUSED;
          case LABELS_REFUSED -> RunState.LABELS_REFUSED;
          default -> RunState.AWAITING_KEY;
        };
    MemberMetrics stated =
        new MemberMetrics(true, metrics.gauges(), List.of(), metrics.hasInputs());
    runs.onKeyRequest(new Member(id, labels).withMetrics(stated), state, clock.monotonicUs());
  }

  /** Takes an authentic hello that belongs to no session, and so may be a replay. */
  public void onChallenged(Hello hello, long salt) {
    runs.onChallenged(hello, memberOf(hello, salt), clock.monotonicUs());
  }

  /** Notes a request with a join token that is not this zone's. */
  public void onWrongToken() {
    runs.onWrongToken(clock.monotonicUs());
  }

  /** Returns the salt of the key that a source enrolled with, or 0 if it is not enrolled. */
  public long saltOf(String id) {
    SourceState source = sourceTable.find(id);
    return source == null || source.position() < 0 ? 0 : source.enrolledSalt();
  }

  /** Returns the ids on the roster whose keys a join token fetched. */
  public List<String> enrolledWith(TokenNumber token) {
    return sourceTable.roster().stream()
        .filter(source -> token.gave(source.enrolledSalt()))
        .map(SourceState::id)
        .toList();
  }

  public RelayState state() {
    List<SourceState> roster = sourceTable.roster();
    int reporting = 0;
    if (assignment != null && assignment.active()) {
      long sinceUs = clock.monotonicUs() - assignment.timetable().leaseUs();
      reporting =
          (int)
              roster.stream()
                  .filter(source -> source.incarnation() != null && source.heardAtUs() >= sinceUs)
                  .count();
    }
    return new RelayState(
        assignedOnThisLink,
        isActive(),
        assignment == null ? 0 : assignment.occupied().cardinality(),
        reporting);
  }

  /** Hangs up on every coordinator. The relay must not be used afterwards. */
  public void closeLinks() {
    uplink.closeLinks();
  }

  /** Instants between beats have budgets of their own. */
  private void sendDigest(Digest digest) {
    if (requireNonNull(assignment).timetable().isBeat(digest.instantUs())) {
      ceiling.onSent(digest.reports());
    }
    // The owner must know a report's new names before it counts the report.
    profiles.flush(uplink::send);
    provable.send(digest);
    if (digest.first() && assignment.timetable().isBeat(digest.instantUs())) {
      twins.onBeat(clock.monotonicUs(), uplink::send);
    }
  }

  private void sendMoves(Frame news) {
    ceiling.onSent(news.reports());
    uplink.send(news);
  }

  private static Member memberOf(Hello hello, long salt) {
    return new Member(
        hello.source(),
        hello.labels(),
        hello.limits(),
        MemberMetrics.of(hello.gauges()).withInputs(hello.hasInputs()),
        salt);
  }

  /** A standby keeps the address of an agent that greets it, to contact it on taking over. */
  private void keepAddress(String id, InetSocketAddress address) {
    SourceState source = sourceTable.admit(id, clock.monotonicUs());
    if (source != null) {
      sourceTable.locate(source, address, clock.monotonicUs());
    }
  }

  private void onHello(
      InetSocketAddress from, Hello hello, long salt, Assignment assigned, TimeFix now) {
    long nowUs = now.monotonicUs();
    SourceState source = sourceTable.admit(hello.source(), nowUs);
    if (source == null) {
      return;
    }
    source.detectDuplicate(hello.incarnation(), nowUs, assigned.timetable());
    if (!source.isCurrent(hello.incarnation()) || source.saidHelloWithOtherKey(salt)) {
      seekTwin(source, from, assigned.timetable(), now);
      Incarnation newcomer =
          Incarnation.of(hello, memberOf(hello, salt), sourceTable.intern(hello.gauges()));
      source.replaceIncarnation(newcomer, nowUs, assigned.timetable());
      // Only the agents remember twins through a restart of both their relay and its coordinator.
      if (hello.hadTwin() && !source.isTwinned(nowUs)) {
        source.twins().inheritDoubt(nowUs, assigned.timetable());
      }
    }
    sourceTable.locate(source, from, nowUs);
    source.onHeard(hello.sentAtUs(), nowUs);
    source.noteLeaving(hello.leaving());
    if (runs.isFirst(source.id(), hello.incarnation())) {
      source.noteFirstRun(hello.incarnation());
    }
    source.noteReady(
        runs.isReady(source.id(), hello.incarnation(), nowUs), runs.hasRecord(source.id()));
    source.await(nowUs, assigned.timetable());
    source.lease().forgetRenewalBefore(time.awakeSinceUs());
    source.lease().renew(now, assigned.timetable());
    order(source, assigned, now);
  }

  /**
   * A twin looks like a restart until the agent that it replaces speaks, so that one is asked to.
   */
  private void seekTwin(
      SourceState source, InetSocketAddress newcomer, Timetable timetable, TimeFix now) {
    if (source.incarnation() != null
        && !newcomer.equals(source.address())
        && now.monotonicUs() - source.heardAtUs() <= timetable.leaseUs()
        && !source.isLeaving()
        && !source.isTwinned(now.monotonicUs())) {
      collectors.askToIntroduce(source, timetable.beatAfter(now.time().earliestUs()));
    }
  }

  private void onReport(
      InetSocketAddress from, Report report, long salt, Assignment assigned, TimeFix now) {
    long nowUs = now.monotonicUs();
    SourceState source = sourceTable.find(report.source());
    if (source != null) {
      source.detectDuplicate(report.incarnation(), from, nowUs, assigned.timetable());
    }
    if (!runs.onReport(report, salt, stalls.dateArrival(nowUs))
        || source == null
        || !source.isCurrent(report.incarnation())) {
      port.send(from, new ReportRequest(report.source(), report.instantUs(), true));
      return;
    }
    Incarnation incarnation = requireNonNull(source.incarnation());
    if (incarnation.gauges().size() != report.readings().size()
        || incarnation.expressions().isOutdated(report)) {
      return;
    }
    ReadingsDecoder.Readings readings =
        report.expressions() == null || memory.admits(source, report.expressions(), nowUs)
            ? incarnation.expressions().accept(report)
            : incarnation.expressions().refuse();
    if (readings == null) {
      port.send(from, new ReportRequest(report.source(), report.instantUs(), true));
      return;
    }
    sourceTable.locate(source, from, nowUs);
    source.onReport(report, nowUs);
    source.lease().forgetRenewalBefore(time.awakeSinceUs());
    SourceReport said =
        new SourceReport(
            report,
            incarnation.member(),
            incarnation.fingerprint(),
            incarnation.gauges(),
            source.mayTakeItselfForNew(report) ? ReadingsDecoder.Readings.NONE : readings);
    if (runs.onValues(said, nowUs)) {
      source.twins().markTwinned(nowUs, assigned.timetable());
    }
    source.noteReady(
        runs.isReady(source.id(), report.incarnation(), nowUs), runs.hasRecord(source.id()));
    long stalledUs = stalls.stalledUs(nowUs);
    boolean collected = collectors.onReport(source, said, now, stalledUs);
    boolean credible = source.mayCount(report, now, assigned.timetable());
    // The time that a report waited here would make the agent unsure of the time, if it were
    // echoed.
    boolean waited =
        stalledUs > ReportTimes.SITE_ROUND_TRIP_US && source.takeExcuse(report.instantUs());
    boolean lags = !waited && (source.keepsLagging(report.dating(), now.time()) || !credible);
    if (!collected || lags || report.wantsTime() || report.orderId() != source.orderId(assigned)) {
      order(source, assigned, now);
    }
    boolean isOutside =
        source.position() >= 0
            && said.leavesARange(
                assigned.metrics(), assigned.sources().get(source.position()).limits());
    if (collected) {
      source.lastHeard().onReport(said);
    } else if (isOutside && report.instantUs() <= now.time().latestUs()) {
      source.lastHeard().onUncollected(said);
    }
    if (isOutside || (collected && (source.isTwinned(nowUs) || !credible))) {
      // The report may not count, or its digest may not, so every later digest repeats the value.
      recall(source);
    }
    if (!credible) {
      collectors.askToDateAgain(source, report.instantUs());
    }
    if (expressions != null && source.position() >= 0) {
      incarnation.expressions().restoreIf(memory::hasAmpleRoomFor, nowUs);
      expressions.onReport(
          source.position(), report, readings == ReadingsDecoder.Readings.NO_ROOM, nowUs);
    }
    boolean counts = collected && credible && source.isTrusted(report.incarnation(), nowUs);
    if (counts) {
      profiles.onTrustedReport(source.id(), report.incarnation());
      if (incarnation.member().metrics().inputs()
          && assigned.timetable().isBeat(report.instantUs())
          && profiles.mustAskAgain(source.id(), report.incarnation())) {
        collectors.askToIntroduce(source, assigned.timetable().beatAfter(report.instantUs()));
      }
    }
    if (moves != null && counts && !source.isRelabelled(assigned.sources())) {
      moves.onReport(source.tracked(), incarnation.gauges(), report, now);
    }
  }

  private void onArrival(SourceState source, Report report) {
    if (assignment != null && source.position() >= 0) {
      tenure.onReport(source, report.instantUs(), assignment.timetable(), clock.monotonicUs());
    }
    source.onArrival(report.instantUs());
  }

  private void onFragment(
      InetSocketAddress from, Fragment fragment, long salt, Assignment assigned, TimeFix now) {
    SourceState source = sourceTable.admit(fragment.source(), now.monotonicUs());
    if (source == null) {
      return;
    }
    source.detectDuplicate(fragment.incarnation(), from, now.monotonicUs(), assigned.timetable());
    memory.onFragment(fragment, now.monotonicUs());
    Report report = source.reassembler().add(fragment, salt);
    if (report != null) {
      onArrival(source, report);
      onReport(from, report, salt, assigned, now);
    }
  }

  private void onMove(Move sent, Assignment assigned, TimeFix now) {
    Move move = sent.arrivedAt(now.time());
    if (move == null) {
      return;
    }
    long nowUs = now.monotonicUs();
    SourceState source = sourceTable.find(move.source());
    if (source == null) {
      return;
    }
    source.detectDuplicate(move.incarnation(), nowUs, assigned.timetable());
    if (!source.isCurrent(move.incarnation()) || !source.limits().mayMove(move, nowUs)) {
      return;
    }
    List<String> gauges = requireNonNull(source.incarnation()).gauges();
    if (move.gauge() < gauges.size()) {
      source.lastHeard().onMove(gauges, move);
      runs.onMove(gauges, move);
      recall(source);
    }
    if (!source.isTrusted(move.incarnation(), nowUs)) {
      // A move that does not count has still shown whether a range is to be assumed.
      return;
    }
    // Agents keep their rules through a failover, when moves are of no use until a plan comes.
    if (!move.isAlarm() && (moves == null || !moves.isPlanned())) {
      pause(source);
    } else if (moves != null && !source.isRelabelled(assigned.sources())) {
      moves
          .onMove(source.tracked(), gauges, move, now)
          .forEach(position -> pause(sourceTable.roster().get(position)));
    }
  }

  /** Has the session compare what a source last told with the ranges that are assumed of it. */
  private void recall(SourceState source) {
    if (session != null && source.position() >= 0) {
      session.checker().onHeard(source.position(), source.lastHeard());
    }
  }

  private void pause(SourceState source) {
    InetSocketAddress address = source.address();
    if (address != null) {
      port.send(address, new MovePause(source.id()));
    }
  }

  /**
   * Takes a roster.
   *
   * @param continued the session that goes on with this roster, or null if a new one begins
   */
  private void onAssignment(Assignment next, @Nullable Session continued, long nowUs) {
    boolean takingOver = next.active() && !isActive();
    boolean standsDown = !next.active() && isActive();
    assignment = next;
    if (!assignedOnThisLink) {
      sourceTable.onOwnerChanged(nowUs);
    }
    sourceTable.assign(next.sources(), nowUs);
    profiles.onAssignment(takingOver, /* isNewSession= */ continued == null);
    if (takingOver) {
      sourceTable.roster().forEach(source -> source.await(nowUs, next.timetable()));
      sourceTable.all().forEach(source -> source.onTakeover(nowUs, next.timetable()));
    }
    if (next.active()) {
      twins.onTakeover(nowUs, next.timetable());
    }
    runs.onAssignment(next, takingOver, nextBeatAtUs(next.timetable(), nowUs), nowUs);
    session =
        next.active()
            ? new Session(
                next,
                sourceTable.roster(),
                slots(next),
                checkerFor(next, continued),
                runs,
                new Dropouts(),
                continued == null ? new Forecasts() : continued.forecasts())
            : null;
    if (standsDown) {
      outliers.onStandingDown(next, bequest);
    } else if (takingOver) {
      outliers.onTakeover(requireNonNull(session).checker());
    }
    List<SourceState> roster = sourceTable.roster();
    roster.forEach(this::recall);
    expressions =
        next.active()
            ? new ExpressionOrderer(roster.size(), source -> roster.get(source).agent(), port)
            : null;
    List<TrackedSource> tracked = roster.stream().map(SourceState::tracked).toList();
    if (continued != null) {
      requireNonNull(moves).reassign(next, tracked);
    } else {
      moves = next.active() ? new TrackedZone(next, tracked, nowUs) : null;
    }
    collectors.attach(session);
    if (!assignedOnThisLink) {
      assignedOnThisLink = true;
      sourceTable.onNewOwner(nowUs);
      standbyCheck.onNewOwner();
    }
    TimeFix now = provable.read();
    if (takingOver && now != null) {
      // They report at the next beat anyway. This makes them send here, and starts their leases.
      long beatUs = next.timetable().beatAfter(now.time().earliestUs());
      sourceTable.all().forEach(source -> collectors.askToIntroduce(source, beatUs));
    }
  }

  /** Returns the first monotonic time at which the next beat may have come. */
  private long nextBeatAtUs(Timetable timetable, long nowUs) {
    TimeFix now = provable.read();
    return now == null
        ? nowUs + timetable.beatUs()
        : now.monotonicBefore(timetable.beatAfter(now.time().earliestUs()));
  }

  private DigestChecker checkerFor(Assignment next, @Nullable Session continued) {
    if (continued != null) {
      return continued.checker().reassigned(next);
    }
    Tenure.Values values = tenure.onNewSession(next.timetable(), clock.monotonicUs());
    DigestChecker checker =
        bequest == null
            ? new DigestChecker(next, budget)
            : bequest.heir(next, budget, values != Tenure.Values.ARE_LOST);
    if (values == Tenure.Values.AWAIT_PARTNER) {
      checker.withholdLastValues();
    }
    bequest = checker.bequest();
    return checker;
  }

  private void onSessionFrame(Session current, Frame frame) {
    TimeFix now = provable.read();
    if (frame instanceof Plan plan) {
      current.checker().follow(plan);
      memory.onMembers(current.checker().columns().memberBytes());
      requireNonNull(expressions).follow(current.checker().columns(), clock.monotonicUs());
      collectors.onPlan(plan);
      for (int position :
          requireNonNull(moves).follow(plan, current.checker().layout(), clock.monotonicUs())) {
        SourceState source = current.roster().get(position);
        if (now != null && source.isAwaited(now.monotonicUs())) {
          order(source, current.assignment(), now);
        }
      }
    } else if (frame instanceof Probe probe) {
      if (probe.requests().isEmpty()) {
        provable.onUnproved();
      }
      List<Probe.Request> admitted = ceiling.admit(probe.requests(), current.checker().layout());
      if (probe.requests().isEmpty() || !admitted.isEmpty()) {
        collectors.onProbe(new Probe(probe.instantUs(), admitted), this::sendDigest);
      }
    } else if (frame instanceof Refill refill) {
      current.checker().refill(refill);
      if (tenure.onRefill(refill)) {
        current.checker().releaseLastValues();
      }
    } else if (frame instanceof PartnersIdle partners) {
      if (tenure.onPartners(partners, clock.monotonicUs())) {
        current.checker().releaseLastValues();
      }
    } else if (frame instanceof KeptOutliers kept) {
      outliers.onTold(kept.outliers(), current.checker());
    } else if (frame instanceof InMaintenance resting) {
      current.checker().setInMaintenance(resting.servers());
    } else if (frame instanceof SeriesAsked asked) {
      collectors.onSeriesAsked(asked, uplink::send);
    } else if (frame instanceof KinshipTold told) {
      kinships.onTold(told.reply());
      SourceState asker = sourceTable.find(told.reply().source());
      RunningAgent agent = asker == null ? null : asker.agent();
      if (agent != null) {
        port.send(agent.address(), told.reply());
      }
    } else if (frame instanceof StreakAsked asked) {
      askAgent(asked.request());
    } else if (frame instanceof ReplaysAsked asked) {
      asked
          .requests()
          .forEach(one -> replays.ask(sourceTable.find(one.source()), one, clock.monotonicUs()));
    } else if (frame instanceof GaugeRequest request) {
      uplink.send(requireNonNull(moves).statistics(request));
    } else if (frame instanceof Poll poll && now != null) {
      collectors.onPoll(poll, now);
    }
  }

  private void askAgent(StreakRequest request) {
    SourceState source = sourceTable.find(request.source());
    RunningAgent agent = source == null ? null : source.agent();
    if (source == null || agent == null) {
      return;
    }
    if (source.limits().mayAskOfThePast(clock.monotonicUs())) {
      port.send(agent.address(), request);
    }
  }

  private void tellReplays(List<ReplayPiece> pieces) {
    if (session != null) {
      uplink.send(new ReplaysTold(session.assignment().session(), pieces));
    }
  }

  private void tell(Streak streak) {
    if (session != null) {
      uplink.send(new StreakTold(session.assignment().session(), streak));
    }
  }

  /** An order that is lost is sent again when the next report does not confirm it. */
  private void order(SourceState source, Assignment assigned, TimeFix earlier) {
    long nowUs = clock.monotonicUs();
    TimeFix now = nowUs == earlier.monotonicUs() ? earlier : new TimeFix(nowUs, earlier.at(nowUs));
    InetSocketAddress address = source.address();
    Order order = source.order(slots(assigned), assigned, now, uplink.steps());
    if (address != null && order != null) {
      port.send(address, order);
    }
  }

  /** A new server is told so at once, since it needs to know before its first evaluation. */
  private void tellIfFirst(RunId record, @Nullable TimeFix now) {
    SourceState source = sourceTable.find(record.source());
    if (source != null
        && runs.isFirst(record.source(), record.number())
        && source.noteFirstRun(record.number())) {
      orderIfActive(source, now);
    }
  }

  private void tellIfRestored(String id, @Nullable TimeFix now) {
    SourceState source = sourceTable.admit(id, clock.monotonicUs());
    if (source != null && source.noteRestored()) {
      orderIfActive(source, now);
    }
  }

  private void orderIfActive(SourceState source, @Nullable TimeFix now) {
    if (now != null && isActive()) {
      order(source, requireNonNull(assignment), now);
    }
  }

  private ReportSchedule slots(Assignment assigned) {
    return ReportSchedule.of(zone, assigned.sources().size(), assigned.spreadUs());
  }

  private void endSession() {
    session = null;
    expressions = null;
    assignedOnThisLink = false;
    sourceTable.onOwnerChanged(clock.monotonicUs());
    runs.onOwnerLost();
    collectors.attach(null);
    moves = null;
  }

  private boolean isActive() {
    return assignment != null && assignment.active();
  }

  private final class UplinkListener implements Uplink.Listener {
    @Override
    public void onEcho(Echo echo) {
      provable.onTold(echo.time());
      time.onEcho(echo);
    }

    @Override
    public boolean onStamp(TimeInterval sent, long roundTripUs) {
      provable.onTold(sent);
      return time.onStamp(sent, roundTripUs);
    }

    @Override
    public void onAssignment(Assignment next) {
      Relay.this.onAssignment(next, null, clock.monotonicUs());
    }

    @Override
    public void onReassignment(Assignment changed) {
      Relay.this.onAssignment(changed, session, clock.monotonicUs());
    }

    @Override
    public RunsTold replyTo(RunsAsked asked) {
      return new RunsTold(runs.listAll(asked.mostNamed(), clock.monotonicUs()));
    }

    @Override
    public void onOwnerFrame(Frame frame) {
      TimeFix now = provable.read();
      if (frame instanceof AgentAddresses addresses) {
        sourceTable.learn(addresses, clock.monotonicUs());
      } else if (frame instanceof Twins told) {
        twins.onTold(told);
      } else if (frame instanceof KeptOutliers kept && kept.areSettled()) {
        outliers.onSettled(kept.outliers());
      } else if (frame instanceof SoughtSources silent) {
        standbyCheck.seek(silent, sourceTable, uplink::send);
      } else if (frame instanceof RunRecords records) {
        runs.onRecords(records, now, clock.monotonicUs());
        records.restored().forEach(id -> tellIfRestored(id, now));
        records.records().forEach(record -> tellIfFirst(record, now));
        if (!records.whole()) {
          records.records().stream()
              .filter(record -> record.number() != RunId.UNKNOWN)
              .forEach(record -> profiles.onRecorded(record.source()));
        }
      } else if (frame instanceof OverheardRuns overheard && now != null) {
        runs.onOverheard(overheard, now);
      } else if (session != null) {
        onSessionFrame(session, frame);
      }
    }

    @Override
    public void onOwnerLost() {
      endSession();
    }
  }
}
