package io.leeway.simulation.trial;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.LogEntry;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.model.membership.Pins;
import io.leeway.simulation.truth.Disturbances;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Pins every zone to its site, so that it has witnesses, and cuts regions off from the catalog. */
final class RegionCuts {
  private static final long RECORD_EVERY_US = 1_000_000;
  private static final long FIRST_CUT_US = 6_000_000;
  private static final long MEAN_GAP_US = 5_000_000;
  private static final long LONGEST_US = 15_000_000;

  /** Some zones with their servers and relays, and some further hosts. */
  record Region(List<String> zones, Set<Host> hosts) implements Predicate<Host> {
    @Override
    public boolean test(Host host) {
      return hosts.contains(host)
          || (host instanceof RelayHost relay && zones.contains(relay.zone()))
          || (host instanceof SourceHost source
              && zones.contains(source.config().labels().get("site")));
    }
  }

  private final TrialContext context;
  private final SeededRandom random;
  private final Fleet fleet;
  private final Set<String> pinned = new HashSet<>();

  RegionCuts(TrialContext context, SeededRandom random, Fleet fleet) {
    this.context = context;
    this.random = random;
    this.fleet = fleet;
  }

  void start() {
    context.timeline().every(RECORD_EVERY_US, this::recordZones);
    context
        .timeline()
        .after(FIRST_CUT_US, () -> context.nowAndThen(random, MEAN_GAP_US, this::strike));
  }

  /** Returns some of the zones, with some of the coordinators. */
  Region drawRegion() {
    return new Region(
        random.some(fleet.zones(), 0.4),
        new HashSet<>(random.some(context.world().coordinators(), 0.3)));
  }

  /** Cuts a region off from the catalog and from all other hosts, and returns what heals that. */
  Runnable cutOff(Region region) {
    context
        .trace()
        .note(
            "  cuts off",
            region.zones(),
            region.hosts().stream().map(Host::toString).sorted().toList());
    List<Runnable> ends =
        List.of(
            context
                .world()
                .network()
                .impair((from, to) -> region.test(from) != region.test(to), Conditions.CUT),
            context.world().log().impair((host, way) -> region.test(host), Conditions.CUT));
    return () -> ends.forEach(Runnable::run);
  }

  /** Does what a relay's certificate and a coordinator's host would. */
  private void recordZones() {
    List<Command> pins = new ArrayList<>();
    for (String zone : fleet.zones()) {
      if (context.catalog().rosters().zoneNamed(zone) != null && pinned.add(zone)) {
        pins.add(
            new FleetChange.PinZone(zone, new Pins(new TreeMap<>(Map.of("site", List.of(zone))))));
      }
    }
    if (!pins.isEmpty()) {
      context.world().log().commit(LogEntry.encode(context.nowUs(), pins));
    }
    for (CoordinatorHost host : context.world().coordinators()) {
      host.request(CoordinatorApi::recordRelays);
    }
  }

  /** Some cuts part a zone's relays, and some leave neither side the catalog. */
  private void strike() {
    long untilUs = Math.min(context.nowUs() + random.between(0, LONGEST_US), context.calmFromUs());
    context.trace().count(CheckCounts.FAULT, "fault: cut off a region until", untilUs);
    context.truth().fleet().disturbances().add(Disturbances.Kind.HOSTS, context.nowUs(), untilUs);
    Region region = drawRegion();
    if (random.of(0.2)) {
      region.hosts().add(random.pick(context.world().relays()));
    }
    context.timeline().at(untilUs, cutOff(region));
    if (random.of(0.2)) {
      context.trace().note("  and stalls the catalog");
      context
          .timeline()
          .at(untilUs, context.world().log().impair((host, way) -> true, Conditions.CUT));
    }
  }
}
