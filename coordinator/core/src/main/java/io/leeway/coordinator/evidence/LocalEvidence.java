package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Partial.Covered;
import io.leeway.coordinator.evidence.Partial.Entry;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Outliers;
import io.leeway.model.keyed.Listing;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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
   * @param listing the keys to list; a wrong choice can only make the result wider
   * @param isCoarse whether a probe could ask for a finer listing
   * @param demand passed on to the peers' allocators
   */
  public record Request(ResolvedTerm term, Listing listing, boolean isCoarse, float demand) {}

  /**
   * The most keys beyond the {@linkplain TermSummary#ORDINARY_KEYS ordinary} that one amendment
   * makes. Queries that are within their time have fewer, but none has been measured after a start.
   */
  private static final int MAX_EXTRA_KEYS = 2_000_000;

  /** Each term is matched with every named run, so beyond this many a zone may name only a few. */
  private static final int MOST_NAMED = 2 * UndescribedRuns.MAX_NAMED;

  private static final int LEAST_NAMED_IN_ZONE = 5;

  private final long instantUs;
  private final Roster roster;
  private final @Nullable ZoneEvidence[] byZone;

  private final BitSet heardZones = new BitSet();

  /** The heard zones that have had a digest since the last partial. */
  private final BitSet renewedZones = new BitSet();

  private final SortedMap<Integer, Covered> covered = new TreeMap<>();
  private final Long2ObjectMap<Entry> entries = new Long2ObjectOpenHashMap<>();

  private final PartialRoom room = new PartialRoom();

  private boolean published;
  private int extraKeys;

  public LocalEvidence(long instantUs, Roster roster) {
    this.instantUs = instantUs;
    this.roster = roster;
    this.byZone = new ZoneEvidence[roster.zones().size()];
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
    LocalEvidence moved = new LocalEvidence(instantUs, other);
    heardZones.stream()
        .filter(zone -> heard(zone).relaySession().canSpeakOf(other))
        .filter(zone -> other.zones().get(zone).version() == heard(zone).zone().version())
        .forEach(zone -> moved.put(zone, heard(zone)));

    return moved;
  }

  /**
   * Takes in a digest. If this throws, the zone has no evidence.
   *
   * @return false if the digest builds on one that was not taken in, and so proves nothing
   */
  public boolean add(Claims claims) {
    RelaySession relaySession = claims.session();
    Digest digest = claims.digest();
    if (digest.instantUs() != instantUs || !relaySession.canSpeakOf(roster)) {
      throw new IllegalArgumentException("a digest is of another instant or of other metrics");
    }
    int zone = relaySession.zone().number();
    ZoneEvidence known = byZone[zone];
    if (!digest.first()
        && (known == null
            || known.relaySession() != relaySession
            || known.zone() != claims.zone())) {
      return false;
    }
    try {
      if (known == null || digest.first()) {
        known = new ZoneEvidence(claims);
      } else {
        known.add(claims);
      }
    } catch (RuntimeException e) {
      put(zone, null);
      throw e;
    }
    put(zone, known);
    return true;
  }

  /** Summarises some terms anew. Returns what has changed since the last call, or null. */
  public @Nullable Partial amend(
      List<Request> requests,
      OutlierRegistry outliers,
      FailureListener failures,
      Progress progress) {
    boolean zonesChanged = describeRenewedZones(outliers);

    List<Entry> changed = new ArrayList<>();
    extraKeys = 0;
    for (Request request : requests) {
      TermSummary summary = summariseOrGiveUp(request, failures);
      if (!summary.equals(summaryOf(request.term()))) {
        changed.add(enter(request.term(), summary, request.demand()));
      }
      progress.onStep();
    }
    List<ResolvedTerm> overflow = changed.isEmpty() ? List.of() : room.overflow();
    if (!overflow.isEmpty()) {
      overflow.forEach(term -> changed.add(enter(term, giveUp(term, Reason.OVER_LIMIT), 0)));
      changed.removeIf(entry -> entry != entries.get(entry.term()));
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

  private Entry enter(ResolvedTerm term, TermSummary summary, float demand) {
    Entry entry = new Entry(term.key(), summary, demand);
    entries.put(entry.term(), entry);
    room.put(term, entry);
    return entry;
  }

  /** Returns whether any description has changed. */
  private boolean describeRenewedZones(OutlierRegistry outliers) {
    boolean anyChanged = false;
    for (int zone : renewedZones.stream().toArray()) {
      List<Outliers> found = outliers.describe(heard(zone), roster.zones().get(zone));
      BitSet late = heard(zone).late();
      if (covered.containsKey(zone)) {
        // A summary that was made of an earlier relay's digest may still stand.
        late.or(covered.get(zone).late());
      }
      Covered described = new Covered(zone, heard(zone).silent(), late, found, listOf(zone));
      anyChanged |= !described.equals(covered.put(zone, described));
    }
    renewedZones.clear();
    return anyChanged;
  }

  /** Returns a zone's list, which names as many runs as the partial has room for. */
  private UndescribedRuns listOf(int zone) {
    UndescribedRuns list = heard(zone).undescribedIn(roster.zones().get(zone));
    if (list.named().size() <= LEAST_NAMED_IN_ZONE) {
      return list;
    }
    int elsewhere =
        covered.values().stream()
            .filter(other -> other.zone() != zone)
            .mapToInt(other -> other.undescribed().named().size())
            .sum();
    return list.namingAtMost(Math.max(LEAST_NAMED_IN_ZONE, MOST_NAMED - elsewhere));
  }

  private TermSummary summariseOrGiveUp(Request request, FailureListener failures) {
    try {
      return summarise(request);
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

  private TermSummary summarise(Request request) {
    ResolvedTerm term = request.term();
    TermSummary.Builder sum = new TermSummary.Builder(term.question().combination());
    int keys = 0;
    for (Slice slice : term.resolveMembers(roster).slicesIn(heardZones)) {
      ZoneEvidence zone = heard(slice.zone().number());
      Positions sources = zone.zone().unchangedOf(slice);
      if (sources.size() < slice.positions().size()) {
        // Between beats, the relay may have checked the agents against the next roster.
        Positions changed = slice.positions().where(position -> !sources.contains(position));
        sum.add(
            TermSummary.ofAbsent(
                List.of(new Absence(slice.zone().number(), changed, Reason.SOURCE_SILENT, false))));
      }
      TermSummary part = sources.size() == 0 ? TermSummary.NOTHING : zone.summarise(term, sources);
      keys += part.values().listed().size();
      if (keys > TermSummary.ORDINARY_KEYS && extraKeys > MAX_EXTRA_KEYS) {
        return giveUp(term, Reason.OVER_LIMIT);
      }
      sum.add(part);
    }
    if (request.isCoarse()) {
      sum.markCoarse();
    }
    TermSummary summary = sum.build(term.term(), request.listing());
    extraKeys += TermSummary.extraKeysOf(summary.values());
    return summary;
  }

  private void put(int zone, @Nullable ZoneEvidence evidence) {
    byZone[zone] = evidence;
    heardZones.set(zone, evidence != null);
    renewedZones.set(zone, evidence != null);
  }

  private ZoneEvidence heard(int zone) {
    return requireNonNull(byZone[zone]);
  }
}
