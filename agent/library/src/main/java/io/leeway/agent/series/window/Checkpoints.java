package io.leeway.agent.series.window;

import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Prefetch;
import io.leeway.agent.series.value.Transfer;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Unknown;
import org.jspecify.annotations.Nullable;

/**
 * Rows of values from some of the samples in a span of time, oldest first. The oldest marks the
 * {@link Start} of the span. The clock is cut into 64ths of the span and the first sample in each
 * is kept, so a day takes no more memory than a minute. Equal spans of one input thus keep the same
 * samples, whenever they were begun.
 */
public final class Checkpoints {
  /** Which row a span starts at. */
  enum Start {
    NEAREST_SAMPLE,
    /** This is the nearest too, but no row that a gap has left well inside the span. */
    BEFORE_THE_FIRST_SAMPLE,
    /** Each row stands for the samples from its time until the end of its doubt. */
    NEAREST_STRETCH
  }

  public static final int STEPS = 64;

  /** Growing by a little wastes little, and it stops once the span has filled. */
  private static final int GROWTH = 4;

  private final long spanUs;
  private final int fields;
  private final Start start;
  private int steps = STEPS;

  /** How long the last scrape stands, and the time that there usually is between two. */
  private long maxAgeUs = Long.MAX_VALUE;

  private long usualStepUs;

  /** These are two rings: one of each row's time and doubt, and one of the rows. */
  private long[] timesUs = {};

  private Values cells = Values.NONE;
  private int width;
  private int first;
  private int size;
  private long nowUs;
  private long nowDoubtUs;
  private boolean filled;
  private int firstCapacity = GROWTH;

  /**
   * Starts with no series.
   *
   * @param spanUs 0 to keep only the sample before
   * @param fields the values that each series has in a row
   */
  Checkpoints(long spanUs, int fields, Start start) {
    this.start = start;
    this.spanUs = spanUs;
    this.fields = fields;
  }

  /** Moves the end of the span. Returns why the rows do not cover it, or null if they do. */
  @Nullable Unknown advanceTo(ScrapeContext scrape) {
    nowUs = scrape.atUs();
    nowDoubtUs = start == Start.NEAREST_STRETCH ? 0 : scrape.doubtUs();
    usualStepUs = Math.min(maxAgeUs, scrape.maxAgeUs()) / 2;
    maxAgeUs = scrape.maxAgeUs();
    if (size == 0) {
      // A scrape usually stands for two intervals, so a short span need never grow.
      long expectedRows = 2 * spanUs / Math.max(1, scrape.maxAgeUs()) + 2;
      firstCapacity = expectedRows <= STEPS / 2 ? (int) expectedRows : GROWTH;
      return Unknown.WINDOW_FILLING;
    }
    filled = isFilledAt(nowUs);
    int oldest = startAt(nowUs);
    first = slot(oldest);
    size -= oldest;
    if (!filled) {
      return Unknown.WINDOW_FILLING;
    }
    return isFarOff(0, nowUs) ? Unknown.WINDOW_TOO_SHORT : null;
  }

  /** Returns the row that is nearest to the start of a span which ends at some time. */
  int startAt(long endUs) {
    int row = 0;
    while (row + 1 < size
        && errorUs(row + 1, endUs) <= errorUs(row, endUs)
        && mayStartAt(row + 1, endUs)) {
      row++;
    }
    return row;
  }

  private boolean mayStartAt(int row, long endUs) {
    return start != Start.BEFORE_THE_FIRST_SAMPLE
        || timeUs(row) - (endUs - spanUs) <= (spacingUs() + usualStepUs) / 2;
  }

  /** Returns whether no sample was taken near the start of the span. */
  boolean startsInAGap() {
    return errorUs(0, nowUs) > usualStepUs;
  }

  /** Keeps about so many rows from now on. */
  void cutInto(int count) {
    steps = count;
  }

  long prefetch() {
    return timesUs.length + cells.prefetch();
  }

  /** Reads the rows at which the span will most likely start and end after its next move. */
  long prefetchRows() {
    return Prefetch.of(timesUs, 0, timesUs.length)
        + cells.prefetch(indexOf(filled ? 1 : 0, 0), width)
        + cells.prefetch(indexOf(size, 0), width);
  }

  boolean isFilled() {
    return filled;
  }

  /**
   * Returns whether the span can move on to a row and a time in the same memory, and be just as
   * filled or unfilled as it is now.
   */
  boolean goesOnFrom(int row, long endUs) {
    return (filled ? !isFarOff(row, endUs) : !isFilledAt(endUs))
        && (size - row < capacity() || !isDue(endUs));
  }

  private boolean isFilledAt(long endUs) {
    long slackUs =
        start == Start.NEAREST_STRETCH ? Math.min(usualStepUs / 2, spanUs / STEPS) : spacingUs();
    return filled || endUs - timeUs(0) >= spanUs - slackUs;
  }

  /** Adds a copy of the row, as of the end of the span, unless the last is too recent. */
  boolean offer(Values row) {
    boolean isDue = isDue(nowUs);
    if (isDue) {
      append(row);
    }
    return isDue;
  }

