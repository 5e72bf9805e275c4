package io.leeway.model.roster;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.lang.ref.WeakReference;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One version of what a pair of relays serves: a site, or several small ones. It is the unit that
 * coordinators own. It builds its indexes on demand. Any thread may select members, since an answer
 * lists its missing ones only when asked; the rest is for one thread.
 */
public final class Zone {
  public static final int MAX_SOURCES = 20_000;

  /** A vacant slot is held while any of the dozen rosters that the catalog keeps has it filled. */
  public static final int MAX_SLOTS = 16 * MAX_SOURCES;

  /** Begins the name of each zone that holds sources which are expected and not enrolled. */
  public static final String NOT_ENROLLED = "(not enrolled)";

  /** No label has this name, so its index serves for every label that no member has. */
  private static final String ABSENT_LABEL = "";

  /** As many as one query can have. Its check, its groups and its terms all ask for the same. */
  private static final int PATTERNS_KEPT = 64;

  /** Up to an eighth of the members are tested one by one, and more by the index of values. */
  private static final int SHARE_THAT_IS_FEW = 8;

  private record AssumedRanges(List<Range> byPosition, @Nullable Range common) {}

  private final int number;
  private final String name;
  private final long version;
  private final List<Member> members;

  /** For each member that is in maintenance, by id: the instant from which it counts again. */
  private final SortedMap<String, Long> maintenance = new TreeMap<>();

  private final Map<String, BitSet> countingByMetric = new HashMap<>();
  private final Map<String, Map<String, Positions>> byLabel = new HashMap<>();

  /** Weak, because clients can select any number of sets. A slice stays while it is in use. */
  private final Map<Positions, WeakReference<Slice>> slices = new WeakHashMap<>();

  /** Who passes the latest regular expressions, oldest first. */
  private final Map<Matcher, BitSet> byPattern = new LinkedHashMap<>();

  private final Map<Metric, AssumedRanges> assumedRanges = new WeakHashMap<>();

  private @Nullable Set<String> labelNames;
  private @Nullable CommonNames commonNames;

  /**
   * Sorts the members.
   *
   * @param maintenanceUntilUs by source id; those of other zones are ignored
   */
  Zone(
      int number,
      String name,
      long version,
      Collection<Member> members,
      Map<String, Long> maintenanceUntilUs) {
    this.number = number;
    this.name = name;
    this.version = version;
    this.members = members.stream().sorted(Comparator.comparing(Member::id)).toList();
    for (Member member : members) {
      Long untilUs = maintenanceUntilUs.get(member.id());
      if (untilUs != null) {
        maintenance.put(member.id(), untilUs);
      }
    }
  }

  /**
   * Returns a zone that is in no roster, and holds the runs that a roster does not describe.
   *
   * @param runs in order of id, which gives their positions. An id may be repeated
   */
  public static Zone ofUndescribed(Roster roster, List<Member> runs) {
    return new Zone(roster.zones().size(), NOT_ENROLLED, roster.version(), runs, Map.of());
  }

  /** Returns the positions of a term's members here, as a new set. It remembers nothing. */
  public BitSet findMembers(Term term) {
    BitSet found = new BitSet();
    Positions selected = select(term.selector());
    if (selected != null) {
      selected.within(countingFor(MemberSet.metricOf(term))).addTo(found);
    }
    return found;
  }

  /** Its index in every roster that has it. */
  public int number() {
    return number;
  }

  public String name() {
    return name;
  }

  public long version() {
    return version;
  }

  /** Returns the members in order of id, which is not the order of their positions. */
  public Collection<Member> members() {
    return members;
  }

  /** Returns the member at a position, which must not be vacant. */
  public Member member(int position) {
    return members.get(position);
  }

  /** Returns how many positions the zone has, including the vacant ones. */
  public int slots() {
    return members.size();
  }

  /** Returns the positions that have members, as a new set. */
  public BitSet occupied() {
    BitSet occupied = new BitSet();
    occupied.set(0, slots());
    return occupied;
  }

  /** Returns how many members the zone has. */
  public int size() {
    return members.size();
  }

  /** Whether its members are known only from the inventory. Such a zone has no relays. */
  public boolean isOfUnenrolled() {
    return name.startsWith(NOT_ENROLLED);
  }

  /** For each member that is in maintenance, by id: the instant from which it counts again. */
  public SortedMap<String, Long> maintenance() {
    return Collections.unmodifiableSortedMap(maintenance);
  }

  /** The positions of those that have a metric and are not in maintenance. Not to be changed. */
  BitSet countingFor(String metric) {
    return countingByMetric.computeIfAbsent(metric, this::findCounting);
  }

  private BitSet findCounting(String metric) {
    BitSet counting = new BitSet();
    for (int position = 0; position < size(); position++) {
      Member member = members.get(position);
      counting.set(
          position,
          member.metrics().hasGaugeOrSeries(metric) && !maintenance.containsKey(member.id()));
    }
    return counting;
  }

  /** Each member's {@link Member#assumedRange}, by position. */
  public List<Range> assumedRanges(Metric metric) {
    return assumedRanges.computeIfAbsent(metric, this::findAssumedRanges).byPosition();
  }

