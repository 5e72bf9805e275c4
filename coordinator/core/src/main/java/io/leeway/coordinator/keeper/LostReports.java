package io.leeway.coordinator.keeper;

import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.Step.Group;
import io.leeway.coordinator.step.Step.Value;
import io.leeway.coordinator.step.Unreported;
import io.leeway.model.formula.Truth;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * Makes a new step allow for last reports that the step before it still had. They are lost when a
 * relay and its coordinator restart together, and a dead server's page must not end for that.
 */
final class LostReports {
  private LostReports() {}

  /** Returns whether the step before one can make a difference to it. */
  static boolean mayConcern(Step step) {
    return mayConcern(step.unlisted())
        || step.groups().stream().anyMatch(group -> mayConcern(group.value()));
  }

  private static boolean mayConcern(Value value) {
    return value.unreported().count() > 0 || !showsLastReports(value);
  }

  /**
   * Returns a step with the effects of the reports that have been lost.
   *
   * @param isExtreme whether its query takes a max or a min, to which a server adds nothing
   */
  static Step carriedInto(Step step, Step before, boolean isExtreme) {
    if (step.isCut()) {
      return step;
    }
    Map<SortedMap<String, String>, Value> earlier = new LinkedHashMap<>();
    before.groups().forEach(group -> earlier.put(group.labels(), group.value()));
    List<Group> groups = new ArrayList<>();
    for (Group group : step.groups()) {
      Value last = earlier.remove(group.labels());
      groups.add(
          last == null
              ? group
              : new Group(group.labels(), carriedInto(group.value(), last, isExtreme)));
    }
    earlier.forEach(
        (labels, last) -> {
          Value value = carriedInto(step.unlisted(), last, isExtreme);
          if (value.unreported().isCarried()) {
            groups.add(new Group(labels, value));
          }
        });
    return step.with(groups);
  }

  private static Value carriedInto(Value value, Value last, boolean isExtreme) {
    Unreported carried = new Unreported(last.unreported().count(), effectIn(last, isExtreme));
    if (!carried.isCarried()) {
      return value;
    } else if (!showsLastReports(value)) {
      return value.with(value.lastHeard(), carried);
    } else if (value.unreported().count() <= carried.count()) {
      return value;
    }
    // The reports that are still known were in the earlier effect too, so the two are not added.
    double own = effectIn(value, isExtreme);
    Range reported = reportedIn(value);
    double base = isExtreme && value.reportedExists() == Truth.TRUE ? middleOf(reported) : 0;
    if (Math.abs(own - base) >= Math.abs(carried.effect() - base)) {
      return value.with(value.lastHeard(), new Unreported(carried.count(), own));
    }
    Range effect = Range.exactly(carried.effect());
    Range ofExtreme = value.reportedExists() == Truth.TRUE ? effect.hull(reported) : effect;
    return value.with(isExtreme ? ofExtreme : reported.plus(effect), carried);
  }

  private static double effectIn(Value value, boolean isExtreme) {
    Range heard = value.lastHeard();
    if (value.unreported().isCarried() || heard == null || !showsLastReports(value)) {
      return value.unreported().effect();
    }
    return middleOf(heard) - (isExtreme ? 0 : middleOf(reportedIn(value)));
  }

  private static boolean showsLastReports(Value value) {
    return value.isUsable() && (value.lastHeard() == null || !value.lastHeard().isOpen());
  }

  private static Range reportedIn(Value value) {
    return value.reportedExists() == Truth.TRUE ? value.reported() : Range.exactly(0);
  }

  private static double middleOf(Range range) {
    return range.lo() / 2 + range.hi() / 2;
  }
}
