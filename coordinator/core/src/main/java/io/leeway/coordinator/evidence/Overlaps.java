package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.LastReported;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Silence.Origin;
import io.leeway.coordinator.answer.Silence.Role;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.coordinator.evidence.Certifier.Group;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import io.leeway.model.roster.GroupOwners;
import io.leeway.model.roster.Roster;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves series between the groups of a query's members at one instant. The servers that lack a
 * label report their series by its values. Where other servers have one of those values themselves,
 * that group {@linkplain GroupOwners answers for it}: it borrows the series, and misses the missing
 * members that might have such series.
 */
final class Overlaps {
  /** For combining what one group lends to one term of another. */
  private static final long STEPS_PER_LOAN = 10;

  private final Expression expression;
  private final Function<ResolvedTerm, TermResult> results;
  private final WorkMeter meter;
  private final Map<SortedMap<String, String>, Group> groups = new LinkedHashMap<>();
  private final GroupOwners owners;

  /** The listed values of each summary, by the group that answers for them. */
  private final Map<KeyedSummary, Map<Group, List<Labelled>>> shares = new IdentityHashMap<>();

  /** By group, the lenders' results whose reporting members count among its own. */
  private final Map<Group, Set<TermResult>> counted = new IdentityHashMap<>();

  private record Labelled(SortedMap<String, String> labels, KeyedValue value) {}

  /** What one group's term has of the values that another answers for, under that one's keys. */
  private record Share(
      TermResult of, KeyedSummary overAll, KeyedSummary overReported, LastReported lastReported) {}

  Overlaps(
      Expression expression,
      Collection<? extends Group> all,
      Function<ResolvedTerm, TermResult> results,
      WorkMeter meter) {
    this.expression = expression;
    this.results = results;
    this.meter = meter;
    all.forEach(group -> groups.put(group.labels(), group));
    this.owners = new GroupOwners(groups.keySet());
  }

  /** Returns whether any of a query's groups could have series of another. Usually none could. */
  static boolean arePossible(Expression expression, Collection<? extends Group> all) {
    for (Group group : all) {
      if (group.labels().size() < expression.by().size()) {
        return all.size() > 1;
      }
    }
    return false;
  }

  List<Group> lendersTo(Group group) {
    return owners.lendersTo(group.labels(), meter).stream()
        .map(labels -> requireNonNull(groups.get(labels)))
        .toList();
  }

  /** Returns the results of a group's terms, over just the series that it answers for. */
  List<TermResult> resultsOf(Group group, List<Group> lenders) {
    List<TermResult> merged = new ArrayList<>();
    int lent = 0;
    for (int index = 0; index < group.terms().size(); index++) {
      ResolvedTerm term = group.terms().get(index);
      List<String> keys = term.term().keys();
      List<Share> loans = sharesOf(lenders, lent++, group, keys);
      Share own = sharesOf(List.of(group), index, group, keys).get(0);
      TermResult.Counts counts = own.of.counts();

      if (isMeanOfGauge(group, index)) {
        List<Share> ofCounts = sharesOf(lenders, lent++, group, keys);
        for (int lender = 0; lender < loans.size(); lender++) {
          Share sum = loans.get(lender);
          Share count = ofCounts.get(lender);
          if (count.of.missing() > sum.of.missing()) {
            // The mean misses the members that only its count lacks too.
            loans.set(lender, new Share(count.of, sum.overAll, sum.overReported, sum.lastReported));
          }
          counts =
              new TermResult.Counts(
                  counts.overAll().plus(countIn(count.overAll)),
                  counts.overReported().plus(countIn(count.overReported)));
        }
      }
      merged.add(merge(group, term.question().combination(), own, loans, counts));
    }
    for (Group lender : lenders) {
      if (lender.terms().size() != lent) {
        throw new IllegalStateException("the groups of " + expression + " have different terms");
      }
    }
    return merged;
  }

  /** Returns, for each of a group's terms, where the missing members of its result come from. */
  List<List<Origin>> originsOf(Group group, List<Group> lenders) {
    List<List<Origin>> byTerm = new ArrayList<>();
    int lent = 0;
    for (int index = 0; index < group.terms().size(); index++) {
      List<String> keys = group.terms().get(index).term().keys();
      List<Origin> origins =
          new ArrayList<>(originsIn(List.of(group), index, group, keys, Role.OWN));
      origins.addAll(originsIn(lenders, lent++, group, keys, Role.LENT));
      if (isMeanOfGauge(group, index)) {
        origins.addAll(originsIn(lenders, lent++, group, keys, Role.LENT_COUNT));
      }
      byTerm.add(origins);
    }
    return byTerm;
  }

