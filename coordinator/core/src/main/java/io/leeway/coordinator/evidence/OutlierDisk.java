package io.leeway.coordinator.evidence;

import io.leeway.catalog.state.OutlierMarks.Mark;
import java.util.List;

/** Keeps through a restart the outliers that a coordinator knows of and the catalog lacks. */
public interface OutlierDisk {
  /** The disk of a coordinator that has none. */
  OutlierDisk NONE =
      new OutlierDisk() {
        @Override
        public List<Note> read() {
          return List.of();
        }

        @Override
        public void write(List<Note> notes) {}
      };

  /** One mark of one source. */
  record Note(String source, String metric, Mark mark) {}

  /** Returns what the last run of the coordinator wrote last. */
  List<Note> read();

  /** Replaces all the notes. It does not wait for the disk. */
  void write(List<Note> notes);
}
