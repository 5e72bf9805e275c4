package io.leeway.coordinator.aggregation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.GroupEvidence;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.Partial.Covered;
import io.leeway.coordinator.evidence.Partial.Entry;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Digest;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.PartialAggregate;
import io.leeway.model.reduction.Readings;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.AnswerTimes;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** This coordinator's evidence for one instant, and the partial that it has made of it so far. */
public final class LocalAggregator {

  /** A relay sends one every 40 ms at most, and one for each probe. Each may cost an amendment. */
  private static final int MAX_DIGESTS_PER_ZONE = 100;

  private final long instantUs;
  private final Roster roster;
  private final OutlierRegistry outliers;
  private final FailureListener failures;
  private final Progress progress;
  private final @Nullable ZoneEvidence[] byZone;
  private final int[] digestsByZone;
  private final Long2ObjectMap<Entry> entries = new Long2ObjectOpenHashMap<>();
  private final BitSet heardZones = new BitSet();
  private final BitSet awaitedZones = new BitSet();
  private final BitSet changedZones = new BitSet();
  private final BitSet sharpenedZones = new BitSet();
  private final Set<LiveTerm> probedTerms = new LinkedHashSet<>();
  private final Set<LiveTerm> addedTerms = new LinkedHashSet<>();
  private final Map<LiveTerm, Interval> focuses = new HashMap<>();
  private List<Covered> covered = List.of();
  private boolean published;
  private long dueAtUs = Long.MAX_VALUE;
  private long quietUntilUs = Long.MIN_VALUE;
  private long patientUntilUs = Long.MIN_VALUE;

  public LocalAggregator(
      long instantUs,
      Roster roster,
      OutlierRegistry outliers,
      FailureListener failures,
      Progress progress) {
    this.failures = failures;
    this.progress = progress;
    this.instantUs = instantUs;
    this.roster = roster;
    this.outliers = outliers;
    this.byZone = new ZoneEvidence[roster.zones().size()];
    this.digestsByZone = new int[byZone.length];
  }

  public Roster roster() {
    return roster;
  }

  public @Nullable ZoneEvidence evidence(int zone) {
    return zone < byZone.length ? byZone[zone] : null;
  }

  /** The same evidence, as far as it still applies, under a roster that has come to light late. */
  public LocalAggregator movedTo(Roster other) {
    LocalAggregator moved = new LocalAggregator(instantUs, other, outliers, failures, progress);
    for (int zone : heardZones.stream().toArray()) {
      if (heard(zone).relaySession().matches(other)) {
        moved.byZone[zone] = heard(zone);
        moved.digestsByZone[zone] = digestsByZone[zone];
        moved.heardZones.set(zone);
        moved.changedZones.set(zone);
      }
    }
    moved.dueAtUs = Long.MIN_VALUE;
    return moved;
  }

  /**
   * A digest is on its way, and is worth a short wait. Each zone gets one, or a relay that kept
   * reconnecting could hold up the others for ever.
   *
   * @param delayUs how much longer than usual its sources have yet to wait for their slots
   */
  public void await(int zone, long delayUs, long nowUs) {
    if (!heardZones.get(zone) && !awaitedZones.get(zone)) {
      awaitedZones.set(zone);
      quietUntilUs = published ? quietUntilUs : nowUs + delayUs + AnswerTimes.DIGEST_WAIT_US;
      patientUntilUs = nowUs + AnswerTimes.LONGEST_DIGEST_WAIT_US;
      // After a stall, a digest is read before its round begins, and looks like the only one.
      dueAtUs = Math.max(dueAtUs, quietUntilUs);
    }
  }

  /** If no digest is expected it says so, or the others would take it for late. */
  public void awaitNoMore(long nowUs) {
    if (!published && awaitedZones.isEmpty()) {
      dueAtUs = nowUs;
    }
  }

  public void add(RelaySession relaySession, Digest digest, long nowUs) {
    int zone = relaySession.zone().number();
    if (digestsByZone[zone] == MAX_DIGESTS_PER_ZONE) {
      // What the earlier ones said stays true.
      return;
    }
    digestsByZone[zone]++;
    ZoneEvidence known = byZone[zone];
    if (digest.first()) {
      known = new ZoneEvidence(relaySession);
      byZone[zone] = known;
      heardZones.set(zone);
    } else if (known == null || known.relaySession() != relaySession) {
      // The first came when it was of no use, and the mirror may since have moved to other
      // instants.
      return;
    }
    (digest.first() || known.changesSilentSources(digest) ? changedZones : sharpenedZones)
        .set(zone);
    try {
      known.add(digest);
    } catch (RuntimeException e) {
      discard(zone, nowUs);
      throw e;
    }
    awaitedZones.clear(zone);
    if (digest.first() && !published) {
      quietUntilUs =
          Math.max(quietUntilUs, Math.min(nowUs + AnswerTimes.DIGEST_GAP_US, patientUntilUs));
    }
    changeAt(nowUs);
  }

  public void add(LiveTerm term, long nowUs) {
    if (!heardZones.isEmpty() && !entries.containsKey(term.key())) {
      addedTerms.add(term);
      changeAt(nowUs);
    }
  }