  /**
   * Returns, for each of a group's terms, its own members and then those of each lender. There are
   * none if the values of one server cannot simply be added to a term's.
   */
  Supplier<List<List<Witnesses>>> witnessesOf(Group group, List<Group> lenders, Roster roster) {
    List<List<Supplier<Witnesses>>> byTerm = new ArrayList<>();
    for (int index = 0; index < group.terms().size(); index++) {
      ResolvedTerm own = group.terms().get(index);
      if (isMeanOfGauge(group, index) || own.question().combination().keepsServersApart()) {
        return List::of;
      }
      List<Supplier<Witnesses>> ofTerm = new ArrayList<>(List.of(() -> own.witnessesIn(roster)));
      for (Group lender : lenders) {
        ResolvedTerm lent = lender.terms().get(index);
        UnaryOperator<KeyedSummary> share =
            shareOf(owners, lent.term(), lender.labels(), group.labels(), own.term().keys());
        ofTerm.add(() -> new LentWitnesses(lent.witnessesIn(roster), share));
      }
      byTerm.add(ofTerm);
    }
    return () -> byTerm.stream().map(all -> all.stream().map(Supplier::get).toList()).toList();
  }

  private List<Origin> originsIn(
      List<Group> holders, int index, Group owner, List<String> keys, Role role) {
    List<Origin> origins = new ArrayList<>();
    for (Group holder : holders) {
      ResolvedTerm term = holder.terms().get(index);
      MissingMembers missing = results.apply(term).missingMembers();
      if (missing.count() > 0) {
        origins.add(
            new Origin(
                role,
                missing,
                term.term(),
                term.questions(),
                results.apply(term).lastReported().byServer(),
                shareOf(owners, term.term(), holder.labels(), owner.labels(), keys)));
      }
    }
    return origins;
  }

  /** The function outlasts the instant's results, so it must not hold them. */
  private static UnaryOperator<KeyedSummary> shareOf(
      GroupOwners owners,
      Term term,
      SortedMap<String, String> holder,
      SortedMap<String, String> owner,
      List<String> keys) {
    return summary ->
        rekeyed(
            summary.listed().stream()
                .map(value -> labelled(value, term, holder))
                .filter(one -> owner.equals(owners.ownerOf(one.labels)))
                .toList(),
            summary.unlisted(),
            keys);
  }

  private static Labelled labelled(KeyedValue value, Term term, SortedMap<String, String> holder) {
    SortedMap<String, String> labels = term.labelsOf(value.key().values()).toMap();
    labels.putAll(holder);
    return new Labelled(labels, value);
  }

  /** A mean of a gauge is one term, while a mean of series is a sum and then a count. */
  private boolean isMeanOfGauge(Group group, int index) {
    return group.terms().get(index).term().isOfGauge()
        && expression.uses().get(index).aggregate() == Aggregate.AVG;
  }

  /**
   * Returns whether the members that reported to a lender's term count in a group's {@link
   * #resultsOf}.
   */
  boolean countsIn(Group group, ResolvedTerm ofLender) {
    return requireNonNull(counted.get(group)).contains(results.apply(ofLender));
  }

  private TermResult merge(
      Group group,
      Combination combination,
      Share own,
      List<Share> loans,
      TermResult.Counts counts) {
    List<Share> all = Stream.concat(Stream.of(own), loans.stream()).toList();
    KeyedSummary overReported = combine(combination, all.stream().map(Share::overReported));
    MissingMembers missing =
        MissingMembers.ofDisjoint(all.stream().map(share -> share.of.missingMembers()).toList())
            .withRepeats();
    // Lenders that have nothing to lend must not hide that none of a group's own members reported.
    boolean isUnheard = own.of.summary().reporting() == 0 && overReported.size() == 0;
    Set<TermResult> lending =
        counted.computeIfAbsent(group, first -> Collections.newSetFromMap(new IdentityHashMap<>()));
    int reporting = own.of.summary().reporting();
    for (Share loan : loans) {
      if (!isUnheard && countsAsMembers(loan)) {
        lending.add(loan.of);
        reporting += loan.of.summary().reporting();
      }
    }
    boolean isSharp = all.stream().allMatch(share -> share.of.summary().isSharp());
    return new TermResult(
        own.of.instantUs(),
        reporting + missing.count(),
        new TermSummary(
            reporting, combination, overReported, own.of.summary().peak(), isSharp, List.of()),
        missing,
        all.stream().allMatch(share -> share.of.isSettled()),
        combine(combination, all.stream().map(Share::overAll)),
        overReported,
        counts,
        combine(
            combination, all.stream().map(Share::lastReported).toList(), own.of.lastReported()));
  }

