package io.leeway.agent.instrument;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;

/** A value that stands until the next. Its series exists from the first {@link #set}. */
public final class LabelledGauge implements Instrument {
  private final String metric;
  private final Labels labels;
  private final SeriesTable<Labels, Instrument> table;
  private volatile double value;
  private volatile boolean present;

  LabelledGauge(String metric, Labels labels, SeriesTable<Labels, Instrument> table) {
    this.table = table;
    this.metric = metric;
    this.labels = labels;
  }

  /** NaN says that the value is unknown, and so makes the whole metric unknown. */
  public void set(double newValue) {
    if (present) {
      value = newValue;
      return;
    }
    // It may have given up its place, which another gauge with its labels may have taken since.
    synchronized (table) {
      if (table.find(metric, labels, 1, () -> this) instanceof LabelledGauge holder) {
        holder.value = newValue;
        holder.present = true;
      }
    }
  }

  /**
   * Says that there is no such series, until it is set again. Meanwhile it counts towards no limit.
   */
  public void remove() {
    synchronized (table) {
      if (table.remove(metric, labels) instanceof LabelledGauge holder) {
        holder.present = false;
      }
    }
  }

  @Override
  public void collect(Scrape.Builder scrape) {
    if (present) {
      scrape.addReading(metric, labels, value);
    }
  }
}
