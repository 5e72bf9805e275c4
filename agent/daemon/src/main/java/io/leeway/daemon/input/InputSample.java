package io.leeway.daemon.input;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeInterval;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one reading of an input found. It starts empty, so nothing carries over from the last. */
public final class InputSample {
  interface Read {
    void run() throws IOException;
  }

  private final Clock clock;
  private final long atUs;
  private final Map<String, Double> values = new HashMap<>();
  private @Nullable Scrape series;
  private long seriesAtUs;
  private long doubtUs;

  /** Begins a reading now. */
  public InputSample(Clock clock) {
    this.clock = clock;
    this.atUs = clock.monotonicUs();
  }

  /** Makes a read, and returns the span of time in which its values were taken. */
  TimeInterval time(Read read) throws IOException {
    long beganAtUs = clock.monotonicUs();
    read.run();
    return new TimeInterval(beganAtUs, clock.monotonicUs());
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
      feed.publish(series, seriesAtUs, doubtUs);
    }
  }

  /** NaN if it is unknown. */
  public double get(String metric) {
    return values.getOrDefault(metric, Double.NaN);
  }
}
