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
import java.util.function.BiFunction;

/**
 * Gives each of a client's commands the key by which {@link WriteOrder} judges it.
 *
 * <p>A stale try is made again only while its client is still connected, and then yields only to
 * writes of the same token. A client that says which writes it has seen is held to that. For any
 * other, the coordinator works out what it can, and takes an open connection to mean that the
 * client has not moved on.
 */
final class OrderedWrites {
  private static final int KEY_BYTES = 16;

  /** About as many clients of one token can write one subject at once, and none be refused. */
  private static final int MAX_RETRIES = 16;

  private final WriteSequence sequence;
  private final BiFunction<WriteKey, Command, Future<Outcome>> catalog;

  OrderedWrites(WriteSequence sequence, BiFunction<WriteKey, Command, Future<Outcome>> catalog) {
    this.sequence = sequence;
    this.catalog = catalog;
  }

  Future<Outcome> submit(ApiRequest request, Command command) {
    long after = request.sequenceGiven().orElse(request.sequenceInferred());
    int retries = request.sequenceGiven().isPresent() ? 1 : MAX_RETRIES;
    return submit(request, command, Check.STRICT, after)
        .compose(outcome -> retryWhileAwaited(request, command, outcome, retries));
  }

  Future<Outcome> submit(ApiRequest request, Command command, Check check, long after) {
    // The parts of a write are dated by its beginning.
    boolean isUndated =
        check != Check.PART && request.hasIdempotencyKey() && request.sequenceGiven().isEmpty();
    WriteKey key = new WriteKey(idOf(request, command), check, after, request.owner(), isUndated);
    return catalog.apply(key, command);
  }

  private Future<Outcome> retryWhileAwaited(
      ApiRequest request, Command command, Outcome last, int retries) {
    long latest = sequence.latest();
    boolean keyIsKept = latest - request.sequenceInferred() <= WriteOrder.RECENT_WRITES;
    if (last.kind() != Outcome.Kind.STALE
        || retries == 0
        || request.response().closed()
        || (request.sequenceGiven().isEmpty() && !keyIsKept)) {
      return Future.succeededFuture(last);
    }
    return submit(request, command, Check.OWN, request.sequenceGiven().orElse(latest))
        .compose(outcome -> retryWhileAwaited(request, command, outcome, retries - 1));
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
