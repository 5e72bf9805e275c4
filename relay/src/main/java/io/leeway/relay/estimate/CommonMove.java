package io.leeway.relay.estimate;

import io.leeway.link.Moves;
import io.leeway.model.keyed.Combination;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The factor by which a whole zone's values of one metric have moved since the beat, as in a surge.
 * Each source's share of such a move is too small to send, but together they move every sum. So a
 * small sample of the sources is told to send it, and their median stands for all.
 */
final class CommonMove {
  private static final int SAMPLE_SIZE = 9;

  /** With fewer, one source's own move would be taken for everyone's. */
  private static final int SMALLEST_SAMPLE = 5;

  /** A sampled source's deadband, in multiples of the scatter. */
  private static final double SIGNIFICANT = 9;

  private static final int SCATTER_BEATS = 8;

  /** One sampled source's move stands for many, so its deadband is widened this much less. */
  private static final double SAMPLE_WEIGHT = 0.2;

  private final int metric;
  private final List<TrackedValue> sample = new ArrayList<>();

  /** The strictest bound of any sum, as a share of its total. Infinite if there is no sum. */
  private double tolerance = Double.POSITIVE_INFINITY;

  /** The share by which a source usually moves in a beat, apart from the common move. */
  private double scatter;

  private int beatsSeen;
  private double factor = 1;

  CommonMove(int metric) {
    this.metric = metric;
  }

  /** Keeps the sampled values that are still among these, and fills the sample up evenly. */
  void sampleFrom(List<TrackedValue> values) {
    int size = values.size() < SMALLEST_SAMPLE ? 0 : Math.min(SAMPLE_SIZE, values.size());
    sample.removeIf(value -> size == 0 || !values.contains(value));
    for (int index = 0; sample.size() < size; index++) {
      TrackedValue value = values.get(index * values.size() / size);
      if (!isSampled(value)) {
        sample.add(value);
      }
    }
  }

  void follow(Collection<GroupFilter> groups) {
    tolerance = Double.POSITIVE_INFINITY;
    for (GroupFilter group : groups) {
      if (group.kind() == Combination.SUM && group.metric() == metric) {
        tolerance = Math.min(tolerance, group.target().bound() / group.target().level());
      }
    }
  }

  List<TrackedValue> sample() {
    return sample;
  }

  private boolean isSampled(TrackedValue value) {
    return sample.contains(value);
  }

  double factor() {
    return factor;
  }

  /** How far a value may move unsent for this purpose: without limit, unless it is sampled. */
  double deadband(TrackedValue value, double noiseMultiple) {
    if (!isSampled(value) || !(value.heard() > 0)) {
      return Double.POSITIVE_INFINITY;
    }
    double bound = tolerance * value.heard();
    double widened = SAMPLE_WEIGHT * noiseMultiple * value.noise(Combination.SUM, bound);
    return Math.max(Math.max(bound, widened), SIGNIFICANT * scatter * value.heard());
  }

  void onBeat() {
    factor = 1;
    double usual = median(TrackedValue::beatRatio);
    double deviation = median(value -> Math.abs(value.beatRatio() - usual));
    if (Double.isFinite(deviation)) {
      beatsSeen = Math.min(beatsSeen + 1, SCATTER_BEATS);
      scatter += (deviation - scatter) / beatsSeen;
    }
  }

  /** The move to pass on, if the factor has changed by enough to matter to some sum. */
  Moves.@Nullable OfZone takeMove(long beatUs) {
    double median = median(value -> value.ratioSince(beatUs));
    if (!(Math.abs(median - factor) > tolerance * factor)) {
      return null;
    }
    Moves.OfZone move = new Moves.OfZone(metric, (float) (median - factor));
    factor = median;
    return move;
  }

  /** NaN if it is known of too few of the sample. */
  private double median(ToDoubleFunction<TrackedValue> measure) {
    double[] finite = new double[sample.size()];
    int count = 0;
    for (TrackedValue value : sample) {
      double measured = measure.applyAsDouble(value);
      if (Double.isFinite(measured)) {
        finite[count++] = measured;
      }
    }
    Arrays.sort(finite, 0, count);
    return count < SMALLEST_SAMPLE ? Double.NaN : finite[count / 2];
  }
}
