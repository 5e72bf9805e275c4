package io.leeway.agent.series.window;

import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Transfer;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Unknown;
import org.jspecify.annotations.Nullable;

/**
 * A window or an offset that gives, until it has filled, what Prometheus would for the samples so
 * far. {@code SelectedSeries.lacksSamples} decides whether those results may be used.
 */
public final class PartialWindow implements Stage {
  private final Stage whole;
  private final Summary summary;
  private final Values scratch;
  private final Stamps stamps = new Stamps();

  /** Each series' summary of all its samples. It is null once the whole window has filled. */
  private @Nullable Values soFar = Values.NONE;

  /** The first scrape, from which the summaries count time. */
  private @Nullable ScrapeContext origin;

  public PartialWindow(Stage whole, Summary summary) {
    this.whole = whole;
    this.summary = summary;
    this.scratch = new Values(summary.fields());
  }

  @Override
  public @Nullable Unknown apply(Values values, ScrapeContext scrape, SampleNotes notes) {
    Values summaries = soFar;
    if (summaries == null) {
      return whole.apply(values, scrape, notes);
    }
    ScrapeContext first = origin == null ? scrape : origin;
    origin = first;
    for (int i = 0; i < values.size(); i++) {
      if (values.isPresent(i) && describe(i, values, scrape, notes, first)) {
        long weight = whole instanceof SlidingWindow ? notes.weightOf(i, scrape) : 1;
        for (long left = weight; left > 0; left--) {
          addScratchTo(summaries, i * summary.fields());
        }
      }
    }
    Unknown problem = whole.apply(values, scrape, notes);
    if (problem != Unknown.WINDOW_FILLING) {
      soFar = null;
      return problem;
    }
    long slipUs = scrape.slipUs(scrape.atUs() - first.atUs());
    for (int i = 0; i < values.size(); i++) {
      scratch.copy(0, summaries, i * summary.fields(), summary.fields());
      boolean isStamped = notes.stampUs(i) != SampleNotes.NO_STAMP;
      long nowUs = isStamped ? scrape.wallUs() - first.wallUs() : scrape.atUs() - first.atUs();
      values.set(i, scratch.isPresent(0) ? summary.result(scratch, nowUs, slipUs) : null);
    }
    return null;
  }

  @Override
  public @Nullable StepWindow asRatesOf(int[] indexes) {
    return soFar == null ? whole.asRatesOf(indexes) : null;
  }

  @Override
  public boolean isPartial() {
    return soFar != null;
  }

  @Override
  public boolean readsFallsAsResets() {
    return whole.readsFallsAsResets();
  }

  @Override
  public boolean needsEverySample() {
    return whole.needsEverySample();
  }

  @Override
  public void rearrange(int[] origins) {
    whole.rearrange(origins);
    if (soFar != null) {
      soFar = soFar.rearranged(origins, summary.fields());
      stamps.rearrange(origins);
    }
  }

  /** A window that is saved before it has filled gives no partial results in the next run. */
  @Override
  public void transfer(Transfer state) {
    whole.transfer(state);
    soFar = null;
  }

  @Override
  public int cellsOfTimes() {
    return whole.cellsOfTimes();
  }

  @Override
  public int cellsPerSeries() {
    return whole.cellsPerSeries() + (soFar == null ? 0 : summary.fields() * Values.CELLS);
  }

  /** Summarises one sample in the scratch, and returns false if it has been counted before. */
  private boolean describe(
      int series, Values values, ScrapeContext scrape, SampleNotes notes, ScrapeContext first) {
    Stamps.Order order = stamps.advance(series, notes);
    if (notes.stampUs(series) == SampleNotes.NO_STAMP) {
      summary.describe(scrape.atUs() - first.atUs(), scrape.doubtUs(), values.get(series), scratch);
    } else {
      summary.describe(
          notes.stampUs(series) - first.wallUs(),
          0,
          order == Stamps.Order.LATER ? values.get(series) : Arithmetic.UNKNOWN,
          scratch);
    }
    return order != Stamps.Order.SAME;
  }

  private void addScratchTo(Values summaries, int at) {
    if (summaries.isPresent(at)) {
      summary.merge(summaries, at, scratch, 0);
    } else {
      summaries.copy(at, scratch, 0, summary.fields());
    }
  }
}
