package io.leeway.model.roster;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A member that takes a slot, or gives one up. A server whose record or maintenance changes does
 * both. Lists of changes are in order of zone, and a slot is given up before it is taken.
 */
record SlotChange(int zone, int position, Member member, boolean inMaintenance, boolean joins) {
  /** Returns the changes from one version of a zone to another. */
  static List<SlotChange> between(Zone before, Zone after) {
    List<SlotChange> changes = new ArrayList<>();
    BitSet unlike = after.positionsUnlike(before);
    for (int position = unlike.nextSetBit(0);
        position >= 0;
        position = unlike.nextSetBit(position + 1)) {
      add(before, position, false, changes);
      add(after, position, true, changes);
    }
    return changes;
  }

  /** Returns by how much the change moves a count of members. */
  int gain() {
    return joins ? 1 : -1;
  }

  boolean countsFor(String metric) {
    return !inMaintenance && member.metrics().mayHave(metric);
  }

  private static void add(Zone zone, int position, boolean joins, List<SlotChange> changes) {
    Member member = zone.occupant(position);
    if (member != null) {
      changes.add(
          new SlotChange(
              zone.number(), position, member, zone.maintenance().containsKey(member.id()), joins));
    }
  }
}
