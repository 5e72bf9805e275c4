package io.leeway.coordinator.evidence;

import io.leeway.coordinator.evidence.LocalEvidence.Request;
import io.leeway.protocol.keyed.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Summarises many terms side by side, ahead of their turns. The terms are dealt out in blocks to
 * some <i>lanes</i>, each of which has a {@link Summariser} and a table of rows of its own.
 *
 * <p>All lanes read one table of keys, which is frozen meanwhile. A term that needs a new key, or
 * meets anything else unusual, is left for its turn on the coordinator's thread.
 */
final class Lanes {
  static final int TERMS_PER_BLOCK = 32;

  /** A term is as much work as so many cells, besides its own. */
  private static final long CELLS_PER_TERM = 10;

  private static final int NOT_MADE = -1;

  /** The work of a lane. It may write only to its arguments, and to what is its terms' own. */
  interface Work {
    void preload(List<Request> block, Summariser sum);

    /** Adds the term's row and returns true, or else adds nothing. */
    boolean summarise(Request request, Summariser sum, Summaries into);
  }

  private final List<Request> requests;
  private final Summaries[] tables;

  /** By the place of a request, its row in its lane's table. */
  private final int[] rows;

  private Lanes(List<Request> requests, int count) {
    this.requests = requests;
    this.tables = new Summaries[count];
    this.rows = new int[count == 0 ? 0 : requests.size()];
    Arrays.fill(rows, NOT_MADE);
  }

  /** Returns lanes that have made no row. */
  static Lanes none() {
    return new Lanes(List.of(), 0);
  }

  /**
   * Summarises what it can, if there is enough work to share.
   *
   * @param mostExtraKeys how many keys beyond the ordinary the lanes may list together
   */
  static Lanes run(List<Request> requests, Summariser summariser, int mostExtraKeys, Work work) {
    Workers workers = summariser.workers();
    int helpers =
        workers.helpersFor(
            requests.stream().mapToLong(one -> CELLS_PER_TERM + one.term().lastCellsAdded).sum());
    if (helpers == 0) {
      return none();
    }

    Lanes lanes = new Lanes(requests, helpers + 1);
    KeyTable keys = summariser.keys();
    List<Runnable> tasks = new ArrayList<>();
    for (int index = 0; index <= helpers; index++) {
      int lane = index;
      Summariser sum = summariser.ofLane(lane);
      tasks.add(() -> lanes.run(lane, sum, mostExtraKeys / (helpers + 1), work));
    }
    keys.setFrozen(true);
    try {
      workers.runAll(tasks, helpers);
    } finally {
      keys.setFrozen(false);
    }
    return lanes;
  }

  /**
   * Adds the row of the request at some place to a table if a lane has made it, and says whether.
   */
  boolean copyTo(Summaries into, int place) {
    if (tables.length == 0 || rows[place] == NOT_MADE) {
      return false;
    }
    into.add(tables[place / TERMS_PER_BLOCK % tables.length], rows[place]);
    return true;
  }

  /** Returns how many cells the lanes have made. */
  int cells() {
    return Arrays.stream(tables).mapToInt(table -> table.values().cells()).sum();
  }

  boolean isEmpty() {
    return tables.length == 0;
  }

  private void run(int lane, Summariser sum, int mostExtraKeys, Work work) {
    int count = tables.length;
    Summaries table = sum.emptyTable();
    tables[lane] = table;
    int extraKeys = 0;
    for (int from = lane * TERMS_PER_BLOCK;
        from < requests.size();
        from += count * TERMS_PER_BLOCK) {
      int until = Math.min(requests.size(), from + TERMS_PER_BLOCK);
      work.preload(requests.subList(from, until), sum);
      for (int place = from; place < until && extraKeys <= mostExtraKeys; place++) {
        if (work.summarise(requests.get(place), sum, table)) {
          rows[place] = table.size() - 1;
          extraKeys += table.extraKeysOfLast();
        }
      }
    }
  }
}
