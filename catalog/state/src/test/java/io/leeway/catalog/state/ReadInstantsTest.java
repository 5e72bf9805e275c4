package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.Timetable;
import org.junit.jupiter.api.Test;

class ReadInstantsTest {
  private static final long BEAT_US = 1_800_000_000L;
  private static final long NOW_US = BEAT_US + 500_000;
  private static final long HOUR_US = 3_600_000_000L;

  private final ReadInstants instants = new ReadInstants();

  @Test
  void keepsTheLatestInstantOfEachQueryUntilABeatHasFollowedIt() {
    record("q", BEAT_US + 400_000, NOW_US);
    record("q", BEAT_US + 200_000, NOW_US);
    assertThat(instants.latestUs("q", NOW_US)).isEqualTo(BEAT_US + 400_000);
    assertThat(instants.latestUs("other", NOW_US)).isZero();

    record("other", NOW_US + HOUR_US, NOW_US + HOUR_US);

    assertThat(instants.latestUs("q", NOW_US + HOUR_US)).isZero();
  }

  @Test
  void anInstantThatAWrongClockDatedAheadHoldsUpNoRead() {
    record("q", NOW_US + HOUR_US, NOW_US + HOUR_US);
    assertThat(instants.latestUs("q", NOW_US)).isZero();

    record("q", NOW_US, NOW_US);

    assertThat(instants.latestUs("q", NOW_US)).isEqualTo(NOW_US);
  }

  private void record(String query, long instantUs, long stampUs) {
    instants.record(new RecordRead(query, instantUs), stampUs, Timetable.DEFAULT);
  }
}
