package io.leeway.catalog.state;

import io.leeway.catalog.state.RosterHistory.Effect;
import io.leeway.catalog.state.TimeChange.RescheduleQueries;
import io.leeway.catalog.state.TimeChange.RescheduleRoster;
import io.leeway.catalog.state.TimeChange.SettleRoster;
import io.leeway.protocol.time.Timetable;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Carries out each {@link TimeChange}. */
record TimeChangeHandler(RosterHistory rosters, Fleet fleet, Queries queries) {
  Outcome apply(TimeChange command, long stampUs, Timetable timetable, Effect effect) {
    if (effect.version() < command.minVersion()) {
      // A snapshot of that version has no room for a proposal, so replicas would come to differ.
      return Outcome.failed(Outcome.Kind.CONFLICT, "some coordinator is too old for it");
    } else if (command instanceof SettleRoster settle) {
      rosters.settle(settle.revision(), settle.seenUs(), timetable);
    } else if (command instanceof RescheduleRoster roster) {
      reschedule(roster, timetable, effect);
    } else if (command instanceof RescheduleQueries dated) {
      queries.redate(dated.revision(), Math.max(stampUs, rosters.latestStartUs()));
    }
    return Outcome.done(effect.revision());
  }

  private void reschedule(RescheduleRoster command, Timetable timetable, Effect effect) {
    if (rosters.latestStartUs() != command.startUs() || command.startUs() <= effect.beatUs()) {
      return;
    }
    long errorUs = command.startUs() - effect.beatUs();
    List<MaintenanceWindow> moved =
        command.windows().stream()
            .map(fleet.maintenance().windows()::get)
            .filter(Objects::nonNull)
            .map(window -> window.endingAt(timetable.beatAfter(window.untilUs() - errorUs - 1)))
            .toList();
    rosters.reschedule(effect);
    Maintenance maintenance = fleet.maintenance();
    moved.forEach(window -> maintenance.expired().onStarted(window.name(), effect.beatUs()));
    Set<String> changed = new HashSet<>(maintenance.replace(window -> false, moved));
    changed.addAll(maintenance.putBackExpired(effect.beatUs(), rosters));
    fleet.renew(changed, effect);
  }
}
