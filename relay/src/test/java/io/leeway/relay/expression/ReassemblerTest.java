package io.leeway.relay.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReassemblerTest {
  private static final long OWN_SALT = 7;
  private static final long THIEFS_SALT = 8;

  private final Reassembler reassembler = new Reassembler();

  @Test
  void aPieceThatAnotherKeyLeftIsNoPartOfAServersReport() {
    Report own = new Report("s", 1, 10, 10, 0, false, false, List.of());
    Report forged = new Report("s", 1, 10, 10, 0, false, true, List.of());
    reassembler.add(pieceOf(forged, 1), THIEFS_SALT);

    assertThat(reassembler.add(pieceOf(own, 0), OWN_SALT)).isNull();
    assertThat(reassembler.add(pieceOf(own, 1), OWN_SALT)).isEqualTo(own);
  }

  private static Fragment pieceOf(Report report, int index) {
    byte[] whole = Datagram.WIRE.encode(report);
    byte[] piece =
        index == 0 ? Arrays.copyOf(whole, 1) : Arrays.copyOfRange(whole, 1, whole.length);
    return new Fragment("s", 1, 0, index, 2, Bytes.of(piece));
  }
}
