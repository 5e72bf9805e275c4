package io.leeway.coordinator.allocation;

/** The ways in which the width of a sum can be shared out. All give right answers. */
public enum Allocator {
  /** By price among pools at the relays, where opposite moves cancel. The default. */
  POOLED,

  /** By price among the sources' own filters. */
  PRICED,

  /** Equally among the sources' own filters. */
  UNIFORM,

  /** Among the sources' own filters, by Olston, Jiang and Widom's rule (SIGMOD 2003). */
  OLSTON
}
