package io.leeway.coordinator.membership;

import io.leeway.model.membership.UndescribedRuns;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The lists of the zones that the catalog lacks. Only the catalog can give a zone a number and an
 * owner, so until it has, the zone sends no digest and its lists go by its name.
 */
public final class UnopenedZones {
  private record Relay(String zone, String id) {}

  /** After a sleep, peers and relays have so many beats in which to renew the lists. */
  private static final int BEATS_TO_RENEW = 4;

  /** Each relay's lists, by the beat from which each counts. */
  private final Map<Relay, NavigableMap<Long, UnopenedList>> byRelay =
      new TreeMap<>(Comparator.comparing(Relay::zone).thenComparing(Relay::id));

  private long changes;

  /** A list that would lapse between these instants counts until the second. */
  private long heldFromUs = Long.MIN_VALUE;

  private long heldUntilUs = Long.MIN_VALUE;

  /** Takes a list from this coordinator or a peer. */
  public void learn(UnopenedList list) {
    NavigableMap<Long, UnopenedList> lists =
        byRelay.computeIfAbsent(new Relay(list.zone(), list.relay()), first -> new TreeMap<>());
    changes += list.runs().equals(inForceAt(list.fromUs(), lists)) ? 0 : 1;
    lists.put(list.fromUs(), list);
  }

  /**
   * Takes the beat that has begun, and the last that this coordinator saw. No renewal can have come
   * while it slept, so no list lapses for that. A clock that has gone back ends the hold.
   */
  public void onBeat(long lastSeenUs, long beatUs, long beatLengthUs) {
    if (beatUs < lastSeenUs) {
      heldUntilUs = Long.MIN_VALUE;
    } else if (beatUs - lastSeenUs > 2 * beatLengthUs) {
      heldFromUs = lastSeenUs < heldUntilUs ? heldFromUs : lastSeenUs;
      heldUntilUs = beatUs + BEATS_TO_RENEW * beatLengthUs;
      changes += byRelay.isEmpty() ? 0 : 1;
    }
  }

  /**
   * Forgets the lists that no instant from one time on needs, and those that begin after another,
   * which only a wrong clock can have given.
   */
  public void keepBetween(long earliestUs, long latestUs) {
    for (NavigableMap<Long, UnopenedList> lists : byRelay.values()) {
      lists.tailMap(latestUs, false).clear();
      Long oldestUs = lists.floorKey(earliestUs);
      if (oldestUs != null) {
        lists.headMap(oldestUs).clear();
      }
      lists.values().removeIf(list -> lapseOf(list) <= earliestUs);
    }
    byRelay.values().removeIf(Map::isEmpty);
  }

  /** Returns all the lists that are kept, for a peer that may have missed them. */
  public Stream<UnopenedList> all() {
    return byRelay.values().stream().flatMap(lists -> lists.values().stream());
  }

  /** Returns, by zone, the runs that its relays' lists have at a beat, each with its date. */
  SortedMap<String, UndescribedRuns> at(long beatUs) {
    SortedMap<String, UndescribedRuns> byZone = new TreeMap<>();
    byRelay.forEach(
        (relay, lists) -> {
          UndescribedRuns runs = inForceAt(beatUs, lists);
          if (!runs.isEmpty()) {
            byZone.merge(relay.zone(), runs.datedAt(lists.floorKey(beatUs)), UndescribedRuns::and);
          }
        });
    return byZone;
  }

  long changes() {
    return changes;
  }

  private long lapseOf(UnopenedList list) {
    return list.untilUs() > heldFromUs ? Math.max(list.untilUs(), heldUntilUs) : list.untilUs();
  }

  private UndescribedRuns inForceAt(long beatUs, NavigableMap<Long, UnopenedList> lists) {
    Map.Entry<Long, UnopenedList> last = lists.floorEntry(beatUs);
    return last == null || beatUs >= lapseOf(last.getValue())
        ? UndescribedRuns.NONE
        : last.getValue().runs();
  }
}
