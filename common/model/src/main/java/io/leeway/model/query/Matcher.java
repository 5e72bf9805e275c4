package io.leeway.model.query;

import io.leeway.protocol.expression.LabelMatcher;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A test of one label. As in PromQL, a label that is absent has the empty value. */
public final class Matcher {
  /** A regular expression must match the whole value. */
  public enum Operator {
    EQUALS("="),
    DIFFERS("!="),
    MATCHES("=~"),
    MISMATCHES("!~");

    private final String symbol;

    Operator(String symbol) {
      this.symbol = symbol;
    }

    String symbol() {
      return symbol;
    }
  }

  /** A regular expression that only lists values, as {@code ams|fra} does. */
  private static final Pattern PLAIN_LIST = Pattern.compile("[\\w|:/-]*");

  private final String label;
  private final Operator operator;
  private final String value;
  private final Patterns.Compiled pattern;

  /** Throws {@link com.google.re2j.PatternSyntaxException} for a bad regular expression. */
  public Matcher(String label, Operator operator, String value) {
    this.label = label;
    this.operator = operator;
    this.value = value;
    boolean regular = operator == Operator.MATCHES || operator == Operator.MISMATCHES;
    this.pattern = regular ? Patterns.compile(value) : new Patterns.Compiled(value::equals, 0);
  }

  public String label() {
    return label;
  }

  /** The one value that passes, if the test is plain equality. */
  public @Nullable String onlyValue() {
    return operator == Operator.EQUALS ? value : null;
  }

  /** The size of its regular expression's program, or 0 if it needs none. */
  public int instructions() {
    return pattern.instructions();
  }

  /** The values that it spells out. None, if it is a regular expression and no plain list. */
  public List<String> namedValues() {
    if (operator == Operator.EQUALS || operator == Operator.DIFFERS) {
      return List.of(value);
    }
    return PLAIN_LIST.matcher(value).matches() ? List.of(value.split("\\|", -1)) : List.of();
  }

  /** Whether this is the value, or fits the pattern, whichever way the operator then decides. */
  public boolean matches(String candidate) {
    return pattern.matches().test(candidate);
  }

  public boolean accepts(String candidate) {
    return matches(candidate) == (operator == Operator.EQUALS || operator == Operator.MATCHES);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Matcher that
        && label.equals(that.label)
        && operator == that.operator
        && value.equals(that.value);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * label.hashCode() + operator.ordinal()) + value.hashCode();
  }

  @Override
  public String toString() {
    return label + operator.symbol + quoted(value);
  }

  /** The same test for an agent, which may know the label by another name. */
  LabelMatcher forAgents(String name) {
    LabelMatcher.Kind kind =
        switch (operator) {
          case EQUALS -> LabelMatcher.Kind.EQUAL;
          case DIFFERS -> LabelMatcher.Kind.NOT_EQUAL;
          case MATCHES -> LabelMatcher.Kind.MATCHES;
          case MISMATCHES -> LabelMatcher.Kind.NOT_MATCHES;
        };
    return new LabelMatcher(name, kind, value);
  }

  static String quoted(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
