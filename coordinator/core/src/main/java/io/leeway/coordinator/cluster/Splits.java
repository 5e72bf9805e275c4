package io.leeway.coordinator.cluster;

import io.leeway.catalog.state.Catalog;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import java.util.function.Predicate;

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
      Catalog catalog, Peers peers, Predicate<Zone> wasHeard, boolean isStalled, long atUs) {
    nowUs = atUs;
    stalledUntilUs = isStalled ? atUs + CatalogTimes.LATE_ROWS_US : stalledUntilUs;
    // A region answers alone only with a coordinator, and with a pinned zone's witnesses.
    if (catalog.pending().hasWitnesses()
        && !peers.ids().stream().allMatch(peer -> peers.isInTouch(peer, atUs))
        && catalog.rosters().latest().zones().stream()
            .filter(zone -> !wasHeard.test(zone) && zone.size() > 0)
            .anyMatch(zone -> catalog.fleet().runs().pinsOf(zone.name()).limitAnyLabel())) {
      splitUntilUs = atUs + CatalogTimes.LATE_ROWS_US;
    }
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
