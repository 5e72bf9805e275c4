package io.leeway.model.query;

import com.google.re2j.PatternSyntaxException;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.Texts;
import java.lang.ref.SoftReference;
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

  /** The most that the patterns of one query may take to compile. */
  public static final long MAX_STEPS_TO_COMPILE = 100_000;

  private static final int INSTRUCTIONS_PER_STEP = 10;

  /** A regular expression that only lists values, as {@code ams|fra} does. */
  private static final Pattern PLAIN_LIST = Pattern.compile("[\\w|:/-]*");

  private final String label;
  private final Operator operator;
  private final String value;
  private final boolean passesAbsent;

  /**
   * A compiled pattern can take hundreds of times the memory of its text. The catalog holds every
   * query, even those that are not served, so a pattern is compiled only when it is needed and the
   * collector may take it when it must.
   */
  private volatile @Nullable SoftReference<Patterns.Compiled> compiled;

  /** A regular expression is not checked until it is used. */
  public Matcher(String label, Operator operator, String value) {
    this(label, operator, value, false);
  }

  private Matcher(String label, Operator operator, String value, boolean passesAbsent) {
    this.passesAbsent = passesAbsent;
    this.label = label;
    this.operator = operator;
    this.value = value;
  }

  public String label() {
    return label;
  }

  /** The same test, which a server without the label passes too, since its series may have it. */
  public Matcher orAbsent() {
    Matcher wider = new Matcher(label, operator, value, true);
    wider.compiled = compiled;
    return wider;
  }

  /** The test as the query has it, without {@link #orAbsent}. */
  public Matcher asWritten() {
    Matcher written = new Matcher(label, operator, value);
    written.compiled = compiled;
    return written;
  }

  /** Whether it was made by {@link #orAbsent}, and so only says which servers need be asked. */
  public boolean passesAbsent() {
    return passesAbsent;
  }

  /** The one value that passes, if the test is plain equality. */
  public @Nullable String onlyValue() {
    return operator == Operator.EQUALS && !passesAbsent ? value : null;
  }

  /**
   * The size of its regular expression's program, or 0 if it needs none. Throws {@link
   * IllegalArgumentException} if the expression is bad.
   */
  public int instructions() {
    return isRegular() ? compiled().instructions() : 0;
  }

  /** What its first use costs. This does not compile it. */
  public long stepsToCompile() {
    return isRegular() ? Patterns.stepsToCompile(value) : 0;
  }

  /** The values that it spells out. None, if it is a regular expression and no plain list. */
  public List<String> namedValues() {
    if (!isRegular()) {
      return List.of(value);
    }
    return PLAIN_LIST.matcher(value).matches() ? List.of(value.split("\\|", -1)) : List.of();
  }

  /** Whether this is the value, or fits the pattern, whichever way the operator then decides. */
  public boolean matches(String candidate) {
    return isRegular() ? compiled().matches().test(candidate) : value.equals(candidate);
  }

  public boolean accepts(String candidate) {
    return (passesAbsent && candidate.isEmpty())
        || matches(candidate) == (operator == Operator.EQUALS || operator == Operator.MATCHES);
  }

  /** Like {@link #accepts(String)}, but it first charges for the most that it can take. */
  public boolean accepts(String candidate, WorkMeter meter) {
    meter.charge(compiled == null ? stepsToCompile() : 0);
    meter.charge(1 + (long) instructions() * candidate.length() / INSTRUCTIONS_PER_STEP);
    return accepts(candidate);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Matcher that
        && label.equals(that.label)
        && operator == that.operator
        && value.equals(that.value)
        && passesAbsent == that.passesAbsent;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * label.hashCode() + operator.ordinal()) + value.hashCode();
  }

  @Override
  public String toString() {
    return Texts.name(label) + operator.symbol + quoted(value) + (passesAbsent ? " or absent" : "");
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

  private boolean isRegular() {
    return operator == Operator.MATCHES || operator == Operator.MISMATCHES;
  }

  private Patterns.Compiled compiled() {
    SoftReference<Patterns.Compiled> reference = compiled;
    Patterns.Compiled pattern = reference == null ? null : reference.get();
    if (pattern == null) {
      try {
        pattern = Patterns.compile(value);
      } catch (PatternSyntaxException e) {
        throw new IllegalArgumentException("a bad regular expression: " + e.getDescription(), e);
      }
      compiled = new SoftReference<>(pattern);
    }
    return pattern;
  }

  static String quoted(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
