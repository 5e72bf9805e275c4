package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import java.util.List;
import java.util.Set;

/**
 * An answer counts every enrolled member once, and counts as missing each whose value it cannot
 * know.
 */
final class Membership implements Invariant {
  @Override
  public void check(Claim claim) {
    Answer answer = claim.answer();
    if (answer.range() == null) {
      return;
    }
    List<String> named = answer.missingSources();
    require(claim.matching().findAny().isPresent(), "it miscounts the members", claim);
    require(
        named.size() <= answer.missing() && answer.missing() <= answer.members(),
        "it miscounts the missing",
        claim);
    require(!claim.isBounded() || answer.missing() == 0, "it is bounded with some missing", claim);
    require(
        claim.matching().anyMatch(moment -> moment.unknown() <= answer.missing()),
        "it counts an unknown value as known",
        claim);
    require(
        Set.copyOf(named).size() == named.size()
            && claim.matching().anyMatch(moment -> moment.members().containsAll(named)),
        "it names a source twice, or one that is no member",
        claim);
  }
}
