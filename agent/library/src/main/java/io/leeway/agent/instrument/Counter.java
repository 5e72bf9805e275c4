package io.leeway.agent.instrument;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.expression.Unknown;
import java.util.concurrent.atomic.LongAdder;

/** A total that only rises, for {@code rate} and {@code increase}. */
public final class Counter implements Instrument {
  private final String metric;
  private final Labels labels;
  private final ExactSum total = new ExactSum();

  /** The increments since the last collection, which threads can make without a lock. */
  private final LongAdder increments = new LongAdder();

  private boolean hasLostAnAmount;

  public Counter(String metric, Labels labels) {
    this.metric = metric;
    this.labels = labels;
  }

  public void increment() {
    increments.increment();
  }

  /**
   * An amount that is negative, infinite or NaN cannot be counted, so the metric's windows start
   * again.
   */
  public synchronized void add(double amount) {
    if (amount >= 0 && Double.isFinite(amount)) {
      total.add(amount);
    } else {
      hasLostAnAmount = true;
    }
  }

  @Override
  public synchronized void collect(Scrape.Builder scrape) {
    total.add((double) increments.sumThenReset());
    total.addTo(scrape, metric, labels);
    if (hasLostAnAmount) {
      hasLostAnAmount = false;
      scrape.unknown(metric, Unknown.MALFORMED);
    }
  }
}
