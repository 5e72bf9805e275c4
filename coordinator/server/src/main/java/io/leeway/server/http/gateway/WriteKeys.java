package io.leeway.server.http.gateway;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.WriteKey;
import io.leeway.catalog.state.WriteKey.Check;
import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.http.request.ApiRequest;
import java.util.Arrays;
import java.util.Base64;
import java.util.OptionalLong;

/** Gives each of a client's commands the key by which the catalog orders and counts it. */
final class WriteKeys {
  private static final int KEY_BYTES = 16;

  private WriteKeys() {}

  static WriteKey of(ApiRequest request, Command command, OptionalLong seen) {
    Check ifSeen = request.isPlanned() ? Check.PLANNED : Check.STRICT;
    Check check = seen.isPresent() ? ifSeen : Check.PLAIN;
    return new WriteKey(idOf(request, command), check, seen.orElse(0), request.token());
  }

  static WriteKey ofPart(ApiRequest request, Command command, long begun) {
    return new WriteKey(idOf(request, command), Check.PART, begun, request.token());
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
