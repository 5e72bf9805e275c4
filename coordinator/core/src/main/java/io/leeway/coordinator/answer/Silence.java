package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.Excused;
import io.leeway.link.evidence.LastValue;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.formula.Vector;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Question;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Pick;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an alert again for one group of members, with each missing one as it was last heard.
 */
public final class Silence {
  /** Gives the values with which servers were last heard. */
  public interface Memory {
    /** Returns no values for a server that is to be left out, and null if they are not known. */
    @Nullable LastValue valueOf(String server, Origin origin);
  }

  /** Whether a condition holds of each group of series, and of those that are not listed. */
  public record Outcome(Map<Labels, Truth> byGroup, Truth ofOthers) {
    public static final Outcome UNKNOWN = new Outcome(Map.of(), Truth.UNKNOWN);

    public Truth of(Labels series) {
      return byGroup.getOrDefault(series, ofOthers);
    }

    public boolean failsThroughout() {
      return ofOthers == Truth.FALSE && byGroup.values().stream().allMatch(Truth.FALSE::equals);
    }
  }

  /** What some servers' values are to a term of the group. */
  public enum Role {
    /** They are the group's own members. */
    OWN,
    /** They lend series to the group. */
    LENT,
    /** They count the series that are lent to a mean. */
    LENT_COUNT
  }

  /**
   * Some missing servers, and the term whose values they last reported.
   *
   * @param share takes that term's values to those that the group answers for
   */
  public record Origin(
      Role role,
      MissingMembers missing,
      Term term,
      Function<Zone, Question> question,
      LastReported.ByServer lastValues,
      UnaryOperator<KeyedSummary> share) {}

  private final Query query;
  private final List<TermResult> terms;
  private final Supplier<List<List<Origin>>> origins;

  private final Map<Term, Pick> picks;
  private final Supplier<List<Witnesses>> witnesses;
  private final Supplier<List<List<Witnesses>>> withLenders;
  private final Map<Excused, Outcome> outcomes = new HashMap<>(0);
  private @Nullable Set<String> unheard;
  private final Map<MissingMembers, Outcome> byKnownReports = new HashMap<>(0);

  /**
   * Takes each term's result, and where each term's missing members come from.
   *
   * @param picks those of the terms for which the relay is asked a shared question
   * @param witnesses by term, or none if the group borrows series
   * @param withLenders by term, its own witnesses and then those that lend it series
   */
  public Silence(
      Query query,
      List<TermResult> terms,
      Supplier<List<List<Origin>>> origins,
      Map<Term, Pick> picks,
      Supplier<List<Witnesses>> witnesses,
      Supplier<List<List<Witnesses>>> withLenders) {
    this.witnesses = witnesses;
    this.withLenders = withLenders;
    this.picks = picks;
    this.origins = origins;
    this.query = query;
    this.terms = terms;
  }

  /**
   * Returns the silence of a group that borrows nothing. It takes what a relay is asked for each
   * term.
   */
  public static Silence ofOwnMembers(
      Query query,
      List<TermResult> terms,
      IntFunction<Function<Zone, Question>> questions,
      Map<Term, Pick> picks,
      Supplier<List<Witnesses>> witnesses) {
    IntFunction<Origin> own =
        index ->
            new Origin(
                Role.OWN,
                terms.get(index).missingMembers(),
                query.expression().terms().get(index),
                questions.apply(index),
                terms.get(index).lastReported().byServer(),
                UnaryOperator.identity());
    return new Silence(
        query,
        terms,
        () -> IntStream.range(0, terms.size()).mapToObj(own).map(List::of).toList(),
        picks,
        witnesses,
        () -> witnesses.get().stream().map(List::of).toList());
  }

  /** Takes all the members of heard zones that may be silent, of which its term lists only some. */
  public Silence withUnheard(Set<String> all) {
    unheard = all;
    return this;
  }

  /** Returns those, or null if the alert is not one whose list of the silent has been cut. */
  public @Nullable Set<String> unheard() {
    return unheard;
  }

  /** Returns those of some missing members that have let their leases run out, by id. */
  public static SortedMap<String, Zone> silentAmong(MissingMembers missing) {
    SortedMap<String, Zone> silent = new TreeMap<>();
    for (MissingMembers.Part part : missing.parts()) {
      for (int member = 0; part.hasLapsed() && member < part.sources().size(); member++) {
        silent.put(part.id(member), part.zone());
      }
    }
    return silent;
  }

