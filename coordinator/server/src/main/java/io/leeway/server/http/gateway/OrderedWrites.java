package io.leeway.server.http.gateway;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.WriteKey;
import io.leeway.catalog.state.WriteKey.Check;
import io.leeway.catalog.state.WriteOrder;
import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.WriteSequence;
import io.vertx.core.Future;
import java.util.Arrays;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.function.BiFunction;

/**
 * Gives each of a client's commands the key by which {@link WriteOrder} judges it.
 *
 * <p>A client that says which writes it has seen makes its own retries. For any other, the
 * coordinator works out what it can, and retries only while the client is still connected.
 */
final class OrderedWrites {
  private static final int KEY_BYTES = 16;

  /** After these comes a lenient try, so that many writers of one subject cannot starve another. */
  private static final int STRICT_TRIES = 2;

  private final WriteSequence sequence;
  private final BiFunction<WriteKey, Command, Future<Outcome>> catalog;

  OrderedWrites(WriteSequence sequence, BiFunction<WriteKey, Command, Future<Outcome>> catalog) {
    this.sequence = sequence;
    this.catalog = catalog;
  }

  Future<Outcome> submit(ApiRequest request, Command command) {
    OptionalLong given = request.sequenceGiven();
    return given.isPresent()
        ? submit(request, command, Check.STRICT, given.getAsLong())
        : submitWhileAwaited(request, command, request.sequenceInferred(), STRICT_TRIES);
  }

  Future<Outcome> submit(ApiRequest request, Command command, Check check, long after) {
    return catalog.apply(new WriteKey(idOf(request, command), check, after), command);
  }

  private Future<Outcome> submitWhileAwaited(
      ApiRequest request, Command command, long after, int strictTries) {
    if (strictTries == 0) {
      return submit(request, command, Check.LENIENT, request.sequenceInferred());
    }
    return submit(request, command, Check.STRICT, after)
        .compose(
            outcome -> {
              long latest = sequence.latest();
              boolean mayRetry =
                  outcome.kind() == Outcome.Kind.STALE
                      && !request.response().closed()
                      && latest - request.sequenceInferred() <= WriteOrder.RECENT_WRITES;
              return mayRetry
                  ? submitWhileAwaited(request, command, latest, strictTries - 1)
                  : Future.succeededFuture(outcome);
            });
  }

  /**
   * The command is part of the id. Otherwise a client that used one key for two different writes
   * would have the second acknowledged, but never made.
   */
  private static String idOf(ApiRequest request, Command command) {
    WireWriter out = new WireWriter().text(request.idempotencyKey());
    Command.WIRE.write(command, out);
    byte[] digest = Sha256.of(out.toBytes());
    return Base64.getEncoder().withoutPadding().encodeToString(Arrays.copyOf(digest, KEY_BYTES));
  }
}
