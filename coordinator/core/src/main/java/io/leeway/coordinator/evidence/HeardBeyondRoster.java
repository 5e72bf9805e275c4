package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.Presence;
import io.leeway.link.evidence.RangeCheck;
import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.List;

/** Finds the runs that a digest's relay hears, and that an instant's roster does not describe. */
public final class HeardBeyondRoster {
  private HeardBeyondRoster() {}

  /**
   * Returns the digest's list, with the records that only the digest's version of the zone has. If
   * that version is the earlier one, their runs have ended, and only those that come back are
   * added. Amendments have no order, so the same goes for a run that one has taken out or replaced.
   */
  public static UndescribedRuns of(
      Digest digest, RelaySession session, Zone inSession, Zone inRoster) {
    if (inSession.version() == inRoster.version()) {
      return digest.undescribed();
    }
    boolean isLater = inSession.revision() >= inRoster.revision();
    List<UndescribedRun> others = new ArrayList<>();
    for (Member member : inSession.members()) {
      int recorded = inRoster.positionOf(member.id());
      if (recorded < 0 || !inRoster.member(recorded).equals(member)) {
        int position = inSession.positionOf(member.id());
        boolean hasLeft = session.hasLeftUnrecorded(member);
        if ((isLater && !hasLeft) || comesBack(member, position, digest.presence(), session)) {
          others.add(asCompared(digest, session.metrics(), member, position));
        }
      }
    }
    return digest.undescribed().and(UndescribedRuns.of(others));
  }

  /** A retired agent that is heard enrols again, and a replaced one is its successor's twin. */
  private static boolean comesBack(
      Member member, int position, Presence presence, RelaySession session) {
    return presence.twins().get(position)
        || (presence.present().get(position) && session.wasRetired(member.id()));
  }

  /**
   * Returns a member of the session as an undescribed run, with the sides on which it is outside.
   */
  private static UndescribedRun asCompared(
      Digest digest, List<Metric> metrics, Member member, int position) {
    UndescribedRun run = new UndescribedRun(member, RunState.JOINING);
    for (RangeCheck check : digest.ranges()) {
      Outliers outliers = check.outliers().and(check.inMoves());
      run.noteCompared(
          metrics.get(outliers.metric()),
          outliers.below().get(position),
          outliers.above().get(position));
    }
    return run;
  }
}
