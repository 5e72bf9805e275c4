package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of what a pair of relays serves: a site, or several small ones. It is the unit that
 * coordinators own.
 *
 * <p>Each member has a <i>position</i>, or slot, by which frames name it. A server keeps its slot
 * from one version to the next, so a slot may be vacant.
 *
 * <p>A zone builds its indexes on demand. Any thread may select members, since an answer lists its
 * missing ones only when asked; the rest is for one thread.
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

  /** So many members are searched for one that has the same names as a server that has changed. */
  private static final int PEERS_TRIED = 32;

  /** In a zone with up to so many slots, an id is first looked for by its hash. */
  private static final int SLOTS_SCANNED = 1_024;

  /** An earlier version's index of a label, and all that has changed since. */
  private record OldIndex(Map<String, Positions> byValue, List<SlotChange> changes) {}

  private record AssumedRanges(List<Range> byPosition, @Nullable Range common) {}

  /** The groups that are in use. They are held weakly, since clients can select any number. */
  private static final class Groups {
    private final Map<Positions, WeakReference<Positions>> known = new WeakHashMap<>();

    synchronized Positions intern(Positions positions) {
      WeakReference<Positions> reference = known.get(positions);
      Positions equal = reference == null ? null : reference.get();
      if (equal == null) {
        known.put(positions, new WeakReference<>(positions));
      }
      return equal == null ? positions : equal;
    }
  }

  private final int number;
  private final String name;
  private final boolean isOfUnenrolled;
  private final long version;
  private long revision;
  private final @Nullable Member[] bySlot;

  /** The occupied slots, in the order of their members' ids. */
  private final int[] slotsById;

  /** By slot, the hash of its member's id. To fetch the ids themselves would miss the cache. */
  private final int[] hashes;

  private final BitSet occupied = new BitSet();

  /** For each member that is in maintenance, by id: the instant from which it counts again. */
  private final SortedMap<String, Long> maintenance = new TreeMap<>();

  /** The least of those instants. */
  private final long firstExpiryUs;

  private final Map<String, BitSet> countingByMetric = new HashMap<>();
  private final Map<String, Map<String, Positions>> byLabel = new HashMap<>();

  /** Most versions are never searched, so an index follows the changes only when it is needed. */
  private final Map<String, OldIndex> oldByLabel = new HashMap<>();

  /** All versions of the zone share one. */
  private Groups groups = new Groups();

  /** Who passes the latest regular expressions, oldest first. */
  private final Map<Matcher, BitSet> byPattern = new LinkedHashMap<>();

  private final Map<Metric, AssumedRanges> assumedRanges = new WeakHashMap<>();

  private SharedNames names = new SharedNames();
  private @Nullable ZoneBytes bytes;
  private @Nullable Boolean hasLimits;

  /**
   * Gives the members the first slots, in order of id.
   *
   * @param maintenanceUntilUs by source id; those of other zones are ignored
   */
  Zone(
      int number,
      String name,
      long version,
      Collection<Member> members,
      Map<String, Long> maintenanceUntilUs) {
    this(
        number,
        name,
        version,
        members.stream().sorted(Comparator.comparing(Member::id)).toArray(Member[]::new),
        IntStream.range(0, members.size()).toArray(),
        maintenanceUntilUs);
  }

  private Zone(
      int number,
      String name,
      long version,
      @Nullable Member[] bySlot,
      int[] slotsById,
      Map<String, Long> maintenanceUntilUs) {
    this(number, name, version, bySlot, slotsById, hashesOf(bySlot), maintenanceUntilUs);
  }

  private Zone(
      int number,
      String name,
      long version,
      @Nullable Member[] bySlot,
      int[] slotsById,
      int[] hashes,
      Map<String, Long> maintenanceUntilUs) {
    this.hashes = hashes;
    this.number = number;
    this.name = name;
    this.isOfUnenrolled = name.startsWith(NOT_ENROLLED);
    this.version = version;
    this.revision = version;
    this.bySlot = bySlot;
    this.slotsById = slotsById;
    for (int slot : slotsById) {
      occupied.set(slot);
      Long untilUs =
          maintenanceUntilUs.isEmpty() ? null : maintenanceUntilUs.get(member(slot).id());
      if (untilUs != null) {
        maintenance.put(member(slot).id(), untilUs);
      }
    }
    this.firstExpiryUs = maintenance.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  private static int[] hashesOf(@Nullable Member[] bySlot) {
    int[] hashes = new int[bySlot.length];
    for (int slot = 0; slot < bySlot.length; slot++) {
      Member member = bySlot[slot];
      hashes[slot] = member == null ? 0 : member.id().hashCode();
    }
    return hashes;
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

  /** Returns the positions that a selector picks, in maintenance or not, as a new set. */
  public BitSet findSelected(Selector selector) {
    BitSet found = new BitSet();
    requireNonNullElse(select(selector), Positions.NONE).addTo(found);
    return found;
  }

  /** Returns a zone as it is before it is opened. */
  public static Zone empty(int number, String name) {
    return new Zone(number, name, 0, List.of(), Map.of());
  }

  /**
   * Returns the next version, in which every server that stays has the slot that it has here.
   *
   * @param changes by id, the record of each server that joins or changes, and null for each that
   *     leaves
   * @param held the vacant slots that no newcomer may have yet
   */
  public Zone next(
      long nextVersion,
      SortedMap<String, @Nullable Member> changes,
      BitSet held,
      Map<String, Long> maintenanceUntilUs) {
    // Arrays of one type are copied without a look at each member.
    @Nullable Member[] slots = Arrays.copyOf(bySlot, slots() + changes.size());
    int[] nextHashes = Arrays.copyOf(hashes, slots.length);
    int used = slots();
    IntList order = new IntArrayList(size() + changes.size());
    BitSet taken = occupied();
    taken.or(held);
    int copied = 0;
    for (Map.Entry<String, @Nullable Member> change : changes.entrySet()) {
      int rank = rankOf(change.getKey());
      int before = rank < 0 ? -rank - 1 : rank;
      order.addElements(order.size(), slotsById, copied, before - copied);
      copied = rank < 0 ? before : rank + 1;
      int slot = rank < 0 ? taken.nextClearBit(0) : slotsById[rank];
      if (change.getValue() != null) {
        taken.set(slot);
        order.add(slot);
        used = Math.max(used, slot + 1);
      }
      if (slot < used) {
        slots[slot] = change.getValue();
        nextHashes[slot] = change.getValue() == null ? 0 : change.getKey().hashCode();
      }
    }
    order.addElements(order.size(), slotsById, copied, size() - copied);
    Zone next =
        new Zone(
            number,
            name,
            nextVersion,
            Arrays.copyOf(slots, used),
            order.toIntArray(),
            Arrays.copyOf(nextHashes, used),
            maintenanceUntilUs);
    handOverTo(next);
    return next;
  }

  /**
   * Returns a version that the catalog does not have, and that has no place in the order of its
   * versions.
   *
   * @param seated the servers that join, by the slots that they take, which may be vacated ones
   */
  public Zone derived(
      long derivedVersion,
      BitSet vacated,
      SortedMap<Integer, Member> seated,
      Map<String, Long> maintenanceUntilUs) {
    @Nullable Member[] slots =
        Arrays.copyOf(bySlot, Math.max(slots(), seated.isEmpty() ? 0 : seated.lastKey() + 1));
    IntList order = new IntArrayList(slotsById);
    order.removeIf((int slot) -> vacated.get(slot));
    vacated.stream().forEach(slot -> slots[slot] = null);
    seated.forEach(
        (slot, member) -> {
          slots[slot] = member;
          order.add(slot.intValue());
        });
    order.sort(
        (int one, int other) ->
            requireNonNull(slots[one]).id().compareTo(requireNonNull(slots[other]).id()));
    Zone next =
        new Zone(number, name, derivedVersion, slots, order.toIntArray(), maintenanceUntilUs);
    next.revision = revision;
    handOverTo(next);
    return next;
  }

  /** Returns the catalog's revision that this version is, or is derived from. */
  public long revision() {
    return revision;
  }

  /**
   * Gives the next version what this one has worked out, so that it need not look at every member.
   */
  private synchronized void handOverTo(Zone next) {
    next.groups = groups;
    List<SlotChange> changes = SlotChange.between(this, next);
    next.bytes = bytes == null ? null : bytes.after(changes);
    if (!hasLimits()) {
      next.hasLimits = changes.stream().anyMatch(change -> !change.member().limits().isEmpty());
    }
    countingByMetric.forEach(
        (metric, known) -> {
          BitSet counting = BitSet.valueOf(known.toLongArray());
          changes.forEach(
              change ->
                  counting.set(change.position(), change.joins() && change.countsFor(metric)));
          next.countingByMetric.put(metric, counting);
        });
    oldByLabel.forEach(
        (label, old) -> {
          List<SlotChange> all = new ArrayList<>(old.changes());
          all.addAll(changes);
          next.inherit(label, new OldIndex(old.byValue(), all));
        });
    byLabel.forEach((label, known) -> next.inherit(label, new OldIndex(known, changes)));
    BitSet staying = occupied();
    changes.forEach(change -> staying.clear(change.position()));
    if (changes.stream().allMatch(change -> hasSameNamesAsAny(change.member(), staying))) {
      next.names = names;
    }
  }

  private void inherit(String label, OldIndex old) {
    if (!label.equals(ABSENT_LABEL) && old.changes().size() <= size() / SHARE_THAT_IS_FEW) {
      oldByLabel.put(label, old);
    }
  }

  private boolean hasSameNamesAsAny(Member changed, BitSet peers) {
    int peer = peers.nextSetBit(0);
    for (int left = PEERS_TRIED; left > 0 && peer >= 0; left--) {
      if (member(peer).hasSameNamesAs(changed)) {
        return true;
      }
      peer = peers.nextSetBit(peer + 1);
    }
    return false;
  }

  private Map<String, Positions> findIndex(String label) {
    OldIndex old = oldByLabel.remove(label);
    return old == null ? index(label) : indexAfter(old.byValue(), label, old.changes());
  }

  private static Map<String, Positions> indexAfter(
      Map<String, Positions> before, String label, List<SlotChange> changes) {
    Map<String, Positions> after = new HashMap<>(before);
    for (SlotChange change : changes) {
      after.compute(
          change.member().label(label),
          (value, known) -> {
            Positions now = requireNonNullElse(known, Positions.NONE).after(List.of(change));
            return now.size() == 0 ? null : now;
          });
    }
    return after;
  }

  /** Returns whether another version is known to have the same names of labels and metrics. */
  boolean sharesNamesWith(Zone other) {
    return names == other.names;
  }

  /** Returns the members, without those that have the same names as the one before. */
  private Stream<Member> unlikeTheLast() {
    return IntStream.range(0, size())
        .filter(
            rank ->
                rank == 0 || !member(slotsById[rank]).hasSameNamesAs(member(slotsById[rank - 1])))
        .mapToObj(rank -> member(slotsById[rank]));
  }

  /** Returns the most heap that its members take. */
  public long heapBytes() {
    if (bytes == null) {
      bytes = ZoneBytes.measure(members());
    }
    return bytes.most();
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
    return new AbstractList<>() {
      @Override
      public Member get(int rank) {
        return member(slotsById[rank]);
      }

      @Override
      public int size() {
        return slotsById.length;
      }
    };
  }

  /** Returns the member at a position, which must not be vacant. */
  public Member member(int position) {
    return requireNonNull(bySlot[position], "the slot is vacant");
  }

  /** Returns the member at a position, or null if the zone has none there. */
  public @Nullable Member occupant(int position) {
    return position < bySlot.length ? bySlot[position] : null;
  }

  /** Returns how many positions the zone has, including the vacant ones. */
  public int slots() {
    return bySlot.length;
  }

  /** Returns the positions that have members, as a new set. */
  public BitSet occupied() {
    return BitSet.valueOf(occupied.toLongArray());
  }

  /** Returns whether each of these positions has a member. */
  public boolean hasAll(BitSet positions) {
    BitSet vacant = new BitSet();
    vacant.or(positions);
    vacant.andNot(occupied);
    return vacant.isEmpty();
  }

  /** Returns those of a slice's members that this version of their zone has just the same. */
  public Positions unchangedOf(Slice slice) {
    Zone other = slice.zone();
    return other.version == version
        ? slice.positions()
        : slice.positions().where(position -> other.member(position).equals(occupant(position)));
  }

  /** Returns the positions at which another version differs, in its member or in maintenance. */
  public BitSet positionsUnlike(Zone other) {
    BitSet unlike = new BitSet();
    if (other == this) {
      return unlike;
    }
    for (int position = Math.max(slots(), other.slots()) - 1; position >= 0; position--) {
      if (!Objects.equals(occupant(position), other.occupant(position))) {
        unlike.set(position);
      }
    }
    if (!maintenance.isEmpty() || !other.maintenance.isEmpty()) {
      BitSet resting = inMaintenance();
      resting.xor(other.inMaintenance());
      unlike.or(resting);
    }
    return unlike;
  }

  private BitSet inMaintenance() {
    BitSet positions = new BitSet();
    maintenance.keySet().forEach(id -> positions.set(positionOf(id)));
    return positions;
  }

  /** Searches for a term's members. A {@link MemberSet} of this version already knows them. */
  public Positions membersOf(Term term) {
    Positions selected = select(term.selector());
    return selected == null
        ? Positions.NONE
        : selected.within(countingFor(MemberSet.metricOf(term)));
  }

  /** Returns how many members the zone has. */
  public int size() {
    return slotsById.length;
  }

  /** Whether its members are known only from the inventory. Such a zone has no relays. */
  public boolean isOfUnenrolled() {
    return isOfUnenrolled;
  }

  /** For each member that is in maintenance, by id: the instant from which it counts again. */
  public SortedMap<String, Long> maintenance() {
    return Collections.unmodifiableSortedMap(maintenance);
  }

  /** Returns when the first member's maintenance ends, or the greatest time if none is in any. */
  long firstExpiryUs() {
    return firstExpiryUs;
  }

  /**
   * The positions of those that may have a metric and are not in maintenance. Not to be changed.
   */
  synchronized BitSet countingFor(String metric) {
    if (countingByMetric.size() > Roster.METRICS_KEPT) {
      countingByMetric.clear();
    }
    return countingByMetric.computeIfAbsent(metric, this::findCounting);
  }

  private BitSet findCounting(String metric) {
    BitSet counting = new BitSet();
    for (int position : slotsById) {
      Member member = member(position);
      counting.set(
          position, member.metrics().mayHave(metric) && !maintenance.containsKey(member.id()));
    }
    return counting;
  }

  /** Returns whether any member has a limit of its own. If none has, all have the same ranges. */
  public synchronized boolean hasLimits() {
    if (hasLimits == null) {
      hasLimits = members().stream().anyMatch(member -> !member.limits().isEmpty());
    }
    return hasLimits;
  }

  /** Each member's {@link Member#assumedRange}, by position. */
  public List<Range> assumedRanges(Metric metric) {
    return hasLimits()
        ? assumedRanges.computeIfAbsent(metric, this::findAssumedRanges).byPosition()
        : Collections.nCopies(slots(), metric.range());
  }

  /** Null unless there are members, and all have the same {@link Member#assumedRange}. */
  public @Nullable Range commonAssumedRange(Metric metric) {
    return size() == 0 || hasLimits()
        ? assumedRanges.computeIfAbsent(metric, this::findAssumedRanges).common()
        : metric.range();
  }

  /** Members with the same limit share one interval. */
  private AssumedRanges findAssumedRanges(Metric metric) {
    Map<Range, Range> distinct = new HashMap<>();
    List<Range> ranges = new ArrayList<>(Collections.nCopies(slots(), Range.ALL));
    for (int position : slotsById) {
      Member member = member(position);
      Range range = member.assumedRange(metric);
      ranges.set(position, distinct.computeIfAbsent(range, first -> first));
    }
    Range common = distinct.size() == 1 ? ranges.get(slotsById[0]) : null;
    return new AssumedRanges(
        common == null ? ranges : Collections.nCopies(slots(), common), common);
  }

  /** Negative if the source is not here. */
  public int positionOf(String id) {
    if (hashes.length <= SLOTS_SCANNED) {
      int hash = id.hashCode();
      int slot = 0;
      while (slot < hashes.length && hashes[slot] != hash) {
        slot++;
      }
      if (slot == hashes.length) {
        return -1;
      }
      Member first = bySlot[slot];
      if (first != null && first.id().equals(id)) {
        return slot;
      }
    }
    int rank = rankOf(id);
    return rank < 0 ? -1 : slotsById[rank];
  }

  /** Shows the ids of some members in their order, for as long as the visitor returns true. */
  public void visitIds(Positions members, Predicate<String> visitor) {
    if (members.size() <= size() / SHARE_THAT_IS_FEW / SHARE_THAT_IS_FEW + 1) {
      String[] ids = new String[members.size()];
      Arrays.setAll(ids, index -> member(members.get(index)).id());
      Arrays.sort(ids);
      for (int index = 0; index < ids.length && visitor.test(ids[index]); ) {
        index++;
      }
      return;
    }
    BitSet wanted = new BitSet(slots());
    members.addTo(wanted);
    for (int slot : slotsById) {
      if (wanted.get(slot) && !visitor.test(member(slot).id())) {
        return;
      }
    }
  }

  /** Finds an id in {@link #slotsById}, and answers as {@link Arrays#binarySearch} does. */
  private int rankOf(String id) {
    int low = 0;
    int high = size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = member(slotsById[middle]).id().compareTo(id);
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

  /** The members that have each value of a label. */
  public synchronized Map<String, Positions> byValueOf(String label) {
    Map<String, Positions> known = byLabel.get(label);
    return known != null
        ? known
        : byLabel.computeIfAbsent(
            labelNames().contains(label) ? label : ABSENT_LABEL, this::findIndex);
  }

  /** The names of the labels that any of its members has. The caller must not change the set. */
  public Set<String> labelNames() {
    Set<String> found = names.labels;
    if (found == null) {
      found = new HashSet<>(Set.of(Schema.ID, Schema.INSTANCE));
      for (Member member : unlikeTheLast().toList()) {
        found.addAll(member.labels().keySet());
      }
      names.labels = found;
    }
    return found;
  }

  public CommonNames commonNames() {
    CommonNames found = names.common;
    if (found == null) {
      found = CommonNames.ofAll(unlikeTheLast().map(CommonNames::of));
      names.common = found;
    }
    return found;
  }

  /** Selectors that pick the same slots share one list of them, which is then quick to compare. */
  Positions intern(Positions positions) {
    return groups.intern(positions);
  }

  /** Null if it picks nobody. */
  synchronized @Nullable Positions select(Selector selector) {
    Positions chosen = null;
    for (Matcher matcher : selector.matchers()) {
      if (!matcher.fewValues().isEmpty() && !isLeftToSeries(matcher)) {
        Positions having = passingByValue(matcher);
        if (having == null) {
          return null;
        }
        chosen = chosen == null ? having : chosen.alsoIn(having);
      }
    }
    chosen = chosen == null ? Positions.of(occupied) : chosen;
    for (Matcher matcher : selector.matchers()) {
      if (matcher.fewValues().isEmpty() && chosen.size() > 0 && !isLeftToSeries(matcher)) {
        chosen = passingAmong(chosen, matcher);
      }
    }
    return chosen.size() == 0 ? null : chosen;
  }

  private boolean isLeftToSeries(Matcher matcher) {
    return matcher.passesAbsent()
        && !labelNames().contains(matcher.label())
        && commonNames().allPassWithout(matcher);
  }

  private @Nullable Positions passingByValue(Matcher matcher) {
    Map<String, Positions> byValue = byValueOf(matcher.label());
    Positions passing = Positions.NONE;
    for (String value : matcher.fewValues()) {
      passing =
          value.isEmpty() ? passing : passing.plus(byValue.getOrDefault(value, Positions.NONE));
    }
    Positions lacking = byValue.get("");
    if (lacking != null && (matcher.acceptsAbsent(true) || matcher.acceptsAbsent(false))) {
      passing = passing.plus(passingAbsent(lacking, matcher));
    }
    return passing.size() == 0 ? null : passing;
  }

  private Positions passingAbsent(Positions lacking, Matcher matcher) {
    boolean withInputs = matcher.acceptsAbsent(true);
    boolean without = matcher.acceptsAbsent(false);
    return lacking.where(position -> member(position).metrics().inputs() ? withInputs : without);
  }

  /** Each of a query's groups has few members, and must not cost a look at the whole zone. */
  private Positions passingAmong(Positions chosen, Matcher matcher) {
    if (matcher.instructions() > 0) {
      return chosen.within(passingPattern(matcher));
    } else if (chosen.size() > size() / SHARE_THAT_IS_FEW) {
      return chosen.within(match(matcher));
    }
    return chosen.where(position -> member(position).passes(matcher));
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
              if (value.isEmpty()) {
                passingAbsent(positions, matcher).addTo(passing);
              } else if (matcher.accepts(value)) {
                positions.addTo(passing);
              }
            });
    return passing;
  }

  /** Works out {@link #byValueOf}, and does not keep it. */
  Map<String, Positions> index(String label) {
    Map<String, BitSet> sets = new HashMap<>();
    for (int position : slotsById) {
      sets.computeIfAbsent(member(position).label(label), value -> new BitSet()).set(position);
    }
    Map<String, Positions> index = new HashMap<>();
    sets.forEach((value, set) -> index.put(value, Positions.of(set)));
    return index;
  }

  void write(WireWriter out) {
    out.unsigned(number).text(name).unsigned(version).list(members(), Member::write);
    out.unsigned(slots()).list(IntList.of(slotsById), (slot, o) -> o.unsigned(slot));
    out.list(maintenance.entrySet(), (one, o) -> o.text(one.getKey()).signed(one.getValue()));
  }

  static Zone read(WireReader in, MemberReader reader) {
    int number = in.index();
    String name = in.text();
    long version = in.unsigned();
    // Before version 10, a retired server that was still expected kept its last agent's metrics.
    List<Member> members =
        in.list(name.startsWith(NOT_ENROLLED) ? one -> reader.read(one).opened() : reader::read);
    int slots = in.index();
    int[] slotsById = in.list(WireReader::index).stream().mapToInt(slot -> slot).toArray();
    WireReader.require(
        slots <= MAX_SLOTS && slotsById.length == members.size(), "a zone miscounts its slots");
    @Nullable Member[] bySlot = new Member[slots];
    for (int rank = 0; rank < slotsById.length; rank++) {
      int slot = slotsById[rank];
      WireReader.require(slot < slots && bySlot[slot] == null, "a member has no slot of its own");
      bySlot[slot] = members.get(rank);
    }
    IntArrays.stableSort(
        slotsById,
        (one, other) ->
            requireNonNull(bySlot[one]).id().compareTo(requireNonNull(bySlot[other]).id()));
    return new Zone(number, name, version, bySlot, slotsById, readMaintenance(in));
  }

  private static Map<String, Long> readMaintenance(WireReader in) {
    Map<String, Long> untilUs = new HashMap<>();
    for (int left = in.length(); left > 0; left--) {
      untilUs.put(in.text(), in.signed());
    }
    return untilUs;
  }
}
