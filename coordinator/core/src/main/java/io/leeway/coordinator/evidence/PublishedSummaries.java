package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.TermSummary;
import io.leeway.link.Frame;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest summary that this coordinator has published of each term at one instant. Each
 * term that has been summarised has a numbered <i>entry</i>.
 */
final class PublishedSummaries {
  /** The other half of a frame is for the small summaries and the zones. */
  private static final int MAX_BYTES = Frame.MAX_BYTES / 2;

  private static final int MOST_BYTES_PER_WEIGHT = 3;
  private static final int MOST_OTHER_BYTES_PER_CELL = 16;

  /** A summary whose keys surely take no more than this is small, and always has room. */
  private static final int SMALL_BYTES = 400;

  private final KeyTable keys;
  private final Long2IntOpenHashMap entryByTerm = new Long2IntOpenHashMap();
  private final List<ResolvedTerm> terms = new ArrayList<>();

  /* By entry, where its summary is. One that has said nothing has none. */
  private final List<@Nullable Summaries> tables = new ArrayList<>();
  private final IntList rows = new IntArrayList();

  private long mostBytesInAll;

  PublishedSummaries(KeyTable keys) {
    this.keys = keys;
    entryByTerm.defaultReturnValue(-1);
  }

  /** Makes room for at least so many entries. */
  void expect(int entries) {
    entryByTerm.ensureCapacity(entries);
  }

  /** Returns a term's entry, and makes one if it has none. */
  int entryOf(ResolvedTerm term) {
    int entry = entryByTerm.putIfAbsent(term.key(), terms.size());
    if (entry >= 0) {
      terms.set(entry, term);
      return entry;
    }
    terms.add(term);
    tables.add(null);
    rows.add(0);
    return terms.size() - 1;
  }

  boolean has(ResolvedTerm term) {
    int entry = entryByTerm.get(term.key());
    return entry >= 0 && tables.get(entry) != null && terms.get(entry) == term;
  }

  TermSummary of(ResolvedTerm term) {
    int entry = entryByTerm.get(term.key());
    Summaries table = entry < 0 ? null : tables.get(entry);
    return table == null ? TermSummary.NOTHING : table.get(rows.getInt(entry));
  }

  /** Makes the last of some summaries an entry's, or else removes it because it is no news. */
  void offerLast(int entry, Summaries fresh) {
    int row = fresh.size() - 1;
    Summaries table = tables.get(entry);
    boolean isNews =
        table == null
            ? fresh.reporting(row) > 0 || !fresh.remarks(row).absences().isEmpty()
            : !fresh.isSame(row, table, rows.getInt(entry));
    if (!isNews) {
      fresh.removeLast();
      return;
    }
    mostBytesInAll -= mostBytesIfLarge(entry);
    tables.set(entry, fresh);
    rows.set(entry, row);
    mostBytesInAll += mostBytesIfLarge(entry);
  }

  /** Returns whether a row is the latest of its term. */
  boolean isLatest(Summaries table, int row) {
    int entry = entryByTerm.get(table.term(row));
    return tables.get(entry) == table && rows.getInt(entry) == row;
  }

  Summaries copyOf(LongPredicate wanted) {
    Summaries copy = new Summaries(keys, 0, 0);
    for (Long2IntMap.Entry entry : Long2IntMaps.fastIterable(entryByTerm)) {
      Summaries table = wanted.test(entry.getLongKey()) ? tables.get(entry.getIntValue()) : null;
      if (table != null) {
        copy.add(table, rows.getInt(entry.getIntValue()));
      }
    }
    return copy;
  }

  /**
   * Returns the terms that do not fit in one frame beside those with smaller summaries. Each zone's
   * keys have a limit, but a coordinator may own any number of zones.
   */
  List<ResolvedTerm> overflow() {
    if (mostBytesInAll <= MAX_BYTES) {
      return List.of();
    }
    long[] sizes = IntStream.range(0, terms.size()).mapToLong(this::mostBytesIfLarge).toArray();
    int[] large = IntStream.range(0, sizes.length).filter(entry -> sizes[entry] > 0).toArray();
    IntArrays.stableSort(large, (one, other) -> Long.compare(sizes[one], sizes[other]));
    List<ResolvedTerm> overflow = new ArrayList<>();
    SummaryWriter writer = new SummaryWriter();
    long bytes = 0;
    for (int entry : large) {
      Summaries table = tables.get(entry);
      if (table != null && bytes <= MAX_BYTES) {
        Summaries one = new Summaries(table.values().keys(), 1, 0);
        one.add(table, rows.getInt(entry));
        bytes += writer.encode(one, row -> true).length();
      } else {
        overflow.add(terms.get(entry));
      }
    }
    return overflow;
  }

  private long mostBytesIfLarge(int entry) {
    Summaries table = tables.get(entry);
    if (table == null) {
      return 0;
    }
    Rows values = table.values();
    int row = rows.getInt(entry);
    long bytes =
        MOST_BYTES_PER_WEIGHT * KeyedSummary.weightOf(values, row)
            + (long) MOST_OTHER_BYTES_PER_CELL * values.size(row);
    return bytes > SMALL_BYTES ? bytes : 0;
  }
}
