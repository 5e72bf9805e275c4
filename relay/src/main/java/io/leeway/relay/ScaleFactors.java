package io.leeway.relay;

import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Tally;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Question;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.relay.evidence.TrueTallies;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the part of a zone's movement that its sources share, as when demand rises for a whole
 * site. Such moves never cancel in a sum, but one number describes them all.
 */
final class ScaleFactors {
  private static final int FEWEST_CELLS = 8;

  /**
   * A factor that differs from 1 by less than about its own standard error is as likely to be
   * noise.
   */
  private static final double SIGNIFICANT = 2;

  private record Ratios(int subject, DoubleArrayList values) {}

  private ScaleFactors() {}

  /**
   * Returns, for each sum, the median factor by which its cells have left their centres, if that is
   * clearly not 1.
   */
  static List<ScaleFactor> find(TrueTallies truth, BitSet numbers, Layout layout) {
    Map<Question, Ratios> byQuestion = new LinkedHashMap<>();
    numbers.stream()
        .forEach(
            number -> {
              Tally tally = truth.of(number);
              if (tally.subject().combination() == Combination.SUM
                  && !KeyedSummary.of(layout.centres(), number).listed().isEmpty()
                  && !layout.rule(number).isExact()) {
                Ratios ratios =
                    byQuestion.computeIfAbsent(
                        tally.subject().question(),
                        first -> new Ratios(number, new DoubleArrayList()));
                addRatio(
                    KeyedSummary.of(layout.centres(), number).listed().get(0),
                    tally.summary(),
                    ratios.values());
              }
            });
    return byQuestion.values().stream()
        .map(ScaleFactors::factorOf)
        .filter(Objects::nonNull)
        .toList();
  }

  private static void addRatio(KeyedValue centre, KeyedSummary values, DoubleArrayList ratios) {
    KeyedValue value = values.get(centre.key());
    double ratio = value == null ? Double.NaN : value.range().middle() / centre.range().middle();
    if (ratio > 0 && Double.isFinite(ratio)) {
      ratios.add(ratio);
    }
  }

  private static @Nullable ScaleFactor factorOf(Ratios ratios) {
    if (ratios.values().size() < FEWEST_CELLS) {
      return null;
    }
    double[] values = ratios.values().toDoubleArray();
    double median = median(values);
    Arrays.setAll(values, index -> Math.abs(values[index] - median));
    float factor = (float) median;
    boolean isClear =
        Math.abs(factor - 1) > SIGNIFICANT * median(values) / Math.sqrt(values.length);
    return isClear && factor > 0 && Float.isFinite(factor)
        ? new ScaleFactor(ratios.subject(), factor)
        : null;
  }

  /** Sorts the values, and returns the middle one. */
  private static double median(double[] values) {
    Arrays.sort(values);
    return values[values.length / 2];
  }
}
