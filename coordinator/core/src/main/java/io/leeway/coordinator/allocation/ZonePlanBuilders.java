package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.zone.OwnedZone;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The zones that a plan is for: those whose sessions are of its roster. */
final class ZonePlanBuilders {
  private final Roster roster;
  private final Progress progress;
  private final @Nullable ZonePlanBuilder[] byNumber;
  private final BitSet numbers = new BitSet();
  private final List<ZonePlanBuilder> all = new ArrayList<>();

  ZonePlanBuilders(Roster roster, Collection<OwnedZone> ownedZones, Progress progress) {
    this.roster = roster;
    this.progress = progress;
    this.byNumber = new ZonePlanBuilder[roster.zones().size()];
    for (OwnedZone ownedZone : ownedZones) {
      RelaySession relaySession = ownedZone.relaySession();
      if (relaySession != null && relaySession.matches(roster)) {
        ZonePlanBuilder zone = new ZonePlanBuilder(ownedZone, relaySession);
        byNumber[relaySession.zone().number()] = zone;
        numbers.set(relaySession.zone().number());
        all.add(zone);
        progress.onStep();
      }
    }
  }

  Roster roster() {
    return roster;
  }

  List<ZonePlanBuilder> all() {
    return all;
  }

  /** The term's members in these zones. */
  List<Slice> slicesOf(LiveTerm term) {
    progress.onStep();
    return term.resolveMembers(roster).slicesIn(numbers);
  }

  /** The slice must be one of theirs. */
  ZonePlanBuilder of(Slice slice) {
    return requireNonNull(byNumber[slice.zone().number()]);
  }
}
