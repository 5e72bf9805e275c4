package io.leeway.workload;

import java.math.BigDecimal;
import java.util.StringJoiner;

/**
 * Plus or minus an amount, or plus or minus a share, whichever is looser. Zero stands for a part
 * that is not given.
 */
public record Bound(double absolute, double relative) {

  /** How wide the interval from lo to hi may be. The share is of its smallest magnitude. */
  public double allowedWidth(double lo, double hi) {
    double smallestMagnitude = lo <= 0 && hi >= 0 ? 0 : Math.min(Math.abs(lo), Math.abs(hi));
    return 2 * Math.max(absolute, relative * smallestMagnitude);
  }

  public Bound times(double factor) {
    BigDecimal by = BigDecimal.valueOf(factor);
    return new Bound(
        BigDecimal.valueOf(absolute).multiply(by).doubleValue(),
        BigDecimal.valueOf(relative).multiply(by).doubleValue());
  }

  public String text() {
    StringJoiner text = new StringJoiner(" or ", "within ", "");
    if (relative != 0) {
      text.add(decimal(BigDecimal.valueOf(relative).movePointRight(2)) + "%");
    }
    if (absolute != 0 || relative == 0) {
      text.add(decimal(BigDecimal.valueOf(absolute)));
    }
    return text.toString();
  }

  static String decimal(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }
}
