package io.leeway.relay;

import io.leeway.link.Stamp;
import io.leeway.link.evidence.Digest.Begun;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.ClockSync;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.time.RecentFixes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import org.jspecify.annotations.Nullable;

/**
 * The time as a relay tells it to its agents, and what the zone's owner needs to prove it.
 *
 * <p>A relay cannot see that both its clocks have stood still. So each digest says when, by the
 * relay's monotonic clock, its readings had begun, and the owner checks that against the arrivals
 * of the relay's frames. For that check to pass, the relay takes the time to be as late as a frame
 * that it sent now would arrive, and a margin later. Only liveness depends on that estimate.
 */
final class ProvableTime {
  private final ClockSync sync;
  private final Uplink uplink;
  private final RecentFixes told = new RecentFixes();
  private long stampedBeatUs = Long.MIN_VALUE;

  ProvableTime(ClockSync sync, Uplink uplink) {
    this.sync = sync;
    this.uplink = uplink;
  }

  /** Returns the time now, or null if it is not known. A declared clock is believed as it is. */
  @Nullable TimeFix read() {
    TimeFix now = sync.read();
    return now == null || sync.believesWall() ? now : asProvable(now);
  }

  /** Returns the time of a recent arrival, or the time now if the host may have slept since. */
  @Nullable TimeFix at(long arrivedAtUs) {
    TimeFix now = read();
    return now == null || arrivedAtUs >= now.monotonicUs() || arrivedAtUs <= sync.awakeSinceUs()
        ? now
        : new TimeFix(arrivedAtUs, now.at(arrivedAtUs));
  }

  /** Notes that an agent has been told the time. */
  void onTold(TimeFix now, Timetable timetable) {
    told.add(now, timetable.answerLifetimeUs());
  }

  /** Returns when a credible report's readings had begun. */
  Begun begun(Report report, TimeFix now) {
    long atUs = now.monotonicBefore(report.instantUs());
    // However steady the readings were, a pause after an earlier frame could hide the agent's lag.
    long provableFromUs = atUs - ClockTimes.UNSEEN_LAG_US;
    Dating dating = report.dating();
    if (dating != null && dating.basis() == Dating.Basis.CONFIRMED) {
      // The agent went by a time that it was told after the instant, when this clock may have
      // lagged.
      long toldAtUs = told.latestBefore(report.instantUs(), atUs - ClockTimes.UNSEEN_LAG_US);
      atUs = Math.max(atUs, toldAtUs);
      // The agent counted back through any pause of this host, which only a later frame rules out.
      provableFromUs = now.monotonicUs();
      atUs -= Math.min(dating.coveredUs(), ClockTimes.UNSEEN_LAG_US);
    } else if (dating != null) {
      long latenessUs = Math.max(0, now.time().latestUs() - dating.sent().latestUs());
      atUs -= dating.coveredUs() - latenessUs;
    }
    // No arrival can check a declared clock more finely than this, so the rest is assumed of it.
    long assumedUs =
        sync.believesWall() ? asProvable(now).time().latestUs() - now.time().latestUs() : 0;
    return new Begun(atUs - assumedUs, Math.max(atUs, provableFromUs) - assumedUs);
  }

  /** Sends a stamp once the readings of each beat have begun, and returns when the next is due. */
  long poll(TimeFix now, Timetable timetable) {
    long latestUs = (sync.believesWall() ? asProvable(now) : now).time().latestUs();
    long beatUs = timetable.beatAtOrBefore(latestUs);
    if (beatUs != stampedBeatUs) {
      stampedBeatUs = beatUs;
      uplink.send(new Stamp(now.monotonicUs()));
    }
    return now.monotonicUs() + timetable.beatAfter(beatUs) - latestUs;
  }

  private TimeFix asProvable(TimeFix now) {
    long latestUs =
        Math.max(now.time().latestUs(), uplink.arrivalUs(now.monotonicUs()))
            + ClockTimes.proofMarginUs(uplink.jitterUs());
    return new TimeFix(now.monotonicUs(), new TimeInterval(now.time().earliestUs(), latestUs));
  }
}
