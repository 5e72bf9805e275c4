package io.leeway.agent.series.graph;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts the steps that each token's expressions have lately spent on evaluations that were cut
 * off. New expressions take their turns in that order, so a token's costly ones delay only its own.
 */
final class WastedWork {
  private static final long HALF_LIFE_US = 30_000_000;

  private final Map<Integer, Long> stepsByToken = new HashMap<>(0);
  private long halvedAtUs;

  WastedWork(long nowUs) {
    this.halvedAtUs = nowUs;
  }

  void add(int token, long steps) {
    stepsByToken.merge(token, steps, Long::sum);
  }

  long stepsOf(int token) {
    return stepsByToken.getOrDefault(token, 0L);
  }

  void advance(long nowUs) {
    long halvings = Math.min(Long.SIZE - 1, (nowUs - halvedAtUs) / HALF_LIFE_US);
    if (halvings > 0) {
      stepsByToken.replaceAll((token, steps) -> steps >> halvings);
      stepsByToken.values().removeIf(steps -> steps == 0);
      halvedAtUs = nowUs;
    }
  }
}
