package io.leeway.relay.estimate;

import io.leeway.model.keyed.Combination;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * One metric of a zone's sources, by position. Every move has its groups look through their
 * members, so what they compare is copied into arrays, which take a tenth of the cache lines.
 */
final class TrackedMetric {
  private final int number;
  private TrackedValue[] values = {};
  private double[] heard = {};
  private double[] passedOn = {};
  private double[] withheld = {};
  private long[] beatUs = {};
  private final Map<Combination, StrictestTargets> strictest = new EnumMap<>(Combination.class);

  TrackedMetric(int number) {
    this.number = number;
  }

  int number() {
    return number;
  }

  /** Gives a position to a value, in place of any that had it. */
  void seat(TrackedValue value) {
    if (value.position() >= values.length) {
      int size = Math.max(value.position() + 1, 2 * values.length);
      values = Arrays.copyOf(values, size);
      heard = Arrays.copyOf(heard, size);
      passedOn = Arrays.copyOf(passedOn, size);
      withheld = Arrays.copyOf(withheld, size);
      beatUs = Arrays.copyOf(beatUs, size);
    }
    values[value.position()] = value;
  }

  /** Copies a value that has changed, unless it has lost its position. */
  void onChanged(TrackedValue value, long valueBeatUs) {
    int position = value.position();
    if (values[position] == value) {
      heard[position] = value.heard();
      passedOn[position] = value.passedOn();
      withheld[position] = value.changeWithheld(valueBeatUs);
      beatUs[position] = valueBeatUs;
    }
  }

  /** Begins a plan, after which each group adds its target to the {@link #strictest}. */
  void forgetTargets() {
    strictest.clear();
  }

  StrictestTargets strictest(Combination kind) {
    return strictest.computeIfAbsent(kind, first -> new StrictestTargets(values.length));
  }

  TrackedValue value(int position) {
    return values[position];
  }

  double heard(int position) {
    return heard[position];
  }

  double passedOn(int position) {
    return passedOn[position];
  }

  double changeWithheld(int position, long sinceUs) {
    return beatUs[position] == sinceUs ? withheld[position] : 0;
  }
}
