package io.leeway.coordinator.explain;

import io.leeway.coordinator.explain.Explanation.Cost;
import io.leeway.coordinator.explain.Explanation.Costly;
import io.leeway.coordinator.frame.StatisticsReply;
import io.leeway.coordinator.frame.StatisticsReply.Row;
import io.leeway.link.GaugeStatistics.OfSource;
import io.leeway.model.query.Lookup;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Specialiser;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What all the coordinators have measured of one query's members. Once it is handed over, any one
 * thread may use it.
 */
public final class QueryStatistics {
  /** Costs are given at these multiples of the query's bound. */
  static final List<Integer> FACTORS = List.of(1, 2, 5, 10);

  private static final int COSTLIEST = 10;

  private final Query query;
  private final Roster roster;
  private final RosterScanner scanner;
  private final int answersPerBeat;
  private final double beatsPerS;

  private final Map<Integer, BitSet> membersByZone;
  private final int members;
  private final List<Row> rows = new ArrayList<>();
  private final List<List<Double>> cellReports = new ArrayList<>();

  QueryStatistics(Query query, Roster roster, RosterScanner scanner, Timetable timetable) {
    this.query = query;
    this.roster = roster;
    this.scanner = scanner;
    this.answersPerBeat = timetable.partsNoLongerThan(query.everyUs());
    this.beatsPerS = 1e6 / timetable.beatUs();

    this.membersByZone = findMembers();
    this.members = membersByZone.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  int members() {
    return members;
  }

  /** A reply for another roster is ignored, since its positions refer to other sources. */
  void add(StatisticsReply reply) {
    if (reply.rosterVersion() == roster.version()) {
      for (Row row : reply.rows()) {
        Zone zone = roster.zone(row.zone());
        boolean known =
            row.term() < terms().size()
                && roster.metricIndex(terms().get(row.term()).metric()) >= 0;
        WireReader.require(
            known && zone != null && zone.occupant(row.source().position()) != null,
            "an unknown member");
      }
      rows.addAll(reply.rows());
      if (reply.cellReports().size() == FACTORS.size()) {
        cellReports.add(reply.cellReports());
      }
    }
  }

  /** Slow for a large fleet, so not for the coordinator's thread. */
  public Explanation explain() {
    Set<List<String>> groups = new HashSet<>();
    int parts = 0;
    for (Map.Entry<Integer, BitSet> inZone : membersByZone.entrySet()) {
      Zone zone = roster.zones().get(inZone.getKey());
      List<List<String>> here =
          inZone.getValue().stream().mapToObj(zone::member).map(this::groupOf).distinct().toList();
      groups.addAll(here);
      parts += here.size();
    }
    return query.expression().isOfGauges()
        ? explainGauges(parts)
        : explainSeries(groups.size(), parts);
  }

  /**
   * Nothing is known of series until agents evaluate them. So unless the query has cells already,
   * this gives the most that it can cost: a report of each group in each zone for every answer.
   */
  private Explanation explainSeries(int groups, int parts) {
    return new Explanation(
        query.toString(),
        evaluatedTerms().map(this::describe).distinct().toList(),
        members,
        members,
        query.expression().by().stream().allMatch(roster::lacksLabel) ? null : groups,
        members * answersPerBeat * beatsPerS,
        members * (answersPerBeat - 1) * beatsPerS,
        cellReports.isEmpty()
            ? List.of(new Cost(query.bound().toString(), parts * answersPerBeat * beatsPerS))
            : costs(
                parts, index -> cellReports.stream().mapToDouble(part -> part.get(index)).sum()),
        List.of(),
        0);
  }

  private Explanation explainGauges(int parts) {
    List<MeasuredGroup> groups = measuredGroups();
    int measured = (int) rows.stream().map(this::memberOf).map(Member::id).distinct().count();
    double scale = (double) members / Math.max(1, measured);
    List<CostModel> models =
        FACTORS.stream()
            .map(factor -> new CostModel(groups, query.bound().times(factor), query.hasEstimates()))
            .toList();
    return new Explanation(
        query.toString(),
        List.of(),
        members,
        measured,
        query.expression().isGrouped() ? groups.size() : null,
        members * answersPerBeat * beatsPerS,
        members * (answersPerBeat - 1) * beatsPerS,
        costs(parts, index -> scale * models.get(index).reportsPerBeat()),
        costliest(models.get(0).byMember()),
        groups.stream().mapToDouble(group -> group.clockShare(query.bound())).max().orElse(0));
  }

  /**
   * Returns the costs at the query's bound, and at any that are looser.
   *
   * @param parts how many groups the zones have in all, each of which is sent exactly between beats
   * @param atBeats gives the reports for one beat, by the index of the bound's factor
   */
  private List<Cost> costs(int parts, IntToDoubleFunction atBeats) {
    return IntStream.range(0, FACTORS.size())
        .mapToObj(
            index ->
                new Cost(
                    query.bound().times(FACTORS.get(index)).toString(),
                    beatsPerS * (atBeats.applyAsDouble(index) + parts * (answersPerBeat - 1))))
        .distinct()
        .toList();
  }

  private List<Costly> costliest(Map<MeasuredMember, Double> rates) {
    Set<String> seen = new HashSet<>();
    return rates.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .sorted(Map.Entry.<MeasuredMember, Double>comparingByValue().reversed())
        .filter(entry -> seen.add(entry.getKey().id()))
        .limit(COSTLIEST)
        .map(
            entry -> {
              MeasuredMember member = entry.getKey();
              return new Costly(
                  member.id(), entry.getValue() * beatsPerS, member.value(), member.noise());
            })
        .toList();
  }

  private List<MeasuredGroup> measuredGroups() {
    Map<List<String>, List<List<MeasuredMember>>> byLabels = new LinkedHashMap<>();
    for (Row row : rows) {
      Member member = memberOf(row);
      OfSource source = row.source();
      byLabels
          .computeIfAbsent(
              groupOf(member),
              first ->
                  terms().stream().<List<MeasuredMember>>map(term -> new ArrayList<>()).toList())
          .get(row.term())
          .add(new MeasuredMember(member.id(), row.zone(), source.reading(), source.noise()));
    }
    return byLabels.values().stream()
        .map(byTerm -> new MeasuredGroup(query.expression(), byTerm))
        .toList();
  }

  private Member memberOf(Row row) {
    return roster.zones().get(row.zone()).member(row.source().position());
  }

  /** Returns its terms and those of its windows, without any that stands in for a window. */
  private Stream<Term> evaluatedTerms() {
    return Stream.concat(
            Stream.of(query.expression()),
            Lookup.windowsWithin(query.expression().lookups()).map(Lookup.Window::inner))
        .flatMap(
            expression ->
                expression.terms().stream()
                    .filter(term -> expression.lookups().isEmpty() || !selectsNobody(term)));
  }

  private static boolean selectsNobody(Term term) {
    return term.selector()
        .matchers()
        .contains(new Matcher(Schema.INSTANCE, Matcher.Operator.EQUALS, ""));
  }

  /** Describes a term as the servers evaluate it that have the labels which any has. */
  private String describe(Term term) {
    List<Matcher> tests =
        term.selector().matchers().stream()
            .filter(test -> !roster.lacksLabel(test.label()))
            .toList();
    ServerExpression usual =
        Specialiser.of(
            term, term.selector().openLabels().stream().filter(roster::lacksLabel).toList());
    return (usual == null ? term.metric() : usual.text())
        + " on "
        + (tests.isEmpty() ? "every server" : new Selector(tests));
  }

  private List<String> groupOf(Member member) {
    return query.expression().by().stream().map(member::label).toList();
  }

  /** One that is in both sums of a ratio counts once. */
  private Map<Integer, BitSet> findMembers() {
    Map<Integer, BitSet> byZone = new HashMap<>();
    for (Term term : evaluatedTerms().toList()) {
      for (Slice slice : scanner.findMembers(term, roster).slices()) {
        slice
            .positions()
            .addTo(byZone.computeIfAbsent(slice.zone().number(), zone -> new BitSet()));
      }
    }
    return byZone;
  }

  private List<Term> terms() {
    return query.expression().terms();
  }
}
