package io.leeway.model.query;

import java.math.BigDecimal;
import java.util.StringJoiner;

/**
 * How many members may be missing for the interval over the others to be acted on. Being within
 * either part is enough, and a part that was not given is zero.
 *
 * @param percent of the members
 */
public record Tolerance(int count, BigDecimal percent) {
  public static final Tolerance NONE = new Tolerance(0, BigDecimal.ZERO);

  /** The default for a question whose reader is shown which members are missing. */
  public static final Tolerance OF_QUESTIONS = new Tolerance(1, BigDecimal.valueOf(5));

  public Tolerance {
    percent = percent.stripTrailingZeros();
  }

  /** Reads what follows "tolerate", such as "5% or 1". Throws {@link QuerySyntaxException}. */
  public static Tolerance parse(String text) {
    return new QueryParser(text, false).loneTolerance();
  }

  /** In decimal, so that 7% of 100 is exactly 7. */
  public boolean allows(int missing, int members) {
    return missing <= count
        || percent
                .multiply(BigDecimal.valueOf(members))
                .compareTo(BigDecimal.valueOf(100L * missing))
            >= 0;
  }

  public boolean isNone() {
    return count == 0 && percent.signum() == 0;
  }

  @Override
  public String toString() {
    StringJoiner parts = new StringJoiner(" or ", "tolerate ", " missing");
    if (percent.signum() > 0) {
      parts.add(percent.toPlainString() + "%");
    }
    if (count > 0 || percent.signum() == 0) {
      parts.add(String.valueOf(count));
    }
    return parts.toString();
  }
}
