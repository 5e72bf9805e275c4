package io.leeway.agent.instrument;

/** Turns other systems' names for metrics and labels into those that queries can spell. */
public final class PrometheusNames {
  private PrometheusNames() {}

  /** Each character that is not allowed becomes an underscore, and one goes before a digit. */
  public static String of(String name) {
    StringBuilder result = new StringBuilder(name.length() + 1);
    if (name.isEmpty() || Character.isDigit(name.charAt(0))) {
      result.append('_');
    }
    for (int i = 0; i < name.length(); i++) {
      result.append(isAllowed(name.charAt(i)) ? name.charAt(i) : '_');
    }
    return result.toString();
  }

  /** Joins the values of two labels whose names come out equal, as Prometheus does for OTLP. */
  public static String join(String first, String second) {
    return first + ";" + second;
  }

  public static boolean isAllowed(char character) {
    return character < 0x80
        && (Character.isLetterOrDigit(character) || character == '_' || character == ':');
  }

  static void check(String name) {
    if (!of(name).equals(name)) {
      throw new IllegalArgumentException("no query could name '" + name + "': write " + of(name));
    }
  }
}
