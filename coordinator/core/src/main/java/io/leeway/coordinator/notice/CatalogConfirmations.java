package io.leeway.coordinator.notice;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.TimeFix;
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

  /**
   * As {@link CatalogReplica#whenCurrent}, but it also waits for a change of the roster to be
   * settled, until that is overdue.
   */
  public void whenCurrent(Consumer<Boolean> done) {
    long askedAtUs = clock.read().time().earliestUs();
    replica.whenCurrent(
        current -> {
          if (current) {
            awaitRoster(askedAtUs, done);
          } else {
            done.accept(false);
          }
        });
  }

  /** Returns when the last confirmation that succeeded was asked for. */
  public long currentAsOfUs() {
    return currentAsOfUs;
  }

  private void awaitRoster(long askedAtUs, Consumer<Boolean> done) {
    TimeFix now = clock.read();
    long fromUs = replica.catalog().rosters().unsettledFromUs();
    boolean mayPassOver =
        fromUs <= askedAtUs && !replica.catalog().rosters().isOverdueAt(askedAtUs);
    replica.await(
        catalog -> catalog.knowsRosterAt(askedAtUs, now.time().latestUs()),
        mayPassOver ? now.monotonicAfter(fromUs + CatalogTimes.SETTLING_WAIT_US) : Long.MAX_VALUE,
        isKnown -> {
          if (isKnown) {
            currentAsOfUs = askedAtUs;
            done.accept(true);
          } else if (mayPassOver
              && replica.catalog().rosters().isOverdueAt(clock.read().time().earliestUs())) {
            whenCurrent(done);
          } else {
            done.accept(false);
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