  private static LastReported combine(
      Combination combination, List<LastReported> parts, LastReported own) {
    return new LastReported(
        () ->
            new LastReported.Total(
                combine(combination, parts.stream().map(LastReported::values)),
                parts.stream().mapToInt(LastReported::pending).sum(),
                own.withoutReport()),
        LastReported.ByServer.NONE);
  }

  /** Servers that have reported none of a gauge are not its members, as those of series are. */
  private boolean countsAsMembers(Share loan) {
    return !(expression.isOfGauges() ? loan.overReported : loan.overAll).equals(KeyedSummary.EMPTY);
  }

  private List<Share> sharesOf(List<Group> holders, int index, Group owner, List<String> keys) {
    meter.charge(STEPS_PER_LOAN * holders.size());
    List<Share> found = new ArrayList<>(holders.size());
    for (Group holder : holders) {
      ResolvedTerm term = holder.terms().get(index);
      TermResult result = results.apply(term);
      UnaryOperator<KeyedSummary> owned =
          summary ->
              rekeyed(
                  byOwner(summary, holder, term).getOrDefault(owner, List.of()),
                  summary.unlisted(),
                  keys);
      found.add(
          new Share(
              result,
              owned.apply(result.overAll()),
              owned.apply(result.overReported()),
              result
                  .lastReported()
                  .map(shareOf(owners, term.term(), holder.labels(), owner.labels(), keys))));
    }
    return found;
  }

  private Map<Group, List<Labelled>> byOwner(
      KeyedSummary summary, Group holder, ResolvedTerm term) {
    Map<Group, List<Labelled>> byOwner = shares.get(summary);
    if (byOwner == null) {
      meter.charge(summary.size());
      byOwner = new IdentityHashMap<>();
      for (KeyedValue value : summary.listed()) {
        Labelled one = labelled(value, term.term(), holder.labels());
        Group owner = requireNonNull(groups.get(owners.ownerOf(one.labels)));
        byOwner.computeIfAbsent(owner, first -> new ArrayList<>()).add(one);
      }
      shares.put(summary, byOwner);
    }
    return byOwner;
  }

  /** A term without keys has one value, which is the unlisted one only if it is not listed. */
  private static KeyedSummary rekeyed(
      List<Labelled> values, @Nullable KeyedValue unlisted, List<String> keys) {
    List<KeyedValue> listed = new ArrayList<>(values.size());
    for (Labelled one : values) {
      List<String> labels = keys.stream().map(name -> one.labels.getOrDefault(name, "")).toList();
      // The key of a histogram's cell also has the edges of its bucket.
      Key old = one.value.key();
      double[] edges = IntStream.range(0, old.edges()).mapToDouble(old::edge).toArray();
      listed.add(one.value.withKey(new Key(labels).withEdges(edges)));
    }
    if (keys.isEmpty() && listed.isEmpty() && unlisted != null) {
      listed.add(unlisted.withKey(Key.NONE));
    }
    return new KeyedSummary(listed, keys.isEmpty() ? null : unlisted);
  }

  private static KeyedSummary combine(Combination combination, Stream<KeyedSummary> parts) {
    Combiner combiner = new Combiner(combination);
    parts.forEach(combiner::add);
    return combiner.uncut();
  }

  private static Range countIn(KeyedSummary counts) {
    KeyedValue count = counts.get(Key.NONE);
    Range none = Range.exactly(0);
    if (count == null) {
      return none;
    }
    return count.surely() > 0 ? count.range() : count.range().hull(none);
  }
}
