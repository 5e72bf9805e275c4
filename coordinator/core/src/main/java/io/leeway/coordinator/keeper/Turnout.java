package io.leeway.coordinator.keeper;

import io.leeway.coordinator.step.Step;
import java.util.List;

/**
 * Says in one number how many members a step had, and lacked. A block keeps it when it is closed,
 * so that the other side of a share can be folded without it.
 */
final class Turnout {
  /** There is no step. */
  static final long NONE = 0;

  static final long GAP = -1;

  /** No group of the step is usable. */
  private static final long USELESS = -2;

  /** Its groups are not all alike, and {@link GroupTurnouts} has each. */
  static final long MIXED = -3;

  /** Two answers for a large fleet may differ by a few late reports. */
  static final int MEMBERS_PER_LATE_REPORT = 2_000;

  private Turnout() {}

  static long of(Step step) {
    if (StepCodec.isGap(step)) {
      return GAP;
    }
    List<Step.Group> groups = step.groups();
    Step.Value first = groups.isEmpty() ? step.unlisted() : groups.get(0).value();
    boolean isAnyUsable = first.isUsable();
    boolean areAlike = first.members() > 0;
    for (Step.Group group : groups) {
      Step.Value value = group.value();
      isAnyUsable |= value.isUsable();
      areAlike &= value.members() == first.members() && value.missing() == first.missing();
      areAlike &= value.isUsable();
    }
    if (!isAnyUsable) {
      return USELESS;
    }
    return areAlike ? (long) first.members() << Integer.SIZE | first.missing() : MIXED;
  }

  /** Returns whether a step is of no use in a share, because of its partner's step. */
  static boolean isSpoiltBy(long own, long partners) {
    if (own < 0 || partners < 0) {
      return partners == USELESS && own != USELESS;
    }
    long members = own >> Integer.SIZE;
    return members == partners >> Integer.SIZE
        && Math.abs(own - partners) > members / MEMBERS_PER_LATE_REPORT;
  }
}
