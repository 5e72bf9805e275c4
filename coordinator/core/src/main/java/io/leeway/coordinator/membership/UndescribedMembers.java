package io.leeway.coordinator.membership;

import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The runs that the zones list for an instant. Each is a missing member of the terms that select
 * it. A server counts once in a term: by its record if the term selects that, and else by one of
 * its runs.
 */
public final class UndescribedMembers {
  public static final UndescribedMembers NONE =
      new UndescribedMembers(Roster.EMPTY, List.of(), List.of());

  private static final Positions NOBODY = Positions.of(new BitSet());

  /**
   * One server, which may have several runs. A rival is another server than the one that its id's
   * record is of.
   */
  private record Server(String id, int zone, boolean isRival) {}

  /** A run, and where the instant's roster has a record of its server, if it has one. */
  private record Listed(Server server, UndescribedRun run, @Nullable Zone home, int position) {
    Member described() {
      return home == null ? run.member() : home.member(position);
    }

    boolean changes(String label) {
      return !run.member().label(label).equals(described().label(label));
    }

    boolean isRelabelled() {
      return home != null
          && !home.isOfUnenrolled()
          && run.state() == RunState.JOINING
          && !run.member().labels().equals(described().labels());
    }
  }

  /** The runs that one zone only counts, and what is known of their labels. */
  private record Unnamed(int zone, Pins labels) {}

  private final Roster roster;

  /** By position in the two zones. */
  private final List<Listed> listed;

  private final List<Unnamed> unnamed;

  private final Zone runs;

  /** The same servers in the same positions, as their records describe them. */
  private final Zone records;

  private final BitSet recorded = new BitSet();

  /** The positions of the runs that no term misses. */
  private final BitSet overlooked = new BitSet();

  private final Map<String, List<Listed>> byId;

  /** By zone, the positions of the records that stand for runs. */
  private final Int2ObjectMap<BitSet> withRunsBehind;

  private final BitSet relabelled = new BitSet();

  private UndescribedMembers(Roster roster, List<Listed> listed, List<Unnamed> unnamed) {
    this.roster = roster;
    this.listed = listed;
    this.unnamed = unnamed;
    this.runs = Zone.ofUndescribed(roster, listed.stream().map(one -> one.run().member()).toList());
    this.records = Zone.ofUndescribed(roster, listed.stream().map(Listed::described).toList());
    this.byId = listed.stream().collect(Collectors.groupingBy(one -> one.server().id()));
    this.withRunsBehind = new Int2ObjectOpenHashMap<>();
    for (int at = 0; at < listed.size(); at++) {
      Listed one = listed.get(at);
      if (one.home() != null) {
        recorded.set(at);
        relabelled.set(at, one.isRelabelled());
        withRunsBehind
            .computeIfAbsent(one.home().number(), first -> new BitSet())
            .set(one.position());
      }
    }
  }

  private UndescribedMembers(UndescribedMembers all, BitSet overlooked) {
    this.roster = all.roster;
    this.listed = all.listed;
    this.unnamed = all.unnamed;
    this.runs = all.runs;
    this.records = all.records;
    this.byId = all.byId;
    this.withRunsBehind = all.withRunsBehind;
    this.relabelled.or(all.relabelled);
    this.recorded.or(all.recorded);
    this.overlooked.or(overlooked);
  }

  /**
   * Takes the lists by their zones' numbers.
   *
   * @param isResting whether an id that has no record is in maintenance
   */
  public static UndescribedMembers of(
      Map<Integer, UndescribedRuns> lists, Roster roster, Predicate<String> isResting) {
    if (lists.isEmpty()) {
      return NONE;
    }
    List<Zone> ofInventory = roster.zonesOfUnenrolled();
    List<Listed> listed = new ArrayList<>();
    List<Unnamed> unnamed = new ArrayList<>();
    lists.forEach(
        (zone, list) -> {
          List<Zone> homes = new ArrayList<>(ofInventory);
          Zone own = roster.zone(zone);
          if (own != null) {
            homes.add(0, own);
          }
          // The window of an id that another zone has recorded is that of the other server.
          Predicate<String> restsHere = isResting.and(id -> !isEnrolledBeyond(roster, zone, id));
          Set<String> refused = idsRefusedIn(list);
          list.named()
              .forEach(run -> find(run, zone, homes, refused, restsHere).ifPresent(listed::add));
          if (list.unnamed() > 0) {
            unnamed.add(new Unnamed(zone, list.labelsOfUnnamed()));
          }
        });
    listed.sort(Comparator.comparing(one -> one.server().id()));
    return listed.isEmpty() && unnamed.isEmpty()
        ? NONE
        : new UndescribedMembers(roster, listed, unnamed);
  }

