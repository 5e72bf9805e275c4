package io.leeway.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.Fingerprints;
import org.junit.jupiter.api.Test;

class LogCopyTest {
  private final LogCopy copy = new LogCopy();

  @Test
  void aPeersEntryIsTakenOnlyInItsTurn() {
    copy.append(entry(1));

    assertThat(copy.takeFromPeer(1, entry(1))).isFalse();
    assertThat(copy.takeFromPeer(3, entry(3))).isFalse();
    assertThat(copy.takeFromPeer(2, entry(2))).isTrue();
    assertThat(copy.after(0)).containsExactly(entry(1), entry(2));
  }

  @Test
  void aLogThatHasLostAPeersEntryIsFoundOut() {
    copy.takeFromPeer(1, entry(1));
    copy.takeFromPeer(2, entry(2));

    assertThat(copy.check(entry(1))).isTrue();
    assertThat(copy.check(entry(7))).isFalse();
  }

  @Test
  void aSnapshotIsAppliedOnlyIfItIsAhead() {
    for (int index = 1; index <= 3; index++) {
      copy.takeFromPeer(index, entry(index));
    }

    assertThat(copy.takeSnapshot(2, Fingerprints.of(entry(2)))).isFalse();
    assertThat(copy.check(entry(3))).isTrue();
    assertThat(copy.isAheadOfTheLog()).isFalse();
    assertThat(copy.takeSnapshot(9, Fingerprints.of(entry(9)))).isTrue();
    assertThat(copy.index()).isEqualTo(9);
    assertThat(copy.after(3)).isEmpty();
  }

  @Test
  void onlySoMuchIsKeptAndSentAtOnce() {
    for (int index = 1; index <= 100; index++) {
      copy.append(new byte[CatalogLog.MAX_ENTRY_BYTES]);
    }

    assertThat(copy.after(50)).isEmpty();
    assertThat(copy.after(90)).hasSize(1);
  }

  private static byte[] entry(int content) {
    return new byte[] {(byte) content};
  }
}
