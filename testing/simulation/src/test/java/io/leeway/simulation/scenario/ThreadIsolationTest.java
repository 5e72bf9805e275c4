package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.evidence.LastTallies;
import io.leeway.coordinator.evidence.Summariser;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * The simulation has one thread, so no seed can show a race. These tests look for what a race needs
 * instead: an object that one thread writes and another can reach.
 */
@Isolated("Other tests write to the caches of shared constants, such as the empty roster")
class ThreadIsolationTest {
  /** From one zone's state, these lead back to that of all the others. */
  private static final Set<String> WAYS_TO_OTHER_ZONES =
      Set.of(
          "TermSubjects",
          "CatalogReplica",
          "Wiring",
          "OwnedZone",
          "RelayManager",
          "Coordinator",
          "Packer",
          "LastReportStore");

  /** A task works for one of these, and may write only what no other of them can reach. */
  private static final Set<String> OWNERS = Set.of("RelaySession", "SummaryWriter", "Packer");

  /** Threads may race to fill this cache of values, as its comment says. */
  private static final String HARMLESS = "Slack > Slack[]";

  /** A lane may also write to its own terms and their parts, and to two caches under a lock. */
  private static final String FOR_LANES =
      ".*(LiveTerm|TermParts > (int|Subject)\\[]|ZoneEvidence > HashMap| Zone)";

  /** Runs each task alone, and notes what it writes that another task could reach. */
  private static final class WatchedWorkers implements Workers {
    final Set<String> races = new TreeSet<>();

    /** By owner, the task of the present batch that has written to its objects. */
    final Map<Object, Runnable> writers = new IdentityHashMap<>();

    List<Object> roots = List.of();
    Consumer<ObjectGraph> plantedWrite = all -> {};
    int objectsWritten;
    int lanes;
    final Set<String> ownersWritten = new TreeSet<>();

    @Override
    public int count() {
      return 1;
    }

    @Override
    public int helpersFor(long cells) {
      return 1;
    }

    @Override
    public long[] runAll(List<Runnable> tasks, int helpers) {
      writers.clear();
      tasks.forEach(roots.isEmpty() ? Runnable::run : this::watch);
      return new long[tasks.size()];
    }

    private void watch(Runnable task) {
      ObjectGraph instances = new ObjectGraph(roots, object -> false);
      ObjectGraph statics = new ObjectGraph(instances.classes(), object -> false);
      Map<Object, ObjectGraph> zones = new IdentityHashMap<>();
      instances
          .all(one -> OWNERS.contains(one.getClass().getSimpleName()))
          .forEach(one -> zones.put(one, ownedBy(one)));

      List<Object> ofLane =
          new ObjectGraph(List.of(task), next -> !(next instanceof Summariser))
              .all(Summariser.class::isInstance);
      ObjectGraph ownedByLane = new ObjectGraph(ofLane, KeyTable.class::isInstance);
      lanes += ofLane.size();

      task.run();
      plantedWrite.accept(instances);
      for (Object written : instances.changed()) {
        objectsWritten++;
        if (ofLane.isEmpty()) {
          noteWrite(task, written, zones);
        } else if (!ownedByLane.has(written) && !instances.pathTo(written).matches(FOR_LANES)) {
          races.add(instances.pathTo(written));
        }
      }
      statics.changed().forEach(written -> races.add(statics.pathTo(written)));
      races.remove(HARMLESS);
    }

    /** An object may be of only one zone, and a zone of only one task. */
    private void noteWrite(Runnable task, Object written, Map<Object, ObjectGraph> zones) {
      long reaching = zones.values().stream().filter(zone -> zone.has(written)).count();
      zones.forEach(
          (session, zone) -> {
            if (zone.has(written)) {
              ownersWritten.add(session.getClass().getSimpleName());
            }
            if (zone.has(written)
                && (reaching > 1
                    || !writers.computeIfAbsent(session, first -> task).equals(task))) {
              races.add(zone.pathTo(written));
            }
          });
    }

