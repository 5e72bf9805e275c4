package io.leeway.coordinator.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ManualClock;
import org.junit.jupiter.api.Test;

/** Bug 4180. There are four coordinators, and this one works for the first 0.5 s of each beat. */
class SpareTimeTest {
  private static final long BEAT_US = 1_800_000;
  private static final long WORK_US = 500_000;

  private final ManualClock clock = new ManualClock();
  private final LoadMeter meter = new LoadMeter(clock.monotonicUs());
  private final SpareTime spare = new SpareTime(clock, meter);

  @Test
  void theIdleTimeIsNotForPutsThatWouldBeAppliedInTheNextBeat() {
    workInTwoBeats(5_000);

    spare.onBeatClosed(100_000);
    assertThat(spare.waitUsFor(40)).isZero();

    spare.onBeatClosed(600_000);
    assertThat(spare.waitUsFor(40)).isPositive();
  }

  @Test
  void theSteadyShareIsThereBeforeTheBeatHasClosed() {
    workInTwoBeats(5_000);

    spare.onPoll(0, clock.monotonicUs());

    assertThat(spare.waitUsFor(20)).isZero();
  }

  @Test
  void aClusterWithFewQueriesDoesNotTakeEachForAShareOfAllItsWork() {
    workInTwoBeats(30);

    spare.onBeatClosed(0);

    assertThat(spare.waitUsFor(20)).isZero();
  }

  /** The first beat is measured, and leaves 60% of headroom. */
  private void workInTwoBeats(int queries) {
    work();
    clock.pass(BEAT_US - WORK_US);
    meter.measure(0, 0, clock.monotonicUs());
    spare.onBeat(60, queries, 4, clock.monotonicUs(), BEAT_US);
    work();
  }

  private void work() {
    meter.onBeat(clock.monotonicUs(), clock.monotonicUs());
    clock.pass(WORK_US);
    meter.busy().onPolled(clock.monotonicUs(), Long.MAX_VALUE);
  }
}
