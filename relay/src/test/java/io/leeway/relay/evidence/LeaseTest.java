package io.leeway.relay.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final long DAY_US = 48_000 * BEAT_US;

  private final Lease lease = new Lease();

  @Test
  void aLapseWhileTheTimeWasAheadCostsOneBeatOnceItIsRight() {
    assertThat(report(10, BEAT_US / 2, DAY_US)).isFalse();

    assertThat(report(11, 0, 0)).isFalse();
    assertThat(report(12, 0, 0)).isTrue();
  }

  private boolean report(long beat, long lateUs, long aheadUs) {
    long trueUs = beat * BEAT_US + lateUs;
    TimeFix now = new TimeFix(trueUs, new TimeInterval(trueUs + aheadUs, trueUs + aheadUs));
    return lease.renew(beat * BEAT_US + aheadUs, now, Timetable.DEFAULT);
  }
}
