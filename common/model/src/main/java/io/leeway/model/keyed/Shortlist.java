package io.leeway.model.keyed;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Chooses which series a ranking keeps while servers are added to it, so that its memory follows
 * its listing and not the number of series. It keeps the foremost series, the foremost one of as
 * many servers, those that are named, and the first of a {@link Listing#STEADY} listing. The others
 * are bounded together, so any choice is sound.
 */
final class Shortlist {
  /** Keys just behind the leaders tell a filter that it still holds. */
  private static final int MIN_LENGTH = 256;

  /** No summary lists more. */
  private static final int MAX_LENGTH = KeyedSummary.MAX_WEIGHT / KeyedSummary.weightOf(Key.NONE);

  private final int direction;
  private final int length;
  private final List<KeyedValue> cells;
  private final Set<Key> wanted;
  private final int firstKeys;

  /** The server of the last of the first keys, if any are kept. No later server can have one. */
  private String lastOfFirst = "";

  /** By server, the named keys as that server has them. Filled when it first chooses. */
  private Map<String, Set<Key>> namedByServer = Map.of();

  /** A series must be placed before this to be among the foremost. */
  private double lastPlace = Double.NaN;

  Shortlist(Combination combination, Listing listing, List<KeyedValue> cells) {
    this.direction = combination.direction();
    this.length = (int) Math.min(MAX_LENGTH, Math.max(MIN_LENGTH, 2L * listing.leaders()));
    this.cells = cells;
    this.wanted = listing.wanted();
    this.firstKeys = listing.leaders() >= Listing.STEADY ? Listing.LONG : 0;
  }

  /** Returns those of a server's values that may be kept, and hands over the others. */
  List<KeyedValue> admit(String server, List<KeyedValue> values, Consumer<KeyedValue> rest) {
    if (Double.isNaN(lastPlace) || values.size() <= 1 || server.compareTo(lastOfFirst) <= 0) {
      return values;
    }
    Set<Key> named = namedByServer.getOrDefault(server, Set.of());
    int foremost = 0;
    for (int index = 1; index < values.size(); index++) {
      foremost = placeOf(values.get(index)) < placeOf(values.get(foremost)) ? index : foremost;
    }
    List<KeyedValue> admitted = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      KeyedValue value = values.get(index);
      if (index == foremost || placeOf(value) < lastPlace || named.contains(value.key())) {
        admitted.add(value);
      } else if (value.possibly() > 0) {
        rest.accept(value);
      }
    }
    return admitted;
  }

  /** Returns whether there are twice as many keys as it may choose. */
  boolean isOverfull(int keys) {
    return keys > 2 * (2 * length + firstKeys + cells.size() + wanted.size());
  }

  /** Returns the keys to keep. Of equal values the earlier is preferred, as in a summary. */
  Set<Key> choose(List<KeyedValue> values) {
    Set<Key> kept = new HashSet<>(wanted);
    cells.forEach(cell -> kept.add(cell.key()));
    if (Double.isNaN(lastPlace)) {
      namedByServer = byServer(kept);
    }
    List<KeyedValue> ranked = new ArrayList<>(values);
    ranked.sort(Comparator.comparingDouble(this::placeOf));
    Set<String> servers = new HashSet<>();
    for (int rank = 0; rank < ranked.size(); rank++) {
      Key key = ranked.get(rank).key();
      boolean isServersFirst = servers.size() < length && servers.add(key.values().get(0));
      if (rank < length || isServersFirst) {
        kept.add(key);
      }
    }
    for (Key key : values.stream().map(KeyedValue::key).sorted().limit(firstKeys).toList()) {
      kept.add(key);
      lastOfFirst = key.values().get(0);
    }
    lastPlace = placeOf(ranked.get(length - 1));
    return kept;
  }

  private double placeOf(KeyedValue value) {
    return direction < 0 ? value.lo() : -value.hi();
  }

  private static Map<String, Set<Key>> byServer(Set<Key> keys) {
    Map<String, Set<Key>> byServer = new HashMap<>();
    for (Key key : keys) {
      List<String> parts = key.values();
      if (!parts.isEmpty()) {
        byServer
            .computeIfAbsent(parts.get(0), first -> new HashSet<>())
            .add(new Key(parts.subList(1, parts.size())));
      }
    }
    return byServer;
  }
}
