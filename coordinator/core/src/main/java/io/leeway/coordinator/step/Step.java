package io.leeway.coordinator.step;

import io.leeway.model.formula.Truth;
import io.leeway.protocol.number.Range;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a query at the last beat at or before a step's time.
 *
 * @param groups a query without groups has at most one, which has no labels
 * @param unlisted stands for each group that is not among those
 * @param isInDoubt whether a member may have had more series, in an input that had never been read
 */
public record Step(List<Group> groups, Value unlisted, boolean isInDoubt) {
  public Step(List<Group> groups, Value unlisted) {
    this(groups, unlisted, /* isInDoubt= */ false);
  }

  public Step with(List<Group> otherGroups) {
    return new Step(otherGroups, unlisted, isInDoubt);
  }

  public Step inDoubt() {
    return new Step(groups, unlisted, /* isInDoubt= */ true);
  }

  /** One of a step's values, with its labels. */
  public record Group(SortedMap<String, String> labels, Value value) {}

  /**
   * What is known of one group.
   *
   * @param exists whether it truly has a value
   * @param certain holds that value, if it has one
   * @param reportedExists whether it has a value over the members that reported
   * @param reported holds that value, if it has one
   * @param tolerated whether the step's own query tolerated the missing members. A reader may be
   *     stricter
   * @param isNaN whether it is known to be no number, as 0/0 is. If nothing is known of it, this
   *     says that the step {@linkplain #isCut is cut}
   * @param lastHeard its value with the missing as they last reported, if it then has one that
   *     differs. It is open if their reports had yet to come, or one is alive and cannot answer
   * @param isDisputed whether it is made of copies that contradict each other
   */
  public record Value(
      Truth exists,
      Range certain,
      Truth reportedExists,
      Range reported,
      int members,
      int missing,
      boolean tolerated,
      boolean isNaN,
      @Nullable Range lastHeard,
      boolean isDisputed,
      Unreported unreported) {
    /** Makes one to which the last reports of the missing make no difference. */
    public Value(
        Truth exists,
        Range certain,
        Truth reportedExists,
        Range reported,
        int members,
        int missing,
        boolean tolerated,
        boolean isNaN) {
      this(
          exists,
          certain,
          reportedExists,
          reported,
          members,
          missing,
          tolerated,
          isNaN,
          null,
          false,
          Unreported.NONE);
    }

    /**
     * Returns whether it has a value, or certainly none, over as many members as its query needs.
     */
    public boolean isUsable() {
      return tolerated
          && reportedExists != Truth.UNKNOWN
          && !(reportedExists == Truth.TRUE && reported.isOpen());
    }

    public Value with(@Nullable Range otherLastHeard, Unreported otherUnreported) {
      return new Value(
          exists,
          certain,
          reportedExists,
          reported,
          members,
          missing,
          tolerated,
          isNaN,
          otherLastHeard,
          isDisputed,
          otherUnreported);
    }

    public static final Value UNKNOWN =
        new Value(Truth.UNKNOWN, Range.ALL, Truth.UNKNOWN, Range.ALL, 0, 0, false, false);
    public static final Value ABSENT =
        new Value(Truth.FALSE, Range.ALL, Truth.FALSE, Range.ALL, 0, 0, true, false);

    private static final Comparator<Value> BEST_REPORTED_FIRST =
        Comparator.comparing((Value value) -> value.reportedExists == Truth.UNKNOWN)
            .thenComparing(value -> !value.tolerated)
            .thenComparingInt(Value::missing)
            .thenComparing(value -> !value.unreported.isCarried())
            .thenComparing(value -> value.lastHeard == null)
            .thenComparing(value -> value.lastHeard != null && value.lastHeard.isOpen())
            .thenComparingDouble(value -> value.reported.width());

    /**
     * Copies can contradict each other if a rule or the roster was changed at that beat, or a clock
     * was wrong. The result then allows for both, and a further copy cannot narrow it again.
     */
    Value merge(Value other) {
      double lo = Math.max(certain.lo(), other.certain.lo());
      double hi = Math.min(certain.hi(), other.certain.hi());
      if (isDisputed
          || other.isDisputed
          || lo > hi
          || (exists != Truth.UNKNOWN && exists == other.exists.not())) {
        return new Value(
            exists == other.exists ? exists : Truth.UNKNOWN,
            certain.hull(other.certain),
            reportedExists == other.reportedExists ? reportedExists : Truth.UNKNOWN,
            reported.hull(other.reported),
            Math.min(members, other.members),
            Math.max(missing, other.missing),
            tolerated && other.tolerated,
            /* isNaN= */ false,
            /* lastHeard= */ null,
            /* isDisputed= */ true,
            Unreported.NONE);
      }
      Value best = BEST_REPORTED_FIRST.compare(this, other) <= 0 ? this : other;
      return new Value(
          exists == Truth.UNKNOWN ? other.exists : exists,
          new Range(lo, hi),
          best.reportedExists,
          best.reported,
          best.members,
          best.missing,
          best.tolerated,
          best.isNaN,
          best.lastHeard,
          /* isDisputed= */ false,
          best.unreported);
    }
  }

  /** Returns whether it lists no group because there were too many. */
  public boolean isCut() {
    return groups.isEmpty() && unlisted.reportedExists == Truth.UNKNOWN && unlisted.isNaN;
  }

  /** Returns what is known from two copies of one step, which different answers may have given. */
  public Step merge(Step other) {
    if (equals(other)) {
      return this;
    }
    Map<SortedMap<String, String>, Value> others = new LinkedHashMap<>();
    other.groups.forEach(group -> others.put(group.labels, group.value));
    Map<SortedMap<String, String>, Value> merged = new LinkedHashMap<>();
    for (Group group : groups) {
      merged.put(
          group.labels, group.value.merge(others.getOrDefault(group.labels, other.unlisted)));
    }
    others.forEach((labels, value) -> merged.putIfAbsent(labels, value.merge(unlisted)));
    return new Step(
        merged.entrySet().stream().map(one -> new Group(one.getKey(), one.getValue())).toList(),
        unlisted.merge(other.unlisted),
        isInDoubt || other.isInDoubt);
  }
}
