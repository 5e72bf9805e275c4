package io.leeway.protocol.expression;

import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** How the parts of an expression are spelled. */
public final class Texts {
  private static final Pattern NAME = Pattern.compile("[a-zA-Z_:][a-zA-Z0-9_:]*");

  private Texts() {}

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }

  static void checkName(String name) {
    require(
        !name.isEmpty() && !name.contains("\n"),
        quoted(name) + " is not the name of a metric or label");
  }

  /** Spells the name of a label, in quotes if Prometheus 3 needs them. */
  public static String name(String name) {
    return NAME.matcher(name).matches() ? name : quoted(name);
  }

  /** Spells a metric with its tests, which are in braces if there are any. */
  public static String selector(String metric, String tests) {
    if (NAME.matcher(metric).matches()) {
      return metric + tests;
    }
    return "{" + quoted(metric) + (tests.isEmpty() ? "}" : ", " + tests.substring(1));
  }

  static List<String> sortedNames(List<String> names) {
    names.forEach(Texts::checkName);
    return names.stream().distinct().sorted().toList();
  }

  static String list(List<String> names) {
    return "(" + String.join(", ", names.stream().map(Texts::name).toList()) + ")";
  }

  static String quoted(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }

  static String number(double value) {
    String text = Double.toString(value).replace("Infinity", "Inf");
    return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
  }

  public static String duration(Duration duration) {
    if (duration.toMillisPart() != 0) {
      return duration.toMillis() + "ms";
    }
    if (duration.toSecondsPart() != 0) {
      return duration.toSeconds() + "s";
    }
    return duration.toMinutesPart() != 0 ? duration.toMinutes() + "m" : duration.toHours() + "h";
  }
}
