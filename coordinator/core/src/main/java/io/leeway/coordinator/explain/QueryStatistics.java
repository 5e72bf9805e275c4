package io.leeway.coordinator.explain;

import io.leeway.coordinator.explain.Explanation.Cost;
import io.leeway.coordinator.frame.StatisticsReply;
import io.leeway.coordinator.frame.StatisticsReply.Row;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What all the coordinators have measured of one query's members. Once it is handed over, any one
 * thread may use it.
 */
public final class QueryStatistics {
  private static final List<Integer> LOOSER_BY = List.of(2, 5, 10);
  private static final int COSTLIEST = 10;

  private final Query query;
  private final Roster roster;
  private final RosterScanner scanner;
  private final int answersPerBeat;
  private final double beatsPerS;

  private final Map<Integer, BitSet> membersByZone;
  private final int members;
  private final List<Row> rows = new ArrayList<>();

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
            known && zone != null && row.position() < zone.size(), "an unknown member");
      }
      rows.addAll(reply.rows());
    }
  }

  /** Slow for a large fleet, so not for the coordinator's thread. */
  public Explanation explain() {
    return explainSeries();
  }

  /** Relays pass on each group's part in each zone for every answer, whatever the bound. */
  private Explanation explainSeries() {
    Set<List<String>> groups = new HashSet<>();
    int parts = 0;
    for (Map.Entry<Integer, BitSet> inZone : membersByZone.entrySet()) {
      List<Member> all = roster.zones().get(inZone.getKey()).members();
      List<List<String>> here =
          inZone.getValue().stream().mapToObj(all::get).map(this::groupOf).distinct().toList();
      groups.addAll(here);
      parts += here.size();
    }
    return new Explanation(
        query.toString(),
        terms().stream().map(QueryStatistics::describe).distinct().toList(),
        members,
        members,
        query.expression().isGrouped() ? groups.size() : null,
        members * answersPerBeat * beatsPerS,
        members * (answersPerBeat - 1) * beatsPerS,
        List.of(new Cost(query.bound().toString(), parts * answersPerBeat * beatsPerS)),
        List.of(),
        0);
  }

  private static String describe(Term term) {
    boolean isOfAll = term.selector().matchers().isEmpty();
    return term.metric() + " on " + (isOfAll ? "every server" : term.selector());
  }

  private List<String> groupOf(Member member) {
    return query.expression().by().stream().map(member::label).toList();
  }

  /** One that is in both sums of a ratio counts once. */
  private Map<Integer, BitSet> findMembers() {
    Map<Integer, BitSet> byZone = new HashMap<>();
    for (Term term : terms()) {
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
