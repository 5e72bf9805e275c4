package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A coordinator that the cluster knows.
 *
 * @param address where relays and other coordinators connect
 * @param active false until it has joined, and after it is evicted
 * @param seenAt the place in the log of its last sign of life
 */
public record CoordinatorEntry(
    String id, String address, String httpAddress, boolean active, boolean draining, long seenAt) {

  /** Returns what tells its process from another that has had its id. */
  String nameOfProcess() {
    return nameOfProcess(id, address);
  }

  public static String nameOfProcess(String id, String address) {
    return id + "@" + address;
  }

  CoordinatorEntry with(boolean nowActive, boolean nowDraining, long nowSeenAt) {
    return new CoordinatorEntry(id, address, httpAddress, nowActive, nowDraining, nowSeenAt);
  }

  void write(WireWriter out) {
    out.text(id).text(address).text(httpAddress).flag(active).flag(draining).unsigned(seenAt);
  }

  static CoordinatorEntry read(WireReader in) {
    return new CoordinatorEntry(
        in.text(), in.text(), in.text(), in.flag(), in.flag(), in.unsigned());
  }
}
