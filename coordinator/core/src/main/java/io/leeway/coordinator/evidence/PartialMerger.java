package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;
import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Partial.Covered;
import io.leeway.coordinator.evidence.Partial.Entry;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.wire.WireReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Every coordinator's partial for one instant, merged so that each zone counts exactly once. Two
 * that both believe they own a zone are harmless: one of their partials is set aside.
 */
public final class PartialMerger {
  private static final class PeerPartial {
    final long rosterVersion;
    final Long2ObjectMap<Entry> entries;
    final BitSet zones = new BitSet();
    List<Covered> covered = List.of();

    PeerPartial(Partial first) {
      this.rosterVersion = first.rosterVersion();
      this.entries = new Long2ObjectOpenHashMap<>(first.entries().size());
    }
  }

  private final SortedMap<String, PeerPartial> partials = new TreeMap<>();
  private final BitSet countedZones = new BitSet();
  private SortedMap<String, PeerPartial> counted = new TreeMap<>();

  /** The same, as an array: with 16 coordinators, that saves a seventh of the time to answer. */
  private PeerPartial[] countedPartials = {};

  /** By counted zone, the sources that reported after their leases had run out, if any did. */
  private final Map<Integer, BitSet> lateByZone = new HashMap<>();

  private final BitSet lateZones = new BitSet();

