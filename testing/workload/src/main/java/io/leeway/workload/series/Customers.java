package io.leeway.workload.series;

/** The customers, whose popularity follows Zipf's law. */
public final class Customers {
  public static final String LABEL = "customer";

  /** No server has this customer until it causes a surge. */
  public static final String UNKNOWN = "customer-new";

  static final int COUNT = 5_000;

  /** This share of a server's traffic is of customers that are popular only at its site. */
  static final double LOCAL_SHARE = 0.2;

  private Customers() {}

  /** Ranks count from 0, and begin again after the last. */
  public static String name(int rank) {
    return "customer-" + rank % COUNT;
  }

  /** Returns what the mean server sends for a customer. */
  public static double usualBytesPerSecond(int rank) {
    double popularity = StrictMath.log1p(1.0 / (rank % COUNT + 1)) / StrictMath.log(COUNT + 1);
    return CacheServer.MEAN_BYTES_PER_SECOND
        * ((1 - LOCAL_SHARE) * popularity + LOCAL_SHARE / COUNT);
  }
}
