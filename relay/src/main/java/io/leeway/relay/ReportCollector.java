package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Poll;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Begun;
import io.leeway.link.evidence.Plan;
import io.leeway.link.evidence.Presence;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.relay.evidence.InstantReports;
import io.leeway.relay.evidence.SourceReport;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the reports for one instant, asks again for those that are overdue, and decides when to
 * send a digest. It outlives a session, so a new coordinator is served without asking the sources.
 *
 * <pre>
 * DETACHED  to LISTENING  at a beat, at which sources report without being asked
 * DETACHED  to ASKING     when the coordinator polls
 * LISTENING to ASKING     when the slots have passed and reports have stopped, or at a poll
 * any       to DETACHED   when the session ends
 * </pre>
 *
 * <p>Two timers drive it: one for the next round of requests, and one for the next digest.
 */
final class ReportCollector {
  /**
   * If more than one in so many sources is overdue, they are more likely slow than lost, and asking
   * would add to their load. So they are given as long as they needed at the last beat.
   */
  private static final int MANY_OVERDUE_ONE_IN = 8;

  /** Up to this many overdue sources are always asked at once. */
  private static final int FEW_OVERDUE = 8;

  private static final long NEVER = Long.MAX_VALUE;

  /** Sends requests for reports. */
  interface Requester {
    /** For a report that the source would not otherwise send. */
    void ask(SourceState source, long instantUs);

    /** For a report that is overdue. It is not sent if the budget for retries is spent. */
    void askAgain(SourceState source, long instantUs);
  }

  private enum State {
    /** There is no session. Reports are kept for the next one. */
    DETACHED,
    /** Reports are arriving in their slots, and nobody has been asked. */
    LISTENING,
    /** Absent sources are asked at each retry, as far as {@link RetryLimiter} allows. */
    ASKING
  }

  private final long instantUs;
  private final long atUs;

  /**
   * Runs that were heard by then are listed, since a halt of the clock makes {@link #atUs} early.
   */
  private final long listedByUs;

  private final LongSupplier roundTripUs;
  private final LongPredicate mayHaveBeenCutOff;
  private final Map<SourceState, SourceReport> reports = new LinkedHashMap<>();

  /** The sources whose reports came after their leases had run out. */
  private final Set<SourceState> late = new HashSet<>();

  /** By position, the sources that have not reported and are still waited for. */
  private final BitSet awaited = new BitSet();

  /** By position, those that are no longer waited for, but whose reports would still be of use. */
  private final BitSet givenUp = new BitSet();

  /** By position, the sources whose reports have come, and must be dated again. */
  private final BitSet setAside = new BitSet();

  /** By position, those that were left out as twins. They are not silent once the twin has gone. */
  private final BitSet twins = new BitSet();

  /**
   * By position, those for which a poll came too late to ask, so that their silence shows nothing.
   */
  private final BitSet neverAsked = new BitSet();

  private State state = State.DETACHED;
  private @Nullable Session session;
  private InstantReports filed;
  private @Nullable InstantDigests digests;
  private CollectionDeadlines deadlines = new CollectionDeadlines(NEVER, NEVER, NEVER);
  private RetryLimiter retryLimiter = new RetryLimiter();
  private long slotsEndAtUs;
  private OptionalLong mostArrivedAtUs = OptionalLong.empty();
  private long askAtUs = NEVER;
  private long digestAtUs = NEVER;
  private long nextBatchAtUs;
  private long lastReportAtUs = Long.MIN_VALUE;
  private long giveUpDatingAtUs;
  private @Nullable Begun begun;
  private boolean isZoneSlow;

  /** Whether a crowd of leases had run out by this beat, or some digest has lacked a crowd. */
  private boolean hasLackedCrowd;

  /**
   * Whether a digest is held back for the session's first plan, without which it could cover
   * nothing.
   */
  private boolean awaitsPlan;

