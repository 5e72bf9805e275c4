package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.expression.LabelJoin;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.PackedLabels;
import io.leeway.protocol.expression.Regex;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Key;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** {@code label_replace} or {@code label_join}. Series that end up with equal labels stay apart. */
final class LabelReplaceNode extends Node {
  private final UnaryOperator<Labels> change;
  private final int compilingWork;
  private final Node operand;
  private final WorkBudget budget;
  private boolean tooLong;

  LabelReplaceNode(LabelReplace replace, Node operand, WorkBudget budget) {
    super(List.of(operand));
    Regex pattern = Regex.compile(replace.pattern());
    this.change = labels -> replace(labels, replace, pattern);
    this.compilingWork = pattern.size();
    this.operand = operand;
    this.budget = budget;
  }

  LabelReplaceNode(LabelJoin join, Node operand, WorkBudget budget) {
    super(List.of(operand));
    this.change = labels -> join(labels, join);
    this.compilingWork = 0;
    this.operand = operand;
    this.budget = budget;
  }

  /** Counts the steps that it took to compile the pattern. */
  int compilingWork() {
    return compilingWork;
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

  @Override
  int[] trace(Trace trace) {
    return trace.of(operand);
  }

  private Labels relabel(Labels labels) {
    Labels relabelled = change.apply(labels);
    tooLong = !relabelled.equals(labels) && relabelled.length() > Key.MAX_LENGTH;
    return relabelled;
  }

  private Labels join(Labels labels, LabelJoin join) {
    List<String> sources = join.sources();
    String value =
        join.packs()
            ? PackedLabels.pack(labels.keeping(name -> !sources.contains(name)).namesAndValues())
            : String.join(join.separator(), sources.stream().map(labels::get).toList());
    budget.spend(labels.size() * (1 + sources.size()) + value.length());
    return (join.packs() ? labels.keeping(sources::contains) : labels).with(join.target(), value);
  }

  private Labels replace(Labels labels, LabelReplace replace, Regex pattern) {
    List<String> groups = pattern.groups(labels.get(replace.source()), budget::spend);
    if (groups == null) {
      return labels;
    }
    String value = LabelReplace.expand(replace.replacement(), groups);
    budget.spend(labels.size() + replace.replacement().length() + value.length());
    return labels.with(replace.target(), value);
  }
}
