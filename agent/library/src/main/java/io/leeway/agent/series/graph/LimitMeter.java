package io.leeway.agent.series.graph;

/** Takes how much of a limit is used. */
public interface LimitMeter {
  void accept(long used, long limit);
}
