package io.leeway.agent.instrument;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;

/** A value that stands until the next. Its series exists from the first {@link #set}. */
public final class LabelledGauge implements Instrument {
  private final String metric;
  private final Labels labels;
  private volatile double value;
  private volatile boolean present;

  LabelledGauge(String metric, Labels labels) {
    this.metric = metric;
    this.labels = labels;
  }

  /** NaN says that the value is unknown, and so makes the whole metric unknown. */
  public void set(double newValue) {
    value = newValue;
    present = true;
  }

  /** Says that there is no such series, until it is set again. */
  public void remove() {
    present = false;
  }

  @Override
  public void collect(Scrape.Builder scrape) {
    if (present) {
      scrape.addReading(metric, labels, value);
    }
  }
}
