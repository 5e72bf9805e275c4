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
import java.util.Arrays;
import java.util.LinkedHashMap;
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

  private static final int MAX_RESULTS = 64;
  private static final Key[] NO_KEYS = {};
  private static final double[] NO_ENDS = {};

  /** Used again once it is beyond the horizon, so that a steady expression allocates nothing. */
  private static final class Result {
    @Nullable Result earlier;
    @Nullable Result later;
    long sinceUs;
    long replacedAtUs;
    long freshUntilUs;
    @Nullable Unknown problem;
    Key[] keys = NO_KEYS;

    /** Each key has its lower end and its upper end. */
    double[] ends = NO_ENDS;

    @Nullable Operands operands;
  }

  private final Clock clock;
  private final ReportedNaN nan;
  private Result oldest = new Result();
  private Result newest = oldest;
  private int size = 1;

  // The keys that were last read have these numbers in that table.
  private Key[] numberedKeys = NO_KEYS;
  private int[] numbers = {};
  private @Nullable KeyTable table;

  ResultLog(ServerExpression expression, Clock clock) {
    this.nan = ReportedNaN.of(expression);
    this.clock = clock;
    oldest.problem = Unknown.NOT_EVALUATED;
    oldest.freshUntilUs = Long.MAX_VALUE;
  }

  /** Adds a result, in which the keys are those of the values at these indexes. */
  synchronized void add(
      Key[] keys, int[] indexes, Values values, long freshUntilUs, @Nullable Operands operands) {
    Result result = append(null, freshUntilUs);
    result.operands = operands;
    result.keys = keys;
    if (result.ends.length != 2 * keys.length) {
      result.ends = new double[2 * keys.length];
    }
    for (int i = 0; i < keys.length; i++) {
      result.ends[2 * i] = values.lo(indexes[i]);
      result.ends[2 * i + 1] = values.hi(indexes[i]);
    }
  }

  synchronized void addUnknown(Unknown problem) {
    append(problem, Long.MAX_VALUE);
  }

  /**
   * Adds the cells of an instant to a row, or returns why they are unknown. Without a reading,
   * gauges have the values with which they were sampled.
   */
  synchronized @Nullable Unknown read(
      long fromUs, long untilUs, Operands.@Nullable Reading reading, Rows into) {
    int start = into.nextCell();
    boolean isFirst = true;
    long stoodUntilUs = untilUs;
    for (Result result = newest; result != null; result = result.earlier) {
      if (result.sinceUs > untilUs) {
        continue;
      } else if (result.freshUntilUs < stoodUntilUs) {
        return Unknown.INPUT_FAILED;
      }
      ResultLog again =
          reading == null || result.operands == null
              ? null
              : result.operands.evaluate(reading, Math.max(fromUs, result.sinceUs), stoodUntilUs);
      Result held = again == null ? result : again.newest;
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

  private Result append(@Nullable Unknown problem, long freshUntilUs) {
    long nowUs = clock.monotonicUs();
    Result spent = null;
    while (oldest.later != null
        && (size == MAX_RESULTS || nowUs - oldest.replacedAtUs > HORIZON_US)) {
      spent = oldest;
      oldest = oldest.later;
      oldest.earlier = null;
      size--;
    }
    Result result = spent == null ? new Result() : spent;
    result.sinceUs = nowUs;
    result.freshUntilUs = freshUntilUs;
    result.problem = problem;
    result.operands = null;
    result.later = null;
    result.earlier = newest;
    newest.later = result;
    newest.replacedAtUs = nowUs;
    newest = result;
    size++;
    return result;
  }

  private void addCells(Result result, Rows into) {
    if (result.keys != numberedKeys || into.keys() != table) {
      numbers = Arrays.stream(result.keys).mapToInt(into.keys()::numberOf).toArray();
      numberedKeys = result.keys;
      table = into.keys();
    }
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
