package io.leeway.link.evidence;

import io.leeway.link.Assignment;
import io.leeway.link.ShortAssignment;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.wire.Bytes;
import java.util.BitSet;
import java.util.List;

/**
 * Follows one relay's sessions, so that a test can read the updates of its digests. It must be
 * shown every plan as the relay takes it, and every digest as the relay sends it.
 */
public final class SessionFollower {
  private Layout layout = emptyLayout();
  private KeyNames names = new KeyNames();

  public void onReceived(Object frame) {
    if (frame instanceof Assignment || frame instanceof ShortAssignment) {
      layout = emptyLayout();
      names = new KeyNames();
    } else if (frame instanceof Plan plan) {
      while (layout.plans() < plan.serial()) {
        layout.reassign(Integer.MAX_VALUE, 0);
      }
      layout.apply(plan);
    }
  }

  public List<Update> onSent(Digest digest) {
    return Update.allOf(follow(digest.changes()));
  }

  /**
   * Takes a digest as {@link #onSent} does, and returns one that has the same updates, but starts a
   * new dictionary and takes no steps from centres.
   */
  public Digest standalone(Digest digest) {
    Digest.Changes changes = digest.changes();
    Bytes updates = follow(changes).encode(new KeyNames(), new Rows(new KeyTable()));
    return new Digest(
        digest.session(),
        digest.sentAtUs(),
        digest.instantUs(),
        digest.first(),
        digest.presence(),
        digest.ranges(),
        new Digest.Changes(
            changes.plans(), changes.factors(), updates, changes.recentres(), changes.groups()),
        digest.covered(),
        digest.begun(),
        digest.undescribed(),
        digest.lastReports());
  }

  private Updates follow(Digest.Changes changes) {
    layout.scale(changes.factors());
    Updates updates = new Updates(layout.keys());
    updates.decode(changes.updates(), names, layout.centres(), layout.size());
    List<Update> read = Update.allOf(updates);
    // It does not know how many sources the zone has, on which the count of groups depends.
    long groups =
        read.stream().mapToInt(one -> layout.groupNumber(one.number())).distinct().count();
    layout.apply(
        new Digest.Changes(
            changes.plans(), List.of(), changes.updates(), changes.recentres(), (int) groups),
        new BitSet(),
        Layout.Listener.NONE,
        new Tallies(new KeyTable()));
    return updates;
  }

  private static Layout emptyLayout() {
    return new Layout(Integer.MAX_VALUE, 0);
  }
}
