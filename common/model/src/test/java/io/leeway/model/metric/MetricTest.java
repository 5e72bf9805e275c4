package io.leeway.model.metric;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.number.Range;
import java.math.BigDecimal;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Scale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetricTest {
  private static final Metric EGRESS = new Metric("egress", "Mbit/s", -100_000, 100_000, 0.01);

  /**
   * Its range leaves no room for a binary tick, so nearly every product and quotient is inexact.
   */
  private static final Metric CRAMPED = new Metric("cramped", "", -100_000, 100_000, 1e-7);

  @Property
  void ticksHoldTheValueAndAreAtMostOneWide(
      @ForAll @DoubleRange(min = -100_000, max = 100_000) @Scale(9) double value) {
    for (Metric metric : List.of(EGRESS, CRAMPED)) {
      Interval ticks = metric.ticks(value, value);

      assertThat(exactly(ticks.lo(), metric)).isLessThanOrEqualTo(new BigDecimal(value));
      assertThat(exactly(ticks.hi(), metric)).isGreaterThanOrEqualTo(new BigDecimal(value));
      assertThat(ticks.width()).isLessThanOrEqualTo(1);
    }
  }

  @Property
  void evenTheLargestSumsAreRoundedOutwards(
      @ForAll @LongRange(min = -(1L << 62), max = 1L << 62) long ticks) {
    for (Metric metric : List.of(EGRESS, CRAMPED)) {
      Range range = metric.range(new Interval(ticks, ticks));

      assertThat(exactly(ticks, metric))
          .isBetween(new BigDecimal(range.lo()), new BigDecimal(range.hi()));
    }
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

  @ParameterizedTest
  @CsvSource({"1, 42", "0.1, 500", "0.01, 99.5", "0.001, 3", "0.75, 500", "1e6, 7e6"})
  void wholeNumbersAndHalvesStayExact(double resolution, double value) {
    Metric metric = new Metric("m", "", 0, 1e7, resolution);

    assertThat(metric.range(metric.ticks(value, value))).isEqualTo(new Range(value, value));
  }

  @Property
  void aTickIsNoCoarserThanTheResolutionAndNoFinerThanSumsAllow(
      @ForAll @DoubleRange(min = 1e-7, max = 1e-3) @Scale(9) double resolution) {
    Metric metric = new Metric("m", "", 0, 100_000, resolution);

    assertThat(metric.tick()).isLessThanOrEqualTo(resolution);
    assertThat(metric.anyValue().hi()).isLessThanOrEqualTo(1L << 40);
  }

  @Test
  void aRangeTooFineToAddUpExactlyIsRefused() {
    assertThatThrownBy(() -> new Metric("bytes", "", 0, 1e18, 1))
        .hasMessageContaining("needs a resolution of at least");
  }

  private static BigDecimal exactly(long ticks, Metric metric) {
    return BigDecimal.valueOf(ticks).multiply(new BigDecimal(metric.tick()));
  }
}
