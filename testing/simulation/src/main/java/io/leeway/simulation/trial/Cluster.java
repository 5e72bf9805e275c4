package io.leeway.simulation.trial;

import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.simulation.allocators.PerSourceAllocator;
import io.leeway.simulation.invariant.InvariantChecker;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random number of coordinators, each life of each with a witness to what it says. */
final class Cluster {
  private static final List<Allocator> ALLOCATORS =
      Stream.concat(Stream.of(Allocator.POOLED), PerSourceAllocator.ALL.stream()).toList();

  private static final int MAX_COORDINATORS = 5;

  private final TrialContext stage;
  private final SeededRandom chance;
  private final Allocator allocator;
  private final long clockErrorUs;
  private final Map<Host, AnswerListener> witnesses = new HashMap<>();

  Cluster(TrialContext stage, SeededRandom chance) {
    this.stage = stage;
    this.chance = chance;
    this.allocator = chance.of(0.5) ? Allocator.POOLED : chance.pick(ALLOCATORS);
    this.clockErrorUs = Clocks.declaredErrorUs(chance);
    IntStream.range(0, chance.pick(List.of(1, 2, 3, 3, 3, 4, 4, 5))).forEach(unused -> grow());
    if (chance.of(0.25) && !stage.scale().isFar()) {
      stage.trace().note("the relays are 80 ms from the coordinators");
      stage.world().network().lengthenUplinks(80_000);
    }
  }

  /** Who listens to each coordinator in its latest life. */
  Map<Host, AnswerListener> witnesses() {
    return Collections.unmodifiableMap(witnesses);
  }

  /**
   * One trial in four has the widest. Not drawn by chance, so that older seeds keep their faults.
   */
  private long spreadUs() {
    return stage.calmFromUs() % 4 == 0 ? ReportTimes.WIDEST_SPREAD_US : ReportTimes.SPREAD_US;
  }

  void grow() {
    if (stage.world().coordinators().size() < MAX_COORDINATORS) {
      CoordinatorHost host =
          stage.world().addCoordinator(clockErrorUs, spreadUs(), allocator, this::newWitness);
      Clocks.detune(host, chance);
      stage.trace().note("adds", host.config());
      stage.timeline().after(chance.between(0, 500_000), host::start);
    }
  }

  private AnswerListener newWitness(Host host) {
    AnswerListener witness = stage.trace().overhear(host, new InvariantChecker(stage.truth()));
    witnesses.put(host, witness);
    return witness;
  }
}
