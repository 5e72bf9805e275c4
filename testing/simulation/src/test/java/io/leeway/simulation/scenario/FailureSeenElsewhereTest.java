package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A failure that one coordinator has seen starts the wait again for another that missed it, though
 * no agent can replay that beat.
 */
class FailureSeenElsewhereTest {
  /** An instant, and the beats of the 27 s before it. */
  private static final int WINDOW_BEATS = 16;

  /** By then the catalog has confirmed a beat, and its answer has yet to be given. */
  private static final long CONFIRMED_AFTER_US = 10_000;

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final CoordinatorHost witness = fleet.world.coordinators().get(0);
  private final CoordinatorHost other = fleet.world.coordinators().get(1);
  private final SourceHost hot = fleet.addServer("hot", "ams");

  FailureSeenElsewhereTest() {
    show(hot, 10);
    show(fleet.addServer("cool-1", "ams"), 10);
    show(fleet.addServer("cool-2", "ams"), 10);
    fleet.put("q", "max(temp) > 80 for 27s tolerate 1 missing");
    fleet.runBeats(20);
    show(hot, 95);
  }

  @Test
  void aPageThatStayedOpenSaysWhenItsWaitBeganAgain() {
    fleet.runBeats(WINDOW_BEATS + 2);
    assertThat(statesAt(other, 1)).containsOnly(AlertState.FIRING);

    Runnable resume = other.pause();
    fleet.runBeats(3);
    hot.kill();
    fleet.runBeats(2);
    assertThatTheWitnessSeesAFailure();
    hot.start();
    fleet.runBeats(3);
    resume.run();

    assertThat(statesAt(other, WINDOW_BEATS - 4)).doesNotContain(AlertState.FIRING);
    assertThat(fleet.activePages("q")).hasSize(1);
    assertThat(statesAt(other, 6)).endsWith(AlertState.FIRING);
  }

  @Test
  void aFailureUnderAnOpenPageOutlastsItsWitness() {
    fleet.runBeats(WINDOW_BEATS + 2);
    other.kill();
    fleet.runBeats(3);
    fleet.stopShowing(hot);
    fleet.runBeats(3);
    assertThatTheWitnessSeesAFailure();

    replaceTheWitness();

    assertThat(statesAt(other, WINDOW_BEATS - 3)).doesNotContain(AlertState.FIRING);
  }

  @Test
  void aFailureThatTheCatalogHasNotTakenOutlastsItsWitness() {
    fleet.runBeats(WINDOW_BEATS - 8);
    other.kill();
    fleet.runBeats(4);
    fleet.stopShowing(hot);
    long nowUs = fleet.world.timeline().nowUs();
    fleet
        .world
        .timeline()
        .after(
            Timetable.DEFAULT.beatAfter(nowUs) + CONFIRMED_AFTER_US - nowUs,
            () -> fleet.world.log().impair((host, way) -> host == witness, Conditions.CUT));
    assertThat(statesAt(witness, 1)).containsOnly(AlertState.CLEAR);
    assertThatTheWitnessSeesAFailure();

    replaceTheWitness();

    assertThat(statesAt(other, WINDOW_BEATS - 3)).doesNotContain(AlertState.FIRING);
  }

  private void assertThatTheWitnessSeesAFailure() {
    assertThat(requireNonNull(fleet.latestAt(witness, "q").result().reported()).hi())
        .isLessThan(80);
  }

  /** The condition holds again from the next beat. */
  private void replaceTheWitness() {
    witness.kill();
    show(hot, 95);
    fleet.runBeats(1);
    other.start();
    fleet.runBeats(1);
  }

  private List<AlertState> statesAt(CoordinatorHost host, int beats) {
    List<AlertState> states = new ArrayList<>();
    for (int beat = 0; beat < beats; beat++) {
      fleet.runBeats(1);
      states.add(fleet.latestAt(host, "q").result().alert());
    }
    return states;
  }

  private void show(SourceHost server, double temp) {
    fleet.show(server, "temp", "part", Map.of("cpu", temp));
  }
}
