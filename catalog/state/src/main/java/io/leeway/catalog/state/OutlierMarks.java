package io.leeway.catalog.state;

import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which sources have been heard outside their assumed ranges. It is in the catalog so that it
 * outlasts a restart of every coordinator, and a new declaration of the metric.
 */
public final class OutlierMarks {
  /** The marks of retired sources are dropped in bulk, since one may still count for a beat. */
  private static final int SPARE_SOURCES = 1_000;

  /** So that each entry of a backup fits a command. */
  private static final int SOURCES_SAVED_TOGETHER = 500;

  /** What is known of one source in one metric. The order is part of the wire format. */
  public enum Mark {
    /** It was last heard above its range. */
    ABOVE,
    /** It was last heard below its range. */
    BELOW,
    /** It has been above its range, which a window or an offset may still show. */
    WAS_ABOVE,
    /** It has been below its range. */
    WAS_BELOW,
    /** It has not been heard since the metric's maximum was declared or lowered. */
    UNCHECKED_ABOVE,
    /** The same for the minimum. */
    UNCHECKED_BELOW,
    /**
     * As {@link #UNCHECKED_ABOVE}, for queries of series. A gauge's last value does not clear it,
     * and it is also set while no query compares the source's series with the maximum.
     */
    UNHEARD_ABOVE,
    /** The same for the minimum. */
    UNHEARD_BELOW;

    private static final int COUNT = values().length;

    /** Returns its place among a source's marks, for the metric with this index. */
    public int bitFor(int metric) {
      return metric * COUNT + ordinal();
    }

    public static Mark ofBit(int bit) {
      return values()[bit % COUNT];
    }

    public static int metricOf(int bit) {
      return bit / COUNT;
    }
  }

  /** Takes some marks from a source, and then gives it some. */
  public record Change(String source, BitSet cleared, BitSet set) {
    /** Returns whether it says that the source was heard outside a range. */
    public boolean setsBreach() {
      return set.stream().anyMatch(bit -> bit % Mark.COUNT <= Mark.WAS_BELOW.bitFor(0));
    }

    void write(WireWriter out) {
      out.text(source).bits(cleared).bits(set);
    }

    static Change read(WireReader in) {
      return new Change(in.text(), in.bits(), in.bits());
    }
  }

  /**
   * The marks that some sources all have, by the names of their metrics, which another catalog may
   * number otherwise. A whole fleet has the same ones just after a declaration.
   */
  public record Saved(List<String> sources, SortedMap<String, List<Mark>> marks) {
    public Saved {
      sources = List.copyOf(sources);
      marks = new TreeMap<>(marks);
      marks.replaceAll((metric, ofMetric) -> List.copyOf(ofMetric));
    }

    void write(WireWriter out) {
      out.texts(sources)
          .list(
              marks.entrySet(),
              (ofMetric, o) ->
                  o.text(ofMetric.getKey()).list(ofMetric.getValue(), (mark, w) -> w.choice(mark)));
    }

    static Saved read(WireReader in) {
      List<String> sources = in.texts();
      SortedMap<String, List<Mark>> marks = new TreeMap<>();
      for (int left = in.length(); left > 0; left--) {
        marks.put(in.text(), in.list(each -> each.choice(Mark.values())));
      }
      return new Saved(sources, marks);
    }
  }

  private final Map<String, BitSet> bySource = new LinkedHashMap<>();
  private long changes;

  /* These are the count of changes at the last that was of any zone, and of each one by its number. */
  private long allChangedAt;
  private final Map<Integer, Long> zoneChangedAt = new HashMap<>();

  /** Returns null if the source has no marks. The caller must not change the set. */
  public @Nullable BitSet of(String source) {
    return bySource.get(source);
  }

  public boolean isEmpty() {
    return bySource.isEmpty();
  }

  /** Rises whenever a mark may have changed. */
  public long changes() {
    return changes;
  }

  /**
   * Returns whether the marks of a zone's members may have changed since {@link #changes} was some
   * number. Only the latest version of a zone is told apart from the others.
   */
  public boolean mayDifferIn(Zone zone, long since, RosterHistory rosters) {
    return since != changes
        && (zone != rosters.latest().zone(zone.number())
            || since < Math.max(allChangedAt, zoneChangedAt.getOrDefault(zone.number(), 0L)));
  }

