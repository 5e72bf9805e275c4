package io.leeway.agent.instrument;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The labels of histograms' buckets. A classic bucket has {@code le="HI"} and counts all that is
 * not above it. An exponential one has {@code bucket="LO,HI"} and counts only what is between them.
 * As in OpenTelemetry, the exponential bucket {@code i} at scale {@code s} runs from 2^(i/2^s),
 * exclusive, to the next.
 */
public final class Buckets {
  public static final String CLASSIC_LABEL = "le";
  public static final String EXPONENTIAL_LABEL = "bucket";

  /**
   * Eight buckets to a doubling, each 9% wide, which is enough for a quantile within 5%. Finer
   * histograms are merged to this, so that servers agree on their buckets and report few of them.
   */
  public static final int SCALE = 3;

  private static final double[] FROM_ONE_TO_TWO =
      IntStream.range(0, 1 << SCALE).mapToDouble(index -> boundary(SCALE, index)).toArray();

  private Buckets() {}

  /** As Prometheus's clients write it: 0.25, 1 or +Inf. */
  public static String classic(double bound) {
    if (!Double.isFinite(bound)) {
      return bound < 0 ? "-Inf" : "+Inf";
    }
    return BigDecimal.valueOf(bound).stripTrailingZeros().toPlainString();
  }

  public static String positive(int scale, long index) {
    return boundary(scale, index) + "," + boundary(scale, index + 1);
  }

  public static String negative(int scale, long index) {
    return -boundary(scale, index + 1) + "," + -boundary(scale, index);
  }

  public static String zero(double threshold) {
    return (0 - threshold) + "," + threshold;
  }

  /** The bucket at {@link #SCALE} that holds a positive, normal value. */
  static int indexOf(double value) {
    int exponent = Math.getExponent(value);
    int found = Arrays.binarySearch(FROM_ONE_TO_TWO, Math.scalb(value, -exponent));
    int firstNotBelow = found >= 0 ? found : -found - 1;
    return (exponent << SCALE) + firstNotBelow - 1;
  }

  private static double boundary(int scale, long index) {
    double power = Math.scalb((double) index, -scale);
    return Math.scalb(StrictMath.pow(2, power - Math.floor(power)), (int) Math.floor(power));
  }
}
