package io.leeway.agent.series;

import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReportedNaN;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  /** Used again once it is beyond the horizon, so that a steady expression allocates nothing. */
  private static final class Result {
    long sinceUs;
    long freshUntilUs;
    @Nullable Unknown problem;
    Key[] keys = NO_KEYS;
    Values values = Values.NONE;
    @Nullable Operands operands;
  }

  private final Clock clock;
  private final ReportedNaN nan;

  /** Oldest first. */
  private final List<Result> results = new ArrayList<>(0);

  ResultLog(ServerExpression expression, Clock clock) {
    this.nan = ReportedNaN.of(expression);
    this.clock = clock;
  }

  /** Adds a result, in which the keys are those of the values that are present. */
  synchronized void add(Key[] keys, Values values, long freshUntilUs, @Nullable Operands operands) {
    Result result = append(null, freshUntilUs);
    result.operands = operands;
    result.keys = keys;
    if (result.values.size() != keys.length) {
      result.values = new Values(keys.length);
    }
    result.values.copyPresent(values);
  }

  synchronized void addUnknown(Unknown problem) {
    append(problem, Long.MAX_VALUE);
  }

  /** Reads an instant. Without a reading, gauges have the values with which they were sampled. */
  synchronized ExpressionReading between(
      long fromUs, long untilUs, Operands.@Nullable Reading reading) {
    List<KeyedValue> hull = null;
    long stoodUntilUs = untilUs;
    for (int i = results.size() - 1; i >= 0; i--) {
      Result result = results.get(i);
      if (result.sinceUs > untilUs) {
        continue;
      }
      if (result.problem != null) {
        return ExpressionReading.unknown(result.problem);
      }
      if (result.freshUntilUs < stoodUntilUs) {
        return ExpressionReading.unknown(Unknown.INPUT_FAILED);
      }
      ExpressionReading again =
          reading == null || result.operands == null
              ? null
              : result.operands.evaluate(reading, Math.max(fromUs, result.sinceUs), stoodUntilUs);
      if (again != null && again.reason() != null) {
        return again;
      }
      List<KeyedValue> values = again == null ? valuesOf(result) : again.values();
      hull = hull == null ? values : hullOf(hull, values);
      if (result.sinceUs < fromUs) {
        return ExpressionReading.of(hull);
      }
      stoodUntilUs = result.sinceUs;
    }
    return ExpressionReading.unknown(Unknown.NOT_EVALUATED);
  }

  private Result append(@Nullable Unknown problem, long freshUntilUs) {
    long nowUs = clock.monotonicUs();
    for (int i = 1; i < results.size() && nowUs - results.get(i).sinceUs > HORIZON_US; i++) {
      // After a burst the list stays long, and must not hold copies for which nobody is charged.
      results.get(i - 1).operands = null;
      results.get(i - 1).problem = Unknown.INPUT_FAILED;
    }
    boolean oldestIsSpent =
        results.size() == MAX_RESULTS
            || (results.size() > 1 && nowUs - results.get(1).sinceUs > HORIZON_US);
    Result result = oldestIsSpent ? results.remove(0) : new Result();
    result.sinceUs = nowUs;
    result.freshUntilUs = freshUntilUs;
    result.problem = problem;
    result.operands = null;
    results.add(result);
    return result;
  }

  private List<KeyedValue> valuesOf(Result result) {
    List<KeyedValue> values = new ArrayList<>(result.values.size());
    for (int i = 0; i < result.values.size(); i++) {
      values.add(valueOf(result.keys[i], result.values.get(i)));
    }
    return values;
  }

  private KeyedValue valueOf(Key key, Range value) {
    Range range = nan.encode(value);
    return Arithmetic.isUnknown(value)
        ? KeyedValue.perhaps(key, range.lo(), range.hi())
        : KeyedValue.of(key, range.lo(), range.hi());
  }

  /** A key that is in only one of the two may or may not have been there. */
  private static List<KeyedValue> hullOf(List<KeyedValue> later, List<KeyedValue> earlier) {
    Map<Key, KeyedValue> unmatched = new LinkedHashMap<>();
    earlier.forEach(value -> unmatched.put(value.key(), value));
    List<KeyedValue> hull = new ArrayList<>();
    for (KeyedValue value : later) {
      KeyedValue other = unmatched.remove(value.key());
      hull.add(other == null ? doubtful(value) : spanning(value, other));
    }
    unmatched.values().forEach(value -> hull.add(doubtful(value)));
    return hull;
  }

  private static KeyedValue doubtful(KeyedValue value) {
    return KeyedValue.perhaps(value.key(), value.lo(), value.hi());
  }

  private static KeyedValue spanning(KeyedValue first, KeyedValue second) {
    double lo = Math.min(first.lo(), second.lo());
    double hi = Math.max(first.hi(), second.hi());
    return new KeyedValue(first.key(), lo, hi, Math.min(first.surely(), second.surely()), 1);
  }
}
