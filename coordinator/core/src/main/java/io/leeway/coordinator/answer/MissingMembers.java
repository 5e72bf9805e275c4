package io.leeway.coordinator.answer;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Remembered;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The members that a value lacks. Their names are looked up only when asked for, on any thread. */
public final class MissingMembers {
  public static final MissingMembers NONE = new MissingMembers(0, List.of());

  /** An answer names this many. */
  public static final int MAX_NAMES = 100;

  /**
   * Members of one zone that lack a value of one metric or expression, for one reason.
   *
   * @param awaited whether their relay has yet to say that it has given up on them
   * @param wereHeard whether they count as silent only because their reports could not be used
   * @param areUnread whether they lack a value only because of inputs that have never been read
   * @param mayHaveAll whether they are unread, and no member that reported has any of the series
   * @param overflow whether they certainly have series, and more than their reports can list
   */
  public record Part(
      Zone zone,
      Positions sources,
      Reason reason,
      Assumption assumed,
      boolean awaited,
      boolean wereHeard,
      boolean areUnread,
      boolean mayHaveAll,
      boolean overflow) {
    public Part(Zone zone, Positions sources, Reason reason, Assumption assumed) {
      this(
          zone,
          sources,
          reason,
          assumed,
          /* awaited= */ false,
          /* wereHeard= */ false,
          /* areUnread= */ false,
          /* mayHaveAll= */ false,
          /* overflow= */ false);
    }

    public String id(int member) {
      return zone.member(sources.get(member)).id();
    }

    /** Returns whether nothing has come from them, or from their zone. */
    public boolean isUnheard() {
      return (reason == Reason.SOURCE_SILENT || reason == Reason.ZONE_SILENT) && !wereHeard;
    }

    /** Returns whether they have let their leases run out. */
    public boolean hasLapsed() {
      return reason == Reason.SOURCE_SILENT && !awaited && !wereHeard;
    }

    @Override
    public String toString() {
      return ids().toList() + " " + reason;
    }

    private Part besides(BitSet positions) {
      int[] places =
          IntStream.range(0, sources.size())
              .filter(place -> !positions.get(sources.get(place)))
              .toArray();
      Assumption ofRest = new Assumption(assumed.name(), place -> assumed.rangeOf(places[place]));
      return new Part(
          zone,
          sources.where(position -> !positions.get(position)),
          reason,
          ofRest,
          awaited,
          wereHeard,
          areUnread,
          mayHaveAll,
          overflow);
    }

    public Stream<String> ids() {
      return IntStream.range(0, sources.size()).mapToObj(this::id);
    }
  }

  /** How many a list does not excuse, and the first of them in the order of their ids. */
  public record Unexcused(int count, List<String> first) {
    public static final int MAX_NAMES = 20;
  }

  private interface Lister {
    /** Returns the parts, with at most so many of each run that is {@link #listedLater}. */
    List<Part> list(int mostLater);
  }

  /** The last result of {@link #ofOverlapping} of which these were the first. */
  private record Overlap(
      List<MissingMembers> all, int members, boolean areAlike, MissingMembers result) {}

  /** The last result of {@link #notCounting}. */
  private record Recount(Zone zone, BitSet positions, MissingMembers result) {}

  private static final int REASONS = Reason.values().length;
  private static final long LIVING = bitsOf(Reason::isOfLivingMember);
  private static final long LASTING = bitsOf(Reason::isLasting);

  private final int count;
  private final @Nullable Reason gravest;
  private final Lister parts;

  /** How many are listed later, or -1 if another part may have some of them too. */
  private final int later;

  private final @Nullable MissingMembers counted;
  private final int countedElsewhere;

  /** Whether {@link #parts()} has more than {@link #listedAtOnce()}. */
  private final boolean hasLater;

  /*
   * A thousand queries may read one term, so what follows from its missing members is worked out
   * once. Threads that race only repeat the work.
   */
  private volatile @Nullable List<Part> listedAtOnce;
  private volatile @Nullable List<Part> listedInFull;
  private volatile @Nullable List<Part> living;
  private volatile @Nullable List<String> names;
  private volatile @Nullable List<MissingMembers> byDifferingReason;
  private volatile @Nullable Set<String> sources;
  private volatile @Nullable Set<String> lapsed;
  private volatile @Nullable Excusable excusable;
  private volatile @Nullable Remembered<Excused, Unexcused> unexcused;
  private @Nullable Servers @Nullable [] servers;
  private FillingWindows.@Nullable Filling filling;
  private @Nullable Overlap lastOverlap;
  private @Nullable Recount lastRecount;

