package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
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
  private final SortedMap<Integer, List<Span>> spans = new TreeMap<>();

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
    next.replaceAll(span -> span.relays().contains(relay) ? span.from(revision) : span);
    put(zone, next);
  }

  /** Takes the news that no coordinator has an earlier copy than this. */
  void onAppliedByAll(long revision) {
    for (int zone : List.copyOf(spans.keySet())) {
      List<Span> next = new ArrayList<>(spansOf(zone));
      next.replaceAll(span -> span.from(revision));
      put(zone, next);
    }
  }

  /** Returns whether a relay would outdate some copy by requiring a revision. */
  boolean wouldOutdateAny(int zone, String relay, long revision) {
    return spansOf(zone).stream()
        .anyMatch(span -> span.from() < revision && span.relays().contains(relay));
  }

  /** Returns the earliest revision from a floor on that a zone's witnesses may vouch for. */
  long oldestIn(int zone, long floor) {
    for (Span span : spansOf(zone)) {
      if (span.until() > floor) {
        return Math.max(span.from(), floor);
      }
    }
    return NEVER;
  }

  /** Returns the same for all zones together. */
  long oldestAnywhere(long floor) {
    long oldest = NEVER;
    for (int zone : spans.keySet()) {
      oldest = Math.min(oldest, oldestIn(zone, floor));
    }
    return oldest;
  }

  private List<Span> spansOf(int zone) {
    return spans.getOrDefault(zone, List.of());
  }

  private void put(int zone, List<Span> next) {
    next.removeIf(Span::isEmpty);
    if (next.isEmpty()) {
      spans.remove(zone);
    } else {
      spans.put(zone, next);
    }
  }

  void write(WireWriter out) {
    out.list(
        spans.entrySet(),
        (zone, to) ->
            to.unsigned(zone.getKey())
                .list(
                    zone.getValue(),
                    (span, o) ->
                        o.texts(span.relays()).unsigned(span.from()).unsigned(span.until())));
  }

  void read(WireReader in) {
    for (int left = in.length(); left > 0; left--) {
      spans.put(in.index(), in.list(i -> new Span(i.texts(), i.unsigned(), i.unsigned())));
    }
  }
}
