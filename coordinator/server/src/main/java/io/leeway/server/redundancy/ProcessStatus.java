package io.leeway.server.redundancy;

import io.leeway.protocol.seal.Expiry;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A catalog member, a coordinator or a relay.
 *
 * @param name a member's address, a coordinator's id, or a relay's zone and id with a slash between
 * @param zone a relay's
 * @param obstacle why it is not safe to restart, or null if it is
 */
public record ProcessStatus(
    Role role,
    String name,
    @Nullable String zone,
    State state,
    @Nullable String obstacle,
    List<Expiry> keys) {
  /** What kind of process it is. */
  public enum Role {
    CATALOG,
    COORDINATOR,
    RELAY
  }

  /** How it was found. */
  public enum State {
    UP,
    /** A relay that could take over now. */
    STANDBY,
    STARTING,
    /** A coordinator that replies, but cannot answer queries, or a standby that hears no agent. */
    UNHEALTHY,
    DOWN,
    /** The coordinator that would know did not reply. */
    UNKNOWN;

    public boolean isReady() {
      return this == UP || this == STANDBY;
    }
  }

  ProcessStatus withObstacle(@Nullable String why) {
    return new ProcessStatus(role, name, zone, state, why, keys);
  }

  /** Such as "relay ams/a". */
  String title() {
    return (role == Role.CATALOG ? "catalog member" : lowerCase(role)) + " " + name;
  }

  /** Such as "relay ams/a is down". */
  String condition() {
    if (role == Role.RELAY && state == State.UNHEALTHY) {
      return title() + " can hear no agent: check its zone key and its port";
    }
    return title()
        + (state == State.UNKNOWN ? " is in an unknown state" : " is " + lowerCase(state));
  }

  private static String lowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
