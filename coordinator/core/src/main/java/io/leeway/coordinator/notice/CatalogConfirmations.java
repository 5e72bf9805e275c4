package io.leeway.coordinator.notice;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.protocol.time.WallClock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Remembers when the catalog was last confirmed. Rosters change only at beats, so a confirmation
 * after a beat shows who is a member until the next one.
 */
public final class CatalogConfirmations {
  private final CatalogReplica replica;
  private final WallClock clock;
  private long currentAsOfUs = Long.MIN_VALUE;

  /** They share the latest confirmation, or a slow catalog would be asked again for every spike. */
  private List<Runnable> waiting = new ArrayList<>();

  private long waitingSinceUs;

  public CatalogConfirmations(CatalogReplica replica, WallClock clock) {
    this.replica = replica;
    this.clock = clock;
  }

  /** As {@link CatalogReplica#whenCurrent}, but it also waits until the roster is settled. */
  public void whenCurrent(Consumer<Boolean> done) {
    long askedAtUs = clock.read().time().earliestUs();
    Consumer<Boolean> finish =
        certain -> {
          currentAsOfUs = certain ? askedAtUs : currentAsOfUs;
          done.accept(certain);
        };
    replica.whenCurrent(
        current -> {
          if (current) {
            replica.whenSettledAt(askedAtUs, clock.read().time().latestUs(), finish);
          } else {
            finish.accept(false);
          }
        });
  }

  /**
   * Acts once the roster of an instant that has passed is certain. That is at once, except just
   * after a beat. It never acts if the catalog does not answer.
   */
  public void onceRosterIsKnown(long instantUs, Runnable action) {
    long beatUs = replica.catalog().settings().timetable().beatAtOrBefore(instantUs);
    if (currentAsOfUs >= beatUs) {
      action.run();
    } else if (waiting.isEmpty() || waitingSinceUs < beatUs) {
      confirmFor(action);
    } else {
      waiting.add(action);
    }
  }

  private void confirmFor(Runnable first) {
    List<Runnable> actions = new ArrayList<>(List.of(first));
    waiting = actions;
    waitingSinceUs = clock.read().time().earliestUs();
    whenCurrent(
        current -> {
          List<Runnable> due = current ? List.copyOf(actions) : List.of();
          actions.clear();
          due.forEach(Runnable::run);
        });
  }
}
