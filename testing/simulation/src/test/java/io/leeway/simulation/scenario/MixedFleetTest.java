package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.scenario.MixedQuestion.Line;
import io.leeway.simulation.scenario.MixedQuestion.Server;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Servers that have a metric as a gauge, as series, as both or not at all join, change and leave,
 * and queries are put before and between those changes. Every beat's answers are held against what
 * {@link MixedQuestion} makes of each query's text and of the servers' own data.
 */
class MixedFleetTest {
  private static final long SEEDS = Long.getLong("mixed.seeds", 12);
  private static final int CHANGES = 12;
  private static final int QUERIES_PER_CHANGE = 4;
  private static final int BEATS_TO_SETTLE = 9;
  private static final List<String> IDS = List.of("s1", "s2", "s3", "s4");

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final Map<String, SourceHost> hosts = new HashMap<>();
  private final Map<String, Server> servers = new TreeMap<>();
  private final Map<String, MixedQuestion> questions = new LinkedHashMap<>();
  private final Random random = new Random();

  static LongStream seeds() {
    return LongStream.rangeClosed(1, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aQueryMeansWhatItsTextSaysWhateverTheFleetHasBeen(long seed) {
    random.setSeed(seed);
    fleet.submit(new Command.DeclareMetric(new Metric("load", "", 0, 100, 0.01)));
    for (int change = 0; change < CHANGES; change++) {
      putQueries();
      List<Server> before = List.copyOf(servers.values());
      changeSomething();
      List<Server> after = List.copyOf(servers.values());
      for (int beat = 0; beat < BEATS_TO_SETTLE; beat++) {
        fleet.runBeats(1);
        questions.forEach(
            (id, question) ->
                assertThat(isTrue(id, before) || isTrue(id, after))
                    .as(() -> describe(id) + "\nuntil lately " + before)
                    .isTrue());
      }
      questions.keySet().forEach(id -> assertSettled(id, after));
    }
  }

  private void putQueries() {
    for (int put = 0; put < QUERIES_PER_CHANGE; put++) {
      MixedQuestion question = MixedQuestion.random(random);
      String id = "q" + questions.size();
      if (fleet.submit(new Command.PutQuery(id, Query.parse(question.text())))) {
        questions.put(id, question);
      } else {
        assertThat(question.needsLabelOfServers()).as(question.text()).isTrue();
      }
    }
  }

  private void changeSomething() {
    String id = MixedQuestion.pick(random, IDS);
    Server old = servers.get(id);
    if (random.nextInt(10) == 0) {
      fleet.world.coordinators().forEach(Host::kill);
      fleet.world.coordinators().forEach(Host::start);
    } else if (old == null) {
      start(randomServer(id, false));
    } else {
      requireNonNull(hosts.get(id)).kill();
      if (old.hasLostGauge() || random.nextInt(3) == 0) {
        servers.remove(id);
        fleet.submit(new Command.Retire(List.of(id)));
      } else {
        start(randomServer(id, old.hasGauge()));
      }
    }
  }

  private Server randomServer(String id, boolean hadGauge) {
    int number = IDS.indexOf(id);
    String env = MixedQuestion.pick(random, List.of("x", "x", "y", ""));
    boolean hasGauge = random.nextInt(3) > 0;
    List<Line> lines = new ArrayList<>();
    int count = random.nextInt(3);
    while (lines.size() < count) {
      lines.add(
          new Line(MixedQuestion.pick(random, List.of("x", "y", "", "")), random.nextInt(100)));
    }
    String site = number % 2 == 0 ? "a" : "b";
    return new Server(id, site, env, hasGauge, hadGauge && !hasGauge, 17 + 20 * number, lines);
  }

  private void start(Server server) {
    SourceHost host =
        fleet.addServer(
            server.id(),
            server.site(),
            config -> {
              if (!server.env().isEmpty()) {
                config.label("env", server.env());
              }
              if (server.hasGauge()) {
                config.gauges("load");
              }
            });
    if (server.hasGauge()) {
      host.set(0, server.gauge());
    }
    Scrape.Builder page = new Scrape.Builder(name -> true);
    for (int disk = 0; disk < server.lines().size(); disk++) {
      Line line = server.lines().get(disk);
      page.add("load", Labels.of("disk", "d" + disk, "env", line.env()), line.value());
    }
    fleet.show(host, page.build());
    hosts.put(server.id(), host);
    servers.put(server.id(), server);
  }

  /** Nothing is known of a gauge that is lost, so only bounded results are judged beside one. */
  private boolean isTrue(String id, List<Server> state) {
    MixedQuestion question = requireNonNull(questions.get(id));
    Answer answer = fleet.latest(id);
    Map<String, Result> results = resultsOf(question, answer);
    Map<String, Double> truth = question.valuesOver(state);
    List<Server> lost = state.stream().filter(Server::hasLostGauge).toList();
    if (answer.status() == Status.BOUNDED
        && (lost.stream().anyMatch(question::selects)
            || !results.keySet().containsAll(truth.keySet()))) {
      return false;
    }
    return results.entrySet().stream()
        .filter(group -> lost.isEmpty() || group.getValue().status() == Status.BOUNDED)
        .allMatch(group -> holds(question, group.getValue(), truth, group.getKey()));
  }

  private static boolean holds(
      MixedQuestion question, Result result, Map<String, Double> truth, String group) {
    Range range = result.range();
    if (range == null) {
      return true;
    } else if (!truth.containsKey(group) && !question.isZeroWhenEmpty()) {
      return result.status() != Status.BOUNDED;
    }
    double value = truth.getOrDefault(group, 0.0);
    return range.lo() <= value + 1e-9 && value - 1e-9 <= range.hi();
  }

  private void assertSettled(String id, List<Server> state) {
    MixedQuestion question = requireNonNull(questions.get(id));
    assertThat(isTrue(id, state)).as(() -> describe(id)).isTrue();
    if (question.canBeBoundedOver(state)) {
      assertThat(fleet.latest(id).status()).as(() -> describe(id)).isEqualTo(Status.BOUNDED);
    }
  }

  private static Map<String, Result> resultsOf(MixedQuestion question, Answer answer) {
    if (question.by().isEmpty()) {
      return Map.of("", answer.result());
    }
    Map<String, Result> results = new HashMap<>();
    answer
        .groups()
        .forEach(it -> results.put(it.labels().getOrDefault(question.by(), ""), it.result()));
    return results;
  }

  private String describe(String id) {
    MixedQuestion question = requireNonNull(questions.get(id));
    return "%s%nis %s%nover %s%nand was answered %s"
        .formatted(
            question.text(),
            question.valuesOver(List.copyOf(servers.values())),
            servers.values(),
            fleet.latest(id));
  }
}
