package io.leeway.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.leeway.model.membership.UndescribedRuns;
import io.leeway.protocol.time.Timetable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The lists of undescribed runs that the zones have lately given. Every coordinator learns them
 * from the partials. A zone's last list stays in force for as long as it gives no other.
 */
public final class ZoneLists {
  /** A list as its zone gave it, and with the earlier lists that stay in force beside it. */
  private record Listed(UndescribedRuns given, UndescribedRuns inForce) {
    static final Listed NONE = new Listed(UndescribedRuns.NONE, UndescribedRuns.NONE);
  }

  /** The latest instants of one zone's lists. Each is {@link #NEVER} until it is known. */
  private static final class Latest {
    long listUs = NEVER;

    /** When the zone itself gave a list, which is earlier for one that is handed on. */
    long givenUs = NEVER;

    long wholeUs = NEVER;
  }

  private static final long NEVER = Long.MIN_VALUE;
  private static final int VIEWS_KEPT = 3;

  /** By the zone's number, and then by instant. A zone with nothing to list is left out. */
  private final Int2ObjectMap<NavigableMap<Long, Listed>> byZone = new Int2ObjectOpenHashMap<>();

  /** By the zone's number. */
  private final Int2ObjectMap<Latest> latest = new Int2ObjectOpenHashMap<>();

  /** The zones that were forgotten, and have given no list since. */
  private final BitSet forgotten = new BitSet();

  /** By instant, the lists in force at the last few that were asked about, each kept up to date. */
  private final Map<Long, SortedMap<Integer, UndescribedRuns>> views =
      new LinkedHashMap<>(VIEWS_KEPT, 1, true);

  private final UnopenedZones unopened = new UnopenedZones();

  private long changes;

  /** Returns the lists of the zones that have no number yet. */
  public UnopenedZones unopened() {
    return unopened;
  }

  /** Takes a zone's list for an instant. */
  public void learn(int zone, long instantUs, UndescribedRuns list, Timetable timetable) {
    learn(zone, instantUs, instantUs, list, timetable);
  }

  /**
   * Takes runs that a zone listed as of some instant, which stay in force beside its other lists
   * from another. They are old news if the zone has since given a whole list.
   */
  public void add(
      int zone, long instantUs, long asOfUs, UndescribedRuns runs, Timetable timetable) {
    if (asOfUs > wholeUs(zone) || asOfUs == instantUs) {
      UndescribedRuns dated = asOfUs < instantUs ? runs.datedAt(asOfUs) : runs;
      learn(zone, instantUs, asOfUs, dated.asAddition(), timetable);
    }
  }

  private void learn(
      int zone, long instantUs, long asOfUs, UndescribedRuns list, Timetable timetable) {
    forgotten.clear(zone);
    Latest times = latest.computeIfAbsent(zone, first -> new Latest());
    long emptyAtUs = times.listUs;
    times.listUs = Math.max(times.listUs, instantUs);
    times.givenUs = Math.max(times.givenUs, asOfUs);
    if (list.extent() == UndescribedRuns.Extent.WHOLE) {
      times.wholeUs = Math.max(times.wholeUs, instantUs);
    }
    NavigableMap<Long, Listed> lists = byZone.get(zone);
    if (lists == null && list.isEmpty() && !list.hasWrongTokens()) {
      return;
    } else if (lists == null) {
      lists = new TreeMap<>(Map.of(emptyAtUs, Listed.NONE));
      byZone.put(zone, lists);
    }
    boolean isWhole = list.extent() == UndescribedRuns.Extent.WHOLE;
    Listed listed =
        new Listed(list, isWhole ? list : withEarlier(list, lists.headMap(instantUs, false)));
    changes += listed.inForce().equals(inForceAt(instantUs, lists)) ? 0 : 1;
    lists.put(instantUs, listed);
    forgetUnneeded(lists, instantUs, timetable);
    if (list.isEmpty() && areAllEmpty(lists)) {
      byZone.remove(zone);
    }
    views.forEach((atUs, view) -> show(zone, atUs, view));
  }

