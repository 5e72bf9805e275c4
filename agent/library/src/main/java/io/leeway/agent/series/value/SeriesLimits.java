package io.leeway.agent.series.value;

import io.leeway.protocol.expression.ServerExpressionCodec;

/** What one agent will hold. Going over a limit makes only the expressions concerned unknown. */
public final class SeriesLimits {
  /** Beyond this, a page holds only what queries select of a metric, and other inputs nothing. */
  public static final int SERIES_PER_METRIC = 5_000;

  /** Beyond this, the same goes for the input's largest metric. */
  public static final int SERIES_PER_INPUT = 20_000;

  /** A scrape also has room for so many series that no expression needs, to be recorded. */
  public static final int SPARE_SERIES_PER_INPUT = 10_000;

  /** For the recordings of all feeds. Beyond it, the largest metrics lose their oldest samples. */
  public static final long RECORDED_BYTES = 16 << 20;

  /** In the names and values of one series' labels. */
  public static final int LABEL_CHARACTERS = 1_000;

  /** For the names, labels and totals that all of a daemon's inputs hold, in equal shares. */
  public static final long INPUT_BYTES = 24 << 20;

  /**
   * Numbers held for all expressions together, in history and in intermediate results. Beyond it,
   * an expression that has more than an equal share is suspended.
   */
  public static final long CELLS = 4_000_000;

  /** What one series costs in each part of an expression, in its value and its indexes. */
  public static final int CELLS_PER_PART = 8;

  /** A list that overflows a report is remembered if all conditions then have no more series. */
  public static final int SERIES_AT_FAULT = 20_000;

  private SeriesLimits() {}

  /**
   * Whether a metric's name is longer than a whole expression may be, so that no query can miss it.
   */
  public static boolean isBeyondQueries(String metric) {
    return metric.length() > ServerExpressionCodec.MAX_BYTES;
  }
}
