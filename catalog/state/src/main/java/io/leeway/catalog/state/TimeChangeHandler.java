package io.leeway.catalog.state;

import io.leeway.catalog.state.RosterHistory.Effect;
import io.leeway.catalog.state.TimeChange.RescheduleQueries;
import io.leeway.catalog.state.TimeChange.RescheduleRoster;
import io.leeway.catalog.state.TimeChange.SettleRoster;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Carries out each {@link TimeChange}. */
record TimeChangeHandler(RosterHistory rosters, Fleet fleet, Queries queries) {
  Outcome apply(TimeChange command, long stampUs, Timetable timetable, Effect effect) {
    if (command instanceof SettleRoster settle) {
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
    Maintenance maintenance = fleet.maintenance();
    Set<String> named = new HashSet<>(command.windows());
    List<MaintenanceWindow> moved = new ArrayList<>();
    for (MaintenanceWindow window : maintenance.windows().values()) {
      // One that is not named may still have been counted from an earlier start of the wrong clock.
      long errorUs =
          named.contains(window.name())
              ? command.startUs() - effect.beatUs()
              : maintenance.expired().startsAfterUs(window.name(), effect.beatUs());
      if (errorUs > 0) {
        moved.add(window.endingAt(timetable.beatAfter(window.untilUs() - errorUs - 1)));
      }
    }
    rosters.reschedule(effect);
    moved.forEach(window -> maintenance.expired().onStarted(window.name(), effect.beatUs()));
    Set<String> changed = new HashSet<>(maintenance.replace(List.of(), moved));
    changed.addAll(maintenance.putBackExpired(effect.beatUs(), rosters));
    fleet.renew(changed, effect);
  }
}
