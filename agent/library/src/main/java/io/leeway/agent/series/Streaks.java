package io.leeway.agent.series;

import io.leeway.protocol.datagram.ListedSeries;
import io.leeway.protocol.datagram.Streak;
import io.leeway.protocol.datagram.StreakRequest;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers since when one condition has held of each series, and when it last failed. A "for" asks
 * for that after beats whose reports no coordinator got.
 */
public final class Streaks {
  private static final long NEVER = Long.MIN_VALUE;

  /** A part of a list takes about 19 datagrams, so that five coordinators may ask in one second. */
  private static final int BYTES_PER_PART = 22_000;

  /** A series' recent values reach back by between one and two of these. */
  private static final int BEATS_PER_BLOCK = 16;

  private static final class OfSeries {
    final long id;
    long failedAtUs;
    long heldFromUs;
    long heldAtUs = NEVER;
    long listedAtUs;
    double lo;
    double hi;

    // These hold its values in the present block of beats, and in that and the one before.
    double blockLo = Double.POSITIVE_INFINITY;
    double blockHi = Double.NEGATIVE_INFINITY;
    double recentLo = Double.POSITIVE_INFINITY;
    double recentHi = Double.NEGATIVE_INFINITY;

    OfSeries(Key key, long failedAtUs) {
      this.id = StreakRequest.idOf(key);
      this.failedAtUs = failedAtUs;
    }

    void take(double newLo, double newHi, boolean beginsBlock) {
      lo = newLo;
      hi = newHi;
      recentLo = Math.min(beginsBlock ? blockLo : recentLo, lo);
      recentHi = Math.max(beginsBlock ? blockHi : recentHi, hi);
      blockLo = beginsBlock ? lo : Math.min(blockLo, lo);
      blockHi = beginsBlock ? hi : Math.max(blockHi, hi);
    }
  }

  /** The series of which it may have held at the latest beat that was read. */
  private final Map<Key, OfSeries> byKey = new HashMap<>();

  private long readAtUs = NEVER;
  private long blockFromUs = NEVER;
  private long recentFromUs = NEVER;

  /** Takes the row that has the condition's series at a beat. */
  public void note(Rows rows, int row, long beatUs, Timetable timetable) {
    if (beatUs <= readAtUs) {
      // The clock was set back.
      byKey.clear();
      readAtUs = NEVER;
    }
    boolean beginsBlock =
        readAtUs == NEVER || beatUs - blockFromUs >= BEATS_PER_BLOCK * timetable.beatUs();
    if (beginsBlock) {
      recentFromUs = readAtUs == NEVER ? beatUs : blockFromUs;
      blockFromUs = beatUs;
    }
    for (int cell = rows.start(row); cell < rows.end(row); cell++) {
      OfSeries series = byKey.computeIfAbsent(rows.keyOf(cell), key -> new OfSeries(key, readAtUs));
      series.listedAtUs = beatUs;
      series.take(rows.lo(cell), rows.hi(cell), beginsBlock);
      if (rows.surely(cell) > 0) {
        boolean goesOn = series.heldAtUs == beatUs - timetable.beatUs();
        series.heldFromUs = goesOn ? series.heldFromUs : beatUs;
        series.heldAtUs = beatUs;
      } else {
        // A reading that is too wide to decide breaks a wait, as it does for a coordinator.
        series.failedAtUs = beatUs;
      }
    }
    if (byKey.size() > rows.size(row)) {
      byKey.values().removeIf(series -> series.listedAtUs != beatUs);
    }
    readAtUs = beatUs;
  }

  /** Vouches for no beat so far, since the clock that timed them was wrong. */
  public void interrupt() {
    byKey.values().forEach(series -> series.heldAtUs = NEVER);
  }

  /** Returns the series of the latest beat from an id on, or null if no beat has been read. */
  public @Nullable ListedSeries listFrom(long firstId, boolean withRecentValues) {
    if (readAtUs == NEVER) {
      return null;
    }
    List<Map.Entry<Key, OfSeries>> rest =
        byKey.entrySet().stream()
            .filter(it -> it.getValue().id >= firstId && it.getKey().isReportable())
            .sorted(Comparator.comparingLong(it -> it.getValue().id))
            .toList();
    List<ListedSeries.Series> part = new ArrayList<>();
    WireWriter written = new WireWriter();
    for (Map.Entry<Key, OfSeries> next : rest) {
      OfSeries one = next.getValue();
      if (written.size() > BYTES_PER_PART) {
        return new ListedSeries(readAtUs, part, one.id);
      }
      long heldFromUs = one.heldAtUs == readAtUs ? one.heldFromUs : Long.MAX_VALUE;
      ListedSeries.Recent recent =
          withRecentValues
              ? new ListedSeries.Recent(new Range(one.recentLo, one.recentHi), recentFromUs)
              : null;
      part.add(
          new ListedSeries.Series(next.getKey(), new Range(one.lo, one.hi), heldFromUs, recent));
      part.get(part.size() - 1).write(written);
    }
    return new ListedSeries(readAtUs, part, ListedSeries.FIRST_ID);
  }

  /** Counts the series that it remembers. */
  public int size() {
    return byKey.size();
  }

  public Streak replyTo(StreakRequest request, long incarnation) {
    for (OfSeries series : byKey.values()) {
      if (series.id == request.series()) {
        long heldFromUs = series.heldAtUs >= request.beatUs() ? series.heldFromUs : Long.MAX_VALUE;
        return new Streak(request, incarnation, series.failedAtUs, heldFromUs);
      }
    }
    return Streak.unknown(request, incarnation);
  }
}