  /**
   * Starts detached.
   *
   * @param atUs when the instant had certainly passed, on the monotonic clock
   * @param roundTripUs to the zone's owner
   * @param mayHaveBeenCutOff whether the relay may have been, around a moment
   */
  ReportCollector(
      long instantUs,
      long atUs,
      long nowUs,
      LongSupplier roundTripUs,
      LongPredicate mayHaveBeenCutOff) {
    this.mayHaveBeenCutOff = mayHaveBeenCutOff;
    this.listedByUs = Math.max(atUs, nowUs);
    this.roundTripUs = roundTripUs;
    this.instantUs = instantUs;
    this.atUs = atUs;
    this.filed = new InstantReports(instantUs, List.of(), List.of());
    this.slotsEndAtUs = atUs;
  }

  long atUs() {
    return atUs;
  }

  /**
   * The zone is {@linkplain SlowZone slow}. Each subject is then tallied once, when all its living
   * members have reported, and only the last few of them are asked again.
   */
  void expectLateReports() {
    isZoneSlow = true;
  }

  /** Takes when the readings of a report had begun. */
  void onReadingsBegun(Begun ofReport) {
    begun = begun == null ? ofReport : begun.and(ofReport);
  }

  /** How long after their slots most reports had arrived; zero if most never did. */
  long lagUs() {
    return Math.max(0, mostArrivedAtUs.orElse(slotsEndAtUs) - slotsEndAtUs);
  }

  /** Returns the readings that it keeps of a source's expressions. */
  Readings readingsOf(SourceState source) {
    SourceReport said = reports.get(source);
    return said == null ? Readings.NONE : said.expressions();
  }

  boolean hasReportFrom(SourceState source) {
    return reports.containsKey(source);
  }

  /**
   * Expects a report from every source, as at a beat.
   *
   * @param lagUs the {@link #lagUs} of the previous beat
   */
  void expectAll(Session current, long lagUs, long nowUs) {
    BitSet all = current.assignment().occupied();
    long delayUs = current.slots().delayUs();
    slotsEndAtUs = atUs + delayUs + ReportTimes.SPREAD_US;
    expect(current, all, delayUs + lagUs, nowUs);
    hasLackedCrowd |= isCrowd(countAbsent() - awaited.cardinality());
    askAtUs = Math.max(nowUs, slotsEndAtUs + ReportTimes.SITE_ROUND_TRIP_US);
    if (filed.present().equals(all)) {
      digestAtUs = nowUs;
    }
  }

  /** The coordinator wants these sources' reports. Those not yet expected are asked for. */
  void onPoll(Session current, Poll poll, long nowUs, Requester requester) {
    BitSet added = notYetExpected(current, poll);
    expect(current, poll.sources(), 0, nowUs);
    digests().request(poll.wanted());
    added.and(awaited);
    added.stream().forEach(position -> requester.ask(current.roster().get(position), instantUs));
    transitionToAsking(Math.max(nowUs, slotsEndAtUs));
    if (awaited.isEmpty()) {
      digestAtUs = nowUs;
    }
  }

  /** A poll after the leases have ended gets what was collected, since its answers are overdue. */
  void onLatePoll(Session current, Poll poll, long nowUs) {
    BitSet added = notYetExpected(current, poll);
    expect(current, poll.sources(), 0, nowUs);
    neverAsked.or(added);
    if (state == State.LISTENING) {
      neverAsked.or(awaited);
    }
    digests().request(poll.wanted());
    givenUp.or(awaited);
    awaited.clear();
    transitionToAsking(nowUs);
    digestAtUs = nowUs;
  }

  private BitSet notYetExpected(Session current, Poll poll) {
    BitSet added = (BitSet) poll.sources().clone();
    if (session == current) {
      added.andNot(filed.expected());
    }
    return added;
  }

