package io.leeway.coordinator.cluster;

import io.leeway.catalog.state.Catalog;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** Tells when pages may be open of which neither the catalog nor this coordinator knows. */
public final class Splits {
  private long splitUntilUs = Long.MIN_VALUE;
  private long stalledUntilUs = Long.MIN_VALUE;
  private long nowUs;

  /**
   * Takes the present state, with a time on the monotonic clock.
   *
   * @param isStalled whether the catalog takes no writes from here
   */
  public void follow(
      Catalog catalog, Peers peers, Supplier<BitSet> heardZones, boolean isStalled, long atUs) {
    nowUs = atUs;
    stalledUntilUs = isStalled ? atUs + CatalogTimes.LATE_ROWS_US : stalledUntilUs;
    // A region answers alone only with a coordinator, and with a pinned zone's witnesses.
    if (catalog.pending().hasWitnesses()
        && !peers.areAllSound(atUs)
        && !peers.ids().stream().allMatch(peer -> peers.isInTouch(peer, atUs))
        && isAnyPinnedZoneUnheard(catalog, heardZones.get())) {
      splitUntilUs = atUs + CatalogTimes.LATE_ROWS_US;
    }
  }

  /** Every poll asks this while a coordinator is down, so it looks at no zone that was heard. */
  private static boolean isAnyPinnedZoneUnheard(Catalog catalog, BitSet heard) {
    List<Zone> zones = catalog.rosters().latest().zones();
    for (int at = heard.nextClearBit(0); at < zones.size(); at = heard.nextClearBit(at + 1)) {
      Zone zone = zones.get(at);
      if (zone.size() > 0 && catalog.fleet().runs().pinsOf(zone.name()).limitAnyLabel()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a region that is out of reach may be paging by itself, or just was. */
  public boolean mayRegionPageAlone() {
    return nowUs < splitUntilUs;
  }

  /** Returns whether a page or a wait may have begun anywhere without its row. */
  public boolean mayRowsBeLacking() {
    return mayRegionPageAlone() || nowUs < stalledUntilUs;
  }
}
