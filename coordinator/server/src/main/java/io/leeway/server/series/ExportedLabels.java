package io.leeway.server.series;

import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Spells a group's labels as Prometheus and Alertmanager require. Agents choose the names, so these
 * may be any text. Each label is spelt without regard to the others, and no two have one spelling,
 * so groups that differ stay different.
 */
public final class ExportedLabels {
  public static final String EXPORTED = "exported_";
  static final String NO_VALUE = "(none)";
  static final String ESCAPED = "U__";

  /** Prometheus drops a whole scrape for one illegal name, and reserves a leading __. */
  private static final Pattern PLAIN_NAME = Pattern.compile("(?!U?__)[a-zA-Z_]\\w*");

  private static final Pattern ESCAPED_PART =
      Pattern.compile("[^_]|__|_(\\p{XDigit}{1,5}|10\\p{XDigit}{4})_");

  private ExportedLabels() {}

  /** The result has none of the reserved names, so that the caller can add those. */
  public static SortedMap<String, String> of(Map<String, String> labels, Set<String> reserved) {
    SortedMap<String, String> exported = new TreeMap<>();
    labels.forEach((name, value) -> exported.put(nameOf(name, reserved), valueOf(value)));
    return exported;
  }

  private static String nameOf(String name, Set<String> reserved) {
    String moved = mustMakeWay(name, reserved) ? EXPORTED + name : name;
    return PLAIN_NAME.matcher(name).matches() && !reserved.contains(moved) ? moved : escape(name);
  }

  /** Whether the name is reserved, or is what another becomes by making way. */
  static boolean mustMakeWay(String name, Set<String> reserved) {
    return reserved.contains(name)
        || (name.startsWith(EXPORTED) && mustMakeWay(name.substring(EXPORTED.length()), reserved));
  }

  /** This is the escaping that Prometheus calls "values", which it can undo. */
  private static String escape(String name) {
    StringBuilder escaped = new StringBuilder(ESCAPED);
    for (int character : name.codePoints().toArray()) {
      if (character == '_') {
        escaped.append("__");
      } else if (character < 128 && Character.isLetterOrDigit(character)) {
        escaped.appendCodePoint(character);
      } else {
        escaped.append('_').append(Integer.toHexString(character)).append('_');
      }
    }
    return escaped.toString();
  }

  /** Undoes Prometheus's escaping. As there, a name that is not well escaped stands for itself. */
  public static String unescape(String name) {
    if (!name.startsWith(ESCAPED)) {
      return name;
    }
    StringBuilder plain = new StringBuilder();
    Matcher part = ESCAPED_PART.matcher(name);
    for (int at = ESCAPED.length(); at < name.length(); at = part.end()) {
      if (!part.region(at, name.length()).lookingAt()) {
        return name;
      }
      plain.appendCodePoint(
          part.group(1) == null ? name.codePointAt(at) : Integer.parseInt(part.group(1), 16));
    }
    return plain.toString();
  }

  /** An empty label is no label to Prometheus. */
  private static String valueOf(String value) {
    if (value.isEmpty()) {
      return NO_VALUE;
    }
    return value.startsWith(NO_VALUE) ? value + "_" : value;
  }
}
