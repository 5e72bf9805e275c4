package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * A condition dips for single beats while coordinators stall, restart and write slowly, as in an
 * overload. Its agents keep nothing to replay, so only the catalog can pass a failure on.
 */
public final class TrueWaits implements Runnable {
  private static final int WINDOW_BEATS = 16;
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();

  private final ExporterFleet fleet = new ExporterFleet(3);
  private final SourceHost hot = fleet.addServer("hot", "ams");
  private final SourceHost cool = fleet.addServer("cool", "fra");

  /** The beats at which any coordinator has answered that the condition fails, or that it fires. */
  private final NavigableSet<Long> failures = new TreeSet<>();

  private final NavigableSet<Long> firings = new TreeSet<>();

  private final SplittableRandom random;

  /** Planted bugs are tried with this seed. */
  public TrueWaits() {
    this(0);
  }

  TrueWaits(long seed) {
    this.random = new SplittableRandom(seed);
  }

  @Override
  public void run() {
    List.of(hot, cool).forEach(server -> server.source().shareMemoryAmong(Integer.MAX_VALUE));
    fleet.show(cool, "temp", "part", Map.of("cpu", 10.0));
    fleet.put("q", "max(temp) > 80 for 27s tolerate 1 missing");
    for (int round = 0; round < 30; round++) {
      show(95, 3 + random.nextInt(14));
      List<Runnable> ends = new ArrayList<>();
      int witness = random.nextInt(3);
      for (CoordinatorHost host : fleet.world.coordinators()) {
        if (host == fleet.world.coordinators().get(witness)) {
          Conditions slow = Conditions.delayed(random.nextLong(300_000), 0);
          ends.add(fleet.world.log().impair((from, way) -> from == host, slow));
        } else if (random.nextInt(4) == 0) {
          host.kill();
          ends.add(host::start);
        } else if (random.nextInt(4) > 0) {
          ends.add(host.pause());
        }
      }
      show(95, random.nextInt(4));
      if (random.nextInt(3) == 0) {
        fleet.stopShowing(hot);
        observe(3);
      } else if (random.nextBoolean()) {
        show(10, 1);
      }
      show(95, random.nextInt(2));
      ends.forEach(Runnable::run);
    }
    show(95, 3 * WINDOW_BEATS);

    assertThat(failures).isNotEmpty();
    for (long atUs : firings) {
      if (!failuresInTheWindowOf(atUs).isEmpty()) {
        throw new Violation(this, "it fires at " + atUs + " across " + failuresInTheWindowOf(atUs));
      }
    }
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.FIRING);
  }

  private NavigableSet<Long> failuresInTheWindowOf(long atUs) {
    return failures.subSet(atUs - WINDOW_BEATS * BEAT_US, false, atUs, false);
  }

  private void show(double temp, int beats) {
    fleet.show(hot, "temp", "part", Map.of("cpu", temp));
    observe(beats);
  }

  private void observe(int beats) {
    for (int beat = 0; beat < beats; beat++) {
      fleet.runBeats(1);
      for (CoordinatorHost host : fleet.world.coordinators()) {
        if (host.isRunning() && host.coordinatorApi().catalog().queries().containsKey("q")) {
          note(fleet.latestAt(host, "q"));
        }
      }
    }
  }

  /** A silent zone's evidence may yet come, and replace the answer. */
  private static boolean isCool(Answer answer) {
    return answer.reason() != Reason.ZONE_SILENT
        && requireNonNullElse(answer.reported(), answer.range()).hi() < 80;
  }

  private void note(Answer answer) {
    if (answer.result().alert() == AlertState.FIRING) {
      firings.add(answer.timestampUs());
    } else if (answer.result().actOn() != null && isCool(answer)) {
      failures.add(answer.timestampUs());
    }
  }
}
