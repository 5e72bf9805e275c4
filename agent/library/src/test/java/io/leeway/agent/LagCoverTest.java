package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.TimeInterval;
import org.junit.jupiter.api.Test;

class LagCoverTest {
  private final LagCover cover = new LagCover();

  @Test
  void itIsShortAgainSoonAfterASpellOfSlowReports() {
    repeatsIn(5, 14_000);
    assertThat(cover.lengthUs()).isEqualTo(ClockTimes.UNSEEN_LAG_US);

    repeatsIn(4, 0);

    assertThat(cover.lengthUs()).isEqualTo(ClockTimes.LEAST_COVER_US);
  }

  @Test
  void itDoesNotGrowForReportsThatNoCoverWouldHaveSaved() {
    repeatsIn(20, 100_000);

    assertThat(cover.lengthUs()).isEqualTo(ClockTimes.LEAST_COVER_US);
  }

  @Test
  void aDelayThatLastsCostsFewReports() {
    repeatsIn(100, 3_000);

    assertThat(repeatsIn(4_000, 3_000)).isBetween(1, 100);
  }

  private int repeatsIn(int beats, long delayUs) {
    int repeats = 0;
    for (int beat = 0; beat < beats; beat++) {
      cover.onBeat();
      Dating dating =
          new Dating(new TimeInterval(0, 0), Dating.Basis.EARLIER_ROUND_TRIPS, cover.lengthUs());
      TimeInterval arrival = new TimeInterval(delayUs, delayUs);
      cover.onReport(dating);
      if (!dating.coversInstant(arrival)) {
        cover.onEcho(new Echo(0, 0, arrival));
        repeats++;
      }
    }
    return repeats;
  }
}
