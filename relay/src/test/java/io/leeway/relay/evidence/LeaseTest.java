package io.leeway.relay.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import java.util.List;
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

  @Test
  void aReportThatWaitedInAStalledRelayCounts() {
    read(1_800, 1_820, 1_821, 0);

    assertThat(read(3_600, 3_620, 4_000, 400)).isTrue();
    assertThat(read(3_600, 4_001, 4_002, 0)).isTrue();
    assertThat(read(5_400, 5_420, 5_421, 0)).isTrue();
  }

  @Test
  void aStallThatBeganAfterTheLeaseRanOutExcusesNothing() {
    read(1_800, 1_820, 1_821, 0);

    assertThat(read(3_600, 3_620, 4_000, 170)).isFalse();
  }

  @Test
  void aLapseBetweenTwoReportsThatWaitedTogetherShows() {
    read(1_800, 1_820, 2_300, 0);
    read(1_800, 1_900, 4_400, 800);

    assertThat(read(3_600, 4_100, 4_400, 800)).isFalse();
    assertThat(read(5_400, 5_420, 5_421, 0)).isTrue();
  }

  /** All its clocks are right, and its times are in milliseconds. */
  private boolean read(long instantMs, long sentMs, long readMs, long stalledMs) {
    long sentUs = sentMs * 1_000;
    long readUs = readMs * 1_000;
    Dating dating = new Dating(new TimeInterval(sentUs, sentUs), Dating.Basis.CONFIRMED);
    Report report =
        new Report("s", 1, sentUs, instantMs * 1_000, 0, false, false, List.of(), null, dating);
    TimeFix now = new TimeFix(readUs, new TimeInterval(readUs, readUs));
    return lease.renew(report, now, stalledMs * 1_000, Timetable.DEFAULT);
  }

  private boolean report(long beat, long lateUs, long aheadUs) {
    long trueUs = beat * BEAT_US + lateUs;
    TimeFix now = new TimeFix(trueUs, new TimeInterval(trueUs + aheadUs, trueUs + aheadUs));
    Report report = new Report("s", 1, 0, beat * BEAT_US + aheadUs, 0, false, false, List.of());
    return lease.renew(report, now, 0, Timetable.DEFAULT);
  }
}
