package io.leeway.agent.series;

import io.leeway.protocol.expression.Unknown;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A function of all the samples in a window, such as {@code max_over_time}. The window is cut into
 * panes: each checkpoint has a {@link Summary} of the samples since the one before, so every sample
 * counts however long the window is. The oldest checkpoint only marks the window's start.
 */
final class PaneWindow implements Stage {
  private final Summary summary;
  private final int fields;
  private final Checkpoints panes;

  /** The samples since the last checkpoint. */
  private double[] open = Values.NONE;

  private long originUs;

  // Scratch space for one series.
  private final double[] merged;
  private final double[] added;

  PaneWindow(long windowUs, Summary summary) {
    this.summary = summary;
    this.fields = summary.fields();
    this.panes = new Checkpoints(windowUs, fields);
    this.merged = new double[fields];
    this.added = new double[fields];
  }

  @Override
  public @Nullable Unknown apply(double[] values, long atUs) {
    if (panes.size() == 0) {
      originUs = atUs;
    }
    Unknown problem = panes.advanceTo(atUs);
    double nowS = (atUs - originUs) / 1e6;
    for (int i = 0; i < values.length; i++) {
      if (Values.isPresent(values[i])) {
        addSample(i * fields, nowS, values[i]);
      }
      values[i] = result(i * fields, nowS);
    }
    if (panes.offer(open)) {
      Arrays.fill(open, 0);
    }
    return problem;
  }

  @Override
  public void rearrange(int[] origins) {
    panes.rearrange(origins);
    open = Values.rearranged(open, origins, fields);
  }

  @Override
  public int cellsPerSeries() {
    return (Checkpoints.MAX_ROWS + 1) * fields;
  }

  private void addSample(int column, double nowS, double value) {
    System.arraycopy(open, column, merged, 0, fields);
    added[Summary.COUNT] = 1;
    summary.describe(nowS, value, added);
    mergeAdded();
    System.arraycopy(merged, 0, open, column, fields);
  }

  private double result(int column, double nowS) {
    merged[Summary.COUNT] = 0;
    for (int row = 1; row < panes.size(); row++) {
      for (int field = 0; field < fields; field++) {
        added[field] = panes.get(row, column + field);
      }
      mergeAdded();
    }
    System.arraycopy(open, column, added, 0, fields);
    mergeAdded();
    return merged[Summary.COUNT] == 0 ? Values.ABSENT : summary.result(merged, nowS);
  }

  private void mergeAdded() {
    if (merged[Summary.COUNT] == 0) {
      System.arraycopy(added, 0, merged, 0, fields);
    } else if (added[Summary.COUNT] > 0) {
      summary.merge(merged, added);
      merged[Summary.COUNT] += added[Summary.COUNT];
    }
  }
}
