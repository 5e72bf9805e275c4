package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.invariant.InvariantChecker;
import io.leeway.simulation.invariant.TrueAmendments;
import io.leeway.simulation.trial.DeafListener;
import io.leeway.simulation.truth.CatalogHistory;
import io.leeway.simulation.truth.GaugeFormula;
import io.leeway.simulation.truth.Pages;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.truth.Values;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A fixed cluster for scripted scenarios: three coordinators, and sites a to d with two sources
 * each. Each site has a query of its own name, and "all" covers the fleet. Every invariant is
 * checked.
 */
final class ScenarioCluster {
  static final long SECOND_US = 1_000_000;
  static final long BEAT_US = Timetable.DEFAULT.beatUs();

  private static final Metric LOAD = new Metric("load", "", 0, 1_000, 0.1);
  private static final List<String> SITES = List.of("a", "b", "c", "d");
  private static final long CLOCK_ERROR_US = 1_000;

  /** An answer, and who gave it when. */
  record Told(Host by, long atUs, Answer answer) {}

  final World world = new World(1);
  private final Truth truth = Truth.of(world);
  private final Writes writes = new Writes(world);
  private final Map<String, SourceHost> sources = new HashMap<>();
  private final Map<String, Values.Series> series = new HashMap<>();
  private final Map<String, Scrape> scrapes = new HashMap<>();
  private final Map<Host, InvariantChecker> listeners = new HashMap<>();
  private final Map<String, Host> watchers = new HashMap<>();
  private final List<Told> told = new ArrayList<>();
  private final List<Notice> notices = new ArrayList<>();

  /** Returns once everything is bounded, a second after a beat. */
  ScenarioCluster() {
    this(world -> {});
  }

  /** The same, in a world whose network is laid out first. */
  ScenarioCluster(Consumer<World> layOut) {
    layOut.accept(world);
    IntStream.range(0, 3).forEach(unused -> addCoordinator());
    submit(new Command.DeclareMetric(LOAD));
    SITES.forEach(this::addSite);
    run(3 * BEAT_US);
    put("all", "sum(load) within 1%");
    SITES.forEach(site -> put(site, "max(load{site=\"" + site + "\"}) within 1"));
    run(5 * BEAT_US + SECOND_US);
  }

  CoordinatorHost addCoordinator() {
    return addCoordinator(ReportTimes.SPREAD_US);
  }

  CoordinatorHost addCoordinator(long spreadUs) {
    CoordinatorHost host =
        world.addCoordinator(CLOCK_ERROR_US, spreadUs, Allocator.PRICED, this::listenTo);
    host.start();
    return host;
  }

  /** Adds a coordinator that is not started, and whose answers nobody hears. */
  CoordinatorHost addUncheckedCoordinator() {
    return world.addCoordinator(CLOCK_ERROR_US, Allocator.PRICED, host -> new DeafListener());
  }

  /**
   * Returns an answer's upper end. Beside an unheard zone that is open for new servers, so the most
   * that is assumed of any missing member stands in.
   */
  static double highestOfKnownServers(Answer answer) {
    double highest = requireNonNull(answer.range()).hi();
    return answer.unheardZones().isEmpty()
        ? highest
        : answer.result().coverage().missing().parts().stream()
            .flatMap(
                part -> IntStream.range(0, part.sources().size()).mapToObj(part.assumed()::rangeOf))
            .mapToDouble(range -> range.hi())
            .max()
            .orElse(highest);
  }

  SourceHost source(String id) {
    return requireNonNull(sources.get(id));
  }

  Catalog catalog() {
    return truth.catalogHistory().catalog();
  }

  CatalogHistory catalogHistory() {
    return truth.catalogHistory();
  }

  CoordinatorHost ownerOf(String site) {
    int zone = requireNonNull(catalog().rosters().zoneNamed(site)).number();
    return world.coordinators().stream()
        .filter(host -> catalog().placement().owns(host.config().id(), zone))
        .findAny()
        .orElseThrow();
  }

  /** All that any coordinator has given. */
  List<Notice> notices() {
    return List.copyOf(notices);
  }

  Pages pages() {
    return truth.pages();
  }

