package io.leeway.agent.series.value;

import java.util.HashMap;
import java.util.Map;

/**
 * The steps that each token is sure of, whatever the others have taken. The tokens that have lately
 * spent any have equal parts of them, and all of a token's work counts against its part.
 */
final class AssuredSteps {
  private final long stepsPerUs;
  private final long mostSteps;
  private final Map<Integer, Long> spentByToken = new HashMap<>(0);

  AssuredSteps(long stepsPerUs, long mostSteps) {
    this.stepsPerUs = stepsPerUs;
    this.mostSteps = mostSteps;
  }

  void accrue(long elapsedUs) {
    if (elapsedUs > 0 && !spentByToken.isEmpty()) {
      long part = elapsedUs * stepsPerUs / spentByToken.size();
      spentByToken.replaceAll((token, spent) -> spent - part);
      spentByToken.values().removeIf(spent -> spent <= 0);
    }
  }

  void spend(int token, long steps) {
    if (steps > 0) {
      spentByToken.put(token, Math.min(mostSteps, spentByToken.getOrDefault(token, 0L) + steps));
    }
  }

  long leftTo(int token) {
    Long spent = spentByToken.get(token);
    return spent == null
        ? mostSteps / (spentByToken.size() + 1)
        : Math.max(0, mostSteps / spentByToken.size() - spent);
  }
}