  /** A bit for the reason of each part that is listed at once, or -1 until they are looked at. */
  private volatile long reasons = -1;

  /** By the id of each member that is listed, the metrics and expressions that it lacks. */
  private volatile @Nullable Map<String, Set<String>> lacking;

  /**
   * Lists them at once.
   *
   * @param count each member once. It is more than the parts have if a partial did not list them
   *     all
   */
  public MissingMembers(int count, List<Part> parts) {
    this(count, gravest(parts, Part::reason), mostLater -> parts, 0, false);
  }

  private MissingMembers(
      int count, @Nullable Reason gravest, Lister parts, int later, boolean hasLater) {
    this(count, gravest, parts, later, hasLater, null, 0);
  }

  private MissingMembers(
      int count,
      @Nullable Reason gravest,
      Lister parts,
      int later,
      boolean hasLater,
      @Nullable MissingMembers counted,
      int countedElsewhere) {
    this.countedElsewhere = countedElsewhere;
    this.counted = counted;
    this.count = count;
    this.gravest = gravest;
    this.parts = parts;
    this.later = later;
    this.hasLater = hasLater;
  }

  /** Returns so many members of silent zones. Any thread may ask for their parts. */
  public static MissingMembers listedLater(int count, Supplier<Stream<Part>> parts) {
    return new MissingMembers(
        count,
        Reason.ZONE_SILENT,
        most -> most == 0 ? List.of() : parts.get().limit(most).toList(),
        count,
        true);
  }

  /** Returns the same members, of which some may be in several parts. */
  public MissingMembers withRepeats() {
    return later <= 0 ? this : new MissingMembers(count, gravest, parts, -1, hasLater);
  }

  /** Of values that have no member in common. */
  public static MissingMembers ofDisjoint(List<MissingMembers> all) {
    List<MissingMembers> some = new ArrayList<>(0);
    int count = 0;
    int later = 0;
    boolean hasLater = false;
    for (MissingMembers missing : all) {
      if (missing.count > 0) {
        some.add(missing);
        count += missing.count;
        later = Math.min(later, missing.later) < 0 ? -1 : later + missing.later;
        hasLater |= missing.hasLater;
      }
    }
    if (some.size() <= 1) {
      return some.isEmpty() ? NONE : some.get(0);
    }
    return new MissingMembers(
        count,
        gravest(some, missing -> missing.gravest),
        mostLater -> {
          List<Part> parts = new ArrayList<>();
          some.forEach(missing -> parts.addAll(missing.list(mostLater)));
          return parts;
        },
        later,
        hasLater);
  }

  public int count() {
    return count;
  }

  /** Returns a list that must not be changed. */
  public List<Part> parts() {
    return list(Integer.MAX_VALUE);
  }

  /** Returns the servers that are listed. Only the coordinator's thread may ask. */
  public Servers servers() {
    return count == 0 ? Servers.NONE : serversAt(REASONS, null);
  }

  /** Returns those of the {@link #servers()} that are missing for one reason. */
  public Servers servers(Reason reason) {
    return isAnyFor(reason) || (hasLater && reason == Reason.ZONE_SILENT)
        ? serversAt(reason.ordinal(), reason)
        : Servers.NONE;
  }

  /** Returns whether any is missing for a reason, but for those that are listed later. */
  public boolean isAnyFor(Reason reason) {
    return (reasons() & 1L << reason.ordinal()) != 0;
  }

  boolean isAnyOfASilentZone() {
    return hasLater || isAnyFor(Reason.ZONE_SILENT);
  }

  /** Returns whether any server is heard, but does not know its value. */
  public boolean isAnyLiving() {
    return (reasons() & LIVING) != 0;
  }

  FillingWindows.Filling filling() {
    if (filling == null) {
      filling = new FillingWindows.Filling(parts());
    }
    return filling;
  }

  private Servers serversAt(int index, @Nullable Reason reason) {
    if (servers == null) {
      servers = new Servers[REASONS + 1];
    }
    Servers known = servers[index];
    if (known == null) {
      boolean needsAll = reason == null || reason == Reason.ZONE_SILENT;
      known = Servers.of(needsAll ? parts() : listedAtOnce(), reason);
      servers[index] = known;
    }
    return known;
  }

