package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.require;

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
    if (kind == Kind.MATCHES || kind == Kind.NOT_MATCHES) {
      Regex.compile(value);
    }
  }

  /** The test of the label's value. Any thread may use it. */
  public Predicate<String> compile() {
    Predicate<String> equal = value::equals;
    return switch (kind) {
      case EQUAL -> equal;
      case NOT_EQUAL -> equal.negate();
      case MATCHES -> Regex.compile(value)::matches;
      case NOT_MATCHES -> Predicate.not(Regex.compile(value)::matches);
    };
  }

  public String text() {
    return label + kind.symbol() + Texts.quoted(value);
  }
}
