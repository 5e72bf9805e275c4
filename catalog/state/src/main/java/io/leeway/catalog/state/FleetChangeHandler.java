package io.leeway.catalog.state;

import io.leeway.catalog.state.FleetChange.ConfirmRetirements;
import io.leeway.catalog.state.FleetChange.EndMaintenance;
import io.leeway.catalog.state.FleetChange.Expect;
import io.leeway.catalog.state.FleetChange.ExpireMaintenance;
import io.leeway.catalog.state.FleetChange.ExtendMaintenance;
import io.leeway.catalog.state.FleetChange.MarkOutliers;
import io.leeway.catalog.state.FleetChange.RestoreMaintenance;
import io.leeway.catalog.state.FleetChange.RestoreOutliers;
import io.leeway.catalog.state.FleetChange.RestoreRetired;
import io.leeway.catalog.state.FleetChange.RestoreSources;
import io.leeway.catalog.state.FleetChange.RetireSilent;
import io.leeway.catalog.state.FleetChange.StartMaintenance;
import io.leeway.catalog.state.FleetChange.StopExpecting;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.RosterHistory.Effect;
import io.leeway.model.query.Selector;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks each {@link FleetChange}, and carries it out on the {@link Fleet}. */
final class FleetChangeHandler {
  private final Fleet fleet;
  private final Maintenance maintenance;
  private final RosterHistory rosters;
  private final RosterScanner scanner;

  FleetChangeHandler(Fleet fleet, RosterHistory rosters, RosterScanner scanner) {
    this.fleet = fleet;
    this.maintenance = fleet.maintenance();
    this.rosters = rosters;
    this.scanner = scanner;
  }

  Outcome apply(FleetChange command, Timetable timetable, Effect effect) {
    if (command instanceof StartMaintenance start) {
      return start(start, timetable, effect);
    } else if (command instanceof ExtendMaintenance extend) {
      return extend(extend, timetable, effect);
    } else if (command instanceof EndMaintenance end) {
      return end(end, effect);
    } else if (command instanceof ExpireMaintenance expire) {
      return expire(expire.byUs(), effect);
    } else if (command instanceof RestoreMaintenance restore) {
      return restore(restore.part(), effect);
    } else if (command instanceof RetireSilent retire) {
      return fleet.retireSilent(retire.runs(), retire.silentAtUs(), effect);
    } else if (command instanceof Expect expect) {
      return fleet.expect(expect.sources(), effect);
    } else if (command instanceof FleetChange.RestoreZone restore) {
      return fleet.restoreZone(restore.zone(), restore.sources(), effect);
    } else if (command instanceof RestoreSources restore) {
      return fleet.restoreSources(restore.zone(), restore.sources(), effect);
    } else if (command instanceof RestoreRetired restore) {
      return fleet.restoreRetired(restore.sources(), effect);
    } else if (command instanceof StopExpecting stop) {
      return fleet.stopExpecting(stop.sources(), effect);
    } else if (command instanceof FleetChange.RecordRuns runs) {
      return fleet.recordRuns(runs.zone(), runs.claims(), effect);
    } else if (command instanceof FleetChange.Unlist unlist) {
      fleet.unlist(unlist.sources());
    } else if (command instanceof FleetChange.PinZone pin) {
      fleet.runs().pin(pin.zone(), pin.pins());
    } else if (command instanceof MarkOutliers marks) {
      fleet.outliers().apply(marks.changes(), rosters);
    } else if (command instanceof RestoreOutliers restore) {
      fleet.outliers().restore(restore.marks(), rosters);
    } else if (command instanceof FleetChange.RestoreRetirements saved) {
      saved.sources().stream()
          .filter(source -> rosters.member(source) == null)
          .forEach(source -> fleet.retirements().add(source, saved.zone()));
    } else if (command instanceof ConfirmRetirements) {
      fleet.retirements().confirmAll();
    }
    return Outcome.done(effect.revision());
  }

  private Outcome start(StartMaintenance start, Timetable timetable, Effect effect) {
    if (!maintenance.mayChange(start.name(), start.owner())) {
      return belongsToAnother(start.name());
    }
    String problem = problemWith(start);
    if (problem != null) {
      return Outcome.failed(Kind.INVALID, problem);
    }
    long untilUs = endOf(start.durationUs(), timetable, effect);
    MaintenanceWindow window =
        new MaintenanceWindow(start.name(), sourcesOf(start), untilUs, start.owner());
    if (window.sources().isEmpty()) {
      return Outcome.failed(Kind.INVALID, "no source is named or selected");
    }
    problem = maintenance.problemWith(window, rosters);
    return problem == null ? put(window, effect) : Outcome.failed(Kind.CONFLICT, problem);
  }

