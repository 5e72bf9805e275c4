package io.leeway.relay;

import io.leeway.link.evidence.PartnersIdle;
import io.leeway.link.evidence.Refill;
import io.leeway.protocol.time.Timetable;
import java.util.List;

/**
 * Decides whether an active relay's last values still count in its next session, which they do
 * unless its partner has been active since. An owner that it hears would have told it to stand by.
 * While it hears no owner, most agents would turn from it to a relay that took over. But a partner
 * may have reached only a few, so the next owner must also vouch that the partner has stood by.
 */
final class Tenure {
  /** What becomes of the last values at a new session. */
  enum Values {
    COUNT,
    AWAIT_PARTNER,
    ARE_LOST
  }

  private boolean isActive;
  private long ownerHeardAtUs;

  /** From when its partner must have stood by, for the values that are waiting to count. */
  private long unvouchedSinceUs;

  /** Whether that wait began with this session. */
  private boolean beganLate;

  /** The partners that it was last told of, and those of them that must vouch. */
  private List<String> partners = List.of();

  private List<String> partnersToVouch = List.of();

  /** How many sources reported for the last whole beat before the owner was last heard. */
  private int usualReports;

  /** Whether most of those have been missing at some beat since. */
  private boolean hasLapsed;

  private long beatUs = Long.MIN_VALUE / 2;
  private long beatHeardAtUs;
  private int reports;
  private int reportsBefore;

  /** Takes each frame from the coordinator that gave the last assignment. */
  void onOwnerHeard(boolean active, long nowUs) {
    isActive = active;
    ownerHeardAtUs = nowUs;
    usualReports = reportsBefore;
    hasLapsed = false;
  }

  /** Takes each report of a source on the roster. One that is repeated counts only once. */
  void onReport(SourceState source, long instantUs, Timetable timetable, long nowUs) {
    if (!timetable.isBeat(instantUs) || source.hasArrived(instantUs)) {
      return;
    }
    // An agent whose clock is far ahead must not stop the count for good.
    boolean isNextBeat = instantUs > beatUs || nowUs - beatHeardAtUs > timetable.leaseUs();
    if (isNextBeat && instantUs != beatUs) {
      hasLapsed |= 2 * reports < usualReports || instantUs > timetable.beatAfter(beatUs);
      reportsBefore = reports;
      reports = 0;
      beatUs = instantUs;
      beatHeardAtUs = nowUs;
    }
    reports += instantUs == beatUs ? 1 : 0;
  }

  Values onNewSession(Timetable timetable, long nowUs) {
    beganLate = false;
    if (isActive && nowUs - ownerHeardAtUs <= timetable.leaseUs()) {
      return Values.COUNT;
    }
    beganLate = true;
    unvouchedSinceUs = ownerHeardAtUs;
    partnersToVouch = partners;
    // The reports of the present beat may still be waiting to be read.
    boolean hearsItsZone =
        usualReports > 0 && !hasLapsed && nowUs - beatHeardAtUs <= 2 * timetable.beatUs();
    return isActive && hearsItsZone ? Values.AWAIT_PARTNER : Values.ARE_LOST;
  }

  /** Returns whether the values that are waiting now count, since its old owner has come back. */
  boolean onRefill(Refill refill) {
    return beganLate && refill.followsItself();
  }

  /** Returns whether the values that are waiting now count. */
  boolean onPartners(PartnersIdle told, long nowUs) {
    partners = told.partners().isEmpty() ? partners : told.partners();
    return told.partners().containsAll(partnersToVouch) && told.forUs() >= nowUs - unvouchedSinceUs;
  }
}
