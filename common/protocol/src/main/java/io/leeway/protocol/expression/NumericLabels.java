package io.leeway.protocol.expression;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The labels whose values are numbers, which exporters spell in several ways. Each number is given
 * the one spelling that Prometheus 3 stores, such as {@code 1.0}, {@code 0.25} or {@code 1e+06}.
 */
public final class NumericLabels {
  /** The upper edge of a classic histogram's bucket. */
  public static final String EDGE = "le";

  public static final List<String> NAMES = List.of(EDGE, "quantile");
  public static final String INFINITY = "+Inf";

  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?");
  private static final Pattern INFINITE = Pattern.compile("(?i)[-+]?inf(inity)?");

  /** Go writes an exponent for a number whose first digit is outside these powers of ten. */
  private static final int LEAST_PLAIN_POWER = -4;

  private static final int GREATEST_PLAIN_POWER = 5;

  private NumericLabels() {}

  /** Returns the number that a label spells, or NaN if it spells none. */
  public static double parse(String edge) {
    try {
      // Adding zero turns -0.0 into 0.0.
      return Double.parseDouble(edge.endsWith("Inf") ? edge + "inity" : edge) + 0.0;
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }

  /** Returns the number as Prometheus 3 spells it. Text that is no number is left as it is. */
  public static String normalize(String text) {
    if (INFINITE.matcher(text).matches()) {
      return text.startsWith("-") ? "-Inf" : INFINITY;
    } else if (!isFinite(text)) {
      return text;
    }
    BigDecimal number = shortest(text);
    int power = number.precision() - number.scale() - 1;
    if (power >= LEAST_PLAIN_POWER && power <= GREATEST_PLAIN_POWER) {
      return number.toPlainString() + (number.scale() > 0 ? "" : ".0");
    }
    String digits = number.movePointLeft(power).stripTrailingZeros().toPlainString();
    return digits + (power < 0 ? "e-" : "e+") + (Math.abs(power) < 10 ? "0" : "") + Math.abs(power);
  }

  /** Returns the spellings that a regular expression may have been written for. */
  static List<String> spellingsOf(String text) {
    if (!isFinite(text)) {
      return List.of(text);
    }
    String plain = shortest(text).toPlainString();
    return List.of(text, plain, plain.contains(".") ? plain : plain + ".0");
  }

  private static boolean isFinite(String text) {
    return NUMBER.matcher(text).matches() && Double.isFinite(Double.parseDouble(text));
  }

  private static BigDecimal shortest(String text) {
    return BigDecimal.valueOf(Double.parseDouble(text)).stripTrailingZeros();
  }
}
