package io.leeway.server.timeline;

import io.leeway.catalog.state.HistoryId;
import io.leeway.model.work.WorkMeter;
import io.leeway.server.series.Recall;
import io.leeway.server.series.Resolution;
import io.leeway.server.series.Row;
import io.leeway.server.series.TrackName;
import io.leeway.server.store.Entry;
import io.leeway.server.store.Spans;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the rows for one read in this coordinator's memory or on its disk, within a budget. */
final class RowSearch {
  /** About two seconds of a thread. */
  static final long MAX_STEPS = 20_000_000;

  private static final int BYTES_PER_STEP = 32;
  private static final int STEPS_PER_ENTRY = 8;
  private static final int STEPS_PER_FILE = 50;

  /** A point takes about 300 bytes, and several reads run at once. */
  static final long MAX_POINTS = Math.min(400_000, Runtime.getRuntime().maxMemory() / 4_000);

  static final String TOO_MUCH =
      "that is too much history for one read; select fewer series, or a shorter time";

  /**
   * The rows that were found, by query.
   *
   * @param isWhole false if some could not be read
   */
  record Found(Map<String, List<Row>> rows, boolean isWhole) {
    static final Found FAILED = new Found(Map.of(), false);

    Found and(Found other) {
      Map<String, List<Row>> all = new TreeMap<>();
      for (Found found : List.of(this, other)) {
        found.rows.forEach(
            (query, some) -> all.computeIfAbsent(query, first -> new ArrayList<>()).addAll(some));
      }
      return new Found(all, isWhole && other.isWhole);
    }
  }

  private interface Source {
    void show(Entry.Visitor visitor) throws IOException;
  }

  private final Read read;
  private final HistoryId history;
  private final Ledger ledger;
  private final Troubles troubles;
  private final WorkMeter meter = new WorkMeter(MAX_STEPS);
  private final Map<String, List<Row>> found = new TreeMap<>();
  private boolean isWhole = true;
  private long points;

  RowSearch(Read read, HistoryId history, Ledger ledger, Troubles troubles) {
    this.ledger = ledger;
    this.read = read;
    this.history = history;
    this.troubles = troubles;
  }

  Found inMemory(Recorder recorder) {
    for (String query : selected(recorder.recentQueries())) {
      QuerySearch search = new QuerySearch(query);
      QuerySearch.Scan scan =
          search.new Scan(read.lingers() ? Recall.LOOKBACK_US : 0, search::keep);
      recorder.recentOf(query).forEach(scan::visit);
      scan.finish();
    }
    return new Found(found, isWhole);
  }

  Found onDisk(Archive archive) throws IOException {
    Set<String> stored = new TreeSet<>();
    if (read.queries().isEmpty()) {
      Entry.Visitor any = new QuerySearch("").new Scan(0, row -> {});
      for (Resolution resolution : Resolution.values()) {
        stored.addAll(archive.shelf(Kind.of(resolution)).keys(any));
      }
    }
    for (String query : selected(stored)) {
      new QuerySearch(query).searchIn(archive);
    }
    return new Found(found, isWhole);
  }

  private List<String> selected(Collection<String> known) {
    return read.queries().isEmpty()
        ? known.stream().filter(query -> read.filter().mayPassAnyOf(query, meter)).toList()
        : read.queries();
  }

  private final class QuerySearch {
    private final String query;
    private final Map<TrackName, Boolean> passes = new HashMap<>();
    private final List<Row> kept = new ArrayList<>();
    private Spans wanted;

    QuerySearch(String query) {
      this.query = query;
      this.wanted = read.wantedOf(query);
    }

    /** The latest minutes and hours have yet to be made, so finer rows are summed up for them. */
    void searchIn(Archive archive) throws IOException {
      Resolution[] all = Resolution.values();
      int finest = read.finest().ordinal();
      scan(sourceOf(archive, read.finest()), 0, this::keep);
      if (finest > 0) {
        Summariser summariser = new Summariser(read.finest(), this::keep);
        for (int finer = finest - 1; finer >= 0; finer--) {
          List<Row> summed = new ArrayList<>();
          scan(
              sourceOf(archive, all[finer]),
              0,
              row -> {
                summariser.add(row);
                summed.add(row.withoutGroups());
              });
          wanted = read.without(wanted, summed);
        }
        summariser.finish();
      }
      for (int coarser = finest + 1; coarser < all.length; coarser++) {
        scan(sourceOf(archive, all[coarser]), 0, this::keep);
      }
      if (read.lingers()) {
        scan(sourceOf(archive, Resolution.BEAT), Recall.LOOKBACK_US, this::keep);
      }
    }

    private Source sourceOf(Archive archive, Resolution resolution) {
      return visitor -> archive.shelf(Kind.of(resolution)).read(query, visitor);
    }

    private void scan(Source source, long lingerUs, Consumer<Row> action) throws IOException {
      wanted = read.without(wanted, kept);
      kept.clear();
      if (!wanted.isEmpty()) {
        meter.charge(STEPS_PER_FILE);
        Scan scan = new Scan(lingerUs, action);
        source.show(scan);
        scan.finish();
      }
    }

    void keep(Row row) {
      points += row.pointCount();
      if (points > MAX_POINTS) {
        throw new IllegalArgumentException(TOO_MUCH);
      }
      kept.add(row);
      found.computeIfAbsent(query, first -> new ArrayList<>()).add(row);
    }

    /** Decodes an entry only once the next has shown that it speaks for a step that is wanted. */
    final class Scan implements Entry.Visitor {
      private final long lingerUs;
      private final Consumer<Row> action;
      private @Nullable Entry pending;

      Scan(long lingerUs, Consumer<Row> action) {
        this.lingerUs = lingerUs;
        this.action = action;
      }

      @Override
      public boolean wants(long fromUs, long untilUs) {
        meter.charge(1);
        return read.wants(wanted, fromUs, untilUs + lingerUs);
      }

      @Override
      public void visit(Entry entry) {
        meter.charge(STEPS_PER_ENTRY + entry.body().length / BYTES_PER_STEP);
        if (!ledger.isOfCluster(entry, history)) {
          return;
        }
        // Summaries may overlap, since some are copies of another coordinator's.
        boolean isEnded =
            pending != null && RowCodec.isBeat(pending) && entry.fromUs() >= pending.fromUs();
        end(isEnded ? entry.fromUs() : Long.MAX_VALUE);
        pending = entry;
      }

      @Override
      public void onDamage(String file) {
        isWhole = false;
        troubles.note(Troubles.Kind.DAMAGED, file);
      }

      void finish() {
        end(Long.MAX_VALUE);
      }

      private void end(long endUs) {
        if (pending != null
            && read.wants(
                wanted, pending.fromUs(), Math.min(endUs, pending.untilUs() + lingerUs))) {
          action.accept(RowCodec.decode(pending, this::isWanted, history));
        }
        pending = null;
      }

      private boolean isWanted(TrackName name) {
        return passes.computeIfAbsent(name, first -> read.filter().passes(query, name, meter));
      }
    }
  }
}
