package io.leeway.agent.series;

import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Regex;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Key;
import java.util.Arrays;
import java.util.List;

/** {@code label_replace}. Series that end up with equal labels stay apart. */
final class LabelReplaceNode extends Node {
  private final LabelReplace replace;
  private final Regex pattern;
  private final Node operand;
  private final WorkBudget budget;
  private boolean tooLong;

  LabelReplaceNode(LabelReplace replace, Node operand, WorkBudget budget) {
    super(List.of(operand));
    this.replace = replace;
    this.pattern = Regex.compile(replace.pattern());
    this.operand = operand;
    this.budget = budget;
  }

  /** Counts the steps that it took to compile the pattern. */
  int compilingWork() {
    return pattern.size();
  }

  @Override
  void bind() {
    Labels[] labels = new Labels[operand.series.length];
    tooLong = false;
    Arrays.setAll(labels, i -> tooLong ? Labels.NONE : relabel(operand.series[i]));
    setSeries(labels);
  }

  @Override
  void compute() {
    values.copy(0, operand.values, 0, series.length);
    if (tooLong) {
      problem = Unknown.TOO_MANY_SERIES;
    }
  }

  private Labels relabel(Labels labels) {
    List<String> groups = pattern.groups(labels.get(replace.source()), budget::spend);
    if (groups == null) {
      return labels;
    }
    String value = LabelReplace.expand(replace.replacement(), groups);
    budget.spend(labels.size() + replace.replacement().length() + value.length());
    Labels relabelled = labels.with(replace.target(), value);
    tooLong = relabelled.length() > Key.MAX_LENGTH;
    return relabelled;
  }
}
