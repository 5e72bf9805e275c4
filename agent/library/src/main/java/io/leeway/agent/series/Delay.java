package io.leeway.agent.series;

import io.leeway.protocol.expression.Unknown;
import org.jspecify.annotations.Nullable;

/** {@code offset}: each series as it was at the checkpoint nearest to that long ago. */
final class Delay implements Stage {
  private final Checkpoints past;

  private final long offsetUs;
  private final long longestStepUs;

  /** Samples that are further apart than the longest step have an outage between them. */
  Delay(long offsetUs, long longestStepUs) {
    this.offsetUs = offsetUs;
    this.longestStepUs = longestStepUs;
    this.past = new Checkpoints(offsetUs, 1);
  }

  @Override
  public @Nullable Unknown apply(Values values, ScrapeContext scrape, SampleNotes notes) {
    Unknown problem = past.advanceTo(scrape);
    if (problem == null
        && Math.abs(past.ageUs(0) - offsetUs) > past.spacingUs() + longestStepUs / 2) {
      problem = Unknown.INPUT_FAILED;
    }
    past.offer(values);
    values.copy(0, past.cells(), past.indexOf(0, 0), values.size());
    return problem;
  }

  @Override
  public void rearrange(int[] origins) {
    past.rearrange(origins);
  }

  @Override
  public void transfer(Transfer state) {
    past.transfer(state);
  }

  @Override
  public int cellsPerSeries() {
    return past.capacity() * past.cells().cellsPerValue();
  }
}
