package io.leeway.server.timeline;

import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.store.Entry;
import io.leeway.server.store.Shelf;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Asks for the latest transitions from one instant until before another.
 *
 * @param queries their ids, or none for all
 */
record TransitionSearch(List<String> queries, long fromUs, long untilUs, int limit) {
  private static final int STEPS_PER_ENTRY = 4;

  Parcel findIn(Archive archive, Predicate<Entry> isOfCluster, Troubles troubles)
      throws IOException {
    Shelf shelf = archive.shelf(Kind.TRANSITIONS);
    Latest latest = new Latest(this, isOfCluster, troubles);
    for (String query : new TreeSet<>(queries.isEmpty() ? shelf.keys(latest) : queries)) {
      shelf.read(query, latest);
    }
    return new Parcel(List.copyOf(latest.entries), latest.isWhole);
  }

  void write(WireWriter out) {
    out.texts(queries).signed(fromUs).signed(untilUs).unsigned(limit);
  }

  static TransitionSearch read(WireReader in) {
    return new TransitionSearch(in.texts(), in.signed(), in.signed(), in.index());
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
