package io.leeway.workload.judge;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** A way of breaking a promise. */
public enum Offence {
  /** The true value at the timestamp is outside a bounded or widened interval. */
  CONTAINMENT,
  /** An answer that cannot be right: inverted, stamped in the future, or for no known query. */
  NONSENSE,
  /** A bounded answer is wider than the bound in force. */
  WIDTH,
  /** A bounded answer names a revision that nobody had asked for. */
  REVISION,
  /** An answer counted a source that could not be heard, or was not withdrawn in time. */
  LEASE,
  /** The interval over the members that reported misses their aggregate, or a stranger is named. */
  REPORTED,
  /**
   * A widened answer does not name a silenced member, or does not allow for all that it may hold.
   */
  ASSUMED,
  /** An answer leaves out a member, counts one twice, or counts a server that is none. */
  MEMBERS,
  /** An answer has a group that does not exist, or is bounded although it lacks one that does. */
  GROUPS,
  /** An alert is firing or clear, and its condition says otherwise. */
  ALERT,
  /** A client saw a query's timestamps go backwards. */
  ORDER,
  /** An acknowledged put or delete was lost, or a query appeared from nowhere. */
  DURABILITY,
  /** No member reached the level that a notice claims. */
  FALSE_NOTICE;

  @JsonValue
  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }
}
