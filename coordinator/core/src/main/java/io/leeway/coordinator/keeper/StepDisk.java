package io.leeway.coordinator.keeper;

import io.leeway.catalog.state.HistoryId;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a keeper stores steps. No call waits, and all but {@link #clusterOf} are made on the
 * keeper's thread. Requests take effect in order.
 *
 * <p>Beside the records it stores a <b>mark</b>, which is the time from which it holds every step
 * that it was given. A coordinator that restarts vouches only for the time after the mark. So an
 * earlier step that is not found counts as lost, whatever became of it.
 */
public interface StepDisk {
  /** Stands for the mark of a disk that is new, or that failed to store something. */
  long NO_MARK = Long.MAX_VALUE;

  /** Windows that reach back no further than so many days have their steps kept only briefly. */
  int BRIEF_DAYS = 1;

  /** No window reaches back further than so many days. */
  int MOST_DAYS = 35;

  /**
   * What a read has found.
   *
   * @param onlyBrief those of the records that are stored only briefly
   * @param markUs the mark that the disk had when this process opened it
   */
  record Reading(List<StepRecord> records, List<StepRecord> onlyBrief, long markUs) {

    /** Takes what each shelf has. A step that is on both is given once. */
    public static Reading of(List<StepRecord> brief, List<StepRecord> lasting, long markUs) {
      Set<List<Object>> kept = new HashSet<>();
      if (!brief.isEmpty()) {
        lasting.forEach(record -> kept.add(contentOf(record)));
      }
      List<StepRecord> onlyBrief =
          brief.stream().filter(record -> !kept.contains(contentOf(record))).toList();
      return new Reading(
          Stream.concat(onlyBrief.stream(), lasting.stream()).toList(), onlyBrief, markUs);
    }

    private static List<Object> contentOf(StepRecord record) {
      return List.of(record.timeUs(), ByteBuffer.wrap(record.body()));
    }
  }

  /** Returns the name that this coordinator's folder has for a catalog's cluster. */
  long clusterOf(HistoryId history);

  /**
   * Stores records, and then the mark. If it cannot, it moves the mark past them, or erases it.
   *
   * @param brief those that are needed for no more than {@link #BRIEF_DAYS}
   */
  void write(List<StepRecord> brief, List<StepRecord> lasting, long markUs, long nowUs);

  /**
   * Finds a sequence's records from one time until before another.
   *
   * @param done is always called on the keeper's thread, with null if the disk failed or is slow
   */
  void read(String sequence, long fromUs, long untilUs, Consumer<@Nullable Reading> done);
}
