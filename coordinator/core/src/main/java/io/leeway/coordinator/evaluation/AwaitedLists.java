package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.evidence.PartialMerger;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.TimeFix;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The queries that wait for some zone's list of undescribed runs at one instant. A query waits for
 * every zone whose pins allow it a member, unless the zone has no relay or its list is overdue. Its
 * answer then says which lists it {@linkplain UnheardZones lacks}.
 */
final class AwaitedLists {
  private final PartialMerger merger;
  private final BitSet unserved = new BitSet();
  private final BitSet dark = new BitSet();

  /** A zone whose list of the last beat is overdue is not awaited anew between beats. */
  private PartialMerger ofBeat;

  private @Nullable UnheardZones lacking;

  /** By the number of each query that waits, the zones that it was last found to wait for. */
  private final Int2ObjectMap<BitSet> waiting = new Int2ObjectOpenHashMap<>();

  private Roster roster = Roster.EMPTY;
  private final BitSet enrolledZones = new BitSet();

  /** The zones whose lists may still come, or null if they must be found again. */
  private @Nullable BitSet unheard;

  private boolean hasNews;
  private boolean isOverdue;
  private boolean isBeatOverdue;

  AwaitedLists(PartialMerger merger) {
    this.merger = merger;
    this.ofBeat = merger;
  }

  void follow(AwaitedLists beat) {
    ofBeat = beat.merger;
  }

  /** Returns the zones without whose lists an answer would now be given. */
  UnheardZones lackingIn(Roster present) {
    moveTo(present);
    if (lacking == null) {
      BitSet zones = (BitSet) enrolledZones.clone();
      zones.andNot(merger.coveredZones());
      lacking = new UnheardZones(present, zones, unserved);
    }
    return lacking;
  }

  /** Returns whether a query must wait, in which case it is released when the wait is over. */
  boolean holds(LiveQuery query, Roster roster, Catalog catalog) {
    if (isOverdue || unheardIn(roster).isEmpty()) {
      return false;
    }
    BitSet awaited = (BitSet) unheardIn(roster).clone();
    awaited.andNot(query.pinnedOut().in(catalog));
    if (!awaited.isEmpty()) {
      waiting.put(query.number(), awaited);
    }
    return !awaited.isEmpty();
  }

  /** Notes that the partials or the roster have changed. */
  void onNews() {
    unheard = null;
    lacking = null;
    hasNews = true;
  }

  void onDark(BitSet zones) {
    dark.or(zones);
    onNews();
  }

  BitSet darkZones() {
    return (BitSet) dark.clone();
  }

  void onUnserved(BitSet zones) {
    unserved.or(zones);
    onNews();
  }

  /** Returns the queries that are to be looked at again. */
  BitSet takeReleased(TimeFix now, long beatDueUs, long dueUs) {
    if (!isBeatOverdue && now.time().earliestUs() >= beatDueUs) {
      isBeatOverdue = true;
      onNews();
    }
    if (!isOverdue && now.time().earliestUs() >= dueUs) {
      isOverdue = true;
      hasNews = true;
    }
    BitSet released = new BitSet();
    if (hasNews && !waiting.isEmpty()) {
      BitSet awaited = isOverdue ? new BitSet() : unheardIn(roster);
      Int2ObjectMaps.fastForEach(
          waiting,
          one -> {
            if (!one.getValue().intersects(awaited)) {
              released.set(one.getIntKey());
            }
          });
      released.stream().forEach(waiting::remove);
    }
    hasNews = false;
    return released;
  }

  /** Returns when a wait may next end, on the monotonic clock. */
  long endsAtUs(TimeFix now, long beatDueUs, long dueUs) {
    return isOverdue || waiting.isEmpty()
        ? Long.MAX_VALUE
        : now.monotonicAfter(isBeatOverdue ? dueUs : beatDueUs);
  }

  private void moveTo(Roster present) {
    if (present != roster) {
      roster = present;
      unheard = null;
      lacking = null;
      enrolledZones.clear();
      present.zones().forEach(zone -> enrolledZones.set(zone.number(), !zone.isOfUnenrolled()));
    }
  }

  private BitSet unheardIn(Roster present) {
    moveTo(present);
    if (unheard == null) {
      BitSet zones = (BitSet) enrolledZones.clone();
      zones.andNot(merger.coveredZones());
      zones.andNot(unserved);
      zones.andNot(dark);
      if (isBeatOverdue) {
        zones.and(ofBeat.coveredZones());
      }
      unheard = zones;
    }
    return unheard;
  }
}
