package io.leeway.simulation.trial;

import io.leeway.core.answer.Answer;
import io.leeway.core.answer.Reason;
import io.leeway.core.answer.Status;
import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.coordinator.Coordinator;
import io.leeway.core.roster.Member;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Zone;
import io.leeway.protocol.time.Rhythm;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Once faults have stopped, every coordinator comes to be healthy, the roster to be the fleet, and
 * every query to be bounded, beat after beat.
 */
final class Recovery {
  /** For messages still in flight, timeouts, and two changes of the roster one after the other. */
  private static final int BEATS_TO_RECOVER = 10;

  private static final int BEATS_TO_PROVE_IT = 3;

  /** Past the verdict, and the slowest clock's idea of it. */
  private static final long LOOK_AFTER_US = Rhythm.VERDICT_US + 150_000;

  private final Stage stage;
  private final Fleet fleet;
  private final BooleanSupplier writesFinished;

  Recovery(Stage stage, Fleet fleet, BooleanSupplier writesFinished) {
    this.stage = stage;
    this.fleet = fleet;
    this.writesFinished = writesFinished;
  }

  /** Runs the world until it has recovered, allowing it so much longer than usual. */
  void await(long graceUs) {
    int goodBeats = 0;
    while (goodBeats < BEATS_TO_PROVE_IT) {
      long beatUs = stage.rhythm().beatAfter(stage.nowUs());
      stage.timeline().runUntil(beatUs + LOOK_AFTER_US);
      Optional<String> complaint = complaints(beatUs).findFirst();
      goodBeats = complaint.isEmpty() ? goodBeats + 1 : 0;
      long deadlineUs = stage.calmFromUs() + graceUs + BEATS_TO_RECOVER * stage.rhythm().beatUs();
      if (complaint.isPresent() && beatUs > deadlineUs) {
        throw new Violation(
            this, "faults stopped at " + stage.calmFromUs() + ", yet " + complaint.get());
      }
    }
  }

  private Stream<String> complaints(long beatUs) {
    if (!writesFinished.getAsBoolean()) {
      return Stream.of("a write is unacknowledged");
    }
    return Stream.concat(
        fleet.servers().stream().flatMap(this::complaints),
        stage.world().coordinators().stream().flatMap(host -> complaints(host, beatUs)));
  }

  private Stream<String> complaints(Server server) {
    Zone zone = stage.catalog().rosters().zoneOf(server.id());
    Member enrolled = zone == null ? null : zone.members().get(zone.positionOf(server.id()));
    Member wanted =
        server.isStaying() ? new Member(server.id(), server.host().config().labels()) : null;
    return Objects.equals(enrolled, wanted)
        ? Stream.empty()
        : Stream.of("the roster has " + enrolled + " in place of " + wanted);
  }

  private Stream<String> complaints(CoordinatorHost host, long beatUs) {
    Coordinator coordinator = host.coordinator();
    if (!host.isHealthy()) {
      return Stream.of(host + " is not healthy: " + coordinator.problem());
    }
    return stage.catalog().queries().values().stream()
        .filter(query -> !isGood(coordinator.latest(query), query, beatUs))
        .map(query -> host + " answers " + query.query() + " with " + coordinator.latest(query));
  }

  private boolean isGood(Answer answer, StandingQuery query, long beatUs) {
    if (answer.timestampUs() < beatUs || answer.revision() != query.revision()) {
      return false;
    }
    Roster roster = stage.catalog().rosters().latest();
    return answer.status() == Status.BOUNDED
        || (answer.reason() == Reason.NO_MEMBERS
            && TrueValue.members(query.query(), roster).isEmpty());
  }
}
