package io.leeway.coordinator.allocation;

import io.leeway.link.evidence.Slack;
import io.leeway.protocol.keyed.Key;
import java.util.Map;

/** Decides when a term's keys get new weights, which every one of its subjects must be sent. */
final class KeyWeights {
  /** A key whose weight is too great uses up its budget first, which narrows all the others. */
  private static final double MOST_EXCESS = 1.5;

  private static final double MOST_LACK = 3;

  private KeyWeights() {}

  /** Returns the slacks that are held if they are near those that are wanted, and else those. */
  static Map<Key, Slack> choose(Map<Key, Slack> held, Map<Key, Slack> wanted) {
    if (held.size() != wanted.size()) {
      return wanted;
    }
    for (Map.Entry<Key, Slack> entry : wanted.entrySet()) {
      Slack old = held.get(entry.getKey());
      float weight = entry.getValue().weight();
      if (old == null || old.weight() > MOST_EXCESS * weight || weight > MOST_LACK * old.weight()) {
        return wanted;
      }
    }
    return held;
  }
}
