package io.leeway.agent.series.graph;

import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A limit of the agent that has made an expression unknown. */
public enum PassedLimit {
  SERIES("the series that an input can hold"),
  WINDOWS("the memory for windows"),
  WORK("the work of one expression"),
  GROUPS(
      ExpressionReading.MAX_KEYS + " groups of one expression, or the length of all their labels"),
  LABELS("the length of labels");

  private final String subject;

  PassedLimit(String subject) {
    this.subject = subject;
  }

  /** Says what is limited, in the words of the manual's table of limits. */
  public String subject() {
    return subject;
  }

  /** Returns the limit that a reason stands for, given whether the expression lacks room. */
  static Optional<PassedLimit> of(@Nullable Unknown reason, boolean lacksRoom) {
    if (reason == null) {
      return Optional.empty();
    }
    return switch (reason) {
      case TOO_MANY_SERIES -> Optional.of(lacksRoom ? WINDOWS : SERIES);
      case TOO_MUCH_WORK -> Optional.of(WORK);
      case TOO_MANY_KEYS, LIST_OVERFLOWS -> Optional.of(GROUPS);
      case KEY_TOO_LARGE -> Optional.of(LABELS);
      default -> Optional.empty();
    };
  }
}
