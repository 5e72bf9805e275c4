package io.leeway.model.query;

import java.util.function.Supplier;

/** Text that is not a query. */
public final class QuerySyntaxException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final int column;
  private final String problem;

  QuerySyntaxException(int column, String problem) {
    super("column " + column + ": " + problem);
    this.column = column;
    this.problem = problem;
  }

  /** Gives this column to any other complaint about an argument. */
  static <T> T at(int column, Supplier<T> build) {
    try {
      return build.get();
    } catch (QuerySyntaxException e) {
      throw e;
    } catch (IllegalArgumentException e) {
      throw new QuerySyntaxException(column, String.valueOf(e.getMessage()));
    }
  }

  /** Where the problem starts, counting from 1. */
  public int column() {
    return column;
  }

  /** Returns the message without the column. */
  public String problem() {
    return problem;
  }
}