  /** Takes a source's first report for this instant, and whether its lease had run out. */
  void onReport(SourceState source, SourceReport report, boolean isLate, long nowUs) {
    reports.put(source, report);
    lastReportAtUs = nowUs;
    if (isLate) {
      late.add(source);
    }
    int position = source.position();
    if (state == State.DETACHED || position < 0 || !filed.expected().get(position)) {
      return;
    }
    file(position, nowUs);
    if (mostArrivedAtUs.isEmpty() && !areManyOverdue()) {
      mostArrivedAtUs = OptionalLong.of(nowUs);
    }
    if (state == State.LISTENING && askAtUs != NEVER) {
      askAtUs = areOnlyTheDeadAbsent() ? nowUs : Math.max(askAtUs, listenUntilUs(nowUs));
    }
    if (retryLimiter.onReport(position)) {
      askAtUs = nowUs;
    }
    digestAtUs = Math.min(digestAtUs, digestDueAtUs(nowUs));
  }

  /** The source has reported, and is awaited while its clock is checked. */
  void onReportSetAside(SourceState source, long nowUs) {
    int position = source.position();
    giveUpDatingAtUs = atUs + ReportTimes.giveUpDatingUs(roundTripUs.getAsLong());
    if (state != State.DETACHED
        && position >= 0
        && filed.expected().get(position)
        && nowUs < Math.max(giveUpDatingAtUs, deadlines.giveUpAtUs())) {
      setAside.set(position);
      awaited.set(position);
      askAtUs = Math.min(askAtUs, Math.max(nowUs, slotsEndAtUs) + ReportTimes.RETRY_US);
    }
  }

  void onProbe(Probe probe, long nowUs, Consumer<Digest> uplink) {
    if (state != State.DETACHED) {
      digests().request(probe);
      sendDigest(nowUs, uplink);
    }
  }

  /** Returns the reports that have come, or null if their positions are of an ended session. */
  @Nullable InstantReports filed() {
    return state == State.DETACHED ? null : filed;
  }

  /** A plan may come after the first digest, as it does in a new session. */
  void onPlan(Plan plan, long nowUs) {
    if (state != State.DETACHED && (awaitsPlan || digests().lacks(plan))) {
      digestAtUs = nowUs;
    }
  }

  /** The session has ended, and the positions of its roster no longer apply. */
  void detach() {
    state = State.DETACHED;
    session = null;
    digests = null;
    awaitsPlan = false;
    askAtUs = NEVER;
    digestAtUs = NEVER;
  }

  /** Sends the requests and the digest that are due, and returns when to be called again. */
  long advance(long nowUs, Requester requester, Consumer<Digest> uplink) {
    if (nowUs >= askAtUs && state == State.LISTENING) {
      maybeStopListening(nowUs, requester);
    } else if (nowUs >= askAtUs) {
      retry(nowUs, requester);
    }
    if (nowUs >= digestAtUs && awaitsUndescribedRun(nowUs)) {
      return Math.min(askAtUs, undescribedDueAtUs());
    } else if (nowUs >= digestAtUs) {
      sendDigest(nowUs, uplink);
    }
    return Math.min(askAtUs, digestAtUs);
  }

  /** An undescribed run has a slot too, and its report may be outside its range. */
  private boolean awaitsUndescribedRun(long nowUs) {
    return nowUs < undescribedDueAtUs()
        && session().assignment().timetable().isBeat(instantUs)
        && session().runs().awaitsAny(atUs, nowUs);
  }

  private long undescribedDueAtUs() {
    return slotsEndAtUs + ReportTimes.SITE_ROUND_TRIP_US;
  }

  private void expect(Session current, BitSet sources, long lateByUs, long nowUs) {
    if (session != current) {
      state = State.LISTENING;
      session = current;
      filed =
          new InstantReports(
              instantUs, current.assignment().sources(), current.assignment().metrics());
      digests = new InstantDigests(filed, current);
      awaited.clear();
      givenUp.clear();
      setAside.clear();
      twins.clear();
      neverAsked.clear();
      retryLimiter = new RetryLimiter();
      nextBatchAtUs = nowUs;
    }
    deadlines =
        CollectionDeadlines.of(
            Math.max(nowUs, atUs), atUs + lateByUs, slotsEndAtUs, roundTripUs.getAsLong());
    filed.expected().or(sources);
    for (int position : sources.stream().toArray()) {
      if (hasReportFrom(sourceAt(position))) {
        file(position, nowUs);
      } else if (sourceAt(position).isAwaited(Math.min(nowUs, atUs))) {
        awaited.set(position);
      }
    }
    digestAtUs = Math.min(digestAtUs, deadlines.firstDigestAtUs());
  }