  /**
   * Returns the ids that the catalog has refused to a list's zone, whichever run claims them. Only
   * a run with a key can make a claim, and such a run has stated its metrics.
   */
  private static Set<String> idsRefusedIn(UndescribedRuns list) {
    Set<String> ids = new HashSet<>();
    for (UndescribedRun run : list.named()) {
      if (run.state() == RunState.ID_TAKEN && !run.member().metrics().open()) {
        ids.add(run.member().id());
      }
    }
    return ids;
  }

  /**
   * Returns nothing if the run's server is in maintenance, or its record describes it after all.
   */
  private static Optional<Listed> find(
      UndescribedRun run,
      int zone,
      List<Zone> homes,
      Set<String> refused,
      Predicate<String> isResting) {
    String id = run.member().id();
    Zone home = null;
    int position = -1;
    for (int index = 0; index < homes.size() && position < 0; index++) {
      position = homes.get(index).positionOf(id);
      home = position < 0 ? null : homes.get(index);
    }
    boolean isTaken =
        run.state() == RunState.ID_TAKEN
            ? !hasKeyOfRecord(run.member(), home)
            : home != null && home.isOfUnenrolled() && refused.contains(id);
    Server server = new Server(id, zone, isTaken && home != null);
    if (home != null
        && !isTaken
        && home.member(position).labels().equals(run.member().labels())
        && (home.member(position).equals(run.member())
            || home.member(position).fingerprint().equals(run.member().fingerprint()))) {
      return Optional.empty();
    } else if (home == null || isTaken) {
      return !isTaken && isResting.test(id)
          ? Optional.empty()
          : Optional.of(new Listed(server, run, null, -1));
    }

    return home.maintenance().containsKey(id)
        ? Optional.empty()
        : Optional.of(new Listed(server, run, home, position));
  }

  /**
   * Such a run was refused while another zone had the id, which has since come to its own. An agent
   * with no key has no salt either, and is told from an unsalted one by having stated no metrics.
   */
  private static boolean hasKeyOfRecord(Member run, @Nullable Zone home) {
    return home != null
        && !home.isOfUnenrolled()
        && !run.metrics().open()
        && home.member(home.positionOf(run.id())).salt() == run.salt();
  }

  /** Returns the zone that holds the runs. No zone of the roster has its number. */
  public Zone zone() {
    return runs;
  }

  /** Returns the positions of the runs that a term misses. */
  public Positions missedBy(Term term) {
    BitSet missed = listed.isEmpty() ? null : newTo(List.of(term));
    return missed == null || missed.isEmpty() ? NOBODY : Positions.of(oneOfEachServer(missed));
  }

  /** Returns the same, but for the servers that another term misses too. */
  public Positions missedBy(Term term, Term other) {
    List<Server> counted =
        missedBy(other).stream().mapToObj(at -> listed.get(at).server()).toList();
    return missedBy(term).where(at -> !counted.contains(listed.get(at).server()));
  }

  public boolean anyHasLabel(String label) {
    return !listed.isEmpty() && runs.labelNames().contains(label);
  }

  /** Returns whether one of an expression's terms misses a run. */
  public boolean areMissedBy(Expression expression) {
    return !listed.isEmpty() && !missedByAny(expression.terms()).isEmpty();
  }

