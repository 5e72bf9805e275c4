package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Assignment;
import io.leeway.model.membership.RunId;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.RunTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.estimate.TrackedSource;
import io.leeway.relay.evidence.LastHeard;
import io.leeway.relay.evidence.Lease;
import io.leeway.relay.expression.AgentExpressions;
import io.leeway.relay.expression.Reassembler;
import io.leeway.relay.expression.RunningAgent;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a relay knows of one source id: where its agent is, its lease, and its orders. */
final class SourceState {
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final int LATE_REPORTS_IN_A_ROW = 3;

  /** One run of an agent. */
  record Incarnation(
      long id,
      Member member,
      Fingerprint fingerprint,
      List<String> gauges,
      AgentExpressions expressions) {
    /** Takes the hello's gauges as {@link SourceTable#intern} returned them. */
    static Incarnation of(Hello hello, Member member, List<String> gauges) {
      return new Incarnation(
          hello.incarnation(),
          member,
          member.fingerprint(),
          gauges,
          new AgentExpressions(hello.version()));
    }

    Incarnation withoutExpressions() {
      return new Incarnation(
          id, member, fingerprint, gauges, new AgentExpressions(expressions.version()));
    }
  }

  private final String id;
  private final Lease lease = new Lease();
  private final Reassembler reassembler = new Reassembler();
  private final TrackedSource tracked = new TrackedSource();
  private final TwinDetector twins = new TwinDetector();

  private final LastHeard lastHeard = new LastHeard();

  private final StandbyAsks standbyAsks = new StandbyAsks();
  private final ToldTime toldTime = new ToldTime();
  private final SourceLimits limits;
  private @Nullable InetSocketAddress address;
  private @Nullable Incarnation current;
  private @Nullable Incarnation previous;

  private long agentClockUs;
  private long heardAtUs;

  /** When the quickest message since the latest report's instant was sent and heard. */
  private long quickestSentAtUs;

  private long quickestHeardAtUs;

  private long awaitedUntilUs = NEVER;

  private int lateReports;

  /** The instants of its last few reports, the latest first. */
  private final long[] arrivedForUs = new long[8];

  private long excusedForUs = NEVER;
  private boolean canEcho;
  private boolean leaving;
  private boolean recorded;
  private boolean ready;
  private long firstRun = RunId.UNKNOWN;

  private boolean isRestored;

  private int position = -1;
  private long enrolledSalt;
  private Fingerprint enrolledFingerprint = Fingerprint.NONE;
  private long movedAtUs = NEVER;

  SourceState(String id, long nowUs) {
    this.id = id;
    this.limits = new SourceLimits(nowUs);
    this.heardAtUs = nowUs;
  }

  String id() {
    return id;
  }

  /** In the zone's roster, or negative if it is not enrolled. */
  int position() {
    return position;
  }

  void place(int newPosition) {
    position = newPosition;
  }

  long enrolledSalt() {
    return enrolledSalt;
  }

  /** Takes the roster's entry, and forgets the agents whose keys it shuts out. */
  void bind(Assignment.Enrolled enrolled) {
    enrolledSalt = enrolled.salt();
    enrolledFingerprint = enrolled.fingerprint();
    if (current != null && !admits(current.member().salt())) {
      current = null;
      previous = null;
      leaving = false;
      lastHeard.forget();
    }
  }

  /** Returns whether the roster has the source with this {@link Member#fingerprint}. */
  boolean isEnrolledAs(Fingerprint fingerprint) {
    return position >= 0 && enrolledFingerprint.equals(fingerprint);
  }

  /** Returns whether a key with this salt may speak for the source. */
  boolean admits(long salt) {
    return position < 0 || SourceStatus.admits(enrolledSalt, salt);
  }

  /** An incarnation's number is no secret, so only the key that said its hello may use it. */
  boolean saidHelloWithOtherKey(long salt) {
    return current != null && current.member().salt() != salt;
  }

  @Nullable InetSocketAddress address() {
    return address;
  }

  /** Returns whether the address has changed. */
  boolean locate(InetSocketAddress newAddress) {
    boolean moved = !newAddress.equals(address);
    if (moved) {
      address = newAddress;
    }
    return moved;
  }

  void noteMoved(long nowUs) {
    movedAtUs = nowUs;
  }

  /** Whether this relay has heard it from a new address since a time. */
  boolean hasMovedSince(long sinceUs) {
    return movedAtUs >= sinceUs;
  }

  @Nullable Incarnation incarnation() {
    return current;
  }

  /** Looks for twins in any message. Of two, each is served in turn without another hello. */
  void detectDuplicate(long incarnation, long nowUs, Timetable timetable) {
    twins.onHeard(incarnation, nowUs, timetable);
    if (previous != null && previous.id() == incarnation) {
      replaceIncarnation(previous, nowUs, timetable);
    }
  }

