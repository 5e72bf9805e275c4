package io.leeway.protocol.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PlainSumsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Rows values = new Rows(new KeyTable());
  private final Rows result = new Rows(values.keys());
  private final PlainSums sums = new PlainSums();

  @Test
  void eachSumHoldsTheExactOneAndCountsItsServers() {
    for (int round = 0; round < 200; round++) {
      Map<Key, List<BigDecimal>> exact = new HashMap<>();
      for (int server = 0; server < 20; server++) {
        Key key = Key.of("k" + random.nextInt(1 + round));
        double value = Math.scalb(random.nextDouble(-1, 1), random.nextInt(-60, 60));
        exact.computeIfAbsent(key, first -> new ArrayList<>()).add(new BigDecimal(value));
        add(key, value);
      }

      sums.moveTo(result, 0);

      assertThat(result.size(0)).isEqualTo(exact.size());
      exact.forEach(
          (key, parts) -> {
            int cell = result.find(0, result.keys().find(key));
            assertThat(parts.stream().reduce(BigDecimal.ZERO, BigDecimal::add))
                .isBetween(new BigDecimal(result.lo(cell)), new BigDecimal(result.hi(cell)));
            assertThat(List.of(result.surely(cell), result.possibly(cell)))
                .containsOnly(parts.size());
          });
    }
  }

  @Test
  void aSumThatNeedsNoRoundingIsExact() {
    add(Key.NONE, 0.25);
    add(Key.NONE, 1e9);

    sums.moveTo(result, 0);

    assertThat(result.range(result.start(0))).isEqualTo(Range.exactly(1e9 + 0.25));
  }

  @Test
  void aValueThatIsHugeOrDoubtfulIsNotPlain() {
    assertThat(isPlain(-2.5, 3.5, 1)).isTrue();
    assertThat(isPlain(2.5, 3.5, 0)).isFalse();
    assertThat(isPlain(2.5, Double.POSITIVE_INFINITY, 1)).isFalse();
    assertThat(isPlain(-1e300, 3.5, 1)).isFalse();
    assertThat(isPlain(1e300, 1e300, 1)).isFalse();
  }

  private void add(Key key, double value) {
    values.add(values.keys().numberOf(key), value, value, 1, 1);
    values.close(0);
    sums.add(values, 0);
  }

  private boolean isPlain(double lo, double hi, int surely) {
    values.add(KeyTable.NONE, lo, hi, surely, 1);
    values.close(0);
    WireWriter out = new WireWriter();
    RowCodec.write(values, 0, RowCodec.COARSEST_BITS, RowCodec.FINEST_BITS, key -> key, out);
    return RowCodec.readNamed(WireReader.ofTrusted(out.toBytes()), 1, result);
  }
}
