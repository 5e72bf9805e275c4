package io.leeway.agent.series.graph;

import io.leeway.agent.series.Scrape.Family;

/** Tells what a server's gauges held at an instant, which may be after their last sample. */
public interface GaugeValues {
  /** Returns one series with all that a gauge held between two monotonic times, or a problem. */
  Family between(String gauge, long fromUs, long untilUs);
}