    private static ObjectGraph ownedBy(Object root) {
      return new ObjectGraph(
          List.of(root), object -> WAYS_TO_OTHER_ZONES.contains(object.getClass().getSimpleName()));
    }
  }

  private final WatchedWorkers workers = new WatchedWorkers();

  @Test
  void aTaskWritesNothingThatAnotherCanReach() {
    watchOneOwnerOfAllZones().run(3 * BEAT_US);

    assertThat(workers.lanes).isPositive();
    assertThat(workers.objectsWritten).isGreaterThan(100);
    assertThat(workers.races).isEmpty();
  }

  @Test
  void aPartialIsEncodedForEachReaderWithoutWritingWhatTheyShare() {
    ScenarioCluster cluster = new SeriesCluster(2, workers).cluster;
    cluster.source("a1").kill();
    workers.roots = List.of(cluster.world.coordinators().get(0).coordinatorApi());
    cluster.run(2 * BEAT_US);

    assertThat(workers.ownersWritten).contains("SummaryWriter", "Packer");
    assertThat(workers.races).isEmpty();
  }

  @Test
  void aTaskThatWritesToATermIsCaught() {
    ScenarioCluster cluster = watchOneOwnerOfAllZones();
    workers.plantedWrite =
        all ->
            all.all(TermStatistics.class::isInstance).stream()
                .map(TermStatistics.class::cast)
                .forEach(term -> term.demand(term.ownDemand() + 1));
    cluster.run(BEAT_US);

    assertThat(workers.races).anyMatch(path -> path.endsWith("TermStatistics"));
  }

  @Test
  void realThreadsGiveTheSameAnswersAsOne() {
    assertThat(answersWith(3)).hasSizeGreaterThan(100).isEqualTo(answersWith(0));
  }

  private static List<String> answersWith(int helpers) {
    Workers threads =
        new Workers() {
          @Override
          public int count() {
            return 3;
          }

          @Override
          public int helpersFor(long cells) {
            return helpers;
          }

          @Override
          public long[] runAll(List<Runnable> tasks, int wanted) {
            (wanted == 0 ? tasks.stream() : tasks.parallelStream()).forEach(Runnable::run);
            return new long[tasks.size()];
          }
        };
    SeriesCluster threaded = new SeriesCluster(0, threads);
    // There must be more terms than one lane takes at a time.
    for (int number = 0; number < 100; number++) {
      threaded.cluster.put(
          "q" + number, "sum by (customer) (sessions{site!=\"x%d\"}) within 5%%".formatted(number));
    }
    addWindows(threaded.cluster);
    threaded.kill("b9");
    return threaded.cluster.run(3 * BEAT_US).stream().map(Object::toString).toList();
  }

  /** An answer is left out, since the threads of the API read it too, and it is made for that. */
  @Test
  void whatTwoThreadsCanReachNeverChanges() throws ClassNotFoundException {
    SeriesCluster threaded = new SeriesCluster(2, Workers.NONE);
    ScenarioCluster cluster = threaded.cluster;
    addWindows(cluster);
    threaded.kill("b9");
    cluster.put("many", "sum(sessions) > 5 for 3s");
    cluster.source("a1").kill();
    CoordinatorHost host = cluster.world.coordinators().get(0);
    List<Object> threads = new ArrayList<>(List.of(host.coordinatorApi()));
    threads.addAll(
        new ObjectGraph(threads, object -> false).all(object -> isNamed(object, "Evaluator")));
    assertThat(threads).hasSize(3);

    Set<String> races = new TreeSet<>();
    int shared = 0;
    for (int look = 0; look < 4; look++) {
      cluster.runPastBeat(look * BEAT_US / 8);
      List<ObjectGraph> graphs = threads.stream().map(ThreadIsolationTest::ofOneThread).toList();
      List<Object> classes = new ArrayList<>(graphs.get(1).classes());
      // This class has no instances, but has the constant selector of a window's term.
      classes.add(Class.forName("io.leeway.model.query.Terms"));
      ObjectGraph statics = new ObjectGraph(classes, object -> false);
      cluster.run(BEAT_US);

      for (ObjectGraph graph : graphs) {
        List<ObjectGraph> others = graphs.stream().filter(other -> other != graph).toList();
        List<Object> common = graph.all(one -> others.stream().anyMatch(other -> other.has(one)));
        shared += common.size();
        Stream.concat(
                common.stream().filter(one -> ObjectGraph.hasVariables(one) && !statics.has(one)),
                graph.changed().stream()
                    .filter(one -> others.stream().anyMatch(other -> other.has(one))))
            .forEach(one -> races.add(graph.pathTo(one)));
      }
    }
    assertThat(shared).isPositive();
    assertThat(races).isEmpty();
  }

