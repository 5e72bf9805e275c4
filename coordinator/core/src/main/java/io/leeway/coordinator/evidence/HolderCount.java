package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.profile.Holding;
import io.leeway.model.profile.Holdings;
import io.leeway.model.profile.ProfileView;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** Counts the holders of one term: the ready members whose profiles may pass its selectors. */
record HolderCount(SoughtSeries sought, MemberSet members, Known known, boolean isShared) {
  /** What one batch has found, so that the queries of a shared term count its holders once. */
  static final class Known {
    private final Holdings holdings;
    private final Map<Among, Missing> missing = new HashMap<>();
    private final Map<Among, Counted> holders = new HashMap<>();

    Known(ProfileView profiles) {
      this.holdings = new Holdings(profiles);
    }
  }

  /** Some series, and an object that stands for the servers among which they are sought. */
  private record Among(Holdings.Kind kind, Object servers) {}

  private record Counted(int holders, boolean areAll) {}

  /**
   * The missing members that may have the term's series.
   *
   * @param profiled how many are holders by their profiles
   * @param filling how many have no profile here yet, but are filling windows of those series
   * @param all how many are holders or have no profile. The last reports of the latter may show
   *     that they are holders
   * @param warmingUp how many of all those are warming up
   */
  record Missing(int profiled, int filling, int all, int warmingUp) {
    int holders() {
      return profiled + filling;
    }
  }

  GroupHolders byGroup() {
    return new GroupHolders(sought, members, known.holdings);
  }

  Missing missingFrom(TermResult term) {
    Missing found = isShared ? known.missing.get(among(term.missingMembers())) : null;
    if (found == null) {
      found = countMissing(term);
      if (isShared) {
        known.missing.put(among(term.missingMembers()), found);
      }
    }
    return found;
  }

  private Missing countMissing(TermResult term) {
    int profiled = 0;
    int all = 0;
    int warmingUp = 0;
    for (MissingMembers.Part part : term.missingMembers().parts()) {
      Zone zone = part.zone();
      if (!zone.isOfUnenrolled() && zone == members.roster().zone(zone.number())) {
        Holding holding = holdingIn(zone);
        int holders = countIn(part.sources(), holding.holders());
        int possible = holders + countIn(part.sources(), holding.unprofiled());
        profiled += holders;
        all += possible;
        warmingUp += part.reason() == Reason.WARMING_UP ? possible : 0;
      }
    }
    return new Missing(profiled, all == profiled ? 0 : countFilling(term), all, warmingUp);
  }

  /**
   * Returns whether the number of profiled holders is enough for some purpose. It stops at the
   * first zone that makes it so, which for a common metric is one of the first few.
   */
  boolean isEnough(IntPredicate isEnough) {
    Counted found = isShared ? known.holders.get(among(members.edition())) : null;
    if (found == null || !(found.areAll() || isEnough.test(found.holders()))) {
      found = countUntil(isEnough);
      if (isShared) {
        known.holders.put(among(members.edition()), found);
      }
    }
    return isEnough.test(found.holders());
  }

  private Among among(Object servers) {
    return new Among(known.holdings.kindOf(sought), servers);
  }

  private Counted countUntil(IntPredicate isEnough) {
    int holders = 0;
    for (MemberSet.Slice slice : members.slices()) {
      Zone zone = slice.zone();
      if (!zone.isOfUnenrolled()) {
        holders += countIn(slice.positions(), holdingIn(zone).holders());
        if (isEnough.test(holders)) {
          return new Counted(holders, /* areAll= */ false);
        }
      }
    }
    return new Counted(holders, /* areAll= */ true);
  }

  /** A new server's profile can take half a minute to reach the coordinators of other zones. */
  private int countFilling(TermResult term) {
    int filling = 0;
    for (Absence absence : term.summary().absences()) {
      Zone zone = absence.areFilling() ? members.roster().zone(absence.zone()) : null;
      filling += zone == null ? 0 : countIn(absence.sources(), holdingIn(zone).unprofiled());
    }
    return filling;
  }

  private Holding holdingIn(Zone zone) {
    return known.holdings.of(sought, zone);
  }

  static int countIn(Positions positions, BitSet chosen) {
    int count = 0;
    for (int index = 0; !chosen.isEmpty() && index < positions.size(); index++) {
      count += chosen.get(positions.get(index)) ? 1 : 0;
    }
    return count;
  }
}
