package io.leeway.server.timeline;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.series.Point;
import io.leeway.server.series.Resolution;
import io.leeway.server.series.TrackName;
import io.leeway.server.store.Entry;
import io.leeway.server.store.Shelf;
import io.leeway.server.store.Spans;
import io.leeway.server.store.Spans.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Asks in which parts of some spans any of some queries has a record. The first query usually has
 * one for nearly all the time, and the others are read only for what is left.
 *
 * @param queries their ids, or none for all
 */
record RecordSearch(List<String> queries, Spans wanted) {
  /**
   * No further query of a shelf is read after this much work. An outage would otherwise have every
   * query read, to find nothing.
   */
  private static final long STEPS_PER_SHELF = RowSearch.MAX_STEPS / 20;

  private static final int STEPS_PER_ENTRY = 8;
  private static final int BYTES_PER_STEP = 32;

  /** Gives an entry with no body for each span that has a record. */
  Parcel findIn(Archive archive, Predicate<Entry> isOfCluster, Troubles troubles)
      throws IOException {
    Scan scan = new Scan(wanted, isOfCluster, troubles);
    for (Resolution resolution : Resolution.values()) {
      Shelf shelf = archive.shelf(Kind.of(resolution));
      scan.steps = 0;
      for (String query : new TreeSet<>(queries.isEmpty() ? shelf.keys(scan) : queries)) {
        if (!scan.left.isEmpty() && scan.steps < STEPS_PER_SHELF) {
          shelf.read(query, scan);
          scan.strikeOutFound();
        }
      }
      scan.strikeOutMixed();
    }
    List<Entry> recorded =
        wanted.without(scan.left.all()).all().stream()
            .map(span -> new Entry("", "", span.from(), span.until(), new byte[0]))
            .toList();
    return new Parcel(recorded, scan.isWhole);
  }

  void write(WireWriter out) {
    wanted.write(out.texts(queries));
  }

  static RecordSearch read(WireReader in) {
    return new RecordSearch(in.texts(), Spans.read(in));
  }

  private static final class Scan implements Entry.Visitor {
    private final Spans wanted;
    private final Predicate<Entry> isOfCluster;
    private final Troubles troubles;
    private final List<Span> found = new ArrayList<>();

    /** The spans of the summaries that may have an outage within them. */
    private final List<Span> mixed = new ArrayList<>();

    private Spans left;
    private long steps;
    private boolean isWhole = true;

    Scan(Spans wanted, Predicate<Entry> isOfCluster, Troubles troubles) {
      this.wanted = wanted;
      this.left = wanted;
      this.isOfCluster = isOfCluster;
      this.troubles = troubles;
    }

    @Override
    public boolean wants(long fromUs, long untilUs) {
      steps++;
      return left.intersects(fromUs, untilUs);
    }

    @Override
    public void visit(Entry entry) {
      steps += STEPS_PER_ENTRY + entry.body().length / BYTES_PER_STEP;
      if (wants(entry.fromUs(), entry.untilUs()) && isOfCluster.test(entry)) {
        for (Point point : RowCodec.decode(entry, TrackName::isWhole).whole().points()) {
          boolean mayBeBroken = point.isMixed() && point.actOn() == null;
          (mayBeBroken ? mixed : found).add(new Span(point.timestampUs(), point.expiresUs()));
        }
      }
    }

    @Override
    public void onDamage(String file) {
      isWhole = false;
      troubles.note(Troubles.Kind.DAMAGED, file);
    }

    void strikeOutFound() {
      left = left.without(found);
      found.clear();
    }

    /** A mixed summary counts only where nothing else tells when there were answers. */
    void strikeOutMixed() {
      Spans told = wanted.without(left.all());
      mixed.removeIf(span -> told.intersects(span.from(), span.until()));
      left = left.without(mixed);
      mixed.clear();
    }
  }
}
