package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Partial.Covered;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Listing;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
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

  /** The heard zones whose evidence is of another version than the roster's. */
  private final BitSet otherVersions = new BitSet();

  private final SortedMap<Integer, Covered> covered = new TreeMap<>();
  private final Summariser summariser = new Summariser();
  private final PublishedSummaries summaries = new PublishedSummaries(summariser.keys());

  /** By entry, how many first digests had come when its term was last summarised. */
  private final IntArrayList firstDigestsSeen = new IntArrayList();

  /** By zone, how many first digests had come before that of its evidence. */
  private final int[] firstDigestsBefore;

  private int firstDigests;

  /** The zones that are not heard. It is made anew when they change, since terms keep it. */
  private @Nullable BitSet unheardZones;

  private boolean published;
  private int extraKeys;

  public LocalEvidence(long instantUs, Roster roster) {
    this.instantUs = instantUs;
    this.roster = roster;
    this.byZone = new ZoneEvidence[roster.zones().size()];
    this.firstDigestsBefore = new int[byZone.length];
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
    return summaries.has(term);
  }

  /**
   * The same evidence, as far as it still applies, under a roster that has come to light late. This
   * one is of no more use.
   */
  public LocalEvidence movedTo(Roster other) {
    LocalEvidence moved = new LocalEvidence(instantUs, other);
    heardZones.stream()
        .filter(zone -> heard(zone).relaySession().canSpeakOf(other))
        .filter(zone -> other.zones().get(zone).version() == heard(zone).zone().version())
        .forEach(zone -> moved.put(zone, heard(zone)));

    moved.heardZones.stream().forEach(zone -> heard(zone).forgetReaders());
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
        if (!summariser.keys().isCrowded()) {
          // The session's table is in the processor's cache now, and will not be for each term.
          known.tallies().values().renumber(summariser.keys());
        }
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

  /**
   * Shows each summarised term that a zone's last digest may have changed. That digest must not
   * have been a first one.
   */
  public void forEachAmended(int zone, Consumer<ResolvedTerm> action) {
    heard(zone).forEachAmendedReader(entry -> action.accept(summaries.term(entry)));
  }

  /** Shows each of a term's tallies, by its number in its zone's evidence. */
  public void forEachTally(ResolvedTerm term, ObjIntConsumer<ZoneEvidence> action) {
    MemberSet members = term.resolveMembers(roster);
    TallyNumbers numbers = numbersOf(term, members);
    for (int index = 0; index < numbers.size(); index++) {
      ZoneEvidence zone = byZone[numbers.zone(index)];
      if (zone != null) {
        int number = recall(numbers, index, zone);
        number = number < 0 ? zone.numberOf(subjectOf(term, members, zone)) : number;
        if (number >= 0) {
          action.accept(zone, number);
        }
      }
    }
  }

  /** Summarises some terms anew. Returns what has changed since the last call, or null. */
  public @Nullable Partial amend(
      List<Request> requests,
      OutlierRegistry outliers,
      FailureListener failures,
      Progress progress) {
    boolean zonesChanged = describeRenewedZones(outliers);

    Summaries changed = summariseAll(requests, failures, progress);
    if (published && !zonesChanged && changed.size() == 0) {
      return null;
    }
    Partial partial =
        new Partial(
            instantUs, roster.version(), !published, List.copyOf(covered.values()), changed);
    published = true;
    return partial;
  }

  /**
   * All that has been published of some terms, for a coordinator that missed it; null if nothing
   * has.
   */
  public @Nullable Partial whole(LongPredicate terms) {
    return published
        ? new Partial(
            instantUs,
            roster.version(),
            true,
            List.copyOf(covered.values()),
            summaries.copyOf(terms))
        : null;
  }

  /** As last published. */
  public TermSummary summaryOf(ResolvedTerm term) {
    return summaries.of(term);
  }

  /** Returns those of the new summaries that differ from the published ones. */
  private Summaries summariseAll(
      List<Request> requests, FailureListener failures, Progress progress) {
    int cells = requests.stream().mapToInt(request -> request.term().lastCells).sum();
    Summaries fresh = new Summaries(summariser.keys(), requests.size(), cells + cells / 8);
    extraKeys = 0;
    for (Request request : requests) {
      int entry = summaries.entryOf(request.term());
      summariseOrGiveUp(request, entry, fresh, failures);
      summaries.offerLast(entry, fresh);
      progress.onStep();
    }
    List<ResolvedTerm> overflow = fresh.size() == 0 ? List.of() : summaries.overflow();
    for (ResolvedTerm term : overflow) {
      giveUp(term, Reason.OVER_LIMIT, fresh);
      summaries.offerLast(summaries.entryOf(term), fresh);
    }
    return overflow.isEmpty() ? fresh : fresh.only(row -> summaries.isLatest(fresh, row));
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

  private void summariseOrGiveUp(
      Request request, int entry, Summaries into, FailureListener failures) {
    try {
      summarise(request, entry, into);
    } catch (RuntimeException e) {
      failures.onFailure("summarising " + request.term().term(), e);
      into.values().discard();
      giveUp(request.term(), Reason.INTERNAL_ERROR, into);
    }
  }

  private void giveUp(ResolvedTerm term, Reason reason, Summaries into) {
    summariser.begin(term.question().combination());
    summariser.addAbsent(Absence.ofAll(term.resolveMembers(roster), heardZones, reason, false));
    summariser.finish(term, Listing.ALL, 0, into);
  }

  private void summarise(Request request, int entry, Summaries into) {
    ResolvedTerm term = request.term();
    MemberSet members = term.resolveMembers(roster);
    TallyNumbers numbers = numbersOf(term, members);
    while (firstDigestsSeen.size() <= entry) {
      firstDigestsSeen.add(0);
    }
    int seen = firstDigestsSeen.set(entry, firstDigests);
    summariser.begin(term.question().combination());
    for (int index = 0; index < numbers.size(); index++) {
      ZoneEvidence zone = byZone[numbers.zone(index)];
      if (zone == null) {
        continue;
      }
      int number = recall(numbers, index, zone);
      if (number < 0) {
        number = searchAndAdd(term, members, zone);
        if (number >= 0 && isOfRoster(zone)) {
          numbers.remember(index, zone, number);
        }
      } else {
        zone.summarise(term, number, numbers.members(index), summariser);
      }
      if (seen <= firstDigestsBefore[numbers.zone(index)]) {
        zone.noteReader(number, entry);
      }
      if (summariser.cellsAdded() > TermSummary.ORDINARY_KEYS && extraKeys > MAX_EXTRA_KEYS) {
        giveUp(term, Reason.OVER_LIMIT, into);
        return;
      }
    }
    if (request.isCoarse()) {
      summariser.markCoarse();
    }
    summariser.finish(term, request.listing(), request.demand(), into);
    int listed = into.values().size(into.size() - 1);
    term.lastCells = listed == 1 ? 1 : listed + 1;
    extraKeys += Math.max(0, listed - TermSummary.ORDINARY_KEYS);
  }

  /** Adds a term's members in one zone, and returns the number of their tally or else -1. */
  private int searchAndAdd(ResolvedTerm term, MemberSet members, ZoneEvidence zone) {
    Subject subject = subjectOf(term, members, zone);
    Positions sources = subject.sources();
    Positions all = sliceOf(members, zone).positions();
    if (sources.size() < all.size()) {
      // Between beats, the relay may have checked the agents against the next roster.
      summariser.addAbsent(
          List.of(
              new Absence(
                  zone.zone().number(), all.without(sources), Reason.SOURCE_SILENT, false)));
    }
    int number = zone.numberOf(subject);
    if (number >= 0) {
      zone.summarise(term, number, sources.size(), summariser);
    } else if (sources.size() > 0) {
      summariser.addAbsent(zone.explainUncovered(subject));
    }
    return number;
  }

  private static Subject subjectOf(ResolvedTerm term, MemberSet members, ZoneEvidence zone) {
    return term.subjectOf(zone.zone(), zone.zone().unchangedOf(sliceOf(members, zone)));
  }

  private static Slice sliceOf(MemberSet members, ZoneEvidence zone) {
    return requireNonNull(members.slice(zone.zone().number()));
  }

  private int recall(TallyNumbers numbers, int index, ZoneEvidence zone) {
    return otherVersions.get(numbers.zone(index)) ? -1 : numbers.recall(index, zone);
  }

  private boolean isOfRoster(ZoneEvidence zone) {
    return roster.versionOf(zone.zone()).version() == zone.version();
  }

  private TallyNumbers numbersOf(ResolvedTerm term, MemberSet members) {
    if (unheardZones == null) {
      unheardZones = (BitSet) heardZones.clone();
      unheardZones.flip(0, byZone.length);
    }
    TallyNumbers numbers = term.tallyNumbers.reaching(members, heardZones, unheardZones);
    if (numbers != term.tallyNumbers) {
      term.tallyNumbers = numbers;
    }
    return numbers;
  }

  private void put(int zone, @Nullable ZoneEvidence evidence) {
    if (byZone[zone] != evidence) {
      firstDigestsBefore[zone] = firstDigests++;
      otherVersions.set(zone, evidence != null && !isOfRoster(evidence));
      unheardZones = null;
    }
    byZone[zone] = evidence;
    heardZones.set(zone, evidence != null);
    renewedZones.set(zone, evidence != null);
  }

  private ZoneEvidence heard(int zone) {
    return requireNonNull(byZone[zone]);
  }
}
