package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Names one unbroken history of a catalog. After an accepted loss the same revisions are given out
 * again, so a revision means something only together with this.
 *
 * @param foundedAtMs when the catalog was founded
 * @param losses rises whenever its members go on without writes that may have been acknowledged
 */
public record HistoryId(long foundedAtMs, long losses) {
  public static final HistoryId UNKNOWN = new HistoryId(0, 0);

  public boolean isKnown() {
    return !equals(UNKNOWN);
  }

  /** Whether it is of the same catalog as the other, after a further loss. */
  public boolean supersedes(HistoryId other) {
    return foundedAtMs == other.foundedAtMs && losses > other.losses;
  }

  public void write(WireWriter out) {
    out.signed(foundedAtMs).unsigned(losses);
  }

  public static HistoryId read(WireReader in) {
    return new HistoryId(in.signed(), in.unsigned());
  }
}
