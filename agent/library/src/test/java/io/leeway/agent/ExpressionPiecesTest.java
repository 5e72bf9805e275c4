package io.leeway.agent;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.ExpressionPiece;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpressionPiecesTest {
  private static final String LIST =
      IntStream.range(0, 1_000).mapToObj(i -> "origin-" + i).collect(joining("|", "(", ")"));
  private static final EncodedExpression LONG =
      EncodedExpression.of(
          SeriesSelector.of("m", new LabelMatcher("server", LabelMatcher.Kind.MATCHES, LIST)));

  private final List<ExpressionPiece> sent = ExpressionPiece.split("s".repeat(100), 1, LONG, 7);
  private final ExpressionPieces pieces = new ExpressionPieces();

  @Test
  void aSecondSendingFillsInWhatTheFirstLost() {
    assertThat(sent).allMatch(piece -> Datagram.WIRE.encode(piece).length <= Datagram.MAX_BYTES);
    sent.stream()
        .filter(piece -> piece.index() != 3)
        .forEach(piece -> assertThat(pieces.take(piece)).isEmpty());

    assertThat(pieces.take(sent.get(5))).isEmpty();
    assertThat(pieces.take(sent.get(3)).orElseThrow().added())
        .containsExactly(new ExpressionOrder.Addition(LONG, 7));
  }

  @Test
  void piecesThatDoNotMakeTheirExpressionAreNotObeyed() {
    sent.stream().skip(1).forEach(pieces::take);

    assertThat(
            pieces.take(
                new ExpressionPiece(
                    "s", 1, LONG.id(), 7, 0, sent.size(), Bytes.of(new byte[1_000]))))
        .isEmpty();
  }
}
