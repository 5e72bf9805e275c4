package io.leeway.security;

import java.util.Locale;

/** What a certificate entitles its holder to be. */
public enum Role {
  CATALOG,
  COORDINATOR,
  RELAY;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
