package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.SeriesResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Partial.Covered;
import io.leeway.coordinator.evidence.Partial.Entry;
import io.leeway.coordinator.evidence.ZoneTallies.GroupResult;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.ExpressionDigest.Question;
import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.PartialAggregate;
import io.leeway.model.reduction.PartialAggregate.Keyed;
import io.leeway.model.reduction.Readings;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * This coordinator's evidence for one instant, and the only maker of its partials. A summary counts
 * only members of the zones that the partial names, and a zone once named stays named. So a summary
 * that is out of date can lack members, but cannot count one that a peer counts too.
 */
public final class LocalEvidence {
  /**
   * A term to be summarised.
   *
   * @param focus where its result is expected; a wrong guess can only make it wider
   * @param demand passed on to the peers' allocators
   */
  public record Request(ResolvedTerm term, Interval focus, float demand) {}

  /**
   * The most keys beyond the {@linkplain SeriesResult#ORDINARY_KEYS ordinary} that one amendment
   * makes. Queries that are within their time have fewer, but none has been measured after a start.
   */
  private static final int MAX_EXTRA_KEYS = 2_000_000;

  private final long instantUs;
  private final Roster roster;
  private final @Nullable ZoneEvidence[] byZone;
  private final Map<RelaySession, ZoneTallies> tallies = new HashMap<>();
  private final BitSet heardZones = new BitSet();

  /** The heard zones that have had a digest since the last partial. */
  private final BitSet renewedZones = new BitSet();

  private final SortedMap<Integer, Covered> covered = new TreeMap<>();
  private final Long2ObjectMap<Entry> entries = new Long2ObjectOpenHashMap<>();
  private final RunningSummaries running;
  private boolean published;
  private int extraKeys;

  public LocalEvidence(long instantUs, Roster roster, TermsByZone index) {
    this.instantUs = instantUs;
    this.roster = roster;
    this.byZone = new ZoneEvidence[roster.zones().size()];
    this.running = new RunningSummaries(roster, index);
  }

  public Roster roster() {
    return roster;
  }

  public @Nullable ZoneEvidence zone(int number) {
    return number < byZone.length ? byZone[number] : null;
  }

  /** Not to be changed. */
  public BitSet heardZones() {
    return heardZones;
  }

  public boolean hasZones() {
    return !heardZones.isEmpty();
  }

  public boolean hasSummaryOf(ResolvedTerm term) {
    return entries.containsKey(term.key());
  }

  /** The same evidence, as far as it still applies, under a roster that has come to light late. */
  public LocalEvidence movedTo(Roster other) {
    LocalEvidence moved = new LocalEvidence(instantUs, other, TermsByZone.NONE);
    heardZones.stream()
        .filter(zone -> heard(zone).relaySession().matches(other))
        .forEach(zone -> moved.put(zone, heard(zone)));
    moved.tallies.putAll(tallies);
    return moved;
  }

  /**
   * Takes in a digest that its session has just applied. If this throws, the zone has no evidence.
   *
   * @return false if the digest builds on one that was not taken in, and so proves nothing
   */
  public boolean add(RelaySession relaySession, Digest digest) {
    if (digest.instantUs() != instantUs || !relaySession.canSpeakOf(roster)) {
      throw new IllegalArgumentException("a digest is of another instant or of other metrics");
    }
    int zone = relaySession.zone().number();
    ZoneEvidence known = byZone[zone];
    if (!digest.first() && (known == null || known.relaySession() != relaySession)) {
      return false;
    }
    try {
      if (known == null || digest.first()) {
        known = new ZoneEvidence(relaySession, digest);
      } else {
        known.add(digest);
      }
    } catch (RuntimeException e) {
      put(zone, null);
      throw e;
    }
    put(zone, known);
    return true;
  }

  /** They count once the same session's digest has been taken in, whether before or after. */
  public void add(Tallies decoded) {
    if (decoded.instantUs() != instantUs) {
      throw new IllegalArgumentException("a digest is of another instant");
    }
    RelaySession relaySession = decoded.session();
    if (!tallies.containsKey(relaySession)) {
      int zone = relaySession.zone().number();
      tallies.keySet().removeIf(other -> other.zone().number() == zone && !isHeard(other));
    }
    talliesOf(relaySession).add(decoded.groups());
  }

  /** Whether the evidence of the session's zone is from that session. */
  public boolean isHeard(RelaySession relaySession) {
    ZoneEvidence known = zone(relaySession.zone().number());
    return known != null && known.relaySession() == relaySession;
  }

  /** Summarises some terms anew. Returns what has changed since the last call, or null. */
  public @Nullable Partial amend(
      List<Request> requests,
      OutlierRegistry outliers,
      FailureListener failures,
      Progress progress,
      Workers workers) {
    boolean zonesChanged = describeRenewedZones(outliers);
    DividedSummaries divided = new DividedSummaries(workers, roster, this::summariseGauge);
    divided.summarise(
        requests.stream().filter(request -> running.of(request.term()) == null).toList(),
        heardZones,
        progress);
    List<Entry> changed = new ArrayList<>();
    extraKeys = 0;
    for (Request request : requests) {
      TermSummary summary = running.of(request.term());
      if (summary == null) {
        summary =
            requireNonNullElseGet(divided.of(request), () -> summariseOrGiveUp(request, failures));
      }
      if (!summary.equals(summaryOf(request.term()))) {
        Entry entry = new Entry(request.term().key(), summary, request.demand());
        entries.put(entry.term(), entry);
        changed.add(entry);
      }
      progress.onStep();
    }
    if (published && !zonesChanged && changed.isEmpty()) {
      return null;
    }
    Partial partial =
        new Partial(
            instantUs, roster.version(), !published, List.copyOf(covered.values()), changed);
    published = true;
    return partial;
  }

