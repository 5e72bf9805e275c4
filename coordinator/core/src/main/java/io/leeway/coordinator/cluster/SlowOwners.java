package io.leeway.coordinator.cluster;

import io.leeway.coordinator.frame.LoadReport;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares the coordinators' loads, which the catalog does not know. Every query is shed for the
 * slowest coordinator, so one on a starved machine must lose zones, and must not take them back.
 */
public final class SlowOwners {
  /** A coordinator is slow if its load is this many times another's. */
  private static final double MUCH_SLOWER = 1.8;

  /** A burst, or code that is being compiled, has mostly ended by then. */
  private static final int BEATS_OF_PATIENCE = 8;

  /** A move is work for the old owner too, so it makes room for so many beats before the first. */
  private static final int BEATS_TO_MAKE_ROOM = 3;

  /** With this much headroom a coordinator may take any zone. */
  private static final int AMPLE_PERCENT = 35;

  /** Headrooms that differ by no more than this count as alike. */
  private static final int ALIKE_PERCENT = 20;

  private final String self;
  private Map<String, LoadReport> loads = Map.of();
  private @Nullable String slowest;
  private int beats;

  SlowOwners(String self) {
    this.self = self;
  }

  /** Takes the latest loads of this coordinator and of the peers that are in touch, once a beat. */
  public void onBeat(Map<String, LoadReport> latest) {
    loads = latest;
    String found =
        loads.keySet().stream()
            .min(Comparator.comparingLong(id -> loadOf(id).level()))
            .filter(id -> loadOf(id).level() != LoadReport.NO_SHEDDING)
            .filter(id -> loads.keySet().stream().anyMatch(other -> isMuchSlower(id, other)))
            .orElse(null);
    beats = found != null && found.equals(slowest) ? beats + 1 : 0;
    slowest = found;
  }

  /** Returns whether queries have long been shed for a peer that is much slower than this one. */
  public boolean isHoldingBack(String peer) {
    return beats >= BEATS_OF_PATIENCE && peer.equals(slowest) && isMuchSlower(peer, self);
  }

  /** Returns whether the peers are about to take this coordinator's zones, if it has any. */
  public boolean isToBeRelieved() {
    return beats >= BEATS_OF_PATIENCE - BEATS_TO_MAKE_ROOM && self.equals(slowest);
  }

  /** Returns whether a zone would only make this coordinator the one that holds the others back. */
  public boolean lacksTimeForAZoneOf(String owner) {
    return loadOf(self).headroomPercent() < AMPLE_PERCENT
        && percentUsedBy(self) > percentUsedBy(owner) + ALIKE_PERCENT;
  }

  private boolean isMuchSlower(String id, String other) {
    return percentUsedBy(id) > MUCH_SLOWER * percentUsedBy(other);
  }

  private int percentUsedBy(String id) {
    return 100 - loadOf(id).headroomPercent();
  }

  private LoadReport loadOf(String id) {
    return loads.getOrDefault(id, LoadReport.IDLE);
  }
}
