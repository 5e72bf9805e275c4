package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The relays that each zone is known to have had, up to a pair. They tell a zone that has lost a
 * relay from one that never had two. They also say who must vouch for a relay's last values.
 *
 * <p>A relay is recorded by its <em>placed id</em>, which also says where it runs. One that starts
 * elsewhere under the same id is another witness, since the first may only be cut off.
 */
public final class KnownRelays {
  static final int PAIR = 2;

  /** No command line can put this in an id. */
  private static final char PLACE_MARK = 0;

  private final Map<String, List<String>> byZone = new HashMap<>();

  KnownRelays() {}

  /** Returns the placed id of a relay, given the place from its hello. */
  public static String placed(String id, long place) {
    return place == 0 ? id : id + PLACE_MARK + Long.toHexString(place);
  }

  /** Returns whether a relay is among some recorded ones. Version 13 recorded no places. */
  public static boolean isAmong(String placedId, List<String> recorded) {
    return recorded.contains(placedId) || recorded.contains(idOf(placedId));
  }

  /** Returns a relay's id, given its placed id. */
  public static String idOf(String placedId) {
    int mark = placedId.lastIndexOf(PLACE_MARK);
    return mark < 0 ? placedId : placedId.substring(0, mark);
  }

  /** Returns the ids of a zone's relays. */
  public List<String> of(String zone) {
    return placedOf(zone).stream().map(KnownRelays::idOf).toList();
  }

  List<String> placedOf(String zone) {
    return byZone.getOrDefault(zone, List.of());
  }

  /** Returns whether a zone has had relays, and an operator has forgotten them all. */
  public boolean areAllForgotten(String zone) {
    return List.of().equals(byZone.get(zone));
  }

  /**
   * Whether these placed ids of a zone's connected relays should be recorded. They replace the
   * known ones only if they are at least as many, so a loss is remembered until another relay makes
   * up for it.
   */
  public boolean shouldRecord(String zone, List<String> connected) {
    List<String> known = placedOf(zone);
    int count = Math.min(PAIR, connected.size());
    return count > known.size() || (count == known.size() && !connected.containsAll(known));
  }

  Outcome record(Command.RecordRelays seen, long revision) {
    seen.byZone()
        .forEach(
            (zone, connected) -> {
              if (shouldRecord(zone, connected)) {
                byZone.put(zone, connected.stream().sorted().limit(PAIR).toList());
              }
            });
    return Outcome.done(revision);
  }

  Outcome forget(Command.ForgetRelay gone, long revision) {
    if (!of(gone.zone()).contains(gone.relay())) {
      return Outcome.failed(Outcome.Kind.NOT_FOUND, "no such relay is known; status lists them");
    }
    byZone.put(
        gone.zone(),
        placedOf(gone.zone()).stream().filter(one -> !idOf(one).equals(gone.relay())).toList());
    return Outcome.done(revision);
  }

  void write(WireWriter out) {
    writeByZone(new TreeMap<>(byZone), out);
  }

  void read(WireReader in) {
    byZone.putAll(readByZone(in));
  }

  static void writeByZone(Map<String, List<String>> relays, WireWriter out) {
    out.list(relays.entrySet(), (zone, o) -> o.text(zone.getKey()).texts(zone.getValue()));
  }

  static Map<String, List<String>> readByZone(WireReader in) {
    Map<String, List<String>> relays = new TreeMap<>();
    for (int left = in.length(); left > 0; left--) {
      relays.put(in.text(), in.texts());
    }
    return relays;
  }
}
