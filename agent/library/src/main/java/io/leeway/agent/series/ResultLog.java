package io.leeway.agent.series;

import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Readings;
import io.leeway.protocol.keyed.ReportedNaN;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An expression's results over the last few seconds. Each stands from when it is added until the
 * next is, or until its scrapes are too old. The time is read under the lock, so nothing is ever
 * added at a time that has already been read about.
 */
final class ResultLog {
  /** As for a gauge: a report may be asked for again this long after its instant. */
  static final long HORIZON_US = 3_000_000;

  static final int MAX_RESULTS = 64;
  private static final Key[] NO_KEYS = {};
  private static final double[] NO_ENDS = {};

  /** Reads a log. Without a reading, gauges have the values with which they were sampled. */
  record Reader(ResultLog log, Operands.@Nullable Reading reading) implements SeriesStore.Reader {
    @Override
    public @Nullable Unknown read(long fromUs, long untilUs, Rows into) {
      return log.read(fromUs, untilUs, reading, into);
    }
  }

  /** One result, in which each key has its lower end and its upper end. */
  @SuppressWarnings("ArrayRecordComponent") // Results are never compared, and never changed.
  private record Result(
      long sinceUs,
      long freshUntilUs,
      @Nullable Unknown problem,
      Key[] keys,
      double[] ends,
      @Nullable Operands operands) {}

  private final Clock clock;
  private final ReportedNaN nan;

  /** The oldest result is first. */
  private final List<Result> results = new ArrayList<>(1);

  // The log goes on in this tape, with these keys, and has copied its frames before this number.
  private Tape.@Nullable Part tape;
  private Key[] keysOnTape = NO_KEYS;
  private long copied;

  // The keys that were last read have these numbers in that table.
  private Key[] numberedKeys = NO_KEYS;
  private int[] numbers = {};
  private @Nullable KeyTable table;

  ResultLog(ServerExpression expression, Clock clock) {
    this.nan = ReportedNaN.of(expression);
    this.clock = clock;
  }

  synchronized void add(Key[] keys, double[] ends, long freshUntilUs, @Nullable Operands operands) {
    leaveTape();
    append(new Result(clock.monotonicUs(), freshUntilUs, null, keys, ends, operands));
  }

  synchronized void addUnknown(Unknown problem) {
    leaveTape();
    append(new Result(clock.monotonicUs(), Long.MAX_VALUE, problem, NO_KEYS, NO_ENDS, null));
  }

  /** Takes its later results from a tape, whose first frame repeats its newest. */
  synchronized void goOnIn(Tape.Part part) {
    leaveTape();
    tape = part;
    keysOnTape = newest().keys;
    copied = 1;
  }

  /** Returns where its later results are, with their keys numbered in a table. */
  synchronized Sheet.@Nullable Place placeOnTape(KeyTable keys) {
    return tape == null ? null : new Sheet.Place(tape, numbersOf(keysOnTape, keys));
  }

  /** Forgets the results, since the tape no longer has the frame that replaced the last of them. */
  synchronized void forgetResults() {
    results.clear();
  }

  synchronized void addFromTape(long sinceUs, long freshUntilUs, double[] ends) {
    append(new Result(sinceUs, freshUntilUs, null, keysOnTape, ends, null));
  }

  private synchronized @Nullable Unknown read(
      long fromUs, long untilUs, Operands.@Nullable Reading reading, Rows into) {
    copyTape();
    int start = into.nextCell();
    boolean isFirst = true;
    long stoodUntilUs = untilUs;
    for (int i = results.size() - 1; i >= 0; i--) {
      Result result = results.get(i);
      if (result.sinceUs > untilUs) {
        continue;
      } else if (result.freshUntilUs < stoodUntilUs) {
        return Unknown.INPUT_FAILED;
      }
      ResultLog again =
          reading == null || result.operands == null
              ? null
              : result.operands.evaluate(reading, Math.max(fromUs, result.sinceUs), stoodUntilUs);
      Result held = again == null ? result : again.newest();
      if (held.problem != null) {
        return held.problem;
      } else if (isFirst) {
        addCells(held, into);
      } else {
        widen(into, start, held);
      }
      if (result.sinceUs < fromUs) {
        return isFirst ? null : problemWithKeys(into, start);
      }
      isFirst = false;
      stoodUntilUs = result.sinceUs;
    }
    return Unknown.NOT_EVALUATED;
  }

  private Result newest() {
    return results.get(results.size() - 1);
  }

  private void copyTape() {
    if (tape != null) {
      copied = tape.tape().copy(copied, tape, this);
    }
  }

  private void leaveTape() {
    if (tape != null) {
      tape.tape().close();
      copyTape();
      tape = null;
    }
  }

  private void append(Result result) {
    while (results.size() > 1
        && (results.size() == MAX_RESULTS
            || result.sinceUs - results.get(1).sinceUs > HORIZON_US)) {
      results.remove(0);
    }
    results.add(result);
  }

  /** Returns the numbers of some keys, of which most were usually numbered the last time too. */
  private int[] numbersOf(Key[] keys, KeyTable in) {
    if (keys != numberedKeys || in != table) {
      int[] next =
          Origins.of(Arrays.asList(keys), Arrays.asList(in == table ? numberedKeys : NO_KEYS));
      for (int i = 0; i < next.length; i++) {
        next[i] = next[i] < 0 ? in.numberOf(keys[i]) : numbers[next[i]];
      }
      numbers = next;
      numberedKeys = keys;
      table = in;
    }
    return numbers;
  }

  private void addCells(Result result, Rows into) {
    int[] numbers = numbersOf(result.keys, into.keys());
    for (int i = 0; i < numbers.length; i++) {
      double lo = result.ends[2 * i];
      double hi = result.ends[2 * i + 1];
      if (ReportedNaN.isSentAsItIs(lo, hi)) {
        into.add(numbers[i], lo, hi, 1, 1);
      } else {
        Range value = new Range(lo, hi);
        Range sent = nan.encode(value);
        into.add(numbers[i], sent.lo(), sent.hi(), Arithmetic.isUnknown(value) ? 0 : 1, 1);
      }
    }
  }

  /** Makes the cells hold another result too. A key that only one of the two has is doubtful. */
  private void widen(Rows hull, int start, Result result) {
    Rows other = new Rows(hull.keys(), 1, result.keys.length);
    int first = other.nextCell();
    addCells(result, other);
    Map<Integer, Integer> unmatched = new LinkedHashMap<>();
    for (int cell = first; cell < other.nextCell(); cell++) {
      unmatched.put(other.key(cell), cell);
    }
    for (int cell = start; cell < hull.nextCell(); cell++) {
      Integer match = unmatched.remove(hull.key(cell));
      if (match == null) {
        hull.set(cell, hull.lo(cell), hull.hi(cell), 0, 1);
      } else {
        double lo = Math.min(hull.lo(cell), other.lo(match));
        double hi = Math.max(hull.hi(cell), other.hi(match));
        hull.set(cell, lo, hi, Math.min(hull.surely(cell), other.surely(match)), 1);
      }
    }
    unmatched.forEach((key, cell) -> hull.add(key, other.lo(cell), other.hi(cell), 0, 1));
  }

  private static @Nullable Unknown problemWithKeys(Rows rows, int start) {
    return Readings.problemWith(
        IntStream.range(start, rows.nextCell()).mapToObj(rows::keyOf).toList());
  }
}
