package io.leeway.agent.series.graph;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SavedWindow;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Unknown;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one feed gives to a leaf. While another leaf has the same window over all the metric's
 * series, this one borrows results from that and keeps no history. It goes on alone, from a copy,
 * when that leaf is dropped or is upset by series which this one may not select.
 */
final class FeedPart {
  /** A copy costs as much as the whole window, which may have so many series for each of these. */
  private static final int LARGEST_RATIO = 32;

  private static final int CELLS_OF_A_LOAN = 20;

  private final Feed feed;
  private Selection selection;
  private boolean keepsSpans;

  /** This is its own window, or the one that it borrows from. */
  private SelectedSeries window;

  private boolean isBorrowing;
  private @Nullable SelectedSeries offer;

  // While it borrows, its series are at these places among those of the window.
  private int[] places = {};
  private Labels[] lent = Node.NO_SERIES;
  private Labels[] series = Node.NO_SERIES;
  private Values values = Values.NONE;

  private Labels[] shown = Node.NO_SERIES;

  FeedPart(Selection selection, Feed feed) {
    this.feed = feed;
    this.selection = selection;
    this.window = new SelectedSeries(selection, feed);
  }

  /** Takes the parts of the leaf that it may borrow from, from the next scrape on. */
  void borrowFrom(List<FeedPart> whole) {
    offer = null;
    for (FeedPart part : whole) {
      offer = part.feed == feed ? part.window : offer;
    }
  }

  /**
   * Takes a scrape, and returns whether the leaf may have changed. If the selection overruns its
   * budget, this may be called again.
   */
  boolean take(Scrape samples, ScrapeContext scrape) {
    if (!isBorrowing && offer != null && isWorthTaking(offer, samples, scrape)) {
      findPlacesIn(offer);
      window = offer;
      isBorrowing = true;
    }
    boolean hasChanged = window.take(samples, scrape);
    if (!isBorrowing) {
      return hasChanged;
    }
    SelectedSeries abandoned = window.abandoned();
    if (abandoned != null) {
      goOnFrom(abandoned);
      window.take(samples, scrape);
      return true;
    } else if (window.series() != lent) {
      findPlacesIn(window);
    }
    values.gather(0, window.values(), 0, places, 1);
    if (window != offer) {
      stopBorrowing();
    }
    return true;
  }

  int[] trace(Trace trace) {
    Trace.require(!isBorrowing || (window == offer && window.series() == lent));
    int[] all = trace.of(window);
    int[] own = isBorrowing ? new int[places.length] : all;
    for (int i = 0; isBorrowing && i < own.length; i++) {
      own[i] = all[places[i]];
    }
    return own;
  }

  /** Catches up with a program, and returns whether that has read this feed. */
  boolean settle(Program program) {
    if (window.isBehind()) {
      return false;
    }
    window.settle(program);
    if (isBorrowing) {
      values.gather(0, window.values(), 0, places, 1);
    }
    return true;
  }

  void stopBorrowing() {
    if (isBorrowing) {
      goOnFrom(window);
    }
  }

  /** Goes on from a copy if there is room for one, and otherwise as a new window would. */
  void stopBorrowing(Room room) {
    if (isBorrowing && !room.tryToTake(window.cellsFor(places.length))) {
      goOnWith(new SelectedSeries(selection, feed));
    }
    stopBorrowing();
  }

  /** Takes the selection on a relabelled server. It must have stopped borrowing. */
  void relabel(Selection next) {
    selection = next;
    window.relabel(next);
  }

  void keepSpans() {
    keepsSpans = true;
    window.keepSpans();
  }

  /** A borrower for whose copy there is no room borrows again in the next run. */
  void saveIfLong(List<SavedWindow> windows, Room room) {
    if (window.isLong() && (!isBorrowing || room.tryToTake(window.cellsFor(places.length)))) {
      windows.add((isBorrowing ? copyOf(window) : window).save());
    }
  }

  /** Returns the window that its results come from, which may have other series too. */
  SelectedSeries window() {
    return window;
  }

  Feed feed() {
    return feed;
  }

  @Nullable Unknown problem() {
    return window.problem();
  }

  Labels[] series() {
    return isBorrowing ? series : window.series();
  }

  /** Returns whether its series, and with them its array of values, are new since it last said. */
  boolean hasNewSeries() {
    Labels[] before = shown;
    shown = series();
    return shown != before;
  }

  Values values() {
    return isBorrowing ? values : window.values();
  }

  long cells() {
    return isBorrowing
        ? places.length + (window.isRelevant() ? CELLS_OF_A_LOAN : 0)
        : window.cells();
  }

  private boolean isWorthTaking(SelectedSeries whole, Scrape samples, ScrapeContext scrape) {
    boolean isNewAndSmall = window.isUnbegun() && whole.isSmall();
    if (isNewAndSmall && whole.isUnbegun()) {
      // Its own window would be filled only to be dropped for the other at a later scrape.
      whole.fillFor(keepsSpans);
    }
    if (whole.isBehind()
        || (!isNewAndSmall
            && whole.series().length > LARGEST_RATIO * (window.series().length + 1))) {
      return false;
    }
    boolean hasSpans = !keepsSpans || whole.keepSpans();
    whole.take(samples, scrape);
    return hasSpans && whole.canStandFor(window);
  }

  private void findPlacesIn(SelectedSeries whole) {
    places = selection.indexesAmong(whole.series(), lent, places);
    lent = whole.series();
    Labels[] next = new Labels[places.length];
    Arrays.setAll(next, i -> lent[places[i]]);
    if (!Arrays.equals(next, series)) {
      series = next;
      values = new Values(series.length);
    }
  }

  private void goOnFrom(SelectedSeries whole) {
    goOnWith(copyOf(whole));
  }

  private void goOnWith(SelectedSeries own) {
    window = own;
    if (keepsSpans) {
      window.keepSpans();
    }
    isBorrowing = false;
    lent = Node.NO_SERIES;
  }

  private SelectedSeries copyOf(SelectedSeries whole) {
    SelectedSeries copy = new SelectedSeries(selection, feed);
    copy.copyFrom(whole, places);

    return copy;
  }
}