  /** Looks for twins in a report or a piece of one, whose address also tells clones apart. */
  void detectDuplicate(long incarnation, InetSocketAddress from, long nowUs, Timetable timetable) {
    if (twins.onReport(incarnation, from, nowUs, timetable) && isCurrent(incarnation)) {
      // It may be a clone, which gives the same numbers to other keys.
      current = requireNonNull(current).withoutExpressions();
    }
    detectDuplicate(incarnation, nowUs, timetable);
  }

  /** Whether this is the incarnation that last said hello. */
  boolean isCurrent(long incarnation) {
    return current != null && current.id() == incarnation;
  }

  void replaceIncarnation(Incarnation newcomer, long nowUs, Timetable timetable) {

    twins.onCurrent(newcomer.id());
    if (current != null && current.id() != newcomer.id()) {
      twins.onReplaced(current.id(), nowUs, timetable);
    }
    previous = saidHelloWithOtherKey(newcomer.member().salt()) ? null : current;

    current = newcomer;
    leaving = false;
    canEcho = false;
  }

  /**
   * Notes that this relay takes over. If it has not heard the source for two leases, any of its
   * runs may be the only one left, so it starts with no more than a restarted relay would.
   */
  void onTakeover(long nowUs, Timetable timetable) {
    lastHeard.forget();
    twins.onTakeover();
    if (nowUs - heardAtUs >= RunTimes.successionUs(timetable)) {
      twins.forgetReplaced();
      previous = null;
    }
  }

  TwinDetector twins() {
    return twins;
  }

  boolean isTwinned(long nowUs) {
    return twins.isTwinned(nowUs);
  }

  /** Whether the source is enrolled, and this incarnation alone speaks for it. */
  boolean isTrusted(long incarnation, long nowUs) {
    return position >= 0 && isCurrent(incarnation) && !isTwinned(nowUs);
  }

  /** Whether a trusted source's agent has other labels than its entry. */
  boolean isRelabelled(List<Assignment.Enrolled> roster) {
    Incarnation run = requireNonNull(current);
    return roster.get(position).isRelabelled(run.member(), run.fingerprint());
  }

  /** Null unless the source is enrolled, and its agent has said hello. */
  @Nullable RunningAgent agent() {
    if (current == null || address == null || position < 0) {
      return null;
    }
    return new RunningAgent(id, position, address, current.id(), current.expressions());
  }

  /** Returns the last readings of each run of its agent that is remembered. */
  Stream<Readings> latestReadings() {
    return Stream.of(current, previous)
        .filter(Objects::nonNull)
        .map(run -> run.expressions().latest());
  }

  /** Frees the room of the runs that report no series now. One that does again must resend them. */
  void forgetIdleDictionaries(long nowUs) {
    if (previous != null) {
      previous.expressions().forget();
    }
    if (current != null && (!isAwaited(nowUs) || current.expressions().latest() == Readings.NONE)) {
      current.expressions().forget();
    }
  }

  Reassembler reassembler() {
    return reassembler;
  }

  void onHeard(long sentAtUs, long nowUs) {
    agentClockUs = sentAtUs;
    heardAtUs = nowUs;
    canEcho = true;
    quickestSentAtUs = sentAtUs;
    quickestHeardAtUs = nowUs;
  }

  /** Notes a report as {@link #onHeard} does, but remembers a quicker message that can date it. */
  void onReport(Report report, long nowUs) {
    Dating dating = report.dating();
    long sinceUs = report.sentAtUs() - quickestSentAtUs;
    if (canEcho
        && dating != null
        && sinceUs >= 0
        && sinceUs <= dating.sent().latestUs() - report.instantUs()
        && asQuicklyAtUs(report) < nowUs) {
      agentClockUs = report.sentAtUs();
      heardAtUs = nowUs;
    } else {
      onHeard(report.sentAtUs(), nowUs);
    }
  }

  /**
   * Returns when the report that has just been noted would have arrived, had it been as quick as
   * any message that its agent sent after its readings began. That dates them just as well.
   */
  TimeFix quickestArrival(Report report, TimeFix now) {
    long atUs = asQuicklyAtUs(report);
    return atUs < now.monotonicUs() ? new TimeFix(atUs, now.at(atUs)) : now;
  }

  private long asQuicklyAtUs(Report report) {
    long sinceUs = report.sentAtUs() - quickestSentAtUs;
    return quickestHeardAtUs + sinceUs + TimeFix.driftUs(sinceUs);
  }

  long heardAtUs() {
    return heardAtUs;
  }

  /** Renews the lease, and returns whether the report came in time. */
  boolean renew(Report report, TimeFix now, long stalledUs, Timetable timetable) {
    noteLeaving(report.leaving());
    await(now.monotonicUs(), timetable);
    boolean isTimely = lease.renew(report, now, stalledUs, timetable);
    if (isTimely) {
      toldTime.onTimelyReport();
    }
    return isTimely;
  }

  /** Returns whether it was lately heard, and may be late only by the time that it was told. */
  boolean mayBeMisled(long instantUs, long atUs) {
    return isAwaited(atUs) && toldTime.delays(instantUs, atUs);
  }

