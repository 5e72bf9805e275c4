package io.leeway.coordinator.estimate;

import io.leeway.coordinator.frame.PeerMoves.Part;
import io.leeway.coordinator.terms.TermRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Peers' parts of terms that are in no plan yet, as just after a subscription. A max's part is sent
 * only when it changes, and without it the estimate would be too low.
 */
final class EarlyParts {
  private record Received(Part part, long atUs) {}

  private final TermRegistry registry;
  private final Map<Long, Map<String, Received>> byTerm = new HashMap<>();

  EarlyParts(TermRegistry registry) {
    this.registry = registry;
  }

  void keep(String sender, Part part, long nowUs) {
    if (registry.withKey(part.term()) != null) {
      byTerm
          .computeIfAbsent(part.term(), absent -> new HashMap<>())
          .put(sender, new Received(part, nowUs));
    }
  }

  /** Hands them to the terms that have now been planned. */
  void onPlanned(List<TermEstimate> terms) {
    byTerm.keySet().removeIf(key -> registry.withKey(key) == null);
    for (TermEstimate term : terms) {
      Map<String, Received> early = byTerm.remove(term.term().key());
      if (early != null) {
        early.forEach((sender, received) -> term.put(sender, received.part(), received.atUs()));
      }
    }
  }
}
