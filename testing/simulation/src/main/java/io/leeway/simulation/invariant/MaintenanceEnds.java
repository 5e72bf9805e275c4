package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.roster.Roster;
import io.leeway.simulation.truth.Truth;
import java.util.List;

/** No answer that promises anything leaves out a source after the end of its maintenance. */
final class MaintenanceEnds implements Invariant {
  private final Truth truth;

  MaintenanceEnds(Truth truth) {
    this.truth = truth;
  }

  @Override
  public void check(Claim claim) {
    Answer answer = claim.answer();
    if (answer.range() == null || answer.reason() == Reason.CATALOG_UNCONFIRMED) {
      return;
    }
    List<Roster> punctual =
        claim.rostersAt(truth, answer.timestampUs()).stream()
            .filter(roster -> allStillOut(roster, answer.timestampUs()))
            .toList();
    require(
        truth.moments(claim.query(), answer.timestampUs(), punctual).stream()
            .anyMatch(moment -> moment.hasMembers(answer.members())),
        "it goes by a roster that keeps a source out for too long",
        claim);
  }

  private static boolean allStillOut(Roster roster, long instantUs) {
    return roster.zones().stream()
        .flatMap(zone -> zone.maintenance().values().stream())
        .allMatch(untilUs -> untilUs > instantUs);
  }
}
