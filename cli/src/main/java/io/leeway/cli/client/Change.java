package io.leeway.cli.client;

import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * One difference between a file and the cluster.
 *
 * @param kind "metric" or "query"
 * @param before null if it is to be added
 * @param after null if it is to be deleted
 */
record Change(String kind, String name, @Nullable String before, @Nullable String after) {
  /** In the manner of a diff. */
  boolean repeats(Change earlier) {
    return name.equals(earlier.name)
        && kind.equals(earlier.kind)
        && Objects.equals(after, earlier.after);
  }

  @Override
  public String toString() {
    StringJoiner lines = new StringJoiner(System.lineSeparator());
    if (before != null) {
      lines.add("- %s %s: %s".formatted(kind, name, before));
    }
    if (after != null) {
      lines.add("+ %s %s: %s".formatted(kind, name, after));
    }
    return lines.toString();
  }
}
