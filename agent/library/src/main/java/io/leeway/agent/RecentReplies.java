package io.leeway.agent;

import io.leeway.protocol.datagram.ReplayPiece;
import io.leeway.protocol.datagram.ReplayRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last few replies that say how things stand, so that the pieces of each fit together.
 */
final class RecentReplies {
  private static final int MOST = 16;

  private final Map<ReplayRequest, byte[]> byRequest = new LinkedHashMap<>(0);

  /**
   * Returns the piece that is asked for, or null if its reply cannot be made or is no longer kept.
   *
   * @param reply makes the whole reply, or returns null if it cannot at this moment
   */
  @Nullable ReplayPiece pieceOf(
      ReplayRequest request, long incarnation, Supplier<byte @Nullable []> reply) {
    byte[] kept = byRequest.get(request.withOffset(0));
    byte[] whole = kept == null && request.offset() == 0 ? reply.get() : kept;
    if (whole == null) {
      return null;
    }
    ReplayPiece piece = ReplayPiece.of(request, incarnation, whole);
    if (request.offset() + piece.bytes().length() < whole.length) {
      byRequest.putIfAbsent(request.withOffset(0), whole);
      byRequest.keySet().removeIf(oldest -> byRequest.size() > MOST);
    }
    return piece;
  }
}
