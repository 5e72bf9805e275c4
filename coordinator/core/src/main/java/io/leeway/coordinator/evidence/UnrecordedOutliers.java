package io.leeway.coordinator.evidence;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.FleetChange.RestoreOutliers;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.OutlierMarks.Saved;
import io.leeway.coordinator.evidence.OutlierDisk.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps on a coordinator's disk the marks of outliers that the catalog lacks. After a restart it
 * gives them to the catalog, and the coordinator does not serve until that has taken them.
 */
public final class UnrecordedOutliers {
  private static final int NOTES_PER_COMMAND = 300;

  private final CatalogReplica replica;
  private final OutlierRegistry registry;
  private final OutlierDisk disk;

  /** The notes of the last run that the catalog has yet to take. */
  private final List<Note> recalled;

  private List<Note> written;
  private long changesSeen = -1;
  private boolean isRestoring;

  public UnrecordedOutliers(CatalogReplica replica, OutlierRegistry registry, OutlierDisk disk) {
    this.replica = replica;
    this.registry = registry;
    this.disk = disk;
    this.written = disk.read();
    this.recalled = new ArrayList<>(written);
  }

  /** Returns whether the catalog has all that the last run knew. */
  public boolean areRestored() {
    return recalled.isEmpty();
  }

  public void poll() {
    if (!areRestored()) {
      restore();
    } else if (registry.changes() != changesSeen) {
      changesSeen = registry.changes();
      List<Note> notes = registry.unrecorded(replica.catalog().rosters().latest());
      if (!notes.equals(written)) {
        written = notes;
        disk.write(notes);
      }
    }
  }

  private void restore() {
    if (isRestoring) {
      return;
    }
    isRestoring = true;
    replica.whenWritable(
        isWritable -> {
          isRestoring = isWritable;
          if (isWritable) {
            submit(Math.min(recalled.size(), NOTES_PER_COMMAND));
          }
        });
  }

  /** A mark that is out of date only opens a range until its source is next heard. */
  private void submit(int count) {
    replica.submit(
        "",
        new RestoreOutliers(recalled.stream().limit(count).map(UnrecordedOutliers::saved).toList()),
        outcome -> {
          isRestoring = false;
          if (outcome.kind() == Outcome.Kind.DONE) {
            recalled.subList(0, count).clear();
          }
        });
  }

  private static Saved saved(Note note) {
    return new Saved(
        List.of(note.source()), new TreeMap<>(Map.of(note.metric(), List.of(note.mark()))));
  }
}
