package io.leeway.coordinator.answer;

import io.leeway.model.formula.WindowGaps;
import io.leeway.model.query.Need;
import io.leeway.model.query.Query;
import io.leeway.model.query.Tolerance;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * How much of its membership a value has.
 *
 * @param tolerated whether no more are missing than the query tolerates; so true if none are
 * @param excluded how many selected sources are not members, because they are in maintenance or do
 *     not have the metric. For a formula it is the greatest of its terms'
 * @param partial how many new members count with partial windows. It too is the greatest of a
 *     formula's terms'
 * @param fillingUntilUs by when the missing members' windows will have filled, or 0 if that is not
 *     all that they lack
 * @param gaps those of the window over answers that lacks most, if it has any such windows
 * @param unreported in one group of a query of steps, how many of its terms' missing members have
 *     no last report. It is otherwise 0
 */
public record Coverage(
    int members,
    MissingMembers missing,
    boolean tolerated,
    int excluded,
    int partial,
    long fillingUntilUs,
    WindowGaps gaps,
    int unreported) {
  public static final Coverage NONE = new Coverage(0, MissingMembers.NONE, true, 0);

  public Coverage(int members, MissingMembers missing, boolean tolerated, int excluded) {
    this(members, missing, tolerated, excluded, 0, 0, WindowGaps.NONE, 0);
  }

  static Coverage of(int members, MissingMembers missing, Tolerance tolerance) {
    return new Coverage(members, missing, tolerance.allows(missing.count(), members), 0);
  }

  /** Of the groups of a query, to each of which the tolerance applies by itself. */
  static Coverage ofGroups(List<Coverage> groups) {
    if (groups.size() == 1) {
      return groups.get(0);
    }
    int members = 0;
    List<MissingMembers> missing = new ArrayList<>(groups.size());
    boolean tolerated = true;
    int excluded = 0;
    int partial = 0;
    WindowGaps gaps = WindowGaps.NONE;
    for (Coverage group : groups) {
      gaps = gaps.orWorse(group.gaps);
      members += group.members;
      missing.add(group.missing);
      tolerated &= group.tolerated;
      excluded += group.excluded;
      partial += group.partial;
    }
    return new Coverage(
        members, MissingMembers.ofDisjoint(missing), tolerated, excluded, partial, 0, gaps, 0);
  }

  /**
   * Of a formula that has so many members in its terms together. A share must hold for each term
   * too, or a large denominator could hide that most of a numerator is missing.
   */
  static Coverage ofTerms(List<Operand> terms, int inAny, Query query) {
    Tolerance tolerance = query.tolerance();
    if (terms.size() == 1) {
      return of(inAny, terms.get(0).missingMembers(), tolerance);
    }
    List<MissingMembers> ofEach = new ArrayList<>(terms.size());
    terms.forEach(term -> ofEach.add(term.missingMembers()));
    MissingMembers missing = MissingMembers.ofOverlapping(ofEach, inAny);
    boolean tolerated = tolerance.allows(missing.count(), inAny);
    int partial = 0;
    for (int index = 0; index < terms.size(); index++) {
      Operand term = terms.get(index);
      if (query.expression().uses().get(index).need() == Need.PARTIAL) {
        partial = Math.max(partial, term.countOfServers());
      }
      tolerated &= tolerance.allows(term.missingMembers().count(), term.members());
    }
    return new Coverage(
        inAny,
        missing,
        tolerated,
        0,
        Math.min(partial, inAny - missing.count()),
        0,
        WindowGaps.NONE,
        0);
  }

  /**
   * Marks some missing members of one zone as counted elsewhere. What is tolerated stays as it is.
   */
  Coverage notCounting(Zone zone, BitSet positions) {
    return new Coverage(
        members,
        missing.notCounting(zone, positions),
        tolerated,
        excluded,
        partial,
        0,
        gaps,
        unreported);
  }

  /** Adds to the missing members. What is tolerated stays as it is. */
  Coverage alsoMissing(MissingMembers more) {
    MissingMembers all = MissingMembers.ofDisjoint(List.of(missing.counted(), more));
    return new Coverage(
        Math.max(counted(), all.count()),
        all,
        tolerated,
        excluded,
        partial,
        fillingUntilUs,
        gaps,
        unreported);
  }

  Coverage notTolerated() {
    return new Coverage(
        members, missing, false, excluded, partial, fillingUntilUs, gaps, unreported);
  }

  Coverage fillingUntil(long untilUs) {
    return new Coverage(members, missing, tolerated, excluded, partial, untilUs, gaps, unreported);
  }

  Coverage with(WindowGaps other) {
    return new Coverage(
        members, missing, tolerated, excluded, partial, fillingUntilUs, other, unreported);
  }

  Coverage withUnreported(int count) {
    return new Coverage(
        members, missing, tolerated, excluded, partial, fillingUntilUs, gaps, count);
  }

  /** Returns how many members it has, but for the missing ones that are counted elsewhere. */
  int counted() {
    return members - missing.countedElsewhere();
  }

  public boolean isComplete() {
    return missing.count() == 0;
  }

  /** Returns whether it lacks neither members now, nor anything of a window's past. */
  public boolean isWhole() {
    return isComplete() && !gaps.leaveDoubt();
  }

  /** Returns why it is not whole. */
  Reason reason() {
    Reason ofGaps =
        switch (gaps.doubt()) {
          case NONE, INCOMPLETE -> Reason.WINDOW_INCOMPLETE;
          case FILLING -> Reason.WARMING_UP;
          case TOO_MANY_GROUPS -> Reason.TOO_MANY_GROUPS;
        };
    return isComplete() ? ofGaps : missing.reason();
  }
}