  private long reasons() {
    long known = count == 0 ? 0 : reasons;
    if (known < 0) {
      known = 0;
      for (Part part : listedAtOnce()) {
        known |= 1L << part.reason().ordinal();
      }
      reasons = known;
    }
    return known;
  }

  private static long bitsOf(Predicate<Reason> test) {
    return Stream.of(Reason.values()).filter(test).mapToLong(one -> 1L << one.ordinal()).sum();
  }

  private List<Part> list(int mostLater) {
    if (!hasLater || mostLater == 0) {
      return listedAtOnce();
    } else if (mostLater < Integer.MAX_VALUE) {
      return parts.list(mostLater);
    }
    List<Part> known = listedInFull;
    if (known == null) {
      known = parts.list(mostLater);
      listedInFull = known;
    }
    return known;
  }

  private List<Part> listedAtOnce() {
    List<Part> known = listedAtOnce;
    if (known == null) {
      known = parts.list(0);
      listedAtOnce = known;
    }
    return known;
  }

  /** Returns the names of their zones, the gravest first. Most silent zones may be left out. */
  public Stream<String> firstZones() {
    return parts.list(MAX_NAMES).stream()
        .sorted((one, other) -> other.reason().compareTo(one.reason()))
        .map(part -> part.zone().name());
  }

  /** The first {@link #MAX_NAMES} ids. */
  public List<String> names() {
    List<String> known = count == 0 ? List.of() : names;
    if (known == null) {
      Set<String> first = new ObjectLinkedOpenHashSet<>(Math.min(count, MAX_NAMES));
      for (Iterator<Part> rest = list(MAX_NAMES).iterator();
          rest.hasNext() && first.size() < MAX_NAMES; ) {
        Part part = rest.next();
        part.zone().visitIds(part.sources(), id -> !first.add(id) || first.size() < MAX_NAMES);
      }
      known = List.copyOf(first);
      names = known;
    }
    return known;
  }

  /**
   * Divides them by their own reasons, or returns nothing if all have the gravest. The members of
   * silent zones may be left out, since they are costly to list.
   */
  public List<MissingMembers> byDifferingReason() {
    long ofCounted = counted().reasons();
    if (ofCounted == 0 || (gravest != null && ofCounted == 1L << gravest.ordinal())) {
      return List.of();
    }
    List<MissingMembers> known = byDifferingReason;
    if (known == null) {
      known = divide(counted().listedAtOnce());
      byDifferingReason = known;
    }
    return known;
  }

  private static List<MissingMembers> divide(List<Part> listed) {
    Map<Reason, List<Part>> alike = new EnumMap<>(Reason.class);
    for (Part part : listed) {
      alike.computeIfAbsent(part.reason(), unused -> new ArrayList<>()).add(part);
    }
    return alike.values().stream()
        .map(some -> new MissingMembers(countDistinct(some), some))
        .toList();
  }

  /** Returns true if both list all their members, and the same ones in the same order. */
  public boolean areListedAs(MissingMembers others) {
    Overlap known = lastOverlap;
    if (known != null && known.areAlike() && known.all().contains(others)) {
      return true;
    }
    List<Part> own = parts();
    List<Part> theirs = others.parts();
    if (count != others.count || own.size() != theirs.size()) {
      return false;
    }
    int listed = 0;
    for (int index = 0; index < own.size(); index++) {
      Part part = own.get(index);
      if (part.zone() != theirs.get(index).zone()
          || !part.sources().equals(theirs.get(index).sources())) {
        return false;
      }
      listed += part.sources().size();
    }
    return listed == count;
  }

  /** Takes some undescribed runs, which are never listed later. */
  boolean includeAnyOf(Zone zone, BitSet positions) {
    if (!isAnyFor(Reason.NOT_ENROLLED) && !isAnyFor(Reason.DUPLICATE_SOURCE)) {
      return false;
    }
    for (Part part : listedAtOnce()) {
      if (part.zone() == zone && part.sources().anyIn(positions)) {
        return true;
      }
    }
    return false;
  }

  /** Takes a value of the label {@code instance}, which is empty in an aggregate's group. */
  public boolean includes(String instance) {
    return !instance.isEmpty() && sources().contains(instance);
  }

