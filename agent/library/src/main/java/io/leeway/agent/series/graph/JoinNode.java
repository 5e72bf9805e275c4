package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Matching.Cardinality;
import io.leeway.protocol.expression.Unknown;
import java.util.Arrays;
import java.util.List;

/**
 * Arithmetic or a comparison between two sets of series. It has a series for each on the "many"
 * side, which is the left unless {@code group_right} is written. Where Prometheus would fail the
 * query because a series has several partners, the value is unknown.
 */
final class JoinNode extends Node {
  private static final int NOBODY = -1;
  private static final int SEVERAL = -2;

  private final Binary binary;
  private final Matching matching;
  private final Node many;
  private final Node one;
  private final WorkBudget budget;
  private int[] manyGroups = {};
  private int[] oneGroups = {};

  /** For each group, the series that is present on the "one" side. */
  private int[] partners = {};

  /** The partners from which the result's labels were copied. */
  private int[] labelledWith = {};

  JoinNode(Binary binary, Node left, Node right, WorkBudget budget) {
    super(List.of(left, right));
    this.binary = binary;
    this.matching = binary.matching();
    this.many = isSwapped() ? right : left;
    this.one = isSwapped() ? left : right;
    this.budget = budget;
    keepSpans();
  }

  @Override
  void bind() {
    Groups groups = new Groups(matching.on());
    manyGroups = groups.assign(many.series);
    oneGroups = groups.assign(one.series);
    partners = new int[groups.count()];
    findPartners();
    label();
  }

  @Override
  void compute() {
    findPartners();
    if (!matching.copied().isEmpty() && !Arrays.equals(partners, labelledWith)) {
      label();
    }
    for (int i = 0; i < series.length; i++) {
      int partner = many.values.isPresent(i) ? partners[manyGroups[i]] : NOBODY;
      apply(i, partner);
      if (partner == SEVERAL) {
        problem = Unknown.AMBIGUOUS;
      } else if (partner >= 0 && matching.cardinality() == Cardinality.ONE_TO_ONE) {
        // The partner is taken, so another series of this group would be one too many.
        partners[manyGroups[i]] = SEVERAL;
      }
    }
  }

  @Override
  int[] trace(Trace trace) {
    int[] ofMany = trace.of(many);
    int[] ofOne = trace.of(one);
    int[] symbols = new int[series.length];
    findPartners();
    for (int i = 0; i < symbols.length; i++) {
      int partner = partners[manyGroups[i]];
      if (ofMany[i] != Trace.ABSENT && partner >= 0) {
        int left = isSwapped() ? ofOne[partner] : ofMany[i];
        int right = isSwapped() ? ofMany[i] : ofOne[partner];
        symbols[i] = trace.apply(binary.operator(), left, right, values.isPresent(i));
      }
    }
    return symbols;
  }

  private void apply(int index, int partner) {
    if (partner < 0) {
      values.set(index, null);
    } else if (isSwapped()) {
      Operators.apply(binary.operator(), one.values, partner, many.values, index, values, index);
    } else {
      Operators.apply(binary.operator(), many.values, index, one.values, partner, values, index);
    }
  }

  private boolean isSwapped() {
    return matching.cardinality() == Cardinality.GROUP_RIGHT;
  }

  private void findPartners() {
    Arrays.fill(partners, NOBODY);
    for (int i = 0; i < oneGroups.length; i++) {
      if (one.values.isPresent(i)) {
        partners[oneGroups[i]] = partners[oneGroups[i]] == NOBODY ? i : SEVERAL;
      }
    }
  }

  private void label() {
    Labels[] labels = new Labels[manyGroups.length];
    Arrays.setAll(labels, this::labelsOf);
    setSeries(labels);
    labelledWith = partners.clone();
  }

  private Labels labelsOf(int index) {
    Labels labels = many.series[index];
    if (matching.cardinality() == Cardinality.ONE_TO_ONE) {
      return labels.keeping(matching.on()::keeps);
    }
    int partner = partners[manyGroups[index]];
    for (String copied : matching.copied()) {
      budget.spend(labels.size());
      labels = labels.with(copied, partner < 0 ? "" : one.series[partner].get(copied));
    }
    return labels;
  }
}
