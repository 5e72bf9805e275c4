package io.leeway.coordinator;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.RecordRead;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.WallClock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Says how new an answer must be for a plain read, so that no coordinator has given a newer one.
 *
 * <p>A change of the lease counts as a read of every query. The catalog dates it when it was
 * proposed, but reads go unrecorded until it is committed. Only the moment at which this
 * coordinator learned of it is sure to be later than that. While the change is pending, a region
 * that is cut off answers at the old beats, so the read is taken to go on until it is acknowledged.
 */
final class ReadOrder {
  private final CatalogReplica replica;
  private final WallClock clock;
  private final BooleanSupplier areSettingsPending;
  private long anyReadUs;
  private long learnedAtUs;
  private boolean isLeasePending;

  ReadOrder(CatalogReplica replica, WallClock clock, BooleanSupplier areSettingsPending) {
    this.replica = replica;
    this.clock = clock;
    this.areSettingsPending = areSettingsPending;
  }

  void onCatalogChanged() {
    if (isLeasePending || replica.catalog().readInstants().anyReadUs() != anyReadUs) {
      anyReadUs = replica.catalog().readInstants().anyReadUs();
      learnedAtUs = clock.read().time().latestUs();
      isLeasePending = anyReadUs != 0 && areSettingsPending.getAsBoolean();
    }
  }

  /** Every coordinator would wait for the earliest of it, and none has gone beyond the latest. */
  TimeInterval lastInstantOf(String query) {
    TimeInterval now = clock.read().time();
    Catalog catalog = replica.catalog();
    Timetable timetable = catalog.settings().timetable();
    if (isLeasePending || learnedAtUs > now.latestUs() + AnswerTimes.LEAD_US) {
      // The read goes on, or the clock was ahead then.
      learnedAtUs = now.latestUs();
    }
    long readUs = catalog.readInstants().latestUs(query, now.latestUs());
    return new TimeInterval(
        Math.max(readUs, timetable.beatAtOrBefore(now.earliestUs())),
        Math.max(Math.max(readUs, learnedAtUs), timetable.beatAtOrBefore(now.latestUs())));
  }

  void record(RecordRead read, boolean mayWrite, Consumer<Boolean> done) {

    if (read.instantUs() <= lastInstantOf(read.query()).earliestUs()) {
      done.accept(true);
    } else if (!mayWrite) {
      done.accept(false);
    } else {
      replica.submit("", read, outcome -> done.accept(outcome.kind() == Outcome.Kind.DONE));
    }
  }
}
