package io.leeway.cli;

import java.util.LinkedHashMap;
import java.util.Map;

/** How a command ends. Scripts depend on the codes, so they never change. */
public enum Exit {
  OK(0, "Success."),
  FAILED(1, "The command ran and failed, or a check did not pass."),
  BAD_INPUT(2, "An option, a query or a file is wrong. Nothing was changed."),
  NOT_FOUND(3, "There is no such query, source or coordinator."),
  CONFLICT(4, "The change conflicts with what is registered. Nothing was changed."),
  UNAVAILABLE(
      5,
      "No coordinator or relay could serve the request. A change may or may not have been made."),
  NOT_BOUNDED(6, "The answer is neither bounded nor usable within its tolerance."),
  DENIED(7, "The token or key is missing or unknown, or does not allow this."),
  BUG(70, "A bug in Leeway. Please report it, with the stack trace.");

  private final int code;
  private final String meaning;

  Exit(int code, String meaning) {
    this.code = code;
    this.meaning = meaning;
  }

  public int code() {
    return code;
  }

  static Map<String, String> meanings() {
    Map<String, String> meanings = new LinkedHashMap<>();
    for (Exit exit : values()) {
      meanings.put("%2d".formatted(exit.code), exit.meaning);
    }
    return meanings;
  }
}
