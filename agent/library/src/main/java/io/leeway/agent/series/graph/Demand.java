package io.leeway.agent.series.graph;

import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.time.Clock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression that is asked for, and the log of its results. */
public final class Demand {
  private final Plan plan;
  private final ResultLog log;

  /** The number of the last request in which the evaluator found it. */
  long lastRequest;

  /** The number of the token that it is charged to. */
  volatile int token;

  /** Whether it was suspended when it last had its turn. */
  volatile boolean isSuspended;

  public Demand(ServerExpression expression, Clock clock) {
    this.plan = Plan.of(expression);
    this.log = new ResultLog(expression, clock);
  }

  public void chargeTo(int owner) {
    token = owner;
  }

  ServerExpression expression() {
    return plan.expression();
  }

  Plan plan() {
    return plan;
  }

  List<String> metrics() {
    return plan.metrics();
  }

  public ResultLog log() {
    return log;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Demand that && plan == that.plan;
  }

  @Override
  public int hashCode() {
    return plan.hashCode();
  }
}
