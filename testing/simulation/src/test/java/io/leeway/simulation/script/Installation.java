package io.leeway.simulation.script;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.invariant.InvariantChecker;
import io.leeway.simulation.truth.Page;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.truth.Values;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Three coordinators, and the sites and sources that a script adds. Between commands it is halfway
 * from one beat's deadline to the next beat. Every invariant is checked throughout.
 */
final class Installation {
  private static final long CLOCK_ERROR_US = 1_000;
  private static final long REST_US = 1_000_000;
  private static final long MOMENT_US = 20_000;

  private static final long PAGE_EVERY_US = 450_000;

  /** For a new source or metric to be enrolled, heard and given its filters. */
  private static final int BEATS_TO_JOIN = 5;

  private static final String LIMIT = ".limit";
  private static final String WITHOUT = "without";

  private record Server(SourceHost host, Values.Series series, Map<String, Double> values) {}

  private final World world = new World(1);
  private final Truth truth = Truth.of(world);
  private final Writes writes = new Writes(world);
  private final List<String> metrics = new ArrayList<>();
  private final Map<String, Server> servers = new HashMap<>();
  private final Map<String, Runnable> cuts = new HashMap<>();
  private final Map<String, List<Page.Line>> pages = new HashMap<>();
  private final Set<String> scraped = new TreeSet<>();
  private final Set<String> failed = new TreeSet<>();
  private final Set<String> notices = new TreeSet<>();

  Installation() {
    for (int i = 0; i < 3; i++) {
      world.addCoordinator(CLOCK_ERROR_US, Allocator.PRICED, this::listenTo).start();
    }
    runBeats(2);
  }

  void declare(Metric metric) {
    if (!metrics.contains(metric.name())) {
      metrics.add(metric.name());
    }
    submit(new Command.DeclareMetric(metric));
  }

  /**
   * Each pair gives a label or, if it names a metric, a first value or a limit. Each site is a
   * zone. The agent has every declared metric as a gauge, but for those that "without" lists. If
   * the server is running, its agent is restarted.
   */
  void enrol(String id, Map<String, String> pairs) {
    String site = requireNonNull(pairs.get("site"), "a source needs a site");
    if (world.relaysOf(site).isEmpty()) {
      world.addRelay(site, OptionalLong.empty()).start();
    }
    SourceConfig.Builder config =
        SourceConfig.builder(id).relay(world.relaysOf(site).get(0).address());
    List<String> lacking = List.of(pairs.getOrDefault(WITHOUT, "").split(",", -1));
    metrics.stream().filter(name -> !lacking.contains(name)).forEach(config::gauges);
    pairs.keySet().stream()
        .filter(name -> !metrics.contains(name) && !name.endsWith(LIMIT) && !name.equals(WITHOUT))
        .forEach(name -> config.label(name, requireNonNull(pairs.get(name))));
    metrics.stream()
        .filter(name -> pairs.containsKey(name + LIMIT))
        .forEach(name -> config.limit(name, Double.parseDouble(pairs.get(name + LIMIT))));
    Server earlier = servers.get(id);
    if (earlier != null) {
      earlier.host().kill();
      earlier.series().end(nowUs());
    }
    SourceHost host = world.addSource(id, config.build());
    servers.put(id, new Server(host, truth.values().open(id, nowUs()), new HashMap<>()));
    if (pages.containsKey(id)) {
      host.addInput();
      if (scraped.add(id)) {
        world.timeline().every(PAGE_EVERY_US, () -> publish(id));
      }
    }
    host.start();
    metrics.stream()
        .filter(pairs::containsKey)
        .forEach(name -> set(id, name, Double.parseDouble(pairs.get(name))));
    runBeats(BEATS_TO_JOIN);
  }

  /** Replaces all of a server's series. The first call must come before it is enrolled. */
  void setPage(String id, List<Page.Line> lines) {
    lines.forEach(line -> truth.pages().noteSeriesOf(line.metric()));
    lines.stream()
        .filter(line -> !line.labelValue().isEmpty())
        .forEach(line -> truth.pages().noteLabelledSeriesOf(line.metric()));
    pages.put(id, lines);
    failed.remove(id);
  }

  /** Makes a server's page unreadable until it is set again. */
  void failExporter(String id) {
    failed.add(id);
  }

  private void publish(String id) {
    Server server = server(id);
    List<Page.Line> lines = requireNonNull(pages.get(id));
    if (failed.contains(id)) {
      server.host().failInput();
      return;
    }
    server.host().publish(new Page(id, Map.of(), lines, true));
    // A metric that is a gauge on other servers has this value here.
    lines.stream()
        .filter(line -> line.labelValue().isEmpty())
        .filter(line -> !server.host().config().gauges().contains(line.metric()))
        .forEach(line -> server.series().add(line.metric(), nowUs(), line.value()));
  }

