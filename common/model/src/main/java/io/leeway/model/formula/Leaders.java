package io.leeway.model.formula;

import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.Map;

/**
 * A {@code topk} or a {@code bottomk} inside another formula, or as an alert. A group passes if
 * fewer than k others of its part are ahead of it. Prometheus may break a tie either way, so a tie
 * for the last place is unknown.
 *
 * @param direction 1 for topk and -1 for bottomk
 */
public record Leaders(int k, int direction, LabelChoice by, Formula operand)
    implements Formula.Unary {
  private static final int STEPS_TO_SORT_A_GROUP = 4;

  @Override
  public Vector compute(Inputs inputs) {
    Vector groups = operand.evaluate(inputs);
    inputs.meter().charge((long) STEPS_TO_SORT_A_GROUP * groups.size());
    Map<Labels, Sample> judged = new HashMap<>();
    groups.partition(by).values().forEach(part -> judge(part, judged));
    return new Vector(judged, groups.unlisted());
  }

  private void judge(Vector part, Map<Labels, Sample> judged) {
    double[] surely =
        part.samples().stream()
            .filter(sample -> sample.presence() == Truth.TRUE)
            .mapToDouble(sample -> standingOf(sample).lo())
            .sorted()
            .toArray();
    double[] possibly =
        part.samples().stream()
            .filter(sample -> sample.presence() != Truth.FALSE)
            .mapToDouble(sample -> standingOf(sample).hi())
            .sorted()
            .toArray();
    boolean areAllListed = Sample.presenceOf(part.unlisted()) == Truth.FALSE;
    for (int place = 0; place < part.size(); place++) {
      Sample sample = part.sample(place);
      Range own = standingOf(sample);
      // Only the k highest ends are above the next, and the group's own must be one of them.
      boolean leads =
          areAllListed && (possibly.length <= k || possibly[possibly.length - k - 1] < own.lo());
      boolean trails = surely.length >= k && surely[surely.length - k] > own.hi();
      Truth passes = leads ? Truth.TRUE : Truth.UNKNOWN;
      judged.put(part.labels(place), sample.onlyIf(trails ? Truth.FALSE : passes));
    }
  }

  /** Returns a value that is the higher the better the group does. A NaN comes last. */
  private Range standingOf(Sample sample) {
    Range range = sample.range();
    if (range == null) {
      return sample.isNaN() ? Range.exactly(Double.NEGATIVE_INFINITY) : Range.ALL;
    }
    return direction > 0 ? range : range.negated();
  }
}
