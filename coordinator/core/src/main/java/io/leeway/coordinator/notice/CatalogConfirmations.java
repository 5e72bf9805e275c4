package io.leeway.coordinator.notice;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.protocol.time.WallClock;
import java.util.function.Consumer;

/**
 * Remembers when the catalog was last confirmed. Rosters change only at beats, so a confirmation
 * after a beat shows who is a member until the next one.
 */
public final class CatalogConfirmations {
  private final CatalogReplica replica;
  private final WallClock clock;
  private long currentAsOfUs = Long.MIN_VALUE;

  public CatalogConfirmations(CatalogReplica replica, WallClock clock) {
    this.replica = replica;
    this.clock = clock;
  }

  /** As {@link CatalogReplica#whenCurrent}. */
  public void whenCurrent(Consumer<Boolean> done) {
    long askedAtUs = clock.read().time().earliestUs();
    replica.whenCurrent(
        current -> {
          currentAsOfUs = current ? askedAtUs : currentAsOfUs;
          done.accept(current);
        });
  }

  /**
   * Acts once the roster of an instant that has passed is certain. That is at once, except just
   * after a beat. It never acts if the catalog does not answer.
   */
  public void onceRosterIsKnown(long instantUs, Runnable action) {
    if (currentAsOfUs >= replica.catalog().settings().timetable().beatAtOrBefore(instantUs)) {
      action.run();
      return;
    }
    whenCurrent(
        current -> {
          if (current) {
            action.run();
          }
        });
  }
}
