package io.leeway.core.coordinator;

import static io.leeway.core.coordinator.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.core.catalog.Command.PutQuery;
import io.leeway.core.query.Query;
import org.junit.jupiter.api.Test;

class BusyCoordinatorTest {
  private final Rig rig = new Rig();

  @Test
  void keepsItsPeersAndRelaysThroughOneLongEntry() {
    submitQueries(2_000);

    assertThat(rig.commitSlowly(500)).isBetween(1_000 * MS, 2_900 * MS);

    assertThat(rig.toPeer.longestSilenceUs()).isLessThan(350 * MS);
    assertThat(rig.toRelay.longestSilenceUs()).isLessThan(350 * MS);
  }

  @Test
  void fallsSilentIfTheWorkNeverEnds() {
    submitQueries(2_000);

    long busyUs = rig.commitSlowly(5 * MS);

    assertThat(busyUs - rig.toPeer.silentForUs()).isBetween(2_500 * MS, 3_100 * MS);
    assertThat(busyUs - rig.toRelay.silentForUs()).isBetween(2_500 * MS, 3_100 * MS);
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

  private void submitQueries(int count) {
    for (int i = 0; i < count; i++) {
      rig.submit(new PutQuery("q" + i, Query.parse("max(load{rack=\"" + i + "\"}) within 1")));
    }
  }
}
