package io.leeway.protocol.datagram;

import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A piece of an expression that does not fit an {@link ExpressionOrder}. The agent starts on it
 * once it has every piece. The relay sends all again until a report names the expression.
 *
 * @param id that of the whole, by which the agent checks what it has put together
 * @param token as in {@link ExpressionOrder.Addition}
 */
public record ExpressionPiece(
    String source, long incarnation, long id, int token, int index, int count, Bytes bytes)
    implements Datagram {
  private static final int BYTES = ServerExpressionCodec.MAX_BYTES;
  private static final int MAX_COUNT = ServerExpressionCodec.MAX_BYTES_WITH_LISTS / BYTES;

  public ExpressionPiece {
    if (count > MAX_COUNT || index >= count || bytes.length() > BYTES) {
      throw new IllegalArgumentException("no expression has piece " + index + " of " + count);
    }
  }

  public static List<ExpressionPiece> split(
      String source, long incarnation, EncodedExpression expression, int token) {
    byte[] whole = expression.toBytes();
    int count = (whole.length + BYTES - 1) / BYTES;
    return IntStream.range(0, count)
        .mapToObj(
            index -> {
              int end = Math.min(whole.length, (index + 1) * BYTES);
              Bytes piece = Bytes.of(Arrays.copyOfRange(whole, index * BYTES, end));
              return new ExpressionPiece(
                  source, incarnation, expression.id(), token, index, count, piece);
            })
        .toList();
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation).fixed64(id).unsigned(token);
    bytes.write(out.unsigned(index).unsigned(count));
  }

  static ExpressionPiece read(WireReader in) {
    return new ExpressionPiece(
        in.text(), in.fixed64(), in.fixed64(), in.index(), in.index(), in.index(), Bytes.read(in));
  }
}
