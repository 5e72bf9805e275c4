package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares the members that the terms of one formula have heard from. */
final class Reporters {
  private Reporters() {}

  /**
   * Returns whether each server has certainly reported to all the terms that it is a member of, or
   * to none. Only then are the terms' reported values those of one set of servers.
   *
   * @param members those of each term
   */
  static boolean agree(List<TermResult> terms, List<MemberSet> members) {
    MissingMembers ofFirst = terms.get(0).missingMembers();
    boolean areAlike = true;
    for (int term = 1; areAlike && term < terms.size(); term++) {
      areAlike = terms.get(term).missingMembers().areListedAs(ofFirst);
    }
    if (areAlike) {
      return true;
    }
    List<Map<Integer, BitSet>> missing = terms.stream().map(Reporters::missingByZone).toList();
    Map<Integer, BitSet> fromAny = new HashMap<>();
    for (int term = 0; term < terms.size(); term++) {
      Map<Integer, BitSet> own = missing.get(term);
      if (own.values().stream().mapToInt(BitSet::cardinality).sum() < terms.get(term).missing()) {
        // Some are only counted, and could be any of its members.
        return false;
      }
      own.forEach(
          (zone, sources) -> fromAny.computeIfAbsent(zone, first -> new BitSet()).or(sources));
    }
    for (int term = 0; term < terms.size(); term++) {
      Map<Integer, BitSet> uncounted = missing.get(term);
      addThoseWithNone(terms.get(term), uncounted);
      if (countsAnyOf(fromAny, members.get(term), uncounted)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns how many sources have said to all the terms that they are members of that they have
   * none.
   *
   * @param missedAsRuns the ids of those that some term misses all the same, by another of their
   *     runs
   */
  static int countWithNone(
      List<TermResult> terms, List<MemberSet> members, Roster roster, List<String> missedAsRuns) {
    Map<Integer, BitSet> withNone = new HashMap<>();
    terms.forEach(term -> addThoseWithNone(term, withNone));
    for (int term = 0; term < terms.size() && !withNone.isEmpty(); term++) {
      Map<Integer, BitSet> own = new HashMap<>();
      addThoseWithNone(terms.get(term), own);
      for (Map.Entry<Integer, BitSet> zone : withNone.entrySet()) {
        removeMembers(zone, members.get(term), own);
      }
    }
    withNone.forEach(
        (zone, sources) ->
            missedAsRuns.stream()
                .mapToInt(roster.zones().get(zone)::positionOf)
                .filter(position -> position >= 0)
                .forEach(sources::clear));
    return withNone.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  /**
   * Returns how many sources some terms miss that are no members of these others.
   *
   * @param members those of each of the others
   */
  static int countMissingBeyond(
      List<TermResult> terms, List<TermResult> others, List<MemberSet> members) {
    Map<Integer, BitSet> beyond = new HashMap<>();
    for (TermResult term : terms) {
      missingByZone(term)
          .forEach(
              (zone, sources) -> beyond.computeIfAbsent(zone, first -> new BitSet()).or(sources));
    }
    for (int other = 0; other < others.size() && !beyond.isEmpty(); other++) {
      Map<Integer, BitSet> missing = missingByZone(others.get(other));
      Map<Integer, BitSet> withNone = new HashMap<>();
      addThoseWithNone(others.get(other), withNone);
      for (Map.Entry<Integer, BitSet> zone : beyond.entrySet()) {
        zone.getValue().andNot(missing.getOrDefault(zone.getKey(), new BitSet()));
        removeMembers(zone, members.get(other), withNone);
      }
    }
    return beyond.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  /** Removes a term's members from some sources of one zone, but for those that have none of it. */
  private static void removeMembers(
      Map.Entry<Integer, BitSet> zone, MemberSet members, Map<Integer, BitSet> withNone) {
    Slice slice = members.slice(zone.getKey());
    BitSet none = withNone.getOrDefault(zone.getKey(), new BitSet());
    if (slice != null) {
      slice.positions().stream().filter(at -> !none.get(at)).forEach(zone.getValue()::clear);
    }
  }

  private static void addThoseWithNone(TermResult term, Map<Integer, BitSet> byZone) {
    for (Absence absence : term.summary().absences()) {
      if (absence.haveNone()) {
        absence.sources().addTo(byZone.computeIfAbsent(absence.zone(), first -> new BitSet()));
      }
    }
  }

  /** Returns whether any of some sources is a member of a term, and is not missing from it. */
  private static boolean countsAnyOf(
      Map<Integer, BitSet> sources, MemberSet members, Map<Integer, BitSet> missing) {
    for (Map.Entry<Integer, BitSet> zone : sources.entrySet()) {
      BitSet others = (BitSet) zone.getValue().clone();
      others.andNot(missing.getOrDefault(zone.getKey(), new BitSet()));
      Slice slice = others.isEmpty() ? null : members.slice(zone.getKey());
      if (slice != null && slice.positions().anyIn(others)) {
        return true;
      }
    }
    return false;
  }

  private static Map<Integer, BitSet> missingByZone(TermResult term) {
    Map<Integer, BitSet> byZone = new HashMap<>();
    for (Part part : term.missingMembers().parts()) {
      part.sources().addTo(byZone.computeIfAbsent(part.zone().number(), first -> new BitSet()));
    }
    return byZone;
  }
}
