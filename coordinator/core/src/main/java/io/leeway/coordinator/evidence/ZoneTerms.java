package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Subject;
import io.leeway.model.keyed.Combination;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The terms that have members in one session's zone, each with its subject there and the number
 * under which that was last found. So a steady beat looks at no term and searches for no subject,
 * and a change of the zone costs only the terms that it touches.
 */
final class ZoneTerms {
  private Zone zone;
  private long serial;
  private long removals;
  private long changes;
  private int size;

  /* These have one element for each term. */
  private ResolvedTerm[] terms = {};
  private Subject[] subjects = {};
  private int[] termNumbers = {};
  private int[] tallyNumbers = {};
  private int[] members = {};
  private @Nullable Combination[] ofOneCell = {};

  ZoneTerms(Zone any) {
    this.zone = Zone.empty(any.number(), any.name());
  }

  /** Turns to the index's present terms, and to a roster's version of the zone. */
  void follow(TermIndex<?> index, Roster roster) {
    Zone next = roster.zones().get(zone.number());
    if (next == zone && serial == index.lastSerial() && removals == index.removals()) {
      return;
    }
    BitSet changed = new BitSet();
    if (next != zone) {
      index.changedBetween(zone, next, roster).forEach(term -> changed.set(term.number));
    }
    if (zone.size() > 0) {
      index.addedSince(serial).forEach(term -> changed.set(term.number));
    }
    zone = next;
    changes++;
    serial = index.lastSerial();
    renewEntries(index, changed, roster);
    removals = index.removals();
    changed.stream().forEach(number -> add(requireNonNull(index.withNumber(number)), roster));
  }

  /** Returns a count that grows whenever the terms or their subjects may have changed. */
  long changes() {
    return changes;
  }

  int size() {
    return size;
  }

  int termNumber(int entry) {
    return termNumbers[entry];
  }

  Subject subject(int entry) {
    return subjects[entry];
  }

  int members(int entry) {
    return members[entry];
  }

  /** Returns how a term is combined if its tallies have one cell, and otherwise null. */
  @Nullable Combination ofOneCell(int entry) {
    return ofOneCell[entry];
  }

  /** Returns the number of a term's tally in some evidence, or -1 if it has none. */
  int findTally(int entry, ZoneEvidence evidence) {
    if (evidence.has(tallyNumbers[entry], subjects[entry])) {
      return tallyNumbers[entry];
    } else if (subjects[entry].equals(evidence.tallies().subject(tallyNumbers[entry]))) {
      // A subject mostly keeps its number when its members change.
      subjects[entry] = evidence.subject(tallyNumbers[entry]);
    } else if (evidence.isKnownToLack(tallyNumbers[entry], subjects[entry])) {
      return -1;
    } else {
      int number = evidence.numberOf(subjects[entry]);
      if (number < 0) {
        followInSession(entry, evidence.relaySession());
        return -1;
      }
      tallyNumbers[entry] = number;
      subjects[entry] = evidence.subject(number);
    }
    return tallyNumbers[entry];
  }

  /** Returns the number that a term's subject had when it was last found, or else -1. */
  int likelyTally(int entry) {
    return tallyNumbers[entry];
  }

  /** A subject that has had no tally, as a paused one, must not be searched for at every beat. */
  private void followInSession(int entry, RelaySession session) {
    int number = session.numberOf(subjects[entry]);
    Subject known = session.subject(number);
    if (known != null) {
      tallyNumbers[entry] = number;
      subjects[entry] = known;
    }
  }

  /** Changes or drops the entries of some terms where they are, and takes those out of the set. */
  private void renewEntries(TermIndex<?> index, BitSet changed, Roster roster) {
    boolean hasLostTerms = removals != index.removals();
    for (int entry = size - 1; entry >= 0; entry--) {
      int number = termNumbers[entry];
      if (hasLostTerms && index.withNumber(number) != terms[entry]) {
        drop(entry);
      } else if (changed.get(number)) {
        changed.clear(number);
        if (!setMembers(entry, terms[entry], roster)) {
          drop(entry);
        }
      }
    }
  }

  /** The last entry takes its place. */
  private void drop(int entry) {
    size--;
    terms[entry] = terms[size];
    subjects[entry] = subjects[size];
    termNumbers[entry] = termNumbers[size];
    tallyNumbers[entry] = tallyNumbers[size];
    members[entry] = members[size];
    ofOneCell[entry] = ofOneCell[size];
    Arrays.fill(terms, size, size + 1, null);
    Arrays.fill(subjects, size, size + 1, null);
  }

  private void add(ResolvedTerm term, Roster roster) {
    if (size == terms.length) {
      grow(size + size / 2 + 1);
    }
    if (setMembers(size, term, roster)) {
      terms[size] = term;
      termNumbers[size] = term.number;
      tallyNumbers[size] = -1;
      ofOneCell[size++] = term.hasOneCell() ? term.question().combination() : null;
    }
  }

  /** Returns false if the term has no members in the zone. */
  private boolean setMembers(int entry, ResolvedTerm term, Roster roster) {
    MemberSet.Slice slice = term.resolveMembers(roster).slice(zone.number());
    if (slice != null) {
      subjects[entry] = term.subjectOf(zone, slice.positions());
      members[entry] = slice.positions().size();
    }
    return slice != null;
  }

  private void grow(int room) {
    terms = Arrays.copyOf(terms, room);
    subjects = Arrays.copyOf(subjects, room);
    termNumbers = Arrays.copyOf(termNumbers, room);
    tallyNumbers = Arrays.copyOf(tallyNumbers, room);
    members = Arrays.copyOf(members, room);
    ofOneCell = Arrays.copyOf(ofOneCell, room);
  }
}