  /**
   * Returns whether a report that has just renewed the lease may be taken to be of its instant.
   * Steady readings make up for a clock that may lag, but say nothing of a lease that rests on it.
   */
  boolean mayCount(Report report, TimeFix now, Timetable timetable) {
    Dating dating = report.dating();
    TimeInterval arrival = now.time();
    return dating == null
        || (dating.coversInstant(arrival)
            && dating.spareUs(quickestArrival(report, now).time()) >= 0
            && (dating.isCredible(arrival)
                || !lease.restsOnStampsAt(report.instantUs(), timetable)));
  }

  /** Notes that a report has arrived, whether or not it can be used. */
  void onArrival(long instantUs) {
    if (!hasArrived(instantUs)) {
      System.arraycopy(arrivedForUs, 0, arrivedForUs, 1, arrivedForUs.length - 1);
      arrivedForUs[0] = instantUs;
    }
  }

  boolean hasArrived(long instantUs) {
    for (long reportedUs : arrivedForUs) {
      if (reportedUs == instantUs) {
        return true;
      }
    }
    return false;
  }

  /** Counts a report, and returns whether so many in a row were late that its clock may lag. */
  boolean keepsLagging(@Nullable Dating dating, TimeInterval arrival) {
    boolean late = dating != null && dating.isLateBy(ClockTimes.SLIGHT_LAG_US, arrival);
    lateReports = late ? (lateReports + 1) % LATE_REPORTS_IN_A_ROW : 0;
    return late && lateReports == 0;
  }

  /** Returns true once for each instant: a stall of the relay explains one late report, not two. */
  boolean takeExcuse(long instantUs) {
    boolean isFirst = excusedForUs != instantUs;
    excusedForUs = instantUs;
    return isFirst;
  }

  StandbyAsks standbyAsks() {
    return standbyAsks;
  }

  SourceLimits limits() {
    return limits;
  }

  LastHeard lastHeard() {
    return lastHeard;
  }

  Lease lease() {
    return lease;
  }

  /** There is reason to think that it is alive, so digests wait for it for one lease. */
  void await(long nowUs, Timetable timetable) {
    awaitedUntilUs = nowUs + timetable.leaseUs();
  }

  boolean isAwaited(long nowUs) {
    return nowUs < awaitedUntilUs;
  }

  boolean isLeaving() {
    return leaving;
  }

  /** An agent cannot cancel leaving, so a later message without the flag was sent earlier. */
  void noteLeaving(boolean flagged) {
    leaving |= flagged;
  }

  /** Takes whether the run that is being served is ready. */
  void noteReady(boolean isReady, boolean hasRecord) {
    ready = isReady;
    recorded = hasRecord;
  }

  /**
   * Takes the run for which the catalog has made the source's first record, and returns whether
   * that is news.
   */
  boolean noteFirstRun(long number) {
    boolean isNews = firstRun != number;
    firstRun = number;
    isRestored = false;
    return isNews;
  }

  /**
   * An agent that is leaving must go on reporting while the roster or the catalog has its source.
   */
  private boolean counts() {
    return leaving ? position >= 0 || recorded : ready;
  }

  TrackedSource tracked() {
    return tracked;
  }

  /** Names an order's terms. A report that names others shows that the last order was lost. */
  long orderId(Assignment assignment) {
    int terms =
        Objects.hash(
            tracked.rulesHash(),
            assignment.timetable().leaseUs(),
            assignment.spreadUs(),
            counts(),
            twins.isTwinned(heardAtUs));
    long ifNew = isCurrent(firstRun) ? Order.SOURCE_IS_NEW : 0;
    return Integer.toUnsignedLong(terms) | (isRestored ? Order.SOURCE_IS_OLD : ifNew);
  }

  /**
   * Notes that a restore has shown this source to be older than the catalog, and returns whether
   * that is news.
   */
  boolean noteRestored() {
    boolean isNews = !isRestored;
    isRestored = true;
    return isNews;
  }

  /** Whether its agent may have left an earlier run out of this report's windows. */
  boolean mayTakeItselfForNew(Report report) {
    return isRestored && (report.orderId() & Order.SOURCE_IS_OLD) == 0;
  }

  /**
   * Null until this incarnation has been heard, since the order must echo its own clock reading.
   */
  @Nullable Order order(
      ReportSchedule slots, Assignment assignment, TimeFix now, List<ClockStep> steps) {
    Incarnation incarnation = current;
    if (incarnation == null || !canEcho) {
      return null;
    }
    // A source that is not enrolled is in no query, so it need send nothing between beats.
    List<MoveRule> rules =
        position < 0
            ? Collections.nCopies(incarnation.gauges().size(), MoveRule.OPEN)
            : tracked.rules(incarnation.gauges());
    toldTime.onOrder(now);
    Echo echo = new Echo(agentClockUs, now.monotonicUs() - heardAtUs, now.time());
    return new Order(
        id,
        incarnation.id(),
        echo,
        assignment.timetable(),
        slots.offsetUs(id),
        counts(),
        orderId(assignment),
        rules,
        twins.isTwinned(heardAtUs),
        steps);
  }
}
