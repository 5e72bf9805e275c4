package io.leeway.client;

import java.net.URI;

/**
 * Receives what a {@link Watch} learns. Calls come one at a time. A listener may call the client.
 * One that blocks delays no other watch, but it cannot itself be told that an answer has expired
 * until it returns.
 */
@FunctionalInterface
public interface WatchListener {
  /**
   * The query's current answer has changed. This one stands until the next call for the same query,
   * which will be an unavailable answer if nothing newer comes before it expires.
   */
  void onAnswer(Answer answer);

  /** A guess at how the current answer has moved. It stands until the next estimate or answer. */
  default void onEstimate(Estimate estimate) {}

  default void onNotice(Notice notice) {}

  /** The query was deleted, so its last answer no longer stands. It is still watched. */
  default void onDeleted(String query) {}

  /** A healthy coordinator now serves the watch. */
  default void onConnected(URI coordinator) {}

  /** A coordinator failed. For information only: the watch goes on trying. */
  default void onTrouble(URI coordinator, String why) {}

  /**
   * A coordinator refused the token or the request, and no other would serve the watch, which has
   * ended with its answers withdrawn.
   */
  default void onDenied(LeewayException refusal) {
    System.getLogger(Watch.class.getName())
        .log(System.Logger.Level.ERROR, "a watch has ended, since it was refused", refusal);
  }
}
