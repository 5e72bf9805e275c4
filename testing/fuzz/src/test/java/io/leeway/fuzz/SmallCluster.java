package io.leeway.fuzz;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Network;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/**
 * The smallest simulated cluster in which every kind of message is sent. Zone "a" is restless, and
 * is where a liar may be. Zone "b" is honest and still, so the answer about it is known.
 */
final class SmallCluster implements AnswerListener {
  static final Metric LOAD = new Metric("load", "", -1_000, 1_000, 0.1);
  static final int BEATS_TO_SETTLE = 5;
  static final List<String> QUERIES =
      List.of(
          "sum(load) within 5%",
          "avg(load{site=\"a\"}) within 0.5 every 900ms",
          "max(load) within 1",
          "min(load{site=~\"a|b\"}) within 2%",
          "quantile(0.5, load) within 1",
          "topk(2, load) within 1",
          "count(load > 105) within 0",
          "sum by (site) (load) / sum by (site) (load{id!=\"a1\"}) within 1%",
          "max(load) > 500",
          "sum(load) < 300 for 2s");
  static final List<String> QUERIES_OF_SERIES =
      List.of(
          "sum(rate(load[2s])) / avg(load * 2) within 5%",
          "topk(2, load * 2) within 1",
          "topk(1, sum by (site, le) (load * 2)) within 1%",
          "quantile(0.5, load * 2) within 1 every 900ms",
          "histogram_quantile(0.5, sum by (le) (label_replace(load, 'le', '$1', 'instance', 'a(.)'))) within 5%",
          "load > 105 for 2s");

  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final long CLOCK_ERROR_US = 1_000;
  private static final long CHANGE_EVERY_US = 700_000;
  private static final long LOOK_EVERY_US = 10_000;
  private static final String HONEST_QUERY = "honest";
  private static final double HONEST_VALUE = 50;

  private final World world = new World(1);
  private final Writes writes = new Writes(world);
  private final List<Host> restlessAgents = new ArrayList<>();
  private long honestBoundedAtUs;
  private String firstZoneOfHonestId = "";

  SmallCluster() {
    this(QUERIES);
  }

  SmallCluster(List<String> queries) {
    world.addCoordinator(CLOCK_ERROR_US, Allocator.PRICED, host -> this).start();
    world.addCoordinator(CLOCK_ERROR_US, Allocator.PRICED, host -> this).start();
    List.of("a", "a", "b").forEach(zone -> world.addRelay(zone, OptionalLong.empty()).start());
    addSource("b1", "b").set(0, HONEST_VALUE);
    SplittableRandom random = new SplittableRandom(1);
    for (String id : List.of("a1", "a2", "a3")) {
      SourceHost agent = addSource(id, "a");
      restlessAgents.add(agent);
      world.timeline().every(CHANGE_EVERY_US, () -> agent.set(0, restlessValue(random)));
    }
    world.timeline().every(LOOK_EVERY_US, this::noteFirstZoneOfHonestId);
    writes.submit(new Command.DeclareMetric(LOAD), declared -> register(queries));
  }

  Network network() {
    return world.network();
  }

  List<? extends Host> restlessAgents() {
    return restlessAgents;
  }

  List<? extends Host> restlessRelays() {
    return world.relaysOf("a");
  }

  long nowUs() {
    return world.timeline().nowUs();
  }

  void submit(Command command) {
    writes.submit(command, outcome -> {});
  }

  void runBeats(int beats) {
    world.timeline().runUntil(world.timeline().nowUs() + beats * BEAT_US);
  }

  boolean honestZoneIsAnswered() {
    return liarWasFirst() || world.timeline().nowUs() - honestBoundedAtUs <= BEAT_US;
  }

  /** An id belongs to the first zone that enrols it. Taking it later is not excused. */
  private boolean liarWasFirst() {
    return firstZoneOfHonestId.equals("a");
  }

  private void noteFirstZoneOfHonestId() {
    Zone home = world.coordinators().get(0).coordinatorApi().catalog().rosters().zoneOf("b1");
    if (home != null && firstZoneOfHonestId.isEmpty()) {
      firstZoneOfHonestId = home.name();
    }
  }

  @Override
  public void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      Range range = missesOnlyClaimants(answer) ? answer.reported() : answer.range();
      if (answer.query().equals(HONEST_QUERY)
          && (answer.status() == Status.BOUNDED || missesOnlyClaimants(answer))
          && !liarWasFirst()) {
        if (range == null || range.lo() > HONEST_VALUE || range.hi() < HONEST_VALUE) {
          throw new AssertionError("a wrong answer about the honest zone: " + answer);
        }
        honestBoundedAtUs = answer.timestampUs();
      }
    }
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String query) {}

  /** A run that claims the honest server's id in another zone is missing beside that server. */
  private static boolean missesOnlyClaimants(Answer answer) {
    return answer.missing() > 0
        && answer.members() == answer.missing() + 1
        && answer.result().coverage().missing().parts().stream()
            .allMatch(part -> part.zone().isOfUnenrolled());
  }

  private void register(List<String> queries) {
    Query honest = Query.parse("sum(load{id=\"b1\"}) within 1");
    writes.submit(new Command.PutQuery(HONEST_QUERY, honest), done -> {});
    for (String text : queries) {
      writes.submit(
          new Command.PutQuery("q" + queries.indexOf(text), Query.parse(text)), done -> {});
    }
  }

  private SourceHost addSource(String id, String zone) {
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", zone).gauges(LOAD.name());
    world.relaysOf(zone).forEach(relay -> config.relay(relay.address()));
    SourceHost host = world.addSource(id, config.build());
    host.start();
    return host;
  }

  private static double restlessValue(SplittableRandom random) {
    return random.nextInt(8) == 0 ? random.nextDouble(-900, 900) : random.nextDouble(100, 110);
  }
}
