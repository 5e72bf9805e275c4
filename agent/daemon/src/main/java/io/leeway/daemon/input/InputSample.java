package io.leeway.daemon.input;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Scrape;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one reading of an input found. It starts empty, so nothing carries over from the last. */
public final class InputSample {
  private final long atUs;
  private final Map<String, Double> values = new HashMap<>();
  private @Nullable Scrape series;
  private long seriesAtUs;
  private long doubtUs;

  public InputSample(long atUs) {
    this.atUs = atUs;
  }

  /** The monotonic clock when the reading began. */
  public long atUs() {
    return atUs;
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
