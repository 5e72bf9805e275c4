package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Outliers;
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

  /** The session may have a later roster, whose new records then belong on the list too. */
  public static UndescribedRuns of(
      Digest digest, List<Metric> metrics, Zone inSession, Zone inRoster) {
    if (inSession.version() == inRoster.version()) {
      return digest.undescribed();
    }
    List<UndescribedRun> recordedSince = new ArrayList<>();
    for (Member member : inSession.members()) {
      int position = inRoster.positionOf(member.id());
      if (position < 0 || !inRoster.member(position).equals(member)) {
        recordedSince.add(asCompared(digest, metrics, member, inSession.positionOf(member.id())));
      }
    }
    return digest.undescribed().and(UndescribedRuns.of(recordedSince));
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