  /**
   * Returns what the condition comes to with the missing as they last reported, and without those
   * that are excused. It is unknown throughout if any of the others has no last report.
   */
  public Outcome asLastReported(Excused excused, Memory memory) {
    List<TermResult> completed = new ArrayList<>();
    List<List<Origin>> byTerm = origins.get();
    for (int index = 0; index < terms.size(); index++) {
      complete(
              query.expression().terms().get(index),
              terms.get(index),
              byTerm.get(index),
              excused,
              memory)
          .ifPresent(completed::add);
    }
    return completed.size() < terms.size() ? Outcome.UNKNOWN : outcomeOf(query, completed);
  }

  /**
   * Returns the same by the reports that the missing left in their present zones. That is too
   * little to end a page, since a server may have been heard in another zone.
   */
  public Outcome asLastReported(Excused excused) {
    return outcomes.computeIfAbsent(
        excused, first -> asLastReported(excused, Silence::lastValueOf));
  }

  /**
   * Returns what the condition comes to by the last reports that are known, without some members. A
   * lost report may hold a page open, but must not help to start one, so it counts as nothing.
   */
  public Outcome byKnownReportsWithout(MissingMembers leftOut) {
    Memory known =
        (server, origin) ->
            leftOut.includes(server)
                ? LastValue.NOTHING
                : requireNonNullElse(lastValueOf(server, origin), LastValue.NOTHING);
    return byKnownReports.computeIfAbsent(leftOut, first -> asLastReported(Excused.NOBODY, known));
  }

  /** Returns the missing members of each zone in which a term awaits all that it has. */
  public Stream<MissingMembers.Part> awaitedZones() {
    return IntStream.range(0, terms.size())
        .boxed()
        .flatMap(
            term ->
                terms.get(term).missingMembers().parts().stream()
                    .filter(part -> part.awaited() && isWholeZone(term, part)));
  }

  private boolean isWholeZone(int term, MissingMembers.Part part) {
    MemberSet.Slice all = withLenders.get().get(term).get(0).members().slice(part.zone().number());
    return all != null && all.positions().size() == part.sources().size();
  }

  private static @Nullable LastValue lastValueOf(String server, Origin origin) {
    return origin.missing().parts().stream()
        .map(MissingMembers.Part::zone)
        .filter(zone -> zone.positionOf(server) >= 0)
        .findFirst()
        .map(zone -> origin.lastValues().valueOf(zone, server))
        .orElse(null);
  }

  /**
   * Returns whether last reports may end the page of a group that no tolerance decides. They may if
   * the query tolerates so many missing members, whichever series those hold, or if only the
   * reports can show which server a replaced {@code instance} belongs to.
   */
  public boolean mayEndPageOf(Labels group) {
    return terms.stream().allMatch(term -> query.tolerance().allows(term.missing(), term.members()))
        || (!group.get(Schema.INSTANCE).isEmpty()
            && query.expression().replacedLabels().contains(Schema.INSTANCE));
  }

  /** Returns whether a term has so few reported series that no list leaves one out. */
  public boolean hasShortListOf(int term) {
    KeyedSummary reported = terms.get(term).overReported();
    return !terms.get(term).isBlank() && !reported.hasRest() && reported.size() < TopK.MAX_K;
  }

  /** Evaluates a part of the formula that reads no window, over the members that reported. */
  public Vector overReported(Formula part) {
    List<Vector> operands =
        Operand.ofAll(terms, query.expression()).stream().map(Operand::overReported).toList();
    return part.evaluate(
        new Formula.Inputs(operands, terms.get(0).instantUs(), Evaluation.meterToSuppose()));
  }

  public boolean isAnyTermBlank() {
    return terms.stream().anyMatch(TermResult::isBlank);
  }

  /** Takes the members that any of the terms lacks. */
  public OwnGroups ownGroups(MissingMembers missing) {
    return new OwnGroups(query, terms, missing);
  }

  /** By term. */
  public List<MissingMembers> missing() {
    return terms.stream().map(TermResult::missingMembers).toList();
  }

  /** Returns the results of the terms, over the members that were heard. */
  public List<TermResult> terms() {
    return terms;
  }

  public Query query() {
    return query;
  }

  /** Returns the picks of the terms for which agents evaluate a shared expression. */
  public Map<Term, Pick> picks() {
    return picks;
  }

  /** Returns them by term, or none if the group's own agents cannot tell all that it takes. */
  public List<Witnesses> witnesses() {
    return witnesses.get();
  }

  /** Returns, by term, the group's own witnesses and then those that lend it series. */
  public List<List<Witnesses>> witnessesWithLenders() {
    return withLenders.get();
  }

  /** Returns whether a condition holds, by the labels of a group's series. */
  public static Function<Labels, Truth> conditionOf(Query query, List<TermResult> completed) {
    return outcomeOf(query, completed)::of;
  }

  private static Outcome outcomeOf(Query query, List<TermResult> completed) {
    return outcomeOf(supposing(query, completed));
  }

