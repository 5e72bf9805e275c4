package io.leeway.coordinator;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.notice.CatalogConfirmations;
import io.leeway.coordinator.notice.NoticedSpike;
import io.leeway.coordinator.notice.SpikeNotifier;
import io.leeway.link.Spike;
import io.leeway.protocol.time.Clock;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes spikes to the {@link SpikeNotifier} once the roster of their instant is certain, and only
 * while this coordinator is healthy. A notice says that its source was a member, which a replica
 * that lags may have wrong.
 */
final class SpikeGate {
  private final SpikeNotifier notifier;
  private final CatalogConfirmations confirmations;
  private final CatalogReplica replica;
  private final Health health;
  private final Clock clock;
  private final FailureListener failures;

  SpikeGate(
      SpikeNotifier notifier,
      CatalogConfirmations confirmations,
      CatalogReplica replica,
      Health health,
      Clock clock,
      FailureListener failures) {
    this.notifier = notifier;
    this.confirmations = confirmations;
    this.replica = replica;
    this.health = health;
    this.clock = clock;
    this.failures = failures;
  }

  /** Calls back with those that became notices, unless the catalog does not answer. */
  void onSpikes(List<Spike> spikes, Consumer<List<NoticedSpike>> noticed) {
    spikes.stream()
        .mapToLong(spike -> spike.when().latestUs())
        .max()
        .ifPresent(
            instantUs ->
                confirmations.onceRosterIsKnown(instantUs, () -> noticed.accept(notice(spikes))));
  }

  private List<NoticedSpike> notice(List<Spike> spikes) {
    try {
      return health.isHealthy()
          ? notifier.onSpikes(spikes, replica.catalog().rosters(), clock.monotonicUs())
          : List.of();
    } catch (RuntimeException e) {
      failures.onFailure("making notices", e);
      return List.of();
    }
  }
}
