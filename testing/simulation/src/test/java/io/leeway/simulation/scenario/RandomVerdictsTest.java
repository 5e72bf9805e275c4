package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.RandomCondition.METRICS;
import static io.leeway.simulation.scenario.RandomCondition.pick;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.scenario.RandomCondition.Server;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds random alerts and tolerant sums against a model, while a mixed fleet has its metrics
 * declared, grows, and loses servers.
 */
class RandomVerdictsTest {
  private static final int SERVERS = 6;
  private static final int ALERTS = 40;
  private static final String TOLERANCE = " tolerate 40% missing";
  private static final double TOLERATED_SHARE = 0.4;

  private record Alert(String id, String text, RandomCondition condition) {}

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final Map<Server, SourceHost> hosts = new HashMap<>();
  private final List<Server> members = new ArrayList<>();
  private final List<Server> living = new ArrayList<>();
  private final List<Alert> alerts = new ArrayList<>();
  private final List<String> declared = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();
  private boolean isAnyResting;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("verdicts.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVerdictIsThatOfTheModel(int seed) {
    Random random = new Random(seed * 7_919L);
    String gauge = random.nextBoolean() ? METRICS.get(0) : "";
    if (!gauge.isEmpty()) {
      declare(gauge);
    }
    IntStream.range(0, SERVERS)
        .forEach(
            index -> start(randomServer(random, "s" + index), random.nextBoolean() ? gauge : ""));
    fleet.runBeats(5);
    putQueries(random);
    check("at first");

    METRICS.stream().filter(metric -> random.nextInt(3) > 0).forEach(this::declare);
    check("after declarations");

    IntStream.range(0, 3)
        .forEach(index -> start(new Server("other" + index, Map.of("site", "x"), Map.of()), ""));
    check("beside other servers");

    for (int deaths = 0; deaths < 3; deaths++) {
      hostOf(living.remove(random.nextInt(living.size()))).kill();
      check("after a death");
    }
    members.stream()
        .filter(server -> !living.contains(server))
        .toList()
        .forEach(
            server -> {
              hostOf(server).start();
              living.add(server);
            });
    check("after restarts");

    Server resting = members.remove(random.nextInt(SERVERS));
    living.remove(resting);
    isAnyResting = true;
    assertThat(
            fleet.submit(
                new FleetChange.StartMaintenance(
                    "w", List.of(resting.id()), null, 600_000_000L, "")))
        .isTrue();
    check("in maintenance");
  }

  private static Server randomServer(Random random, String id) {
    Map<String, String> labels = new HashMap<>(Map.of("site", pick(random, List.of("x", "y"))));
    if (random.nextInt(4) > 0) {
      labels.put("pool", pick(random, List.of("p", "q")));
    }
    Map<String, Double> values = new HashMap<>();
    for (int index = 0; index < METRICS.size(); index++) {
      if (random.nextDouble() < 0.8 / (1 << index)) {
        values.put(METRICS.get(index), 1.0 + random.nextInt(99));
      }
    }
    return new Server(id, labels, values);
  }

  /** The server gives one of its metrics as a gauge, if it has one of this name. */
  private void start(Server server, String gauge) {
    SourceHost host =
        fleet.addServer(
            server.id(),
            server.label("site"),
            config -> {
              server.labels().forEach(config::label);
              if (server.values().containsKey(gauge)) {
                config.gauges(gauge);
              }
            });
    Scrape.Builder page = new Scrape.Builder(name -> true);
    server
        .values()
        .forEach(
            (metric, value) -> {
              if (metric.equals(gauge)) {
                host.set(0, value);
              } else {
                page.add(metric, Labels.NONE, value);
              }
            });
    fleet.show(host, page.build());
    hosts.put(server, host);
    members.add(server);
    living.add(server);
  }

  private void declare(String metric) {
    declared.add(metric);
    assertThat(fleet.submit(new Command.DeclareMetric(new Metric(metric, "", 0, 100, 0.01))))
        .isTrue();
  }

