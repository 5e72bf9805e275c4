package io.leeway.security;

import java.util.Locale;

/** The role of an API token. */
public enum Access {
  /** Reads and watches everything. */
  READ,

  /** Also registers, changes and deletes queries. */
  WRITE,

  /** Reads, and starts and ends maintenance, for a limited share of the fleet. */
  DEPLOY,
  /** Does all that, and changes metrics, settings, the roster and the coordinators. */
  ADMIN;

  public boolean includes(Access other) {
    return this == other || this == ADMIN || other == READ;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
