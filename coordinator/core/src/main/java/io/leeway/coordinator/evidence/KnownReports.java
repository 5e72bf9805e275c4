package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.LastReported;
import io.leeway.coordinator.answer.LastReported.InZone;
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
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last reports that go with one instant's partials, as each term reads them. */
final class KnownReports {
  /** The zones of a partial that counts, and the reports that its sender had told by then. */
  record Told(BitSet zones, Map<Integer, LastReports> byZone) {}

  /** What a term's missing members last added up to, which the term keeps from beat to beat. */
  record Added(Map<Origin, Sum> byPart, LastReported.Total total) {}

  /** All that the sum of some missing members follows from. It holds no roster and no report. */
  private record Origin(
      int zone,
      long zoneVersion,
      Positions sources,
      Reason reason,
      boolean awaited,
      Object reports) {}

  /**
   * What some missing members of one zone last gave.
   *
   * @param ofServers the values of so many servers, as they gave them
   * @param tally that of the others, if their zone is silent
   */
  private record Sum(
      KeyedSummary ofServers,
      int servers,
      KeyedSummary tally,
      int pending,
      List<InZone> withoutReport) {}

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
        () -> addUp(term, missing.parts()), (zone, server) -> valueOf(term, zone, server));
  }

  /** Servers stay dead for many beats, so only the parts that have changed are read again. */
  private LastReported.Total addUp(ResolvedTerm term, List<Part> parts) {
    Added before = term.lastAdded;
    Map<Origin, Sum> byPart = new LinkedHashMap<>();
    Map<Origin, Sum> earlier = before == null ? Map.of() : before.byPart();
    boolean isAnyNew = false;
    for (Part part : parts) {
      Origin origin = originOf(part);
      Sum sum = earlier.get(origin);
      // A server stops being pending once its outdated report is forgotten.
      if (sum == null || (sum.pending() > 0 && part.reason() != Reason.ZONE_SILENT)) {
        sum = new Reader(term).read(part);
        isAnyNew = true;
      }
      byPart.put(origin, sum);
    }
    if (before == null || isAnyNew || !earlier.keySet().equals(byPart.keySet())) {
      term.lastAdded = new Added(byPart, totalOf(term, byPart.values()));
    }
    return requireNonNull(term.lastAdded).total();
  }

  private Origin originOf(Part part) {
    Zone zone = part.zone();
    Object reports;
    if (part.reason() == Reason.ZONE_SILENT) {
      SilentZone silent = silentZones.get(zone.number());
      reports = silent == null ? store.awaitsTallies(zone.number(), instantUs) : silent.version();
    } else {
      reports = ofCovered(zone).version();
    }
    return new Origin(
        zone.number(), zone.version(), part.sources(), part.reason(), part.awaited(), reports);
  }

  private LastReported.Total totalOf(ResolvedTerm term, Collection<Sum> sums) {
    List<KeyedSummary> ofServers = new ArrayList<>(1);
    List<KeyedSummary> all = new ArrayList<>(1);
    int servers = 0;
    int pending = 0;
    List<InZone> withoutReport = new ArrayList<>(0);
    for (Sum sum : sums) {
      if (sum.servers() > 0) {
        ofServers.add(sum.ofServers());
      }
      if (!sum.tally().equals(KeyedSummary.EMPTY)) {
        all.add(sum.tally());
      }
      servers += sum.servers();
      pending += sum.pending();
      withoutReport.addAll(sum.withoutReport());
    }
    if (servers > 0) {
      all.add(Silence.cellsOf(term.term(), combine(term, ofServers), servers));
    }
    return new LastReported.Total(combine(term, all), pending, withoutReport);
  }

  private KeyedSummary combine(ResolvedTerm term, List<KeyedSummary> parts) {
    if (parts.size() <= 1) {
      return parts.isEmpty() ? KeyedSummary.EMPTY : parts.get(0);
    }
    Combiner all = store.beginSum(term.combination());
    parts.forEach(all::add);
    return all.uncut();
  }

  /** Returns the last reports of the servers that would be a term's members but for maintenance. */
  KeyedSummary inMaintenance(ResolvedTerm term, Roster roster) {
    Reader sum = new Reader(term);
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
    return totalOf(term, List.of(sum.sum())).values();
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

  /** Makes one sum of a term's last reports. No other may be begun meanwhile. */
  private final class Reader {
    private final ResolvedTerm term;
    private final Combiner ofServers;
    private KeyedSummary ofZone = KeyedSummary.EMPTY;
    private int servers;
    private int pending;

    private final BitSet withoutReport = new BitSet();
    private int zoneNumber;

    Reader(ResolvedTerm term) {
      this.term = term;
      this.ofServers = store.beginSum(term.combination());
    }

    Sum read(Part part) {
      zoneNumber = part.zone().number();
      if (part.zone().isOfUnenrolled() || term.isOfLeases) {
        return sum();
      } else if (part.reason() == Reason.ZONE_SILENT) {
        addSilent(part);
      } else {
        addHeard(part);
      }
      return sum();
    }

    /** Returns false if the server has no value that it could have given. */
    boolean add(Member member, @Nullable LastValue last) {
      if (last == null || last.isNothing() || !term.accepts(last.values(), member)) {
        return false;
      } else if (!last.values().isEmpty()) {
        ofServers.addServer(member.id(), last.values());
        servers++;
      }
      return true;
    }

    Sum sum() {
      KeyedSummary values = servers == 0 ? KeyedSummary.EMPTY : ofServers.uncut();
      List<InZone> unreported =
          withoutReport.isEmpty()
              ? List.of()
              : List.of(new InZone(zoneNumber, Positions.of(withoutReport)));
      return new Sum(values, servers, ofZone, pending, unreported);
    }

    /** A relay tells of every source that it has given up on, even if it has none of its values. */
    private void addHeard(Part part) {
      LastReports reports = ofCovered(part.zone());
      long question = term.questions().apply(part.zone()).key();
      for (int place = 0; place < part.sources().size(); place++) {
        Member member = part.zone().member(part.sources().get(place));
        LastReport report = reports.of(member.id());
        LastValue last = valueIn(report, question);
        // A new server is not counted in any group while it warms up.
        boolean isNew = last != null && last.isNothing() && part.reason() == Reason.WARMING_UP;
        if (report == null ? part.awaited() : report.isPending()) {
          pending++;
        } else if (last == null
            && store.outdated().mayHaveHad(zoneNumber, member.id(), question, instantUs)) {
          pending++;
        } else if (!isNew && !add(member, last)) {
          withoutReport.set(part.sources().get(place));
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
      LastTallies.Asked asked = LastTallies.Asked.of(term.subjectOf(zone, part.sources()));
      KeyedSummary tally = silent == null ? null : silent.tallies().valueOf(asked);
      if (silent == null || tally == null || !term.accepts(tally, zone, part.sources())) {
        part.sources().addTo(withoutReport);
        return;
      }
      ofZone = tally;
      long question = term.questions().apply(zone).key();
      BitSet lacked = new BitSet();
      silent.tallies().lackedBy(asked).where(part.sources()::contains).addTo(lacked);
      for (LastReport report : silent.reports().all()) {
        int position = zone.positionOf(report.server());
        if (part.sources().contains(position)
            && add(zone.member(position), report.valueOf(question))) {
          lacked.clear(position);
        }
      }
      withoutReport.or(lacked);
    }
  }
}
