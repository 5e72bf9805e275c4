package io.leeway.agent.series;

import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Regex;
import io.leeway.protocol.expression.Unknown;
import java.util.Arrays;
import java.util.List;

/** {@code label_replace}. Series that end up with equal labels stay apart. */
final class LabelReplaceNode extends Node {

  private final LabelReplace replace;
  private final Node operand;
  private final Labels server;
  private boolean tooLong;

  LabelReplaceNode(LabelReplace replace, Node operand, Labels server) {
    super(List.of(operand));
    this.replace = replace;
    this.operand = operand;
    this.server = server;
  }

  @Override
  void bind() {
    Regex pattern = Regex.compile(replace.pattern());
    Labels[] labels = new Labels[operand.series.length];
    tooLong = false;
    Arrays.setAll(labels, i -> tooLong ? Labels.NONE : relabel(operand.series[i], pattern));
    setSeries(labels);
  }

  @Override
  void compute() {
    System.arraycopy(operand.values, 0, values, 0, values.length);
    if (tooLong) {
      problem = Unknown.TOO_MANY_SERIES;
    }
  }

  private Labels relabel(Labels labels, Regex pattern) {
    List<String> groups = pattern.groups(labels.get(replace.source(), server));
    if (groups == null) {
      return labels;
    }
    String value = LabelReplace.expand(replace.replacement(), groups);
    Labels relabelled = labels.with(replace.target(), value);
    tooLong = relabelled.areTooLong();
    return relabelled;
  }
}