  /** Adds a row for the last sample before a gap, if it has none. Call it before the span moves. */
  boolean offerBeforeGap(Values row, ScrapeContext next) {
    boolean isDue =
        start == Start.BEFORE_THE_FIRST_SAMPLE
            && size > 0
            && timeUs(size - 1) < nowUs
            && next.atUs() - nowUs > spacingUs() + usualStepUs;
    if (isDue) {
      append(row);
    }
    return isDue;
  }

  /**
   * Begins a stretch with the row, or else widens the last stretch to hold it too. A gap or a NaN
   * ends a stretch, unless those have doubled the number of rows.
   */
  void addToStretch(Values row) {
    int last = size - 1;
    if (isDue(nowUs) || (size < 2 * steps && breaksStretch(row))) {
      append(row);
      return;
    }
    timesUs[2 * slot(last) + 1] = ageUs(last);
    for (int i = 0; i < width; i++) {
      int at = indexOf(last, 0) + i;
      if (row.isPresent(i)) {
        cells.set(
            at, cells.isPresent(at) ? Arithmetic.either(cells.get(at), row.get(i)) : row.get(i));
      }
    }
  }

  private boolean breaksStretch(Values row) {
    for (int i = 0; i < width; i++) {
      int at = indexOf(size - 1, 0) + i;
      if (row.isPresent(i)
          && cells.isPresent(at)
          && Double.isFinite(row.lo(i)) != Double.isFinite(cells.lo(at))) {
        return true;
      }
    }
    return ageUs(size - 1) - doubtUs(size - 1) > 2 * usualStepUs;
  }

  private boolean isDue(long atUs) {
    return size == 0 || atUs - timeUs(size - 1) > Math.floorMod(atUs, Math.max(1, spacingUs()));
  }

  private boolean isFarOff(int row, long endUs) {
    return spanUs > 0
        && errorUs(row, endUs) > spanUs / 2
        && (row + 1 == size || errorUs(row + 1, endUs) > spanUs / 2);
  }

  private long errorUs(int row, long endUs) {
    long earlyUs = endUs - timeUs(row) - spanUs;
    long lengthUs = start == Start.NEAREST_STRETCH ? doubtUs(row) : 0;
    return earlyUs < 0 ? -earlyUs : Math.max(0, earlyUs - lengthUs);
  }

  private void append(Values row) {
    if (size == capacity()) {
      grow();
    }
    timesUs[2 * slot(size)] = nowUs;
    timesUs[2 * slot(size) + 1] = nowDoubtUs;
    cells.copy(indexOf(size, 0), row, 0, width);
    size++;
  }

  /** Follows a change in the list of series. A new series is absent from every row. */
  void rearrange(int[] origins) {
    int nextWidth = origins.length * fields;
    // A series that goes only moves to the end, for which the rows need no new memory.
    Values next = nextWidth == width ? cells : new Values(capacity() * nextWidth);
    Values one = new Values(nextWidth);
    for (int row = 0; row < size; row++) {
      one.clear();
      one.gather(0, cells, slot(row) * width, origins, fields);
      next.copy(slot(row) * nextWidth, one, 0, nextWidth);
    }
    cells = next;
    width = nextWidth;
  }

  void transfer(Transfer state) {
    nowUs = state.of(nowUs);
    nowDoubtUs = state.of(nowDoubtUs);
    filled = state.of(filled);
    int count = state.of(size);
    Values one = new Values(width);
    for (int row = 0; row < count; row++) {
      if (row == size) {
        append(one);
      }
      timesUs[2 * slot(row)] = state.of(timeUs(row));
      timesUs[2 * slot(row) + 1] = state.of(doubtUs(row));
      one.copy(0, cells, indexOf(row, 0), width);
      one.transfer(state);
      cells.copy(indexOf(row, 0), one, 0, width);
    }
  }

  /** Returns the rows that it has room for. */
  int capacity() {
    return timesUs.length / 2;
  }

  int cellsOfTimes() {
    return timesUs.length;
  }

  int size() {
    return size;
  }

  /** Returns the array that holds the rows, which is good until a row or a series is added. */
  Values cells() {
    return cells;
  }

  /** Returns where a series' values in a row start. */
  int indexOf(int row, int series) {
    return slot(row) * width + series * fields;
  }

  long timeUs(int row) {
    return timesUs[2 * slot(row)];
  }

  /** Returns how much later than its time a row may have been sampled. */
  long doubtUs(int row) {
    return timesUs[2 * slot(row) + 1];
  }

  /** Returns the usual time between two rows, if samples come more often than that. */
  private long spacingUs() {
    return spanUs / steps;
  }

  long ageUs(int row) {
    return nowUs - timeUs(row);
  }

  private int slot(int row) {
    int slot = first + row;
    return slot < capacity() ? slot : slot - capacity();
  }

  private void grow() {
    int rows = size == 0 ? firstCapacity : size + Math.max(GROWTH, size / 16);
    long[] nextTimesUs = new long[2 * rows];
    Values nextCells = new Values(rows * width);
    for (int row = 0; row < size; row++) {
      nextTimesUs[2 * row] = timeUs(row);
      nextTimesUs[2 * row + 1] = doubtUs(row);
      nextCells.copy(row * width, cells, indexOf(row, 0), width);
    }
    timesUs = nextTimesUs;

    cells = nextCells;
    first = 0;
  }
}
