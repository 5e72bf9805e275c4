package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Alert;
import io.leeway.protocol.time.CatalogTimes;

/**
 * Takes a group's row and what an answer shows of the group to the next row.
 *
 * <pre>
 * the row          the group                                       the next row
 * gone, waiting    holds, and its "for" is running                 waiting
 * waiting          starts its wait again                           gone
 * gone, waiting    fires                                           open, excusing the silent
 * open, closing    fires                                           open, excusing none that reported
 * open, closing    is heard from an excused server                 the same, without that excuse
 * open             has failed since its wait began                 open, with no wait
 * open, no wait    holds                                           open, with a new wait
 * open             is clear, and fails at this very instant        closing
 * closing          is clear at an instant after that was written   gone
 * </pre>
 *
 * <p>A firing is told only under an open row that was read after its instant. So it is older than
 * the write of any {@code closing} that follows, and the evidence that ends the page is newer.
 * {@code PageModelTest} searches every interleaving of two coordinators that use these functions.
 */
final class PageRules {
  /** A crash of every coordinator loses about one such part of a wait. */
  private static final int RECORDS_PER_WAIT = 16;

  private PageRules() {}

  /**
   * Returns the row itself if it is to stay as it is.
   *
   * @param knownUs a time by which this version of the row had been committed
   */
  static Page next(Page row, Sighting seen, long knownUs, long forUs) {
    long instantUs = seen.instantUs();
    boolean isNews = !isAfter(row.atUs(), instantUs);
    if (!row.isActive()) {
      if (seen.fires()) {
        return isNews ? row.opened(instantUs, seen.silent(), seen.members()) : row;
      }
      return isNews ? afterWaiting(row, seen.finding(), instantUs, forUs) : row;
    } else if (seen.fires()) {
      Excused fewer = seen.silentAmong().apply(row.excused());
      boolean reopens = (!row.hasFinishedItsWait() || row.isPresumed()) && isNews;
      boolean isRecounted =
          isNews && (row.members() == 0 ? seen.members() > 0 : seen.members() < row.members());
      return reopens || isRecounted || !fewer.equals(row.excused())
          ? row.opened(isNews ? instantUs : row.atUs(), fewer, seen.members())
          : row;
    } else if (!isNews || row.atUs() == instantUs) {
      return withoutTheHeard(row, seen);
    } else if (!mayEnd(row, seen, forUs)) {
      // A page goes on through an edit or a dip, if the condition then holds.
      boolean waitsAgain =
          row.excused().equals(Excused.EVERYBODY)
              || (row.phase() == Page.Phase.OPEN
                  && row.unfailedAfterUs() == Long.MAX_VALUE
                  && seen.finding().waited().heldUs() > 0);
      return waitsAgain && holds(seen) ? keptOpen(row, seen) : withoutTheHeard(row, seen);
    } else if (row.phase() == Page.Phase.OPEN) {
      return withoutTheHeard(row, seen).moved(Page.Phase.CLOSING, instantUs);
    }
    return knownUs < instantUs ? row.moved(Page.Phase.GONE, instantUs) : row;
  }

  /** Returns the same, but keeps a page until its condition has failed for "keep_firing_for". */
  static Page next(Page row, Sighting seen, long knownUs, Alert alert) {
    Page next = next(row, seen, knownUs, alert.forUs());
    if (alert.countsSilence() && isWaitUndecided(row, seen.finding())) {
      // The row may be the only record that a silent server had this target.
      return row;
    }
    long sinceWrittenUs = seen.instantUs() - row.atUs();
    if (alert.keepUs() == 0
        || !row.isActive()
        || seen.fires()
        || sinceWrittenUs == 0
        || isAfter(row.atUs(), seen.instantUs())) {
      return next;
    } else if (holds(seen)) {
      return row.phase() == Page.Phase.OPEN ? next : keptOpen(row, seen);
    } else if (sinceWrittenUs < 0 && !next.isActive()) {
      // A wrong clock dated the closing, so the page is kept from now.
      return row.moved(Page.Phase.CLOSING, seen.instantUs());
    }
    return !next.isActive() && sinceWrittenUs < alert.keepUs() ? withoutTheHeard(row, seen) : next;
  }

  /**
   * An alert with a "for" is clear for a window after a failure, which says nothing of the present.
   */
  private static boolean mayEnd(Page row, Sighting seen, long forUs) {
    boolean isCertain =
        seen.finding().holdsOverAll() == Truth.FALSE
            || (seen.decision().basis() == Basis.ALL
                && (forUs == 0 || holdsSinceClosing(row, seen)));
    return seen.decision().state() == AlertState.CLEAR && (isCertain || hasRecovered(row, seen));
  }

