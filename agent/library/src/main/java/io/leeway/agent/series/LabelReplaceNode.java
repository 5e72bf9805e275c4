package io.leeway.agent.series;

import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Regex;
import io.leeway.protocol.expression.Unknown;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code label_replace}. Series that end up with equal labels stay apart. */
final class LabelReplaceNode extends Node {
  /** As in Go: {@code $1}, <code>${1}</code> or {@code $$}. A group that is not there is empty. */
  private static final Pattern REFERENCE = Pattern.compile("\\$(?:\\$|(\\w+)|\\{(\\w+)})");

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
    String value =
        REFERENCE
            .matcher(replace.replacement())
            .replaceAll(reference -> Matcher.quoteReplacement(expand(reference, groups)));
    Labels relabelled = labels.with(replace.target(), value);
    tooLong = relabelled.length() > 2 * SeriesLimits.LABEL_CHARACTERS;
    return relabelled;
  }

  private static String expand(MatchResult reference, List<String> groups) {
    String name = reference.group(1) != null ? reference.group(1) : reference.group(2);
    if (name == null) {
      return "$";
    }
    boolean exists = name.matches("\\d\\d?") && Integer.parseInt(name) < groups.size();
    return exists ? groups.get(Integer.parseInt(name)) : "";
  }
}
