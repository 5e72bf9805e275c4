package io.leeway.coordinator.keeper;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.Step.Group;
import io.leeway.coordinator.step.Step.Value;
import io.leeway.coordinator.step.Unreported;
import io.leeway.model.formula.Truth;
import io.leeway.protocol.number.Range;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the step of an answer to a query that is neither an alert nor a ranking. */
public final class StepMaker {
  /** These say only that the query has yet to begin, or that this coordinator could not answer. */
  private static final Set<Reason> OF_COORDINATOR =
      EnumSet.of(
          Reason.WARMING_UP,
          Reason.ZONE_SILENT,
          Reason.OVER_CAPACITY,
          Reason.TOO_SLOW,
          Reason.OVERLOADED,
          Reason.NO_CURRENT_ANSWER,
          Reason.INTERNAL_ERROR);

  private StepMaker() {}

  /** Returns null if the answer is unconfirmed, or the coordinator had nothing to go by. */
  public static @Nullable Step of(Answer answer) {
    Result whole = answer.result();
    boolean isUnavailable = whole.status() == Status.UNAVAILABLE;
    if (whole.reason() == Reason.CATALOG_UNCONFIRMED
        || (whole.reason() == Reason.ZONE_SILENT && whole.missing() >= whole.members())
        || (isUnavailable && OF_COORDINATOR.contains(whole.reason()))) {
      return null;
    }
    boolean knowsMembers = answer.unheardZones().isEmpty();
    if (answer.groups().isEmpty() && !isUnavailable) {
      Group only = new Group(Collections.emptySortedMap(), valueOf(whole, knowsMembers));
      return new Step(List.of(only), Value.ABSENT);
    }
    boolean listsAll =
        answer.unlisted().others().isEmpty()
            && (!answer.groups().isEmpty() || isEmpty(whole) || isNaN(whole));
    return new Step(
        answer.groups().stream()
            .map(group -> new Group(group.labels(), valueOf(group.result(), knowsMembers)))
            .toList(),
        listsAll
            ? absent(whole, knowsMembers, answer.groups().isEmpty() && isNaN(whole))
            : unknown(whole));
  }

  private static Value valueOf(Result result, boolean knowsMembers) {
    Range range = result.range();
    if (range == null) {
      return isEmpty(result) || isNaN(result)
          ? absent(result, knowsMembers, isNaN(result))
          : unknown(result);
    }
    // An answer gives the whole line for a group that may have no value.
    Range certain = knowsMembers && !mayHaveLateZone(result) ? range : Range.ALL;
    Range reported =
        result.reported() == null && result.coverage().isWhole() ? range : result.reported();
    return new Value(
        certain.equals(Range.ALL) ? Truth.UNKNOWN : Truth.TRUE,
        certain,
        reported == null ? Truth.UNKNOWN : Truth.TRUE,
        reported == null ? Range.ALL : reported,
        result.members(),
        result.missing(),
        result.coverage().tolerated(),
        /* isNaN= */ false,
        lastHeardOf(result),
        /* isDisputed= */ false,
        new Unreported(result.coverage().unreported(), Double.NaN));
  }

  private static Value absent(Result result, boolean knowsMembers, boolean isNaN) {
    boolean isCertain = knowsMembers && result.coverage().isWhole() && !mayHaveLateZone(result);
    return new Value(
        isCertain ? Truth.FALSE : Truth.UNKNOWN,
        Range.ALL,
        Truth.FALSE,
        Range.ALL,
        result.members(),
        result.missing(),
        result.coverage().tolerated(),
        isNaN,
        lastHeardOf(result),
        /* isDisputed= */ false,
        new Unreported(result.coverage().unreported(), Double.NaN));
  }

  /** As in a plain alert, no tolerance speaks for a member that is alive and cannot answer. */
  private static @Nullable Range lastHeardOf(Result result) {
    return result.coverage().missing().isAnyLasting() ? Range.ALL : result.lastHeard();
  }

  private static Value unknown(Result result) {
    return new Value(
        Truth.UNKNOWN,
        Range.ALL,
        Truth.UNKNOWN,
        Range.ALL,
        result.members(),
        result.missing(),
        /* tolerated= */ false,
        /* isNaN= */ hasTooManyGroups(result));
  }

  private static boolean hasTooManyGroups(Result result) {
    return result.status() == Status.UNAVAILABLE
        && (result.reason() == Reason.TOO_MANY_GROUPS
            || result.coverage().missing().living().stream()
                .anyMatch(MissingMembers.Part::overflow));
  }

  private static boolean isEmpty(Result result) {
    return result.reason() == Reason.NO_SERIES || result.reason() == Reason.NO_MEMBERS;
  }

  /** A query of steps gives this reason only to a value that is certainly no number. */
  private static boolean isNaN(Result result) {
    return result.reason() == Reason.DIVISION_BY_ZERO;
  }

  /** See {@link Answer#withLateZone}, whose interval leaves out that zone's new members. */
  private static boolean mayHaveLateZone(Result result) {
    return result.reason() == Reason.ZONE_SILENT && result.coverage().isComplete();
  }
}
