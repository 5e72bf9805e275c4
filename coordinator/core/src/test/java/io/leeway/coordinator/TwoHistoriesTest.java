package io.leeway.coordinator;

import static io.leeway.coordinator.CoordinatorFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Fingerprints;
import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.LogEntry;
import io.leeway.coordinator.frame.LogEntries;
import io.leeway.coordinator.frame.LogPosition;
import io.leeway.model.query.Query;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A peer has read the catalog after it was rolled back, so its indexes are others (bug 5461). */
class TwoHistoriesTest {
  private final CoordinatorFixture rig = new CoordinatorFixture();
  private final int index = rig.entries.size();
  private final long own = Fingerprints.of(rig.entries.get(index - 1));
  private final long other = Fingerprints.of(put("other"));

  @Test
  void entriesAreCopiedOnlyOntoTheHistoryThatTheyFollow() {
    copy(other, "spliced");
    copy(own, "copied");

    assertThat(rig.coordinator.catalog().queries()).containsOnlyKeys("first", "copied");
  }

  @Test
  void onlyAPeerOfTheSameHistoryAgrees() {
    rig.logConfirms = false;

    assertThat(mayAnswerOnTheWordOf(other)).isFalse();
    assertThat(mayAnswerOnTheWordOf(own)).isTrue();
  }

  @Test
  void aSnapshotOfAnotherHistoryIsNotTakenForTheEntriesThatWereCopied() {
    copy(own, "copied");
    byte[] snapshot = rig.coordinator.catalog().toSnapshot();

    assertThatThrownBy(rig.coordinator.logListener().prepare(index + 1, other, snapshot)::run)
        .hasMessageContaining("has lost an entry");
  }

  private boolean mayAnswerOnTheWordOf(long fingerprint) {
    for (int left = 500; left > 0; left--) {
      long beatUs = rig.wallUs() - 10 * MS;
      rig.coordinator.onFrame(
          rig.fromPeer, new LogPosition(HistoryId.UNKNOWN, index, fingerprint, 0, beatUs, 0, 0));
      rig.run(10 * MS);
    }
    return rig.coordinator.coordinatorApi().problem() == null;
  }

  private void copy(long afterFingerprint, String query) {
    rig.coordinator.onFrame(
        rig.fromPeer,
        new LogEntries(HistoryId.UNKNOWN, index, afterFingerprint, "", List.of(put(query))));
  }

  private byte[] put(String id) {
    return LogEntry.encode(
        rig.wallUs(), List.of(new Command.PutQuery(id, Query.parse("max(load) within 1"))));
  }
}
