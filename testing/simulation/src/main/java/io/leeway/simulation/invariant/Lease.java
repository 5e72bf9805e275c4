package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Liveness;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.ReceptionLog;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.truth.Truth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A silent source is never counted, and its silence is shown within a second of the lease's end: a
 * bounded answer needs a report from each member, expires in time, and does not hide a lease that
 * ran out.
 */
final class Lease implements Invariant {
  private static final long FLAG_WITHIN_US = 1_000_000;

  /** A silence must outlast the lease by a little before it has to be shown. */
  private static final long LEEWAY_US = 100_000;

  /** A stretch in which a client would have shown a query as bounded without a break. */
  private record Streak(long revision, long fromUs, long expiresUs) {}

  private record Shown(String query, Map<String, String> group) {}

  private final Truth truth;
  private final Map<Shown, Streak> streaks = new HashMap<>();

  Lease(Truth truth) {
    this.truth = truth;
  }

  @Override
  public void check(Claim claim) {
    Answer answer = claim.answer();
    Shown shown = new Shown(answer.query(), claim.labels());
    if (!claim.isBounded()) {
      streaks.remove(shown);
      return;
    }
    long timestampUs = answer.timestampUs();

    require(
        answer.expiresUs() <= timestampUs + leaseUs(timestampUs) + FLAG_WITHIN_US,
        "it expires too late",
        claim);
    require(truth.nowUs() <= answer.expiresUs(), "it was given out after it expired", claim);
    if (claim.query().expression().terms().stream().allMatch(Liveness::isOfLeases)) {
      checkNoSilentSourceIsUp(claim);
      return;
    }
    require(
        claim.possibleMembers().anyMatch(members -> allHeardSince(members, timestampUs)),
        "it vouches for a source that has not been heard since its timestamp",
        claim);
    checkNoLapseIsHidden(claim, extendStreak(shown, answer));
  }

  /** An answer about the leases themselves shows a silence in its value, and not in its status. */
  private void checkNoSilentSourceIsUp(Claim claim) {
    long timestampUs = claim.answer().timestampUs();
    Range value = claim.answer().range();
    if (value != null && claim.query().expression().toString().equals("sum(leeway_source_up)")) {
      require(
          claim
              .possibleMembers()
              .anyMatch(
                  members ->
                      members.stream()
                              .filter(id -> truth.hearing().heardSince(id, timestampUs))
                              .count()
                          >= value.lo()),
          "it counts a source as up that has not been heard since its timestamp",
          claim);
    }
  }

  private Streak extendStreak(Shown shown, Answer answer) {
    Streak old = streaks.get(shown);
    boolean unbroken =
        old != null && old.revision() == answer.revision() && truth.nowUs() <= old.expiresUs();
    long fromUs = old != null && unbroken ? old.fromUs() : truth.nowUs();
    Streak streak = new Streak(answer.revision(), fromUs, answer.expiresUs());
    streaks.put(shown, streak);
    return streak;
  }

  /**
   * Silences of more than two leases ago were checked with earlier answers of the streak. An answer
   * keeps the lease of its timestamp, even if a shorter one is set before it is first given out.
   */
  private void checkNoLapseIsHidden(Claim claim, Streak streak) {
    long leaseUs = leaseUs(Math.min(streak.fromUs(), claim.answer().timestampUs()));
    long dueUs = truth.nowUs() - leaseUs - FLAG_WITHIN_US;
    long fromUs = Math.max(streak.fromUs(), dueUs - 2 * leaseUs);
    for (String member : claim.possibleMembers().findFirst().orElseThrow()) {
      for (ReceptionLog.Silence silence : truth.hearing().silences(member, fromUs, dueUs)) {
        if (silence.lengthUs() > leaseUs + LEEWAY_US
            && isMemberThroughout(member, claim, silence)) {
          throw new Violation(this, "nothing showed " + member + "'s " + silence + claim);
        }
      }
    }
  }

  private boolean isMemberThroughout(String member, Claim claim, ReceptionLog.Silence silence) {
    return truth.catalogHistory().rostersBetween(silence.fromUs(), silence.untilUs()).stream()
        .allMatch(roster -> TrueValue.members(claim.query(), roster).contains(member));
  }

  private boolean allHeardSince(List<String> members, long instantUs) {
    return members.stream().allMatch(id -> truth.hearing().heardSince(id, instantUs));
  }

  private long leaseUs(long sinceUs) {
    return truth.catalogHistory().slowestTimetableSince(sinceUs).leaseUs();
  }
}
