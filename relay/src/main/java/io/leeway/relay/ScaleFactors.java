package io.leeway.relay;

import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Tallies;
import io.leeway.model.keyed.Combination;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
  static List<ScaleFactor> find(Tallies truth, BitSet numbers, Layout layout) {
    Ratios[] byQuestion = new Ratios[layout.questions()];
    Rows centres = layout.centres();
    for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
      if (layout.question(number).combination() == Combination.SUM
          && !layout.isExact(number)
          && centres.size(number) > 0) {
        int question = layout.questionNumber(number);
        if (byQuestion[question] == null) {
          byQuestion[question] = new Ratios(number, new DoubleArrayList());
        }
        addRatio(centres, truth.values(), number, byQuestion[question].values());
      }
    }
    return Arrays.stream(byQuestion)
        .filter(Objects::nonNull)
        .map(ScaleFactors::factorOf)
        .filter(Objects::nonNull)
        .toList();
  }

  private static void addRatio(Rows centres, Rows values, int number, DoubleArrayList ratios) {
    int centre = centres.start(number);
    int cell = values.find(number, centres.key(centre));
    double ratio = values.middle(cell) / centres.middle(centre);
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
