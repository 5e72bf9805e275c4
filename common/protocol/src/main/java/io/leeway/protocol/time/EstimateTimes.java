package io.leeway.protocol.time;

/** When the work on estimates is done. No promise depends on any of it. */
public final class EstimateTimes {
  /** A relay passes a lone move on at once, and those that follow it in batches this far apart. */
  public static final long BATCH_US = 15_000;

  /** The gap between the batches of a zone that never settles. */
  public static final long SLOW_BATCH_US = 60_000;

  /** A relay looks through a beat's reports once they have paused this long, after its digest. */
  public static final long REVIEW_LULL_US = 20_000;

  /**
   * While a coordinator is giving answers, it puts off the estimates of sums by this long at a
   * time.
   */
  public static final long ANSWERS_FIRST_US = 1_000;

  private static final long LEAST_SHARING_GAP_US = 20_000;
  private static final long SHARING_GAP_PER_COORDINATOR_US = 10_000;
  private static final long SHARING_GAP_PER_PART_US = 100;

  private EstimateTimes() {}

  /**
   * How long a coordinator waits after sending the others a batch of its parts. It grows with the
   * batch and with the cluster, so that this traffic has a limit whatever happens. It grows with
   * distance too: there a packet also costs parity and an acknowledgement, and a wait matters less.
   */
  public static long sharingGapUs(int coordinators, int parts, long roundTripUs) {
    return LEAST_SHARING_GAP_US
        + SHARING_GAP_PER_COORDINATOR_US * coordinators
        + SHARING_GAP_PER_PART_US * parts
        + roundTripUs / 2;
  }
}