  private Outcome extend(ExtendMaintenance extend, Timetable timetable, Effect effect) {
    MaintenanceWindow old = maintenance.windows().get(extend.name());
    if (old == null) {
      return Outcome.failed(
          Kind.NOT_FOUND,
          "no maintenance window is named %.100s; it may have ended".formatted(extend.name()));
    } else if (!maintenance.mayChange(extend.name(), extend.owner())) {
      return belongsToAnother(extend.name());
    }
    String problem = Maintenance.problemWithDuration(extend.durationUs(), extend.owner());
    if (problem != null) {
      return Outcome.failed(Kind.INVALID, problem);
    }
    long untilUs = Math.max(old.untilUs(), endOf(extend.durationUs(), timetable, effect));
    MaintenanceWindow window =
        new MaintenanceWindow(old.name(), old.sources(), untilUs, old.owner());
    problem = extend.owner().isEmpty() ? null : maintenance.problemWith(window, rosters);
    return problem == null ? put(window, effect) : Outcome.failed(Kind.CONFLICT, problem);
  }

  private long endOf(long durationUs, Timetable timetable, Effect effect) {
    return timetable.beatAfter(startUs(effect) + durationUs - 1);
  }

  private @Nullable String problemWith(StartMaintenance start) {
    for (String source : start.sources()) {
      if (rosters.zoneOf(source) == null) {
        return "no source is named %.100s; list them to see the ids".formatted(source);
      }
    }
    Selector selector = start.selector();
    if (selector != null
        && scanner.matchingCost(selector, rosters.latest()) > Catalog.MAX_MATCHING_COST) {
      return "the regular expressions cost too much; shorten them, or name the sources";
    }
    return Maintenance.problemWithDuration(start.durationUs(), start.owner());
  }

  private List<String> sourcesOf(StartMaintenance start) {
    List<String> sources = new ArrayList<>(start.sources());
    Selector selector = start.selector();
    if (selector != null) {
      for (MemberSet.Slice slice : scanner.findMembers(selector, rosters.latest()).slices()) {
        for (int i = 0; i < slice.positions().size(); i++) {
          sources.add(slice.zone().member(slice.positions().get(i)).id());
        }
      }
    }
    return sources;
  }

  private Outcome end(EndMaintenance end, Effect effect) {
    if (!maintenance.mayChange(end.name(), end.owner())) {
      return belongsToAnother(end.name());
    }
    maintenance.expired().onEnded(end.name(), end.owner());
    return fleet.renew(maintenance.replace(List.of(end.name()), List.of()), effect);
  }

  /**
   * The sources count again from the stated end, even if that has passed. This contradicts no
   * answer, since none may rely on a roster that has expired.
   */
  private Outcome expire(long byUs, Effect effect) {
    List<MaintenanceWindow> due =
        maintenance.windows().values().stream().filter(window -> window.untilUs() <= byUs).toList();
    maintenance.expired().onExpired(due, rosters.sources());
    long endUs = due.stream().mapToLong(MaintenanceWindow::untilUs).max().orElse(effect.beatUs());
    List<String> names = due.stream().map(MaintenanceWindow::name).toList();
    return fleet.renew(maintenance.replace(names, List.of()), effect.from(endUs));
  }

  private Outcome restore(MaintenanceWindow part, Effect effect) {
    if (part.untilUs() <= startUs(effect)) {
      return Outcome.done(effect.revision());
    }
    List<String> sources = new ArrayList<>(part.sources());
    sources.addAll(maintenance.windows().getOrDefault(part.name(), part).sources());
    return put(part.withSources(sources), effect);
  }

  private Outcome put(MaintenanceWindow window, Effect effect) {
    maintenance.noteZones(window, rosters);
    maintenance.expired().onStarted(window.name(), startUs(effect));
    return fleet.renew(maintenance.replace(List.of(), List.of(window)), effect);
  }

  /** The beat from which a change will count: never before that of an earlier change. */
  private long startUs(Effect effect) {
    return Math.max(effect.beatUs(), rosters.latestStartUs());
  }

  private static Outcome belongsToAnother(String name) {
    return Outcome.failed(
        Kind.CONFLICT, "the maintenance window " + name + " was started by another token");
  }
}
