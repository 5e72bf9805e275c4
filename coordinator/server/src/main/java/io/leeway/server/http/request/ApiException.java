package io.leeway.server.http.request;

import com.fasterxml.jackson.annotation.JsonProperty;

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

  public ApiException(Code code, String message) {
    super(message, null, false, false);
    this.code = code;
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

  public Code code() {
    return code;
  }
}