  /** Bug 1652. Each evaluator decoded its own copy, for a zone that was mostly only late. */
  @Test
  void allThreadsShareTheLastTalliesOfASilentZone() {
    ScenarioCluster cluster = new SeriesCluster(2, Workers.NONE).cluster;
    cluster.put("tolerant", "sum by (customer) (sessions) within 5% tolerate 50% missing");
    cluster.world.relaysOf("a").forEach(Host::kill);
    cluster.run(3 * BEAT_US);
    List<Object> roots = List.of(cluster.world.coordinators().get(0).coordinatorApi());
    ObjectGraph process = new ObjectGraph(roots, object -> false);
    List<Object> tallies = process.all(LastTallies.class::isInstance);
    ObjectGraph shared = new ObjectGraph(tallies, object -> false);

    cluster.put("later", "max by (customer) (sessions) within 5% tolerate 50% missing");
    cluster.run(3 * BEAT_US);

    assertThat(tallies).hasSize(1);
    assertThat(process.all(object -> isNamed(object, "Evaluator")))
        .hasSize(2)
        .allMatch(evaluator -> ofOneThread(evaluator).has(tallies.get(0)));
    assertThat(shared.all(ObjectGraph::hasVariables)).isEmpty();
    assertThat(shared.changed()).isEmpty();
  }

  /** The keeper folds their steps, and hands the same results to every thread. */
  private static void addWindows(ScenarioCluster cluster) {
    String clauses = " tolerate 1 missing allow partial windows";
    cluster.put("mean", "avg_over_time(sum by (customer) (sessions)[20s:2s]) within 5%" + clauses);
    cluster.put("peak", "sum(sessions) < max_over_time(sum(sessions)[20s:2s]) / 2" + clauses);
    assertThat(cluster.run(10 * BEAT_US))
        .map(ScenarioCluster.Told::answer)
        .anyMatch(answer -> answer.query().equals("mean") && !answer.groups().isEmpty());
  }

  private static ObjectGraph ofOneThread(Object root) {
    return new ObjectGraph(
        List.of(root),
        object ->
            object instanceof Answer
                || isNamed(object, "Seat")
                || isNamed(object, "ToCoordinator"));
  }

  private static boolean isNamed(Object object, String name) {
    return object.getClass().getSimpleName().equals(name);
  }

  private ScenarioCluster watchOneOwnerOfAllZones() {
    ScenarioCluster cluster = new SeriesCluster(0, workers).cluster;
    cluster.world.coordinators().stream().skip(1).forEach(CoordinatorHost::kill);
    cluster.run(3 * BEAT_US);
    // Two lanes of a plan read the terms and the formula of this query.
    cluster.put(
        "ratio", "sum by (customer) (sessions) / sum by (customer) (sessions * 2) within 5%");
    cluster.run(3 * BEAT_US);
    cluster.source("a1").kill();
    workers.roots = List.of(cluster.world.coordinators().get(0).coordinatorApi());
    return cluster;
  }
}
