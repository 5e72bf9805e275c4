package io.leeway.simulation.allocators;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.allocation.AllocationUnit;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.allocation.PricedPolicy;
import io.leeway.coordinator.allocation.WidthPolicy;
import io.leeway.coordinator.allocation.ZonePlanBuilder;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.roster.Positions;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Shares a sum's width among the sources' own filters, as the literature does, and uses no pools.
 */
public record PerSourceAllocator(String id, Supplier<WidthPolicy> policy) implements Allocator {
  /** By price, equally, and by Olston, Jiang and Widom's rule (SIGMOD 2003). */
  public static final List<Allocator> ALL =
      List.of(
          new PerSourceAllocator("priced", PricedPolicy::new),
          new PerSourceAllocator("uniform", UniformPolicy::new),
          new PerSourceAllocator("olston", OlstonPolicy::new));

  @Override
  public boolean usesPools() {
    return false;
  }

  @Override
  public List<SourceSet> divide(SourceSet members) {
    return IntStream.range(0, members.sources().size())
        .mapToObj(i -> new SourceSet(members.metric(), Positions.only(members.sources().get(i))))
        .toList();
  }

  @Override
  public WidthPolicy newPolicy() {
    return policy.get();
  }

  @Override
  public void grant(ZonePlanBuilder zone) {
    for (AllocationUnit unit : zone.units()) {
      zone.useFilters(unit.group);
      int metric = unit.group.metric();
      requireNonNull(zone.limits(unit.group.sources().get(0), metric))
          .reachAtMost(unit.reach(zone.relaySession().metrics().get(metric).tick()));
    }
  }

  @Override
  public String toString() {
    return id;
  }
}
