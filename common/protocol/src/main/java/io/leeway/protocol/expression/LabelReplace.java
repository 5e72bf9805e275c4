package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.quoted;
import static io.leeway.protocol.expression.Texts.require;

import java.util.List;

/**
 * Where the label {@code source} matches the pattern, sets the label {@code target} to the
 * replacement, in which {@code $1} or <code>${1}</code> stands for the pattern's first group.
 */
public record LabelReplace(
    ServerExpression operand, String target, String replacement, String source, String pattern)
    implements ServerExpression {

  public LabelReplace {
    require(!operand.isScalar(), "label_replace needs series, not a number");
    require(
        !target.equals("__name__") && !source.equals("__name__"),
        "label_replace can neither read nor change a metric's name");
    Texts.checkName(target);
    if (!source.isEmpty()) {
      Texts.checkName(source);
    }
    Regex.compile(pattern);
  }

  @Override
  public String text() {
    return "label_replace(%s, %s, %s, %s, %s)"
        .formatted(
            operand.text(), quoted(target), quoted(replacement), quoted(source), quoted(pattern));
  }

  @Override
  public List<ServerExpression> operands() {
    return List.of(operand);
  }
}
