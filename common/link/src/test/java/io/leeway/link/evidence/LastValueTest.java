package io.leeway.link.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LastValueTest {
  private static final double[] ENDS = {
    Double.NEGATIVE_INFINITY,
    -Double.MAX_VALUE,
    -0.1,
    -Double.MIN_VALUE,
    0,
    Double.MIN_VALUE,
    0.1,
    1,
    2,
    1e300,
    Double.MAX_VALUE,
    Double.POSITIVE_INFINITY
  };

  @Test
  void everyValueIsReadExactly() {
    for (int lo = 0; lo < ENDS.length; lo++) {
      for (int hi = lo; hi < ENDS.length; hi++) {
        KeyedValue value = new KeyedValue(Key.of("k"), ENDS[lo], ENDS[hi], hi % 2, 1);
        LastValue sent = new LastValue(7, 1, List.of(value));

        assertThat(bytesOf(sent).decode(LastValue::read)).isEqualTo(sent);
      }
    }
  }

  @Test
  void aRateThatAReportHasRoundedTakesSixBytesBesidesItsKey() {
    KeyedValue rate = KeyedValue.of(Key.NONE, 0x1.0abcp20, 0x1.0b3cp20);

    assertThat(bytesOf(new LastValue(7, 1, Collections.nCopies(100, rate))).length())
        .isLessThanOrEqualTo(3 + 100 * 7);
  }

  private static Bytes bytesOf(LastValue value) {
    WireWriter out = new WireWriter();
    value.write(out);
    return Bytes.of(out.toBytes());
  }
}
