package io.leeway.workload;

import java.math.BigDecimal;
import java.util.StringJoiner;

/**
 * How many members may be missing for an interval over the others to be of use: a number or a share
 * of the members, whichever is more.
 */
public record Tolerance(int count, double share) {
  public static final Tolerance NONE = of(0);

  public static Tolerance of(int count) {
    return new Tolerance(count, 0);
  }

  public boolean allows(int missing, int members) {
    return missing <= count
        || missing <= BigDecimal.valueOf(share).multiply(BigDecimal.valueOf(members)).intValue();
  }

  /** Returns the clause with a space before it, or nothing if no member may be missing. */
  String text() {
    StringJoiner text = new StringJoiner(" or ", " tolerate ", " missing").setEmptyValue("");
    if (share > 0) {
      text.add(Bound.decimal(BigDecimal.valueOf(share).movePointRight(2)) + "%");
    }
    if (count > 0) {
      text.add(String.valueOf(count));
    }
    return text.toString();
  }
}
