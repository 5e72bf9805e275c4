package io.leeway.coordinator.window;

import io.leeway.coordinator.step.Folder;
import io.leeway.coordinator.step.Step;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Grouping;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A run of steps, summed up for each group.
 *
 * @param others stands for each group that no step of the run lists
 * @param hasCutStep whether some step had more groups than its answer could list
 * @param overflows whether the steps have too many groups among them, so that none is kept
 * @param isInDoubt whether {@linkplain Step#isInDoubt some step is}
 */
record Fold(
    Map<Labels, Group> groups,
    Group others,
    boolean hasCutStep,
    boolean overflows,
    boolean isInDoubt) {
  static final Fold EMPTY = new Fold(Map.of(), Group.EMPTY, false, false, false);
  private static final Fold OVERFLOWING = new Fold(Map.of(), Group.EMPTY, true, true, false);

  /**
   * One group over the run.
   *
   * @param reported is over the usable steps only
   * @param lastHeard is over those too, with the missing as they last reported
   * @param unusable how many steps lacked more members than is tolerated, or had no reported value
   * @param incomplete how many of the others leave the truth in doubt
   * @param undefined how many were 0 / 0
   * @param unheard how many usable steps are not in {@code lastHeard}, since nothing spoke for some
   *     of their missing
   * @param unseen how many steps at the end are unusable or unheard
   * @param isAnySeen whether any step is neither
   * @param members the sum over the usable steps
   * @param unreported the same sum of the missing that had no last report
   */
  record Group(
      Run certain,
      Run reported,
      Run lastHeard,
      int unusable,
      int incomplete,
      int undefined,
      int unheard,
      int unseen,
      boolean isAnySeen,
      long members,
      long unreported) {
    static final Group EMPTY =
        new Group(Run.EMPTY, Run.EMPTY, Run.EMPTY, 0, 0, 0, 0, 0, false, 0, 0);

    static Group of(Step.Value value, Tolerance tolerance) {
      Run certain = Run.of(value.exists(), value.certain());
      if (!value.isUsable() || !tolerance.allows(value.missing(), value.members())) {
        return new Group(certain, Run.EMPTY, Run.EMPTY, 1, 0, 0, 0, 1, false, 0, 0);
      }
      boolean isCertain =
          value.exists() == value.reportedExists() && value.certain().equals(value.reported());
      Run reported = isCertain ? certain : Run.of(value.reportedExists(), value.reported());
      Range heard = isCertain ? null : value.lastHeard();
      int unheard = heard != null && heard.isOpen() ? 1 : 0;
      Run lastHeard = reported;
      if (heard != null) {
        Truth exists = value.reportedExists() == Truth.TRUE ? Truth.TRUE : Truth.UNKNOWN;
        lastHeard = heard.isOpen() ? Run.EMPTY : Run.of(exists, heard);
      }
      return new Group(
          certain,
          reported,
          lastHeard,
          0,
          isCertain ? 0 : 1,
          value.isNaN() ? 1 : 0,
          unheard,
          unheard,
          unheard == 0,
          value.members(),
          value.unreported().count());
    }

    Group then(Group later) {
      Run both = certain.then(later.certain);
      boolean isCertain = unusable + incomplete + later.unusable + later.incomplete == 0;
      return new Group(
          both,
          isCertain ? both : reported.then(later.reported),
          isCertain ? both : lastHeard.then(later.lastHeard),
          unusable + later.unusable,
          incomplete + later.incomplete,
          undefined + later.undefined,
          unheard + later.unheard,
          later.unseen + (later.isAnySeen ? 0 : unseen),
          isAnySeen || later.isAnySeen,
          members + later.members,
          unreported + later.unreported);
    }

    /** See {@link Fold#beside}. */
    Group beside(@Nullable Group partner) {
      return partner == null || partner.members != members || partner.unreported <= unreported
          ? this
          : new Group(
              certain,
              reported,
              reported,
              unusable,
              incomplete,
              undefined,
              0,
              unseen,
              isAnySeen,
              members,
              unreported);
    }
  }

  /**
   * Returns it as one side of a share. If the other was put after some servers had died, only this
   * one has their last reports, and their requests would pass for errors. It then goes by none.
   */
  Fold beside(Fold partner) {
    Map<Labels, Group> even = new HashMap<>(groups);
    even.replaceAll((labels, group) -> group.beside(partner.groups.get(labels)));
    return new Fold(even, others, hasCutStep, overflows, isInDoubt);
  }

  /** Folds steps for the readers that have one tolerance. */
  record ForReaders(Tolerance tolerance) implements Folder<Fold> {
    @Override
    public Fold fold(List<Step> steps) {
      return combine(steps.stream().map(this::ofOne).toList());
    }

    @Override
    public Fold combine(List<Fold> runs) {
      Map<Labels, Group> groups = new HashMap<>();
      Group others = Group.EMPTY;
      for (Fold run : runs) {
        for (Labels labels : run.groups.keySet()) {
          groups.putIfAbsent(labels, others);
        }
        if (run.overflows || groups.size() > Grouping.MAX_GROUPS) {
          return OVERFLOWING;
        }
        groups.replaceAll((labels, past) -> past.then(run.groups.getOrDefault(labels, run.others)));
        others = others.then(run.others);
      }
      return new Fold(
          groups,
          others,
          runs.stream().anyMatch(Fold::hasCutStep),
          false,
          runs.stream().anyMatch(Fold::isInDoubt));
    }

    private Fold ofOne(Step step) {
      Map<Labels, Group> groups = new HashMap<>();
      step.groups()
          .forEach(it -> groups.put(Labels.of(it.labels()), Group.of(it.value(), tolerance)));
      return new Fold(
          groups, Group.of(step.unlisted(), tolerance), step.isCut(), false, step.isInDoubt());
    }
  }
}
