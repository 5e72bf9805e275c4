package io.leeway.server.http.gateway;

import io.vertx.core.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a costly request once for all the callers that arrive while it is under way. However many
 * clients ask, the coordinator's thread then has at most one such to answer between two polls.
 */
final class SingleFlight<T> {
  private final Supplier<Future<T>> question;
  private @Nullable Future<T> underWay;

  SingleFlight(Supplier<Future<T>> question) {
    this.question = question;
  }

  Future<T> ask() {
    if (underWay == null || underWay.isComplete()) {
      underWay = question.get();
    }
    return underWay;
  }
}
