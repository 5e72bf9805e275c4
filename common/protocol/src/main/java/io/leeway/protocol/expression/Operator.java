package io.leeway.protocol.expression;

/** What stands between two operands. The order is part of the wire format. */
public enum Operator {
  ADD("+", Kind.ARITHMETIC),
  SUBTRACT("-", Kind.ARITHMETIC),
  MULTIPLY("*", Kind.ARITHMETIC),
  DIVIDE("/", Kind.ARITHMETIC),
  MODULO("%", Kind.ARITHMETIC),
  POWER("^", Kind.ARITHMETIC),
  EQUAL("==", Kind.FILTER),
  NOT_EQUAL("!=", Kind.FILTER),
  LESS("<", Kind.FILTER),
  LESS_OR_EQUAL("<=", Kind.FILTER),
  GREATER(">", Kind.FILTER),
  GREATER_OR_EQUAL(">=", Kind.FILTER),
  BOOL_EQUAL("== bool", Kind.BOOL),
  BOOL_NOT_EQUAL("!= bool", Kind.BOOL),
  BOOL_LESS("< bool", Kind.BOOL),
  BOOL_LESS_OR_EQUAL("<= bool", Kind.BOOL),
  BOOL_GREATER("> bool", Kind.BOOL),
  BOOL_GREATER_OR_EQUAL(">= bool", Kind.BOOL),
  AND("and", Kind.SET),
  OR("or", Kind.SET),
  UNLESS("unless", Kind.SET);

  /** What an operator yields. */
  public enum Kind {
    /** A number for each pair. */
    ARITHMETIC,
    /** The series for which the comparison holds. */
    FILTER,
    /** 1 where the comparison holds and 0 where it does not. */
    BOOL,
    /** Series chosen by their labels alone. */
    SET
  }

  private final String symbol;
  private final Kind kind;

  Operator(String symbol, Kind kind) {
    this.symbol = symbol;
    this.kind = kind;
  }

  /** The operator that is written so, as in {@code "+"}, {@code "> bool"} or {@code "and"}. */
  public static Operator of(String symbol) {
    for (Operator operator : values()) {
      if (operator.symbol.equals(symbol)) {
        return operator;
      }
    }
    throw new IllegalArgumentException("there is no operator " + symbol);
  }

  public boolean isComparison() {
    return kind == Kind.FILTER || kind == Kind.BOOL;
  }

  /** Returns the comparison that says the same with its operands swapped. */
  public Operator mirrored() {
    return of(symbol.contains("<") ? symbol.replace('<', '>') : symbol.replace('>', '<'));
  }

  public String symbol() {
    return symbol;
  }

  public Kind kind() {
    return kind;
  }

  /** For an arithmetic operator. It gives the same bits on every host. */
  public double calculate(double left, double right) {
    return switch (this) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> left / right;
      case MODULO -> left % right;
      case POWER -> StrictMath.pow(left, right);
      default -> throw new IllegalArgumentException(this + " is not arithmetic");
    };
  }
}
