package io.leeway.coordinator.aggregation;

import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.LocalEvidence;
import io.leeway.coordinator.evidence.LocalEvidence.Request;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.ResolvedTerm;
import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Makes this coordinator's partials for one instant, and decides which terms each summarises. */
public final class LocalAggregator {

  /** A relay sends one every 40 ms at most, and one for each probe. Each may cost an amendment. */
  private static final int MAX_DIGESTS_PER_ZONE = 100;

  private final LocalEvidence evidence;
  private final Roster roster;
  private final OutlierRegistry outliers;
  private final FailureListener failures;
  private final Progress progress;
  private final int[] digestsByZone;
  private final PartialSchedule schedule;

  /** The zones that may count other members, which makes their unfolded terms stale. */
  private final BitSet changedZones = new BitSet();

  private final BitSet sharpenedZones = new BitSet();

  /** Each has the listing of its latest probe. */
  private final Map<LiveTerm, Listing> probedTerms = new LinkedHashMap<>();

  private final Set<LiveTerm> staleTerms = new LinkedHashSet<>();

  public LocalAggregator(
      LocalEvidence evidence,
      OutlierRegistry outliers,
      FailureListener failures,
      Progress progress) {
    this.evidence = evidence;
    this.failures = failures;
    this.progress = progress;
    this.roster = evidence.roster();
    this.outliers = outliers;
    this.digestsByZone = new int[roster.zones().size()];
    this.schedule = new PartialSchedule(roster.zones().size());
  }

  public Roster roster() {
    return roster;
  }

  public @Nullable ZoneEvidence evidence(int zone) {
    return evidence.zone(zone);
  }

  /** The same evidence, as far as it still applies, under a roster that was learned of late. */
  public LocalAggregator movedTo(Roster other) {
    LocalAggregator moved =
        new LocalAggregator(evidence.movedTo(other), outliers, failures, progress);
    for (int zone = 0; zone < moved.digestsByZone.length; zone++) {
      if (moved.evidence(zone) != null) {
        moved.digestsByZone[zone] = digestsByZone[zone];
        moved.changedZones.set(zone);
      }
    }
    moved.schedule.onChange(Long.MIN_VALUE);
    return moved;
  }

  /**
   * A zone's digest is on its way.
   *
   * @param fromUs when the zone's collection starts
   */
  public void await(int zone, long roundTripUs, long fromUs) {
    if (evidence(zone) == null) {
      schedule.await(zone, roundTripUs, fromUs);
    }
  }

  public void add(Claims claims, long nowUs) {
    int zone = claims.session().zone().number();
    if (digestsByZone[zone] == MAX_DIGESTS_PER_ZONE) {
      // What the earlier ones said stays true.
      return;
    }
    digestsByZone[zone]++;
    ZoneEvidence known = evidence(zone);
    boolean changesMembers =
        known != null && !claims.digest().first() && known.changesMembers(claims);
    try {
      if (!evidence.add(claims)) {
        return;
      }
    } catch (RuntimeException e) {
      onDiscarded(zone, nowUs);
      throw e;
    }
    (known != evidence(zone) || changesMembers ? changedZones : sharpenedZones).set(zone);
    schedule.onDigest(zone, nowUs);
  }

  public void add(LiveTerm term, long nowUs) {
    if (evidence.hasZones() && !evidence.hasSummaryOf(term)) {
      staleTerms.add(term);
      schedule.onChange(nowUs);
    }
  }

  /**
   * Only a term that is too wide is summarised again when a probe is answered. For the others the
   * blunter evidence is just as true, and there are a hundred times as many.
   */
  public void onProbed(LiveTerm term, Listing listing, long nowUs) {
    Listing earlier = probedTerms.put(term, listing);
    if (earlier == null ? isSharpened(term) : !earlier.equals(listing)) {
      staleTerms.add(term);
      schedule.onChange(nowUs);
    }
  }

  /** Takes how long the first partial of the last beat took. */
  public void expectToTake(long costUs) {
    schedule.expectToTake(costUs);
  }

  /** Returns a time until which a partial would wait, even if so many more zones had come. */
  public long awaitsMoreZonesUntilUs(int zones) {
    return schedule.awaitsMoreZonesUntilUs(zones);
  }

  public long dueAtUs() {
    return schedule.dueAtUs();
  }

  /** What has changed since the last call; null if nothing has. */
  public @Nullable Partial amend(Collection<LiveTerm> terms, long nowUs) {
    return amend(terms, nowUs, nowUs);
  }

  /**
   * The same, but a term that still waits for a tally may keep its last summary until some time.
   * When reports trickle in, the largest terms would otherwise be summarised, sent and answered
   * again for each zone's.
   */
  public @Nullable Partial amend(Collection<LiveTerm> terms, long nowUs, long patientUntilUs) {
    boolean putsOff = nowUs < patientUntilUs && evidence.putOffIncomplete(schedule.awaited());
    List<Request> stale = new ArrayList<>();
    evidence.takeRecounted(
        term -> {
          if (staleTerms.isEmpty() || !staleTerms.contains(term)) {
            request((LiveTerm) term, stale);
          }
        });
    for (ResolvedTerm term : evidence.unfoldedAmong(terms)) {
      if (touches(term, changedZones)) {
        staleTerms.add((LiveTerm) term);
      }
      progress.onStep();
    }
    probedTerms.keySet().stream().filter(this::isSharpened).forEach(staleTerms::add);
    staleTerms.stream().filter(term -> !term.isUnused()).forEach(term -> request(term, stale));
    Partial partial = evidence.amend(stale, outliers, failures, progress);
    changedZones.clear();
    staleTerms.clear();
    schedule.onPublished(nowUs);
    if (putsOff) {
      schedule.putOffUntil(patientUntilUs);
    }
    return partial;
  }

  /** Takes the times between which an amendment was made, sent and merged. */
  public void onAmendmentSent(long begunAtUs, long endedAtUs) {
    schedule.onAmended(begunAtUs, endedAtUs);
  }

  /**
   * All that has been published of some terms, for a coordinator that missed it; null if nothing
   * has.
   */
  public @Nullable Partial whole(LongPredicate terms) {
    return evidence.whole(terms);
  }

  /** Shows each of a term's tallies, by its number in its zone's evidence. */
  public void forEachTally(LiveTerm term, ObjIntConsumer<ZoneEvidence> action) {
    evidence.forEachTally(term, action);
  }

  public TermSummary summaryOf(LiveTerm term) {
    return evidence.summaryOf(term);
  }

  private void request(LiveTerm term, List<Request> requests) {
    if (!term.existsIn(roster) || term.isShed()) {
      return;
    }
    float demand = (float) term.statistics().ownDemand();
    if (term.hasOneCell()) {
      requests.add(new Request(term, Listing.ALL, false, demand));
    } else {
      Listing probed = probedTerms.get(term);
      requests.add(
          new Request(term, probed == null ? term.listing() : probed, term.isCoarse(), demand));
    }
  }

  private void onDiscarded(int zone, long nowUs) {
    changedZones.set(zone);
    schedule.onDigest(zone, nowUs);
  }

  private boolean isSharpened(LiveTerm term) {
    return evidence.isFolded(term) ? evidence.isSharpened(term) : touches(term, sharpenedZones);
  }

  private boolean touches(ResolvedTerm term, BitSet zones) {
    return !zones.isEmpty() && term.resolveMembers(roster).touches(zones);
  }
}
