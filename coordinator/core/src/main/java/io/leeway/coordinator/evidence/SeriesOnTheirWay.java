package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.NewSeries;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.SchemaChecker;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The series that relays have heard of and the catalog has not. A query of gauges takes its members
 * from the roster, so it cannot be answered while it would leave out their servers.
 */
final class SeriesOnTheirWay {
  private record Holders(Zone zone, BitSet positions) {}

  private final Roster roster;
  private final Map<String, Zone> annexes = new HashMap<>();
  private final Map<String, List<Holders>> byMetric = new HashMap<>();

  /**
   * The applicants are missing already from the queries of the series that they have applied with.
   */
  SeriesOnTheirWay(Map<Integer, List<NewSeries>> byZone, Roster roster, Zone applicants) {
    this.roster = roster;
    if (!byZone.isEmpty()) {
      roster.zones().stream()
          .filter(Zone::isOfUnenrolled)
          .forEach(zone -> annexes.put(zone.name(), zone));
    }
    byZone.forEach((zone, all) -> all.forEach(some -> add(roster.zone(zone), some, applicants)));
  }

  boolean mayCountIn(Expression expression) {
    return !byMetric.isEmpty()
        && expression.terms().stream()
            .anyMatch(term -> term.metricOfMembers() != null && mayCountIn(term, expression));
  }

  private boolean mayCountIn(Term term, Expression expression) {
    for (String metric : term.expression().metrics()) {
      for (Holders holders : byMetric.getOrDefault(metric, List.of())) {
        Positions candidates = SchemaChecker.candidatesOf(term, roster, holders.zone());

        BitSet selected = new BitSet();
        if (candidates != null) {
          candidates.addTo(selected);
        }
        selected.and(holders.positions());
        if (selected.stream()
            .anyMatch(at -> !givesGauge(holders.zone().member(at), metric, expression))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean givesGauge(Member member, String metric, Expression expression) {
    return member.metrics().includes(metric)
        && expression.labels().stream().noneMatch(label -> member.label(label).isEmpty());
  }

  private void add(@Nullable Zone zone, NewSeries some, Zone applicants) {
    if (zone == null
        || !some.areAmong(roster.metrics().size(), zone.slots())
        || !zone.hasAll(some.sources())) {
      return;
    }
    String metric = roster.metrics().get(some.metric()).name();
    BitSet positions = new BitSet();
    for (int position : some.sources().stream().toArray()) {
      Member member = zone.member(position);
      positions.set(
          position,
          !zone.maintenance().containsKey(member.id()) && !lists(applicants, member.id(), metric));
    }
    byMetric.computeIfAbsent(metric, first -> new ArrayList<>()).add(new Holders(zone, positions));
  }

  private static boolean lists(Zone zone, String id, String metric) {
    int position = zone.positionOf(id);
    return position >= 0 && zone.member(position).metrics().series().contains(metric);
  }
}
