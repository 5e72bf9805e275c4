package io.leeway.coordinator;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.RecordRead;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.WallClock;
import io.leeway.protocol.wire.Versions;
import java.util.function.Consumer;

/**
 * Says how new an answer must be for a plain read, so that no coordinator has given a newer one.
 *
 * <p>The end of an upgrade and a change of the lease count as a read of every query. The catalog
 * dates them when they were proposed, but reads go unrecorded until they are committed. Only the
 * moment at which this coordinator learned of one is sure to be later than that.
 */
final class ReadOrder {
  private final CatalogReplica replica;
  private final WallClock clock;
  private long anyReadUs;
  private long learnedAtUs;

  ReadOrder(CatalogReplica replica, WallClock clock) {
    this.replica = replica;
    this.clock = clock;
  }

  void onCatalogChanged() {
    if (replica.catalog().readInstants().anyReadUs() != anyReadUs) {
      anyReadUs = replica.catalog().readInstants().anyReadUs();
      learnedAtUs = clock.read().time().latestUs();
    }
  }

  /** Every coordinator would wait for the earliest of it, and none has gone beyond the latest. */
  TimeInterval lastInstantOf(String query) {
    TimeInterval now = clock.read().time();
    Catalog catalog = replica.catalog();
    Timetable timetable = catalog.settings().timetable();
    if (catalog.version() < Versions.V6) {
      // The next beat is answered anyway, so it is preferred unless it is far off.
      long beatUs = timetable.beatAfter(now.latestUs());
      boolean isNear = beatUs - now.latestUs() <= Timetable.DEFAULT.beatUs();
      return new TimeInterval(now.earliestUs(), isNear ? beatUs : now.latestUs());
    }
    if (learnedAtUs > now.latestUs() + AnswerTimes.LEAD_US) {
      // The clock was ahead then.
      learnedAtUs = now.latestUs();
    }
    long readUs = catalog.readInstants().latestUs(query, now.latestUs());
    return new TimeInterval(
        Math.max(readUs, timetable.beatAtOrBefore(now.earliestUs())),
        Math.max(Math.max(readUs, learnedAtUs), timetable.beatAtOrBefore(now.latestUs())));
  }

  void record(RecordRead read, Consumer<Boolean> done) {
    Catalog catalog = replica.catalog();
    if (catalog.version() >= read.minVersion()) {
      recordUnlessCovered(read, done);
    } else if (catalog.settings().timetable().isBeat(read.instantUs())) {
      done.accept(true);
    } else {
      // It may go unrecorded only if the upgrade ends after its instant.
      replica.whenCurrent(
          current -> {
            if (current && replica.catalog().version() >= read.minVersion()) {
              recordUnlessCovered(read, done);
            } else {
              done.accept(current);
            }
          });
    }
  }

  private void recordUnlessCovered(RecordRead read, Consumer<Boolean> done) {
    if (read.instantUs() <= lastInstantOf(read.query()).earliestUs()) {
      done.accept(true);
    } else {
      replica.submit("", read, outcome -> done.accept(outcome.kind() == Outcome.Kind.DONE));
    }
  }
}
