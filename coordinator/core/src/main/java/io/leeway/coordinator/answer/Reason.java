package io.leeway.coordinator.answer;

import io.leeway.protocol.expression.Unknown;

/** Why an answer is not bounded. Where several apply, the last in this order is given. */
public enum Reason {
  /** A member's lease ran out, but its report has come since and the answer meets its bound. */
  SOURCE_LATE,

  /**
   * Every member reported, but not sharply enough: a probe failed, readings took long, or
   * histograms have different buckets.
   */
  TOO_WIDE,

  /** Every member reported, but values changed while their hosts were unsure of the time. */
  CLOCK_UNCERTAIN,

  /** A divisor is zero, or too near it to tell; or a function or a quantile has no value. */
  DIVISION_BY_ZERO,

  /**
   * A member's value is infinite, or a sum has overflowed, so the interval is open on that side.
   */
  VALUE_TOO_LARGE,

  /** A window over answers lacks some of its steps, or some members at them. */
  WINDOW_INCOMPLETE,

  /** A member has just been given the expression, or a window has not filled there yet. */
  WARMING_UP,

  /** A window is shorter than the time between a member's samples. */
  WINDOW_TOO_SHORT,

  /**
   * On a member, several series stand where the expression needs one. Or a member lacks a label by
   * which a quantile or a ranking is grouped, and its series may have it. Or {@code label_replace}
   * gives several groups equal labels.
   */
  AMBIGUOUS_SERIES,

  /** A member has more series, groups or expressions than an agent may. */
  OVER_LIMIT,

  /** A member is alive, but its value is unset, too old, NaN or under labels not its own. */
  VALUE_UNKNOWN,
  /** A member's agent is of an earlier protocol version, so only its gauges count. */
  AGENT_OUTDATED,
  /** A member's enrolment is pending or refused, or only the inventory lists it. */
  NOT_ENROLLED,
  /** A member did not report. */
  SOURCE_SILENT,

  /** Two agents claim one member's id. */
  DUPLICATE_SOURCE,

  /** Nothing came from a whole zone: its relays or its coordinator are late or out of reach. */
  ZONE_SILENT,

  /** No member that reported has such series: they do not exist yet, or a name is misspelt. */
  NO_SERIES,

  /** The selector matches no source that has the metric. */
  NO_MEMBERS,
  /** There are more groups than a query may have, or than its answer lists. */
  TOO_MANY_GROUPS,

  /** The queries no longer all fit in memory, and this is among the costliest. */
  OVER_CAPACITY,

  /** The query takes too much of a coordinator's time, alone or with its token's older queries. */
  TOO_SLOW,

  /**
   * The coordinators have more work than time, and have shed this query for more important ones.
   */
  OVERLOADED,

  /** The coordinator could not confirm that it knows the latest queries and roster. */
  CATALOG_UNCONFIRMED,

  /** The query has had no answer yet, or its last one is too old to count as current. */
  NO_CURRENT_ANSWER,
  /** A coordinator failed while evaluating the query, and has logged why. */
  INTERNAL_ERROR;

  /** Returns whether it says that all members reported, and the interval misses its bound. */
  public boolean isOfWidth() {
    return this == TOO_WIDE || this == CLOCK_UNCERTAIN;
  }

  /**
   * Returns whether a member has the series, and cannot answer until somebody changes something.
   */
  boolean isLasting() {
    return this == WINDOW_TOO_SHORT || this == AMBIGUOUS_SERIES || this == OVER_LIMIT;
  }

  /** Returns whether a member is heard, and has said that it does not know its value. */
  public boolean isOfLivingMember() {
    return isLasting() || this == WARMING_UP || this == VALUE_UNKNOWN;
  }

  /** For a member whose agent gave this reason. */
  public static Reason of(Unknown unknown) {
    return switch (unknown) {
      case NOT_EVALUATED, WINDOW_FILLING -> WARMING_UP;
      case WINDOW_TOO_SHORT -> WINDOW_TOO_SHORT;
      case NO_SERIES -> NO_SERIES;
      case AGENT_OUTDATED -> AGENT_OUTDATED;
      case AMBIGUOUS -> AMBIGUOUS_SERIES;
      case TOO_MANY_SERIES,
          TOO_MANY_KEYS,
          LIST_OVERFLOWS,
          KEY_TOO_LARGE,
          TOO_MANY_EXPRESSIONS,
          TOO_MUCH_WORK ->
          OVER_LIMIT;
      case INPUT_FAILED, INPUT_UNREAD, MALFORMED, INVALID_KEY -> VALUE_UNKNOWN;
    };
  }
}
