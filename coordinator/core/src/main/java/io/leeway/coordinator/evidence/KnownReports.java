package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.LastReported;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.evidence.LastReportStore.SilentZone;
import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.LastValue;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last reports that go with one instant's partials, as each term reads them. */
final class KnownReports {
  /** The zones of a partial that counts, and the reports that its sender had told by then. */
  record Told(BitSet zones, Map<Integer, LastReports> byZone) {}

  private final long instantUs;
  private final List<Told> told;
  private final Map<Integer, SilentZone> silentZones;
  private final LastReportStore store;

  KnownReports(long instantUs, List<Told> told, LastReportStore store) {
    this.instantUs = instantUs;
    this.told = told;
    this.silentZones = store.silentZones();
    this.store = store;
  }

  LastReported of(ResolvedTerm term, MissingMembers missing) {
    return new LastReported(
        () -> {
          Sum sum = new Sum(term);
          missing.parts().forEach(sum::add);
          return sum.total();
        },
        (zone, server) -> valueOf(term, zone, server));
  }

  /** Returns the last reports of the servers that would be a term's members but for maintenance. */
  KeyedSummary inMaintenance(ResolvedTerm term, Roster roster) {
    Sum sum = new Sum(term);
    for (Zone zone : roster.zones()) {
      LastReports reports = zone.maintenance().isEmpty() ? LastReports.NONE : latestOf(zone);
      if (!reports.all().isEmpty()) {
        long question = term.questions().apply(zone).key();
        zone.maintenance().keySet().stream()
            .map(id -> zone.member(zone.positionOf(id)))
            .filter(member -> member.isSelectedBy(term.term().selector()))
            .forEach(member -> sum.add(member, valueIn(reports.of(member.id()), question)));
      }
    }
    return sum.total().values();
  }

  /** Only a zone's partial shows that its servers have given no later values to anybody. */
  private @Nullable LastValue valueOf(ResolvedTerm term, Zone zone, String server) {
    LastReport report = ofCovered(zone).of(server);
    int position = zone.positionOf(server);
    LastValue last = report == null ? null : report.valueOf(term.questions().apply(zone).key());
    // A later value does not stand in, or a page would end before its server had recovered.
    return last != null
            && position >= 0
            && last.instantUs() <= instantUs
            && term.accepts(last.values(), zone.member(position))
        ? last
        : null;
  }

  private LastReports latestOf(Zone zone) {
    SilentZone silent = silentZones.get(zone.number());
    LastReports covered = ofCovered(zone);
    return silent == null || !covered.all().isEmpty() ? covered : silent.reports();
  }

  private LastReports ofCovered(Zone zone) {
    for (Told one : told) {
      if (!zone.isOfUnenrolled() && one.zones().get(zone.number())) {
        return one.byZone().getOrDefault(zone.number(), LastReports.NONE);
      }
    }
    return LastReports.NONE;
  }

  private static @Nullable LastValue valueIn(@Nullable LastReport report, long question) {
    return report == null ? null : report.valueOf(question);
  }

  /** Adds up one term's last reports. */
  private final class Sum {
    private final ResolvedTerm term;
    private final Combiner ofServers;
    private final List<KeyedSummary> tallies = new ArrayList<>();
    private int servers;
    private int pending;
    private int withoutReport;

    Sum(ResolvedTerm term) {
      this.term = term;
      this.ofServers = new Combiner(term.combination());
    }

    void add(Part part) {
      if (part.zone().isOfUnenrolled() || term.isOfLeases) {
        withoutReport += part.sources().size();
      } else if (part.reason() == Reason.ZONE_SILENT) {
        addSilent(part);
      } else {
        addHeard(part);
      }
    }

    /** Returns false if the server has no value that it could have given. */
    boolean add(Member member, @Nullable LastValue last) {
      if (last == null || !term.accepts(last.values(), member)) {
        return false;
      } else if (!last.values().isEmpty()) {
        ofServers.addServer(member.id(), last.values());
        servers++;
      }
      return true;
    }

    LastReported.Total total() {
      KeyedSummary values =
          servers == 0
              ? KeyedSummary.EMPTY
              : Silence.cellsOf(term.term(), ofServers.uncut(), servers);
      if (!tallies.isEmpty()) {
        Combiner all = new Combiner(term.combination());
        all.add(values);
        tallies.forEach(all::add);
        values = all.uncut();
      }
      return new LastReported.Total(values, pending, withoutReport);
    }

    /** A relay tells of every source that it has given up on, even if it has none of its values. */
    private void addHeard(Part part) {
      LastReports reports = ofCovered(part.zone());
      long question = term.questions().apply(part.zone()).key();
      for (int place = 0; place < part.sources().size(); place++) {
        Member member = part.zone().member(part.sources().get(place));
        LastReport report = reports.of(member.id());
        if (report == null ? part.awaited() : report.isPending()) {
          pending++;
        } else if (!add(member, valueIn(report, question))) {
          withoutReport++;
        }
      }
    }

    private void addSilent(Part part) {
      Zone zone = part.zone();
      SilentZone silent = silentZones.get(zone.number());
      if (silent == null && store.awaitsTallies(zone.number(), instantUs)) {
        pending += part.sources().size();
        return;
      }
      KeyedSummary tally =
          silent == null
              ? null
              : silent
                  .tallies()
                  .values()
                  .get(LastTallies.Asked.of(term.subjectOf(zone, part.sources())));
      if (silent == null || tally == null || !term.accepts(tally, zone, part.sources())) {
        withoutReport += part.sources().size();
        return;
      }
      tallies.add(tally);
      long question = term.questions().apply(zone).key();
      for (LastReport report : silent.reports().all()) {
        int position = zone.positionOf(report.server());
        if (part.sources().contains(position)) {
          add(zone.member(position), report.valueOf(question));
        }
      }
    }
  }
}
