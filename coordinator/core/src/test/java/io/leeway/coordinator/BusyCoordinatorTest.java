package io.leeway.coordinator;

import static io.leeway.coordinator.CoordinatorFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.model.query.Query;
import org.junit.jupiter.api.Test;

class BusyCoordinatorTest {
  private final CoordinatorFixture rig = new CoordinatorFixture();

  @Test
  void keepsItsPeersAndRelaysThroughOneLongEntry() {
    submitQueries(500);

    assertThat(rig.commitSlowly(MS)).isBetween(1_000 * MS, 2_900 * MS);

    assertThat(rig.toPeer.longestSilenceUs()).isLessThan(350 * MS);
    assertThat(rig.toRelay.longestSilenceUs()).isLessThan(350 * MS);
  }

  @Test
  void fallsSilentIfTheWorkNeverEnds() {
    submitQueries(500);

    long busyUs = rig.commitSlowly(20 * MS);

    assertThat(busyUs - rig.toPeer.silentForUs()).isBetween(2_500 * MS, 3_100 * MS);
    assertThat(busyUs - rig.toRelay.silentForUs()).isBetween(2_500 * MS, 3_100 * MS);
  }

  @Test
  void cutsAFloodOfWritesIntoSeveralEntries() {
    submitQueries(2_000);

    rig.commitSlowly(0);
    assertThat(rig.coordinator.coordinatorApi().catalog().queries()).hasSizeLessThan(1_000);

    rig.run(100 * MS);
    assertThat(rig.coordinator.coordinatorApi().catalog().queries()).hasSize(2_001);
  }

  @Test
  void doesNotTakeHeartbeatsThatItHasNotReadForSilence() {
    rig.freeze(1_500 * MS);

    rig.coordinator.poll();
    assertThat(rig.isInTouchWithPeer()).isTrue();
    assertThat(rig.toPeer.silentForUs()).isZero();

    // By the next poll it has read whatever there was.
    rig.coordinator.poll();
    assertThat(rig.isInTouchWithPeer()).isFalse();
  }

  @Test
  void stillEvictsASilentPeerAfterThreeHeartbeatsAndALittle() {
    rig.peerRuns = false;

    rig.run(480 * MS);
    assertThat(rig.hasEvictedPeer()).isFalse();

    rig.run(250 * MS);
    assertThat(rig.hasEvictedPeer()).isTrue();
  }

  @Test
  void keepsItsZonesWhileItIsBehindWithTheLogButNotForEver() {
    rig.logConfirms = false;

    applyWritesFor(10, 2 * MS);
    assertThat(rig.coordinator.coordinatorApi().problem()).contains("catalog");
    assertThat(rig.toPeer.saysHealthy).isTrue();
    assertThat(rig.toRelay.closed).isFalse();
    assertThat(rig.toRelay.doubtsRoute).isFalse();

    applyWritesFor(30, 2 * MS);
    assertThat(rig.toPeer.saysHealthy).isFalse();
    assertThat(rig.toRelay.doubtsRoute).isTrue();
  }

  @Test
  void doesNotStandDownForAConfirmationThatItWasTooBusyToRead() {
    rig.logConfirms = false;
    rig.freeze(1_800 * MS);
    rig.coordinator.poll();

    rig.freeze(1_000 * MS);
    rig.coordinator.poll();
    assertThat(rig.coordinator.coordinatorApi().problem()).isNull();

    rig.freeze(1_100 * MS);
    rig.run(20 * MS);
    assertThat(rig.coordinator.coordinatorApi().problem()).contains("catalog");
  }

  @Test
  void showsOtherThreadsThatItIsAtWorkButNotForEver() {
    CoordinatorApi api = rig.coordinator.coordinatorApi();
    submitQueries(500);
    long beganAtUs = rig.monotonicUs();

    assertThat(rig.commitSlowly(20 * MS)).isGreaterThan(10_000 * MS);

    assertThat(api.workedAtUs() - beganAtUs).isBetween(2_500 * MS, 3_100 * MS);
  }

  @Test
  void isNotExcusedByWritesThatCostItNothing() {
    rig.logConfirms = false;

    applyWritesFor(3, 0);

    assertThat(rig.toPeer.saysHealthy).isFalse();
  }

  private void applyWritesFor(int seconds, long lookUs) {
    for (int half = 0; half < 2 * seconds; half++) {
      submitQueries(10);
      rig.run(500 * MS - rig.commitSlowly(lookUs));
    }
  }

  private void submitQueries(int count) {
    for (int i = 0; i < count; i++) {
      rig.submit(new PutQuery("q" + i, Query.parse("max(load{rack=\"" + i + "\"}) within 1")));
    }
  }
}
