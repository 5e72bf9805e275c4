package io.leeway.coordinator.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The beat is at time zero. Two zones are near, and two are 200 and 220 ms away. */
class PartialScheduleTest {
  private static final long MS = 1_000;

  private final PartialSchedule schedule = new PartialSchedule(4);

  PartialScheduleTest() {
    schedule.await(0, 0, 0);
    schedule.await(1, 10 * MS, 0);
    schedule.await(2, 200 * MS, 0);
    schedule.await(3, 220 * MS, 0);
  }

  @Test
  void aCostlyAmendmentPutsOffTheNextButNotBeyondAPassOfProbes() {
    PartialSchedule busy = new PartialSchedule(1);
    busy.onPublished(0);
    busy.onAmended(0, 20_000);
    busy.onChange(21_000);
    assertThat(busy.dueAtUs()).isEqualTo(80_000);

    busy.onPublished(80_000);
    busy.onAmended(80_000, 380_000);
    busy.onChange(381_000);
    assertThat(busy.dueAtUs()).isEqualTo(510_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 240", "20, 240", "60, 320", "900, 370"})
  void aCostlyPartialWaitsLongerForAStraggler(long costMs, long dueMs) {
    schedule.expectToTake(costMs * MS);
    schedule.onDigest(0, 200 * MS);

    assertThat(schedule.dueAtUs()).isEqualTo(dueMs * MS);
  }

  @Test
  void nearZonesAreSummarisedWithoutWaitingForFarOnes() {
    schedule.onDigest(0, 20 * MS);
    assertThat(schedule.dueAtUs()).isGreaterThan(50 * MS);

    schedule.onDigest(1, 50 * MS);
    assertThat(schedule.dueAtUs()).isLessThanOrEqualTo(50 * MS);
  }

  @Test
  void farZonesWaitForEachOtherButNotForEver() {
    schedule.onDigest(0, 20 * MS);
    schedule.onDigest(1, 50 * MS);
    schedule.onPublished(50 * MS);

    schedule.onDigest(2, 210 * MS);
    assertThat(schedule.dueAtUs()).isBetween(270 * MS, 400 * MS);
  }

  @Test
  void aRelayThatReconnectsDoesNotProlongTheWait() {
    schedule.onDigest(0, 20 * MS);
    long dueAtUs = schedule.dueAtUs();

    schedule.await(1, 10 * MS, 100 * MS);
    assertThat(schedule.dueAtUs()).isEqualTo(dueAtUs);
  }
}
