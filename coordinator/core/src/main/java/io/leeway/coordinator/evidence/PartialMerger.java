package io.leeway.coordinator.evidence;

import static io.leeway.coordinator.evidence.SummariesByTerm.END;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Partial.Covered;
import io.leeway.coordinator.evidence.SummariesByTerm.PeerPartial;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.wire.WireReader;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Every coordinator's partial for one instant, merged so that each zone counts exactly once. Two
 * that both believe they own a zone are harmless: one of their partials is set aside.
 */
public final class PartialMerger {
  private final SummariesByTerm byTerm = new SummariesByTerm();
  private final Summariser summariser;
  private final LastReportStore lastReports;

  /** Holds each merge until it has been copied out. */
  private final Summaries scratch;

  private final SortedMap<String, PeerPartial> partials = new TreeMap<>();
  private final BitSet countedZones = new BitSet();
  private SortedMap<String, PeerPartial> counted = new TreeMap<>();

  /** The same, as an array. */
  private PeerPartial[] countedPartials = {};

  private final BitSet lateZones = new BitSet();

  /**
   * Whether the last partial was a first one, all of whose terms are therefore yet to be merged.
   */
  private boolean isLastFirst;

  /** Makes one that knows no last reports. */
  public PartialMerger(Summariser summariser) {
    this(summariser, new LastReportStore("", frame -> {}));
  }

  public PartialMerger(Summariser summariser, LastReportStore lastReports) {
    this.lastReports = lastReports;
    this.summariser = summariser;
    this.scratch = new Summaries(summariser.keys(), 1, 1);
  }

  /** Call {@link #choose} afterwards. An amendment to something never received is useless. */
  public void add(String sender, Partial partial) {
    isLastFirst = partial.first();
    if (partial.first()) {
      partials.put(sender, new PeerPartial(sender, partial.rosterVersion()));
    }
    PeerPartial peerPartial = partials.get(sender);
    if (peerPartial == null) {
      return;
    }
    for (Covered covered : partial.zones()) {
      WireReader.require(covered.zone() < Roster.MAX_ZONES, "an unknown zone");
      peerPartial.zones.set(covered.zone());
      peerPartial.lateZones.set(covered.zone(), !covered.late().isEmpty());
      peerPartial.covered.put(covered.zone(), covered);
      lastReports.onCovered(sender, covered.zone(), partial.instantUs());
    }
    peerPartial.lastReports = lastReports.of(sender);
    if (peerPartial.covered.size() == partial.zonesInAll()) {
      byTerm.addAll(peerPartial, partial.summaries());
    } else {
      // Its summaries may count zones that were named in a partial which was not taken.
      add(sender, partial.withdrawn());
    }
  }

  /**
   * Picks partials that are for this roster and share no zone, preferring the zones' present
   * owners.
   *
   * @return whether a partial that counted before no longer does, or one that was set aside now
   *     does
   */
  public boolean choose(
      long rosterVersion, BiPredicate<String, Integer> owns, @Nullable String newcomer) {
    SortedMap<String, PeerPartial> chosen = new TreeMap<>();

    countedZones.clear();
    boolean isDisputed = haveOverlaps(rosterVersion);
    for (boolean owners : new boolean[] {true, false}) {
      partials.forEach(
          (sender, peerPartial) -> {
            if (peerPartial.rosterVersion == rosterVersion
                && !peerPartial.zones.intersects(countedZones)
                && owners
                    == (!isDisputed
                        || peerPartial.zones.stream().allMatch(zone -> owns.test(sender, zone)))) {
              chosen.put(sender, peerPartial);
              countedZones.or(peerPartial.zones);
            }
          });
    }
    SortedMap<String, PeerPartial> expected = new TreeMap<>(counted);
    if (newcomer != null && chosen.containsKey(newcomer)) {
      expected.putIfAbsent(newcomer, chosen.get(newcomer));
    }
    counted.values().forEach(one -> one.isCounted = false);
    chosen.values().forEach(one -> one.isCounted = true);
    boolean isOnlyNews =
        chosen.equals(expected) && (chosen.size() == counted.size() || isLastFirst);
    if (!isOnlyNews) {
      byTerm.forgetMerges();
    }
    counted = chosen;
    countedPartials = chosen.values().toArray(PeerPartial[]::new);
    findLateSources();
    return !chosen.equals(expected);
  }

  private boolean haveOverlaps(long rosterVersion) {
    BitSet all = new BitSet();
    int zones = 0;
    for (PeerPartial one : partials.values()) {
      if (one.rosterVersion == rosterVersion) {
        all.or(one.zones);
        zones += one.zones.cardinality();
      }
    }
    return zones > all.cardinality();
  }

  private void findLateSources() {
    lateZones.clear();
    for (PeerPartial peerPartial : countedPartials) {
      lateZones.or(peerPartial.lateZones);
    }
  }

  private BitSet lateIn(int zone) {
    for (PeerPartial peerPartial : countedPartials) {
      if (peerPartial.lateZones.get(zone)) {
        return peerPartial.covered.get(zone).late();
      }
    }
    return new BitSet();
  }

  /** Returns whether a member of a term reported only after its lease had run out. */
  boolean hasLateMember(ResolvedTerm term, Roster roster) {
    if (lateZones.isEmpty()) {
      return false;
    }
    MemberSet members = term.resolveMembers(roster);
    IntList zones = members.zoneNumbers();
    for (int index = 0; index < zones.size(); index++) {
      int zone = zones.getInt(index);
      if (lateZones.get(zone) && members.includesAny(zone, lateIn(zone))) {
        return true;
      }
    }
    return false;
  }

  boolean countsOnly(Roster roster) {
    return countedPartials.length == 0 || countedPartials[0].rosterVersion == roster.version();
  }

