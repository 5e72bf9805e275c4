package io.leeway.link.transport;

/** The share of datagrams that a path has lost lately, and the parity that this calls for. */
final class LossEstimator {
  /** A new path is assumed to lose this share of its packets. */
  private static final double PRIOR_LOSS = 0.005;

  /** That weighs as much as so many packets, which a quiet link carries in about half a minute. */
  private static final int PRIOR_PACKETS = 100;

  /** The estimate covers between one and two windows. */
  private static final int WINDOW_PACKETS = 4_000;

  /**
   * The accepted chance that a block cannot be restored, which delays its frame by a round trip.
   * With 100 distant zones that is about one beat in 40.
   */
  private static final double BLOCK_FAILURE = 2.5e-4;

  /**
   * A block that is lost more rarely than this gets no parity. Only the smallest blocks on good
   * paths are, and parity would double their cost.
   */
  private static final double UNPROTECTED_FAILURE = 4e-3;

  /** Higher loss is more likely an outage or congestion, and parity helps with neither. */
  private static final double MAX_CORRECTED_LOSS = 0.05;

  private PacketCounts total = PacketCounts.NONE;
  private PacketCounts atWindowStart = PacketCounts.NONE;
  private PacketCounts atPreviousWindowStart = PacketCounts.NONE;

  void onTotal(PacketCounts newTotal) {
    total = newTotal;
    if (total.sent() - atWindowStart.sent() >= WINDOW_PACKETS) {
      atPreviousWindowStart = atWindowStart;
      atWindowStart = total;
    }
  }

  void forgetPast() {
    atWindowStart = total;
    atPreviousWindowStart = total;
  }

  double lossRate() {
    PacketCounts recent = total.minus(atPreviousWindowStart);
    return Math.max(
        0,
        (recent.lost() + PRIOR_LOSS * PRIOR_PACKETS) / Math.max(1, recent.sent() + PRIOR_PACKETS));
  }

  int parityFor(int dataShards) {
    double loss = Math.min(lossRate(), MAX_CORRECTED_LOSS);
    if (chanceOfLosingMoreThan(0, dataShards, loss) < UNPROTECTED_FAILURE) {
      return 0;
    }
    int parity = 0;
    while (parity < ReedSolomon.MAX_PARITY_ROWS
        && chanceOfLosingMoreThan(parity, dataShards + parity, loss) > BLOCK_FAILURE) {
      parity++;
    }
    return parity;
  }

  /** The tail of the binomial distribution. */
  private static double chanceOfLosingMoreThan(int tolerated, int packets, double loss) {
    double chanceOfExactly = Math.pow(1 - loss, packets);
    double tail = 1;
    for (int lost = 0; lost <= tolerated; lost++) {
      tail -= chanceOfExactly;
      chanceOfExactly *= (packets - lost) * loss / ((lost + 1) * (1 - loss));
    }
    return tail;
  }
}
