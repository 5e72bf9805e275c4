package io.leeway.relay;

import io.leeway.link.Heartbeat;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import org.jspecify.annotations.Nullable;

/**
 * Whether the relay's clocks may have lagged when it dated one instant's reports. A punctual
 * heartbeat that was sent since the instant shows that they did not. Without one, each digest says
 * when it was sent, and its punctual arrival shows the owner the same.
 *
 * <p>Of heartbeats that were held up together, one may well seem punctual to a relay that lags. So
 * once one has been missed, only a whole round trip will do.
 */
final class LagCheck {
  /**
   * A heartbeat that seemed not to have been held up.
   *
   * @param isTimed whether it ended a round trip that was no longer than usual, and so was not
   */
  record Punctual(long sentUs, long arrivedAtUs, boolean isTimed) {
    /** Returns null if it was slow, or does not tell the time. */
    static @Nullable Punctual of(Heartbeat heartbeat, long punctualUs, TimeFix now) {
      Echo echo = heartbeat.echo();
      TimeInterval sent = echo == null ? heartbeat.sent() : echo.time();
      if (sent == null || sent.latestUs() < now.time().earliestUs() - punctualUs) {
        return null;
      }
      long nowUs = now.monotonicUs();
      boolean isTimed = echo != null && nowUs - echo.askedAtUs() - echo.heldUs() <= punctualUs;
      return new Punctual(sent.earliestUs(), nowUs, isTimed);
    }
  }

  private final long instantUs;

  /** Of the times by which reports were dated, the one that lags most. */
  private @Nullable TimeFix basis;

  private @Nullable Punctual proof;
  private boolean hasMissedOne;

  LagCheck(long instantUs) {
    this.instantUs = instantUs;
  }

  void onReport(TimeFix now) {
    if (basis == null || now.time().latestUs() < basis.at(now.monotonicUs()).latestUs()) {
      basis = now;
    }
  }

  void onHeartbeat(@Nullable Punctual heartbeat) {
    if (heartbeat != null
        && heartbeat.sentUs() >= instantUs
        && (heartbeat.isTimed() || !hasMissedOne)
        && !isProved()) {
      proof = heartbeat;
    }
  }

  /** Returns the latest time of a digest that is sent now, or null if the owner need not check. */
  @Nullable Long dateDigest(long nowUs) {
    if (basis == null || isProved()) {
      return null;
    }
    hasMissedOne = true;
    return basis.at(nowUs).latestUs();
  }

  private boolean isProved() {
    return proof != null
        && basis != null
        && proof.sentUs()
            <= basis.at(proof.arrivedAtUs()).latestUs() + ReportTimes.SITE_ROUND_TRIP_US;
  }
}
