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

  /**
   * Returns the replacement, with its references filled in from what {@link Regex#groups} gave. As
   * in Go, they are {@code $1}, <code>${1}</code> or {@code $$}, and a group that is not there is
   * empty. Callers charge a step for a character, and the JDK's matcher would take many.
   */
  public static String expand(String replacement, List<String> groups) {
    StringBuilder expanded = new StringBuilder();
    int copied = 0;
    for (int at = replacement.indexOf('$'); at >= 0; at = replacement.indexOf('$', copied)) {
      expanded.append(replacement, copied, at);
      boolean hasBraces = replacement.startsWith("{", at + 1);
      int start = at + (hasBraces ? 2 : 1);
      int end = endOfName(replacement, start);
      if (end > start && (!hasBraces || replacement.startsWith("}", end))) {
        expanded.append(lookUp(replacement.substring(start, end), groups));
        copied = end + (hasBraces ? 1 : 0);
      } else {
        expanded.append('$');
        copied = at + (replacement.startsWith("$$", at) ? 2 : 1);
      }
    }
    return expanded.append(replacement, copied, replacement.length()).toString();
  }

  private static int endOfName(String text, int start) {
    int end = start;
    while (end < text.length() && isOfName(text.charAt(end))) {
      end++;
    }
    return end;
  }

  private static boolean isOfName(char character) {
    return character == '_' || (character < 0x80 && Character.isLetterOrDigit(character));
  }

  private static String lookUp(String name, List<String> groups) {
    boolean isNumber =
        name.length() <= 2
            && Character.isDigit(name.charAt(0))
            && Character.isDigit(name.charAt(name.length() - 1));
    int group = isNumber ? Integer.parseInt(name) : groups.size();
    return group < groups.size() ? groups.get(group) : "";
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
