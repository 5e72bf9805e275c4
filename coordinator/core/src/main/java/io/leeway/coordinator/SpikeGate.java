package io.leeway.coordinator;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.coordinator.allocation.ZonePlan;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.Spike;
import io.leeway.coordinator.notice.CatalogConfirmations;
import io.leeway.coordinator.notice.SpikeNotifier;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.Moves;
import io.leeway.model.reduction.Extreme;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.WallClock;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes spikes to the {@link SpikeNotifier} once the roster of their instant is certain, and only
 * while this coordinator may answer. A notice says that its source was a member, which a replica
 * that lags may have wrong.
 */
final class SpikeGate {
  private final SpikeNotifier notifier;
  private final CatalogConfirmations confirmations;
  private final CatalogReplica replica;
  private final Health health;
  private final WallClock clock;
  private final FailureListener failures;

  SpikeGate(
      SpikeNotifier notifier,
      CatalogConfirmations confirmations,
      CatalogReplica replica,
      Health health,
      WallClock clock,
      FailureListener failures) {
    this.notifier = notifier;
    this.confirmations = confirmations;
    this.replica = replica;
    this.health = health;
    this.clock = clock;
    this.failures = failures;
  }

  /** Takes spikes from the relay of one of this coordinator's zones. */
  void onSpikes(ZonePlan zone, List<Moves.OfSource> spikes, Consumer<List<Spike>> noticed) {
    if (spikes.isEmpty()) {
      return;
    }
    long arrivalUs = clock.read().time().latestUs();
    onSpikes(spikes.stream().map(move -> spikeOf(move, zone, arrivalUs)).toList(), noticed);
  }

  /** Calls back with those that became notices, unless the catalog does not answer. */
  void onSpikes(List<Spike> spikes, Consumer<List<Spike>> noticed) {
    spikes.stream()
        .mapToLong(spike -> spike.when().latestUs())
        .max()
        .ifPresent(
            instantUs ->
                confirmations.onceRosterIsKnown(instantUs, () -> noticed.accept(notice(spikes))));
  }

  /** The span ends at the spike's arrival, since the relay's clocks may have stood still. */
  private static Spike spikeOf(Moves.OfSource move, ZonePlan zone, long arrivalUs) {
    List<Long> terms =
        zone.subjectsOf(move.metric(), move.position()).stream()
            .flatMap(subject -> subject.terms().stream())
            .filter(term -> term.reduction() instanceof Extreme)
            .map(LiveTerm::key)
            .toList();
    String source = zone.session().zone().member(move.position()).id();
    TimeInterval told = requireNonNull(move.spikeAt());
    TimeInterval when = new TimeInterval(told.earliestUs(), Math.max(told.latestUs(), arrivalUs));
    return new Spike(source, move.value(), when, terms);
  }

  private List<Spike> notice(List<Spike> spikes) {
    TimeFix now = clock.read();
    // A relay may still have its time from a coordinator whose clock was ahead.
    List<Spike> past =
        spikes.stream()
            .filter(spike -> spike.when().earliestUs() <= now.time().latestUs())
            .toList();
    try {
      return health.mayAnswer()
          ? notifier.onSpikes(past, replica.catalog().rosters(), now.monotonicUs())
          : List.of();
    } catch (RuntimeException e) {
      failures.onFailure("making notices", e);
      return List.of();
    }
  }
}
