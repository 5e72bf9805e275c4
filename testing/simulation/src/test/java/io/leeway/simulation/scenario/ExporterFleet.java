package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * A cluster whose servers show the pages that a test gives them. It has no invariants of its own,
 * so it suits series that the simulation's truth does not model.
 */
final class ExporterFleet {
  private static final long CLOCK_ERROR_US = 1_000;

  private static final AnswerListener DEAF =
      new AnswerListener() {
        @Override
        public void onAnswers(List<Answer> answers) {}

        @Override
        public void onNotice(Notice notice) {}

        @Override
        public void onDeleted(String query) {}
      };

  final World world = new World(1);
  private final Writes writes = new Writes(world);
  private final Map<SourceHost, Scrape> pages = new LinkedHashMap<>();

  /** How long it takes to read a page. */
  long readUs;

  /** Pages are read this long after a beat. By default, no instant is near. */
  long readAfterUs = 1_200_000;

  ExporterFleet(int coordinators) {
    for (int added = 0; added < coordinators; added++) {
      world.addCoordinator(CLOCK_ERROR_US, Allocator.PRICED, host -> DEAF).start();
    }
    runBeats(2);
  }

  SourceHost addServer(String id, String site) {
    return addServer(id, site, config -> {});
  }

  SourceHost addServer(String id, String site, Consumer<SourceConfig.Builder> configure) {
    return addServer(id, site, configure, SourceHost::addInput);
  }

  /** Starts a server that has one gauge, and no input of series. */
  SourceHost addServerWithOnly(String gauge, String id, String site) {
    SourceHost host = addServer(id, site, config -> config.gauges(gauge), bare -> {});
    pages.remove(host);
    return host;
  }

  private SourceHost addServer(
      String id,
      String site,
      Consumer<SourceConfig.Builder> configure,
      Consumer<SourceHost> prepare) {
    if (world.relaysOf(site).isEmpty()) {
      world.addRelay(site, OptionalLong.empty()).start();
    }
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site);
    configure.accept(config);
    SourceHost host =
        world.addSource(id, config.relay(world.relaysOf(site).get(0).address()).build());
    prepare.accept(host);
    host.start();
    pages.put(host, Scrape.EMPTY);
    return host;
  }

  /** Gives a server one series of a metric for each value of a label, from the next beat on. */
  void show(SourceHost server, String metric, String label, Map<String, Double> values) {
    Scrape.Builder page = new Scrape.Builder(name -> true);
    values.forEach((key, value) -> page.add(metric, Labels.of(label, key), value));
    show(server, page.build());
  }

  void show(SourceHost server, Scrape page) {
    pages.put(server, page);
  }

  /** Its input fails until it is shown another page. */
  void stopShowing(SourceHost server) {
    pages.remove(server);
    server.failInput();
  }

  void declare(Metric metric) {
    writes.submit(
        new Command.DeclareMetric(metric),
        outcome -> assertThat(outcome.kind()).isEqualTo(Outcome.Kind.DONE));
  }

  /** Lets the servers enrol, and then registers a query. */
  void put(String id, String query) {
    put(id, query, Metadata.NONE);
  }

  void put(String id, String query, Metadata metadata) {
    runBeats(4);
    writes.submit(
        new Command.PutQuery(id, Query.parse(query), "", metadata),
        outcome -> assertThat(outcome.kind()).isEqualTo(Outcome.Kind.DONE));
    runBeats(1);
  }

  /** Returns whether the catalog accepts the command. */
  boolean submit(Command command) {
    List<Outcome> outcomes = new ArrayList<>();
    writes.submit(command, outcomes::add);
    while (outcomes.isEmpty()) {
      world.timeline().runUntil(world.timeline().nowUs() + 1_000);
    }
    return outcomes.get(0).kind() == Outcome.Kind.DONE;
  }

  void runBeats(int beats) {
    for (int beat = 0; beat < beats; beat++) {
      pages.forEach((server, page) -> server.publish(page, readUs));
      long nowUs = world.timeline().nowUs();
      world.timeline().runUntil(Timetable.DEFAULT.beatAfter(nowUs) + readAfterUs);
    }
  }

  /** Lets some beats pass, and returns the query's answer after each. */
  List<Answer> answers(String query, int beats) {
    List<Answer> answers = new ArrayList<>();
    for (int beat = 0; beat < beats; beat++) {
      runBeats(1);
      answers.add(latest(query));
    }
    return answers;
  }

  /** Returns an alert's active pages, as the first coordinator has them. */
  List<Page> activePages(String query) {
    return world
        .coordinators()
        .get(0)
        .coordinatorApi()
        .catalog()
        .pages()
        .of(query)
        .values()
        .stream()
        .filter(Page::isActive)
        .toList();
  }

  Answer latest(String query) {
    return latestAt(world.coordinators().get(0), query);
  }

  Answer latestAt(CoordinatorHost host, String query) {
    CoordinatorApi api = host.coordinatorApi();
    return api.latest(requireNonNull(api.catalog().queries().get(query)));
  }
}
