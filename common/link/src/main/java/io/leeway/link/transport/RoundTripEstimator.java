package io.leeway.link.transport;

import io.leeway.protocol.time.TransportTimes;

/** How long acknowledgements take, smoothed as in RFC 6298. */
final class RoundTripEstimator {
  private long leastUs = Long.MAX_VALUE;
  private long smoothedUs;
  private long variationUs;

  void onSample(long measuredUs) {
    long sampleUs = Math.max(0, Math.min(measuredUs, TransportTimes.LONGEST_ACK_WAIT_US));
    if (leastUs == Long.MAX_VALUE) {
      smoothedUs = sampleUs;
      variationUs = sampleUs / 8;
    } else {
      variationUs += (Math.abs(smoothedUs - sampleUs) - variationUs) / 4;
      smoothedUs += (sampleUs - smoothedUs) / 8;
    }
    leastUs = Math.min(leastUs, sampleUs);
  }

  long leastUs() {
    return leastUs;
  }

  long ackTimeoutUs() {
    long marginUs = Math.max(TransportTimes.ACK_MARGIN_US, 4 * variationUs);
    return Math.min(smoothedUs + marginUs, TransportTimes.LONGEST_ACK_WAIT_US);
  }
}