  private static boolean areAllEmpty(NavigableMap<Long, Listed> lists) {
    for (Listed one : lists.values()) {
      if (!one.given().isEmpty() || !one.equals(Listed.NONE)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Adds the lists back to the last whole one. That one may have come after those that follow it,
   * and what they took over from before it must not be handed on for ever.
   */
  private static UndescribedRuns withEarlier(
      UndescribedRuns list, NavigableMap<Long, Listed> earlier) {
    UndescribedRuns all = list;
    UndescribedRuns last = list;
    Iterator<Map.Entry<Long, Listed>> newest = earlier.descendingMap().entrySet().iterator();
    while (last.extent() != UndescribedRuns.Extent.WHOLE && newest.hasNext()) {
      Map.Entry<Long, Listed> one = newest.next();
      last = newest.hasNext() ? one.getValue().given() : one.getValue().inForce();
      all = all.and(last.datedAt(one.getKey()));
    }
    return all;
  }

  /** No answer needs a list that was replaced long before an instant. */
  private static void forgetUnneeded(
      NavigableMap<Long, Listed> lists, long instantUs, Timetable timetable) {
    Long oldestUs = lists.floorKey(instantUs - 2 * timetable.answerLifetimeUs());
    while (oldestUs != null && lists.firstKey() < oldestUs) {
      lists.pollFirstEntry();
    }
  }

  /** Forgets the lists after a time that has not come, which only a wrong clock can have given. */
  public void forgetAfter(long limitUs) {
    if (latest.values().stream().anyMatch(times -> times.listUs > limitUs)) {
      for (Latest times : latest.values()) {
        times.listUs = times.listUs > limitUs ? NEVER : times.listUs;
        times.givenUs = times.givenUs > limitUs ? NEVER : times.givenUs;
        times.wholeUs = times.wholeUs > limitUs ? NEVER : times.wholeUs;
      }
      byZone.values().forEach(lists -> lists.tailMap(limitUs, false).clear());
      byZone.values().removeIf(Map::isEmpty);
      views.clear();
      changes++;
    }
  }

  /** Returns the latest instant as of which a zone's lists are, or the greatest time. */
  public long givenUs(int zone) {
    Latest times = latest.get(zone);
    return times == null || times.givenUs == NEVER ? Long.MAX_VALUE : times.givenUs;
  }

  /** Returns whether a zone has given a list that leaves nobody out. */
  boolean hasGivenWhole(int zone) {
    return wholeUs(zone) != NEVER;
  }

  private long wholeUs(int zone) {
    Latest times = latest.get(zone);
    return times == null ? NEVER : times.wholeUs;
  }

  /** Forgets the lists of a zone that will give no more. */
  public void forget(int zone) {
    changes += byZone.remove(zone) == null ? 0 : 1;
    views.clear();
    forgotten.set(zone);
  }

  /** Returns whether no zone's list has come since this coordinator started. */
  public boolean hasLearntNothing() {
    return latest.isEmpty();
  }

  public boolean isForgotten(int zone) {
    return forgotten.get(zone);
  }

  /** Returns a count that grows whenever a list changes. */
  public long changes() {
    return changes + unopened.changes();
  }

  /** Returns the lists that are in force at an instant, by their zones' numbers. */
  public SortedMap<Integer, UndescribedRuns> at(long instantUs) {
    if (!views.containsKey(instantUs)) {
      SortedMap<Integer, UndescribedRuns> view = new TreeMap<>();
      byZone.keySet().forEach((int zone) -> show(zone, instantUs, view));
      views.put(instantUs, view);
    }
    if (views.size() > VIEWS_KEPT) {
      views.remove(views.keySet().iterator().next());
    }
    return new TreeMap<>(requireNonNull(views.get(instantUs)));
  }

  private void show(int zone, long instantUs, SortedMap<Integer, UndescribedRuns> view) {
    UndescribedRuns list =
        inForceAt(instantUs, byZone.getOrDefault(zone, Collections.emptyNavigableMap()));
    if (list.isEmpty() && !list.hasWrongTokens()) {
      view.remove(zone);
    } else {
      view.put(zone, list);
    }
  }

  private static UndescribedRuns inForceAt(long instantUs, NavigableMap<Long, Listed> lists) {
    Map.Entry<Long, Listed> last = lists.floorEntry(instantUs);
    return last == null ? UndescribedRuns.NONE : last.getValue().inForce();
  }
}
