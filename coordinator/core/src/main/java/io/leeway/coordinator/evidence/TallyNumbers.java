package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Subject;
import io.leeway.model.roster.MemberSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where one term's tallies were found in the zones that this coordinator hears, so that a
 * steady beat searches for none. A number is used again only while its zone has the same version
 * and its tally has the very same subject.
 */
final class TallyNumbers {
  static final TallyNumbers NONE = new TallyNumbers(new Object(), new BitSet(), new int[0]);

  private final Object edition;

  /** The zones that are left out, whether or not they have members. */
  private final BitSet unheard;

  private final int[] zones;

  /** For each zone: its version, and then its tally's number and members in one word. */
  private final long[] found;

  private final @Nullable Subject[] subjects;

  private TallyNumbers(Object edition, BitSet unheard, int[] zones) {
    this.edition = edition;
    this.unheard = unheard;
    this.zones = zones;
    this.found = new long[2 * zones.length];
    this.subjects = new Subject[zones.length];
  }

  /**
   * Returns one that has each of the heard zones in which there are members, and perhaps others.
   *
   * @param others the roster's other zones, in a set that never changes
   */
  TallyNumbers reaching(MemberSet members, BitSet heard, BitSet others) {
    if (edition == members.edition() && !unheard.intersects(heard)) {
      return this;
    }
    IntList all = members.zoneNumbers();
    IntList own = new IntArrayList();
    BitSet skipped = zones.length == 0 || unheard.intersects(heard) ? others : unheard;
    for (int index = 0; index < all.size(); index++) {
      if (!skipped.get(all.getInt(index))) {
        own.add(all.getInt(index));
      }
    }
    TallyNumbers next = new TallyNumbers(members.edition(), skipped, own.toIntArray());
    for (int index = 0; index < zones.length; index++) {
      int there = Arrays.binarySearch(next.zones, zones[index]);
      if (there >= 0) {
        System.arraycopy(found, 2 * index, next.found, 2 * there, 2);
        next.subjects[there] = subjects[index];
      }
    }
    return next;
  }

  int size() {
    return zones.length;
  }

  int zone(int index) {
    return zones[index];
  }

  /** Returns the number that was remembered if it still holds, and otherwise -1. */
  int recall(int index, ZoneEvidence evidence) {
    int number = (int) (found[2 * index + 1] >> Integer.SIZE);
    boolean holds =
        subjects[index] != null
            && found[2 * index] == evidence.version()
            && evidence.tallies().subject(number) == subjects[index];
    return holds ? number : -1;
  }

  /** Returns how many members the remembered subject has. */
  int members(int index) {
    return (int) found[2 * index + 1];
  }

  void remember(int index, ZoneEvidence evidence, int number) {
    Subject subject = requireNonNull(evidence.tallies().subject(number));
    subjects[index] = subject;
    found[2 * index] = evidence.version();
    found[2 * index + 1] = (long) number << Integer.SIZE | subject.sources().size();
  }
}
