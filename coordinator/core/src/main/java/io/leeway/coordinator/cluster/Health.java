package io.leeway.coordinator.cluster;

import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.coordinator.cluster.Peer.Comparison;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.RoundTrip;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.WallClock;
import org.jspecify.annotations.Nullable;

/**
 * Says what a coordinator may do. It may answer while its clock is sound and its copy of the
 * catalog is current. To write, it must also reach a quorum. One that is cut off may still answer
 * for the zones whose witnesses it reaches.
 */
public final class Health {
  /** The zones whose witnesses have confirmed a beat. */
  public enum Reach {
    NONE,
    /** There are some, but none sent a digest. */
    SILENT_ZONES,
    SOME_ZONES,
    /** All have confirmed it, and all sent digests. */
    ALL_ZONES
  }

  private final String self;
  private final Clock clock;
  private final CatalogReplica replica;
  private final Peers peers;
  private final PeerLog peerLog;
  private final WallClock wallClock;
  private final RoundTrip catalogRoundTrip = new RoundTrip();
  private boolean loaded;
  private boolean catalogCurrent;

  /** The coordinators have agreed on the log after the last beat by which that is due. */
  private boolean agreed;

  private Reach reach = Reach.NONE;
  private boolean clockSound;
  private boolean checking;
  private int stepsSeen;

  /**
   * Its clock has been compared with another since its last step, or there was none to compare it
   * with.
   */
  private boolean compared;

  /** Its clock has been stepped by more than is tolerable, and no peer has agreed with it since. */
  private boolean stepUnconfirmed;

  private long comparingSinceUs;
  private long checkedAtUs;
  private long lastCheckTookUs;

  private long checkedBeatUs = Long.MIN_VALUE;
  private long healthyAtUs;
  private long notEvictableAtUs;

  public Health(
      String self,
      Clock clock,
      CatalogReplica replica,
      Peers peers,
      PeerLog peerLog,
      WallClock wallClock) {
    this.self = self;
    this.peerLog = peerLog;
    this.clock = clock;
    this.replica = replica;
    this.peers = peers;
    this.wallClock = wallClock;
  }

  /** Whether the catalog has been read to its end at least once. */
  public boolean isLoaded() {
    return loaded;
  }

  public @Nullable ClockStep recentStep() {
    return wallClock.recentStep();
  }

  public boolean trustsClock() {
    return clockSound && stepsSeen == wallClock.steps();
  }

  /** Whether its clock is sound, and another coordinator's has agreed with it. */
  public boolean isClockConfirmed() {
    return clockSound && peers.count(Comparison.AGREES, clock.monotonicUs()) > 0;
  }

  /** Returns whether it has caught up with the catalog since it started. */
  public boolean hasLoaded() {
    return loaded;
  }

  /** Takes what the witnesses have made of the beat that has just closed. */
  public void onBeatClosed(Reach latest) {
    reach = latest;
  }

  /** Returns whether it may answer for the whole fleet. */
  public boolean mayAnswer() {
    return mayAnswerFor(Reach.ALL_ZONES);
  }

  /** Returns whether it may answer for at least so much of the fleet. */
  public boolean mayAnswerFor(Reach least) {
    return clockSound && (catalogCurrent || agreed || reach.compareTo(least) >= 0);
  }

  /**
   * Returns whether it is fit to work, and can reach neither a quorum nor all the other
   * coordinators.
   */
  public boolean isCutOff() {
    return mayVouch() && !catalogCurrent && !agreed;
  }

  /** Returns whether its clock is sound, and its copy has all that it has ever applied. */
  public boolean mayVouch() {
    return trustsClock() && peerLog.takesPart(replica.catalog());
  }

  /** Returns whether this or another coordinator is in touch, and is fit to serve a zone. */
  public boolean isAtHand(String coordinator, long nowUs) {
    return coordinator.equals(self)
        || (peers.isInTouch(coordinator, nowUs)
            && peerLog.hasLatelyTold(coordinator, replica.catalog().settings().timetable()));
  }

  public boolean mayWrite() {
    return clockSound && catalogCurrent;
  }

  /** Returns whether it may not write, and being behind with the log does not explain that. */
  public boolean lacksQuorum(long nowUs) {
    return !mayWrite() && !isBehind(nowUs);
  }

  /** A coordinator whose turns are long takes in little of the log at each, but it does read. */
  private boolean isBehind(long nowUs) {
    long readAtUs = peerLog.readAtUs();
    return replica.isCatchingUp(nowUs)
        || (peers.isLate(nowUs)
            && readAtUs > Math.max(healthyAtUs, nowUs - LivenessTimes.LONGEST_TURN_US));
  }

  /** Returns whether it may also tell others that their writes are made. */
  public boolean mayAcknowledge() {
    return mayWrite() && replica.catalog().placement().isEstablished(self) && !isListedElsewhere();
  }

  /** Returns whether its copy lists another process under its id. */
  public boolean isListedElsewhere() {
    return peerLog.isListedElsewhereIn(replica.catalog());
  }

  /**
   * What it tells its peers. One that is only behind with a flood of writes, or too overloaded to
   * hear the catalog, cannot write. But it still vouches for its zones, and to move them would put
   * the others behind too.
   */
  public boolean mayKeepZones(long nowUs) {
    return mayWrite()
        || (clockSound
            && (isBehind(nowUs) || peers.isOverloaded() || (agreed && peers.isAnyShedding()))
            && nowUs - healthyAtUs < LivenessTimes.LONGEST_CATCH_UP_US);
  }

