package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.ProfilePart;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.invariant.RetirementLimits;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SourceHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Scripts of what few random trials have. Each catches a planted bug whatever the seeds do. */
public final class RareCases {
  private RareCases() {}

  /** All that a new agent says of its metrics is lost for a while, and they never change. */
  public static final class LostProfile implements Runnable {
    @Override
    public void run() {
      ExporterFleet fleet = new ExporterFleet(2);
      SourceHost server = fleet.addServer("db", "ams");
      AtomicBoolean isLossy = new AtomicBoolean(true);
      fleet
          .world
          .network()
          .corrupt(
              server,
              message ->
                  message instanceof ProfilePart && isLossy.get() ? List.of() : List.of(message));
      fleet.show(server, "lag", "job", Map.of("db", 1.0));
      fleet.runBeats(8);
      isLossy.set(false);
      fleet.runBeats(20);

      Catalog catalog = fleet.world.coordinators().get(0).coordinatorApi().catalog();
      Zone zone = requireNonNull(catalog.rosters().zoneNamed("ams"));
      Term lag = Query.parseQuestion("sum(lag)").expression().terms().get(0);
      if (catalog.profiles().of(zone).holdersOf(SoughtSeries.of(lag), zone).holders().isEmpty()) {
        throw new Violation(this, "the catalog has not learnt the server's metrics");
      }
    }
  }

  /** The keys that a ranking watches all fall at once, below one that has stayed in its filters. */
  public static final class FallenLeaders implements Runnable {
    @Override
    public void run() {
      ExporterFleet fleet = new ExporterFleet(3);
      List<SourceHost> servers =
          IntStream.range(0, 3).mapToObj(n -> fleet.addServer("s" + n, "site" + n)).toList();
      Map<String, Double> bytes =
          new HashMap<>(Map.of("a", 1_000.0, "b", 900.0, "c", 800.0, "steady", 500.0, "e", 1.0));
      servers.forEach(server -> fleet.show(server, "bytes", "customer", bytes));
      fleet.runBeats(5);
      fleet.put("top", "topk(1, sum by (customer) (bytes)) within 2%");
      fleet.runBeats(8);

      bytes.putAll(Map.of("a", 400.0, "b", 300.0, "c", 250.0));
      servers.forEach(server -> fleet.show(server, "bytes", "customer", bytes));
      List<Answer> answers = fleet.answers("top", 3);

      for (Answer answer : answers) {
        if (answer.status() == Status.BOUNDED
            && answer.result().ranking().stream().anyMatch(leader -> leader.range().hi() < 1_500)) {
          throw new Violation(this, "a key leads with less than the steady one has: " + answer);
        }
      }
      assertThat(answers).last().extracting(Answer::status).isEqualTo(Status.BOUNDED);
    }
  }

