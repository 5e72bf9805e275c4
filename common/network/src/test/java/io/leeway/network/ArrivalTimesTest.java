package io.leeway.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ManualClock;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrivalTimesTest {
  private record Waiting(long stampUs, long arrivedAtUs) {}

  private final ManualClock clock = new ManualClock(1_800_000_000_000_000L);
  private long steps;
  private final ArrivalTimes times = new ArrivalTimes(clock, () -> steps);

  @Test
  void theWaitInTheSocketIsTakenOff() {
    times.onEmptied(0);
    times.arrivalUs(clock.wallUs());
    clock.pass(10_000);
    long stampUs = clock.wallUs();
    clock.pass(300_000);

    assertThat(times.arrivalUs(stampUs)).isEqualTo(10_000 + ArrivalTimes.UNSEEN_STEP_US);
    assertThat(times.arrivalUs(KernelStamps.NONE)).isEqualTo(310_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {-200_000, 200_000})
  void aStepThatIsUndoneBetweenTwoReadsMakesNoArrivalEarly(long stepUs) {
    times.onEmptied(0);
    times.arrivalUs(clock.wallUs());
    assertThat(times.confirm()).isTrue();

    clock.pass(300_000);
    steps++;
    times.arrivalUs(clock.wallUs() + stepUs);
    assertThat(times.confirm()).isFalse();

    times.onEmptied(300_000);
    clock.pass(300_000);
    assertThat(times.arrivalUs(clock.wallUs())).isEqualTo(600_000);
    assertThat(times.confirm()).isTrue();
  }

  @Test
  void noArrivalIsTooEarlyHoweverTheWallClockIsStepped() {
    SplittableRandom random = new SplittableRandom(1);
    Queue<Waiting> socket = new ArrayDeque<>();
    for (int event = 0; event < 200_000; event++) {
      clock.pass(random.nextLong(1L << random.nextInt(1, 20)));
      int kind = random.nextInt(20);
      if (kind == 0) {
        long mostUs = 1L << random.nextInt(1, 24);
        clock.wallErrorUs += random.nextLong(-mostUs, mostUs);
        // A step that is undone before any reading of the clocks cannot be seen.
        socket.add(new Waiting(clock.wallUs(), clock.monotonicUs));
      }
      if (kind > 13) {
        socket.add(new Waiting(clock.wallUs(), clock.monotonicUs));
      } else if (socket.isEmpty()) {
        times.onEmptied(clock.monotonicUs);
      } else {
        Waiting first = socket.remove();
        assertThat(times.arrivalUs(first.stampUs()))
            .isBetween(first.arrivedAtUs(), clock.monotonicUs);
      }
    }
  }
}