  /** Returns whether a row lets a wait count across a beat at which the condition failed. */
  static boolean overlooksFailure(Page row, long failedUs, long forUs) {
    return row.unfailedAfterUs() < failedUs
        && !(row.hasFinishedItsWait() && failedUs < row.atUs() - forUs);
  }

  /** Returns whether a clear group that has no row of its own lets the overflow end. */
  static boolean isAccountedFor(Page overflow, Sighting seen, long forUs) {
    return holds(seen) || mayEnd(overflow, seen, forUs);
  }

  private static boolean isWaitUndecided(Page row, Finding found) {
    return row.phase() == Page.Phase.WAITING
        && !found.equals(Finding.NONE)
        && found.holds() == Truth.UNKNOWN
        && found.restartedUs() <= row.sinceUs();
  }

  private static boolean holds(Sighting seen) {
    return seen.finding().holds() == Truth.TRUE;
  }

  private static boolean holdsSinceClosing(Page row, Sighting seen) {
    return holds(seen)
        && row.phase() == Page.Phase.CLOSING
        && !isAfter(row.atUs(), seen.instantUs());
  }

  private static Page keptOpen(Page row, Sighting seen) {
    return row.excusing(seen.silentAmong().apply(row.excused()))
        .keptOpen(seen.instantUs(), seen.finding().waited());
  }

  /** After an edit, a page waits for nobody until the new condition has held. */
  private static Page withoutTheHeard(Page row, Sighting seen) {
    return row.excused().equals(Excused.EVERYBODY) || isAfter(row.sinceUs(), seen.instantUs())
        ? row
        : row.excusing(seen.unheardAmong(row.excused()));
  }

  /** Returns what clients may be told of a tolerant alert while the catalog has this row. */
  static AlertState stateUnder(Page row, Sighting seen) {
    AlertDecision decision = seen.decision();
    boolean stands =
        switch (decision.state()) {
          case FIRING ->
              row.phase() == Page.Phase.OPEN
                  && seen.silentAmong().apply(row.excused()).equals(row.excused());
          case CLEAR ->
              !wasActiveAt(row, seen.instantUs())
                  || decision.basis() == Basis.ALL
                  || hasRecovered(row, seen);
          case UNKNOWN -> false;
        };
    return stands ? decision.state() : AlertState.UNKNOWN;
  }

  /** A late answer is of an instant at which a page that has ended since was still open. */
  static boolean wasActiveAt(Page row, long instantUs) {
    return row.isActive()
        || (row.phase() == Page.Phase.GONE
            && row.sinceUs() <= instantUs
            && isAfter(row.atUs(), instantUs));
  }

  /**
   * An alert with a "for" is clear for a window after a failure, but that failure may have
   * overlooked a server at fault, unless the row was closed on it.
   */
  private static boolean hasRecovered(Page row, Sighting seen) {
    Truth holds = seen.finding().holds();
    return (holds == Truth.FALSE || holdsSinceClosing(row, seen))
        && seen.isAnswered().test(row.excused());
  }

  private static Page afterWaiting(Page row, Finding found, long instantUs, long forUs) {
    Page.Waited waited = found.waited();
    boolean isWaiting = row.phase() == Page.Phase.WAITING;
    boolean goesOn = isWaiting && found.restartedUs() <= row.sinceUs() && row.atUs() <= instantUs;
    if (found.holds() == Truth.TRUE && waited.heldUs() > 0) {
      if (!goesOn || waited.beatUs() != row.waited().beatUs()) {
        return row.waiting(instantUs, instantUs, waited);
      }
      long stepUs = Math.min(forUs / RECORDS_PER_WAIT, CatalogTimes.WAIT_RECORD_US);
      // A row that nobody has added to for a window is of a wait that has run out of pauses.
      boolean isDue =
          waited.heldUs() > row.waited().heldUs() + stepUs || instantUs - row.atUs() > forUs;
      return isDue ? row.waiting(row.sinceUs(), instantUs, waited).naming(row.servers()) : row;
    }
    boolean hasLapsed = waited.heldUs() == 0 && instantUs - row.atUs() > 2 * forUs;
    return isWaiting && (!goesOn || hasLapsed) ? row.moved(Page.Phase.GONE, instantUs) : row;
  }

  /** A time that a wrong clock has recorded must not stop a page from starting or ending. */
  private static boolean isAfter(long recordedUs, long instantUs) {
    return instantUs < recordedUs && recordedUs <= instantUs + CatalogTimes.WRONG_PAGE_US;
  }
}
