package io.leeway.core.metric;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Scale;
import org.junit.jupiter.api.Test;

class MetricTest {
  private static final Metric EGRESS = new Metric("egress", "Mbit/s", -100_000, 100_000, 0.01);

  @Property
  void ticksHoldTheValueAndAreAtMostOneWide(
      @ForAll @DoubleRange(min = -100_000, max = 100_000) @Scale(9) double value) {
    Interval ticks = EGRESS.ticks(value, value);

    assertThat(exactly(ticks.lo())).isLessThanOrEqualTo(new BigDecimal(value));
    assertThat(exactly(ticks.hi())).isGreaterThanOrEqualTo(new BigDecimal(value));
    assertThat(ticks.width()).isLessThanOrEqualTo(1);
  }

  @Property
  void evenTheLargestSumsAreRoundedOutwards(
      @ForAll @LongRange(min = -(1L << 62), max = 1L << 62) long ticks) {
    Range range = EGRESS.range(new Interval(ticks, ticks));

    assertThat(exactly(ticks)).isBetween(new BigDecimal(range.lo()), new BigDecimal(range.hi()));
  }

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
  void wholeNumbersStayExact() {
    Metric connections = new Metric("connections", "", 0, 1_000_000, 1);

    assertThat(connections.range(connections.ticks(42, 42))).isEqualTo(new Range(42, 42));
  }

  @Test
  void aRangeTooFineToAddUpExactlyIsRefused() {
    assertThatThrownBy(() -> new Metric("bytes", "", 0, 1e18, 1))
        .hasMessageContaining("needs a resolution of at least");
  }

  private static BigDecimal exactly(long ticks) {
    return BigDecimal.valueOf(ticks).multiply(new BigDecimal(EGRESS.tick()));
  }
}
