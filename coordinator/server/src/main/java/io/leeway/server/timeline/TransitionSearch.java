package io.leeway.server.timeline;

import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.store.Entry;
import io.leeway.server.store.Shelf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Asks for the latest transitions from one instant until before another.
 *
 * @param queries their ids, or none for all
 * @param isOfEach whether the limit is for each query, and not for all together
 */
record TransitionSearch(
    List<String> queries, long fromUs, long untilUs, int limit, boolean isOfEach) {
  private static final int STEPS_PER_ENTRY = 4;

  /** An answer may have been bettered, and have had a copy from a peer, all for one instant. */
  private static final int LAST_OF_EACH = 3;

  static TransitionSearch lastOfEach(Set<String> queries, long fromUs, long untilUs) {
    return new TransitionSearch(
        List.copyOf(queries), fromUs, untilUs, LAST_OF_EACH, /* isOfEach= */ true);
  }

  Parcel findIn(Archive archive, Predicate<Entry> isOfCluster, Troubles troubles)
      throws IOException {
    Shelf shelf = archive.shelf(Kind.TRANSITIONS);
    Latest latest = new Latest(this, isOfCluster, troubles);
    List<Entry> found = new ArrayList<>();
    for (String query : new TreeSet<>(queries.isEmpty() ? shelf.keys(latest) : queries)) {
      shelf.read(query, latest);
      if (isOfEach) {
        found.addAll(latest.entries);
        latest.entries.clear();
      }
    }
    found.addAll(latest.entries);
    return new Parcel(found, latest.isWhole);
  }

  void write(WireWriter out) {
    out.texts(queries).signed(fromUs).signed(untilUs).unsigned(limit).flag(isOfEach);
  }

  static TransitionSearch read(WireReader in) {
    return new TransitionSearch(in.texts(), in.signed(), in.signed(), in.index(), in.flag());
  }

  private static final class Latest implements Entry.Visitor {
    private final TransitionSearch search;
    private final Predicate<Entry> isOfCluster;
    private final Troubles troubles;
    private final WorkMeter meter = new WorkMeter(RowSearch.MAX_STEPS);
    private final PriorityQueue<Entry> entries =
        new PriorityQueue<>(Comparator.comparingLong(Entry::fromUs));
    private boolean isWhole = true;

    Latest(TransitionSearch search, Predicate<Entry> isOfCluster, Troubles troubles) {
      this.isOfCluster = isOfCluster;
      this.search = search;
      this.troubles = troubles;
    }

    @Override
    public boolean wants(long fromUs, long untilUs) {
      meter.charge(1);
      long floorUs = entries.size() < search.limit ? search.fromUs : entries.element().untilUs();
      return untilUs > floorUs && fromUs < search.untilUs;
    }

    @Override
    public void visit(Entry entry) {
      meter.charge(STEPS_PER_ENTRY);
      if (wants(entry.fromUs(), entry.untilUs()) && isOfCluster.test(entry)) {
        entries.add(entry);
        if (entries.size() > search.limit) {
          entries.remove();
        }
      }
    }

    @Override
    public void onDamage(String file) {
      isWhole = false;
      troubles.note(Troubles.Kind.DAMAGED, file);
    }
  }
}
