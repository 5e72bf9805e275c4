package io.leeway.agent;

import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.datagram.HeldSeries;
import io.leeway.protocol.datagram.MetricList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds which of the declared metrics a source's inputs have as series. The roster needs that to
 * tell the source from one that has nothing of a gauge's name, and is no member of its queries.
 */
final class DeclaredSeries {
  private final SeriesStore store;

  private long listId;
  private List<String> names = List.of();

  /** The names that have come of the next list, by their places. */
  private final SortedMap<Integer, String> arriving = new TreeMap<>();

  private long arrivingId;

  private long timesMetricsGrew;
  private @Nullable HeldSeries held;

  DeclaredSeries(SeriesStore store) {
    this.store = store;
  }

  /** Returns whether the piece makes its list whole. */
  boolean onPiece(MetricList piece) {
    if (piece.id() != arrivingId) {
      arrivingId = piece.id();
      arriving.clear();
    }
    for (int index = 0; index < piece.names().size(); index++) {
      arriving.put(piece.from() + index, piece.names().get(index));
    }
    boolean isWhole = arriving.size() == piece.size();
    if (isWhole) {
      listId = arrivingId;
      names = List.copyOf(arriving.values());
      arriving.clear();
    }
    return isWhole;
  }

  /** Returns what the last poll found, which is null until an input has had some series. */
  @Nullable HeldSeries held() {
    return held;
  }

  /** Returns what the relay must be told without waiting for a report, if anything. */
  @Nullable HeldSeries poll() {
    long times = store.timesMetricsGrew();
    HeldSeries before = held;
    if (times == timesMetricsGrew && (before == null || before.listId() == listId)) {
      return null;
    }
    timesMetricsGrew = times;
    held = find();
    // The first is sent although it is empty, since the relay replies with the list.
    return before == null || (!held.places().isEmpty() && !held.equals(before)) ? held : null;
  }

  /** Returns which metrics of the latest list the inputs have had by now. */
  HeldSeries find() {
    BitSet places = new BitSet();
    for (int place = 0; place < names.size(); place++) {
      places.set(place, store.hasHadSeries(names.get(place)));
    }
    return new HeldSeries(listId, places);
  }
}
