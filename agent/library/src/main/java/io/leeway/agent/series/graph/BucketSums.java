package io.leeway.agent.series.graph;

import static io.leeway.protocol.expression.NumericLabels.EDGE;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LackingBuckets;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The groups of a {@code sum} that are buckets of classic histograms. A bucket that only some of
 * the added histograms have is widened by {@linkplain LackingBuckets what the others may have}.
 */
final class BucketSums {
  private static final LabelChoice HISTOGRAM = LabelChoice.allBut(List.of(EDGE));

  /** Beyond so many histograms times edges in one evaluation, such a bucket is unknown. */
  private static final long MOST_STEPS = 1_000_000;

  private final Labels[] addends;
  private final int[] groupOf;
  private final boolean areAbove;
  private final double[] edges;

  /** For each summed histogram, its groups. */
  private final List<int[]> sums;

  /** For each of those, the series of each added histogram. It is empty until it is needed. */
  private final List<List<int[]>> added = new ArrayList<>(0);

  private boolean lacksSome;

  /**
   * Takes a sum's groups and its operand's series.
   *
   * @param groupOf for each of the addends, its group
   */
  BucketSums(Labels[] groups, Labels[] addends, int[] groupOf, boolean areAbove) {
    this.addends = addends;
    this.groupOf = groupOf;
    this.areAbove = areAbove;
    this.edges =
        Arrays.stream(groups).mapToDouble(it -> NumericLabels.parse(it.get(EDGE))).toArray();
    this.sums = byHistogram(groups);
  }

  /** Returns whether some histogram lacked a bucket when they were last added. */
  boolean lacksSome() {
    return lacksSome;
  }

  /** Widens the sums, given how many series are present in each. */
  void widen(Values totals, int[] counts, Values operand) {
    lacksSome = false;
    long stepsLeft = MOST_STEPS;
    for (int sum = 0; sum < sums.size(); sum++) {
      int[] groups = sums.get(sum);
      int most = Arrays.stream(groups).map(group -> counts[group]).max().orElse(0);
      int[] partial =
          Arrays.stream(groups).filter(it -> counts[it] > 0 && counts[it] < most).toArray();
      if (partial.length == 0) {
        continue;
      }
      lacksSome = true;
      stepsLeft -= (long) groups.length * addedIn(sum).size();
      LackingBuckets lacking = stepsLeft < 0 ? null : lackingIn(sum, operand);
      for (int group : partial) {
        Range more = lacking == null ? Range.ALL : lacking.at(edges[group]);
        if (more.isOpen()) {
          totals.set(group, Arithmetic.UNKNOWN);
        } else if (!more.equals(Arithmetic.ZERO)) {
          totals.set(group, Arithmetic.plus(totals.get(group), more));
        }
      }
    }
  }

  private LackingBuckets lackingIn(int sum, Values operand) {
    LackingBuckets lacking =
        new LackingBuckets(
            Arrays.stream(sums.get(sum)).mapToDouble(it -> edges[it]).toArray(), areAbove);
    for (int[] histogram : addedIn(sum)) {
      boolean isPresent = false;
      for (int series : histogram) {
        if (operand.isPresent(series)) {
          isPresent = true;
          lacking.add(edges[groupOf[series]], operand.get(series));
        }
      }
      if (isPresent) {
        lacking.endHistogram();
      }
    }
    return lacking;
  }

  private List<int[]> addedIn(int sum) {
    if (added.isEmpty()) {
      int[] sumOf = new int[edges.length];
      for (int number = 0; number < sums.size(); number++) {
        added.add(new ArrayList<>());
        for (int group : sums.get(number)) {
          sumOf[group] = number;
        }
      }
      byHistogram(addends).forEach(series -> added.get(sumOf[groupOf[series[0]]]).add(series));
    }
    return added.get(sum);
  }

  /** Returns the indexes of each histogram's series. */
  private static List<int[]> byHistogram(Labels[] series) {
    Groups histograms = new Groups(HISTOGRAM);
    int[] histogramOf = histograms.assign(series);
    List<IntStream.Builder> members =
        IntStream.range(0, histograms.count()).mapToObj(each -> IntStream.builder()).toList();
    for (int index = 0; index < histogramOf.length; index++) {
      members.get(histogramOf[index]).add(index);
    }
    return members.stream().map(each -> each.build().toArray()).toList();
  }
}
