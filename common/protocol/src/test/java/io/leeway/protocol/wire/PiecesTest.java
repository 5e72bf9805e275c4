package io.leeway.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PiecesTest {
  private static final List<Integer> NUMBERS = IntStream.range(0, 300_000).boxed().toList();

  @Test
  void aMessageInPiecesHasTheBytesOfOneThatIsWholeAndNoPieceIsLarge() {
    Consumer<WireWriter> inner =
        out ->
            out.list(
                NUMBERS,
                (n, o) -> o.signed(-n).fixed64(n).shared("s" + n % 9, (text, t) -> t.text(text)));
    WireWriter whole = new WireWriter();
    inner.accept(whole);

    List<byte[]> pieces =
        WireWriter.inPieces(out -> out.octet(7).bytesOf(WireWriter.inPieces(inner)));

    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    pieces.forEach(joined::writeBytes);
    assertThat(joined.toByteArray())
        .isEqualTo(new WireWriter().octet(7).bytes(whole.toBytes()).toBytes());
    assertThat(pieces).hasSizeGreaterThan(4).allMatch(piece -> piece.length < 1 << 20);
  }
}
