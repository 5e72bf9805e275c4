package io.leeway.simulation.promql;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.promql.RandomFleet.Series;
import io.leeway.simulation.promql.RandomFleet.Server;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A fleet's real agents, a relay for each of its sites, and two coordinators. */
final class SimulatedFleet {
  private static final long CLOCK_ERROR_US = 1_000;
  private static final long PAGE_EVERY_US = 900_000;
  private static final long REST_US = 1_000_000;
  private static final long SECOND_US = 1_000_000;

  /** A history that starts this long after a beat has no sample near any later one. */
  private static final long AFTER_BEAT_US = 100_000;

  private static final List<String> GAUGES = List.of(RandomFleet.LOAD, RandomFleet.INFLIGHT);

  private static final class NoClients implements AnswerListener {
    @Override
    public void onAnswers(List<Answer> answers) {}

    @Override
    public void onNotice(Notice notice) {}

    @Override
    public void onDeleted(String query) {}
  }

  private final World world;
  private final Writes writes;

  /** The servers' histories begin at this time. */
  private final long startUs;

  private final List<SourceHost> sources = new ArrayList<>();

  SimulatedFleet(RandomFleet fleet) {
    world = new World(fleet.seed());
    writes = new Writes(world);
    for (int i = 0; i < 2; i++) {
      world.addCoordinator(CLOCK_ERROR_US, Allocator.PRICED, host -> new NoClients()).start();
    }
    runBeats(2);
    GAUGES.forEach(name -> submit(new Command.DeclareMetric(new Metric(name, "", -4, 100, 0.01))));
    startUs = Timetable.DEFAULT.beatAfter(world.timeline().nowUs()) + AFTER_BEAT_US;
    fleet.servers().forEach(this::enrol);
    runBeats(4);
  }

  /** Returns the query as the catalog has it, or null if it is refused. */
  @Nullable StandingQuery put(String text) {
    String id = "q" + coordinator().catalog().queries().size();
    try {
      submit(new Command.PutQuery(id, Query.parse(text)));
    } catch (QuerySyntaxException refused) {
      return null;
    }
    return coordinator().catalog().queries().get(id);
  }

  Answer answerTo(StandingQuery query) {
    return coordinator().latest(query);
  }

  void killLastServer() {
    sources.get(sources.size() - 1).kill();
  }

  void runBeats(int beats) {
    for (int i = 0; i < beats; i++) {
      world.timeline().runUntil(Timetable.DEFAULT.beatAfter(world.timeline().nowUs()) + REST_US);
    }
  }

  /** Runs on past the beat at which this second's samples are the latest. There must be one. */
  void runPastSecond(int second) {
    world.timeline().runUntil(startUs + (second + 1) * SECOND_US - AFTER_BEAT_US + REST_US);
  }

  /** Returns the second of the histories whose samples an answer is about. */
  int secondOf(Answer answer) {
    return (int) ((answer.timestampUs() - startUs) / SECOND_US);
  }

  private void submit(Command command) {
    List<Outcome> outcomes = new ArrayList<>();
    writes.submit(command, outcomes::add);
    while (outcomes.isEmpty()) {
      world.timeline().runUntil(world.timeline().nowUs() + 1_000);
    }
    // The coordinator that is asked for answers may be the last to learn of the write.
    world.timeline().runUntil(world.timeline().nowUs() + 20_000);
  }

  private void enrol(Server server) {
    String site = requireNonNull(server.labels().get("site"));
    if (world.relaysOf(site).isEmpty()) {
      world.addRelay(site, OptionalLong.empty()).start();
    }
    SourceConfig.Builder config =
        SourceConfig.builder(server.id()).relay(world.relaysOf(site).get(0).address());
    server.labels().forEach(config::label);
    GAUGES.forEach(config::gauges);
    SourceHost host = world.addSource(server.id(), config.build());
    sources.add(host);
    host.start();
    server.gauges().forEach((name, value) -> host.set(GAUGES.indexOf(name), value));
    server.pages().forEach((job, page) -> addInput(host, job, page));
    if (!server.history().isEmpty()) {
      replay(host, server.history());
    }
  }

  /** Publishes a page at each second, as if it had taken 20 ms to read. */
  private void replay(SourceHost host, List<List<Series>> history) {
    FeedConfig config =
        FeedConfig.of(Duration.ofSeconds(3)).withNewCounters(FeedConfig.NewCounters.MAY_BE_OLD);
    Feed feed = host.source().series().addFeed(config);
    for (int second = 0; second < history.size(); second++) {
      Scrape scrape = scrapeOf(history.get(second));
      long atUs = startUs + second * SECOND_US;
      world.timeline().at(atUs, () -> feed.publish(scrape, atUs - 20_000, 20_000));
    }
  }

  private static Scrape scrapeOf(List<Series> page) {
    Scrape.Builder scrape = new Scrape.Builder(metric -> true);
    page.forEach(series -> scrape.add(series.metric(), Labels.of(series.labels()), series.value()));
    return scrape.build();
  }

  private void addInput(SourceHost host, String job, List<Series> page) {
    FeedConfig config = FeedConfig.of(Duration.ofSeconds(3)).withLabels(Labels.of("job", job));
    Feed feed = host.source().series().addFeed(config);
    Scrape scrape = scrapeOf(page);
    world.timeline().every(PAGE_EVERY_US, () -> feed.publish(scrape, world.timeline().nowUs()));
  }

  private CoordinatorApi coordinator() {
    return world.coordinators().get(0).coordinatorApi();
  }
}
