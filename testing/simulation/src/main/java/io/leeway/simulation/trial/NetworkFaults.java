package io.leeway.simulation.trial;

import static io.leeway.simulation.truth.Disturbances.Kind.CATALOG;

import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Network;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SimulatedLog;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.function.BiPredicate;

/** Faults of the network and of the catalog. */
final class NetworkFaults {
  private static final long CONGESTION_BUILDS_US = 2_000_000;
  private static final long CONGESTION_STEP_US = 250_000;

  private final TrialContext context;
  private final SeededRandom random;
  private final FaultTargets victims;
  private final Network network;
  private final SimulatedLog log;

  NetworkFaults(TrialContext context, SeededRandom random, FaultTargets victims) {
    this.context = context;
    this.random = random;
    this.victims = victims;
    this.network = context.world().network();
    this.log = context.world().log();
  }

  List<Fault> all() {
    return List.of(
        new Fault("cut sources off", us -> cut(victims.sources(), Host.class)),
        new Fault("cut relays from sources", us -> cut(victims.relays(), SourceHost.class)),
        new Fault(
            "cut relays from coordinators", us -> cut(victims.relays(), CoordinatorHost.class)),
        new Fault(
            "cut coordinators from relays", us -> cut(victims.coordinators(), RelayHost.class)),
        new Fault(
            "cut coordinators from peers",
            us -> cut(victims.coordinators(), CoordinatorHost.class)),
        new Fault("cut one coordinator from another", us -> cutPair()),
        new Fault(
            "cut coordinators from the catalog",
            CATALOG,
            us -> cutFromCatalog(victims.coordinators())),
        new Fault("isolate coordinators", us -> isolate(victims.coordinators())),
        new Fault("reset links", us -> resetLinks()),
        new Fault("degrade the network of sources", us -> degrade(victims.sources())),
        new Fault("degrade the network of relays", us -> degrade(victims.relays())),
        new Fault("degrade the network of coordinators", us -> degrade(victims.coordinators())),
        new Fault("degrade all the network", us -> network.impair((from, to) -> true, poor())),
        new Fault(
            "congest the way to relays",
            us -> congest(victims.relays(), CoordinatorHost.class, us)),
        new Fault(
            "congest the way to coordinators",
            us -> congest(victims.coordinators(), Host.class, us)),
        new Fault(
            "stall the catalog", CATALOG, us -> log.impair((host, way) -> true, Conditions.CUT)),
        new Fault("degrade the catalog", CATALOG, us -> degradeCatalog(victims.coordinators())),
        new Fault("compact the catalog", CATALOG, us -> compactOften(us)));
  }

  /** Both ways, or either one. */
  private Runnable cut(List<Host> struck, Class<? extends Host> from) {
    return cut(
        (one, other) -> struck.contains(one) && !struck.contains(other) && from.isInstance(other));
  }

  private Runnable cutPair() {
    Host first = random.pick(context.world().coordinators());
    Host second = random.pick(context.world().coordinators());
    context.trace().note("  strikes", first, "and", second);
    return cut((one, other) -> one == first && other == second);
  }

  private Runnable cut(BiPredicate<Host, Host> outwards) {
    BiPredicate<Host, Host> inwards = (from, to) -> outwards.test(to, from);
    return switch (random.count(0, 3)) {
      case 0 -> cut("outwards", outwards);
      case 1 -> cut("inwards", inwards);
      default -> cut("both ways", outwards.or(inwards));
    };
  }

  private Runnable cut(String way, BiPredicate<Host, Host> routes) {
    context.trace().note("  cuts", way);
    return network.impair(routes, Conditions.CUT);
  }

  private Runnable cutFromCatalog(List<Host> struck) {
    List<Way> ways = random.some(List.of(Way.values()), 0.6);
    context.trace().note("  cuts", ways);
    return log.impair((host, way) -> struck.contains(host) && ways.contains(way), Conditions.CUT);
  }

  private Runnable isolate(List<Host> struck) {
    List<Runnable> ends = List.of(cut(struck, Host.class), cutFromCatalog(struck));
    return () -> ends.forEach(Runnable::run);
  }

  private Runnable resetLinks() {
    (random.of(0.5) ? victims.relays() : victims.coordinators()).forEach(network::resetLinks);
    return () -> {};
  }

  /** Often one way only, since round trips say least about the time when they are lopsided. */
  private Runnable degrade(List<Host> struck) {
    boolean outwards = random.of(0.7);
    boolean inwards = !outwards || random.of(0.5);
    return network.impair(
        (from, to) -> (outwards && struck.contains(from)) || (inwards && struck.contains(to)),
        poor());
  }

  /**
   * A queue builds up too slowly for any timeout to notice, so links stay open with a long delay.
   */
  private Runnable congest(List<Host> struck, Class<? extends Host> senders, long lengthUs) {
    long endsAtUs = context.nowUs() + lengthUs;
    Conditions more = Conditions.delayed(random.between(50_000, 400_000), 0);
    for (long afterUs = 0;
        afterUs < Math.min(lengthUs, CONGESTION_BUILDS_US);
        afterUs += CONGESTION_STEP_US) {
      context
          .timeline()
          .after(
              afterUs,
              () -> {
                Runnable lift =
                    network.impair(
                        (from, to) -> senders.isInstance(from) && struck.contains(to), more);
                context.timeline().at(endsAtUs, lift);
              });
    }
    return () -> {};
  }

  /** It lags, and loses, repeats and reorders appends. */
  private Runnable degradeCatalog(List<Host> struck) {
    List<Way> ways = random.some(List.of(Way.values()), 0.6);
    return log.impair((host, way) -> struck.contains(host) && ways.contains(way), poor());
  }

  private Runnable compactOften(long lengthUs) {
    for (long afterUs = 0; afterUs < lengthUs; afterUs += random.spreadUs(20_000, 2_000_000)) {
      context.timeline().after(afterUs, () -> log.compact(context.catalog().toSnapshot()));
    }
    return () -> {};
  }

  private Conditions poor() {
    Conditions conditions =
        new Conditions(
            random.of(0.5) ? random.spread(0.01, 0.5) : 0,
            random.of(0.5) ? random.uniform(0, 0.5) : 0,
            random.of(0.5) ? random.spreadUs(1_000, 1_500_000) : 0,
            random.of(0.6) ? random.spreadUs(1_000, 3_000_000) : 0);
    context.trace().note("  with", conditions);
    return conditions;
  }
}
