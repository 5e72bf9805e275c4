package io.leeway.agent.instrument;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import java.util.concurrent.atomic.DoubleAdder;

/** A total that only rises, for {@code rate} and {@code increase}. */
public final class Counter implements Instrument {
  private final String metric;
  private final Labels labels;
  private final DoubleAdder total = new DoubleAdder();

  public Counter(String metric, Labels labels) {
    this.metric = metric;
    this.labels = labels;
  }

  public void increment() {
    total.add(1);
  }

  /** An amount that is negative, infinite or NaN is ignored. */
  public void add(double amount) {
    if (amount > 0 && Double.isFinite(amount)) {
      total.add(amount);
    }
  }

  @Override
  public void collect(Scrape.Builder scrape) {
    scrape.add(metric, labels, total.sum());
  }
}
