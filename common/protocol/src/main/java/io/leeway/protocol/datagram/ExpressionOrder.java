package io.leeway.protocol.datagram;

import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * "Stop evaluating these expressions, and start on those." Every report names all that the agent
 * has, so the relay sees an order that was lost or overtaken, and sends another.
 *
 * @param dropped by their ids
 */
public record ExpressionOrder(
    String source, long incarnation, List<Long> dropped, List<Addition> added) implements Datagram {
  /** Stands for the token of one-off questions, which get only the room that the others leave. */
  public static final int TOKEN_OF_QUESTIONS = (1 << 28) - 1;

  /**
   * An expression to start on.
   *
   * @param token stands for the token whose share of the report it uses
   */
  public record Addition(EncodedExpression expression, int token) {
    private void write(WireWriter out) {
      expression.write(out);
      out.unsigned(token);
    }

    private static Addition read(WireReader in) {
      return new Addition(EncodedExpression.read(in), in.index());
    }
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation);
    out.list(dropped, (id, to) -> to.fixed64(id)).list(added, Addition::write);
  }

  static ExpressionOrder read(WireReader in) {
    return new ExpressionOrder(
        in.text(), in.fixed64(), in.list(WireReader::fixed64), in.list(Addition::read));
  }
}