  long nowUs() {
    return world.timeline().nowUs();
  }

  void submit(Command command) {
    writes.submit(command, outcome -> assertThat(outcome.kind()).isEqualTo(Outcome.Kind.DONE));
  }

  /** Lets time pass, and returns the answers given meanwhile. */
  List<Told> run(long forUs) {
    told.clear();
    world.timeline().runUntil(nowUs() + forUs);
    return List.copyOf(told);
  }

  static List<Answer> answersTo(String query, List<Told> told) {
    return told.stream().map(Told::answer).filter(answer -> answer.query().equals(query)).toList();
  }

  /** Lets time pass until it is so long after the next beat. */
  List<Told> runPastBeat(long byUs) {
    return run(Timetable.DEFAULT.beatAfter(nowUs()) + byUs - nowUs());
  }

  void set(String source, double value) {
    requireNonNull(series.get(source)).add(LOAD.name(), nowUs(), value);
    source(source).set(0, value);
  }

  /**
   * Impairs the links between a site's relays and the coordinators, and returns what mends them.
   */
  Runnable impairUplink(String site, Conditions conditions) {
    List<? extends Host> relays = world.relaysOf(site);
    return world
        .network()
        .impair(
            (from, to) ->
                (relays.contains(from) && to instanceof CoordinatorHost)
                    || (relays.contains(to) && from instanceof CoordinatorHost),
            conditions);
  }

  /** Kills a server for good, so that it holds no value from now on. */
  void scrap(String source) {
    source(source).kill();
    requireNonNull(series.get(source)).end(nowUs());
  }

  /** Reads a query's latest answer, and checks it like any other. */
  Answer read(CoordinatorHost host, String query) {
    CoordinatorApi coordinatorApi = host.coordinatorApi();
    Answer answer =
        coordinatorApi.latest(requireNonNull(coordinatorApi.catalog().queries().get(query)));
    requireNonNull(listeners.get(host)).onAnswers(List.of(answer));
    return answer;
  }

  /** Checks an answer as if it were the first of a coordinator that has just started. */
  void check(Answer answer) {
    new InvariantChecker(truth, world.coordinators().get(0)).onAnswers(List.of(answer));
  }

  /** Checks an answer as if it were the next of a coordinator that has been running. */
  void checkAsNext(Answer answer) {
    requireNonNull(listeners.get(world.coordinators().get(0))).onAnswers(List.of(answer));
  }

  /** Checks a roster as if a coordinator had just derived it from a recorded one. */
  void check(Roster derived) {
    new TrueAmendments(truth).check(derived, nowUs());
  }

  /** Holds answers to the model of the fleet too, which takes every host to be healthy. */
  void checkWhoCounts() {
    listeners.values().forEach(InvariantChecker::withFleetModel);
  }

  /** Has a client watch a query at one coordinator. */
  void watch(String query, CoordinatorHost host) {
    watchers.put(query, host);
    host.request(coordinatorApi -> coordinatorApi.watch(Set.of(query)));
  }

  void put(String id, String query) {
    submit(new Command.PutQuery(id, Query.parse(query)));
  }

  /** Puts a formula with the rest of its query, and has its answers checked. */
  void put(String id, GaugeFormula formula, String rest) {
    truth.formulas().put(Query.parse(formula.text() + rest).expression().toString(), formula);
    put(id, formula.text() + rest);
  }

  private void addSite(String site) {
    world.addRelay(site, OptionalLong.empty()).start();
    world.addRelay(site, OptionalLong.empty()).start();
    addSource(site + 1, site);
    addSource(site + 2, site);
  }

  /** A second agent with the id of another. */
  SourceHost addTwin(String id) {

    SourceHost twin = world.addSource(id, source(id).config());
    twin.start();
    twin.set(0, 100);
    truth.values().open(id, nowUs()).add(LOAD.name(), nowUs(), 100);
    return twin;
  }

  /** Starts an agent with a steady value, and a label that tells this run of it from others. */
  SourceHost startRun(String id, String site, int run) {
    return startRun(id, site, run, 100);
  }

