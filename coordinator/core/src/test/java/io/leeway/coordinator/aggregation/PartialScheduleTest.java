package io.leeway.coordinator.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
