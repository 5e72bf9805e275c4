package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Tallies;
import io.leeway.model.keyed.Combination;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One beat's tallies, by the numbers of their terms. A <i>part</i> is one term's subject in one
 * zone, and each term has a chain of them.
 *
 * <p>A zone is folded as its first digest arrives, while its tallies are in the processor's cache.
 * Most tallies are {@linkplain ZoneEvidence#isPlain plain}, and are added to their term's running
 * total then. The other parts are <i>loose</i>, and have a second chain. The whole chain is read
 * only if a part that is in the total has changed since.
 */
final class TermParts {
  /** Ends every chain. */
  static final int END = 0;

  /** A part that is not loose has this as its next loose one. */
  private static final int IN_TOTAL = -1;

  /* These are the fields of a part. */
  private static final int NEXT = 0;
  private static final int TERM = 1;
  private static final int ZONE = 2;
  private static final int TALLY = 3;
  private static final int MEMBERS = 4;
  private static final int NEXT_LOOSE = 5;
  private static final int LIKELY_TALLY = 6;
  private static final int PART_FIELDS = 7;

  /* These are the fields of a term, which fill one line of the cache. */
  private static final int FIRST = 0;
  private static final int REPORTING = 1;
  private static final int LO = 2;
  private static final int HI = 3;
  private static final int SURELY = 4;
  private static final int POSSIBLY = 5;
  private static final int SHARP_WIDTH = 6;
  private static final int PEAK = 7;
  private static final int TERM_FIELDS = 8;

  private final TermIndex<?> index;

  /** By zone, its first part and the one after its last. Both are {@link #END} until it has any. */
  private final int[] starts;

  private final int[] ends;

  /** The terms whose running totals are out of date. */
  private final BitSet untotalled = new BitSet();

  /** The zones that have had another digest since they were folded. */
  private final BitSet amendedZones = new BitSet();

  private boolean[] blunt = {};
  private int[] firstLoose = {};
  private double[] terms = {};
  private int[] parts = {};
  private Subject[] subjects = {};
  private int size = END + 1;

  @SuppressWarnings("UnusedVariable") // It keeps the reads of preloadTerms from being left out.
  private int preloaded;

  TermParts(TermIndex<?> index, int zones) {
    this.index = index;
    this.starts = new int[zones];
    this.ends = new int[zones];
  }

  /** Takes a zone's first digest, and adds the numbers of the zone's terms to a set. */
  void fold(ZoneEvidence evidence, Roster roster, BitSet changed) {
    int zone = evidence.zone().number();
    if (starts[zone] != END) {
      onReplaced(zone, changed);
      return;
    }
    ZoneTerms ofZone = evidence.relaySession().terms();
    ofZone.follow(index, roster);
    makeRoom(size + ofZone.size());
    starts[zone] = size;
    preloadTerms(ofZone);
    for (int entry = 0; entry < ofZone.size(); entry++) {
      int term = ofZone.termNumber(entry);
      int tally = ofZone.findTally(entry, evidence);
      Combination how = ofZone.ofOneCell(entry);
      link(term, zone, tally, ofZone.members(entry), ofZone.subject(entry));
      parts[PART_FIELDS * (size - 1) + LIKELY_TALLY] = ofZone.likelyTally(entry);
      changed.set(term);
      if (how != null && tally >= 0 && evidence.isPlain(tally)) {
        addToTotal(term, how, evidence.tallies(), tally, ofZone.members(entry));
      } else {
        parts[PART_FIELDS * (size - 1) + NEXT_LOOSE] = firstLoose[term];
        firstLoose[term] = size - 1;
      }
    }
    ends[zone] = size;
    index.lastParts = size;
  }

  /** Notes that a zone has other evidence or none, and adds the numbers of its terms to a set. */
  void onReplaced(int zone, BitSet changed) {
    amendedZones.set(zone);
    for (int part = starts[zone]; part < ends[zone]; part++) {
      onChanged(part, changed);
    }
  }

  /** Adds to a set the numbers of the terms that a zone's later digest may have changed. */
  void onAmended(ZoneEvidence evidence, BitSet changed) {
    int zone = evidence.zone().number();
    amendedZones.set(zone);
    for (int part = starts[zone]; part < ends[zone]; part++) {
      int tally = parts[PART_FIELDS * part + TALLY];
      if (tally < 0 || evidence.isAmended(tally)) {
        onChanged(part, changed);
      }
    }
  }

  /** Adds to a set the numbers of the terms that have members in a zone, and no tally there. */
  void findUntallied(ZoneEvidence evidence, BitSet found) {
    int zone = evidence.zone().number();
    for (int part = starts[zone]; part < ends[zone]; part++) {
      if (parts[PART_FIELDS * part + TALLY] < 0 && findTally(part, evidence) < 0) {
        found.set(parts[PART_FIELDS * part + TERM]);
      }
    }
  }

  /**
   * Adds a term's running total to a summary if it stands for all but its loose parts, and says
   * whether.
   */
  boolean addTotal(int term, Summariser sum) {
    if (untotalled.get(term) || first(term) == END || terms[TERM_FIELDS * term + REPORTING] == 0) {
      return false;
    }
    int at = TERM_FIELDS * term;
    sum.count((int) terms[at + REPORTING], !blunt[term], terms[at + PEAK]);
    if (terms[at + SURELY] > 0) {
      sum.addCell(terms[at + LO], terms[at + HI], holders(at + SURELY), holders(at + POSSIBLY));
      sum.addSharpWidth(terms[at + LO], terms[at + HI], terms[at + SHARP_WIDTH]);
    }
    return true;
  }

  int first(int term, boolean onlyLoose) {
    return onlyLoose ? firstLoose[term] : first(term);
  }

  private int first(int term) {
    return TERM_FIELDS * term < terms.length ? (int) terms[TERM_FIELDS * term + FIRST] : END;
  }

  int next(int part, boolean onlyLoose) {
    return parts[PART_FIELDS * part + (onlyLoose ? NEXT_LOOSE : NEXT)];
  }

  int zone(int part) {
    return parts[PART_FIELDS * part + ZONE];
  }

  int members(int part) {
    return parts[PART_FIELDS * part + MEMBERS];
  }

  Subject subject(int part) {
    return subjects[part];
  }

  /** Returns the number of a part's tally in its zone's evidence, or -1 if that has none. */
  int findTally(int part, ZoneEvidence evidence) {
    int at = PART_FIELDS * part + TALLY;
    if (amendedZones.get(zone(part)) && !evidence.has(parts[at], subjects[part])) {
      // A first digest leaves out the subjects that await a report, and a later one has them.
      int likely = parts[PART_FIELDS * part + LIKELY_TALLY];
      if (evidence.has(likely, subjects[part])) {
        parts[at] = likely;
      } else {
        parts[at] =
            evidence.isKnownToLack(likely, subjects[part]) ? -1 : evidence.numberOf(subjects[part]);
      }
      if (parts[at] >= 0 && !evidence.has(parts[at], subjects[part])) {
        subjects[part] = evidence.subject(parts[at]);
      }
    }
    return parts[at];
  }

  private void preloadTerms(ZoneTerms ofZone) {
    double read = 0;
    for (int entry = 0; entry < ofZone.size(); entry++) {
      int at = TERM_FIELDS * ofZone.termNumber(entry);
      read += terms[at] + terms[at + TERM_FIELDS - 1];
    }
    preloaded = (int) read;
  }

  /** {@linkplain Rows#preload() Preloads} the tallies that summarising a term will read. */
  int preload(int term, @Nullable ZoneEvidence[] byZone) {
    int read = 0;
    for (int part = firstLoose[term]; part != END; part = next(part, true)) {
      ZoneEvidence zone = byZone[zone(part)];
      int tally = parts[PART_FIELDS * part + TALLY];
      read += zone == null || tally < 0 ? 0 : zone.tallies().preloadFirst(tally);
    }
    return read;
  }

  private void onChanged(int part, BitSet changed) {
    if (parts[PART_FIELDS * part + NEXT_LOOSE] == IN_TOTAL) {
      untotalled.set(parts[PART_FIELDS * part + TERM]);
    }
    changed.set(parts[PART_FIELDS * part + TERM]);
  }

  private void link(int term, int zone, int tally, int members, Subject subject) {
    int at = PART_FIELDS * size;
    parts[at + NEXT] = first(term);
    parts[at + TERM] = term;
    parts[at + ZONE] = zone;
    parts[at + TALLY] = tally;
    parts[at + MEMBERS] = members;
    parts[at + NEXT_LOOSE] = IN_TOTAL;
    subjects[size] = subject;
    terms[TERM_FIELDS * term + FIRST] = size++;
  }

  private void addToTotal(int term, Combination how, Tallies tallies, int tally, int members) {
    int at = TERM_FIELDS * term;
    double peak = terms[at + REPORTING] == 0 ? Double.NaN : terms[at + PEAK];
    terms[at + PEAK] = how.further(peak, tallies.peak(tally));
    terms[at + REPORTING] += members;
    blunt[term] |= !tallies.isSharp(tally);
    if (tallies.values().size(tally) > 0) {
      addValue(at, how, tallies, tally, members);
    }
  }

  private void addValue(int at, Combination how, Tallies tallies, int tally, int members) {
    Rows values = tallies.values();
    int cell = values.start(tally);
    double lo = values.lo(cell);
    double hi = values.hi(cell);
    boolean isFirst = terms[at + SURELY] == 0;
    double sharp = tallies.isSharp(tally) ? hi - lo : 0;
    terms[at + SHARP_WIDTH] =
        isFirst
            ? sharp
            : how.leastWidth(
                how.reachOf(terms[at + LO], terms[at + HI]),
                terms[at + SHARP_WIDTH],
                how.reachOf(lo, hi),
                sharp);
    terms[at + LO] = isFirst ? lo : how.lower(terms[at + LO], lo);
    terms[at + HI] = isFirst ? hi : how.upper(terms[at + HI], hi);
    terms[at + SURELY] += values.surely(cell);
    terms[at + POSSIBLY] += Math.max(values.surely(cell), Math.min(members, values.possibly(cell)));
  }

  private int holders(int field) {
    return (int) Math.min(KeyedValue.MAX_HOLDERS, terms[field]);
  }

  private void makeRoom(int needed) {
    terms = DoubleArrays.grow(terms, TERM_FIELDS * index.size());
    blunt = BooleanArrays.grow(blunt, index.size());
    firstLoose = IntArrays.grow(firstLoose, index.size());
    if (needed > subjects.length) {
      int room = Math.max(needed + needed / 2, index.lastParts + index.lastParts / 16);
      parts = Arrays.copyOf(parts, PART_FIELDS * room);
      subjects = Arrays.copyOf(subjects, room);
    }
  }
}
