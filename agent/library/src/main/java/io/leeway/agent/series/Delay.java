package io.leeway.agent.series;

import io.leeway.protocol.expression.Unknown;
import org.jspecify.annotations.Nullable;

/** {@code offset}: each series as it was at the checkpoint nearest to that long ago. */
final class Delay implements Stage {
  private final Checkpoints past;

  Delay(long offsetUs) {
    this.past = new Checkpoints(offsetUs, 1);
  }

  @Override
  public @Nullable Unknown apply(double[] values, long atUs) {
    Unknown problem = past.advanceTo(atUs);
    past.offer(values);
    for (int i = 0; i < values.length; i++) {
      values[i] = past.get(0, i);
    }
    return problem;
  }

  @Override
  public void rearrange(int[] origins) {
    past.rearrange(origins);
    for (int i = 0; i < origins.length; i++) {
      if (origins[i] < 0) {
        past.fill(i, Values.ABSENT);
      }
    }
  }

  @Override
  public int cellsPerSeries() {
    return Checkpoints.MAX_ROWS;
  }
}
