package io.leeway.coordinator.answer;

import io.leeway.catalog.state.Excused;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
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
import java.util.function.Function;
import java.util.function.Supplier;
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
   */
  public record Part(
      Zone zone,
      Positions sources,
      Reason reason,
      Assumption assumed,
      boolean awaited,
      boolean wereHeard,
      boolean areUnread,
      boolean mayHaveAll) {
    public Part(Zone zone, Positions sources, Reason reason, Assumption assumed) {
      this(
          zone,
          sources,
          reason,
          assumed,
          /* awaited= */ false,
          /* wereHeard= */ false,
          /* areUnread= */ false,
          /* mayHaveAll= */ false);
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
          mayHaveAll);
    }

    public Stream<String> ids() {
      return IntStream.range(0, sources.size()).mapToObj(this::id);
    }
  }

  private interface Lister {
    /** Returns the parts, with at most so many of each run that is {@link #listedLater}. */
    List<Part> list(int mostLater);
  }

  private final int count;
  private final @Nullable Reason gravest;
  private final Lister parts;

  /** How many are listed later, or -1 if another part may have some of them too. */
  private final int later;

  private final @Nullable MissingMembers counted;
  private final int countedElsewhere;

  private volatile @Nullable List<String> names;

  /** By the id of each member that is listed, the metrics and expressions that it lacks. */
  private volatile @Nullable Map<String, Set<String>> lacking;

  /**
   * Lists them at once.
   *
   * @param count each member once. It is more than the parts have if a partial did not list them
   *     all
   */
  public MissingMembers(int count, List<Part> parts) {
    this(count, gravest(parts, Part::reason), mostLater -> parts, 0);
  }

  private MissingMembers(int count, @Nullable Reason gravest, Lister parts, int later) {
    this(count, gravest, parts, later, null, 0);
  }

  private MissingMembers(
      int count,
      @Nullable Reason gravest,
      Lister parts,
      int later,
      @Nullable MissingMembers counted,
      int countedElsewhere) {
    this.countedElsewhere = countedElsewhere;
    this.counted = counted;
    this.count = count;
    this.gravest = gravest;
    this.parts = parts;
    this.later = later;
  }

  /** Returns so many members of silent zones. Any thread may ask for their parts. */
  public static MissingMembers listedLater(int count, Supplier<Stream<Part>> parts) {
    return new MissingMembers(
        count, Reason.ZONE_SILENT, most -> parts.get().limit(most).toList(), count);
  }

  /** Returns the same members, of which some may be in several parts. */
  public MissingMembers withRepeats() {
    return later <= 0 ? this : new MissingMembers(count, gravest, parts, -1);
  }

  /** Of values that have no member in common. */
  public static MissingMembers ofDisjoint(List<MissingMembers> all) {
    List<MissingMembers> some = new ArrayList<>();
    int count = 0;
    int later = 0;
    for (MissingMembers missing : all) {
      if (missing.count > 0) {
        some.add(missing);
        count += missing.count;
        later = Math.min(later, missing.later) < 0 ? -1 : later + missing.later;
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
          some.forEach(missing -> parts.addAll(missing.parts.list(mostLater)));
          return parts;
        },
        later);
  }

  public int count() {
    return count;
  }

  /** Returns a list that must not be changed. */
  public List<Part> parts() {
    return parts.list(Integer.MAX_VALUE);
  }

  /** The first {@link #MAX_NAMES} ids. */
  public List<String> names() {
    List<String> known = count == 0 ? List.of() : names;
    if (known == null) {
      Set<String> first = new ObjectLinkedOpenHashSet<>(Math.min(count, MAX_NAMES));
      for (Iterator<Part> rest = parts.list(MAX_NAMES).iterator();
          rest.hasNext() && first.size() < MAX_NAMES; ) {
        Part part = rest.next();
        String[] ids = new String[part.sources().size()];
        Arrays.setAll(ids, part::id);
        Arrays.sort(ids);
        for (int index = 0; index < ids.length && first.size() < MAX_NAMES; index++) {
          first.add(ids[index]);
        }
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
    List<Part> listed = count == 0 ? List.of() : counted().parts.list(0);
    if (listed.isEmpty() || listed.stream().allMatch(part -> part.reason() == gravest)) {
      return List.of();
    }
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
    for (Part part : parts.list(0)) {
      if (part.zone() == zone && part.sources().anyIn(positions)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a source is among them, or could be one of those that are not listed. */
  public boolean mayInclude(String source) {
    return !areAllListed() || sources().contains(source);
  }

  /** Returns whether any of them is alive, and {@linkplain Reason#isLasting lastingly} missing. */
  boolean isAnyLasting() {
    return count > 0 && parts.list(0).stream().anyMatch(part -> part.reason().isLasting());
  }

  /**
   * Returns why a value has no series. A member that is lastingly missing is known to have some.
   */
  Reason whyNoSeries() {
    return isAnyLasting() ? reason() : Reason.NO_SERIES;
  }

  boolean isAnyWarmingUp() {
    return count > 0 && parts.list(0).stream().anyMatch(part -> part.reason() == Reason.WARMING_UP);
  }

  /** Returns the parts whose servers are heard, but do not know their values. */
  public List<Part> living() {
    return count == 0
        ? List.of()
        : parts.list(0).stream().filter(part -> part.reason().isOfLivingMember()).toList();
  }

  /** A partial may count a member without naming it. */
  public boolean areAllListed() {
    return lacking().size() >= count;
  }

  /** The ids of all that are listed. */
  public Set<String> sources() {
    return Collections.unmodifiableSet(lacking().keySet());
  }

  /**
   * Returns those that a page may excuse: each gave none of the values that the query asks of it.
   */
  public Set<String> excusable(Expression expression) {
    return expression.terms().size() == 1 ? sources() : lackingAllOf(expression);
  }

  public boolean areAllAmong(Excused excused) {
    return areAllListed() && sources().stream().allMatch(excused::contains);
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
    if (!includeAnyOf(zone, positions)) {
      return this;
    }
    Lister others =
        mostLater ->
            parts.list(mostLater).stream()
                .map(part -> part.zone() == zone ? part.besides(positions) : part)
                .filter(part -> part.sources().size() > 0)
                .toList();
    Set<String> leftOut = new HashSet<>();
    for (Part part : parts.list(0)) {
      if (part.zone() == zone) {
        part.sources().within(positions).stream().forEach(at -> leftOut.add(zone.member(at).id()));
      }
    }
    List<Part> rest = others.list(later < 0 ? Integer.MAX_VALUE : 0);
    for (Part part : rest) {
      for (int member = 0; member < part.sources().size(); member++) {
        leftOut.remove(part.id(member));
      }
    }
    Reason reason =
        Result.worse(gravest(rest, Part::reason), later > 0 ? Reason.ZONE_SILENT : null);
    MissingMembers left =
        new MissingMembers(countDistinct(rest) + Math.max(0, later), reason, others, later);
    return new MissingMembers(count, gravest, parts, later, left, leftOut.size());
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
    MissingMembers both = ofDisjoint(all);
    if (both.count == 0) {
      return NONE;
    }
    int most = all.stream().mapToInt(MissingMembers::count).max().orElse(0);
    if (most == both.count || most >= members || all.stream().allMatch(all.get(0)::areListedAs)) {
      // One lacks all that any does, as when a query is new, so nobody need be looked at.
      return new MissingMembers(Math.min(members, most), both.gravest, both.parts, -1);
    }
    List<Part> listed = both.parts();
    int listedTwice =
        listed.stream().mapToInt(part -> part.sources().size()).sum() - countDistinct(listed);
    return new MissingMembers(
        Math.min(members, both.count - listedTwice), both.gravest, both.parts, -1);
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