  public boolean counts(String coordinator) {
    return counted.containsKey(coordinator);
  }

  public boolean covers(int zone) {
    return countedZones.get(zone);
  }

  /**
   * How many of a term's members have reported or are known to be missing. Cheaper than merging.
   */
  public int accountsFor(ResolvedTerm term) {
    int members = 0;
    for (int entry = byTerm.first(term); entry != END; entry = byTerm.next(entry)) {
      members += byTerm.table(entry).accountedFor(byTerm.row(entry));
    }
    return members;
  }

  /**
   * Whether a partial covers some of these members, and has no word of their term from its relays.
   */
  public boolean lacksSummary(ResolvedTerm term, MemberSet members) {
    return Arrays.stream(countedPartials)
        .anyMatch(one -> members.touches(one.zones) && isUnsummarised(byTerm.find(term, one)));
  }

  /** Whether any of a term's members is known to be missing. Cheaper than merging. */
  public boolean hasGivenUpAny(ResolvedTerm term) {
    for (int entry = byTerm.first(term); entry != END; entry = byTerm.next(entry)) {
      List<Absence> absences = absencesOf(entry);
      for (int index = 0; index < absences.size(); index++) {
        if (!absences.get(index).awaited() && !absences.get(index).haveNone()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the same object for as long as the term's counted summaries stay the same. */
  public TermSummary merge(ResolvedTerm term) {
    TermSummary merged = byTerm.mergeOf(term);
    if (merged == null) {
      merged = mergeAnew(term);
      byTerm.keepMerge(term, merged);
    }
    return merged;
  }

  /** Returns what it merges with, for combining its results further. */
  Summariser summariser() {
    return summariser;
  }

  private TermSummary mergeAnew(ResolvedTerm term) {
    int first = byTerm.first(term);
    if (first != END && byTerm.next(first) == END) {
      return byTerm.table(first).get(byTerm.row(first));
    }
    summariser.begin(term.combination());
    for (int entry = first; entry != END; entry = byTerm.next(entry)) {
      summariser.add(byTerm.table(entry), byTerm.row(entry));
    }
    return finish(term);
  }

  private TermSummary finish(ResolvedTerm term) {
    scratch.values().clear();
    summariser.finish(term, Listing.ALL, 0, scratch);
    TermSummary merged = scratch.get(0);
    scratch.removeLast();
    return merged;
  }

  /**
   * Merges so that each member in a covered zone is counted or listed as absent. A partial may have
   * no summary yet, or one from before it covered all its zones. It is not known whom that lacks,
   * so all its members are awaited.
   */
  TermSummary mergeNamingAll(ResolvedTerm term, MemberSet members) {
    TermSummary plain = merge(term);
    if (plain.accountedFor() == members.members()
        || plain.accountedFor() >= members.membersIn(countedZones)) {
      return plain;
    }
    summariser.begin(term.combination());
    for (PeerPartial peerPartial : countedPartials) {
      int entry = byTerm.find(term, peerPartial);
      if (entry != END && countNamedBy(entry) >= members.membersIn(peerPartial.zones)) {
        summariser.add(byTerm.table(entry), byTerm.row(entry));
      } else {
        summariser.addAbsent(Absence.ofAll(members, peerPartial.zones, Reason.SOURCE_SILENT, true));
      }
    }
    return finish(term);
  }

  private int countNamedBy(int entry) {
    return byTerm.table(entry).reporting(byTerm.row(entry)) + Absence.count(absencesOf(entry));
  }

  private List<Absence> absencesOf(int entry) {
    return byTerm.table(entry).remarks(byTerm.row(entry)).absences();
  }

  /** The zones for which somebody has spoken. */
  public BitSet coveredZones() {
    return (BitSet) countedZones.clone();
  }

  /** The coordinators that have summarised some of a term's members. */
  public List<String> contributorsTo(ResolvedTerm term) {
    List<String> contributors = new ArrayList<>();
    for (int entry = byTerm.first(term); entry != END; entry = byTerm.next(entry)) {
      contributors.add(byTerm.sender(entry).name);
    }
    return contributors;
  }

  public int hashOfContributors(ResolvedTerm term) {
    int hash = 0;
    for (int entry = byTerm.first(term); entry != END; entry = byTerm.next(entry)) {
      hash = HashCommon.mix(hash + byTerm.sender(entry).name.hashCode());
    }
    return hash;
  }

  /** NaN if another coordinator has members but has made no claim yet. */
  public double demandOfOthers(String self, ResolvedTerm term) {
    double demand = 0;
    PeerPartial own = counted.get(self);
    for (int entry = byTerm.first(term); entry != END; entry = byTerm.next(entry)) {
      Summaries table = byTerm.table(entry);
      int row = byTerm.row(entry);
      if (byTerm.sender(entry) != own && table.reporting(row) > 0) {
        demand += table.demand(row) > 0 ? table.demand(row) : Double.NaN;
      }
    }
    return demand;
  }

  /** Returns the last reports that go with the partials that count. */
  KnownReports lastReportsAt(long instantUs) {
    return new KnownReports(
        instantUs,
        Arrays.stream(countedPartials)
            .filter(one -> !one.lastReports.isEmpty())
            .map(one -> new KnownReports.Told((BitSet) one.zones.clone(), one.lastReports))
            .toList(),
        lastReports);
  }

  /** Returns what the partials that count say of their zones. */
  public List<Covered> descriptions() {
    return Arrays.stream(countedPartials).flatMap(one -> one.covered.values().stream()).toList();
  }

  private boolean isUnsummarised(int entry) {
    return entry == END || absencesOf(entry).stream().anyMatch(Absence::areUntallied);
  }
}
