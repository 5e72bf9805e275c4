package io.leeway.relay.evidence;

import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;

/**
 * A source's lease. One that runs out must be shown to clients, even if a late report could fill
 * the gap. So the source is not vouched for again until the beat is over. The next beat comes after
 * every answer from before the silence has expired, so no client can go from one to the other
 * without a break. {@link io.leeway.catalog.state.LeaseChange} keeps that true if the beats move.
 */
public final class Lease {
  private static final long NEVER = Long.MIN_VALUE / 2;

  private long renewedAtUs = NEVER;
  private long missedBeatUs = NEVER;

  /** Renews it with a report for an instant, and returns whether that report may count. */
  public boolean renew(long instantUs, TimeFix now, Timetable timetable) {
    long beatUs = timetable.beatAtOrBefore(instantUs);
    noteIfMissed(beatUs, now, timetable);
    renew(now, timetable);
    return beatUs > missedBeatUs;
  }

  /**
   * Renews it with any message. A hello gives a relay that is new to the source a start for the
   * lease. Otherwise it must assume the previous beat, and its uncertainty about that can be more
   * than the lease's grace.
   */
  public void renew(TimeFix now, Timetable timetable) {
    // The renewal must not hide a lapse from the present beat, whichever that is.
    noteIfMissed(timetable.beatAtOrBefore(now.time().earliestUs()), now, timetable);
    noteIfMissed(timetable.beatAtOrBefore(now.time().latestUs()), now, timetable);
    renewedAtUs = now.monotonicUs();
  }

  /** The relay's host may have slept since then, so the renewal may be older than it seems. */
  public void forgetRenewalBefore(long awakeSinceUs) {
    if (renewedAtUs <= awakeSinceUs) {
      renewedAtUs = NEVER;
    }
  }

  private void noteIfMissed(long beatUs, TimeFix now, Timetable timetable) {
    long latestUs = now.time().latestUs();
    if (missedBeatUs > latestUs + timetable.beatUs()) {
      // The relay's time was ahead then, and the lapse must not count until that beat comes.
      missedBeatUs = timetable.beatAtOrBefore(latestUs);
    }
    // Answers from before the previous beat have expired, which has shown any silence before it. A
    // relay that is unsure when that beat was must take it to be as long ago as it may be.
    long silentSinceUs = Math.max(renewedAtUs, now.monotonicBefore(beatUs) - timetable.beatUs());
    if (now.monotonicUs() - silentSinceUs > timetable.leaseUs()) {
      missedBeatUs = Math.max(missedBeatUs, beatUs);
    }
  }
}
