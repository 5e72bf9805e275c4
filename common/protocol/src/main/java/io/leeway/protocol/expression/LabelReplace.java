package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.quoted;
import static io.leeway.protocol.expression.Texts.require;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where the label {@code source} matches the pattern, sets the label {@code target} to the
 * replacement, in which {@code $1} or <code>${1}</code> stands for the pattern's first group.
 */
public record LabelReplace(
    ServerExpression operand, String target, String replacement, String source, String pattern)
    implements ServerExpression {

  /** As in Go: {@code $1}, <code>${1}</code> or {@code $$}. A group that is not there is empty. */
  private static final Pattern REFERENCE = Pattern.compile("\\$(?:\\{(\\w+)}|(\\w+)|\\$)");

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

  /** The replacement, with its references filled in from what {@link Regex#groups} gave. */
  public static String expand(String replacement, List<String> groups) {
    return REFERENCE
        .matcher(replacement)
        .replaceAll(reference -> Matcher.quoteReplacement(lookUp(reference, groups)));
  }

  private static String lookUp(MatchResult reference, List<String> groups) {
    String name = reference.group(1) != null ? reference.group(1) : reference.group(2);
    if (name == null) {
      return "$";
    }
    boolean exists = name.matches("\\d\\d?") && Integer.parseInt(name) < groups.size();
    return exists ? groups.get(Integer.parseInt(name)) : "";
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