  /** Returns whether an expression may select one of the runs that are only counted. */
  public boolean mayHaveUnnamedIn(Expression expression) {
    return !unnamed.isEmpty()
        && unnamed.stream()
            .anyMatch(
                some ->
                    expression.terms().stream()
                        .anyMatch(
                            term ->
                                maySelect(term.selector(), roster, some.zone(), some.labels())));
  }

  /** Returns whether a selector may pick a run of which only its zone and some labels are known. */
  public static boolean maySelect(Selector selector, Roster roster, int zone, Pins labels) {
    return labels.allowsMemberOf(selector)
        && selector.matchers().stream()
            .noneMatch(matcher -> namesOnlyIdsBeyond(roster, zone, matcher));
  }

  /** A zone must name a run to cast doubt on an id that another zone has recorded. */
  private static boolean namesOnlyIdsBeyond(Roster roster, int zone, Matcher matcher) {
    List<String> ids = Member.isIdLabel(matcher.label()) ? matcher.namedValues() : List.of();
    return !ids.isEmpty()
        && ids.stream().allMatch(id -> matcher.accepts(id) && isEnrolledBeyond(roster, zone, id));
  }

  private static boolean isEnrolledBeyond(Roster roster, int zone, String id) {
    return roster.zones().stream()
        .anyMatch(
            other ->
                other.number() != zone && !other.isOfUnenrolled() && other.positionOf(id) >= 0);
  }

  /** Returns whether the run at a position shares its id with another server's. */
  public boolean isDuplicate(int position) {
    Listed one = listed.get(position);
    RunState state = one.run().state();
    return state == RunState.TWIN || state == RunState.ID_TAKEN || one.server().isRival();
  }

  /** Returns the runs of the server at a position. */
  public List<UndescribedRun> runsAt(int position) {
    Server server = listed.get(position).server();
    return runsOf(server.id(), one -> one.server().equals(server));
  }

  /**
   * Returns the runs that a source's record stands for in a term, and does not describe. An agent
   * that was refused the record's key is another server, which counts only by its own labels.
   */
  public List<UndescribedRun> runsBehind(String id, Term term) {
    return runsOf(
        id,
        one ->
            one.home() != null
                && (one.run().state() != RunState.TOKEN_REFUSED
                    || one.run().member().isMemberOf(term)));
  }

  /** Returns whether the record of any of some sources of the roster stands for a run. */
  public boolean hasRunsBehind(Zone zone, Positions sources) {
    BitSet standing = withRunsBehind.get(zone.number());
    return standing != null && sources.anyIn(standing);
  }

  /** Returns whether any record stands for a run. */
  public boolean hasRecords() {
    return !recorded.isEmpty();
  }

  /** Returns how many members they add to these terms together. */
  public int countInAny(List<Term> terms) {
    return listed.isEmpty() ? 0 : oneOfEachServer(newTo(terms)).cardinality();
  }

  /** Returns whether one of these terms misses a server that another counts by its record. */
  public boolean divide(List<Term> terms) {
    return !dividing(terms).isEmpty();
  }

  /** Returns the ids of the servers that {@link #divide} these terms. */
  public List<String> dividing(List<Term> terms) {
    if (!hasRecords()) {
      return List.of();
    }
    BitSet both = missedByAny(terms);
    both.and(countedBy(terms));
    return both.stream().mapToObj(position -> listed.get(position).server().id()).toList();
  }

  /**
   * Returns the positions of the lone runs that have other labels than their records. The caller
   * must not change the set.
   */
  public BitSet relabelled() {
    return relabelled;
  }

  /** Returns whether a term of a gauge counts a server by a label that is changing. */
  public boolean areRelabelledIn(Expression expression) {
    return hasRecords()
        && expression.terms().stream()
            .filter(Term::isOfGauge)
            .anyMatch(term -> isRelabelledIn(term, expression));
  }

  private boolean isRelabelledIn(Term term, Expression expression) {
    List<String> labels = new ArrayList<>(expression.by());
    term.selector().matchers().forEach(matcher -> labels.add(matcher.label()));
    return countedBy(List.of(term)).stream()
        .mapToObj(listed::get)
        .anyMatch(one -> one.isRelabelled() && labels.stream().anyMatch(one::changes));
  }

