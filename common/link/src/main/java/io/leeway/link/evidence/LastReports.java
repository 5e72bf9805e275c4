package io.leeway.link.evidence;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last reports of one zone's missing servers. It never changes, so an instant may keep it. */
public final class LastReports {
  public static final LastReports NONE = new LastReports(new LastReport[0], new int[0], 0);

  private static final long BYTES_PER_ZONE = 1 << 20;
  private static final long BYTES_PER_SLOT = 1 << 10;

  /**
   * What takes one zone's reports to the next.
   *
   * @param told the reports that are new, or replace those of their servers
   * @param withdrawn the servers that no longer have one
   */
  public record Changes(List<LastReport> told, List<String> withdrawn) {
    public static final Changes NONE = new Changes(List.of(), List.of());

    public boolean isEmpty() {
      return told.isEmpty() && withdrawn.isEmpty();
    }

    public long weight() {
      return told.stream().mapToLong(LastReport::weight).sum() + withdrawn.size();
    }

    public void write(WireWriter out) {
      out.list(told, LastReport::write).texts(withdrawn);
    }

    public static Changes read(WireReader in) {
      return new Changes(in.list(LastReport::read), in.texts());
    }
  }

  /** A change copies them all, which in this order reads none but those that it changes. */
  private static final Comparator<String> BY_HASH =
      Comparator.comparingInt(String::hashCode).thenComparing(Comparator.naturalOrder());

  /* These are in that order of the servers' ids. */
  private final LastReport[] reports;
  private final int[] hashes;
  private final long weight;
  private final Object version = new Object();

  private LastReports(LastReport[] reports, int[] hashes, long weight) {
    this.reports = reports;
    this.hashes = hashes;
    this.weight = weight;
  }

  /** Returns how much the reports of a zone with so many slots may weigh together. */
  public static long roomFor(int slots) {
    return BYTES_PER_ZONE + BYTES_PER_SLOT * slots;
  }

  public @Nullable LastReport of(String server) {
    int place = placeOf(server);
    return place < 0 ? null : reports[place];
  }

  /** Returns what {@link Arrays#binarySearch} would. */
  private int placeOf(String server) {
    int hash = server.hashCode();
    int low = 0;
    int high = hashes.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order =
          hashes[middle] == hash
              ? reports[middle].server().compareTo(server)
              : Integer.compare(hashes[middle], hash);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  /** Returns an object that stands for just these reports, and does not keep them in memory. */
  public Object version() {
    return version;
  }

  public long weight() {
    return weight;
  }

  public Collection<LastReport> all() {
    return Collections.unmodifiableList(Arrays.asList(reports));
  }

  /** Applies some changes. A server whose new report does not fit in the room has none. */
  public LastReports with(Changes changes, long room) {
    if (changes.isEmpty()) {
      return this;
    }
    BitSet dropped = new BitSet(reports.length);
    long nextWeight = weight;
    for (String server : changes.withdrawn()) {
      nextWeight -= drop(server, dropped);
    }
    for (LastReport report : changes.told()) {
      nextWeight -= drop(report.server(), dropped);
    }
    SortedMap<String, LastReport> added = new TreeMap<>(BY_HASH);
    for (LastReport report : changes.told()) {
      if (nextWeight + report.weight() <= room) {
        nextWeight += report.weight() - weightOf(added.put(report.server(), report));
      }
    }
    return mergedWith(added.values(), dropped, nextWeight);
  }

  /** Marks a server's report, and returns the weight that this frees. */
  private int drop(String server, BitSet dropped) {
    int place = placeOf(server);
    if (place < 0 || dropped.get(place)) {
      return 0;
    }
    dropped.set(place);
    return reports[place].weight();
  }

  private LastReports mergedWith(Collection<LastReport> added, BitSet dropped, long nextWeight) {
    LastReport[] next = new LastReport[reports.length - dropped.cardinality() + added.size()];
    int[] nextHashes = new int[next.length];
    Iterator<LastReport> rest = added.iterator();
    for (int size = 0, old = 0; size < next.length; ) {
      LastReport report = rest.hasNext() ? rest.next() : null;
      int place = report == null ? reports.length : placeOf(report.server());
      for (int end = place < 0 ? -place - 1 : place; old < end; old++) {
        if (!dropped.get(old)) {
          next[size] = reports[old];
          nextHashes[size++] = hashes[old];
        }
      }
      if (report != null) {
        next[size] = report;
        nextHashes[size++] = report.server().hashCode();
      }
    }
    return new LastReports(next, nextHashes, nextWeight);
  }

  public Changes changesSince(LastReports older) {
    return older == this
        ? Changes.NONE
        : new Changes(
            notKeptBy(older).stream()
                .filter(report -> !report.equals(older.of(report.server())))
                .toList(),
            older.notKeptBy(this).stream()
                .map(LastReport::server)
                .filter(server -> of(server) == null)
                .toList());
  }

  /** Returns those whose very objects another version lacks. A change keeps all the others. */
  @SuppressWarnings("ReferenceEquality")
  public List<LastReport> notKeptBy(LastReports other) {
    List<LastReport> lacked = new ArrayList<>();
    for (int own = 0, near = 0; own < reports.length; own++) {
      while (near < other.hashes.length && other.hashes[near] < hashes[own]) {
        near++;
      }
      boolean isKept =
          near < other.hashes.length
              && other.hashes[near] == hashes[own]
              && (other.reports[near] == reports[own]
                  || other.of(reports[own].server()) == reports[own]);
      if (!isKept) {
        lacked.add(reports[own]);
      }
    }
    return lacked;
  }

  private static int weightOf(@Nullable LastReport report) {
    return report == null ? 0 : report.weight();
  }
}
