package io.leeway.agent.series.graph;

import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.time.Clock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression that is asked for, and the log of its results. It keeps what takes a walk of the
 * whole expression to find, since every order lists all the expressions again.
 */
public final class Demand {
  private final ServerExpression expression;
  private final int hash;
  private final List<String> metrics;
  private final ResultLog log;

  /** The number of the last request in which the evaluator found it. */
  long lastRequest;

  /** The number of the token that it is charged to. */
  volatile int token;

  /** Whether it was suspended when it last had its turn. */
  volatile boolean isSuspended;

  public Demand(ServerExpression expression, Clock clock) {
    this.expression = expression;
    this.hash = expression.hashCode();
    this.metrics = List.copyOf(expression.metrics());
    this.log = new ResultLog(expression, clock);
  }

  public void chargeTo(int owner) {
    token = owner;
  }

  ServerExpression expression() {
    return expression;
  }

  List<String> metrics() {
    return metrics;
  }

  public ResultLog log() {
    return log;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Demand that
            && hash == that.hash
            && expression.equals(that.expression));
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
