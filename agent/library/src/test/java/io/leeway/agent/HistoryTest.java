package io.leeway.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.History.Hull;
import io.leeway.protocol.time.ManualClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HistoryTest {
  private static final long HORIZON_US = 3_000_000;
  private static final long FOR_EVER = Long.MAX_VALUE;

  private record Write(long atUs, double value) {}

  /** Remembers every write, and works out the answer the slow way. */
  private static final class Model {
    final List<Write> writes = new ArrayList<>();

    @Nullable Hull between(long fromUs, long untilUs, long maxAgeUs) {
      if (writes.isEmpty() || writes.get(0).atUs() >= fromUs) {
        return null;
      }
      double lo = Double.POSITIVE_INFINITY;
      double hi = Double.NEGATIVE_INFINITY;
      for (int i = 0; i < writes.size(); i++) {
        Write write = writes.get(i);
        long replacedUs = i + 1 < writes.size() ? writes.get(i + 1).atUs() : FOR_EVER;
        if (write.atUs() <= untilUs && replacedUs >= fromUs) {
          if (!Double.isFinite(write.value())
              || Math.min(replacedUs, untilUs) - write.atUs() > maxAgeUs) {
            return null;
          }
          lo = Math.min(lo, write.value());
          hi = Math.max(hi, write.value());
        }
      }
      return new Hull(lo, hi);
    }
  }

  @Property(tries = 300)
  void holdsAllThatTheGaugeHeldAndAtMostASlotMore(
      @ForAll long seed, @ForAll @IntRange(min = 4, max = 256) int slots) {
    Random random = new Random(seed);
    ManualClock clock = new ManualClock();
    History history = new History(clock, slots);
    Model model = new Model();
    long slotUs = HORIZON_US / slots;
    long maxAgeUs = random.nextBoolean() ? FOR_EVER : 2 * slotUs;
    for (int step = 0; step < 400; step++) {
      double value = random.nextInt(40) == 0 ? Double.NaN : random.nextInt(1_000);
      history.add(value);
      model.writes.add(new Write(clock.monotonicUs, value));
      clock.pass(random.nextLong(slotUs * random.nextInt(3) * 11 / 10 + 1));

      long fromUs = clock.monotonicUs - random.nextLong(2 * HORIZON_US);
      long untilUs = Math.min(clock.monotonicUs, fromUs + random.nextLong(2 * slotUs));
      Hull actual = history.between(fromUs, untilUs, maxAgeUs);
      if (actual != null) {
        assertHolds(actual, model.between(fromUs, untilUs, maxAgeUs));
      }
      Hull blurred = model.between(fromUs - slotUs, untilUs + slotUs, maxAgeUs);
      if (blurred != null && clock.monotonicUs - fromUs < HORIZON_US - 2 * slotUs) {
        assertHolds(blurred, actual);
      }
    }
  }

  @Example
  void isExactAwayFromChanges() {
    ManualClock clock = new ManualClock();
    History history = new History(clock, 1_024);
    history.add(1);
    history.add(2);
    clock.pass(200_000);
    history.add(3);

    assertThat(history.between(1, 199_999, FOR_EVER)).isEqualTo(new Hull(2, 2));
    assertThat(history.between(199_999, 200_001, FOR_EVER)).isEqualTo(new Hull(2, 3));
    assertThat(history.between(200_001, 9 * HORIZON_US, FOR_EVER)).isEqualTo(new Hull(3, 3));
  }

  @Example
  void aValueLapsesAtItsMaximumAgeEvenIfAnotherFollowsLater() {
    ManualClock clock = new ManualClock();
    History history = new History(clock, 1_024);
    history.add(1);
    clock.pass(500_000);
    history.add(2);

    assertThat(history.between(100_000, 100_000, 100_000)).isEqualTo(new Hull(1, 1));
    assertThat(history.between(100_000, 100_001, 100_000)).isNull();
  }

  @Example
  void anInfiniteValueIsUnknown() {
    History history = new History(new ManualClock(), 4);
    history.add(Double.POSITIVE_INFINITY);

    assertThat(history.between(1, 1, FOR_EVER)).isNull();
  }

  private static void assertHolds(@Nullable Hull outer, @Nullable Hull inner) {
    assertThat(outer).isNotNull();
    assertThat(inner).isNotNull();
    assertThat(requireNonNull(outer).lo()).isLessThanOrEqualTo(requireNonNull(inner).lo());
    assertThat(outer.hi()).isGreaterThanOrEqualTo(inner.hi());
  }

  @Test
  void aShortHistoryLeavesOutAValueThatWasSetLater() {
    assertAShortHistoryLeavesOutLaterValues(1);
  }

  @Test
  @ExpectedToFail("Bug 1655: a slot dates only its first and last values")
  void aShortHistoryLeavesOutSeveralValuesThatWereSetLater() {
    assertAShortHistoryLeavesOutLaterValues(2);
  }

  private static void assertAShortHistoryLeavesOutLaterValues(int count) {
    ManualClock clock = new ManualClock();
    History history = new History(clock, 16);
    long setAtUs = clock.monotonicUs();
    history.add(1);
    for (int i = 0; i < count; i++) {
      clock.pass(60_000);
      history.add(9);
    }

    assertThat(history.between(setAtUs + 5_000, setAtUs + 25_000, FOR_EVER))
        .isEqualTo(new Hull(1, 1));
  }
}
