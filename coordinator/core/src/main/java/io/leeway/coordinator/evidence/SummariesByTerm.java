package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.TermSummary;
import io.leeway.link.evidence.LastReports;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds each sender's latest summary of a term among the partials of one instant. A term has a
 * chain of numbered <i>entries</i> in the order of their senders' names, so that every coordinator
 * adds them up alike. The entry that heads a chain has no summary, and keeps their merge.
 */
final class SummariesByTerm {
  /** Ends every chain. */
  static final int END = 0;

  /** What one coordinator has said of the instant since its last first partial. */
  static final class PeerPartial {
    final String name;
    final long rosterVersion;
    final BitSet zones = new BitSet();

    /** By zone, the last reports that its sender had told when its latest part came. */
    Map<Integer, LastReports> lastReports = Map.of();

    final Int2ObjectMap<Partial.Covered> covered = new Int2ObjectOpenHashMap<>();
    final BitSet lateZones = new BitSet();
    boolean isCounted;

    /** The place of its name among those of all the senders. */
    int rank;

    PeerPartial(String name, long rosterVersion) {
      this.name = name;
      this.rosterVersion = rosterVersion;
    }
  }

  private final Long2IntOpenHashMap headByTerm = new Long2IntOpenHashMap();
  private final List<PeerPartial> everySender = new ArrayList<>();
  private int[] next = {END};
  private int[] rows = new int[1];
  private PeerPartial[] senders = new PeerPartial[1];
  private Summaries[] tables = new Summaries[1];
  private @Nullable TermSummary[] merges = new TermSummary[1];
  private int size = 1;

  void addAll(PeerPartial sender, Summaries table) {
    if (!everySender.contains(sender)) {
      everySender.add(sender);
      List<String> names = everySender.stream().map(one -> one.name).sorted().toList();
      everySender.forEach(one -> one.rank = names.indexOf(one.name));
    }
    makeRoom(size + 2 * table.size());
    headByTerm.ensureCapacity(table.size());
    for (int row = 0; row < table.size(); row++) {
      int before = headByTerm.putIfAbsent(table.term(row), size);
      before = before == END ? size++ : before;
      merges[before] = null;
      while (next[before] != END && senders[next[before]].rank < sender.rank) {
        before = next[before];
      }
      if (next[before] == END || senders[next[before]].rank != sender.rank) {
        next[size] = next[before];
        next[before] = size++;
      }
      int entry = next[before];
      senders[entry] = sender;
      tables[entry] = table;
      rows[entry] = row;
    }
  }

  /** Returns the first of a term's entries whose sender is counted. */
  int first(ResolvedTerm term) {
    return next(headByTerm.get(term.key()));
  }

  /** Returns the next entry whose sender is counted. */
  int next(int entry) {
    int later = next[entry];
    while (later != END && !senders[later].isCounted) {
      later = next[later];
    }
    return later;
  }

  /** Returns a counted sender's entry of a term, or {@link #END}. */
  int find(ResolvedTerm term, PeerPartial sender) {
    int entry = first(term);
    while (entry != END && senders[entry] != sender) {
      entry = next(entry);
    }
    return entry;
  }

  PeerPartial sender(int entry) {
    return senders[entry];
  }

  Summaries table(int entry) {
    return tables[entry];
  }

  int row(int entry) {
    return rows[entry];
  }

  /** Returns null unless a term has been merged since its last change. */
  @Nullable TermSummary mergeOf(ResolvedTerm term) {
    return merges[headByTerm.get(term.key())];
  }

  void keepMerge(ResolvedTerm term, TermSummary merged) {
    int head = headByTerm.get(term.key());
    if (head != END) {
      merges[head] = merged;
    }
  }

  void forgetMerges() {
    Arrays.fill(merges, null);
  }

  private void makeRoom(int entries) {
    if (entries > next.length) {
      int room = Math.max(entries, next.length + next.length / 2);
      next = Arrays.copyOf(next, room);
      rows = Arrays.copyOf(rows, room);
      senders = Arrays.copyOf(senders, room);
      tables = Arrays.copyOf(tables, room);
      merges = Arrays.copyOf(merges, room);
    }
  }
}
