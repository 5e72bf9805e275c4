package io.leeway.coordinator.answer;

import io.leeway.catalog.state.Excused;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The members that a value lacks. Their names are looked up only when asked for, on any thread. */
public final class MissingMembers {
  public static final MissingMembers NONE = new MissingMembers(0, List.of());

  /** An answer names this many. */
  public static final int MAX_NAMES = 100;

  /** Members of one zone that lack a value of one metric or expression, for one reason. */
  public record Part(Zone zone, Positions sources, Reason reason, Assumption assumed) {
    public String id(int member) {
      return zone.member(sources.get(member)).id();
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
      return new Part(zone, sources.where(position -> !positions.get(position)), reason, ofRest);
    }

    private Stream<String> ids() {
      return IntStream.range(0, sources.size()).mapToObj(this::id);
    }
  }

  private final int count;
  private final @Nullable Reason gravest;
  private final Supplier<Stream<Part>> parts;
  private final @Nullable MissingMembers counted;

  /** By the id of each member that is listed, the metrics and expressions that it lacks. */
  private volatile @Nullable Map<String, Set<String>> lacking;

  /**
   * Lists them at once.
   *
   * @param count each member once. It is more than the parts have if a partial did not list them
   *     all
   */
  public MissingMembers(int count, List<Part> parts) {
    this(count, gravest(parts.stream().map(Part::reason)), parts::stream);
  }

  private MissingMembers(int count, @Nullable Reason gravest, Supplier<Stream<Part>> parts) {
    this(count, gravest, parts, null);
  }

  private MissingMembers(
      int count,
      @Nullable Reason gravest,
      Supplier<Stream<Part>> parts,
      @Nullable MissingMembers counted) {
    this.counted = counted;
    this.count = count;
    this.gravest = gravest;
    this.parts = parts;
  }

  /** So many members that are missing for one reason. Any thread may ask for their parts. */
  public static MissingMembers listedLater(int count, Reason reason, Supplier<Stream<Part>> parts) {
    return new MissingMembers(count, reason, parts);
  }

  /** Of values that have no member in common. */
  public static MissingMembers ofDisjoint(List<MissingMembers> all) {
    List<MissingMembers> some = all.stream().filter(missing -> missing.count > 0).toList();
    if (some.size() <= 1) {
      return some.isEmpty() ? NONE : some.get(0);
    }
    return new MissingMembers(
        some.stream().mapToInt(MissingMembers::count).sum(),
        gravest(some.stream().flatMap(missing -> Stream.ofNullable(missing.gravest))),
        () -> some.stream().flatMap(missing -> missing.parts.get()));
  }

  public int count() {
    return count;
  }

  public List<Part> parts() {
    return parts.get().toList();
  }

  /** The first {@link #MAX_NAMES} ids. */
  public List<String> names() {
    return count == 0
        ? List.of()
        : parts.get().flatMap(part -> part.ids().sorted()).distinct().limit(MAX_NAMES).toList();
  }

  /** Whether a source is among them, or could be one of those that are not listed. */
  public boolean mayInclude(String source) {
    return !areAllListed() || sources().contains(source);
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
    List<Part> all = parts();
    if (all.stream().noneMatch(part -> part.zone() == zone && part.sources().anyIn(positions))) {
      return this;
    }
    List<Part> rest =
        all.stream()
            .map(part -> part.zone() == zone ? part.besides(positions) : part)
            .filter(part -> part.sources().size() > 0)
            .toList();
    Map<Zone, BitSet> distinct = new IdentityHashMap<>();
    rest.forEach(
        part -> part.sources().addTo(distinct.computeIfAbsent(part.zone(), first -> new BitSet())));
    int left = distinct.values().stream().mapToInt(BitSet::cardinality).sum();
    return new MissingMembers(count, gravest, parts, new MissingMembers(left, rest));
  }

  /**
   * Returns those that the answer counts and names: all but the servers that its labels are new to.
   */
  MissingMembers counted() {
    return counted == null ? this : counted;
  }

  int countedElsewhere() {
    return counted == null ? 0 : sources().size() - counted.sources().size();
  }

  /** The gravest reason. There must be some missing. */
  public Reason reason() {
    return gravest == null ? Reason.SOURCE_SILENT : gravest;
  }

  /** Those that any lacks, of so many members in all. Any that is not listed may count twice. */
  static MissingMembers ofOverlapping(List<MissingMembers> all, int members) {
    MissingMembers both = ofDisjoint(all);
    int most = all.stream().mapToInt(MissingMembers::count).max().orElse(0);
    if (most == both.count || most >= members) {
      // One lacks all that any does, as when a query is new, so nobody need be looked at.
      return new MissingMembers(Math.min(members, most), both.gravest, both.parts);
    }
    Map<Zone, BitSet> distinct = new IdentityHashMap<>();
    int listed = 0;
    for (Part part : both.parts()) {
      part.sources().addTo(distinct.computeIfAbsent(part.zone(), zone -> new BitSet()));
      listed += part.sources().size();
    }
    int listedTwice = listed - distinct.values().stream().mapToInt(BitSet::cardinality).sum();
    return new MissingMembers(
        Math.min(members, both.count - listedTwice), both.gravest, both.parts);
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

  private static @Nullable Reason gravest(Stream<Reason> reasons) {
    return reasons.max(Comparator.naturalOrder()).orElse(null);
  }
}
