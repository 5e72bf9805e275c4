package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The most StatsD and OTLP senders that a page's group has been found to have while its condition
 * held. A row has little room, so it keeps only hashes of names.
 *
 * @param byKind by a hash of their term, metric and job
 * @param uncounted the hashes of the servers that could not say how many they had
 */
public record SenderCount(SortedMap<Integer, Integer> byKind, List<Integer> uncounted) {
  public static final SenderCount NONE = new SenderCount(Collections.emptySortedMap(), List.of());

  private static final int MOST_KINDS = 16;
  private static final int MOST_UNCOUNTED = 32;

  /** Returns {@link #NONE} if a row has no room for it. */
  public static SenderCount of(Map<Integer, Integer> byKind, Collection<String> uncounted) {
    return byKind.isEmpty() || byKind.size() > MOST_KINDS || uncounted.size() > MOST_UNCOUNTED
        ? NONE
        : new SenderCount(
            new TreeMap<>(byKind), uncounted.stream().map(String::hashCode).sorted().toList());
  }

  public static int kindOf(int term, String metric, String job) {
    return (term + " " + metric + " " + job).hashCode();
  }

  /** The senders of a server that was not counted must not pass for new ones later. */
  public boolean includes(String server) {
    return !uncounted.contains(server.hashCode());
  }

  /** Returns another count if that has gained senders and lost none, and otherwise this one. */
  public SenderCount orMore(SenderCount other) {
    boolean hasLost =
        byKind.entrySet().stream()
            .anyMatch(kind -> other.byKind.getOrDefault(kind.getKey(), 0) < kind.getValue());
    return hasLost || other.byKind.equals(byKind) ? this : other;
  }

  void write(WireWriter out) {
    out.list(byKind.entrySet(), (kind, o) -> o.signed(kind.getKey()).unsigned(kind.getValue()))
        .list(uncounted, (server, o) -> o.signed(server));
  }

  static SenderCount read(WireReader in) {
    SortedMap<Integer, Integer> byKind = new TreeMap<>();
    in.list(MOST_KINDS, i -> Map.entry((int) i.signed(), i.index()))
        .forEach(kind -> byKind.put(kind.getKey(), kind.getValue()));
    return new SenderCount(byKind, in.list(MOST_UNCOUNTED, i -> (int) i.signed()));
  }
}