  SourceHost startRun(String id, String site, int run, double value) {
    return start(id, site, SourceConfig.builder(id).label("run", "r" + run), value);
  }

  /** Starts an agent of one site that reports to another's relays. */
  SourceHost startElsewhere(String id, String site, String zone) {
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site).gauges(LOAD.name());
    world.relaysOf(zone).forEach(relay -> config.relay(relay.address()));
    SourceHost host = world.addSource(id, config.build());
    host.start();
    sources.put(id, host);
    series.put(id, truth.values().open(id, nowUs()));
    set(id, 100);
    return host;
  }

  SourceHost startWithDeclaredClock(String id, String site) {
    Duration error = Duration.ofNanos(CLOCK_ERROR_US * 1_000);
    return start(id, site, SourceConfig.builder(id).clockError(error), 100);
  }

  /** Starts an agent with a steady value, which declares a limit of its own. */
  SourceHost startWithLimit(String id, String site, double limit, double value) {
    return start(id, site, SourceConfig.builder(id).limit(LOAD.name(), limit), value);
  }

  /** Starts an agent that has a steady gauge, and an input of series beside it. */
  SourceHost startWithInput(String id, String site) {
    SourceHost host = start(id, site, SourceConfig.builder(id), 100);
    host.kill();
    host.addInput();
    host.start();
    Scrape empty = new Scrape.Builder(name -> true).build();
    world.timeline().every(SECOND_US, () -> host.publish(empty));
    return host;
  }

  /** Starts an agent that has no gauge. Any earlier one of its id must be dead. */
  SourceHost startWithoutGauge(String id, String site) {
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site);
    world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = world.addSource(id, config.build());
    host.start();
    Optional.ofNullable(series.get(id)).ifPresent(earlier -> earlier.end(nowUs()));
    return host;
  }

  /** Starts an agent that has a steady value as a series, and no gauge. */
  SourceHost startWithSeries(String id, String site, double value) {
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site);
    world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = world.addSource(id, config.build());
    host.addInput();
    host.start();
    truth.pages().noteSeriesOf(LOAD.name());
    series.put(id, truth.values().open(id, nowUs()));
    setSeries(id, value);
    world.timeline().every(SECOND_US, () -> host.publish(requireNonNull(scrapes.get(id))));
    return host;
  }

  /** Changes the series of a server that has no gauge, from its next scrape on. */
  void setSeries(String id, double value) {
    scrapes.put(id, new Scrape.Builder(name -> true).add(LOAD.name(), Labels.NONE, value).build());
    requireNonNull(series.get(id)).add(LOAD.name(), nowUs(), value);
  }

  private SourceHost start(String id, String site, SourceConfig.Builder config, double value) {
    config.label("site", site).gauges(LOAD.name());
    world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = world.addSource(id, config.build());
    host.start();
    sources.put(id, host);
    series.put(id, truth.values().open(id, nowUs()));
    set(id, value);
    return host;
  }

  private void addSource(String id, String site) {
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site).gauges(LOAD.name());
    world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = world.addSource(id, config.build());
    series.put(id, truth.values().open(id, nowUs()));
    SplittableRandom random = new SplittableRandom(id.hashCode());
    Runnable sample = () -> set(id, random.nextDouble(100, 110));
    // Half-way between beats, so that uncertainty about the time costs no width.
    world.timeline().after(BEAT_US / 2, () -> world.timeline().every(BEAT_US, sample));
    sources.put(id, host);
    host.start();
  }

  private AnswerListener listenTo(CoordinatorHost host) {
    InvariantChecker checker = new InvariantChecker(truth, host);
    listeners.put(host, checker);
    return new AnswerListener() {
      @Override
      public void onAnswers(List<Answer> answers) {
        checker.onAnswers(answers);
        answers.forEach(answer -> told.add(new Told(host, nowUs(), answer)));
      }

      @Override
      public boolean isWatched(String query) {
        return watchers.get(query) == host;
      }

      @Override
      public void onNotice(Notice notice) {
        checker.onNotice(notice);
        notices.add(notice);
      }

      @Override
      public void onDeleted(String query) {
        checker.onDeleted(query);
      }
    };
  }
}
