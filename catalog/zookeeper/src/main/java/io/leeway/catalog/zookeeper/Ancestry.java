package io.leeway.catalog.zookeeper;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * The latest epochs that a history has come through, the oldest first.
 *
 * <p>A copy of a catalog that runs elsewhere uses the same zxids for other writes. So each leader
 * gives its epoch a random id, and notes which transaction it went on from. The list may lack any
 * epoch, and then shows nothing about that one or those before it.
 */
record Ancestry(List<Epoch> epochs) {
  record Epoch(long number, long id, long fromZxid) {}

  /** Whether a history has a transaction. */
  enum Holding {
    HAS,
    LACKS,
    UNKNOWN
  }

  static final Ancestry UNKNOWN = new Ancestry(List.of());

  private static final int EPOCHS_KEPT = 256;

  /** Adds an epoch in the place of any, as late or later, that never began. */
  Ancestry then(Epoch next) {
    List<Epoch> longer = new ArrayList<>(epochs);
    longer.removeIf(one -> one.number() >= next.number());
    longer.add(next);
    return new Ancestry(longer.stream().skip(Math.max(0, longer.size() - EPOCHS_KEPT)).toList());
  }

  Optional<Epoch> epochOf(long zxid) {
    long number = ZxidUtils.getEpochFromZxid(zxid);
    return epochs.stream().filter(one -> one.number() == number).findAny();
  }

  /** Goes back through the epochs that have no transaction, as far as they are known. */
  long lastTransactionUpTo(long zxid) {
    return epochOf(zxid)
        .filter(epoch -> ZxidUtils.getCounterFromZxid(zxid) == 0 && epoch.fromZxid() < zxid)
        .map(epoch -> lastTransactionUpTo(epoch.fromZxid()))
        .orElse(zxid);
  }

  /** Returns whether the history that ends at {@code lastZxid} has a transaction of an epoch. */
  Holding holding(long lastZxid, long zxid, Epoch itsEpoch) {
    if (lastZxid < zxid) {
      return Holding.LACKS;
    }
    Epoch last = epochOf(lastZxid).orElse(null);
    if (last == null || last.fromZxid() >= lastZxid) {
      return Holding.UNKNOWN;
    } else if (last.number() == itsEpoch.number()) {
      return last.equals(itsEpoch) ? Holding.HAS : Holding.LACKS;
    }
    return holding(last.fromZxid(), zxid, itsEpoch);
  }

  void write(DataOutput out) throws IOException {
    out.writeInt(epochs.size());
    for (Epoch epoch : epochs) {
      out.writeLong(epoch.number());
      out.writeLong(epoch.id());
      out.writeLong(epoch.fromZxid());
    }
  }

  static Ancestry read(DataInput in) throws IOException {
    List<Epoch> epochs = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      epochs.add(new Epoch(in.readLong(), in.readLong(), in.readLong()));
    }
    return new Ancestry(List.copyOf(epochs));
  }
}
