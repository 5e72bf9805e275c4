package io.leeway.security;

import java.util.Locale;

/** The role of an API token. Each includes those before it. */
public enum Access {
  /** Reads and watches everything. */
  READ,

  /** Also registers, changes and deletes queries. */
  WRITE,

  /** Also changes metrics, settings, the roster and the coordinators. */
  ADMIN;

  public boolean includes(Access other) {
    return compareTo(other) >= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
