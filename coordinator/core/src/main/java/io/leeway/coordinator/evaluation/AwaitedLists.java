package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.evidence.PartialMerger;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.TimeFix;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The queries that wait for some zone's list of undescribed runs at one instant. A query waits for
 * every zone whose pins allow it a member, unless the zone has no relay or its list is overdue.
 */
final class AwaitedLists {
  private final PartialMerger merger;
  private final BitSet unserved = new BitSet();
  private final BitSet waiting = new BitSet();

  /** The zones whose lists may still come, or null if they must be found again. */
  private @Nullable BitSet unheard;

  private boolean hasNews;
  private boolean isOverdue;

  AwaitedLists(PartialMerger merger) {
    this.merger = merger;
  }

  /** Returns whether a query must wait, in which case it is released when there is news. */
  boolean holds(LiveQuery query, Roster roster, Catalog catalog) {
    if (isOverdue || unheardIn(roster).isEmpty()) {
      return false;
    }
    BitSet awaited = (BitSet) unheardIn(roster).clone();
    awaited.andNot(query.pinnedOut().in(catalog));
    waiting.set(query.number(), !awaited.isEmpty());
    return !awaited.isEmpty();
  }

  /** Notes that the partials or the roster have changed. */
  void onNews() {
    unheard = null;
    hasNews = true;
  }

  void onUnserved(BitSet zones) {
    unserved.or(zones);
    onNews();
  }

  /** Returns the queries that are to be looked at again. */
  BitSet takeReleased(TimeFix now, long dueUs) {
    if (!isOverdue && now.time().earliestUs() >= dueUs) {
      isOverdue = true;
      hasNews = true;
    }
    BitSet released = new BitSet();
    if (hasNews) {
      released.or(waiting);
      waiting.clear();
      hasNews = false;
    }
    return released;
  }

  /** Returns when the wait ends, on the monotonic clock. */
  long endsAtUs(TimeFix now, long dueUs) {
    return isOverdue || waiting.isEmpty() ? Long.MAX_VALUE : now.monotonicAfter(dueUs);
  }

  private BitSet unheardIn(Roster roster) {
    if (unheard == null) {
      BitSet zones = new BitSet();
      for (Zone zone : roster.zones()) {
        zones.set(zone.number(), !zone.isOfUnenrolled() && !merger.covers(zone.number()));
      }
      zones.andNot(unserved);
      unheard = zones;
    }
    return unheard;
  }
}
