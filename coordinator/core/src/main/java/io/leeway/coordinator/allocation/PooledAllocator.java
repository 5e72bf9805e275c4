package io.leeway.coordinator.allocation;

import io.leeway.link.evidence.SourceSet;
import java.util.List;

/** Shares a sum's width by price among pools at the relays, where opposite moves cancel. */
final class PooledAllocator implements Allocator {
  @Override
  public String id() {
    return "pooled";
  }

  @Override
  public boolean usesPools() {
    return true;
  }

  @Override
  public List<SourceSet> divide(SourceSet members) {
    return List.of(members);
  }

  @Override
  public WidthPolicy newPolicy() {
    return new PricedPolicy();
  }

  @Override
  public void grant(ZonePlanBuilder zone) {
    zone.poolUnits();
  }

  @Override
  public String toString() {
    return id();
  }
}
