package io.leeway.agent.series;

import io.leeway.protocol.expression.Unknown;
import org.jspecify.annotations.Nullable;

/**
 * A function of all the samples in a window, such as {@code max_over_time}. The window is cut into
 * panes. Each checkpoint but the oldest, which only marks the window's start, ends a pane and has a
 * {@link Summary} of it. So every sample counts, however long the window is.
 *
 * <p>Nothing is ever subtracted, so a wild sample leaves no trace once it has left the window. The
 * panes are merged by the two-stacks algorithm (Tangwongsan, Hirzel and Schneider, 2017). Each pane
 * of the older part, the front, is merged with the rest of the front. The newer part, the back, has
 * one running summary. When the front has all left, the back becomes the front. A sample therefore
 * costs a few merges on average.
 */
final class SlidingWindow implements Stage {
  private final Summary summary;
  private final int fields;
  private final Checkpoints panes;

  /** The time of the front's newest checkpoint. */
  private long frontEndUs;

  private Values back = Values.NONE;

  /** The samples since the newest checkpoint. */
  private Values open = Values.NONE;

  /** Summaries count time from here, so that it is small enough to be precise. */
  private long originUs;

  private final Values scratch;

  /** Makes a window with no series. */
  SlidingWindow(long lengthUs, Summary summary) {
    this.summary = summary;
    this.fields = summary.fields();
    this.panes = new Checkpoints(lengthUs, fields);
    this.scratch = new Values(fields);
  }

  @Override
  public @Nullable Unknown apply(Values values, ScrapeContext scrape) {
    long atUs = scrape.atUs();
    Unknown problem = advanceTo(scrape);
    for (int i = 0; i < values.size(); i++) {
      if (values.isPresent(i)) {
        summary.describe(atUs - originUs, scrape.doubtUs(), values.get(i), scratch);
        merge(open, i * fields, scratch, 0);
      }
    }
    finish(values, atUs);
    return problem;
  }

  @Override
  public void rearrange(int[] origins) {
    panes.rearrange(origins);
    back = back.rearranged(origins, fields);
    open = open.rearranged(origins, fields);
  }

  @Override
  public int cellsPerSeries() {
    return (panes.capacity() + 2) * fields * Values.CELLS;
  }

  /** Moves the window's end. Returns why the panes do not cover it, or null if they do. */
  private @Nullable Unknown advanceTo(ScrapeContext scrape) {
    if (panes.size() == 0) {
      originUs = scrape.atUs();
    }
    Unknown problem = panes.advanceTo(scrape);
    if (panes.size() <= 1 || panes.timeUs(1) > frontEndUs) {
      makeTheBackTheFront();
    }
    return problem;
  }

  /** Writes each series' result, and ends the open pane if that is long enough. */
  private void finish(Values results, long atUs) {
    for (int i = 0; i < results.size(); i++) {
      scratch.set(0, null);
      if (panes.size() > 1) {
        merge(scratch, 0, panes.cells(), panes.indexOf(1, i));
      }
      merge(scratch, 0, back, i * fields);
      merge(scratch, 0, open, i * fields);
      results.set(i, scratch.isPresent(0) ? summary.result(scratch, atUs - originUs) : null);
    }
    if (panes.offer(open)) {
      mergeRow(back, 0, open, 0);
      open.clear();
    }
  }

  private void makeTheBackTheFront() {
    for (int row = panes.size() - 2; row >= 1; row--) {
      mergeRow(panes.cells(), panes.indexOf(row, 0), panes.cells(), panes.indexOf(row + 1, 0));
    }
    frontEndUs = panes.size() == 0 ? Long.MIN_VALUE : panes.timeUs(panes.size() - 1);
    back.clear();
  }

  private void mergeRow(Values earlier, int at, Values later, int from) {
    for (int offset = 0; offset < open.size(); offset += fields) {
      merge(earlier, at + offset, later, from + offset);
    }
  }

  /** Merges two summaries, either of which may be of no samples. */
  private void merge(Values earlier, int at, Values later, int from) {
    if (!earlier.isPresent(at)) {
      earlier.copy(at, later, from, fields);
    } else if (later.isPresent(from)) {
      summary.merge(earlier, at, later, from);
    }
  }
}
