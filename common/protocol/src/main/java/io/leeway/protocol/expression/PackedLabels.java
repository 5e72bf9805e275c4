package io.leeway.protocol.expression;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Any number of labels as the value of one. A term whose labels cannot be told from its query is
 * grouped by this label, so relays treat it as any other. Each name and value is written as its
 * length, a colon and its characters.
 */
public final class PackedLabels {
  public static final String NAME = "__labels__";

  private PackedLabels() {}

  /** Takes names and values in turn, in the order of the names. */
  public static String pack(List<String> pairs) {
    StringBuilder packed = new StringBuilder();
    pairs.forEach(text -> packed.append(text.length()).append(':').append(text));
    return packed.toString();
  }

  /** Returns names and values in turn, or null if {@link #pack} could not have made the text. */
  public static @Nullable List<String> unpack(String packed) {
    List<String> pairs = new ArrayList<>();
    try {
      for (int at = 0; at < packed.length(); ) {
        int start = packed.indexOf(':', at) + 1;
        at = start + Integer.parseInt(packed, at, start - 1, 10);
        pairs.add(packed.substring(start, at));
      }
    } catch (NumberFormatException | IndexOutOfBoundsException malformed) {
      return null;
    }
    return pairs.size() % 2 == 0 && pack(pairs).equals(packed) ? pairs : null;
  }
}
