package io.leeway.model.metric;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.number.Range;
import java.math.BigDecimal;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class MetricTest {

  @Property
  void anAverageIsRoundedOutwards(
      @ForAll @DoubleRange(min = -1e9, max = 1e9) double sum,
      @ForAll @IntRange(min = 1) int count) {
    Range average = new Range(sum, sum).dividedBy(count);

    BigDecimal times = BigDecimal.valueOf(count);
    assertThat(new BigDecimal(sum))
        .isBetween(
            new BigDecimal(average.lo()).multiply(times),
            new BigDecimal(average.hi()).multiply(times));
  }

  @Test
  void aRangeTooFineToAddUpExactlyIsRefused() {
    assertThatThrownBy(() -> new Metric("bytes", "", 0, 1e18, 1))
        .hasMessageContaining("needs a resolution of at least");
  }
}
