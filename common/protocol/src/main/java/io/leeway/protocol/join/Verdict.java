package io.leeway.protocol.join;

/**
 * How an agent stands with one relay. Of the verdicts of several, the first in this order counts.
 */
public enum Verdict {
  ENROLLED(Kind.ACCEPTED, "accepts this server, which is enrolled"),
  NOT_ENROLLED(
      Kind.ACCEPTED,
      "accepts this server, which is not enrolled. If its agent is running, then another zone has"
          + " its id, the zone is full, or the catalog is down"),
  TOKEN_ACCEPTED(Kind.ACCEPTED, "accepts the join token"),
  LABELS_REFUSED(
      Kind.REFUSED, "refuses the labels: this one must have a value that the zone allows:"),
  ID_IN_USE(
      Kind.REFUSED,
      "refuses the join token, because a server has this id already. Choose another id, retire"
          + " that server, or use a token from 'leeway keys join --id'"),
  TOKEN_EXPIRED(Kind.REFUSED, "refuses the join token, which has expired"),
  WRONG_KEY(
      Kind.REFUSED,
      "refuses the key or join token: it is missing, revoked, used up, rotated out, or for another zone or id"),
  NO_SECURITY(Kind.REFUSED, "runs without credentials, so it cannot check a key or join token"),
  BUSY(Kind.UNAVAILABLE, "is giving out too many keys, and must be asked again"),
  NO_COORDINATOR(Kind.UNAVAILABLE, "is running, but no coordinator serves it"),
  STANDBY(Kind.UNAVAILABLE, "stands by, while the zone's other relay is active"),

  // The rest are never sent. The first is a relay's own finding, and the others are the agent's.
  TOKEN_USED_UP(Kind.REFUSED, "refuses the join token, which has served all its servers"),
  NO_REPLY(Kind.UNAVAILABLE, "does not reply: it is down, or UDP to or from it is blocked"),
  UNKNOWN_HOST(Kind.UNAVAILABLE, "has a name that cannot be looked up");

  /** Whether all is well, the server's own setup is wrong, or the cluster cannot serve it now. */
  public enum Kind {
    ACCEPTED,
    REFUSED,
    UNAVAILABLE
  }

  private final Kind kind;
  private final String explanation;

  Verdict(Kind kind, String explanation) {
    this.kind = kind;
    this.explanation = explanation;
  }

  public Kind kind() {
    return kind;
  }

  /** Completes a sentence that begins with the relay's name. */
  public String explanation() {
    return explanation;
  }

  /** False if the relay shares no secret with the agent, so that anyone could have said this. */
  boolean isAuthenticated() {
    return this != WRONG_KEY && this != NO_SECURITY;
  }
}