  /** All that has been published, for a coordinator that missed it; null if nothing has. */
  public @Nullable Partial whole() {
    List<Entry> all = List.copyOf(entries.values());
    return published
        ? new Partial(instantUs, roster.version(), true, List.copyOf(covered.values()), all)
        : null;
  }

  /** As last published. */
  public TermSummary summaryOf(ResolvedTerm term) {
    Entry entry = entries.get(term.key());
    return entry == null ? TermSummary.NOTHING : entry.summary();
  }

  /** Returns whether any description has changed. Each costs a look at all of a zone's values. */
  private boolean describeRenewedZones(OutlierRegistry outliers) {
    boolean anyChanged = false;
    for (int zone : renewedZones.stream().toArray()) {
      List<Outliers> found = outliers.describe(heard(zone), roster.zones().get(zone));
      Covered described = new Covered(zone, heard(zone).silent(), found);
      anyChanged |= !described.equals(covered.put(zone, described));
    }
    renewedZones.clear();
    return anyChanged;
  }

  private TermSummary summariseOrGiveUp(Request request, FailureListener failures) {
    try {
      ResolvedTerm term = request.term();
      return term.term().isOfGauge() ? summariseGauge(request, heardZones) : summariseSeries(term);
    } catch (RuntimeException e) {
      failures.onFailure("summarising " + request.term().term(), e);
      return giveUp(request.term(), Reason.INTERNAL_ERROR);
    }
  }

  private TermSummary giveUp(ResolvedTerm term, Reason reason) {
    return TermSummary.ofAbsent(
        term.resolveMembers(roster).slicesIn(heardZones).stream()
            .map(slice -> new Absence(slice.zone().number(), slice.positions(), reason, false))
            .toList());
  }

  /** Over some of the heard zones. It changes nothing but their own caches. */
  private TermSummary summariseGauge(Request request, BitSet zones) {
    ResolvedTerm term = request.term();
    int metric = term.metricIn(roster);
    List<Readings> known = new ArrayList<>();
    int reporting = 0;
    List<Absence> absences = new ArrayList<>();
    for (Slice slice : term.resolveMembers(roster).slicesIn(zones)) {
      ZoneEvidence zone = heard(slice.zone().number());
      GroupEvidence group = zone.of(new SourceSet(metric, zone.relaySession().positionsOf(slice)));
      for (Absence absence : group.absences()) {
        absences.add(inRoster(absence, zone.relaySession().zone(), slice.zone()));
      }
      reporting += group.size();
      if (group.size() > 0) {
        known.add(group);
      }
    }
    if (reporting == 0) {
      return TermSummary.ofAbsent(List.copyOf(absences));
    }
    PartialAggregate partial =
        term.reduction().reduce(known, roster.metrics().get(metric), request.focus());
    return new TermSummary(reporting, partial, List.copyOf(absences));
  }

  private TermSummary summariseSeries(ResolvedTerm term) {
    Question question = term.series().question();
    Combiner combiner = new Combiner(question.combination());
    int keys = 0;
    int reporting = 0;
    List<Absence> absences = new ArrayList<>();
    for (Slice slice : term.resolveMembers(roster).slicesIn(heardZones)) {
      ZoneEvidence zone = heard(slice.zone().number());
      RelaySession session = zone.relaySession();
      GroupResult found = talliesOf(session).find(term.series(), session.positionsOf(slice), zone);
      for (Absence absence : found.absences()) {
        absences.add(inRoster(absence, session.zone(), slice.zone()));
      }
      reporting += found.reporting();
      keys += found.summary().listed().size();
      if (keys > SeriesResult.ORDINARY_KEYS && extraKeys > MAX_EXTRA_KEYS) {
        return giveUp(term, Reason.OVER_LIMIT);
      }
      combiner.add(found.summary());
    }
    if (reporting == 0) {
      return TermSummary.ofAbsent(List.copyOf(absences));
    }
    Keyed partial = new Keyed(question.combination(), combiner.summary(term.listing()));
    extraKeys += SeriesResult.extraKeysOf(partial.summary());
    return new TermSummary(reporting, partial, List.copyOf(absences));
  }

  private ZoneTallies talliesOf(RelaySession relaySession) {
    return tallies.computeIfAbsent(relaySession, ZoneTallies::new);
  }

  /** Between beats, a session may have another version of its zone than the roster has. */
  private static Absence inRoster(Absence absence, Zone inSession, Zone inRoster) {
    if (inSession.version() == inRoster.version()) {
      return absence;
    }
    BitSet sources = new BitSet();
    for (int i = 0; i < absence.sources().size(); i++) {
      sources.set(inRoster.positionOf(inSession.members().get(absence.sources().get(i)).id()));
    }
    return new Absence(absence.zone(), Positions.of(sources), absence.reason(), absence.awaited());
  }

  private void put(int zone, @Nullable ZoneEvidence evidence) {
    byZone[zone] = evidence;
    heardZones.set(zone, evidence != null);
    renewedZones.set(zone, evidence != null);
    running.onEvidence(zone, evidence);
  }

  private ZoneEvidence heard(int zone) {
    return requireNonNull(byZone[zone]);
  }
}
