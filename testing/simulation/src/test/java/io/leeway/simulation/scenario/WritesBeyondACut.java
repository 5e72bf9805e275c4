package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SimulatedLog.Way;
import java.util.ArrayList;
import java.util.List;

/**
 * Scripts in which one coordinator changes a query, and the others cannot read that in the catalog.
 * No answer may be bounded by the old revision afterwards.
 */
public final class WritesBeyondACut {
  private static final Command TIGHTEN =
      new Command.PutQuery("all", Query.parse("sum(load) within 0.1%"));

  private WritesBeyondACut() {}

  /** The writer is cut off from its peers too. */
  public static final class Unreachable implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      CoordinatorHost writer = scene.world.coordinators().get(0);
      isolate(scene, writer);
      deleteEachZonesQuery(writer);
      scene.run(6 * BEAT_US);
    }
  }

  /** The writer is far from its peers, so they hear of its write well before they can copy it. */
  public static final class Far implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      CoordinatorHost writer = scene.world.coordinators().get(0);
      scene
          .world
          .network()
          .impair(
              (from, to) ->
                  (from == writer && to instanceof CoordinatorHost)
                      || (to == writer && from instanceof CoordinatorHost),
              Conditions.delayed(SECOND_US / 5, 0));
      scene.run(3 * BEAT_US);
      scene.world.log().impair((host, way) -> host != writer, Conditions.CUT);
      // The next beat is a tenth of a second after the write.
      scene.run(BEAT_US - SECOND_US - SECOND_US / 10);
      deleteEachZonesQuery(writer);
      scene.run(3 * BEAT_US);
    }
  }

  /** The writer restarts, and reads the log only up to just before its own write. */
  public static final class Restarted implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      CoordinatorHost writer = scene.world.coordinators().get(0);
      scene.world.log().impair((host, way) -> host != writer, Conditions.CUT);
      int before = scene.world.log().length();
      deleteEachZonesQuery(writer);
      scene.run(SECOND_US / 20);
      scene.world.log().impair((host, way) -> way == Way.WRITING, Conditions.CUT);
      writer.kill();
      scene.world.log().endFor(writer, before);
      writer.start();
      scene.run(6 * BEAT_US);
    }
  }

  /** The writer is new, and the others have not read of it. */
  public static final class Unknown implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      CoordinatorHost writer = scene.addUncheckedCoordinator();
      isolate(scene, writer);
      writer.start();
      scene.run(3 * BEAT_US);
      List<Outcome> outcomes = new ArrayList<>();
      writer.request(api -> api.submit("tighten", TIGHTEN, outcomes::add));
      scene.run(3 * SECOND_US);
      if (outcomes.get(0).kind() == Outcome.Kind.DONE
          && ScenarioCluster.answersTo("all", scene.run(2 * BEAT_US)).stream()
              .anyMatch(
                  answer ->
                      answer.status() == Status.BOUNDED
                          && answer.revision() < outcomes.get(0).revision())) {
        throw new Violation(this, "an answer is bounded by a revision that has been replaced");
      }
    }
  }

  /** Some of these need nothing from the writer's own zones. */
  private static void deleteEachZonesQuery(CoordinatorHost writer) {
    for (String site : List.of("a", "b", "c", "d")) {
      Command delete = new Command.DeleteQuery(site);
      writer.request(api -> api.submit(site, delete, outcome -> {}));
    }
  }

  /** Leaves only one coordinator the catalog, and cuts it off from all other hosts. */
  private static void isolate(ScenarioCluster scene, CoordinatorHost writer) {
    scene.world.log().impair((host, way) -> host != writer, Conditions.CUT);
    scene.world.network().impair((from, to) -> from == writer || to == writer, Conditions.CUT);
  }
}
