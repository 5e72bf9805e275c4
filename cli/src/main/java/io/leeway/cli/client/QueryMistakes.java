package io.leeway.cli.client;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.client.LeewayException;
import java.util.function.Function;

/** Shows where a query's text is wrong. */
final class QueryMistakes {
  private QueryMistakes() {}

  /** The text on a line of its own, with a mark under a column that counts from 1. */
  static String pointAt(String text, int column) {
    return "\n\n    " + text.replaceAll("\\s", " ") + "\n    " + " ".repeat(column - 1) + "^";
  }

  /** Sends a query, and points into it if the coordinator says where it is wrong. */
  static <T> T pointingInto(String text, Function<String, T> request) {
    try {
      return request.apply(text);
    } catch (LeewayException e) {
      if (e.column().isEmpty()) {
        throw e;
      }
      throw new CommandFailure(
          Exit.BAD_INPUT, e.getMessage() + pointAt(text, e.column().getAsInt()));
    }
  }
}
