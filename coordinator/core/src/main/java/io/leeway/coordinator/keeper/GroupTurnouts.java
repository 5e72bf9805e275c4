package io.leeway.coordinator.keeper;

import io.leeway.coordinator.step.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Turnout} of each group, at those places of a block whose groups are not all alike.
 * Only the sides of a share keep it.
 */
final class GroupTurnouts {
  static final int BYTES_PER_GROUP = Character.BYTES * Block.SIZE + 50;

  private static final char UNLISTED = 0;
  private static final char UNUSABLE = 1;

  /** The group is usable, and so large that late reports could make it look uneven. */
  private static final char LARGE = 2;

  /** Any other code has the members, and then so many low bits of the missing. */
  private static final int BITS_OF_MISSING = 5;

  private final long[] ofSteps;
  private final Map<SortedMap<String, String>, char[]> byGroup = new HashMap<>(0);

  /** Takes the block's own array of whole steps' turnouts, which it only reads. */
  GroupTurnouts(long[] ofSteps) {
    this.ofSteps = ofSteps;
  }

  void set(int place, Step step) {
    byGroup.values().forEach(codes -> codes[place] = UNLISTED);
    if (ofSteps[place] == Turnout.MIXED) {
      for (Step.Group group : step.groups()) {
        Step.Value value = group.value();
        byGroup.computeIfAbsent(group.labels(), first -> new char[Block.SIZE])[place] =
            value.isUsable() ? codeOf(value.members(), value.missing()) : UNUSABLE;
      }
    }
  }

  /**
   * Adds, by group, those of some places whose steps are of no use in a share.
   *
   * @param shift is added to a place to give that of the same step in the partner's block
   */
  void addSpoiltBy(
      GroupTurnouts partner,
      int shift,
      BitSet places,
      Map<SortedMap<String, String>, BitSet> spoilt) {
    if (byGroup.isEmpty() && partner.byGroup.isEmpty()) {
      return;
    }
    Set<SortedMap<String, String>> groups = new HashSet<>(byGroup.keySet());
    groups.addAll(partner.byGroup.keySet());
    for (SortedMap<String, String> group : groups) {
      char[] own = byGroup.get(group);
      char[] others = partner.byGroup.get(group);
      for (int place = places.nextSetBit(Math.max(0, -shift));
          place >= 0 && place + shift < Block.SIZE;
          place = places.nextSetBit(place + 1)) {
        if (isSpoiltBy(codeAt(own, place), partner.codeAt(others, place + shift))) {
          spoilt.computeIfAbsent(group, first -> new BitSet(Block.SIZE)).set(place);
        }
      }
    }
  }

  /** Returns the step of a place, with nothing known of the groups that are spoilt there. */
  static Step without(Map<SortedMap<String, String>, BitSet> spoilt, int place, Step step) {
    Set<SortedMap<String, String>> unknown = new HashSet<>(0);
    spoilt.forEach(
        (group, places) -> {
          if (places.get(place)) {
            unknown.add(group);
          }
        });
    if (unknown.isEmpty()) {
      return step;
    }
    List<Step.Group> groups = new ArrayList<>();
    unknown.forEach(labels -> groups.add(new Step.Group(labels, Step.Value.UNKNOWN)));
    step.groups().stream().filter(group -> !unknown.contains(group.labels())).forEach(groups::add);
    return step.with(groups);
  }

  private char codeAt(char @Nullable [] codes, int place) {
    long whole = ofSteps[place];
    if (whole > 0) {
      return codeOf((int) (whole >> Integer.SIZE), (int) whole);
    }
    return codes == null ? UNLISTED : codes[place];
  }

  private static char codeOf(int members, int missing) {
    return members >= Turnout.MEMBERS_PER_LATE_REPORT
        ? LARGE
        : (char) ((members + 1) << BITS_OF_MISSING | missing % (1 << BITS_OF_MISSING));
  }

  private static boolean isSpoiltBy(char own, char partners) {
    if (own <= LARGE || partners <= LARGE) {
      return partners == UNUSABLE && own != UNUSABLE;
    }
    return own != partners && own >> BITS_OF_MISSING == partners >> BITS_OF_MISSING;
  }
}
