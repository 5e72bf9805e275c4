package io.leeway.client;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A request that was refused, or that no coordinator could serve. The message says what to do. */
public final class LeewayException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What went wrong, as far as a caller can act on it. */
  public enum Kind {
    /** The request itself is wrong. Nothing was changed. */
    BAD_REQUEST,
    /** The token is missing or unknown, or its role does not allow this. Nothing was changed. */
    DENIED,
    NOT_FOUND,
    /** The change conflicts with what is registered. Nothing was changed. */
    CONFLICT,
    /**
     * No coordinator served the request in time, or could finish it. A write may still have taken
     * effect.
     */
    UNAVAILABLE
  }

  private final Kind kind;
  private final String code;
  private final int column;
  private final @Nullable Duration retryAfter;
  private final boolean isPending;

  LeewayException(Kind kind, String code, String message, int column) {
    this(kind, code, message, column, null, false);
  }

  private LeewayException(
      Kind kind,
      String code,
      String message,
      int column,
      @Nullable Duration retryAfter,
      boolean isPending) {
    super(message);
    this.retryAfter = retryAfter;
    this.isPending = isPending;
    this.kind = kind;
    this.code = code;
    this.column = column;
  }

  static LeewayException unavailable(String message) {
    return new LeewayException(Kind.UNAVAILABLE, "unavailable", message, 0);
  }

  LeewayException withRetryAfter(Duration wait) {
    return new LeewayException(kind, code, String.valueOf(getMessage()), column, wait, isPending);
  }

  LeewayException asPending() {
    return new LeewayException(kind, code, String.valueOf(getMessage()), column, retryAfter, true);
  }

  /**
   * Returns whether the write is saved, though a region that is cut off may still answer without
   * it. It need not be sent again, unless to learn when it counts everywhere.
   */
  public boolean isPending() {
    return isPending;
  }

  /**
   * Returns how long to wait before trying again, if the cluster had no time for the request until
   * the client's timeout.
   */
  public Optional<Duration> retryAfter() {
    return Optional.ofNullable(retryAfter);
  }

  public Kind kind() {
    return kind;
  }

  /** The API's own, finer name for the error. */
  public String code() {
    return code;
  }

  /** Where the query's text is wrong, counting from 1. */
  public OptionalInt column() {
    return column > 0 ? OptionalInt.of(column) : OptionalInt.empty();
  }
}
