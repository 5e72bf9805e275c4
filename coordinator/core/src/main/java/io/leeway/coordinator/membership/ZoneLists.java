package io.leeway.coordinator.membership;

import io.leeway.model.membership.UndescribedRuns;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The lists of undescribed runs that the zones have lately given. Every coordinator learns them
 * from the partials. A zone's last list stays in force for as long as it gives no other.
 */
public final class ZoneLists {
  /** By the zone's number, and then by instant. A zone with nothing to list is left out. */
  private final Map<Integer, NavigableMap<Long, UndescribedRuns>> byZone = new TreeMap<>();

  /** By the zone's number, the latest instant of which it has given a list. */
  private final Map<Integer, Long> latestUs = new HashMap<>();

  private long changes;

  /** Takes a zone's list for an instant. */
  public void learn(int zone, long instantUs, UndescribedRuns list, Timetable timetable) {
    long emptyAtUs = latestUs.getOrDefault(zone, Long.MIN_VALUE);
    latestUs.put(
        zone,
        instantUs < emptyAtUs - timetable.answerLifetimeUs()
            ? instantUs
            : Math.max(instantUs, emptyAtUs));
    NavigableMap<Long, UndescribedRuns> lists = byZone.get(zone);
    if (lists == null && list.isEmpty() && !list.hasWrongTokens()) {
      return;
    } else if (lists == null) {
      lists = new TreeMap<>(Map.of(emptyAtUs, UndescribedRuns.NONE));
      byZone.put(zone, lists);
    }
    UndescribedRuns inForce =
        list.extent() == UndescribedRuns.Extent.WHOLE
            ? list
            : list.and(inForceAt(instantUs - 1, lists));
    changes += inForce.equals(lists.put(instantUs, inForce)) ? 0 : 1;
    forgetUnneeded(lists, instantUs, timetable);
    if (lists.values().stream().allMatch(UndescribedRuns.NONE::equals)) {
      byZone.remove(zone);
    }
  }

  /**
   * Takes a list that has come after answers may have been given by the zone's last one. An
   * instant's members must not change, so its new runs are only counted, and are named from the
   * next instant on.
   */
  public void learnLate(int zone, long instantUs, UndescribedRuns list, Timetable timetable) {
    UndescribedRuns last = inForceAt(instantUs - 1, byZone.getOrDefault(zone, new TreeMap<>()));
    learn(zone, instantUs, list.asLateNewsTo(last), timetable);
    learn(zone, instantUs + 1, list, timetable);
  }

  /**
   * No answer needs a list that was replaced long before an instant, or that a wrong clock put long
   * after it.
   */
  private static void forgetUnneeded(
      NavigableMap<Long, UndescribedRuns> lists, long instantUs, Timetable timetable) {
    Long oldestUs = lists.floorKey(instantUs - 2 * timetable.answerLifetimeUs());
    if (oldestUs != null) {
      lists.headMap(oldestUs).clear();
    }
    lists.tailMap(instantUs + 2 * timetable.answerLifetimeUs()).clear();
  }

  /** Forgets the lists of a zone that will give no more. */
  public void forget(int zone) {
    changes += byZone.remove(zone) == null ? 0 : 1;
  }

  /** Returns a count that grows whenever a list changes. */
  public long changes() {
    return changes;
  }

  /** Returns the lists that are in force at an instant, by their zones' numbers. */
  public SortedMap<Integer, UndescribedRuns> at(long instantUs) {
    SortedMap<Integer, UndescribedRuns> inForce = new TreeMap<>();
    byZone.forEach((zone, lists) -> inForce.put(zone, inForceAt(instantUs, lists)));
    inForce.values().removeIf(list -> list.isEmpty() && !list.hasWrongTokens());
    return inForce;
  }

  private static UndescribedRuns inForceAt(
      long instantUs, NavigableMap<Long, UndescribedRuns> lists) {
    Map.Entry<Long, UndescribedRuns> last = lists.floorEntry(instantUs);
    return last == null ? UndescribedRuns.NONE : last.getValue();
  }
}
