package io.leeway.link.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Positions;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class ZoneValuesTest {
  private static final Positions ALL = Positions.of(BitSet.valueOf(new long[] {0b111}));

  private final ZoneValues values = new ZoneValues(3);

  @Test
  void aValueThatIsNotKnownIsNotTakenForZero() {
    values.set(1, new Interval(5, 9));
    values.set(2, new Interval(6, 7));

    assertThat(values.get(0)).isNull();
    assertThat(values.knownAmong(ALL).stream()).containsExactly(1, 2);
    assertThat(values.sumOf(ALL)).isEqualTo(new Interval(11, 16));
    assertThat(values.extremeOf(ALL, Reduction.MIN)).isEqualTo(new Interval(5, 7));
    assertThat(values.extremeOf(ALL, Reduction.MAX)).isEqualTo(new Interval(6, 9));
    assertThat(values.extremeOf(Positions.only(0), Reduction.MAX)).isNull();
  }

  @Test
  void sharpeningAValueDoesNotMakeAnotherKnown() {
    values.set(0, new Interval(0, 10));
    values.set(1, new Interval(0, 10));
    values.set(1, new Interval(4, 4));

    assertThat(values.knownAmong(ALL).stream()).containsExactly(0, 1);
  }
}
