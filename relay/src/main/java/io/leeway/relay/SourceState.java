package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Assignment;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.time.Echo;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a relay knows of one source id: where its agent is, its lease, and its orders. */
final class SourceState {
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final int LATE_REPORTS_IN_A_ROW = 3;

  /** One run of an agent. */
  record Incarnation(
      long id, Member member, long fingerprint, List<String> gauges, AgentExpressions expressions) {
    /** Takes the hello's gauges as {@link SourceTable#intern} returned them. */
    static Incarnation of(Hello hello, List<String> gauges, long salt) {
      Member member =
          new Member(
              hello.source(),
              hello.labels(),
              hello.limits(),
              MemberMetrics.of(hello.gauges()).withInputs(hello.hasInputs()),
              salt);
      return new Incarnation(
          hello.incarnation(), member, member.fingerprint(), gauges, new AgentExpressions());
    }

    /** Whether the roster has all that this run has said of itself. */
    boolean isAs(Assignment.Enrolled enrolled) {
      return enrolled.fingerprint() == fingerprint;
    }

    Incarnation withoutExpressions() {
      return new Incarnation(id, member, fingerprint, gauges, new AgentExpressions());
    }
  }

  private final String id;
  private final Lease lease = new Lease();
  private final Reassembler reassembler = new Reassembler();
  private final TrackedSource tracked = new TrackedSource();
  private final TwinDetector twins = new TwinDetector();
  private final OtherDescriptions others = new OtherDescriptions();
  private final LastHeard lastHeard = new LastHeard();
  private final Comeback comeback = new Comeback();
  private final SourceLimits limits;
  private @Nullable InetSocketAddress address;
  private @Nullable Incarnation current;
  private @Nullable Incarnation previous;

  private long agentClockUs;
  private long heardAtUs;

  private long awaitedUntilUs = NEVER;

