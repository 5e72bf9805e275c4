package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The standing terms. It gives each a small number, and finds those that a change of a zone touches
 * without looking at the others.
 */
public final class TermIndex<T extends ResolvedTerm> {
  /** By zone, the numbers of the terms that have members there, as of some roster and terms. */
  private record ByZone(long rosterVersion, long serial, long removals, List<IntList> numbers) {
    boolean isOf(Roster roster, long lastSerial, long allRemovals) {
      return roster.version() == rosterVersion && lastSerial == serial && allRemovals == removals;
    }
  }

  /** The selectors that a change of a zone touches, among those of the terms up to a serial. */
  private record Touched(Zone before, Zone after, long serial, List<MemberSetCache> memberships) {}

  private final RosterScanner scanner;

  /** By zone, the last change. Its layout follows that first, and its evidence a moment later. */
  private final Map<Integer, Touched> lastChanges = new HashMap<>();

  private final Long2ObjectSortedMap<T> bySerial = new Long2ObjectRBTreeMap<>();
  private final List<@Nullable T> byNumber = new ArrayList<>();
  private final BitSet numbers = new BitSet();
  private final Map<MemberSetCache, List<T>> byMembership = new IdentityHashMap<>();
  private long lastSerial;
  private long resolvedSerial;
  private long removals;
  private @Nullable ByZone byZone;

  /** How many parts the last beat had, which the next makes room for. */
  int lastParts;

  public TermIndex(RosterScanner scanner) {
    this.scanner = scanner;
  }

  /** Adds a term whose membership the scanner has retained. */
  public void add(T term) {
    term.serial = ++lastSerial;
    term.number = numbers.nextClearBit(0);
    numbers.set(term.number);
    if (term.number == byNumber.size()) {
      byNumber.add(null);
    }
    byNumber.set(term.number, term);
    bySerial.put(term.serial, term);
    byMembership.computeIfAbsent(term.membership(), first -> new ArrayList<>(1)).add(term);
  }

  public void remove(T term) {
    numbers.clear(term.number);
    byNumber.set(term.number, null);
    bySerial.remove(term.serial);
    byMembership.computeIfPresent(
        term.membership(), (same, users) -> users.remove(term) && users.isEmpty() ? null : users);
    // Its number may go to another term, so no beat may take it for folded any more.
    term.serial = Long.MAX_VALUE;
    removals++;
  }

  /** Returns the {@linkplain ResolvedTerm#serial serial} of the term that was added last. */
  public long lastSerial() {
    return lastSerial;
  }

  /** Returns the terms that have greater serials, the oldest first. */
  public Collection<T> addedSince(long serial) {
    return serial == lastSerial ? List.of() : bySerial.tailMap(serial + 1).values();
  }

  /**
   * Returns the terms whose members may differ between two versions of a zone, in no order.
   *
   * @param roster is any that is in use
   */
  public List<T> changedBetween(Zone before, Zone after, Roster roster) {
    // The scanner follows a selector only once it has been resolved.
    addedSince(resolvedSerial).forEach(term -> term.resolveMembers(roster));
    resolvedSerial = lastSerial;
    if (before.occupied().isEmpty() && roster.zone(after.number()) == after) {
      // Routing a whole zone through every selector takes seconds, for which a coordinator would
      // lose the zone that it has just been given.
      return withMembersIn(after, roster);
    }
    Touched touched = lastChanges.remove(after.number());
    if (touched == null
        || touched.before != before
        || touched.after != after
        || before.size() == 0) {
      touched = new Touched(before, after, lastSerial, scanner.touchedBetween(before, after));
      lastChanges.put(after.number(), touched);
    }
    List<T> changed = new ArrayList<>(addedSince(touched.serial));
    for (MemberSetCache membership : touched.memberships) {
      for (T term : byMembership.getOrDefault(membership, List.of())) {
        if (term.serial <= touched.serial) {
          changed.add(term);
        }
      }
    }
    return changed;
  }

  /** Zones come several at a time, so one pass over the terms serves all those of a roster. */
  private List<T> withMembersIn(Zone zone, Roster roster) {
    if (byZone == null || !byZone.isOf(roster, lastSerial, removals)) {
      IntList[] numbersByZone = new IntList[roster.zones().size()];
      Arrays.setAll(numbersByZone, number -> new IntArrayList());
      for (T term : bySerial.values()) {
        term.resolveMembers(roster)
            .zoneNumbers()
            .forEach((int number) -> numbersByZone[number].add(term.number));
      }
      byZone = new ByZone(roster.version(), lastSerial, removals, List.of(numbersByZone));
    }
    List<T> found = new ArrayList<>();
    byZone
        .numbers()
        .get(zone.number())
        .forEach((int number) -> found.add(requireNonNull(byNumber.get(number))));
    return found;
  }

  /** Returns null if no term has the number, which may have been another's before. */
  @Nullable T withNumber(int number) {
    return byNumber.get(number);
  }

  /** Returns a number that is above every term's. */
  int size() {
    return byNumber.size();
  }

  /** Returns how many terms have been removed. */
  public long removals() {
    return removals;
  }
}