  /** Even a source whose lease has ended is asked once, in case it reports to the other relay. */
  private void maybeStopListening(long nowUs, Requester requester) {
    if (nowUs < deadlines.firstDigestAtUs() && areManyOverdue()) {
      askAtUs = listenUntilUs(nowUs);
      return;
    }
    dropExpired(nowUs);
    BitSet notAwaited = (BitSet) filed.expected().clone();
    notAwaited.andNot(awaited);
    askAgain(notAwaited, requester);
    askAwaitedAgain(requester);
    transitionToAsking(nowUs);
    if (awaited.isEmpty()) {
      digestAtUs = nowUs;
    }
  }

  private void retry(long nowUs, Requester requester) {
    boolean anyWasAwaited = !awaited.isEmpty();
    dropExpired(nowUs);
    askAwaitedAgain(requester);
    transitionToAsking(nowUs);
    if (anyWasAwaited && awaited.isEmpty()) {
      digestAtUs = nowUs;
    }
  }

  private void transitionToAsking(long askedAtUs) {
    state = State.ASKING;
    long nextAtUs = askedAtUs + ReportTimes.retryUs(askedAtUs - slotsEndAtUs);
    if (!awaited.isEmpty()) {
      boolean isLast = askedAtUs < giveUpAtUs() && giveUpAtUs() < nextAtUs;
      askAtUs = isLast ? giveUpAtUs() : nextAtUs;
    } else {
      long lastAtUs =
          slotsEndAtUs
              + (givenUp.intersects(setAside)
                  ? ReportTimes.LAST_DATING_US
                  : ReportTimes.LAST_REQUEST_US);
      askAtUs = givenUp.isEmpty() || nextAtUs > lastAtUs ? NEVER : nextAtUs;
    }
  }

  /**
   * Many sources that are late together have probably stalled, and so may one that follows others.
   * A few that stay silent by themselves must not delay the answers that can do without them.
   */
  private long giveUpAtUs() {
    long quietAtUs = lastReportAtUs + ReportTimes.SHORTEST_ASKING_US;
    return areManyOverdue()
        ? deadlines.giveUpAtUs()
        : Math.min(deadlines.giveUpAtUs(), Math.max(deadlines.leasesEndAtUs(), quietAtUs));
  }

  /** Stops waiting once it is time to give up, but for reports that are being dated again. */
  private void dropExpired(long nowUs) {
    if (nowUs >= giveUpAtUs()) {
      givenUp.or(awaited);
      awaited.and(nowUs < giveUpDatingAtUs ? setAside : new BitSet());
    }
  }

  private void askAwaitedAgain(Requester requester) {
    BitSet overdue = (BitSet) awaited.clone();
    overdue.or(givenUp);
    askAgain(retryLimiter.choose(overdue, filed.expected().cardinality()), requester);
  }

  private void askAgain(BitSet positions, Requester requester) {
    if (isZoneSlow && areMany(countAbsent())) {
      return;
    }
    positions.stream()
        .filter(position -> !filed.isPresent(position))
        .mapToObj(this::sourceAt)
        .filter(source -> !hasReportFrom(source))
        .forEach(source -> requester.askAgain(source, instantUs));
  }

  private long listenUntilUs(long nowUs) {
    return Math.min(nowUs + ReportTimes.SITE_ROUND_TRIP_US, deadlines.firstDigestAtUs());
  }

  private boolean areManyOverdue() {
    return areMany(awaited.cardinality());
  }

  /**
   * A few sources whose leases ended at an earlier beat must not delay every digest after it. If
   * many leases have ended, it is more likely the relay that was cut off.
   */
  private boolean areOnlyTheDeadAbsent() {
    return awaited.isEmpty() && !areMany(countAbsent());
  }

  private int countAbsent() {
    return filed.expected().cardinality() - filed.present().cardinality();
  }