  /** A value is high for three beats at a time, and unknown for longer than a wait in between. */
  public static final class RareSamples implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      scene.startRun("job", "a", 1, 900);
      scene.put("high", "max(load{instance=\"job\"}) > 800 for 9s");
      for (int turn = 0; turn < 4; turn++) {
        scene.set("job", Double.NaN);
        scene.run(8 * BEAT_US);
        scene.set("job", 900);
        assertThat(answersTo("high", scene.run(3 * BEAT_US)))
            .isNotEmpty()
            .noneMatch(answer -> answer.result().alert() == AlertState.FIRING);
      }
    }
  }

  /**
   * A coordinator speaks for another's site in place of its own. The sites are of one size, so the
   * members would add up if both coordinators were believed.
   */
  public static final class TwoOwners implements Runnable {
    @Override
    public void run() {
      PartialTap partials = new PartialTap();
      ScenarioCluster scene = new ScenarioCluster(world -> world.network().tap(partials));
      List<String> sites = List.of("a", "b", "c", "d");
      sites.forEach(site -> scene.submit(new Command.DeleteQuery(site)));
      List<CoordinatorHost> owners = sites.stream().map(scene::ownerOf).toList();
      List<String> alone =
          sites.stream()
              .filter(site -> owners.stream().filter(scene.ownerOf(site)::equals).count() == 1)
              .toList();
      scene.startRun("high", alone.get(0), 1, 900);
      scene.startRun("low", alone.get(1), 1, 100);
      scene.run(6 * BEAT_US);

      impersonate(scene, scene.ownerOf(alone.get(0)), partials.lastOf(scene.ownerOf(alone.get(1))));

      assertThat(answersTo("all", scene.run(3 * BEAT_US)))
          .anyMatch(answer -> answer.status() == Status.WIDENED);
    }

    private static void impersonate(
        ScenarioCluster scene, CoordinatorHost impostor, Partial copied) {
      scene
          .world
          .network()
          .corrupt(
              impostor,
              message ->
                  List.of(
                      message instanceof Partial own
                          ? new Partial(
                              own.instantUs(),
                              own.rosterVersion(),
                              own.first(),
                              copied.zones(),
                              copied.summaries())
                          : message));
    }
  }

  /** Half of a ratio's numerator is missing, which is only an eighth of its denominator. */
  public static final class HalfANumerator implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      scene.put("share", "sum(load{site=\"a\"}) / sum(load) within 10% tolerate 25% missing");
      scene.run(3 * BEAT_US);
      scene.source("a1").kill();

      assertThat(last(answersTo("share", scene.run(4 * BEAT_US))).result().actOn()).isNull();
    }
  }

  /** The one server that makes an alert fire dies, and the alert tolerates that. */
  public static final class DeadOffender implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      scene.startRun("hot", "a", 1, 900);
      scene.put("alert", "max(load) > 500 within 1 tolerate 1 missing");
      assertThat(last(answersTo("alert", scene.run(6 * BEAT_US))).result().alert())
          .isEqualTo(AlertState.FIRING);
      scene.source("hot").kill();

      assertThat(answersTo("alert", scene.run(4 * BEAT_US)))
          .noneMatch(answer -> answer.result().alert() == AlertState.CLEAR);
    }
  }

  /** The only server at fault was well when the alert was put, and dies. */
  public static final class OffenderThatWasWell implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      scene.startRun("hot", "a", 1, 100);
      scene.put("alert", "max(load) > 500 within 1 tolerate 1 missing");
      scene.run(6 * BEAT_US);
      scene.set("hot", 900);
      assertThat(last(answersTo("alert", scene.run(4 * BEAT_US))).result().alert())
          .isEqualTo(AlertState.FIRING);
      scene.source("hot").kill();

      assertThat(answersTo("alert", scene.run(4 * BEAT_US)))
          .noneMatch(answer -> answer.result().alert() == AlertState.CLEAR);
    }
  }

  /** A server dies above a limit of its own, though inside its metric's range. */
  public static final class DeathAboveALimit implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      scene.startWithLimit("small", "a", 200, 100);
      scene.run(6 * BEAT_US);
      scene.set("small", 300);
      scene.run(3 * BEAT_US);
      scene.source("small").kill();

      assertThat(last(answersTo("all", scene.run(4 * BEAT_US))).range())
          .matches(range -> range.hi() == Double.POSITIVE_INFINITY);
    }
  }

  /** Two values add up to more than a double holds. */
  public static final class OverflowingSum implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      Stream.of("a", "b").forEach(site -> scene.startRun(site + 9, site, 1, Double.MAX_VALUE));

      assertThat(last(answersTo("all", scene.run(6 * BEAT_US))).range())
          .matches(range -> range.hi() == Double.POSITIVE_INFINITY);
    }
  }

  /** Servers die one at a time, and only the first may be retired automatically. */
  public static final class CreepingRetirements implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      new RetirementLimits().follow(scene.catalogHistory());
      long silenceUs = 2 * Timetable.DEFAULT.leaseUs();
      scene.submit(new Command.Configure(new Settings(Timetable.DEFAULT, silenceUs, 0)));
      for (String source : List.of("a1", "b1")) {
        scene.source(source).kill();
        scene.run(4 * silenceUs);
      }

      assertThat(last(answersTo("all", scene.run(4 * BEAT_US))).members()).isEqualTo(7);
    }
  }

  /** A server has series with the name of the other servers' gauge. */
  public static final class SeriesBesideAGauge implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      scene.startWithSeries("a9", "a", 100);

      assertThat(last(answersTo("all", scene.run(8 * BEAT_US))).members()).isEqualTo(9);
    }
  }

  private static Answer last(List<Answer> answers) {
    return answers.get(answers.size() - 1);
  }

  /** A zone's first relay and server start while the catalog is away. */
  public static final class UnopenedZone implements Runnable {
    @Override
    public void run() {
      ScenarioCluster scene = new ScenarioCluster();
      scene.checkWhoCounts();
      scene.world.log().impair((host, way) -> true, Conditions.CUT);
      scene.world.addRelay("e", OptionalLong.empty()).start();
      scene.startRun("e1", "e", 1);
      scene.run(6 * BEAT_US);
    }
  }
}