  void set(String id, String metric, double value) {
    Server server = server(id);
    server.values().put(metric, value);
    server.series().add(metric, nowUs(), value);
    server.host().set(server.host().config().gauges().indexOf(metric), value);
  }

  /** The value comes and goes between two beats. */
  void spike(String id, String metric, double value) {
    double usual = requireNonNull(server(id).values().get(metric));
    set(id, metric, value);
    world.timeline().runUntil(nowUs() + MOMENT_US);
    set(id, metric, usual);
  }

  void cut(String id) {
    Host host = server(id).host();
    cuts.put(id, world.network().impair((from, to) -> from == host || to == host, Conditions.CUT));
  }

  void mend(String id) {
    requireNonNull(cuts.remove(id)).run();
  }

  /** Restores a server as a backup that was taken now would have it. */
  void restore(String id) {
    RosterHistory rosters = truth.catalogHistory().catalog().rosters();
    submit(
        new FleetChange.RestoreZone(
            requireNonNull(rosters.zoneOf(id)).name(),
            List.of(requireNonNull(rosters.member(id)))));
  }

  /** Opens an alert's page with no count of members, as the conversion of an old catalog does. */
  void convertPage(String id) {
    Catalog catalog = world.coordinators().get(0).coordinatorApi().catalog();
    var page = catalog.pages().rowOf(id, new TreeMap<>()).opened(nowUs(), Excused.NOBODY, 0);
    submit(
        new PageChange.Write(
            List.of(PageChange.Row.of(requireNonNull(catalog.queries().get(id)), page))));
  }

  /** The servers are switched off too, or they would enrol again. */
  void retire(List<String> ids) {
    ids.forEach(id -> server(id).host().kill());
    submit(new Command.Retire(ids));
  }

  /** All at once, so that none remembers anything. */
  /** Returns the ids of the alerts that have an active page. */
  List<String> paged() {
    Catalog catalog = world.coordinators().get(0).coordinatorApi().catalog();
    return catalog.queries().keySet().stream()
        .filter(id -> catalog.pages().of(id).values().stream().anyMatch(row -> row.isActive()))
        .toList();
  }

  void restartRelays() {
    world.relays().forEach(Host::kill);
    world.relays().forEach(Host::start);
  }

  void restartCoordinators() {
    world.coordinators().forEach(Host::kill);
    world.coordinators().forEach(Host::start);
  }

  Outcome submit(Command command) {
    List<Outcome> outcomes = new ArrayList<>();
    writes.submit(command, outcomes::add);
    while (outcomes.isEmpty()) {
      world.timeline().runUntil(nowUs() + 1_000);
    }
    return outcomes.get(0);
  }

  void runBeats(int beats) {
    for (int i = 0; i < beats; i++) {
      world.timeline().runUntil(Timetable.DEFAULT.beatAfter(nowUs()) + REST_US);
    }
  }

  /** Each coordinator's, which must be for the last beat. */
  List<Answer> answers(String id) {
    List<Answer> answers = latestAnswers(id);
    assertThat(answers)
        .allMatch(answer -> answer.timestampUs() == Timetable.DEFAULT.beatAtOrBefore(nowUs()));
    return answers;
  }

  /** Each coordinator's, for whatever instant. */
  List<Answer> latestAnswers(String id) {
    StandingQuery query =
        requireNonNull(truth.catalogHistory().catalog().queries().get(id), "no such query");
    return world.coordinators().stream().map(host -> host.coordinatorApi().latest(query)).toList();
  }

  /** Those since the last call, each as "QUERY [LABEL=VALUE ...] SOURCE [firing]". */
  List<String> takeNotices() {
    List<String> taken = List.copyOf(notices);
    notices.clear();
    return taken;
  }

  private AnswerListener listenTo(CoordinatorHost host) {
    InvariantChecker checker = new InvariantChecker(truth, host);
    return new AnswerListener() {
      @Override
      public void onAnswers(List<Answer> answers) {
        checker.onAnswers(answers);
      }

      @Override
      public void onNotice(Notice notice) {
        checker.onNotice(notice);
        StringJoiner words = new StringJoiner(" ").add(notice.query());
        notice.labels().forEach((name, value) -> words.add(name + "=" + value));
        notices.add(words.add(notice.source()) + (notice.firing() ? " firing" : ""));
      }

      @Override
      public void onDeleted(String query) {
        checker.onDeleted(query);
      }
    };
  }

  private Server server(String id) {
    return requireNonNull(servers.get(id), "no such source");
  }

  private long nowUs() {
    return world.timeline().nowUs();
  }
}
