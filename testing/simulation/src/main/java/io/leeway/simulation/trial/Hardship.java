package io.leeway.simulation.trial;

/** Something that makes a trial harsher. A seed that has none keeps its usual faults. */
public enum Hardship {
  /** Every coordinator stops, and the first to start has a clock that is hours off. */
  WRONG_CLOCKS,
  /** Both clocks of a server stand still, as in a paused virtual machine. */
  FROZEN_CLOCKS,
  /** Both clocks of a relay stand still just before a beat, while frames to it are held up. */
  FROZEN_RELAYS,
  /** Metrics are deleted with their queries, and declared again. */
  DELETED_METRICS,
  /** Declared ranges become narrow, huge, or miss most values. */
  CHANGING_RANGES,
  /** The lease and the budget for estimates change every few seconds. */
  CHANGING_SETTINGS,
  /** Servers come, go and change all the time, while the catalog stalls and hosts fail over. */
  CHURN,
  /** All the servers of a zone are retired at once. */
  EMPTIED_ZONES,
  /** A server that is reinstalled comes back in another zone. */
  MOVED_SERVERS,
  /** Coordinators differ in their clocks, spreads and allocators, and zones in their relays. */
  UNLIKE_HOSTS,
  /** Faults last for up to 90 s. */
  LONG_FAULTS,
  /** Zones have up to 150 servers. */
  LARGE_ZONES,
  /** There are up to 70 zones. */
  MANY_ZONES,
  /** Each server has 32 gauges. */
  MANY_GAUGES,
  /** Clients write and read many times a second, and look at all that the console shows. */
  BUSY_CLIENTS,
  /** Most queries are alerts with a tolerance, and most sums are ratios. */
  ALERTS_AND_RATIOS,
  /** Gauges take only a few values, so that many are equal. */
  TIES,
  /** All gauges rise and fall together. */
  TRENDS,
  /** Labelled series change slowly, so that they stay in their filters. */
  DRIFTING_SERIES,
  /** The first zone is untrusted, and at times the second. */
  UNTRUSTED_ZONES,
  /** There are a hundred more queries, and coordinators have more work than time. */
  OVERLOAD,
  /** Zones have pins and witnesses, and regions are cut off with some of the coordinators. */
  CUT_REGIONS,

  /** Coordinators have several threads, as they do anyway for one seed in four. */
  MANY_THREADS,
  /** Servers have series, and there are rules on dead hosts, partial windows and kept pages. */
  RULES
}
