package io.leeway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Beats are at 1,800 ms, 3,600 ms and so on, and the lease is 2,000 ms. */
class LapseTest {
  private final SourceState state = new SourceState("s", 0);

  @Test
  void aReportWithinTheLeaseCounts() {
    counts(1_800, 1_820);

    assertThat(counts(3_600, 3_810)).isTrue();
  }

  @Test
  void aReportAfterTheLeaseDoesNotButTheNextBeatsDoes() {
    counts(1_800, 1_820);

    assertThat(counts(3_600, 3_950)).isFalse();
    assertThat(counts(5_400, 5_420)).isTrue();
  }

  @Test
  void aLateReportForAnEarlierInstantDoesNotMendTheLease() {
    counts(1_800, 1_820);
    counts(3_550, 3_950);

    assertThat(counts(3_600, 3_951)).isFalse();
  }

  @Test
  void aRelayThatHasJustTakenOverAndIsUnsureOfTheTimeAssumesTheWorst() {
    Report report = new Report("s", 1, 0, 3_600_000, 0, false, false, List.of());
    TimeFix late = new TimeFix(3_930_000, new TimeInterval(3_790_000, 3_970_000));

    assertThat(state.renew(report, late, 0, Timetable.DEFAULT)).isFalse();
  }

  @Test
  void aSourceThatWasPolledBetweenBeatsCountsAgainOnlyAfterThoseAnswersHaveExpired() {
    counts(1_800, 1_820);
    counts(3_150, 3_170);

    assertThat(counts(5_350, 5_370)).isFalse();
    assertThat(counts(5_400, 5_420)).isTrue();
    assertThat(Timetable.DEFAULT.expiryOf(3_150_000)).isLessThan(5_400_000);
  }

  private boolean counts(long instantMs, long arrivesMs) {

    long nowUs = arrivesMs * 1_000;
    Report report = new Report("s", 1, 0, instantMs * 1_000, 0, false, false, List.of());
    return state.renew(
        report, new TimeFix(nowUs, new TimeInterval(nowUs, nowUs)), 0, Timetable.DEFAULT);
  }
}
