package io.leeway.model.query;

/** Text that is not a query. */
public final class QuerySyntaxException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final int column;

  QuerySyntaxException(int column, String problem) {
    super("column " + column + ": " + problem);
    this.column = column;
  }

  /** Where the problem starts, counting from 1. */
  public int column() {
    return column;
  }
}
