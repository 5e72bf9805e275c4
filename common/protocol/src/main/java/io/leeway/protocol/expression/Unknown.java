package io.leeway.protocol.expression;

/** Why a server cannot give an expression's value. The order is part of the wire format. */
public enum Unknown {
  NOT_EVALUATED("the expression has not been evaluated yet"),
  WINDOW_FILLING("a window or offset has not filled yet"),
  INPUT_FAILED("an input has failed, or has gone silent"),
  WINDOW_TOO_SHORT("a window is shorter than the time between samples"),
  AMBIGUOUS("several series stand where there must be one"),
  TOO_MANY_SERIES("a metric has too many series"),
  TOO_MANY_KEYS("the expression has too many groups"),
  TOO_MANY_EXPRESSIONS("the server has too many expressions"),
  KEY_TOO_LARGE("a group's labels are too many, too long or not valid Unicode"),
  MALFORMED("an input has a sample that makes no sense"),
  TOO_MUCH_WORK("the expression takes too much of the agent's time"),
  INVALID_KEY("a group's labels contradict the server's entry in the roster"),
  /** Only a relay gives this reason. It is evidence, so the server is not missing. */
  NO_SERIES("the server has no series in place of a gauge"),
  /** Only a relay gives this reason. */
  AGENT_OUTDATED("the agent is of an earlier protocol version; upgrade it"),
  /**
   * None of the server's inputs has shown the metrics, but one that was never read may have any.
   */
  INPUT_UNREAD("an input has never been read"),
  /** The expression lists series, and certainly has some. The agent gives them when it is asked. */
  LIST_OVERFLOWS("the expression has more series than a report can list");

  private final String explanation;

  Unknown(String explanation) {
    this.explanation = explanation;
  }

  public String explanation() {
    return explanation;
  }
}
