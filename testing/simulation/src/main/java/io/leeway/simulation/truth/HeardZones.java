package io.leeway.simulation.truth;

import io.leeway.coordinator.evidence.Partial;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.Wiretap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which zones each coordinator has heard for each instant, by the partials that it has received and
 * sent. A coordinator without peers sends none, so nothing is known of what it has heard.
 */
public final class HeardZones implements Wiretap {
  private record Hearing(Host coordinator, int life, long instantUs) {}

  /** What one coordinator's partials say of an instant, and since when they have said so. */
  private record Cover(long rosterVersion, BitSet zones, long sinceUs) {}

  private final Timeline timeline;

  /** By the coordinator that made the partials. */
  private final Map<Hearing, Map<Host, Cover>> covers = new HashMap<>();

  HeardZones(Timeline timeline) {
    this.timeline = timeline;
  }

  @Override
  public void onSent(Host from, Host to, MessageCodec.Message message) {
    if (from instanceof CoordinatorHost && message instanceof Partial partial) {
      note(from, from, partial);
    }
  }

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    if (to instanceof CoordinatorHost && message instanceof Partial partial) {
      note(to, from, partial);
    }
  }

  /**
   * Returns the numbers of the zones that a coordinator had heard by a time. It has heard none for
   * certain if two partials dispute a zone, since either may then be set aside.
   */
  public BitSet of(Host coordinator, long instantUs, long rosterVersion, long byUs) {
    List<Cover> ofRoster =
        coversOf(coordinator, instantUs).values().stream()
            .filter(cover -> cover.rosterVersion() == rosterVersion)
            .toList();
    BitSet claimed = new BitSet();
    BitSet heard = new BitSet();
    for (Cover cover : ofRoster) {
      if (claimed.intersects(cover.zones())) {
        return new BitSet();
      }
      claimed.or(cover.zones());
      if (cover.sinceUs() <= byUs) {
        heard.or(cover.zones());
      }
    }
    return heard;
  }

  private void note(Host coordinator, Host maker, Partial partial) {
    Map<Host, Cover> known = coversOf(coordinator, partial.instantUs());
    Cover before = known.get(maker);
    BitSet zones = new BitSet();
    if (before != null && !partial.first()) {
      zones.or(before.zones());
    }
    partial.zones().forEach(covered -> zones.set(covered.zone()));
    if (zones.cardinality() != partial.zonesInAll() || (before == null && !partial.first())) {
      // It amends a partial that never came.
      known.remove(maker);
    } else if (before == null
        || before.rosterVersion() != partial.rosterVersion()
        || !before.zones().equals(zones)) {
      known.put(maker, new Cover(partial.rosterVersion(), zones, timeline.nowUs()));
    }
  }

  private Map<Host, Cover> coversOf(Host coordinator, long instantUs) {
    return covers.computeIfAbsent(
        new Hearing(coordinator, coordinator.lives(), instantUs), first -> new HashMap<>());
  }
}
