package io.leeway.relay;

import io.leeway.link.Stamp;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Begun;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ClockSync;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The time as a relay tells it to its agents, and what the zone's owner needs to prove it.
 *
 * <p>A relay cannot see that both its clocks have stood still. So each digest says when, by the
 * relay's monotonic clock, its readings had begun, and the owner checks that against the arrival of
 * a frame that left after the reports had come. An earlier frame proves nothing, since the relay
 * may have stood still since. For that check to pass, the relay takes the time to be as late as a
 * frame that it sent now would arrive, and a margin later. Only liveness depends on that estimate.
 *
 * <p>Nor can it see that its clocks gain, as while chronyd slews them. So a digest also says
 * whether the frames that have come from coordinators prove that its instant had passed when the
 * relay took it to have. If they do not, the owner looks for a gain in the arrival of its stamp.
 */
final class ProvableTime {
  private static final int FRAMES_KEPT = 16;

  private final ClockSync sync;
  private final Uplink uplink;
  private final Clock clock;
  private final ProofMargin margin = new ProofMargin();

  /** When the last few frames that told the time came, and when they had been sent. */
  private final Deque<TimeFix> told = new ArrayDeque<>();

  private long stampedAtUs = Long.MIN_VALUE;
  private long repeatAtUs = Long.MAX_VALUE;

  ProvableTime(Clock clock, ClockSync sync, Uplink uplink) {
    this.clock = clock;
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

  /**
   * Returns when a report's readings had begun. It was sent no later than it arrived, and says how
   * long before that they began. A pause of either host can only have made them earlier.
   */
  Begun begun(Report report, TimeFix arrival) {
    long atUs = arrival.monotonicBefore(report.instantUs());
    Dating dating = report.dating();
    if (dating != null) {
      atUs -= dating.spareUs(arrival.time());
    }
    if (sync.believesWall()) {
      // No arrival can check a declared clock more finely than this, so the rest is assumed of it.
      atUs -= asProvable(arrival).time().latestUs() - arrival.time().latestUs();
    }
    return new Begun(atUs, Math.max(atUs, arrival.monotonicUs()), passedAtUs(report, arrival));
  }

  /** An agent may still go by a time that this relay told it, and has since corrected. */
  private long passedAtUs(Report report, TimeFix arrival) {
    Dating dating = report.dating();
    if (sync.believesWall()) {
      return Begun.PROVED;
    }
    long atUs = arrival.monotonicAfter(report.instantUs());
    return dating == null
        ? atUs
        : Math.min(atUs, arrival.monotonicUs() - (dating.sent().earliestUs() - report.instantUs()));
  }

  /** Takes the time at which a coordinator sent a frame that has just arrived. */
  void onTold(TimeInterval sent) {
    if (told.size() == FRAMES_KEPT) {
      told.remove();
    }
    told.add(new TimeFix(clock.monotonicUs(), sent));
  }

  /** Has the next digest bring a new stamp, since the owner could not use the last. */
  void onUnproved() {
    margin.onUnproved(clock.monotonicUs());
    stampedAtUs = Long.MIN_VALUE;
  }

  /** Sends a digest, after a stamp if no earlier one can prove it. */
  void send(Digest digest) {
    Begun begun = digest.begun();
    if (begun != null && begun.provableFromUs() > stampedAtUs) {
      stamp(ClockTimes.STAMP_REPEAT_US);
    }
    uplink.send(
        begun != null && hadPassed(digest.instantUs(), begun.passedAtUs())
            ? digest.withBegun(new Begun(begun.atUs(), begun.provableFromUs(), Begun.PROVED))
            : digest);
  }

  /** Returns whether a frame proves that an instant had passed, however the clock is slewed. */
  private boolean hadPassed(long instantUs, long atUs) {
    for (TimeFix frame : told) {
      long slewUs = Math.max(0, instantUs - frame.time().earliestUs()) / ClockTimes.PARTS_OF_A_SLEW;
      if (frame.monotonicAfter(instantUs) + slewUs - ClockTimes.UNSEEN_GAIN_US <= atUs) {
        return true;
      }
    }
    return false;
  }

  /** Repeats a stamp if that is due, and returns when to be called again. */
  long poll(long nowUs) {
    if (nowUs >= repeatAtUs) {
      stamp(4 * (repeatAtUs - stampedAtUs));
    }
    return repeatAtUs;
  }

  /** A stamp may be lost or slow, so it is repeated while that is quicker than being asked. */
  private void stamp(long repeatAfterUs) {
    stampedAtUs = clock.monotonicUs();
    uplink.send(new Stamp(stampedAtUs));
    long askingUs = Math.min(uplink.roundTripUs(), Timetable.LONGEST_ROUND_TRIP_US);
    repeatAtUs = repeatAfterUs < askingUs ? stampedAtUs + repeatAfterUs : Long.MAX_VALUE;
  }

  private TimeFix asProvable(TimeFix now) {
    long latestUs =
        Math.max(now.time().latestUs(), uplink.arrivalUs(now.monotonicUs()))
            + margin.lengthUs(uplink.roundTripUs(), uplink.jitterUs(), now.monotonicUs());
    return new TimeFix(now.monotonicUs(), new TimeInterval(now.time().earliestUs(), latestUs));
  }
}
