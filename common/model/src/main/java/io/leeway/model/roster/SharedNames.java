package io.leeway.model.roster;

import org.jspecify.annotations.Nullable;

/**
 * Interns the few thousand names that a large fleet repeats a million times. A small cache stands
 * in front of {@link String#intern}, which would otherwise be most of the time to read a roster.
 */
final class SharedNames {
  /** Threads may race on it, since a string is immutable and any equal one will do. */
  private static final @Nullable String[] RECENT = new String[1 << 14];

  private SharedNames() {}

  static String of(String name) {
    int slot = name.hashCode() & (RECENT.length - 1);
    String known = RECENT[slot];
    if (known == null || !known.equals(name)) {
      known = name.intern();
      RECENT[slot] = known;
    }
    return known;
  }
}
