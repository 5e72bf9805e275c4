package io.leeway.simulation.trial;

import io.leeway.catalog.state.ZonePlacement;
import io.leeway.model.roster.Zone;
import io.leeway.simulation.invariant.Violation;
import java.util.HashMap;
import java.util.Map;

/** Once the cluster has recovered, its zones stop changing their owners and successors. */
final class OwnershipSettles {
  /** A planned move takes two beats, so a longer pause is not one between two moves. */
  private static final int QUIET_BEATS = 4;

  /** For every zone of a trial to be measured and moved, one at a beat. */
  private static final int BEATS_TO_SETTLE = 15;

  private final TrialContext context;
  private final Map<String, String> placed = new HashMap<>();
  private long changedAtUs;
  private String lastChange = "";

  OwnershipSettles(TrialContext context) {
    this.context = context;
    context.truth().catalogHistory().follow(command -> noteChanges());
  }

  /** Runs the world until nothing has changed for some beats. */
  void await() {
    long beatUs = context.timetable().beatUs();
    long deadlineUs = context.nowUs() + BEATS_TO_SETTLE * beatUs;
    while (context.nowUs() < changedAtUs + QUIET_BEATS * beatUs) {
      if (changedAtUs > deadlineUs) {
        throw new Violation(this, "long after the recovery, " + lastChange);
      }
      context.timeline().runUntil(changedAtUs + QUIET_BEATS * beatUs);
    }
  }

  private void noteChanges() {
    for (Zone zone : context.catalog().rosters().latest().zones()) {
      ZonePlacement placement = context.catalog().placement().of(zone);
      String now = placement.owner() + " with successor " + placement.successor();
      String before = placed.put(zone.name(), now);
      if (!now.equals(before)) {
        changedAtUs = context.nowUs();
        lastChange = "zone %s went from %s to %s".formatted(zone.name(), before, now);
      }
    }
  }
}
