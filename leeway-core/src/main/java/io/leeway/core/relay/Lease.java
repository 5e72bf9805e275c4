package io.leeway.core.relay;

import io.leeway.protocol.time.Rhythm;
import io.leeway.protocol.time.TimeFix;
import org.jspecify.annotations.Nullable;

/**
 * A source's lease. One that runs out must be shown to clients, even if a late report could fill
 * the gap. So the source is not vouched for again until the beat is over, which yields a widened
 * answer, and until every answer from before the silence has expired, which does not depend on any
 * coordinator having kept that beat.
 */
final class Lease {
  private static final long NEVER = Long.MIN_VALUE / 2;

  /**
   * A silence that outlasted the lease.
   *
   * @param vouchedUntilUs the latest instant that the source had reported before it
   * @param rhythm the one that the relay knew when it began
   */
  private record Lapse(long vouchedUntilUs, long lengthUs, Rhythm rhythm) {
    /** If the lease has been changed, an answer may have been given under either. */
    boolean mayBeHidden(TimeFix now, Rhythm present) {
      Rhythm slower = present.leaseUs() > rhythm.leaseUs() ? present : rhythm;
      return lengthUs > slower.leaseUs()
          && now.time().earliestUs() <= vouchedUntilUs + slower.shelfLifeUs();
    }
  }

  private long renewedAtUs = NEVER;
  private @Nullable Rhythm renewedUnder;
  private long vouchedUntilUs = NEVER;
  private long missedBeatUs = NEVER;
  private @Nullable Lapse lapse;

  /** Renews it with a report for an instant, and returns whether that report may count. */
  boolean renew(long instantUs, TimeFix now, Rhythm rhythm) {
    long beatUs = rhythm.beatAtOrBefore(instantUs);
    noteIfMissed(beatUs, now, rhythm);
    // A late report for an earlier beat renews the lease too, and must not hide a lapse from this.
    noteIfMissed(rhythm.beatAtOrBefore(now.time().earliestUs()), now, rhythm);
    long silenceUs = now.monotonicUs() - renewedAtUs;
    if (renewedUnder != null && silenceUs > renewedUnder.leaseUs()) {
      lapse = new Lapse(vouchedUntilUs, silenceUs, renewedUnder);
    }
    renewedAtUs = now.monotonicUs();
    renewedUnder = rhythm;
    boolean counts = beatUs > missedBeatUs && (lapse == null || !lapse.mayBeHidden(now, rhythm));
    if (counts) {
      vouchedUntilUs = Math.max(vouchedUntilUs, instantUs);
    }
    return counts;
  }

  /** The relay's host may have slept since then, so the renewal may be older than it seems. */
  void forgetRenewalBefore(long soundSinceUs) {
    if (renewedAtUs <= soundSinceUs) {
      renewedAtUs = NEVER;
    }
  }

  private void noteIfMissed(long beatUs, TimeFix now, Rhythm rhythm) {
    // Silence from before the previous beat has been answered for already, at that beat. A relay
    // that is unsure when that was must take it to be as long ago as it may be.
    // But if the lease has been changed since, that beat may never have been kept at all.
    boolean rhythmChanged = renewedUnder != null && !renewedUnder.equals(rhythm);
    long silentSinceUs =
        rhythmChanged
            ? renewedAtUs
            : Math.max(renewedAtUs, now.monotonicBefore(beatUs) - rhythm.beatUs());
    if (now.monotonicUs() - silentSinceUs > rhythm.leaseUs()) {
      missedBeatUs = Math.max(missedBeatUs, beatUs);
    }
  }
}
