package io.leeway.coordinator.answer;

import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Vector;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** One term's result, as a formula reads it: over all its members, and over those that reported. */
public record Operand(
    Vector overAll, Vector overReported, int members, MissingMembers missingMembers) {
  /** Of one of an expression's terms of series. */
  static Operand of(SeriesResult result, Term term, Expression expression) {
    boolean isHistogram =
        term.keys().contains(HistogramQuantile.EDGE)
            && expression.formula().parts().anyMatch(HistogramQuantile.class::isInstance);
    UnaryOperator<KeyedSummary> prepare =
        summary -> isHistogram ? allowForOtherBuckets(summary, term) : summary;
    Vector overAll = vectorOf(prepare.apply(result.overAll()), term);
    return new Operand(
        overAll,
        result.missing() == 0 ? overAll : vectorOf(prepare.apply(result.overReported()), term),
        result.members(),
        result.missingMembers());
  }

  /** Of a term of a gauge that has members, and nothing from any of them. */
  static Operand blank(int members, MissingMembers missing) {
    return new Operand(Vector.of(Sample.certain(null)), Vector.EMPTY, members, missing);
  }

  boolean isBlank() {
    return members > 0 && missingMembers.count() == members;
  }

  private static Vector vectorOf(KeyedSummary summary, Term term) {
    Map<Labels, Sample> listed = new HashMap<>(2 * summary.listed().size());
    for (KeyedValue value : summary.listed()) {
      listed.put(term.labelsOf(value.key().values()), sampleOf(value));
    }
    Sample unlisted = summary.unlisted() == null ? null : sampleOf(summary.unlisted());
    Vector vector = new Vector(listed, unlisted);
    boolean hasLabels = !term.keys().isEmpty() || term.reduction() instanceof TopK;
    return hasLabels ? vector : Vector.of(vector.get(Labels.NONE));
  }

  private static Sample sampleOf(KeyedValue value) {
    Range range = new Range(value.lo(), value.hi());
    return value.surely() > 0 ? Sample.certain(range) : Sample.possible(range);
  }

  /**
   * A bucket that some of a histogram's servers do not have lacks their observations, so it is in
   * doubt.
   */
  private static KeyedSummary allowForOtherBuckets(KeyedSummary buckets, Term term) {
    if (buckets.listed().stream()
        .allMatch(one -> one.surely() == buckets.listed().get(0).surely())) {
      return buckets;
    }
    int edge = term.keys().indexOf(HistogramQuantile.EDGE);
    Map<Key, Integer> servers = new HashMap<>();
    for (KeyedValue bucket : buckets.listed()) {
      servers.merge(histogramOf(bucket, edge), bucket.surely(), Math::max);
    }
    List<KeyedValue> widened = new ArrayList<>();
    for (KeyedValue bucket : buckets.listed()) {
      boolean isPartial = bucket.surely() < servers.getOrDefault(histogramOf(bucket, edge), 0);
      int surely = isPartial ? 0 : bucket.surely();
      widened.add(
          new KeyedValue(bucket.key(), bucket.lo(), bucket.hi(), surely, bucket.possibly()));
    }
    return new KeyedSummary(widened, buckets.unlisted());
  }

  private static Key histogramOf(KeyedValue bucket, int edge) {
    List<String> labels = new ArrayList<>(bucket.key().values());
    labels.remove(edge);
    return new Key(labels);
  }
}
