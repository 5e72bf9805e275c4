package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The witnesses of each zone, and the copies of the catalog that they may still vouch for. A copy
 * asks the witnesses that it lists itself, so an earlier pair matters until every copy that lists
 * it has been outdated.
 */
final class ZoneWitnesses {
  private static final long NEVER = Long.MAX_VALUE;

  /** The copies from one revision until before another list these relays, and may pass them. */
  private record Span(List<String> relays, long from, long until) {
    Span from(long revision) {
      return new Span(relays, Math.max(from, revision), until);
    }

    boolean isEmpty() {
      return from >= until;
    }
  }

  /** By zone number, oldest first. A zone that has none is left out. */
  private final Map<Integer, List<Span>> spans = new HashMap<>();

  /** The zones that have a span which has ended. */
  private final BitSet withEnded = new BitSet();

  /** By revision, how many of the other zones have their one span from it. */
  private final NavigableMap<Long, Integer> starts = new TreeMap<>();

  /** No coordinator has an earlier copy, so a span that begins before it counts from here. */
  private long appliedByAll;

  boolean isEmpty() {
    return spans.isEmpty();
  }

  /** Returns the zone's witnesses in this copy. */
  List<String> of(int zone) {
    List<Span> all = spansOf(zone);
    Span last = all.isEmpty() ? null : all.get(all.size() - 1);
    return last == null || last.until() != NEVER ? List.of() : last.relays();
  }

  /** Gives a zone its witnesses from a revision on, and returns whether that replaces any. */
  boolean set(int zone, List<String> relays, long revision) {
    List<String> before = of(zone);
    if (before.equals(relays)) {
      return false;
    }
    List<Span> next = new ArrayList<>(spansOf(zone));
    next.replaceAll(span -> new Span(span.relays(), span.from(), Math.min(span.until(), revision)));
    if (!relays.isEmpty()) {
      next.add(new Span(relays, revision, NEVER));
    }
    put(zone, next);
    return !before.isEmpty();
  }

  /** Takes a relay's word that it requires a revision. One witness of a pair is enough. */
  void onRequired(int zone, String relay, long revision) {
    List<Span> next = new ArrayList<>(spansOf(zone));
    next.replaceAll(span -> KnownRelays.isAmong(relay, span.relays()) ? span.from(revision) : span);
    put(zone, next);
  }

  /** Takes the news that no coordinator has an earlier copy than this. */
  void onAppliedByAll(long revision) {
    appliedByAll = Math.max(appliedByAll, revision);
    for (int zone : withEnded.stream().toArray()) {
      put(zone, new ArrayList<>(spansOf(zone)));
    }
  }

  /** Returns whether a relay would outdate some copy by requiring a revision. */
  boolean wouldOutdateAny(int zone, String relay, long revision) {
    return appliedByAll < revision
        && spansOf(zone).stream()
            .anyMatch(span -> span.from() < revision && KnownRelays.isAmong(relay, span.relays()));
  }

  /** Returns the earliest revision from a floor on that a zone's witnesses may vouch for. */
  long oldestIn(int zone, long floor) {
    for (Span span : spansOf(zone)) {
      if (span.until() > floor) {
        return Math.max(span.from(), Math.max(floor, appliedByAll));
      }
    }
    return NEVER;
  }

  /** Returns the same for all zones together. */
  long oldestAnywhere(long floor) {
    long oldest =
        starts.isEmpty() ? NEVER : Math.max(starts.firstKey(), Math.max(floor, appliedByAll));
    for (int zone = withEnded.nextSetBit(0); zone >= 0; zone = withEnded.nextSetBit(zone + 1)) {
      oldest = Math.min(oldest, oldestIn(zone, floor));
    }
    return oldest;
  }

  private List<Span> spansOf(int zone) {
    return spans.getOrDefault(zone, List.of());
  }

  private void put(int zone, List<Span> next) {
    next.replaceAll(span -> span.from(appliedByAll));
    next.removeIf(Span::isEmpty);
    countStart(zone, -1);
    if (next.isEmpty()) {
      spans.remove(zone);
    } else {
      spans.put(zone, next);
    }
    withEnded.set(zone, !next.isEmpty() && next.get(0).until() != NEVER);
    countStart(zone, 1);
  }

  private void countStart(int zone, int by) {
    if (!withEnded.get(zone) && spans.containsKey(zone)) {
      starts.merge(
          spansOf(zone).get(0).from(),
          by,
          (count, more) -> count + more == 0 ? null : count + more);
    }
  }

  void write(WireWriter out) {
    out.list(
        new TreeMap<>(spans).entrySet(),
        (zone, to) ->
            to.unsigned(zone.getKey())
                .list(
                    zone.getValue(),
                    (span, o) ->
                        o.texts(span.relays())
                            .unsigned(span.from(appliedByAll).from())
                            .unsigned(span.until())));
  }

  void read(WireReader in) {
    for (int left = in.length(); left > 0; left--) {
      put(
          in.index(),
          new ArrayList<>(in.list(i -> new Span(i.texts(), i.unsigned(), i.unsigned()))));
    }
  }
}
