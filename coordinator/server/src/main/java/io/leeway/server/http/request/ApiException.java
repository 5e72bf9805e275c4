package io.leeway.server.http.request;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.concurrent.TimeUnit;

/** Ends a request with an error that tells the client what to do. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Clients depend on the names, so they never change. */
  public enum Code {
    BAD_REQUEST(400),
    BAD_QUERY(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    CONFLICT(409),
    TOO_LARGE(413),
    INTERNAL(500),
    /** Nothing was changed. */
    UNAVAILABLE(503),
    /** A write may or may not have been made. */
    UNCERTAIN(503),
    /**
     * A write of several parts may have been made in part, and no retry with its key can finish it.
     */
    @JsonProperty("uncertain")
    OVERTAKEN(409),

    /** This try changed nothing, since it might have undone a later write. */
    STALE_WRITE(503),
    /** This try changed nothing, since it must name the sequence that its client last saw. */
    SEQUENCE_REQUIRED(428);

    private final int httpStatus;

    Code(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public int httpStatus() {
      return httpStatus;
    }
  }

  private final Code code;
  private final long retryAfterSeconds;
  private final boolean isPending;

  public ApiException(Code code, String message) {
    this(code, message, 0, false);
  }

  private ApiException(Code code, String message, long retryAfterSeconds, boolean isPending) {
    super(message, null, false, false);
    this.code = code;
    this.retryAfterSeconds = retryAfterSeconds;
    this.isPending = isPending;
  }

  /** Returns the reply to a write that is made, but may not be acknowledged yet. */
  public static ApiException pending(String problem) {
    return new ApiException(Code.UNCERTAIN, problem, 0, true);
  }

  /** Returns a refusal for lack of time in the whole cluster, which says when to try again. */
  public static ApiException busy(String problem, long retryAfterUs) {
    long seconds = TimeUnit.MICROSECONDS.toSeconds(retryAfterUs) + 1;
    return new ApiException(
        Code.UNAVAILABLE, problem + "; retry in " + seconds + " s", seconds, false);
  }

  public static ApiException badRequest(String message) {
    return new ApiException(Code.BAD_REQUEST, message);
  }

  public static ApiException noSuchQuery(String id) {
    return new ApiException(
        Code.NOT_FOUND, "no query is named \"%s\"; register it, or list the queries".formatted(id));
  }

  public static ApiException unavailable(String problem) {
    return new ApiException(Code.UNAVAILABLE, problem + "; try another coordinator");
  }

  /** Returns the value of the reply's Retry-After header, or 0 if it has none. */
  public long retryAfterSeconds() {
    return retryAfterSeconds;
  }

  public boolean isPending() {
    return isPending;
  }

  public Code code() {
    return code;
  }
}