  /** The least that the recent confirmations have taken. */
  public long catalogRoundTripUs() {
    return catalogRoundTrip.leastUs();
  }

  /** Why it may not answer, or null. */
  public @Nullable String problem() {
    if (!catalogCurrent && !agreed && reach != Reach.ALL_ZONES) {
      return reach == Reach.SOME_ZONES
          ? "it is cut off from the catalog and from part of the fleet, and answers only for the rest"
          : requireNonNullElse(peerLog.whyUnconfirmed(), "it cannot reach a quorum of the catalog");
    }
    if (!wallClock.isErrorKnown()) {
      return "its clock's error is unknown: check that chronyd is running and synchronised";
    }
    return clockSound ? null : "its clock has been stepped, or is not confirmed by the others";
  }

  /**
   * Whether the others may have evicted it by now. It would be unable to learn that, so its relays
   * must not rely on its word alone for who owns their zones.
   */
  public boolean mayBeEvicted(long nowUs) {
    return (loaded && !catalogCurrent && peers.areAllLost(nowUs))
        || nowUs - notEvictableAtUs > LivenessTimes.UNMEASURED.unhealthyGraceUs();
  }

  /**
   * Returns whether it answers for the whole fleet, beside peers that cannot write either. Its
   * witnesses then know of no later revision, so nobody has been seen to take its place.
   */
  public boolean answersThroughAnOutage(long nowUs) {
    return mayAnswer() && peers.areOnlyUnhealthyInTouch(nowUs);
  }

  /** Judges afresh, and returns when to be called again. */
  public long poll(TimeFix now) {
    long nowUs = now.monotonicUs();
    if (!loaded) {
      comparingSinceUs = nowUs;
    }
    if (!loaded || mayWrite()) {
      healthyAtUs = nowUs;
    }
    if (!loaded || mayKeepZones(nowUs) || !peers.mayAnyBeHealthy(nowUs)) {
      notEvictableAtUs = nowUs;
    }
    if (stepsSeen != wallClock.steps()) {
      stepsSeen = wallClock.steps();
      // However small, a step may be all that shows of a long sleep and a step back.
      compared = false;
      comparingSinceUs = nowUs;
      peers.forgetAgreements(nowUs);
    }
    clockSound = loaded && isClockSound(now);
    if (isClockConfirmed()) {
      peers.forgetDisagreementsOfLost(nowUs);
    }
    long beatUs = replica.catalog().settings().timetable().beatAtOrBefore(now.time().earliestUs());
    if (!checking && (beatUs != checkedBeatUs || !catalogCurrent)) {
      checking = true;
      checkedAtUs = nowUs;
      checkedBeatUs = beatUs;
      replica.whenWritable(this::onChecked);
    }
    // An overloaded coordinator may not have read the reply yet. Standing down would send its
    // clients and its zones to others that are as busy, so it waits until the check itself fails.
    long overdueAtUs =
        Math.max(
            checkedAtUs + AnswerTimes.confirmationOverdueUs(lastCheckTookUs), peers.lateUntilUs());
    catalogCurrent &= !(checking && nowUs >= overdueAtUs);
    return Math.min(
        checking && catalogCurrent ? overdueAtUs : Long.MAX_VALUE, checkAgreement(now, beatUs));
  }

  private long checkAgreement(TimeFix now, long beatUs) {
    long nowUs = now.monotonicUs();
    if (peerLog.agreedBeatUs() >= beatUs) {
      agreed = true;
      return Long.MAX_VALUE;
    }
    long waitUs = AnswerTimes.confirmationOverdueUs(peers.longestRoundTripUs(nowUs));
    long overdueAtUs = Math.max(now.monotonicAfter(beatUs + waitUs), peers.lateUntilUs());
    long lastBeatUs = replica.catalog().settings().timetable().beatAtOrBefore(beatUs - 1);
    agreed = peerLog.agreedBeatUs() >= lastBeatUs && nowUs < overdueAtUs;
    return agreed ? overdueAtUs : Long.MAX_VALUE;
  }

  private void onChecked(boolean current) {
    checking = false;
    lastCheckTookUs = clock.monotonicUs() - checkedAtUs;
    if (current) {
      catalogRoundTrip.onSample(lastCheckTookUs);
    }
    catalogCurrent = current;
    loaded |= current;
  }

  private boolean isClockSound(TimeFix now) {
    int agreeing = peers.count(Comparison.AGREES, now.monotonicUs());
    int disagreeing = peers.count(Comparison.DISAGREES, now.monotonicUs());
    compared |=
        agreeing > 0
            || peers.isAlone()
            || now.monotonicUs() - comparingSinceUs > ClockTimes.COMPARISON_WAIT_US;
    // Drift is left out, or a step that is tolerated now could cost an eviction many seconds later.
    long stepUs =
        now.time().widthUs()
            - wallClock.wallClockOnly().time().widthUs()
            - wallClock.driftSinceStepUs();
    boolean largeStep = stepUs > ClockTimes.TOLERABLE_STEP_US;
    stepUnconfirmed = (stepUnconfirmed || largeStep) && agreeing == 0 && !peers.isAlone();
    return compared
        && wallClock.isErrorKnown()
        && disagreeing <= agreeing
        && !largeStep
        && !stepUnconfirmed;
  }
}
