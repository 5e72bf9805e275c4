package io.leeway.model.metric;

import java.math.BigDecimal;

/** A comparison with a constant, such as {@code > 5}. */
public record Threshold(Operator operator, double level) {
  /** Longer symbols come before their prefixes. */
  public enum Operator {
    AT_LEAST(">="),
    ABOVE(">"),
    AT_MOST("<="),
    BELOW("<");

    private final String symbol;

    Operator(String symbol) {
      this.symbol = symbol;
    }

    public String symbol() {
      return symbol;
    }
  }

  /** Whether it is the high values that pass. */
  public boolean isUpward() {
    return operator == Operator.ABOVE || operator == Operator.AT_LEAST;
  }

  public boolean passes(double value) {
    return switch (operator) {
      case AT_LEAST -> value >= level;
      case ABOVE -> value > level;
      case AT_MOST -> value <= level;
      case BELOW -> value < level;
    };
  }

  @Override
  public String toString() {
    return operator.symbol + " " + BigDecimal.valueOf(level).stripTrailingZeros().toPlainString();
  }
}