  /** Whether a source is among them, or could be one of those that are not listed. */
  public boolean mayInclude(String source) {
    return !areAllListed() || sources().contains(source);
  }

  /** Returns whether any of them is alive, and {@linkplain Reason#isLasting lastingly} missing. */
  public boolean isAnyLasting() {
    return (reasons() & LASTING) != 0;
  }

  /**
   * Returns why a value has no series. A member that is lastingly missing is known to have some.
   */
  Reason whyNoSeries() {
    return isAnyLasting() ? reason() : Reason.NO_SERIES;
  }

  boolean isAnyWarmingUp() {
    return isAnyFor(Reason.WARMING_UP);
  }

  /** Returns the parts whose servers are heard, but do not know their values. */
  public List<Part> living() {
    List<Part> known = isAnyLiving() ? living : List.of();
    if (known == null) {
      known = listedAtOnce().stream().filter(part -> part.reason().isOfLivingMember()).toList();
      living = known;
    }
    return known;
  }

  /** A partial may count a member without naming it. */
  public boolean areAllListed() {
    return sources().size() >= count;
  }

  /** The ids of all that are listed. */
  public Set<String> sources() {
    Set<String> known = sources;
    if (known == null) {
      Set<String> ids = new HashSet<>(2 * count);
      for (Part part : parts()) {
        for (int member = 0; member < part.sources().size(); member++) {
          ids.add(part.id(member));
        }
      }
      known = Collections.unmodifiableSet(ids);
      sources = known;
    }
    return known;
  }

  /**
   * Returns those that a page may excuse: each gave none of the values that the query asks of it.
   */
  public Excusable excusable(Expression expression) {
    if (count == 0) {
      return Excusable.NOBODY;
    } else if (expression.terms().size() > 1) {
      return new Excusable(lackingAllOf(expression));
    }
    Excusable known = excusable;
    if (known == null) {
      known = new Excusable(sources());
      excusable = known;
    }
    return known;
  }

  public boolean areAllAmong(Excused excused) {
    for (Part part : listedInFull == null ? list(1) : parts()) {
      // Nearly always one of the first few is not excused, and the others need no names.
      if (part.sources().size() > 0 && !excused.contains(part.id(0))) {
        return false;
      }
    }
    return areAllListed() && besides(excused).count() == 0;
  }

  /** Returns those that are listed, and that a page's list does not excuse. */
  public Unexcused besides(Excused excused) {
    if (count == 0) {
      return new Unexcused(0, List.of());
    }
    Remembered<Excused, Unexcused> known = unexcused;
    if (known == null) {
      known = new Remembered<>(Excusable.MAX_LISTS);
      unexcused = known;
    }
    return known.get(excused, this::findBesides);
  }

  private Unexcused findBesides(Excused excused) {
    TreeSet<String> first = new TreeSet<>();
    int all = 0;
    for (String id : sources()) {
      if (!excused.contains(id)) {
        all++;
        if (first.size() < Unexcused.MAX_NAMES) {
          first.add(id);
        } else if (id.compareTo(first.last()) < 0) {
          first.pollLast();
          first.add(id);
        }
      }
    }
    return new Unexcused(all, List.copyOf(first));
  }

  /** Returns the ids of those that have let their leases run out. */
  public Set<String> lapsed() {
    Set<String> known = lapsed;
    if (known == null) {
      known =
          listedAtOnce().stream()
              .filter(Part::hasLapsed)
              .flatMap(Part::ids)
              .collect(Collectors.toSet());
      lapsed = known;
    }
    return known;
  }

  private Set<String> lackingAllOf(Expression expression) {
    Set<String> ids = new HashSet<>(sources());
    for (Part part : parts()) {
      for (int place = 0; place < part.sources().size(); place++) {
        Member member = part.zone().member(part.sources().get(place));
        Set<String> lacked = lacking().getOrDefault(member.id(), Set.of());
        Expression asked = expression.ofGroup(Grouping.groupOf(member, expression));
        for (Term term : asked.terms().subList(0, asked.termsBeforeGuards())) {
          if (!lacked.contains(term.metric()) && member.isMemberOf(term)) {
            ids.remove(member.id());
          }
        }
      }
    }
    return ids;
  }

  @Override
  public String toString() {
    return count + " of " + parts();
  }

