package io.leeway.bench.local;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a child process is for. */
public enum Duty {
  CATALOG,
  COORDINATORS,
  RELAYS,
  FLEET,
  CLIENTS;

  @JsonValue
  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }
}
