package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.require;

import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** A test of one label. A series that lacks the label has the empty string for it. */
public record LabelMatcher(String label, Kind kind, String value) {
  /** The order is part of the wire format. */
  public enum Kind {
    EQUAL("="),
    NOT_EQUAL("!="),
    MATCHES("=~"),
    NOT_MATCHES("!~");

    private final String symbol;

    Kind(String symbol) {
      this.symbol = symbol;
    }

    public String symbol() {
      return symbol;
    }
  }

  public LabelMatcher {
    Texts.checkName(label);
    require(!label.equals("__name__"), "write the metric's name before the braces");
    if ((kind == Kind.MATCHES || kind == Kind.NOT_MATCHES) && Regex.textsOf(value) == null) {
      Regex.compile(value);
    }
  }

  /** A test of the label's value, which tells a meter how many steps it takes. It has no state. */
  public interface Test {
    boolean passes(String text, IntConsumer meter);

    default Predicate<String> meteredBy(IntConsumer meter) {
      return text -> passes(text, meter);
    }
  }

  /** Returns its test, by which one of the {@link NumericLabels} matches in any spelling. */
  public Test compile() {
    Test test = kind == Kind.EQUAL || kind == Kind.NOT_EQUAL ? equalling() : matching();
    return kind == Kind.EQUAL || kind == Kind.MATCHES
        ? test
        : (text, meter) -> !test.passes(text, meter);
  }

  public Predicate<String> compile(IntConsumer meter) {
    return compile().meteredBy(meter);
  }

  /** Returns whether it is a regular expression that only lists values, and so is a mere lookup. */
  boolean isAList() {
    return (kind == Kind.MATCHES || kind == Kind.NOT_MATCHES) && Regex.textsOf(value) != null;
  }

  /** Returns whether an agent that compiles lists, as all did at first, can compile it. */
  boolean compiles() {
    try {
      if (isAList()) {
        Regex.compile(value);
      }
      return true;
    } catch (IllegalArgumentException tooCostly) {
      return false;
    }
  }

  public String text() {
    return Texts.name(label) + kind.symbol() + Texts.quoted(value);
  }

  private Test matching() {
    Set<String> listed = Regex.textsOf(value);
    Test fits =
        listed == null ? running(Regex.compile(value)) : (text, meter) -> listed.contains(text);
    return isNumeric()
        ? (text, meter) -> NumericLabels.spellingsOf(text).stream().anyMatch(fits.meteredBy(meter))
        : fits;
  }

  private static Test running(Regex pattern) {
    return (text, meter) -> pattern.groups(text, meter) != null;
  }

  private Test equalling() {
    if (!isNumeric()) {
      return (text, meter) -> value.equals(text);
    }
    String number = NumericLabels.normalize(value);
    return (text, meter) -> NumericLabels.normalize(text).equals(number);
  }

  private boolean isNumeric() {
    return NumericLabels.NAMES.contains(label);
  }
}
