package io.leeway.daemon.input;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeInterval;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one reading of an input found. It starts empty, so nothing carries over from the last. */
public final class InputSample {
  interface Read {
    void run() throws IOException;
  }

  private final Clock clock;
  private final long atUs;
  private final Map<String, Double> values = new HashMap<>();
  private final Set<String> rates = new HashSet<>();
  private @Nullable Scrape series;
  private long seriesAtUs;
  private long doubtUs;
  private long tookUs;

  /** Begins a reading now. */
  public InputSample(Clock clock) {
    this.clock = clock;
    this.atUs = clock.monotonicUs();
  }

  /** Makes a read, and returns the span of time in which its values were taken. */
  TimeInterval time(Read read) throws IOException {
    long beganAtUs = clock.monotonicUs();
    try {
      read.run();
    } finally {
      tookUs = clock.monotonicUs() - atUs;
    }
    return new TimeInterval(beganAtUs, atUs + tookUs);
  }

  /** Returns how long after its beginning the last timed read ended, or failed. */
  long tookUs() {
    return tookUs;
  }

  /** Makes all that it found unknown. */
  public void clear() {
    values.clear();
    series = null;
  }

  /** Makes unknown the values that were divided by a time. */
  public void clearRates() {
    values.keySet().removeAll(rates);
  }

  /** Puts a value that was divided by a time on the monotonic clock. */
  void putRate(String metric, double value) {
    rates.add(metric);
    put(metric, value);
  }

  /** Tells an operator what to do about a rate that its reads leave in doubt. */
  static String tooSlowFor(String rate) {
    return "its samples are too slow or too old to give "
        + rate
        + " to within 1%: lengthen window, or use rate() in a query";
  }

  /** The monotonic clock when the reading began. */
  public long atUs() {
    return atUs;
  }

  long wallUs() {
    return clock.wallUs();
  }

  /** Returns what the monotonic clock read at a time of the wall clock. */
  long monotonicUsOf(long wallUs) {
    return wallUs - clock.wallUs() + clock.monotonicUs();
  }

  public void put(String metric, double value) {
    values.put(metric, value);
  }

  /**
   * The values were taken at the time, or up to {@code lateByUs} after it. Windows are measured by
   * that.
   */
  void putSeries(Scrape scrape, long sampledAtUs, long lateByUs) {
    doubtUs = lateByUs;
    series = scrape;
    seriesAtUs = sampledAtUs;
  }

  boolean hasSeries() {
    return series != null;
  }

  /** Publishes its series, or the failure to read them. */
  void publishTo(Feed feed) {
    if (series == null) {
      feed.fail();
    } else {
      feed.publishRead(series, seriesAtUs, doubtUs);
    }
  }

  /** NaN if it is unknown. */
  public double get(String metric) {
    return values.getOrDefault(metric, Double.NaN);
  }
}