  /**
   * Returns the positions of the runs whose records are in other groups of an expression than they.
   */
  public BitSet movingBetweenGroupsOf(Expression expression) {
    if (!expression.isGrouped() || !hasRecords()) {
      return new BitSet();
    }
    BitSet moving = new BitSet();
    changingGroups(countedBy(expression.terms()), expression).stream()
        .filter(position -> !mayLendSeries(listed.get(position).run().member(), expression))
        .forEach(moving::set);
    return moving;
  }

  /** Such a server must make its new group at once, since only through it do the others miss it. */
  private boolean mayLendSeries(Member server, Expression expression) {
    return server.metrics().inputs()
        && expression.by().stream()
            .anyMatch(label -> server.label(label).isEmpty() && !roster.lacksLabel(label));
  }

  /** Returns the runs that are new to one of the groups that an expression's {@code by} makes. */
  public MemberSet.Slice joiningGroupsOf(Expression expression) {
    BitSet joining = missedByAny(expression.terms());
    joining.or(changingGroups(selectedBy(expression.terms()), expression));
    return new MemberSet.Slice(runs, Positions.of(joining));
  }

  /** Returns the same runs in the same positions, of which no term misses these. */
  public UndescribedMembers besides(BitSet positions) {
    return new UndescribedMembers(this, positions);
  }

  /**
   * Returns the same runs in the same positions, of which no term misses those of an earlier
   * instant.
   */
  public UndescribedMembers since(UndescribedMembers earlier) {
    BitSet known = new BitSet();
    for (int position = 0; position < listed.size(); position++) {
      Member member = listed.get(position).run().member();
      known.set(
          position,
          !earlier
              .runsOf(
                  member.id(), one -> one.run().member().fingerprint().equals(member.fingerprint()))
              .isEmpty());
    }
    return known.cardinality() == listed.size() ? NONE : besides(known);
  }

  private List<UndescribedRun> runsOf(String id, Predicate<Listed> test) {
    List<UndescribedRun> found = new ArrayList<>(1);
    for (Listed one : byId.getOrDefault(id, List.of())) {
      if (test.test(one)) {
        found.add(one.run());
      }
    }
    return found;
  }

  private BitSet changingGroups(BitSet positions, Expression expression) {
    BitSet changing = new BitSet();
    positions.stream()
        .filter(position -> expression.by().stream().anyMatch(listed.get(position)::changes))
        .forEach(changing::set);
    return changing;
  }

  private BitSet oneOfEachServer(BitSet positions) {
    if (byId.size() == listed.size()) {
      return positions;
    }
    Set<Server> seen = new HashSet<>();
    BitSet first = new BitSet();
    positions.stream()
        .filter(position -> seen.add(listed.get(position).server()))
        .forEach(first::set);
    return first;
  }

  private BitSet missedByAny(List<Term> terms) {
    BitSet missed = new BitSet();
    terms.forEach(term -> missed.or(newTo(List.of(term))));
    return missed;
  }

  private BitSet newTo(List<Term> terms) {
    BitSet added = selectedBy(terms);
    if (added.intersects(recorded)) {
      added.andNot(countedBy(terms));
    }
    return added;
  }

  private BitSet selectedBy(List<Term> terms) {
    BitSet selected = membersOf(terms, runs);
    selected.andNot(overlooked);
    return selected;
  }

  private BitSet countedBy(List<Term> terms) {
    BitSet counted = hasRecords() ? membersOf(terms, records) : new BitSet();
    counted.and(recorded);
    return counted;
  }

  /** An empty zone is not searched, because {@link #NONE} is shared by all threads. */
  private static BitSet membersOf(List<Term> terms, Zone among) {
    BitSet all = new BitSet();
    if (among.size() > 0) {
      terms.forEach(term -> all.or(among.findMembers(term)));
    }
    return all;
  }
}
