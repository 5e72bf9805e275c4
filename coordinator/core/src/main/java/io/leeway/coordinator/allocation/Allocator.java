package io.leeway.coordinator.allocation;

import io.leeway.link.evidence.SourceSet;
import java.util.List;

/**
 * A way to share out the width of sums. Answers are right whichever is used; only traffic differs.
 * A release has only {@link #POOLED}. The rivals that it is measured against are in the simulation.
 */
public interface Allocator {
  Allocator POOLED = new PooledAllocator();

  /** In lower case, as {@code --allocator} takes it. */
  String id();

  /** Whether the units are pools at the relays, and not the sources' own filters. */
  boolean usesPools();

  /** Divides a sum's members in one zone into the units that are each given some width. */
  List<SourceSet> divide(SourceSet members);

  WidthPolicy newPolicy();

  /** Puts into effect the widths that the policy has given to the zone's units. */
  void grant(ZonePlanBuilder zone);
}
