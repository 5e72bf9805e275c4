package io.leeway.relay.evidence;

import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import org.jspecify.annotations.Nullable;

/**
 * A source's lease. One that runs out must be shown to clients, even if a late report fills the
 * gap. So the source is marked as late, and its answers widened, until the beat is over. The next
 * beat comes after every answer from before the silence has expired, so no client can go from one
 * to the other without a break. {@link io.leeway.catalog.state.LeaseChange} keeps that true if the
 * beats move.
 *
 * <p>Only the time that a report waits inside a stalled relay is forgiven. The lease has run out
 * all the same if its agent's stamps show that two successive reports were sent more than a lease
 * apart.
 */
public final class Lease {
  private static final long NEVER = Long.MIN_VALUE / 2;

  /**
   * When a report was sent, by its agent's monotonic clock.
   *
   * @param offsetUs how far the agent took the true time to be ahead of that clock
   */
  private record Stamp(long incarnation, long sentAtUs, long offsetUs) {
    static @Nullable Stamp of(Report report) {
      Dating dating = report.dating();
      return dating == null
          ? null
          : new Stamp(
              report.incarnation(),
              report.sentAtUs(),
              dating.sent().earliestUs() - report.sentAtUs());
    }

    /** Two stamps tell the time between them unless the clock has turned out to be wrong. */
    boolean isComparableTo(Stamp other) {
      return incarnation == other.incarnation
          && Math.abs(offsetUs - other.offsetUs) <= ReportTimes.SITE_ROUND_TRIP_US;
    }
  }

  private long renewedAtUs = NEVER;
  private long missedBeatUs = NEVER;

  /** The latest beat that would have been missed, but for the agent's stamps. */
  private long forgivenBeatUs = NEVER;

  /** That of the last renewal, if it had one. */
  private @Nullable Stamp stamp;

  /**
   * Renews it with a report, and returns whether that report came in time.
   *
   * @param stalledUs how long the report can have waited in the socket of a stalled relay
   */
  public boolean renew(Report report, TimeFix now, long stalledUs, Timetable timetable) {
    Stamp next = Stamp.of(report);
    long nowUs = now.monotonicUs();
    long arrivedAtUs = nowUs;
    long renewsFromUs = nowUs;
    if (stamp != null && next != null && next.isComparableTo(stamp)) {
      long apartUs = Math.max(0, next.sentAtUs() - stamp.sentAtUs());
      long sentByUs = renewedAtUs + apartUs;
      if (apartUs > timetable.leaseUs()) {
        arrivedAtUs = Math.max(nowUs, sentByUs);
      } else if (nowUs - renewedAtUs > timetable.leaseUs()) {
        arrivedAtUs = Math.max(nowUs - stalledUs, sentByUs);
        renewsFromUs = sentByUs;
      }
    } else {
      withdrawForgiveness();
    }
    noteIfMissed(timetable.beatAtOrBefore(report.instantUs()), arrivedAtUs, now, timetable);
    noteIfPresentBeatMissed(arrivedAtUs, now, timetable);
    renewedAtUs = renewsFromUs;
    stamp = next;
    return holdsAt(report.instantUs(), timetable);
  }

  /** Returns whether no lapse has been found that an instant's answers must show. */
  public boolean holdsAt(long instantUs, Timetable timetable) {
    long beatUs = timetable.beatAtOrBefore(instantUs);
    return beatUs > missedBeatUs;
  }

  /** Returns whether it holds at an instant only on the word of the agent's own stamps. */
  public boolean restsOnStampsAt(long instantUs, Timetable timetable) {
    return forgivenBeatUs >= timetable.beatAtOrBefore(instantUs);
  }

  /**
   * Renews it with any message. A hello gives a relay that is new to the source a start for the
   * lease. Otherwise it must assume the previous beat, and its uncertainty about that can be more
   * than the lease's grace.
   */
  public void renew(TimeFix now, Timetable timetable) {
    withdrawForgiveness();
    noteIfPresentBeatMissed(now.monotonicUs(), now, timetable);
    renewedAtUs = now.monotonicUs();
    stamp = null;
  }

  /** The relay's host may have slept since then, so the renewal may be older than it seems. */
  public void forgetRenewalBefore(long awakeSinceUs) {
    if (renewedAtUs <= awakeSinceUs) {
      renewedAtUs = NEVER;
      stamp = null;
    }
  }

  /** A renewal must not hide a lapse from the present beat, whichever that is. */
  private void noteIfPresentBeatMissed(long arrivedAtUs, TimeFix now, Timetable timetable) {
    noteIfMissed(timetable.beatAtOrBefore(now.time().earliestUs()), arrivedAtUs, now, timetable);
    noteIfMissed(timetable.beatAtOrBefore(now.time().latestUs()), arrivedAtUs, now, timetable);
  }

  /** A report that waited is dated again before it counts, which shows if its stamp was wrong. */
  private void withdrawForgiveness() {
    missedBeatUs = Math.max(missedBeatUs, forgivenBeatUs);
    forgivenBeatUs = NEVER;
  }

  private void noteIfMissed(long beatUs, long arrivedAtUs, TimeFix now, Timetable timetable) {
    long latestUs = now.time().latestUs();
    if (missedBeatUs > latestUs + timetable.beatUs()) {
      // The relay's time was ahead then, and the lapse must not count until that beat comes.
      missedBeatUs = timetable.beatAtOrBefore(latestUs);
    }
    // Answers from before the previous beat have expired, which has shown any silence before it. A
    // relay that is unsure when that beat was must take it to be as long ago as it may be.
    long silentSinceUs = Math.max(renewedAtUs, now.monotonicBefore(beatUs) - timetable.beatUs());
    if (arrivedAtUs - silentSinceUs > timetable.leaseUs()) {
      missedBeatUs = Math.max(missedBeatUs, beatUs);
    } else if (now.monotonicUs() - silentSinceUs > timetable.leaseUs()) {
      forgivenBeatUs = beatUs;
    }
  }
}
