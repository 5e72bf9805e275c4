package io.leeway.agent.series.window;

import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.value.Transfer;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Unknown;
import org.jspecify.annotations.Nullable;

/**
 * {@code offset}: each series as it was at the sample nearest to that long ago. Where there is no
 * room for every sample, it gives all that the series was in the stretch of time around that one.
 */
public final class Delay implements Stage {
  /** The fewer series there are, the shorter the stretches can be, within so many values. */
  private static final int VALUES = 1_024;

  private static final int MOST_STRETCHES = 512;

  private final Checkpoints past;
  private final Presence presence = new Presence();
  private final long offsetUs;

  public Delay(long offsetUs) {
    this.offsetUs = offsetUs;
    this.past = new Checkpoints(offsetUs, 1, Checkpoints.Start.NEAREST_STRETCH);
  }

  @Override
  public @Nullable Unknown apply(Values values, ScrapeContext scrape, SampleNotes notes) {
    int present = values.presentIndexes().length;
    int affordable = present == 0 ? 0 : Integer.highestOneBit(VALUES / present);
    past.cutInto(Math.max(Checkpoints.STEPS, Math.min(MOST_STRETCHES, affordable)));
    Unknown problem = past.advanceTo(scrape);
    if (problem == null && past.startsInAGap()) {
      problem = Unknown.INPUT_FAILED;
    }
    past.addToStretch(values);
    presence.take(values, scrape.atUs());
    values.copy(0, past.cells(), past.indexOf(0, 0), values.size());
    presence.keepThosePresentAt(scrape.atUs() - offsetUs, values);
    return problem;
  }

  @Override
  public void rearrange(int[] origins) {
    past.rearrange(origins);
    presence.rearrange(origins);
  }

  @Override
  public void transfer(Transfer state) {
    past.transfer(state);
    presence.transfer(state);
  }

  @Override
  public int cellsOfTimes() {
    return past.cellsOfTimes();
  }

  @Override
  public int cellsPerSeries() {
    return past.capacity() * past.cells().cellsPerValue() + presence.cellsPerSeries();
  }
}
