package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.SourceSet;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An inverted index: for some zones of one roster, the sums, maxes and mins of gauges that have
 * members there. Other terms are left out, since merging their summaries costs time or width.
 */
public final class TermsByZone {
  public static final TermsByZone NONE =
      new TermsByZone(List.of(), Roster.EMPTY, new BitSet(), Progress.IGNORED);

  /** A term's members in one zone. The index numbers its terms from 0. */
  record Part(int term, Reduction reduction, SourceSet group) {}

  private final Roster roster;
  private final BitSet zones;
  private final Long2IntMap numbersByKey = new Long2IntOpenHashMap();
  private final Map<Integer, List<Part>> byZone = new HashMap<>();

  public TermsByZone(
      Collection<? extends ResolvedTerm> terms, Roster roster, BitSet zones, Progress progress) {
    this.roster = roster;
    this.zones = (BitSet) zones.clone();
    zones.stream().forEach(zone -> byZone.put(zone, new ArrayList<>()));
    for (ResolvedTerm term : terms) {
      Reduction reduction = term.reduction();
      if (term.metricIn(roster) >= 0
          && (reduction == Reduction.SUM || reduction instanceof Extreme)) {
        add(term);
      }
      progress.onStep();
    }
  }

  public boolean isOf(Roster other, BitSet otherZones) {
    return roster == other && zones.equals(otherZones);
  }

  Roster roster() {
    return roster;
  }

  int terms() {
    return numbersByKey.size();
  }

  /** Negative if the term is not in the index. */
  int numberOf(ResolvedTerm term) {
    return numbersByKey.getOrDefault(term.key(), -1);
  }

  /** Null if the zone is not in the index. */
  @Nullable List<Part> partsIn(int zone) {
    return byZone.get(zone);
  }

  private void add(ResolvedTerm term) {
    int number = numbersByKey.size();
    if (numbersByKey.containsKey(term.key())) {
      throw new IllegalArgumentException(term.term() + " would be counted twice");
    }
    numbersByKey.put(term.key(), number);
    for (Slice slice : term.resolveMembers(roster).slicesIn(zones)) {
      SourceSet group = new SourceSet(term.metricIn(roster), slice.positions());
      requireNonNull(byZone.get(slice.zone().number()))
          .add(new Part(number, term.reduction(), group));
    }
  }
}
