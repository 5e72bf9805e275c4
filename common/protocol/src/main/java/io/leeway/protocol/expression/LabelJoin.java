package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.require;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/**
 * Sets the label {@code target} to the values of some others, with a separator between them. If the
 * target is {@link PackedLabels#NAME}, it instead replaces all the labels but those by that one.
 */
public record LabelJoin(
    ServerExpression operand, String target, String separator, List<String> sources)
    implements ServerExpression {

  public LabelJoin {
    require(!operand.isScalar(), "label_join needs series, not a number");
    Texts.checkName(target);
    sources.forEach(Texts::checkName);
    sources = List.copyOf(sources);
  }

  public boolean packs() {
    return target.equals(PackedLabels.NAME);
  }

  @Override
  public String text() {
    return Stream.concat(Stream.of(target, separator), sources.stream())
        .map(Texts::quoted)
        .collect(joining(", ", "label_join(" + operand.text() + ", ", ")"));
  }

  @Override
  public List<ServerExpression> operands() {
    return List.of(operand);
  }
}
