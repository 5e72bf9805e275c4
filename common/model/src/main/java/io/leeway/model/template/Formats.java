package io.leeway.model.template;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Spells values as Go's and Prometheus's functions do. */
final class Formats {
  private static final Pattern VERB =
      Pattern.compile("%([-+0 #]*)(\\d{0,3})(?:\\.(\\d{0,2}))?(?:\\[(\\d{1,3})])?([a-zA-Z%])");
  private static final Pattern INFINITY = Pattern.compile("(?i)^([-+]?)inf(inity)?$");
  private static final Pattern START_OF_WORD = Pattern.compile("(?U)\\b\\p{L}");

  /** The precision that stands for as many digits as a number needs. */
  private static final int SHORTEST = -1;

  private static final int USUAL_PRECISION = 6;
  private static final int HUMAN_DIGITS = 4;

  private Formats() {}

  static String plain(Object value) {
    if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream()
          .map(entry -> entry.getKey() + ":" + plain(entry.getValue()))
          .collect(Collectors.joining(" ", "map[", "]"));
    }
    return value instanceof Double number ? decimal(number, 'g', SHORTEST) : value.toString();
  }

  /** Puts a space between two values if neither is a text. */
  static String joined(List<Object> values) {
    StringBuilder text = new StringBuilder();
    Object last = "";
    for (Object value : values) {
      text.append(last instanceof String || value instanceof String ? "" : " ")
          .append(plain(value));
      last = value;
    }
    return text.toString();
  }

  static double numberOf(Object value) {
    return value instanceof Number number
        ? number.doubleValue()
        : Double.parseDouble(INFINITY.matcher(plain(value)).replaceFirst("$1Infinity"));
  }

  static String title(String text) {
    return START_OF_WORD.matcher(text).replaceAll(first -> first.group().toUpperCase(Locale.ROOT));
  }

  static String printf(String format, List<Object> arguments) {
    Matcher verb = VERB.matcher(format);
    StringBuilder text = new StringBuilder();
    int next = 0;
    while (verb.find()) {
      String filled = "%";
      if (!verb.group(5).equals("%")) {
        int place = verb.group(4) == null ? next : Integer.parseInt(verb.group(4)) - 1;
        boolean isGiven = place >= 0 && place < arguments.size();
        filled = isGiven ? formatted(verb, arguments.get(place)) : verb.group();
        next = place + 1;
      }
      verb.appendReplacement(text, Matcher.quoteReplacement(filled));
    }
    return verb.appendTail(text).toString();
  }

  static String humanize(double number) {
    if (number == 0 || !(Math.abs(number) < 1)) {
      return scaledDown(number, 1000, "");
    }
    int steps = 0;
    double scaled = number;
    for (; steps < 8 && Math.abs(scaled) < 1; steps++) {
      scaled *= 1000;
    }
    return fewDigits(scaled) + "munpfazy".charAt(steps - 1);
  }

  static String humanize1024(double number) {
    return scaledDown(number, 1024, "i");
  }

  static String humanizePercentage(double share) {
    return fewDigits(share * 100) + "%";
  }

  static String humanizeDuration(double seconds) {
    if (!Double.isFinite(seconds)) {
      return fewDigits(seconds);
    } else if (Math.abs(seconds) < 60) {
      return humanize(seconds) + "s";
    }
    long whole = (long) Math.abs(seconds);
    String inFull =
        "%dd %dh %dm %ds"
            .formatted(whole / 86_400, whole / 3_600 % 24, whole / 60 % 60, whole % 60);
    return (seconds < 0 ? "-" : "") + inFull.replaceFirst("^0d (0h )?", "");
  }

  static String humanizeTimestamp(double seconds) {
    if (!Double.isFinite(seconds)) {
      return fewDigits(seconds);
    }
    String iso = Instant.ofEpochMilli((long) (seconds * 1000)).toString();
    return iso.replace('T', ' ').replaceFirst("(?:(\\.\\d*[1-9])0*)?Z", "$1 +0000 UTC");
  }

  private static String scaledDown(double number, int base, String mark) {
    int steps = 0;
    double scaled = number;
    for (; steps < 8 && Math.abs(scaled) >= base && Double.isFinite(scaled); steps++) {
      scaled /= base;
    }
    return fewDigits(scaled) + (steps == 0 ? "" : "kMGTPEZY".charAt(steps - 1) + mark);
  }

  private static String fewDigits(double number) {
    return decimal(number, 'g', HUMAN_DIGITS);
  }

  private static String formatted(MatchResult verb, Object value) {
    String flags = verb.group(1);
    int precision = verb.group(3) == null ? SHORTEST : Integer.parseInt("0" + verb.group(3));
    char letter = Character.toLowerCase(verb.group(5).charAt(0));
    String text = plain(value);
    if (value instanceof Long whole && (letter == 'x' || letter == 'o' || letter == 'b')) {
      text = Long.toString(whole, letter == 'x' ? 16 : letter == 'o' ? 8 : 2);
    } else if (value instanceof String && letter == 'x') {
      text = HexFormat.of().formatHex(text.getBytes(UTF_8));
    } else if (value instanceof Number number) {
      text =
          switch (letter) {
            case 'e', 'f', 'g' -> decimal(number.doubleValue(), letter, precision);
            case 'd' -> decimal(number.doubleValue(), 'f', 0);
            default -> text;
          };
      text = flags.contains("+") && Character.isDigit(text.charAt(0)) ? "+" + text : text;
    } else if (letter == 'q') {
      text = '"' + text.replaceAll("[\"\\\\]", "\\\\$0") + '"';
    } else if (precision != SHORTEST && precision < text.length()) {
      text = text.substring(0, precision);
    }
    if (letter == 'x') {
      text = flags.contains("#") ? text.replaceFirst("(?=[^-])", "0x") : text;
      text = verb.group(5).equals("X") ? text.toUpperCase(Locale.ROOT) : text;
    }
    int padding = Math.max(0, Integer.parseInt("0" + verb.group(2)) - text.length());
    if (flags.contains("-")) {
      return text + " ".repeat(padding);
    }
    return flags.contains("0")
        ? text.replaceFirst("(?=[^-+])", "0".repeat(padding))
        : " ".repeat(padding) + text;
  }

  /** Java's own formats round halves up, and keep the zeros that Go's %g drops. */
  private static String decimal(double number, char verb, int precision) {
    if (!Double.isFinite(number)) {
      return Double.isNaN(number) ? "NaN" : number > 0 ? "+Inf" : "-Inf";
    }
    int digits = precision == SHORTEST ? USUAL_PRECISION : precision;
    if (verb == 'f') {
      return new BigDecimal(number).setScale(digits, RoundingMode.HALF_EVEN).toPlainString();
    } else if (verb == 'e') {
      return withExponent(rounded(number, digits + 1), digits + 1);
    }
    BigDecimal shown =
        (precision == SHORTEST ? BigDecimal.valueOf(number) : rounded(number, Math.max(1, digits)))
            .stripTrailingZeros();
    int exponent = shown.precision() - shown.scale() - 1;
    return exponent < -4 || exponent >= Math.max(1, digits)
        ? withExponent(shown, shown.precision())
        : shown.toPlainString();
  }

  private static BigDecimal rounded(double number, int digits) {
    return new BigDecimal(number).round(new MathContext(digits, RoundingMode.HALF_EVEN));
  }

  private static String withExponent(BigDecimal number, int digits) {
    return String.format(Locale.ROOT, "%." + (digits - 1) + "e", number);
  }
}
