package io.leeway.protocol.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class WallClockTest {
  private static final long ERROR_US = 100;
  private static final long SECOND = 1_000_000;

  @Property
  void holdsTheTrueTimeThroughStepsAndSleepsWithinAProbation(@ForAll long seed) {
    Random random = new Random(seed);
    DriftingClock host = new DriftingClock();
    host.driftPpm = random.nextInt(-1, 2) * DriftingClock.MAX_DRIFT_PPM;
    WallClock wall = new WallClock(host, new ClockError.Declared(ERROR_US));
    for (long second = 0; second < WallClock.PROBATION_US / SECOND - 1; second++) {
      host.pass(SECOND);
      switch (random.nextInt(8)) {
        case 0 -> host.wallErrorUs = random.nextInt(-50, 50) * 10_000L;
        case 1 -> host.sleep(host.wallErrorUs == 0 ? random.nextLong(10_000, 9 * SECOND) : 0);
        default -> {}
      }
      TimeInterval time = wall.read().time();
      assertThat(host.trueUs()).isBetween(time.earliestUs(), time.latestUs());
    }
  }

  @Example
  void holdsTheTrueTimeWhenItIsSetBackAndItsHostThenSleeps() {
    DriftingClock host = new DriftingClock();
    WallClock wall = new WallClock(host, new ClockError.Declared(ERROR_US));
    host.wallErrorUs = -10_000;
    wall.read();

    host.sleep(20_000);

    TimeInterval time = wall.read().time();
    assertThat(host.trueUs()).isBetween(time.earliestUs(), time.latestUs());
  }

  @Example
  void driftIsNotAStep() {
    DriftingClock host = new DriftingClock();
    host.driftPpm = DriftingClock.MAX_DRIFT_PPM;
    WallClock wall = new WallClock(host, new ClockError.Declared(ERROR_US));
    host.pass(3_600 * SECOND);
    wall.read();

    assertThat(wall.steps()).isZero();
  }

  @Example
  void isBelievedAgainAfterItsProbation() {
    DriftingClock host = new DriftingClock();
    WallClock wall = new WallClock(host, new ClockError.Declared(ERROR_US));
    host.sleep(SECOND);
    assertThat(wall.read().time().widthUs()).isGreaterThan(SECOND);

    host.pass(WallClock.PROBATION_US + 1);
    assertThat(wall.read().time().widthUs()).isLessThan(3 * ERROR_US);
    assertThat(wall.steps()).isOne();
  }
}