  void apply(List<Change> all, RosterHistory rosters) {
    changes++;
    for (Change change : all) {
      Zone home = rosters.zoneOf(change.source());
      if (home != null) {
        zoneChangedAt.put(home.number(), changes);
        BitSet marks = bySource.computeIfAbsent(change.source(), first -> new BitSet());
        marks.andNot(change.cleared());
        marks.or(change.set());
        if (marks.isEmpty()) {
          bySource.remove(change.source());
        }
      }
    }
    if (bySource.size() > rosters.sources() + SPARE_SOURCES) {
      bySource.keySet().removeIf(source -> rosters.member(source) == null);
    }
  }

  /** Marks these sources, since any may last have been heard outside a narrower range. */
  void markAll(Mark mark, int metric, List<String> sources) {
    allChangedAt = ++changes;
    sources.forEach(
        source -> bySource.computeIfAbsent(source, first -> new BitSet()).set(mark.bitFor(metric)));
  }

  /** Returns the marks of the roster's sources in declared metrics, for a backup. */
  public List<Saved> save(RosterHistory rosters) {
    Roster roster = rosters.latest();
    Map<Integer, String> names = new HashMap<>();
    roster
        .declaredMetrics()
        .forEach(metric -> names.put(roster.metricIndex(metric.name()), metric.name()));
    BitSet ofDeclared = new BitSet();
    names.keySet().forEach(index -> ofDeclared.set(index * Mark.COUNT, (index + 1) * Mark.COUNT));
    Map<BitSet, List<String>> byMarks = new LinkedHashMap<>();
    new TreeMap<>(bySource)
        .forEach(
            (source, all) -> {
              BitSet marks = (BitSet) all.clone();
              marks.and(ofDeclared);
              if (!marks.isEmpty() && rosters.member(source) != null) {
                byMarks.computeIfAbsent(marks, first -> new ArrayList<>()).add(source);
              }
            });
    List<Saved> saved = new ArrayList<>();
    byMarks.forEach(
        (marks, sources) -> {
          SortedMap<String, List<Mark>> named = named(marks, names);
          for (int from = 0; from < sources.size(); from += SOURCES_SAVED_TOGETHER) {
            int to = Math.min(sources.size(), from + SOURCES_SAVED_TOGETHER);
            saved.add(new Saved(sources.subList(from, to), named));
          }
        });
    return saved;
  }

  private static SortedMap<String, List<Mark>> named(BitSet marks, Map<Integer, String> metrics) {
    SortedMap<String, List<Mark>> named = new TreeMap<>();
    for (int bit : marks.stream().toArray()) {
      named
          .computeIfAbsent(metrics.get(Mark.metricOf(bit)), first -> new ArrayList<>())
          .add(Mark.ofBit(bit));
    }
    return named;
  }

  void restore(List<Saved> all, RosterHistory rosters) {
    List<Change> additions = new ArrayList<>();
    for (Saved saved : all) {
      BitSet set = new BitSet();
      saved
          .marks()
          .forEach(
              (name, marks) -> {
                int metric = rosters.latest().metricIndex(name);
                if (metric >= 0) {
                  marks.forEach(mark -> set.set(mark.bitFor(metric)));
                }
              });
      saved.sources().forEach(source -> additions.add(new Change(source, new BitSet(), set)));
    }
    apply(additions, rosters);
  }

  /**
   * A source that enrols anew starts without marks. One that the inventory has kept on the roster
   * is missing until it is heard, so it keeps those that a report will clear.
   */
  void onEnrolment(String source, boolean wasOnRoster) {
    BitSet marks = bySource.get(source);
    if (marks == null) {
      return;
    }
    changes++;
    for (int metric = 0; metric * Mark.COUNT < marks.length(); metric++) {
      marks.clear(Mark.WAS_ABOVE.bitFor(metric));
      marks.clear(Mark.WAS_BELOW.bitFor(metric));
    }
    if (!wasOnRoster || marks.isEmpty()) {
      bySource.remove(source);
    }
  }

  /** A new metric may take the index of one that was deleted. */
  void forgetMetric(int metric) {
    allChangedAt = ++changes;
    bySource.values().forEach(marks -> marks.clear(metric * Mark.COUNT, (metric + 1) * Mark.COUNT));
  }

  void write(WireWriter out) {
    out.list(bySource.entrySet(), (one, o) -> o.text(one.getKey()).bits(one.getValue()));
  }

  void read(WireReader in) {
    for (int left = in.length(); left > 0; left--) {
      bySource.put(in.text(), in.bits());
    }
  }
}