  /** Call {@link #choose} afterwards. An amendment to something never received is useless. */
  public void add(String sender, Partial partial) {
    if (partial.first()) {
      partials.put(sender, new PeerPartial(partial));
    }
    PeerPartial peerPartial = partials.get(sender);
    if (peerPartial != null) {
      peerPartial.covered = partial.zones();
      peerPartial.zones.clear();
      for (Covered covered : partial.zones()) {
        WireReader.require(covered.zone() < Roster.MAX_ZONES, "an unknown zone");
        peerPartial.zones.set(covered.zone());
      }
      partial.entries().forEach(entry -> peerPartial.entries.put(entry.term(), entry));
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
    for (boolean owners : new boolean[] {true, false}) {
      partials.forEach(
          (sender, peerPartial) -> {
            if (peerPartial.rosterVersion == rosterVersion
                && !peerPartial.zones.intersects(countedZones)
                && owners == peerPartial.zones.stream().allMatch(zone -> owns.test(sender, zone))) {
              chosen.put(sender, peerPartial);
              countedZones.or(peerPartial.zones);
            }
          });
    }
    SortedMap<String, PeerPartial> expected = new TreeMap<>(counted);
    if (newcomer != null && chosen.containsKey(newcomer)) {
      expected.putIfAbsent(newcomer, chosen.get(newcomer));
    }
    counted = chosen;
    countedPartials = chosen.values().toArray(PeerPartial[]::new);
    findLateSources();
    return !chosen.equals(expected);
  }

  private void findLateSources() {
    lateByZone.clear();
    lateZones.clear();
    for (PeerPartial peerPartial : countedPartials) {
      for (Covered covered : peerPartial.covered) {
        if (!covered.late().isEmpty()) {
          lateByZone.put(covered.zone(), covered.late());
          lateZones.set(covered.zone());
        }
      }
    }
  }

  /** Returns whether a member of a term reported only after its lease had run out. */
  boolean hasLateMember(ResolvedTerm term, Roster roster) {
    return !lateZones.isEmpty()
        && term.resolveMembers(roster).slicesIn(lateZones).stream()
            .anyMatch(
                slice ->
                    slice.positions().anyIn(requireNonNull(lateByZone.get(slice.zone().number()))));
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
    for (PeerPartial peerPartial : countedPartials) {
      Entry entry = peerPartial.entries.get(term.key());
      members += entry == null ? 0 : entry.summary().reporting() + entry.summary().givenUp();
    }
    return members;
  }

  /**
   * Whether a partial covers some of these members, and has no word of their term from its relays.
   */
  public boolean lacksSummary(ResolvedTerm term, MemberSet members) {
    return Arrays.stream(countedPartials)
        .anyMatch(one -> members.touches(one.zones) && isUnsummarised(one.entries.get(term.key())));
  }

  /** Whether any of a term's members is known to be missing. Cheaper than merging. */
  public boolean hasGivenUpAny(ResolvedTerm term) {
    return summariesOf(term).stream().anyMatch(summary -> summary.givenUp() > summary.withNone());
  }

  public TermSummary merge(ResolvedTerm term) {
    List<TermSummary> parts = summariesOf(term);
    if (parts.size() == 1) {
      return parts.get(0);
    }
    TermSummary.Builder merged = new TermSummary.Builder(term.question().combination());
    parts.forEach(merged::add);
    return merged.build(term.term(), Listing.ALL);
  }

  /**
   * Merges so that each member in a covered zone is counted or listed as absent. A partial may have
   * no summary yet, or one from before it covered all its zones. It is not known whom that lacks,
   * so all its members are awaited.
   */
  TermSummary mergeNamingAll(ResolvedTerm term, MemberSet members) {
    TermSummary plain = merge(term);
    if (plain.reporting() == members.members()
        || plain.accountedFor() >= members.membersIn(countedZones)) {
      return plain;
    }
    TermSummary.Builder merged = new TermSummary.Builder(term.question().combination());
    for (PeerPartial peerPartial : countedPartials) {
      Entry entry = peerPartial.entries.get(term.key());
      TermSummary summary = entry == null ? TermSummary.NOTHING : entry.summary();
      boolean isWhole = summary.accountedFor() >= members.membersIn(peerPartial.zones);
      merged.add(isWhole ? summary : allAwaited(members, peerPartial.zones));
    }
    return merged.build(term.term(), Listing.ALL);
  }

  private static TermSummary allAwaited(MemberSet members, BitSet zones) {
    return TermSummary.ofAbsent(
        members.slicesIn(zones).stream()
            .map(
                slice ->
                    new Absence(
                        slice.zone().number(), slice.positions(), Reason.SOURCE_SILENT, true))
            .toList());
  }

  private List<TermSummary> summariesOf(ResolvedTerm term) {
    List<TermSummary> summaries = new ArrayList<>(countedPartials.length);
    for (PeerPartial peerPartial : countedPartials) {
      Entry entry = peerPartial.entries.get(term.key());
      if (entry != null) {
        summaries.add(entry.summary());
      }
    }
    return summaries;
  }

  /** The zones for which somebody has spoken. */
  public BitSet coveredZones() {
    return (BitSet) countedZones.clone();
  }

  /** The coordinators that have summarised some of a term's members. */
  public List<String> contributorsTo(ResolvedTerm term) {
    List<String> contributors = new ArrayList<>();
    counted.forEach(
        (sender, peerPartial) -> {
          if (peerPartial.entries.containsKey(term.key())) {
            contributors.add(sender);
          }
        });
    return contributors;
  }

  /** NaN if another coordinator has members but has made no claim yet. */
  public double demandOfOthers(String self, ResolvedTerm term) {
    double demand = 0;
    PeerPartial own = counted.get(self);
    for (PeerPartial peerPartial : countedPartials) {
      Entry entry = peerPartial == own ? null : peerPartial.entries.get(term.key());
      if (entry != null && entry.summary().reporting() > 0) {
        demand += entry.demand() > 0 ? entry.demand() : Double.NaN;
      }
    }
    return demand;
  }

  /** For each zone that somebody has spoken for. */
  public Map<Integer, BitSet> silentByZone() {
    Map<Integer, BitSet> silent = new HashMap<>();
    for (PeerPartial peerPartial : countedPartials) {
      peerPartial.covered.forEach(covered -> silent.put(covered.zone(), covered.silent()));
    }
    return silent;
  }

  private static boolean isUnsummarised(@Nullable Entry entry) {
    return entry == null
        || entry.summary().absences().stream()
            .anyMatch(absence -> absence.awaited() && absence.reason() == Reason.WARMING_UP);
  }
}
