package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.Evict;
import io.leeway.catalog.state.Outcome;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.World;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A {@link ScenarioCluster} with many queries, whose coordinators' work takes time. */
final class LoadedCluster {
  /**
   * What happened during one beat.
   *
   * @param usable the queries that had a usable answer to it before the last one expired
   * @param busy the share of the beat for which the busiest coordinator worked
   */
  record Beat(Set<String> usable, double busy, List<Told> told) {
    long usable(String prefix) {
      return usable.stream().filter(id -> id.startsWith(prefix)).count();
    }

    @Override
    public String toString() {
      return "%d usable at %.0f%% busy".formatted(usable.size(), 100 * busy);
    }
  }

  private static final long PUT_GAP_US = 20_000;

  final ScenarioCluster cluster = new ScenarioCluster(this::countEvictions);
  private int evictions;
  private int made;

  /** Puts queries that share no term, named by a prefix and a number. */
  void putSums(String prefix, String owner, int count) {
    put(prefix, owner, count, LoadedCluster::sumNumbered);
  }

  /** Puts alerts that share no term, and are clear until a load passes 500. */
  void putAlerts(String prefix, String owner, int count) {
    put(prefix, owner, count, "max(load{site!=\"x%d\"}) > 500"::formatted);
  }

  /** Has each of some clients put one new sum after another, and wait whenever it is told to. */
  void keepPutting(String prefix, String owner, int clients) {
    List<CoordinatorHost> hosts = cluster.world.coordinators();
    for (int client = 0; client < clients; client++) {
      putNext(prefix, owner, hosts.get(client % hosts.size()));
    }
  }

  /**
   * The same for sums of series, which wait for the catalog twice, at one coordinator. These
   * clients wait for whole seconds, as Retry-After has them do.
   */
  void keepPuttingSeries(String prefix, String owner, int clients, CoordinatorHost host) {
    for (int client = 0; client < clients; client++) {
      cluster.world.timeline().after(client * PUT_GAP_US, () -> putSeries(prefix, owner, host));
    }
  }

  private void putSeries(String prefix, String owner, CoordinatorHost host) {
    String id = prefix + made;
    Query query = Query.parse("sum(jobs{site!=\"x%d\"}) within 5%%".formatted(made++));
    Consumer<Outcome> goOn =
        outcome -> {
          long waitUs = -Math.floorDiv(-outcome.retryAfterUs(), SECOND_US) * SECOND_US;
          cluster.world.timeline().after(waitUs + PUT_GAP_US, () -> putSeries(prefix, owner, host));
        };
    host.request(api -> api.submit(id, new Command.PutQuery(id, query, owner), goOn));
  }

  /** Gives every link of a coordinator this round trip, and the catalog's writes twice as much. */
  void lengthenLinks(long roundTripUs) {
    cluster
        .world
        .network()
        .impair(
            (from, to) -> from instanceof CoordinatorHost || to instanceof CoordinatorHost,
            Conditions.delayed(roundTripUs / 2, 0));
    cluster.world.log().impair((host, way) -> true, Conditions.delayed(roundTripUs, 0));
  }

  /** Returns the cluster's headroom at the last beat, as the status shows it. */
  int headroomPercent() {
    return cluster.world.coordinators().get(0).coordinatorApi().overview().load().headroomPercent();
  }

  private void putNext(String prefix, String owner, CoordinatorHost host) {
    String id = prefix + made;
    Command put = new Command.PutQuery(id, Query.parse(sumNumbered(made++)), owner);
    Consumer<Outcome> goOn =
        outcome -> {
          long waitUs = outcome.kind() == Outcome.Kind.BUSY ? outcome.retryAfterUs() : 0;
          cluster.world.timeline().after(waitUs + PUT_GAP_US, () -> putNext(prefix, owner, host));
        };
    host.request(coordinatorApi -> coordinatorApi.submit(id, put, goOn));
  }

  private static String sumNumbered(int number) {
    return "sum(load{site!=\"x%d\"}) within 5%%".formatted(number);
  }

  /** Sets how long each step of every coordinator's work takes. */
  void setStepUs(long us) {
    cluster.world.coordinators().forEach(host -> host.processor().setStepUs(us));
  }

  int evictions() {
    return evictions;
  }

  /** Runs until the next beat, and then for so many whole beats. */
  List<Beat> run(int beats) {
    if (!Timetable.DEFAULT.isBeat(cluster.nowUs())) {
      cluster.runPastBeat(0);
    }
    return IntStream.range(0, beats).mapToObj(unused -> runBeat()).toList();
  }

  private void countEvictions(World world) {
    world
        .log()
        .witness(
            new CatalogReplica.Observer() {
              @Override
              public void onApplied(Command command) {
                evictions += command instanceof Evict ? 1 : 0;
              }

              @Override
              public void onReplaced() {}
            });
  }

  private Beat runBeat() {
    List<CoordinatorHost> hosts = cluster.world.coordinators();
    long[] before = hosts.stream().mapToLong(host -> host.processor().workedUs()).toArray();
    long beatUs = cluster.nowUs();
    List<Told> told = cluster.run(BEAT_US);
    long workedUs =
        IntStream.range(0, before.length)
            .mapToLong(i -> hosts.get(i).processor().workedUs() - before[i])
            .max()
            .orElseThrow();
    Set<String> usable =
        told.stream()
            .filter(one -> one.atUs() <= beatUs + Timetable.PREVIOUS_EXPIRY_US)
            .map(Told::answer)
            .filter(answer -> answer.timestampUs() == beatUs && isUsable(answer))
            .map(Answer::query)
            .collect(toSet());
    return new Beat(usable, (double) workedUs / BEAT_US, told);
  }

  private void put(String prefix, String owner, int count, IntFunction<String> text) {
    for (int i = 0; i < count; i++) {
      cluster.submit(new Command.PutQuery(prefix + i, Query.parse(text.apply(made++)), owner));
    }
  }

  private static boolean isUsable(Answer answer) {
    AlertState alert = answer.result().alert();
    return alert == null ? answer.mayBeActedOn() : alert != AlertState.UNKNOWN;
  }
}
