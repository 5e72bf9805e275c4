package io.leeway.model.query;

import io.leeway.protocol.number.Range;
import java.math.BigDecimal;
import java.util.StringJoiner;

/**
 * How wide an answer may be. Meeting either part is enough, and a part that was not given is zero.
 *
 * @param absolute plus or minus this much
 * @param relative plus or minus this share of the smallest magnitude in the answer
 */
public record Bound(double absolute, double relative) {
  /** The width allowed to an answer with this range. */
  public double allowedWidth(Range range) {
    return 2 * Math.max(absolute, relative * range.smallestMagnitude());
  }

  /**
   * Returns the width allowed to an answer that is centred on this value. A share is of its nearer
   * end.
   */
  public double allowedWidthAround(Range value) {
    return 2 * Math.max(absolute, relative * value.smallestMagnitude() / (1 + relative));
  }

  /** Whether the width allowed to this range comes from the relative part. */
  public boolean isRelativeAt(Range range) {
    return relative * range.smallestMagnitude() > absolute;
  }

  /** In decimal, so that it reads as a person would have written it. */
  public Bound times(int factor) {
    BigDecimal times = BigDecimal.valueOf(factor);
    return new Bound(
        BigDecimal.valueOf(absolute).multiply(times).doubleValue(),
        BigDecimal.valueOf(relative).multiply(times).doubleValue());
  }

  @Override
  public String toString() {
    StringJoiner parts = new StringJoiner(" or ", "within ", "");
    if (relative > 0) {
      parts.add(plain(BigDecimal.valueOf(relative).movePointRight(2)) + "%");
    }
    if (absolute > 0 || relative == 0) {
      parts.add(plain(BigDecimal.valueOf(absolute)));
    }
    return parts.toString();
  }

  private static String plain(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }
}
