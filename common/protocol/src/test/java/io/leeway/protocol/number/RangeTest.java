package io.leeway.protocol.number;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RangeTest {
  private static final double INFINITY = Double.POSITIVE_INFINITY;

  @Property(tries = 20_000)
  void arithmeticHoldsTheExactResultOfAnyValuesInItsOperands(@ForAll Random random) {
    double x = anyDouble(random);
    double y = anyDouble(random);
    Range a = around(x, random);
    Range b = around(y, random);
    BigDecimal exactX = new BigDecimal(x);
    BigDecimal exactY = new BigDecimal(y);

    assertHolds(a.plus(b), BigDecimal.ONE, exactX.add(exactY));
    assertHolds(a.plus(b.negated()), BigDecimal.ONE, exactX.subtract(exactY));
    assertHolds(a.times(b), BigDecimal.ONE, exactX.multiply(exactY));
    Range quotient = a.dividedBy(b);
    assertThat(quotient == null).isEqualTo(b.lo() <= 0 && 0 <= b.hi());
    if (quotient != null) {
      assertHolds(quotient, exactY.abs(), y < 0 ? exactX.negate() : exactX);
    }
  }

  /** A count with {@code within 0} needs this. */
  @Test
  void whatIsExactStaysExact() {
    Range six = Range.exactly(6);

    assertThat(six.plus(six).times(Range.exactly(-0.5)).dividedBy(Range.exactly(3)))
        .isEqualTo(Range.exactly(-2));
    assertThat(Range.exactly(0).times(Range.ALL).width()).isZero();
  }

  /** Such a divisor once overflowed the stack, which no coordinator survives. */
  @Test
  void aDivisorWhoseEndsHaveCrossedAtZeroGivesNoQuotient() {
    assertThat(Range.exactly(1).dividedBy(new Range(1e-9, -1e-9))).isNull();
  }

  /** That the range, times a positive scale, holds the value. */
  private static void assertHolds(Range range, BigDecimal scale, BigDecimal value) {
    if (range.lo() != -INFINITY) {
      assertThat(new BigDecimal(range.lo()).multiply(scale)).isLessThanOrEqualTo(value);
    }
    if (range.hi() != INFINITY) {
      assertThat(new BigDecimal(range.hi()).multiply(scale)).isGreaterThanOrEqualTo(value);
    }
  }

  private static double anyDouble(Random random) {
    double fraction = random.nextDouble(-1, 1);
    return switch (random.nextInt(5)) {
      case 0 -> random.nextInt(-2, 3);
      case 1 -> Math.scalb(fraction, random.nextInt(-1_080, 1_025));
      case 2 -> fraction * (random.nextBoolean() ? Double.MAX_VALUE : 1e-308);
      default -> fraction * 1_000;
    };
  }

  private static Range around(double value, Random random) {
    return new Range(-beyond(-value, random), beyond(value, random));
  }

  private static double beyond(double value, Random random) {
    return switch (random.nextInt(6)) {
      case 0 -> INFINITY;
      case 1 -> Math.max(value, anyDouble(random));
      default -> value;
    };
  }
}
