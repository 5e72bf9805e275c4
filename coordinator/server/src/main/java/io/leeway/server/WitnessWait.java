package io.leeway.server;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.zookeeper.Clearance;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a coordinator its {@link Clearance}: from one relay or peer that has kept a position, from a
 * relay of every zone if none has, or from the operator. It belongs to the thread of {@link
 * Witnesses}.
 */
final class WitnessWait {
  static final String WAIVER_FILE = "skip-witnesses";

  private static final Logger LOG = LoggerFactory.getLogger(WitnessWait.class);
  private static final long FIRST_WARNING_US = 5_000_000;
  private static final long WARNING_GAP_US = 60_000_000;

  private final Clearance clearance;
  private final Supplier<Catalog> catalog;
  private final Executor coordinatorThread;
  private final Set<String> heard = new HashSet<>();
  private long warnAtUs = Clock.SYSTEM.monotonicUs() + FIRST_WARNING_US;

  WitnessWait(Clearance clearance, Supplier<Catalog> catalog, Executor coordinatorThread) {
    this.clearance = clearance;
    this.catalog = catalog;
    this.coordinatorThread = coordinatorThread;
  }

  boolean isOver() {
    return clearance.isGiven();
  }

  /** Takes a relay or a peer that has kept a position, which the catalog has not lost. */
  void onWitness() {
    clearance.give();
  }

  void onRelayWithoutPosition(String zone) {
    heard.add(zone);
  }

  void poll() throws InterruptedException {
    try {
      clearance.review(heard, this::zonesWithRelays);
    } catch (IOException e) {
      LOG.debug("The catalog cannot be cleared yet", e);
    }
    String problem = clearance.problem();
    if (problem != null && Clock.SYSTEM.monotonicUs() >= warnAtUs) {
      warnAtUs = Clock.SYSTEM.monotonicUs() + WARNING_GAP_US;
      LOG.warn("This coordinator does not serve yet: {}", problem);
    }
  }

  /** A zone without servers may have been closed. */
  private List<String> zonesWithRelays() {
    return CompletableFuture.supplyAsync(
            () ->
                catalog.get().rosters().latest().zones().stream()
                    .filter(zone -> zone.size() > 0)
                    .map(Zone::name)
                    .filter(name -> !catalog.get().knownRelays().of(name).isEmpty())
                    .toList(),
            coordinatorThread)
        .join();
  }
}