  private int lateReports;
  private boolean canEcho;
  private boolean leaving;
  private boolean joining;
  private boolean isRejoining;
  private boolean isOverruled;
  private int position = -1;
  private long enrolledSalt;
  private long enrolledFingerprint;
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
    joining &= position < 0;
  }

  /** The roster no longer has it. Returns whether its {@link Comeback} makes it an applicant. */
  boolean rejoin(long nowUs) {
    isRejoining = comeback.stands(nowUs) && current != null && !leaving;
    joining = isRejoining;
    return joining;
  }

  boolean isRejoining() {
    return isRejoining;
  }

  /** When it last said anything that counts as an application. */
  long appliedAtUs() {
    return isRejoining ? comeback.atUs() : heardAtUs;
  }

  long enrolledSalt() {
    return enrolledSalt;
  }

  /**
   * Takes the roster's entry, and forgets the runs of agents whose keys it shuts out. It also
   * forgets a run that the roster had, if another relay's application has overtaken that. The entry
   * may be this relay's own application if it has heard the source describe itself so.
   *
   * @param servedSinceUs before then, another relay may have been serving the zone
   */
  void bind(Assignment.Enrolled enrolled, long servedSinceUs) {
    boolean isChanged =
        current != null
            && current.fingerprint() == enrolledFingerprint
            && current.fingerprint() != enrolled.fingerprint();
    boolean isOvertaken =
        isChanged && heardAtUs < servedSinceUs && !others.includes(enrolled.fingerprint());
    isOverruled |= isChanged;
    enrolledSalt = enrolled.salt();
    enrolledFingerprint = enrolled.fingerprint();
    if (isOvertaken || (current != null && !admits(current.member().salt()))) {
      forgetRuns();
    }
  }

  void forgetRuns() {
    current = null;
    previous = null;
    others.clear();
    leaving = false;
    lastHeard.forget();
  }

  /** Returns whether a key with this salt may speak for the source. */
  boolean admits(long salt) {
    return position < 0 || SourceStatus.admits(enrolledSalt, salt);
  }

  /**
   * Someone has another key for this id. The real server may be either of the two, so they count as
   * twins.
   */
  void onOtherKey(Datagram datagram, long nowUs, Timetable timetable) {
    twins.markTwinned(nowUs, timetable);
    if (datagram instanceof Hello hello) {
      // The salt alone is no reason for a stand-in.
      others.add(Incarnation.of(hello, List.of(), enrolledSalt), nowUs);
    }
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
    address = newAddress;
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
    if (position >= 0 || leaving) {
      comeback.note(leaving, nowUs, timetable);
    }
    twins.onCurrent(newcomer.id());
    if (current != null && current.id() != newcomer.id()) {
      twins.onReplaced(current.id(), nowUs, timetable);
    }
    previous = saidHelloWithOtherKey(newcomer.member().salt()) ? null : current;
    if (previous != null && previous.fingerprint() != newcomer.fingerprint()) {
      others.add(previous, heardAtUs);
    }
    current = newcomer;
    leaving = false;
    canEcho = false;
  }

  TwinDetector twins() {
    return twins;
  }

  boolean isTwinned(long nowUs) {
    return twins.isTwinned(nowUs);
  }

  /** Returns the twins that have been heard lately, unless the roster describes them all. */
  List<Member> unlikeTwins(Timetable timetable, long nowUs) {
    if (position < 0 || !twins.mayBeTwinned(nowUs)) {
      return List.of();
    }
    Map<Long, Member> described = new LinkedHashMap<>();
    Stream.concat(Stream.ofNullable(current), others.heardSince(nowUs - 2 * timetable.leaseUs()))
        .forEach(run -> described.putIfAbsent(run.fingerprint(), run.member()));
    return described.keySet().stream().allMatch(one -> one == enrolledFingerprint)
        ? List.of()
        : List.copyOf(described.values());
  }

  /** Whether any agent has been heard with its id since a time, whatever its key. */
  boolean isClaimedSince(long sinceUs) {
    return heardAtUs >= sinceUs || others.heardSince(sinceUs).findAny().isPresent();
  }

  /** Whether it has been heard since a time, and then only as the roster describes it. */
  boolean isUndisputedSince(long sinceUs) {
    return heardAtUs >= sinceUs
        && !isTwinned(heardAtUs)
        && current != null
        && current.fingerprint() == enrolledFingerprint;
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
    joining = position < 0;
    isRejoining = false;
    isOverruled = false;
  }

  /**
   * Whether it has been heard since it was last on the roster. Earlier messages are not a request
   * to join, because it may have died since and been retired.
   */
  boolean isJoining() {
    return joining;
  }

  /** Whether it has asked to join, has not taken that back, and has had no answer. */
  boolean isApplying() {
    return joining && !leaving && current != null;
  }

  /** Its stand-in, or a later retirement, is the answer until it is heard again. */
  void onRefused() {
    joining = false;
  }

  long heardAtUs() {
    return heardAtUs;
  }

  /** Renews the lease, and returns whether the report may count. */
  boolean renew(Report report, TimeFix now, long stalledUs, Timetable timetable) {
    noteLeaving(report.leaving());
    awaitAgain(now.monotonicUs(), timetable);
    return lease.renew(report, now, stalledUs, timetable);
  }

  /** Counts a report, and returns whether so many in a row were late that its clock may lag. */
  boolean keepsLagging(@Nullable Dating dating, TimeInterval arrival) {
    boolean late = dating != null && dating.isLateBy(ClockTimes.SLIGHT_LAG_US, arrival);
    lateReports = late ? (lateReports + 1) % LATE_REPORTS_IN_A_ROW : 0;
    return late && lateReports == 0;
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

  /** Its agent has spoken, so it is awaited. */
  void awaitAgain(long nowUs, Timetable timetable) {
    if (position >= 0 && !isAwaited(nowUs)) {
      comeback.note(false, nowUs, timetable);
    }
    await(nowUs, timetable);
  }

  boolean isAwaited(long nowUs) {
    return nowUs < awaitedUntilUs;
  }

  /** An agent cannot cancel leaving, so a later message without the flag was sent earlier. */
  void noteLeaving(boolean flagged) {
    leaving |= flagged;
  }

  boolean isLeaving() {
    return leaving;
  }

  /** Whether it is on the roster as its agent describes it, and means to stay. */
  boolean agreesWith(List<Assignment.Enrolled> roster) {
    return position >= 0 && !leaving && current != null && current.isAs(roster.get(position));
  }

  /** Whether its only agent was last heard with another description than the roster has. */
  boolean wantsRelabelling(List<Assignment.Enrolled> roster) {
    return position >= 0
        && !leaving
        && current != null
        && !twins.mayBeTwinned(heardAtUs)
        && !agreesWith(roster);
  }

  /** Whether its entry described its agent, and has been changed since that was last heard. */
  boolean isOverruled() {
    return isOverruled;
  }

  /** Whether the roster may lack what it last said, rather than have later news. */
  boolean mayBeNewerThanEntry(long nowUs) {
    return !isOverruled || (comeback.stands(nowUs) && others.includes(enrolledFingerprint));
  }

  TrackedSource tracked() {
    return tracked;
  }

  /** Names an order's terms. A report that names others shows that the last order was lost. */
  long orderId(Assignment assignment) {
    return Integer.toUnsignedLong(
        Objects.hash(
            tracked.rulesHash(),
            assignment.timetable().leaseUs(),
            assignment.spreadUs(),
            position >= 0,
            twins.mayBeTwinned(heardAtUs)));
  }

  /**
   * Null until this incarnation has been heard, since the order must echo its own clock reading.
   */
  @Nullable Order order(ReportSchedule slots, Assignment assignment, TimeFix now) {
    Incarnation incarnation = current;
    if (incarnation == null || !canEcho) {
      return null;
    }
    // A source that is not enrolled is in no query, so it need send nothing between beats.
    List<MoveRule> rules =
        position < 0
            ? Collections.nCopies(incarnation.gauges().size(), MoveRule.OPEN)
            : tracked.rules(incarnation.gauges());
    Echo echo = new Echo(agentClockUs, now.monotonicUs() - heardAtUs, now.time());
    return new Order(
        id,
        incarnation.id(),
        echo,
        assignment.timetable(),
        slots.offsetUs(id),
        position >= 0,
        orderId(assignment),
        rules,
        twins.mayBeTwinned(heardAtUs));
  }
}