  /** Returns the same members, of which some in one zone are left out of {@link #counted}. */
  MissingMembers notCounting(Zone zone, BitSet positions) {
    Recount known = lastRecount;
    if (known == null || known.zone() != zone || !known.positions().equals(positions)) {
      if (!includeAnyOf(zone, positions)) {
        return this;
      }
      known = new Recount(zone, (BitSet) positions.clone(), recount(zone, positions));
      lastRecount = known;
    }
    return known.result();
  }

  private MissingMembers recount(Zone zone, BitSet positions) {
    Lister others =
        mostLater ->
            list(mostLater).stream()
                .map(part -> part.zone() == zone ? part.besides(positions) : part)
                .filter(part -> part.sources().size() > 0)
                .toList();
    Set<String> leftOut = new HashSet<>();
    for (Part part : listedAtOnce()) {
      if (part.zone() == zone) {
        part.sources().within(positions).stream().forEach(at -> leftOut.add(zone.member(at).id()));
      }
    }
    List<Part> rest = others.list(later < 0 ? Integer.MAX_VALUE : 0);
    for (Part part : rest) {
      for (int member = 0; !leftOut.isEmpty() && member < part.sources().size(); member++) {
        leftOut.remove(part.id(member));
      }
    }
    Reason reason =
        Result.worse(gravest(rest, Part::reason), later > 0 ? Reason.ZONE_SILENT : null);
    MissingMembers left =
        new MissingMembers(
            countDistinct(rest) + Math.max(0, later), reason, others, later, hasLater);
    return new MissingMembers(count, gravest, this::list, later, hasLater, left, leftOut.size());
  }

  /**
   * Returns those that the answer counts and names: all but the servers that its labels are new to.
   */
  MissingMembers counted() {
    return counted == null ? this : counted;
  }

  int countedElsewhere() {
    return countedElsewhere;
  }

  /** The gravest reason. There must be some missing. */
  public Reason reason() {
    return gravest == null ? Reason.SOURCE_SILENT : gravest;
  }

  /** Those that any lacks, of so many members in all. Any that is not listed may count twice. */
  static MissingMembers ofOverlapping(List<MissingMembers> all, int members) {
    MissingMembers first = null;
    for (int index = all.size() - 1; index >= 0; index--) {
      first = all.get(index).count > 0 ? all.get(index) : first;
    }
    if (first == null) {
      return NONE;
    }
    Overlap known = first.lastOverlap;
    if (known == null || known.members() != members || !known.all().equals(all)) {
      known = overlapOf(all, members);
      first.lastOverlap = known;
    }
    return known.result();
  }

  private static Overlap overlapOf(List<MissingMembers> all, int members) {
    MissingMembers both = ofDisjoint(all);
    int most = 0;
    for (MissingMembers some : all) {
      most = Math.max(most, some.count);
    }
    // One may lack all that any does, as when a query is new, and then nobody need be looked at.
    boolean isOneEnough = most == both.count || most >= members;
    boolean areAlike = !isOneEnough;
    for (int index = 0; areAlike && index < all.size(); index++) {
      areAlike = all.get(0).areListedAs(all.get(index));
    }
    int count = most;
    if (!isOneEnough && !areAlike) {
      List<Part> listed = both.parts();
      count =
          both.count
              - listed.stream().mapToInt(part -> part.sources().size()).sum()
              + countDistinct(listed);
    }
    MissingMembers result =
        new MissingMembers(Math.min(members, count), both.gravest, both.parts, -1, both.hasLater);
    return new Overlap(all, members, areAlike, result);
  }

  private static int countDistinct(List<Part> parts) {
    Map<Zone, BitSet> distinct = new IdentityHashMap<>(parts.size());
    for (Part part : parts) {
      part.sources().addTo(distinct.computeIfAbsent(part.zone(), zone -> new BitSet()));
    }
    return distinct.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  private Map<String, Set<String>> lacking() {
    Map<String, Set<String>> known = lacking;
    if (known == null) {
      known = new HashMap<>();
      for (Part part : parts()) {
        for (String id : part.ids().toList()) {
          known.computeIfAbsent(id, unused -> new HashSet<>()).add(part.assumed().name());
        }
      }
      lacking = known;
    }
    return known;
  }

  private static <T> @Nullable Reason gravest(List<T> all, Function<T, @Nullable Reason> reasonOf) {
    Reason gravest = null;
    for (T one : all) {
      gravest = Result.worse(gravest, reasonOf.apply(one));
    }
    return gravest;
  }
}
