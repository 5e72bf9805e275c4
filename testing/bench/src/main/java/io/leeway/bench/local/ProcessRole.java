package io.leeway.bench.local;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a child process is for. */
public enum ProcessRole {
  CATALOG,
  COORDINATORS,
  RELAYS,
  /** The two relays of one zone, each in a process of its own, as all are when deployed. */
  LONE_RELAYS,
  FLEET,
  CLIENTS;

  /** Whether it is part of the service, and not of the servers or clients that use it. */
  public boolean isCentral() {
    return this == CATALOG || this == COORDINATORS || this == RELAYS || this == LONE_RELAYS;
  }

  @JsonValue
  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }
}
