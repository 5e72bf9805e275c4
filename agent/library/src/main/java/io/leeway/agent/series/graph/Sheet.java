package io.leeway.agent.series.graph;

import io.leeway.agent.series.value.Prefetch;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Readings;
import io.leeway.protocol.keyed.Rows;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the expressions of one report after another. It remembers where on a {@link Tape} each
 * one's results are, and so asks an expression's own reader only when that has changed.
 */
public final class Sheet {

  /** Where a line's results are, and the numbers of their keys, or why it has none. */
  @SuppressWarnings("ArrayRecordComponent") // Places are never compared, and never changed.
  record Place(Tape.Part part, int[] keys, @Nullable Unknown problem) {}

  // Each line has these fields.
  private static final int ID = 0;
  private static final int TOKEN = 1;
  private static final int START = 2;
  private static final int COUNT = 3;
  private static final int FIELDS = 4;

  private int lines;
  private ExpressionReader[] readers = {};
  private @Nullable Place[] places = {};
  private @Nullable KeyTable table;

  // These repeat the lines and their places, so that a steady report reads only four arrays.
  private long[] fields = {};
  private @Nullable Tape[] tapes = {};
  private @Nullable Unknown[] problems = {};
  private int[] keys = {};

  private Tape[] distinctTapes = {};
  private boolean isSteady;

  /**
   * Adds a line for an expression, given its id and the number of the token that it is charged to.
   * Returns the number of the line's row.
   */
  public int add(long id, int token, ExpressionReader reader) {
    if (lines == readers.length) {
      int room = Math.max(12, 2 * lines);
      readers = Arrays.copyOf(readers, room);
      places = Arrays.copyOf(places, room);
      fields = Arrays.copyOf(fields, FIELDS * room);
      tapes = Arrays.copyOf(tapes, room);
      problems = Arrays.copyOf(problems, room);
    }
    fields[FIELDS * lines + ID] = id;
    fields[FIELDS * lines + TOKEN] = token;
    readers[lines] = reader;
    isSteady = false;
    return lines++;
  }

  /** Adds a row for each line, for an instant between two readings of the monotonic clock. */
  public void read(long fromUs, long untilUs, Readings into) {
    Rows rows = into.values();
    if (rows.keys() != table) {
      table = rows.keys();
      Arrays.fill(tapes, null);
      Arrays.fill(places, null);
    }
    Prefetch.keep(prefetch());
    boolean hasMoved = false;
    isSteady = true;
    for (int line = 0, at = 0, firstKey = 0; line < lines; line++, at += FIELDS) {
      Tape tape = tapes[line];
      int start = (int) fields[at + START];
      int count = (int) fields[at + COUNT];
      Unknown reason;
      if (tape != null && tape.read(fromUs, untilUs, start, count, keys, firstKey, rows)) {
        reason = problems[line];
      } else if (tape != null && tape.hasGoneStaleBy(untilUs)) {
        reason = Objects.requireNonNullElse(problems[line], Unknown.INPUT_FAILED);
        isSteady &= problems[line] != null;
      } else {
        reason = readers[line].read(fromUs, untilUs, rows);
        hasMoved |= findPlace(line, rows.keys());
        Place place = places[line];
        isSteady &= place != null && place.problem() == reason;
      }
      into.close(fields[at + ID], (int) fields[at + TOKEN], reason);
      firstKey += count;
    }
    if (hasMoved) {
      flatten();
    }
  }

  /**
   * Returns whether the last reading found every line on a tape, and none stale. No such line
   * depends on gauges, or on the clock.
   */
  public boolean isSteady() {
    return isSteady;
  }

  /** Returns whether a line's place has changed. */
  private boolean findPlace(int line, KeyTable in) {
    Place earlier = places[line];
    Place place = readers[line] instanceof ResultLog.Reader own ? own.log().placeOnTape(in) : null;
    boolean hasMoved =
        place == null ? earlier != null : earlier == null || !place.part().equals(earlier.part());
    if (hasMoved) {
      places[line] = place;
    }
    return hasMoved;
  }

  private long prefetch() {
    long sum = (long) fields.length + keys.length;
    for (Tape tape : distinctTapes) {
      sum += tape.prefetch();
    }
    for (Tape tape : distinctTapes) {
      sum += tape.prefetchFrame(1);
    }
    return sum;
  }

  private void flatten() {
    Set<Tape> distinct = new HashSet<>();
    int size = 0;
    for (int line = 0; line < lines; line++) {
      Place place = places[line];
      tapes[line] = place == null ? null : place.part().tape();
      problems[line] = place == null ? null : place.problem();
      fields[FIELDS * line + START] = place == null ? 0 : place.part().start();
      fields[FIELDS * line + COUNT] = place == null ? 0 : place.keys().length;
      size += (int) fields[FIELDS * line + COUNT];
    }
    keys = size > keys.length ? new int[size + size / 2] : keys;
    int at = 0;
    for (Place place : places) {
      if (place != null) {
        System.arraycopy(place.keys(), 0, keys, at, place.keys().length);
        at += place.keys().length;
        distinct.add(place.part().tape());
      }
    }
    distinctTapes = distinct.toArray(Tape[]::new);
  }
}
