package io.leeway.server.series;

import io.leeway.server.series.TrackIndex.Track;
import java.util.ArrayList;
import java.util.List;

/** One token's latest points, numbered as they come, in pages that it may gain and give up. */
final class Ring {
  /** Is told of each point that is dropped. */
  interface DropListener {
    void accept(Track track, Ring ring, long number);
  }

  /** From the oldest point's to the newest's. A page that is being overwritten is at both ends. */
  private final List<Page> inOrder = new ArrayList<>();

  private final DropListener onDropped;
  private int pages;
  private long count;
  private long oldest;

  Ring(DropListener onDropped) {
    this.onDropped = onDropped;
  }

  int pages() {
    return pages;
  }

  boolean holds(long number) {
    return number >= oldest;
  }

  Page page(long number) {
    return inOrder.get((int) (number / Page.POINTS - oldest / Page.POINTS));
  }

  static int slot(long number) {
    return (int) (number % Page.POINTS);
  }

  /** Returns the instant of its oldest point. It must have a page. */
  long oldestUs() {
    return page(oldest).get(slot(oldest)).timestampUs();
  }

  /** Returns the instant of the last point that {@link #giveUp} would drop. */
  long lastToGoUs() {
    long last = endOfPageToGiveUp() - 1;
    return page(last).get(slot(last)).timestampUs();
  }

  /** Returns whether the next point has to wait for {@link #gain} or {@link #wrap}. */
  boolean needsPage() {
    return slot(count) == 0;
  }

  void gain(Page page) {
    inOrder.add(page);
    pages++;
  }

  /** Goes on in the page of its oldest points. */
  void wrap() {
    inOrder.add(inOrder.get(0));
  }

  /** Returns the number of the next point, for which it makes room. */
  long next() {
    if (count - oldest == (long) pages * Page.POINTS) {
      dropOldest();
    }
    return count++;
  }

  /** Drops the oldest points until a page is empty, and returns that. It must have several. */
  Page giveUp() {
    long end = endOfPageToGiveUp();
    Page emptied = page(end - 1);
    while (oldest < end) {
      dropOldest();
    }
    pages--;
    return emptied;
  }

  private long endOfPageToGiveUp() {
    return (oldest + Page.POINTS - 1) / Page.POINTS * Page.POINTS + Page.POINTS;
  }

  private void dropOldest() {
    onDropped.accept(page(oldest).removeTrack(slot(oldest)), this, oldest);
    if (slot(++oldest) == 0) {
      inOrder.remove(0);
    }
  }
}
