package io.leeway.protocol.wire;

/**
 * The protocol versions that a build can write and read. One number covers every binary format:
 * datagrams, frames, and the catalog's log and snapshots. docs/protocol.md says how to add one.
 */
public record Versions(int oldest, int newest) {
  /** The first version in which peers agree on a version. Only old catalogs have earlier ones. */
  public static final int BASELINE = 5;

  /** The version with the fields, messages and rules that were added to mend known bugs. */
  public static final int V6 = 6;

  public static final Versions SUPPORTED = new Versions(BASELINE, V6);

  /** The version to write for a reader whose newest version is given. */
  public int sharedWith(int readersNewest) {
    return Math.max(oldest, Math.min(newest, readersNewest));
  }
}
