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

  /**
   * Returns the test of the label's value, which tells the meter how many steps it takes. One of
   * the {@link NumericLabels} matches in any spelling.
   */
  public Predicate<String> compile(IntConsumer meter) {
    return switch (kind) {
      case EQUAL -> equalling();
      case NOT_EQUAL -> equalling().negate();
      case MATCHES -> matching(meter);
      case NOT_MATCHES -> matching(meter).negate();
    };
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

  private Predicate<String> matching(IntConsumer meter) {
    Set<String> listed = Regex.textsOf(value);
    Predicate<String> fits =
        listed == null ? running(Regex.compile(value), meter) : listed::contains;
    return isNumeric() ? text -> NumericLabels.spellingsOf(text).stream().anyMatch(fits) : fits;
  }

  private static Predicate<String> running(Regex pattern, IntConsumer meter) {
    return text -> pattern.groups(text, meter) != null;
  }

  private Predicate<String> equalling() {
    if (!isNumeric()) {
      return value::equals;
    }
    String number = NumericLabels.normalize(value);
    return text -> NumericLabels.normalize(text).equals(number);
  }

  private boolean isNumeric() {
    return NumericLabels.NAMES.contains(label);
  }
}
