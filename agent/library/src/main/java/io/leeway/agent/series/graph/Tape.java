package io.leeway.agent.series.graph;

import io.leeway.agent.series.value.Prefetch;
import io.leeway.protocol.keyed.ReportedNaN;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.time.Clock;

/**
 * The results of a {@link Program}'s runs over the last few seconds, with one frame for each run.
 * It continues the {@link ResultLog} of each of its expressions, by the same rules, until one of
 * those logs gets a result of its own and closes it.
 */
final class Tape {
  /** The cells of each frame that one expression has. */
  record Part(Tape tape, int start, int count) {}

  /** Takes the ends of one part of a frame. */
  interface Listener {
    void onFrame(long sinceUs, long freshUntilUs, double[] ends);
  }

  // A frame has these two times, and then the bits of each cell's two ends.
  private static final int SINCE = 0;
  private static final int FRESH_UNTIL = 1;
  private static final int CELLS = 2;

  private final Clock clock;
  private final int width;

  /** This ring has the frames from the number {@code first} until {@code next}. */
  private long[] frames;

  private int capacity = 3;
  private long first;
  private long next;
  private int newestAt;
  private boolean isClosed;

  Tape(int cells, Clock clock) {
    this.clock = clock;
    this.width = CELLS + 2 * cells;
    this.frames = new long[capacity * width];
  }

  /** Returns whether a value is reported just as it is, as all on a tape are. */
  static boolean canHold(double lo, double hi) {
    return ReportedNaN.isSentAsItIs(lo, hi);
  }

  synchronized void add(double[] ends, int from, long freshUntilUs) {
    long nowUs = clock.monotonicUs();
    while (next - first > 1
        && (next - first == ResultLog.MAX_RESULTS
            || nowUs - frames[indexOf(first + 1) + SINCE] > ResultLog.HORIZON_US)) {
      first++;
    }
    if (next - first == capacity) {
      grow();
    }
    int at = (int) (next++ % capacity) * width;
    newestAt = at;
    frames[at + SINCE] = nowUs;
    frames[at + FRESH_UNTIL] = freshUntilUs;
    for (int i = 0; i < width - CELLS; i++) {
      frames[at + CELLS + i] = Double.doubleToRawLongBits(ends[from + i]);
    }
  }

  long prefetch() {
    return frames.length;
  }

  /** Reads the frame that is so many before the next. It takes no lock, and may read another. */
  long prefetchFrame(int age) {
    long[] ring = frames;
    int at = Math.floorMod(next - age, ring.length / width) * width;
    return Prefetch.of(ring, at, at + width);
  }

  synchronized void close() {
    isClosed = true;
  }

  /**
   * Adds the hull of some cells to a row if fresh frames stood throughout an instant, and says
   * whether it did.
   */
  synchronized boolean read(
      long fromUs, long untilUs, int start, int count, int[] keys, int firstKey, Rows into) {
    long newest = lastUntil(untilUs);
    long oldest = lastUntil(Math.min(fromUs - 1, untilUs));
    if (isClosed || oldest < first || !wereFresh(oldest, newest, untilUs)) {
      return false;
    }
    int shift = into.nextCell() - start;
    int at = indexOf(newest);
    into.addFinite(keys, firstKey, frames, at + CELLS + 2 * start, count);
    for (long frame = oldest; frame < newest; frame++) {
      at = indexOf(frame);
      for (int cell = start; cell < start + count; cell++) {
        double lo = Math.min(into.lo(shift + cell), endAt(at, 2 * cell));
        into.set(shift + cell, lo, Math.max(into.hi(shift + cell), endAt(at, 2 * cell + 1)), 1, 1);
      }
    }
    return true;
  }

  /** Returns whether it is still in use, and its newest frame was too old at some time. */
  synchronized boolean hasGoneStaleBy(long atUs) {
    return !isClosed && frames[newestAt + SINCE] <= atUs && frames[newestAt + FRESH_UNTIL] < atUs;
  }

  /**
   * Hands over a part of each frame that stood during an instant, the newest first. Returns false
   * if it has forgotten one that may have.
   */
  synchronized boolean play(long fromUs, long untilUs, Part part, Listener listener) {
    long oldest = lastUntil(Math.min(fromUs - 1, untilUs));
    for (long frame = lastUntil(untilUs); frame >= Math.max(oldest, first); frame--) {
      int at = indexOf(frame);
      double[] ends = new double[2 * part.count()];
      for (int i = 0; i < ends.length; i++) {
        ends[i] = endAt(at, 2 * part.start() + i);
      }
      listener.onFrame(frames[at + SINCE], frames[at + FRESH_UNTIL], ends);
    }
    return oldest >= first || first == 0;
  }

  /** Returns the newest frame that was added by some time, or else the one before the first. */
  private long lastUntil(long untilUs) {
    long frame = next - 1;
    while (frame >= first && frames[indexOf(frame) + SINCE] > untilUs) {
      frame--;
    }
    return frame;
  }

  private boolean wereFresh(long oldest, long newest, long untilUs) {
    for (long frame = oldest; frame < newest; frame++) {
      if (frames[indexOf(frame) + FRESH_UNTIL] < frames[indexOf(frame + 1) + SINCE]) {
        return false;
      }
    }
    return frames[indexOf(newest) + FRESH_UNTIL] >= untilUs;
  }

  private double endAt(int frameAt, int index) {
    return Double.longBitsToDouble(frames[frameAt + CELLS + index]);
  }

  private int indexOf(long frame) {
    return frame == next - 1 ? newestAt : (int) (frame % capacity) * width;
  }

  private void grow() {
    long[] larger = new long[2 * capacity * width];
    for (long frame = first; frame < next; frame++) {
      int at = (int) (frame % (2L * capacity)) * width;
      System.arraycopy(frames, indexOf(frame), larger, at, width);
    }
    frames = larger;
    capacity *= 2;
  }
}
