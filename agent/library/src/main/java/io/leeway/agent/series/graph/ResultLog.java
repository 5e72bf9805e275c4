package io.leeway.agent.series.graph;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Origins;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An expression's results over the last few seconds. Each stands from when it is added until the
 * next is, or until its scrapes are too old. The time is read under the lock, so nothing is ever
 * added at a time that has already been read about.
 */
public final class ResultLog {
  /** As for a gauge: a report may be asked for again this long after its instant. */
  static final long HORIZON_US = 3_000_000;

  static final int MAX_RESULTS = 64;
  private static final Key[] NO_KEYS = {};
  private static final double[] NO_ENDS = {};
  private static final Result FORGOTTEN =
      new Result(
          Long.MIN_VALUE, Long.MAX_VALUE, Unknown.NOT_EVALUATED, NO_KEYS, NO_ENDS, null, null);

  /** Reads a log. Without a reading, gauges have the values with which they were sampled. */
  public record Reader(ResultLog log, Operands.@Nullable Reading reading)
      implements ExpressionReader {
    @Override
    public @Nullable Unknown read(long fromUs, long untilUs, Rows into) {
      return log.read(fromUs, untilUs, reading, into);
    }
  }

  /**
   * One result, in which each key has its lower end and its upper end. If it has a tape, it stands
   * for all the frames of that.
   */
  @SuppressWarnings("ArrayRecordComponent") // Results are never compared, and never changed.
  private record Result(
      long sinceUs,
      long freshUntilUs,
      @Nullable Unknown problem,
      Key[] keys,
      double[] ends,
      @Nullable Operands operands,
      Tape.@Nullable Part tape,
      @Nullable Overflow overflow) {
    Result(
        long sinceUs,
        long freshUntilUs,
        @Nullable Unknown problem,
        Key[] keys,
        double[] ends,
        @Nullable Operands operands,
        Tape.@Nullable Part tape) {
      this(sinceUs, freshUntilUs, problem, keys, ends, operands, tape, null);
    }
  }

  /** A result that no report has room for. Its keys are made only if it is read. */
  record Overflow(int size, Supplier<Key[]> keys) {}

  private final Clock clock;
  private final ReportedNaN nan;

  /** The oldest result is first. */
  private final List<Result> results = new ArrayList<>(1);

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
    append(new Result(clock.monotonicUs(), freshUntilUs, null, keys, ends, operands, null));
  }

  /** Only the thread that adds results may call this. */
  long prefetch() {
    return results.isEmpty() ? 0 : newest().sinceUs;
  }

  synchronized void addUnknown(Unknown problem) {
    leaveTape();
    append(new Result(clock.monotonicUs(), Long.MAX_VALUE, problem, NO_KEYS, NO_ENDS, null, null));
  }

  synchronized void addOverflow(Overflow overflow, double[] ends, long freshUntilUs) {
    leaveTape();
    long nowUs = clock.monotonicUs();
    append(
        new Result(
            nowUs, freshUntilUs, Unknown.LIST_OVERFLOWS, NO_KEYS, ends, null, null, overflow));
  }

  /**
   * Returns one row with all the series of an instant whose reading overflowed. It returns null if
   * it did not, if there are more than so many, or if two have one key.
   */
  public @Nullable Rows readOverflow(long fromUs, long untilUs, int most) {
    List<Result> standing = overflowsDuring(fromUs, untilUs);
    Rows rows = new Rows(new KeyTable());
    int start = rows.nextCell();
    for (Result result : standing) {
      Overflow overflow = requireNonNull(result.overflow);
      Key[] keys = overflow.size() > most ? NO_KEYS : overflow.keys().get();
      if (new HashSet<>(Arrays.asList(keys)).size() < overflow.size()) {
        return null;
      }
      Result whole = new Result(0, 0, null, keys, result.ends, null, null);
      synchronized (this) {
        if (rows.nextCell() == start) {
          addCells(whole, rows);
        } else {
          widen(rows, start, whole);
        }
        numberedKeys = NO_KEYS;
        table = null;
      }
    }
    rows.close(0);
    return standing.isEmpty() ? null : rows;
  }

  /** Returns the results that stood during an instant, or none unless they all overflowed. */
  private synchronized List<Result> overflowsDuring(long fromUs, long untilUs) {
    List<Result> standing = standingDuring(fromUs, untilUs);
    long stoodUntilUs = untilUs;
    for (Result result : standing) {
      if (result.overflow == null || result.freshUntilUs < stoodUntilUs) {
        return List.of();
      }
      stoodUntilUs = result.sinceUs;
    }
    return stoodUntilUs < fromUs ? standing : List.of();
  }

  /** Returns why its newest result is unknown, or null if it is not. */
  synchronized @Nullable Unknown latestProblem() {
    return results.isEmpty() ? null : newest().problem;
  }

  /** Takes its later results from a tape, whose first frame repeats its newest. */
  synchronized void goOnIn(Tape.Part part) {
    leaveTape();
    Result last = newest();
    append(
        new Result(
            clock.monotonicUs(), last.freshUntilUs, last.problem, last.keys, NO_ENDS, null, part));
  }

  /** Returns where its later results are, with their keys numbered in a table. */
  synchronized Sheet.@Nullable Place placeOnTape(KeyTable keys) {
    Result last = results.isEmpty() ? FORGOTTEN : newest();
    return last.tape == null
        ? null
        : new Sheet.Place(last.tape, numbersOf(last.keys, keys), last.problem);
  }

  private synchronized @Nullable Unknown read(
      long fromUs, long untilUs, Operands.@Nullable Reading reading, Rows into) {
    int start = into.nextCell();
    boolean isFirst = true;
    long stoodUntilUs = untilUs;
    for (Result result : standingDuring(fromUs, untilUs)) {
      if (result.freshUntilUs < stoodUntilUs) {
        return Unknown.INPUT_FAILED;
      }
      ResultLog again =
          reading == null || result.operands == null
              ? null
              : result.operands.evaluate(reading, Math.max(fromUs, result.sinceUs), stoodUntilUs);
      Result held = again == null ? result : again.newest();
      if (held.overflow != null && overflowsDuring(fromUs, untilUs).isEmpty()) {
        return Unknown.TOO_MANY_KEYS;
      } else if (held.problem != null) {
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

  /** Returns the results that stood during an instant, the newest first. */
  private List<Result> standingDuring(long fromUs, long untilUs) {
    List<Result> found = new ArrayList<>(2);
    for (int i = results.size() - 1; i >= 0; i--) {
      Result result = results.get(i);
      if (result.sinceUs > untilUs) {
        continue;
      } else if (result.tape == null || result.problem != null) {
        found.add(result);
      } else {
        Tape.Listener listener =
            (sinceUs, freshUntilUs, ends) ->
                found.add(new Result(sinceUs, freshUntilUs, null, result.keys, ends, null, null));
        if (!result.tape.tape().play(fromUs, untilUs, result.tape, listener)) {
          found.add(FORGOTTEN);
        }
      }
      if (result.sinceUs < fromUs) {
        break;
      }
    }
    return found;
  }

  private void leaveTape() {
    Tape.Part part = results.isEmpty() ? null : newest().tape;
    if (part != null) {
      part.tape().close();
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
      int[] next = Origins.of(keys, in == table ? numberedKeys : NO_KEYS);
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