  private void putQueries(Random random) {
    for (int index = 0; index < ALERTS; index++) {
      RandomCondition condition = RandomCondition.of(random);
      String text =
          condition.text()
              + pick(random, List.of("", TOLERANCE))
              + pick(random, List.of("", " allow no series"));
      alerts.add(new Alert("a" + index, text, condition));
      put("a" + index, text);
    }
    METRICS.forEach(metric -> put(metric, "sum(" + metric + ") within 1" + TOLERANCE));
  }

  private void put(String id, String text) {
    assertThat(fleet.submit(new Command.PutQuery(id, Query.parse(text)))).as(text).isTrue();
  }

  private void check(String when) {
    fleet.runBeats(8);
    alerts.forEach(this::check);
    METRICS.forEach(this::checkSum);
    assertThat(faults)
        .as(
            "%s, with %s declared, of %s, of which %s live",
            when, declared, members, living.stream().map(Server::id).toList())
        .isEmpty();
  }

  private void check(Alert alert) {
    RandomCondition condition = alert.condition();
    Answer answer = fleet.latest(alert.id());
    AlertState state = answer.result().alert();
    String told = "%s is %s (%s)".formatted(alert.text(), state, answer.reason());
    Set<String> holding = condition.meaning().apply(members);
    require(
        state == AlertState.UNKNOWN
            || (state == AlertState.CLEAR) == truthBehind(answer.result(), condition).isEmpty(),
        told);
    for (Answer.Group group : answer.groups()) {
      boolean holds =
          truthBehind(group.result(), condition)
              .contains(group.labels().getOrDefault(condition.by(), ""));
      require(
          group.result().alert() != (holds ? AlertState.CLEAR : AlertState.FIRING),
          told + ", and wrong in " + group.labels());
    }
    if (living.size() == members.size() && !(isAnyResting && alert.text().contains("absent"))) {
      boolean mayBeMisspelt =
          !alert.text().endsWith("no series")
              && condition.metrics().stream().anyMatch(metric -> holders(members, metric) == 0);
      require(
          state != AlertState.UNKNOWN || (holding.isEmpty() && mayBeMisspelt),
          told + ", although nobody is missing and it holds of " + holding);
      long firing =
          answer.groups().stream()
              .filter(group -> group.result().alert() == AlertState.FIRING)
              .count();
      require(
          condition.by().isEmpty() || firing == holding.size(),
          told + ", and does not fire for each of " + holding);
    } else if (condition.by().isEmpty() && isOnReported(answer.result())) {
      require(
          condition.metrics().stream().allMatch(this::hasEnoughHolders),
          told + " without the servers that have its series");
    }
  }

  private void checkSum(String metric) {
    Result result = fleet.latest(metric).result();
    if (result.actOn() == null) {
      // A silent server may have any declared metric, as documented.
      boolean isInDoubt = declared.contains(metric) && living.size() < members.size();
      require(
          isInDoubt || holders(members, metric) == 0 || !hasEnoughHolders(metric),
          metric + " is not usable");
      return;
    }
    double sum =
        living.stream().mapToDouble(server -> server.values().getOrDefault(metric, 0.0)).sum();
    Range usable = requireNonNull(result.actOn() == Basis.ALL ? result.range() : result.reported());
    require(
        hasEnoughHolders(metric) && usable.contains(Range.exactly(sum)),
        metric + " is usable at " + usable);
  }

  private Set<String> truthBehind(Result result, RandomCondition condition) {
    return condition.meaning().apply(isOnReported(result) ? living : members);
  }

  private static boolean isOnReported(Result result) {
    return requireNonNull(result.alertDecision()).basis() == Basis.REPORTED;
  }

  private boolean hasEnoughHolders(String metric) {
    return holders(members, metric) - holders(living, metric)
        <= TOLERATED_SHARE * holders(members, metric);
  }

  private static int holders(List<Server> servers, String metric) {
    return (int) servers.stream().filter(server -> server.values().containsKey(metric)).count();
  }

  private SourceHost hostOf(Server server) {
    return requireNonNull(hosts.get(server));
  }

  private void require(boolean isRight, String fault) {
    if (!isRight) {
      faults.add(fault);
    }
  }
}
