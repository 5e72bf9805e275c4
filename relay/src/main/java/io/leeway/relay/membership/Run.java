package io.leeway.relay.membership;

import io.leeway.model.membership.RunId;
import io.leeway.model.membership.RunState;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.RunTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.evidence.LastHeard;
import org.jspecify.annotations.Nullable;

/** One run of an agent, as far as this relay knows it. Its times are on the monotonic clock. */
final class Run {
  static final long NEVER = Long.MIN_VALUE / 2;

  /** It is {@link RunId#UNKNOWN} for an agent that has no key yet, or no session. */
  final long number;

  /** The number that it gives itself, which only a session proves to be of a living run. */
  long claimed;

  final LastWord lastWord = new LastWord();

  final Member member;
  final Fingerprint fingerprint;

  /** What it last told of its gauges while it did not count. */
  final LastHeard values = new LastHeard();

  /** Whether the active relay has known it while it knew of no record of its id. */
  boolean wasUnrecorded;

  /** Whether its id has had a record in its time. One that is not yet settled may seem gone. */
  boolean hasMetARecord;

  /** Whether the catalog has since made the first record of its id, for this run. */
  boolean isFirst;

  /** Whether a restore has shown that its id is older than the catalog. */
  boolean isOfRestoredId;

  long firstHeardAtUs;
  long heardAtUs;

  /** It has been heard at least once a lease since then. */
  long steadySinceUs;

  /** It is missing from the instants after this, which for a new server is before it had a key. */
  long knownSinceUs;

  /** Whether the active relay has heard it, and not only a standby. */
  boolean isServed;

  /** The number of the run that its process has stopped for it, or else its own. */
  long predecessor;

  /** The number of the recorded run that it has succeeded, or else its own. */
  long replaces;

  /** When that run had last been heard. One that is heard again has not been succeeded. */
  long replacedHeardAtUs = NEVER;

  /** Whether it has taken over from a ready run with the same description. */
  boolean inheritsReadiness;

  /**
   * When the first beat passes whose roster describes it, or the end of time if none is known to.
   */
  long describedFromUs = Long.MAX_VALUE;

  /** Why it has no key, or why the catalog does not record it. */
  @Nullable RunState obstacle;

  boolean leaving;
  long toldAtUs = NEVER;
  private long endedAtUs = NEVER;

  Run(long number, Member member, long heardAtUs) {
    this.number = number;
    this.claimed = number;
    this.member = member;
    this.fingerprint = member.fingerprint();
    this.predecessor = number;
    this.replaces = number;
    this.firstHeardAtUs = heardAtUs;
    this.heardAtUs = heardAtUs;
    this.steadySinceUs = heardAtUs;
    this.knownSinceUs = heardAtUs;
  }

  boolean hasKey() {
    return number != RunId.UNKNOWN;
  }

  void onHeard(long atUs, Timetable timetable) {
    if (atUs - heardAtUs > timetable.leaseUs()) {
      steadySinceUs = atUs;
    }
    heardAtUs = Math.max(heardAtUs, atUs);
  }

  /**
   * Notes whether a message says goodbye. Messages may be reordered, so the last one sent decides.
   */
  void noteLeaving(boolean saysGoodbye, long sentAtUs) {
    if (lastWord.advanceTo(sentAtUs)) {
      setLeaving(saysGoodbye);
    }
  }

  void setLeaving(boolean saysGoodbye) {
    if (leaving != saysGoodbye) {
      leaving = saysGoodbye;
      endedAtUs = NEVER;
      toldAtUs = NEVER;
    }
  }

  /** One hello with no session may be a replay, or be answered a moment later. */
  boolean keepsGreetingInVain(Timetable timetable) {
    return obstacle == RunState.UNANSWERED && heardAtUs - steadySinceUs >= timetable.leaseUs() / 2;
  }

  boolean isDescribed() {
    return describedFromUs != Long.MAX_VALUE;
  }

  boolean isAlive(long nowUs, Timetable timetable) {
    return nowUs - heardAtUs <= timetable.leaseUs();
  }

  /** A digest may still be made of an instant from before this run took the place of another. */
  void followOn(Run earlier) {
    knownSinceUs = Math.min(knownSinceUs, earlier.knownSinceUs);
  }

  /** Returns whether this run, which is listed as a twin, may also be asking for another key. */
  boolean mayHaveAskedAs(Run keyless) {
    return obstacle == RunState.TWIN && !isDescribed() && hasLabelsOf(keyless.member);
  }

  boolean hasLabelsOf(Member other) {
    return member.labels().equals(other.labels());
  }

  /** Returns whether both runs were alive at one time. */
  boolean overlaps(Run other) {
    return firstHeardAtUs < other.heardAtUs && other.firstHeardAtUs < heardAtUs;
  }

  /**
   * Returns whether this run has taken the place of one that was last heard at a time. It must have
   * begun after that, or have been heard steadily while the other was not.
   */
  boolean outlasts(long otherHeardAtUs, long nowUs, Timetable timetable) {
    long patienceUs = RunTimes.successionUs(timetable);
    return firstHeardAtUs > otherHeardAtUs
        ? nowUs - otherHeardAtUs >= patienceUs
        : heardAtUs - Math.max(otherHeardAtUs, steadySinceUs) >= patienceUs;
  }

  /** Takes the catalog's word that the run has ended, unless it is heard from a time on. */
  void end(long atUs) {
    endedAtUs = atUs;
  }

  void onRecorded() {
    endedAtUs = NEVER;
    obstacle = null;
    replaces = number;
  }

  boolean hasEnded() {
    return endedAtUs != NEVER && (leaving || heardAtUs < endedAtUs);
  }

  boolean isRefused() {
    return obstacle != null && obstacle.isRefused();
  }
}
