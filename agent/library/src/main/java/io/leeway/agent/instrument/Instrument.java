package io.leeway.agent.instrument;

import io.leeway.agent.series.Scrape;

/** Something that has series. Any thread may update it, and one thread collects it. */
public interface Instrument {
  void collect(Scrape.Builder scrape);
}