  /** Evaluates an alert over terms that lack nobody. */
  public static Evaluation supposing(Query query, List<TermResult> completed) {
    int members = completed.stream().mapToInt(TermResult::members).sum();
    return Evaluation.supposing(query, completed, members, true);
  }

  public static Outcome outcomeOf(Evaluation again) {
    Map<Labels, Truth> holds = new TreeMap<>();
    again.values().forEach(value -> holds.put(value.labels(), truthOf(value)));
    Truth ofRest = truthOf(again.rest());
    holds.values().removeIf(ofRest::equals);
    return new Outcome(holds, ofRest);
  }

  private static Truth truthOf(@Nullable Value value) {
    return value == null || value.condition() == null ? Truth.UNKNOWN : value.condition().overAll();
  }

  private Optional<TermResult> complete(
      Term term, TermResult heard, List<Origin> ofMissing, Excused excused, Memory memory) {
    if (heard.missing() == 0) {
      return Optional.of(heard);
    } else if (Liveness.isOfLeases(term) && mayBeDead(heard.missingMembers(), excused)) {
      return Optional.empty();
    }
    Combination combination = term.reduction().combination();
    Combiner all = new Combiner(combination);
    all.add(heard.summary().values());
    boolean areKnown = heard.missingMembers().areAllListed();
    int members = heard.summary().reporting();
    double count = heard.counts().overReported().lo();
    for (Origin origin : ofMissing) {
      Combiner silent = new Combiner(combination);
      int servers = 0;
      for (String server : new TreeSet<>(origin.missing().sources())) {
        if (excused.contains(server)) {
          continue;
        }
        LastValue last = memory.valueOf(server, origin);
        areKnown &= last != null;
        members += last == null || last.isNothing() ? 0 : 1;
        List<KeyedValue> values = last == null ? List.of() : valuesOf(term, last.values());
        if (last != null && !values.isEmpty()) {
          silent.addServer(server, values);
          servers++;
          count += origin.role() == Role.OWN ? last.count() : 0;
        }
      }
      KeyedSummary share = origin.share().apply(cellsOf(origin.term(), silent.uncut(), servers));
      if (origin.role() == Role.LENT_COUNT) {
        count += share.listed().stream().mapToDouble(series -> series.range().lo()).sum();
      } else {
        all.add(share);
      }
    }
    if (!areKnown || members == 0) {
      return Optional.empty();
    }
    KeyedSummary values = all.uncut();
    TermSummary summary =
        new TermSummary(members, combination, values, Double.NaN, true, List.of());
    return Optional.of(withNobodyMissing(term, heard.instantUs(), summary, values, count));
  }

  public static TermResult withNobodyMissing(
      Term term, long instantUs, TermSummary summary, KeyedSummary combined, double count) {
    KeyedSummary values = finish(term, combined);
    Range counted = Range.exactly(count);
    return new TermResult(
        instantUs,
        summary.reporting(),
        summary,
        MissingMembers.NONE,
        true,
        values,
        values,
        new TermResult.Counts(counted, counted));
  }

  /** No relay keeps a last value of {@code leeway_source_up}, since no agent gives one. */
  private static boolean mayBeDead(MissingMembers missing, Excused excused) {
    return missing.parts().stream()
        .filter(
            part ->
                part.reason() != Reason.NOT_ENROLLED
                    && part.reason() != Reason.DUPLICATE_SOURCE
                    && !part.wereHeard())
        .flatMap(part -> IntStream.range(0, part.sources().size()).mapToObj(part::id))
        .anyMatch(server -> !excused.contains(server));
  }

  public static KeyedSummary cellsOf(Term term, KeyedSummary given, int servers) {
    ServerExpression asked = term.reduction().contributionOf(term.expression());
    return term.reduction() instanceof HistogramSum histogram && asked instanceof Aggregation sum
        ? HistogramCells.of(given, sum, histogram.q(), Range.ALL, servers)
        : given;
  }

  private List<KeyedValue> valuesOf(Term term, List<KeyedValue> heard) {
    return picked(picks.get(term), heard);
  }

  public static List<KeyedValue> picked(@Nullable Pick pick, List<KeyedValue> heard) {
    return pick == null
        ? heard
        : heard.stream()
            .filter(value -> value.key().equals(pick.key()))
            .map(value -> value.withKey(Key.NONE))
            .toList();
  }

  static KeyedSummary finish(Term term, KeyedSummary combined) {
    if (term.reduction() instanceof Quantile quantile) {
      KeyedValue value = new Distribution(combined).quantile(quantile.q());
      return value == null ? KeyedSummary.EMPTY : KeyedSummary.of(value);
    }
    return new KeyedSummary(
        combined.listed().stream().filter(value -> value.possibly() > 0).toList(),
        combined.unlisted());
  }
}
