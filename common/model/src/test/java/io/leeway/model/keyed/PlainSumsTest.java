package io.leeway.model.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PlainSumsTest {
  private final Combiner combiner = new Combiner();

  @Property(tries = 2_000, seed = "49")
  void aSumOfValuesOfAnySizeAndSignHoldsTheExactOneAndIsNarrow(@ForAll Random random) {
    combiner.begin(new KeyTable(), Combination.SUM, Listing.ALL);
    BigDecimal exact = BigDecimal.ZERO;
    double sizes = 0;
    for (int server = random.nextInt(1, 50); server > 0; server--) {
      double value = Math.scalb(random.nextGaussian(), random.nextInt(-60, 60));
      combiner.addServer("s" + server, List.of(KeyedValue.of(Key.NONE, value, value)));
      exact = exact.add(new BigDecimal(value));
      sizes += Math.abs(value);
    }

    KeyedSummary sum = combiner.uncut();

    assertThat(exact).isBetween(new BigDecimal(sum.lo(0)), new BigDecimal(sum.hi(0)));
    assertThat(sum.range(0).width()).isLessThan(1e-13 * sizes);
  }
}
