package io.leeway.catalog.zookeeper;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The accepted losses that a history has come through, the oldest first.
 *
 * <p>A history branches at a loss, and zxids do not show which branch is the catalog's. So the
 * leader that goes on gives the loss a random id, and every member takes its leader's list before
 * it takes its history.
 *
 * @param isKnown false if a member of an earlier release, which keeps no list, has had the history
 */
record Losses(boolean isKnown, List<Loss> all) {
  /** The epoch is the first of the new branch. */
  record Loss(long epoch, long id) {}

  static final Losses NONE = new Losses(true, List.of());
  static final Losses UNKNOWN = new Losses(false, List.of());

  /** A loss is listed before its epoch begins, and that epoch may never begin. */
  Losses upTo(long epoch) {
    return new Losses(isKnown, all.stream().filter(loss -> loss.epoch() <= epoch).toList());
  }

  Losses then(Loss next) {
    List<Loss> longer = new ArrayList<>(all);
    longer.add(next);
    return new Losses(true, List.copyOf(longer));
  }

  /** The epoch of the first loss that the other history is known not to have come through. */
  OptionalLong firstEpochNotIn(Losses other) {
    return all.stream()
        .filter(loss -> other.isKnown && !other.all.contains(loss))
        .mapToLong(Loss::epoch)
        .findFirst();
  }

  void write(DataOutput out) throws IOException {
    out.writeBoolean(isKnown);
    out.writeInt(all.size());
    for (Loss loss : all) {
      out.writeLong(loss.epoch());
      out.writeLong(loss.id());
    }
  }

  static Losses read(DataInput in) throws IOException {
    boolean isKnown = in.readBoolean();
    List<Loss> all = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      all.add(new Loss(in.readLong(), in.readLong()));
    }
    return new Losses(isKnown, List.copyOf(all));
  }
}