  /**
   * Only a term that is too wide is summarised again when a probe is answered. For the others the
   * blunter evidence is just as true, and there are a hundred times as many.
   */
  public void onProbed(LiveTerm term, long nowUs) {
    if (probedTerms.add(term) && touches(term, sharpenedZones)) {
      addedTerms.add(term);
      changeAt(nowUs);
    }
  }

  /** Has a term summarised again, more finely around where its result has turned out to be. */
  public void refocus(LiveTerm term, Interval focus, long nowUs) {
    if (summaryOf(term).partial() instanceof PartialAggregate.Spread) {
      focuses.put(term, focus);
      addedTerms.add(term);
      changeAt(nowUs);
    }
  }

  public long dueAtUs() {
    return dueAtUs;
  }

  /**
   * What has changed since the last call. Every term that a changed zone touches is in it, so the
   * entries always speak for exactly the zones that are named.
   */
  public Partial amend(Collection<LiveTerm> terms, long nowUs) {
    List<Entry> changed = new ArrayList<>();
    for (LiveTerm term : changedZones.isEmpty() ? singledOut() : terms) {
      int metric = term.metricIn(roster);
      if (metric >= 0 && isStale(term)) {
        Entry entry =
            new Entry(
                term.key(), summariseOrGiveUp(term, metric), (float) term.statistics().ownDemand());
        if (!entry.summary().equals(summaryOf(term))) {
          entries.put(term.key(), entry);
          changed.add(entry);
        }
      }
      progress.onStep();
    }
    covered = heardZones.stream().mapToObj(this::cover).toList();
    Partial partial = new Partial(instantUs, roster.version(), !published, covered, changed);
    published = true;
    changedZones.clear();
    addedTerms.clear();
    dueAtUs = Long.MAX_VALUE;
    quietUntilUs = nowUs + AnswerTimes.AMENDMENT_US;
    return partial;
  }

  /** All that has been published, for a coordinator that missed it; null if nothing has. */
  public @Nullable Partial whole() {
    return published
        ? new Partial(instantUs, roster.version(), true, covered, List.copyOf(entries.values()))
        : null;
  }

  public TermSummary summaryOf(LiveTerm term) {
    Entry entry = entries.get(term.key());
    return entry == null ? TermSummary.NOTHING : entry.summary();
  }

  /** Evidence that was only half taken in proves nothing, so the zone counts as not heard. */
  private void discard(int zone, long nowUs) {
    byZone[zone] = null;
    heardZones.clear(zone);
    awaitedZones.clear(zone);
    changedZones.set(zone);
    changeAt(nowUs);
  }

  private void changeAt(long nowUs) {
    boolean allIn = !published && awaitedZones.isEmpty();
    dueAtUs = allIn ? nowUs : Math.max(nowUs, quietUntilUs);
  }

  private Set<LiveTerm> singledOut() {
    Set<LiveTerm> terms = new LinkedHashSet<>(addedTerms);
    terms.addAll(probedTerms);
    return terms;
  }

  private Covered cover(int zone) {
    return new Covered(
        zone, heard(zone).silent(), outliers.describe(heard(zone), roster.zones().get(zone)));
  }

  private ZoneEvidence heard(int zone) {
    return requireNonNull(byZone[zone]);
  }

  private boolean isStale(LiveTerm term) {
    return touches(term, changedZones)
        || addedTerms.contains(term)
        || (probedTerms.contains(term) && touches(term, sharpenedZones));
  }

  private boolean touches(LiveTerm term, BitSet zones) {
    return !zones.isEmpty() && term.resolveMembers(roster).touches(zones);
  }

  private TermSummary summariseOrGiveUp(LiveTerm term, int metric) {
    try {
      return summarise(term, metric);
    } catch (RuntimeException e) {
      failures.onFailure("summarising " + term.term(), e);
      MemberSet scope = term.resolveMembers(roster);
      int members = scope.members() - scope.membersOutside(heardZones);
      return TermSummary.ofAbsent(new MissingMembers(members, Reason.INTERNAL_ERROR, List.of()));
    }
  }

  private TermSummary summarise(LiveTerm term, int metric) {
    List<Readings> known = new ArrayList<>();
    int reporting = 0;
    MissingMembers missingMembers = MissingMembers.NONE;
    for (Slice slice : term.resolveMembers(roster).slicesIn(heardZones)) {
      ZoneEvidence zone = heard(slice.zone().number());
      GroupEvidence extract = zone.extract(metric, zone.relaySession().positionsOf(slice));
      missingMembers = missingMembers.plus(extract.missingMembers());
      reporting += extract.size();
      if (extract.size() > 0) {
        known.add(extract);
      }
    }
    if (reporting == 0) {
      return TermSummary.ofAbsent(missingMembers);
    }
    Interval focus = focuses.getOrDefault(term, term.statistics().focus());
    PartialAggregate partial = term.reduction().reduce(known, roster.metrics().get(metric), focus);
    return new TermSummary(reporting, partial, missingMembers);
  }
}
