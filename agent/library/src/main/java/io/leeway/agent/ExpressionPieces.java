package io.leeway.agent;

import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.ExpressionPiece;
import io.leeway.protocol.keyed.EncodedExpression;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Puts long expressions together. Pieces are kept from one sending to the next, so an expression
 * arrives even if each sending loses some.
 */
final class ExpressionPieces {
  /** Beyond so many unfinished expressions, the one that began to arrive first is forgotten. */
  private static final int MOST_UNFINISHED = 64;

  private final Map<Long, SortedMap<Integer, ExpressionPiece>> unfinished = new LinkedHashMap<>(0);

  /** Takes a piece, and returns the order that it completes, if it completes one. */
  Optional<ExpressionOrder> take(ExpressionPiece piece) {
    SortedMap<Integer, ExpressionPiece> pieces =
        unfinished.computeIfAbsent(piece.id(), first -> new TreeMap<>());
    pieces.put(piece.index(), piece);
    if (pieces.size() < piece.count()) {
      unfinished.keySet().removeIf(oldest -> unfinished.size() > MOST_UNFINISHED);
      return Optional.empty();
    }
    unfinished.remove(piece.id());
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    pieces.values().forEach(one -> whole.writeBytes(one.bytes().toArray()));
    return Optional.of(EncodedExpression.ofBytes(whole.toByteArray()))
        .filter(expression -> expression.id() == piece.id())
        .map(expression -> List.of(new ExpressionOrder.Addition(expression, piece.token())))
        .map(added -> new ExpressionOrder(piece.source(), piece.incarnation(), List.of(), added));
  }
}
