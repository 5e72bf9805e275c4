package io.leeway.coordinator.evidence;

import static io.leeway.coordinator.evidence.Lanes.TERMS_PER_BLOCK;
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
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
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
 *
 * <p>At a beat, the terms that stood when the first digest came are <i>folded</i> into {@link
 * TermParts}. The tallies of any other term are searched for.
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

  private interface PartReader {
    /** Takes the number of a term's tally in one zone, and how many sources its subject has. */
    void onTally(ZoneEvidence zone, int number, int members);
  }

  /**
   * The most keys beyond the {@linkplain TermSummary#ORDINARY_KEYS ordinary} that one amendment
   * makes. Queries that are within their time have fewer, but none has been measured after a start.
   */
  private static final int MAX_EXTRA_KEYS = 2_000_000;

  private final long instantUs;
  private final Roster roster;
  private final @Nullable ZoneEvidence[] byZone;

  private final BitSet heardZones = new BitSet();

  /** The heard zones that have had a digest since the last partial. */
  private final BitSet renewedZones = new BitSet();

  private final SortedMap<Integer, Covered> covered = new TreeMap<>();
  private final Summariser summariser;
  private final PublishedSummaries summaries;
  private final @Nullable TermIndex<?> index;
  private final @Nullable TermParts parts;

  /** The numbers of the folded terms that may count other members than their last summaries do. */
  private final BitSet recounted = new BitSet();

  /** The same for the terms that only later digests of heard zones have changed. */
  private final BitSet supplemented = new BitSet();

  /** Those of them that are not to be summarised yet. */
  private final BitSet putOff = new BitSet();

  /** The numbers of the folded terms whose tallies may be sharper than their last summaries. */
  private final BitSet sharpened = new BitSet();

  /** The serial of the newest term that is folded, or -1 until a digest has come. */
  private long foldedSerial = -1;

  private boolean published;
  private int extraKeys;

  /** Makes one that folds no terms. */
  public LocalEvidence(long instantUs, Roster roster) {
    this(instantUs, roster, null, new Summariser());
  }

  /** If it is given an index, it takes only digests that match the roster. */
  public LocalEvidence(
      long instantUs, Roster roster, @Nullable TermIndex<?> index, Summariser summariser) {
    this.instantUs = instantUs;
    this.roster = roster;
    this.byZone = new ZoneEvidence[roster.zones().size()];
    this.index = index;
    this.parts = index == null ? null : new TermParts(index, byZone.length);
    this.summariser = summariser;
    this.summaries = new PublishedSummaries(summariser.keys());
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
    LocalEvidence moved = new LocalEvidence(instantUs, other, index, summariser);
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
    if (digest.instantUs() != instantUs
        || !(parts == null ? relaySession.canSpeakOf(roster) : claims.matches(roster))) {
      throw new IllegalArgumentException("a digest is of another instant or another roster");
    }
    int zone = relaySession.zone().number();
    ZoneEvidence known = byZone[zone];
    if (!digest.first()
        && (known == null
            || known.relaySession() != relaySession
            || known.zone() != claims.zone())) {
      return false;
    }
    relaySession.numberKeysBy(summariser.isCrowded() ? null : summariser.keys());
    try {
      if (known == null || digest.first()) {
        put(zone, new ZoneEvidence(claims));
      } else {
        boolean changesMembers = known.changesMembers(claims);
        if (changesMembers || known.changesDescription(claims)) {
          renewedZones.set(zone);
        }
        known.add(claims);
        if (parts != null) {
          parts.onAmended(known, changesMembers ? supplemented : sharpened);
        }
      }
    } catch (RuntimeException e) {
      put(zone, null);
      throw e;
    }
    return true;
  }

  public boolean isFolded(ResolvedTerm term) {
    return term.serial <= foldedSerial;
  }

  /** Returns those of the instant's terms that are not folded. */
  public Collection<? extends ResolvedTerm> unfoldedAmong(Collection<? extends ResolvedTerm> all) {
    return index == null ? all : index.addedSince(foldedSerial);
  }

  /**
   * Has the next {@link #takeRecounted} leave out the terms that later digests have changed, and
   * that still wait for a tally. Their summaries stay as if those digests were late. It returns
   * whether there are any.
   *
   * @param unheard the zones whose first digests are on their way
   */
  public boolean putOffIncomplete(BitSet unheard) {
    if (parts == null || supplemented.isEmpty()) {
      return false;
    }
    for (int zone = heardZones.nextSetBit(0); zone >= 0; zone = heardZones.nextSetBit(zone + 1)) {
      if (!heard(zone).isComplete()) {
        parts.findUntallied(heard(zone), putOff);
      }
    }
    for (int at = supplemented.nextSetBit(0);
        at >= 0 && !unheard.isEmpty();
        at = supplemented.nextSetBit(at + 1)) {
      ResolvedTerm term = putOff.get(at) ? null : requireNonNull(index).withNumber(at);
      if (term != null && term.resolveMembers(roster).touches(unheard)) {
        putOff.set(at);
      }
    }
    putOff.and(supplemented);
    putOff.andNot(recounted);
    return !putOff.isEmpty();
  }

  /** Shows, and then forgets, the folded terms that may count other members by now. */
  public void takeRecounted(Consumer<ResolvedTerm> action) {
    supplemented.andNot(putOff);
    recounted.or(supplemented);
    supplemented.clear();
    supplemented.or(putOff);
    putOff.clear();
    for (int at = recounted.nextSetBit(0); at >= 0; at = recounted.nextSetBit(at + 1)) {
      ResolvedTerm term = requireNonNull(index).withNumber(at);
      if (term != null && isFolded(term)) {
        action.accept(term);
      }
    }
    recounted.clear();
  }

  /** Returns whether a digest has had a tally of a folded term since its last summary. */
  public boolean isSharpened(ResolvedTerm term) {
    return sharpened.get(term.number);
  }

  /** Shows each of a term's tallies, by its number in its zone's evidence. */
  public void forEachTally(ResolvedTerm term, ObjIntConsumer<ZoneEvidence> action) {
    forEachPart(
        term,
        /* onlyLoose= */ false,
        (zone, number, members) -> action.accept(zone, number),
        absent -> {});
  }

  /** Summarises some terms anew. Returns what has changed since the last call, or null. */
  public @Nullable Partial amend(
      List<Request> requests,
      OutlierRegistry outliers,
      FailureListener failures,
      Progress progress) {
    List<Covered> zones = describeRenewedZones(outliers);

    Summaries changed = summariseAll(requests, failures, progress);
    if (published && zones.isEmpty() && changed.size() == 0) {
      return null;
    }
    Partial partial =
        new Partial(instantUs, roster.version(), !published, covered.size(), zones, changed);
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
    extraKeys = 0;
    summaries.expect(requests.size());
    Lanes lanes =
        mayShareWork()
            ? Lanes.run(requests, summariser, MAX_EXTRA_KEYS, new LaneWork())
            : Lanes.none();
    int cells =
        lanes.isEmpty()
            ? requests.stream().mapToInt(request -> request.term().lastCells).sum()
            : lanes.cells();
    Summaries fresh = new Summaries(summariser.keys(), requests.size(), cells + cells / 8);
    for (int place = 0; place < requests.size(); place++) {
      if (lanes.isEmpty() && place % TERMS_PER_BLOCK == 0) {
        int until = Math.min(requests.size(), place + TERMS_PER_BLOCK);
        preload(requests.subList(place, until), summariser);
      }
      Request request = requests.get(place);
      int entry = summaries.entryOf(request.term());
      if (isFolded(request.term())) {
        sharpened.clear(request.term().number);
      }
      if (!lanes.copyTo(fresh, place)) {
        summariseOrGiveUp(request, fresh, failures);
      }
      extraKeys += fresh.extraKeysOfLast();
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

  private void preload(List<Request> some, Summariser sum) {
    int read = 0;
    for (Request request : some) {
      read +=
          isFolded(request.term())
              ? requireNonNull(parts).preload(request.term().number, byZone)
              : 0;
    }
    sum.keep(read);
  }

  /** Returns the descriptions that are new or have changed. */
  private List<Covered> describeRenewedZones(OutlierRegistry outliers) {
    List<Covered> changed = new ArrayList<>();
    for (int zone : renewedZones.stream().toArray()) {
      List<Outliers> found = outliers.describe(heard(zone), roster.zones().get(zone));
      BitSet late = heard(zone).late();
      if (covered.containsKey(zone)) {
        // A summary that was made of an earlier relay's digest may still stand.
        late.or(covered.get(zone).late());
      }
      Covered described =
          new Covered(
              zone,
              heard(zone).isComplete(),
              heard(zone).silent(),
              heard(zone).overheard(),
              late,
              found,
              listOf(zone));
      if (!described.equals(covered.put(zone, described))) {
        changed.add(described);
      }
    }
    renewedZones.clear();
    return changed;
  }

  /** Returns a zone's list, which names as many runs as the partial has room for. */
  private UndescribedRuns listOf(int zone) {
    UndescribedRuns list = heard(zone).undescribedIn(roster.zones().get(zone));
    if (list.named().size() <= UndescribedRuns.ALWAYS_NAMED) {
      return list;
    }
    int elsewhere =
        covered.values().stream()
            .filter(other -> other.zone() != zone)
            .mapToInt(other -> other.undescribed().named().size())
            .sum();
    return list.beside(elsewhere);
  }

  private void summariseOrGiveUp(Request request, Summaries into, FailureListener failures) {
    try {
      if (!summarise(request, summariser, into)) {
        giveUp(request.term(), Reason.OVER_LIMIT, into);
      }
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

  /** Adds a term's row and returns true, unless the term is over the limit. */
  private boolean summarise(Request request, Summariser sum, Summaries into) {
    ResolvedTerm term = request.term();
    sum.begin(term, request.listing());
    boolean hasTotal = isFolded(term) && requireNonNull(parts).addTotal(term.number, sum);
    forEachPart(
        term,
        hasTotal,
        (zone, number, members) -> {
          if (!isOverLimit(sum)) {
            zone.summarise(term, number, members, sum);
          }
        },
        sum::addAbsent);
    if (isOverLimit(sum)) {
      return false;
    }

    if (request.isCoarse()) {
      sum.markCoarse();
    }
    sum.finish(term, request.listing(), request.demand(), into);
    int listed = into.values().size(into.size() - 1);
    term.lastCells = listed == 1 ? 1 : listed + 1;
    term.lastCellsAdded = sum.cellsAdded();
    return true;
  }

  private boolean isOverLimit(Summariser sum) {
    return sum.cellsAdded() > TermSummary.ORDINARY_KEYS && extraKeys > MAX_EXTRA_KEYS;
  }

  /** Reading a tally whose keys are in another table would write to that table. */
  private boolean mayShareWork() {
    return summariser.workers().count() > 0
        && heardZones.stream()
            .allMatch(zone -> heard(zone).tallies().values().keys() == summariser.keys());
  }

  /** The members of a term that is not folded are searched for, which writes to the roster. */
  private final class LaneWork implements Lanes.Work {
    @Override
    public void preload(List<Request> block, Summariser sum) {
      LocalEvidence.this.preload(block, sum);
    }

    @Override
    public boolean summarise(Request request, Summariser sum, Summaries into) {
      try {
        return isFolded(request.term()) && LocalEvidence.this.summarise(request, sum, into);
      } catch (RuntimeException needsItsTurn) {
        // If it is a bug, it is met again then, and is reported.
        into.values().discard();
        return false;
      }
    }
  }

  /** Shows each of a term's tallies, and its members in the heard zones that are in no tally. */
  private void forEachPart(
      ResolvedTerm term, boolean onlyLoose, PartReader reader, Consumer<List<Absence>> others) {
    if (parts == null || !isFolded(term)) {
      term.resolveMembers(roster)
          .slicesIn(heardZones)
          .forEach(slice -> search(term, slice, reader, others));
      return;
    }
    for (int part = parts.first(term.number, onlyLoose);
        part != TermParts.END;
        part = parts.next(part, onlyLoose)) {
      ZoneEvidence zone = byZone[parts.zone(part)];
      if (zone == null) {
        continue;
      }
      int number = parts.findTally(part, zone);
      if (number >= 0) {
        reader.onTally(zone, number, parts.members(part));
      } else {
        others.accept(zone.explainUncovered(parts.subject(part)));
      }
    }
  }

  private void search(
      ResolvedTerm term, Slice slice, PartReader reader, Consumer<List<Absence>> others) {
    ZoneEvidence zone = heard(slice.zone().number());
    Positions sources = zone.zone().unchangedOf(slice);
    if (sources.size() < slice.positions().size()) {
      // Between beats, the relay may have checked the agents against the next roster.
      Positions changed = slice.positions().without(sources);
      // A term of leases would take silence for a value.
      Reason reason = term.isOfLeases ? Reason.NOT_ENROLLED : Reason.SOURCE_SILENT;
      others.accept(List.of(new Absence(slice.zone().number(), changed, reason, false)));
    }
    Subject subject = term.subjectOf(zone.zone(), sources);
    int number = zone.numberOf(subject);
    if (number >= 0) {
      reader.onTally(zone, number, sources.size());
    } else if (sources.size() > 0) {
      others.accept(zone.explainUncovered(subject));
    }
  }

  private void put(int zone, @Nullable ZoneEvidence evidence) {
    if (evidence != null && !summariser.isCrowded()) {
      evidence.tallies().renumber(summariser.keys()).finish();
    }
    if (parts != null && evidence != null) {
      foldedSerial = foldedSerial < 0 ? requireNonNull(index).lastSerial() : foldedSerial;
      parts.fold(evidence, roster, recounted);
    } else if (parts != null) {
      parts.onReplaced(zone, recounted);
    }
    byZone[zone] = evidence;
    heardZones.set(zone, evidence != null);
    renewedZones.set(zone, evidence != null);
  }

  private ZoneEvidence heard(int zone) {
    return requireNonNull(byZone[zone]);
  }
}
