package io.leeway.agent.series.window;

import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Transfer;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.number.Range;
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

  /** The same instant on the wall clock, from which the samples' own timestamps are counted. */
  private long wallOriginUs;

  private final Stamps stamps = new Stamps();
  private final Values scratch;

  /** Makes a window with no series. */
  SlidingWindow(long lengthUs, Summary summary) {
    this.summary = summary;
    this.fields = summary.fields();
    this.panes = new Checkpoints(lengthUs, fields, Checkpoints.Start.BEFORE_THE_FIRST_SAMPLE);
    this.scratch = new Values(fields);
  }

  @Override
  public @Nullable Unknown apply(Values values, ScrapeContext scrape, SampleNotes notes) {
    Unknown problem = advanceTo(scrape);
    for (int i = 0; i < values.size(); i++) {
      if (values.isPresent(i)) {
        add(i, values.get(i), scrape, notes);
      }
    }
    finish(values, scrape, notes);
    return problem;
  }

  @Override
  public void rearrange(int[] origins) {
    panes.rearrange(origins);
    stamps.rearrange(origins);
    back = back.rearranged(origins, fields);
    open = open.rearranged(origins, fields);
  }

  @Override
  public void transfer(Transfer state) {
    panes.transfer(state);
    stamps.transfer(state);
    back.transfer(state);
    open.transfer(state);
    frontEndUs = state.of(frontEndUs);
    originUs = state.of(originUs);
    wallOriginUs = state.of(wallOriginUs);
  }

  @Override
  public boolean needsEverySample() {
    return true;
  }

  @Override
  public int cellsOfTimes() {
    return panes.cellsOfTimes();
  }

  @Override
  public int cellsPerSeries() {
    return (panes.capacity() + 2) * fields * Values.CELLS;
  }

  /** Moves the window's end. Returns why the panes do not cover it, or null if they do. */
  private @Nullable Unknown advanceTo(ScrapeContext scrape) {
    if (panes.size() == 0) {
      originUs = scrape.atUs();
      wallOriginUs = scrape.wallUs();
    }
    if (panes.offerBeforeGap(open, scrape)) {
      beginPane();
    }
    Unknown problem = panes.advanceTo(scrape);
    if (panes.size() <= 1 || panes.timeUs(1) > frontEndUs) {
      makeTheBackTheFront();
    }
    return problem;
  }

  /** Adds a sample to the open pane. One whose clock has gone back could be anywhere in time. */
  private void add(int series, Range value, ScrapeContext scrape, SampleNotes notes) {
    Stamps.Order order = stamps.advance(series, notes);
    if (order == Stamps.Order.SAME) {
      return;
    } else if (notes.stampUs(series) != SampleNotes.NO_STAMP) {
      Range known = order == Stamps.Order.LATER ? value : Arithmetic.UNKNOWN;
      summary.describe(notes.stampUs(series) - wallOriginUs, 0, known, scratch);
    } else {
      summary.describe(scrape.atUs() - originUs, scrape.doubtUs(), value, scratch);
    }
    for (long left = notes.weightOf(series, scrape); left > 0; left--) {
      merge(open, series * fields, scratch, 0);
    }
  }

  /** Writes each series' result, and ends the open pane if that is long enough. */
  private void finish(Values results, ScrapeContext scrape, SampleNotes notes) {
    long slipUs = panes.size() == 0 ? 0 : scrape.slipUs(panes.ageUs(0));
    for (int i = 0; i < results.size(); i++) {
      scratch.set(0, null);
      if (panes.size() > 1) {
        merge(scratch, 0, panes.cells(), panes.indexOf(1, i));
      }
      merge(scratch, 0, back, i * fields);
      merge(scratch, 0, open, i * fields);
      boolean isStamped = notes.stampUs(i) != SampleNotes.NO_STAMP;
      long nowUs = isStamped ? scrape.wallUs() - wallOriginUs : scrape.atUs() - originUs;
      if (scratch.isPresent(0)) {
        results.set(i, summary.result(scratch, nowUs, slipUs));
      } else {
        // A series that has shown only an older sample throughout the window has not gone.
        results.set(i, isStamped ? Arithmetic.UNKNOWN : null);
      }
    }
    if (panes.offer(open)) {
      beginPane();
    }
  }

  private void beginPane() {
    mergeRow(back, 0, open, 0);
    open.clear();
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
