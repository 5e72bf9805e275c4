package io.leeway.server.http.gateway;

import io.leeway.server.http.request.PacedQueue;
import io.leeway.server.http.request.PacedQueue.Timed;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Tries puts on the coordinator's thread, spaced out by what they cost. Administrators' puts that
 * are waiting are tried together, since a busy thread takes only a few dozen visits a second. Use
 * it on the API's loop.
 *
 * @param <T> the result of a trial
 */
final class Rehearsals<T> {
  /** A visit ends once its trials have taken this long. */
  static final long VISIT_US = 10_000;

  private record Waiting<T>(Supplier<Timed<T>> trial, Promise<T> result) {}

  private final PacedQueue turns;
  private final Function<Supplier<List<Timed<T>>>, Future<List<Timed<T>>>> onThread;
  private final Set<Waiting<T>> ofAdministrators = new LinkedHashSet<>();

  Rehearsals(
      PacedQueue turns, Function<Supplier<List<Timed<T>>>, Future<List<Timed<T>>>> onThread) {
    this.turns = turns;
    this.onThread = onThread;
  }

  Future<T> add(String owner, long bodyBytes, Supplier<Timed<T>> trial) {
    Waiting<T> put = new Waiting<>(trial, Promise.promise());
    if (owner.isEmpty()) {
      ofAdministrators.add(put);
    }
    turns.submit(owner, bodyBytes, () -> takeTurn(put)).onFailure(put.result()::tryFail);
    return put.result().future().andThen(done -> ofAdministrators.remove(put));
  }

  private Future<Timed<Integer>> takeTurn(Waiting<T> put) {
    if (put.result().future().isComplete()) {
      return Future.succeededFuture(new Timed<>(0, 0));
    }
    List<Waiting<T>> together =
        ofAdministrators.contains(put) ? List.copyOf(ofAdministrators) : List.of(put);
    return onThread
        .apply(() -> trySome(together))
        .map(
            tried -> {
              for (int index = 0; index < tried.size(); index++) {
                together.get(index).result().tryComplete(tried.get(index).value());
              }
              return Timed.together(tried);
            });
  }

  private List<Timed<T>> trySome(List<Waiting<T>> puts) {
    List<Timed<T>> tried = new ArrayList<>();
    for (long spentUs = 0; tried.size() < puts.size() && spentUs < VISIT_US; ) {
      Timed<T> next = puts.get(tried.size()).trial().get();
      tried.add(next);
      spentUs += next.tookUs();
    }
    return tried;
  }
}
