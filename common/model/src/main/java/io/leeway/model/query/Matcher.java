package io.leeway.model.query;

import com.google.re2j.PatternSyntaxException;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.expression.Texts;
import java.lang.ref.SoftReference;
import java.util.LinkedHashSet;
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

  /** What a test makes of a server that lacks its label, which the server's series may have. */
  enum IfAbsent {
    /** The label counts as empty. */
    EMPTY(""),
    /** The server passes, and its series are tested. */
    PASSES(""),
    /** The server passes if it has an input of series. Otherwise the label counts as empty. */
    PASSES_WITH_INPUTS(""),
    /** The label counts as empty, in the test that picks one group of a query's members. */
    EMPTY_IN_GROUP(" itself"),

    /** The same, in the test that picks the members of a {@linkplain Pick shared term}. */
    EMPTY_IN_SHARED(" shared"),

    ONLY_WITH_INPUTS(" with inputs"),
    ONLY_WITHOUT_INPUTS(" without inputs");

    private final String suffix;

    IfAbsent(String suffix) {
      this.suffix = suffix;
    }
  }

  /** The most that the patterns of one query may take to compile. */
  public static final long MAX_STEPS_TO_COMPILE = 100_000;

  private static final int INSTRUCTIONS_PER_STEP = 10;
  private static final int FEW_VALUES = 16;

  /** A regular expression that only lists values, as {@code ams|fra} does. */
  private static final Pattern PLAIN_LIST = Pattern.compile("[\\w|:/-]*");

  private final String label;
  private final Operator operator;
  private final String value;
  private final IfAbsent ifAbsent;

  /**
   * A compiled pattern can take hundreds of times the memory of its text. The catalog holds every
   * query, even those that are not served, so a pattern is compiled only when it is needed and the
   * collector may take it when it must.
   */
  private volatile @Nullable SoftReference<Patterns.Compiled> compiled;

  /** Found on demand. Threads that race find equal lists. */
  private volatile @Nullable List<String> fewValues;

  /** A regular expression is not checked until it is used. */
  public Matcher(String label, Operator operator, String value) {
    this(label, operator, value, IfAbsent.EMPTY);
  }

  private Matcher(String label, Operator operator, String value, IfAbsent ifAbsent) {
    this.ifAbsent = ifAbsent;
    this.label = label;
    this.operator = operator;
    this.value = value;
  }

  static Matcher ofGroup(String label, String value, IfAbsent ifAbsent) {
    return new Matcher(label, Operator.EQUALS, value, ifAbsent);
  }

  public String label() {
    return label;
  }

  Matcher ofLabel(String other) {
    return new Matcher(other, operator, value, ifAbsent);
  }

  Matcher with(IfAbsent other) {
    Matcher changed = new Matcher(label, operator, value, other);
    changed.compiled = compiled;
    return changed;
  }

  /** Returns the same test, for which a label that a server lacks is empty. */
  public Matcher asWritten() {
    return with(IfAbsent.EMPTY);
  }

  /** Returns whether a server without the label may pass, and have its series tested instead. */
  public boolean passesAbsent() {
    return ifAbsent == IfAbsent.PASSES || ifAbsent == IfAbsent.PASSES_WITH_INPUTS;
  }

  boolean isOfSharedTerm() {
    return ifAbsent == IfAbsent.EMPTY_IN_SHARED;
  }

  /** Returns whether a server without the label passes. */
  public boolean acceptsAbsent(boolean hasInputs) {
    return switch (ifAbsent) {
      case EMPTY, EMPTY_IN_GROUP, EMPTY_IN_SHARED -> test("");
      case PASSES -> true;
      case PASSES_WITH_INPUTS -> hasInputs || test("");
      case ONLY_WITH_INPUTS -> hasInputs;
      case ONLY_WITHOUT_INPUTS -> !hasInputs;
    };
  }

  /** The one value that passes an equality, although it may {@link #passesAbsent} too. */
  public @Nullable String onlyValue() {
    return operator == Operator.EQUALS ? value : null;
  }

  /**
   * Returns the values that pass an equality or a short plain list, as dashboards write one, and
   * otherwise nothing. Their servers can be looked up. One without the label may pass too.
   */
  public List<String> fewValues() {
    List<String> values = fewValues;
    if (values == null) {
      values =
          operator == Operator.EQUALS || operator == Operator.MATCHES ? namedValues() : List.of();
      boolean isShort = values.size() <= FEW_VALUES && !values.contains("");
      values =
          operator == Operator.EQUALS || isShort
              ? List.copyOf(new LinkedHashSet<>(values))
              : List.of();
      fewValues = values;
    }
    return values;
  }

  /**
   * The size of its regular expression's program, or 0 if it needs none. Throws {@link
   * IllegalArgumentException} if the expression is bad.
   */
  public int instructions() {
    return isRegular() ? compiled().instructions() : 0;
  }

  /** The same, as the releases before protocol version 11 counted it. */
  public int formerInstructions() {
    return isRegular() && instructions() == 0 ? Patterns.formerInstructions(value) : instructions();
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

  /** An empty value is taken to be that of a server without inputs. */
  public boolean accepts(String candidate) {
    return candidate.isEmpty() ? acceptsAbsent(false) : test(candidate);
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
        && ifAbsent == that.ifAbsent;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * label.hashCode() + operator.ordinal()) + value.hashCode();
  }

  @Override
  public String toString() {
    return Texts.name(label) + operator.symbol + quoted(value) + ifAbsent.suffix;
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

  /** Returns why no agent could try this test, or null if one could. */
  @Nullable String problemForAgents() {
    try {
      ServerExpressionCodec.encode(SeriesSelector.of("m", forAgents(label)));
      return null;
    } catch (IllegalArgumentException e) {
      return e.getMessage();
    }
  }

  /** Returns whether an agent's test is the one that {@link #forAgents} makes of this. */
  boolean isSameAs(LabelMatcher other) {
    return label.equals(other.label())
        && operator.symbol.equals(other.kind().symbol())
        && value.equals(other.value());
  }

  private boolean test(String candidate) {
    return matches(candidate) == (operator == Operator.EQUALS || operator == Operator.MATCHES);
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
