package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.model.roster.StandIns;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the {@link StandIns} whose servers have stopped applying. Like a twin in one zone, such a
 * server is forgotten after two leases. They are counted one by one, so a pause of the relay is not
 * taken for them. They may be in different turns as the active relay, which are short in a zone
 * whose servers are all silent.
 *
 * <p>The stand-in of a twin in the same zone stays until its source is heard alone, and as the
 * roster describes it. A silent source may be either of the two.
 */
final class UnclaimedStandIns {
  private final String zone;
  private Set<String> unclaimed = Set.of();
  private long lookedAtUs;

  UnclaimedStandIns(String zone, long nowUs) {
    this.zone = zone;
    this.lookedAtUs = nowUs;
  }

  /** Returns those that are to be retired, once a lease. */
  List<String> poll(SourceTable sources, Assignment assignment, long nowUs) {
    if (!assignment.active()) {
      lookedAtUs = nowUs;
    }
    if (nowUs - lookedAtUs < assignment.timetable().leaseUs()) {
      return List.of();
    }
    Set<String> before = unclaimed;
    unclaimed = find(sources);
    lookedAtUs = nowUs;
    return unclaimed.stream().filter(before::contains).toList();
  }

  private Set<String> find(SourceTable sources) {
    Set<String> standIns = new TreeSet<>();
    sources.roster().stream()
        .map(SourceState::id)
        .filter(id -> StandIns.isStandIn(id) && StandIns.causeOf(id) != StandIns.Cause.NEW_LABELS)
        .forEach(standIns::add);
    for (SourceState source : sources.all()) {
      if (source.position() < 0 && source.heardAtUs() >= lookedAtUs) {
        StandIns.idsOf(source.id(), zone).forEach(standIns::remove);
      } else if (source.position() >= 0
          && !standIns.isEmpty()
          && !source.isUndisputedSince(lookedAtUs)) {
        StandIns.idsOfTwins(source.id(), zone).forEach(standIns::remove);
      }
    }
    return standIns;
  }
}