  /** Null unless there are members, and all have the same {@link Member#assumedRange}. */
  public @Nullable Range commonAssumedRange(Metric metric) {
    return assumedRanges.computeIfAbsent(metric, this::findAssumedRanges).common();
  }

  /** Members with the same limit share one interval. */
  private AssumedRanges findAssumedRanges(Metric metric) {
    Map<Range, Range> distinct = new HashMap<>();
    List<Range> ranges =
        members.stream()
            .map(member -> member.assumedRange(metric))
            .map(range -> distinct.computeIfAbsent(range, first -> first))
            .toList();
    return distinct.size() == 1
        ? new AssumedRanges(Collections.nCopies(size(), ranges.get(0)), ranges.get(0))
        : new AssumedRanges(ranges, null);
  }

  /** Negative if the source is not here. */
  public int positionOf(String id) {
    int low = 0;
    int high = members.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = members.get(middle).id().compareTo(id);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  /** The members that have each value of a label. */
  public synchronized Map<String, Positions> byValueOf(String label) {
    Map<String, Positions> known = byLabel.get(label);
    return known != null
        ? known
        : byLabel.computeIfAbsent(labelNames().contains(label) ? label : ABSENT_LABEL, this::index);
  }

  /** The names of the labels that any of its members has. The caller must not change the set. */
  synchronized Set<String> labelNames() {
    if (labelNames == null) {
      labelNames = new HashSet<>(Set.of(Schema.ID, Schema.INSTANCE));
      for (Member member : members) {
        labelNames.addAll(member.labels().keySet());
      }
    }
    return labelNames;
  }

  synchronized CommonNames commonNames() {
    if (commonNames == null) {
      commonNames = CommonNames.ofAll(members.stream().map(CommonNames::of));
    }
    return commonNames;
  }

  /** Selectors that pick the same members here share one slice, and so the work done on it. */
  synchronized Slice sliceOf(Positions positions) {
    WeakReference<Slice> known = slices.get(positions);
    Slice slice = known == null ? null : known.get();
    if (slice == null) {
      slice = new Slice(this, positions);
      // A put alone would keep the old key, which this slice does not keep alive.
      slices.remove(positions);
      slices.put(positions, new WeakReference<>(slice));
    }
    return slice;
  }

  /** Null if it picks nobody. */
  synchronized @Nullable Positions select(Selector selector) {
    Positions chosen = null;
    for (Matcher matcher : selector.matchers()) {
      String value = matcher.onlyValue();
      if (value != null) {
        Positions having = byValueOf(matcher.label()).get(value);
        if (having == null) {
          return null;
        }
        chosen = chosen == null ? having : chosen.alsoIn(having);
      }
    }
    chosen = chosen == null ? Positions.upTo(size()) : chosen;
    for (Matcher matcher : selector.matchers()) {
      if (matcher.onlyValue() == null && chosen.size() > 0) {
        chosen = passingAmong(chosen, matcher);
      }
    }
    return chosen.size() == 0 ? null : chosen;
  }

  /** Each of a query's groups has few members, and must not cost a look at the whole zone. */
  private Positions passingAmong(Positions chosen, Matcher matcher) {
    if (matcher.instructions() > 0) {
      return chosen.within(passingPattern(matcher));
    } else if (chosen.size() > size() / SHARE_THAT_IS_FEW) {
      return chosen.within(match(matcher));
    }
    return chosen.where(position -> matcher.accepts(members.get(position).label(matcher.label())));
  }

  private BitSet passingPattern(Matcher matcher) {
    BitSet passing = byPattern.computeIfAbsent(matcher, this::match);
    if (byPattern.size() > PATTERNS_KEPT) {
      byPattern.remove(byPattern.keySet().iterator().next());
    }
    return passing;
  }

  private BitSet match(Matcher matcher) {
    BitSet passing = new BitSet();
    byValueOf(matcher.label())
        .forEach(
            (value, positions) -> {
              if (matcher.accepts(value)) {
                positions.addTo(passing);
              }
            });
    return passing;
  }

  private Map<String, Positions> index(String label) {
    Map<String, BitSet> sets = new HashMap<>();
    for (int position = 0; position < size(); position++) {
      sets.computeIfAbsent(members.get(position).label(label), value -> new BitSet()).set(position);
    }
    Map<String, Positions> index = new HashMap<>();
    sets.forEach((value, set) -> index.put(value, Positions.of(set)));
    return index;
  }

  void write(WireWriter out) {
    out.unsigned(number).text(name).unsigned(version).list(members, Member::write);
    out.list(maintenance.entrySet(), (one, o) -> o.text(one.getKey()).signed(one.getValue()));
  }

  static Zone read(WireReader in) {
    return new Zone(
        in.index(), in.text(), in.unsigned(), in.list(Member::read), readMaintenance(in));
  }

  private static Map<String, Long> readMaintenance(WireReader in) {
    Map<String, Long> untilUs = new HashMap<>();
    for (int left = in.length(); left > 0; left--) {
      untilUs.put(in.text(), in.signed());
    }
    return untilUs;
  }
}