  private boolean isAnyLeftToAsk() {
    return state != State.ASKING && !filed.present().equals(filed.expected());
  }

  private boolean isCrowd(int sources) {
    return areMany(sources) || 2 * sources > filed.expected().cardinality();
  }

  private boolean areMany(int sources) {
    return areMany(sources, filed.expected().cardinality());
  }

  static boolean areMany(int sources, int ofAll) {
    return sources > Math.max(FEW_OVERDUE, ofAll / MANY_OVERDUE_ONE_IN);
  }

  /** The last awaited report is passed on at once, and any other waits for a batch. */
  private long digestDueAtUs(long nowUs) {
    if (!awaited.isEmpty() || isAnyLeftToAsk()) {
      return Math.max(nextBatchAtUs, deadlines.firstDigestAtUs());
    }
    return nowUs < deadlines.giveUpAtUs() && givenUp.isEmpty()
        ? nowUs
        : Math.max(nextBatchAtUs, nowUs);
  }

  private void file(int position, long nowUs) {
    SourceState source = sourceAt(position);
    awaited.clear(position);
    givenUp.clear(position);
    twins.set(position, !filed.isPresent(position) && source.isTwinned(nowUs));
    if (!filed.isPresent(position) && !twins.get(position)) {
      filed.add(position, requireNonNull(reports.get(source)));
      if (late.contains(source)) {
        filed.markLate(position);
      }
    }
  }

  private void sendDigest(long nowUs, Consumer<Digest> uplink) {
    awaitsPlan = session().checker().layout().plans() == 0;
    if (awaitsPlan) {
      digestAtUs = NEVER;
      return;
    }
    filed.expected().stream()
        .filter(position -> !filed.isPresent(position))
        .filter(position -> sourceAt(position).isTwinned(nowUs))
        .forEach(twins::set);
    boolean complete = awaited.isEmpty() && !givenUp.intersects(neverAsked);
    // A relay that has just taken over waits for every source, but one that has not said hello may
    // be dead.
    BitSet likely = new BitSet();
    awaited.stream()
        .filter(position -> sourceAt(position).incarnation() != null)
        .forEach(likely::set);
    if (isZoneSlow) {
      long lastBeatAtUs = atUs - session().assignment().timetable().beatUs();
      filed.expected().stream()
          .filter(position -> !hasReportFrom(sourceAt(position)))
          .filter(position -> sourceAt(position).isAwaited(lastBeatAtUs))
          .forEach(likely::set);
    }
    BitSet unusable = new BitSet();
    filed.expected().stream()
        .filter(position -> !filed.isPresent(position) && isExcused(sourceAt(position)))
        .forEach(unusable::set);
    // A relay that was cut off cannot say that the crowd which it has not heard is silent. That
    // holds of the last of the crowd too, once the others have been heard again.
    hasLackedCrowd |= isCrowd(countAbsent());
    boolean wasDeaf = countAbsent() > 0 && hasLackedCrowd && mayHaveBeenCutOff.test(atUs);
    Presence presence = filed.presence((BitSet) twins.clone(), unusable, complete && !wasDeaf);
    Digest digest = digests().next(presence, likely, nowUs);
    UndescribedRuns undescribed =
        session().runs().listAt(atUs, listedByUs, session().assignment().metrics(), nowUs);
    uplink.accept(digest.withBegun(begun).withUndescribed(undescribed));
    nextBatchAtUs =
        nowUs + (isZoneSlow ? ReportTimes.SLOW_SUPPLEMENT_US : ReportTimes.SUPPLEMENT_US);
    digestAtUs = NEVER;
    if (complete && givenUp.isEmpty()) {
      askAtUs = NEVER;
    }
  }

  /** Returns whether the lack of a source's report is no evidence that it is silent. */
  private boolean isExcused(SourceState source) {
    return source.hasArrived(instantUs) || source.mayBeMisled(instantUs, atUs);
  }

  private SourceState sourceAt(int position) {
    return session().roster().get(position);
  }

  private Session session() {
    return requireNonNull(session);
  }

  private InstantDigests digests() {
    return requireNonNull(digests);
  }
}
