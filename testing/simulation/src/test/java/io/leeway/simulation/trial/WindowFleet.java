package io.leeway.simulation.trial;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.invariant.TrueWindows;
import io.leeway.simulation.truth.TrueSteps;
import io.leeway.simulation.truth.TrueSteps.Span;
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
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * A small fleet with three coordinators and some windows, whose every answer is held to {@link
 * TrueWindows}. It sets its servers' values half-way between beats, and so knows the truth. A
 * server has values of zero while it joins or leaves, so the truth needs no roster.
 */
final class WindowFleet {
  static final long SECOND_US = 1_000_000;

  private static final long LEVEL = 60;
  private static final long QUIET_US = 5 * SECOND_US;
  private static final long RECOVERY_US = 30 * SECOND_US;
  private static final int BEATS_TO_JOIN = 30;
  private static final String TOLERANCE = " tolerate 2 missing";

  /**
   * The fleet's and the windows' sizes.
   *
   * @param peakS the length of the alert's window
   */
  record Shape(
      long leaseUs, List<String> sites, int servers, long stepS, long lengthS, long peakS) {}

  private static final class Server {
    final String site;
    final SourceHost host;
    final long servesFromUs;
    boolean isLeaving;
    long all;
    long bad;

    Server(String site, SourceHost host, long servesFromUs) {
      this.site = site;
      this.host = host;
      this.servesFromUs = servesFromUs;
    }
  }

  final World world;
  final SplittableRandom random;

  /** By query, at how many beats a client could act on it, or had a verdict. */
  final Map<String, Long> usableBeats = new TreeMap<>();

  long beats;
  long answersChecked;

  private final Shape shape;
  private final Timetable timetable;
  private final Writes writes;
  private final TrueSteps steps;
  private final TrueWindows invariant;
  private final List<Server> servers = new ArrayList<>();
  private final Map<Host, Map<String, Answer>> latest = new HashMap<>();
  private int recorded;
  private int hired;

  /** When a coordinator was last down or cut off. */
  private long disturbedUs;

  /** Steps from before this time may have gone from every disk. */
  private long destroyedUs;

  /** Returns once the queries have been put. */
  WindowFleet(long seed, Shape shape) {
    this.shape = shape;
    this.world = new World(seed);
    this.random = new SplittableRandom(~seed);
    this.timetable = new Timetable(shape.leaseUs);
    this.writes = new Writes(world);
    this.steps = new TrueSteps(World.START_US, shape.stepS * SECOND_US);
    this.invariant = new TrueWindows(steps);
    for (int count = 0; count < 3; count++) {
      world.addCoordinator(1_000, Allocator.PRICED, this::listenTo).start();
    }
    submit(new Command.DeclareMetric(new Metric("all", "", 0, 1_000, 1)));
    submit(new Command.DeclareMetric(new Metric("bad", "", 0, 100, 1)));
    submit(new Command.Configure(new Settings(timetable, 0, 0)));
    for (String site : shape.sites) {
      world.addRelay(site, OptionalLong.empty()).start();
      world.addRelay(site, OptionalLong.empty()).start();
    }
    LongStream.range(0, shape.servers).forEach(unused -> hire());
    world.timeline().at(timetable.beatAfter(nowUs()) - timetable.beatUs() / 2, this::betweenBeats);
    run((BEATS_TO_JOIN + 2) * timetable.beatUs());

    String window = "[%ds:%ds]".formatted(shape.lengthS, shape.stepS);
    String budget = "sum_over_time(sum(bad)%1$s) / sum_over_time(sum(all)%1$s)".formatted(window);
    put("witness", "sum(all) within 1%");
    put("budget", budget + " within 5%" + TOLERANCE);
    put("sites", "avg_over_time(sum by (site) (all)" + window + ") within 1%");
    put(
        "peak",
        "max_over_time(max(bad)[%ds:%ds]) > %d%s"
            .formatted(shape.peakS, shape.stepS, LEVEL, TOLERANCE));
    destroyedUs = nowUs() + RECOVERY_US + steps.stepUs();
  }

  long nowUs() {
    return world.timeline().nowUs();
  }

  void run(long forUs) {
    world.timeline().runUntil(nowUs() + forUs);
  }

  List<CoordinatorHost> coordinators() {
    return world.coordinators();
  }

  CoordinatorHost anyCoordinator() {
    return coordinators().get(random.nextInt(coordinators().size()));
  }

  /** Returns a coordinator's last answer to a query. */
  Answer latest(CoordinatorHost host, String query) {
    return requireNonNull(requireNonNull(latest.get(host)).get(query));
  }

  /** Stops some coordinators, does something after a while, and starts them again. */
  void restart(List<CoordinatorHost> hosts, long downUs, Runnable meanwhile) {
    disturbedUs = Long.MAX_VALUE;
    hosts.forEach(random.nextBoolean() ? Host::kill : Host::losePower);
    run(downUs);
    meanwhile.run();
    for (CoordinatorHost host : hosts) {
      host.start();
      run(random.nextLong(SECOND_US));
    }
    disturbedUs = nowUs();
  }

  /** Cuts a coordinator off from every other host, and from the catalog. */
  void cutOff(CoordinatorHost host, long forUs) {
    disturbedUs = Long.MAX_VALUE;
    List<Runnable> mends =
        List.of(
            world.network().impair((from, to) -> from == host || to == host, Conditions.CUT),
            world.log().impair((from, way) -> from == host, Conditions.CUT));
    run(forUs);
    mends.forEach(Runnable::run);
    disturbedUs = nowUs();
  }

  /** Notes that the steps until now may be on no disk. */
  void noteDestruction() {
    destroyedUs = nowUs() + steps.stepUs();
  }

  /** Has a server leave, and another join. */
  void replaceAServer() {
    Server old = servers.get(random.nextInt(servers.size()));
    if (!old.isLeaving && old.host.isAlive() && old.servesFromUs < nowUs()) {
      old.isLeaving = true;
      hire();
      world.timeline().after(2 * timetable.beatUs(), () -> retire(old));
    }
  }

  /** Stops a server's agent for a while, in which its values go on. */
  void silenceAServer(long forUs) {
    Server server = servers.get(random.nextInt(servers.size()));
    if (!server.isLeaving && servers.stream().allMatch(one -> one.host.isAlive())) {
      server.host.kill();
      world.timeline().after(forUs, server.host::start);
    }
  }

  private void retire(Server server) {
    writes.submit(
        new Command.Retire(List.of(server.host.config().id())), outcome -> servers.remove(server));
    server.host.kill();
  }

  private void hire() {
    String site = shape.sites.get(hired % shape.sites.size());
    String id = "s" + hired++;
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site).gauges("all", "bad");
    world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = world.addSource(id, config.build());
    host.set(0, 0);
    host.set(1, 0);
    host.start();
    servers.add(new Server(site, host, nowUs() + BEATS_TO_JOIN * timetable.beatUs()));
  }

  private void betweenBeats() {
    long beatUs = timetable.beatAfter(nowUs());
    countUsable(beatUs - timetable.beatUs());
    // About every other window of the alert has a spike at one of its steps.
    boolean hasSpike = random.nextLong(2 * shape.peakS / shape.stepS) == 0;
    Server spiking = servers.get(random.nextInt(servers.size()));
    for (Server server : servers) {
      boolean serves = !server.isLeaving && server.servesFromUs < nowUs();
      server.all = serves ? random.nextLong(400, 600) : 0;
      server.bad = serves ? (hasSpike && server == spiking ? 90 : random.nextLong(20, 40)) : 0;
      server.host.set(0, (double) server.all);
      server.host.set(1, (double) server.bad);
    }
    for (; steps.timeOf(recorded) < beatUs + timetable.beatUs(); recorded++) {
      record(recorded, beatUs);
    }
    world.timeline().after(timetable.beatUs(), this::betweenBeats);
  }

  private void record(int step, long beatUs) {
    steps.add("all", sumOf(server -> server.all));
    steps.add("bad", sumOf(server -> server.bad));
    steps.add("max", servers.stream().mapToLong(server -> server.bad).max().orElseThrow());
    shape.sites.forEach(site -> steps.add(site, sumOf(one -> one.site.equals(site) ? one.all : 0)));
    world
        .timeline()
        .at(
            beatUs + SECOND_US,
            () -> {
              if (coordinators().stream().allMatch(host -> hasSeen(host, beatUs))) {
                world.timeline().after(QUIET_US, () -> maybeMarkSeen(step, beatUs));
              }
            });
  }

  private boolean hasSeen(CoordinatorHost host, long beatUs) {
    Answer answer = latest.getOrDefault(host, Map.of()).get("witness");
    return answer != null
        && answer.timestampUs() == beatUs
        && answer.status() != Status.UNAVAILABLE
        && answer.mayBeActedOn()
        && answer.missing() == 0;
  }

  private void maybeMarkSeen(int step, long beatUs) {
    if (disturbedUs < beatUs - QUIET_US) {
      steps.markSeen(step);
    }
  }

  private long sumOf(ToLongFunction<Server> value) {
    return servers.stream().mapToLong(value).sum();
  }

  /** The client reads from the first coordinator that is healthy. */
  private void countUsable(long beatUs) {
    beats++;
    coordinators().stream()
        .filter(CoordinatorHost::isHealthy)
        .findFirst()
        .map(latest::get)
        .orElse(Map.of())
        .forEach(
            (query, answer) -> {
              AlertState state = answer.result().alert();
              if (answer.timestampUs() == beatUs
                  && (state == null ? answer.mayBeActedOn() : state != AlertState.UNKNOWN)) {
                usableBeats.merge(query, 1L, Long::sum);
              }
            });
  }

  private void check(Answer answer) {
    answersChecked++;
    long beatUs = timetable.beatAtOrBefore(answer.timestampUs());
    Span span = steps.spanOf(shape.lengthS * SECOND_US, beatUs);
    switch (answer.query()) {
      case "budget" -> {
        double truth = (double) steps.of("bad", span).getSum() / steps.of("all", span).getSum();
        invariant.checkValue(answer.result(), truth, span, answer);
        if (disturbedUs < beatUs - RECOVERY_US && destroyedUs < steps.timeOf(span.from())) {
          invariant.checkKept(answer.result(), span, answer);
        }
      }
      case "sites" -> {
        for (Answer.Group group : answer.groups()) {
          double truth = steps.of(requireNonNull(group.labels().get("site")), span).getAverage();
          invariant.checkValue(group.result(), truth, span, answer);
        }
      }
      case "peak" ->
          invariant.checkPeak(
              answer.result(), "max", LEVEL, steps.spanOf(shape.peakS * SECOND_US, beatUs), answer);
      default -> answersChecked--;
    }
  }

  private void put(String id, String query) {
    submit(new Command.PutQuery(id, Query.parse(query)));
  }

  private void submit(Command command) {
    writes.submit(
        command,
        outcome -> {
          if (outcome.kind() != Outcome.Kind.DONE) {
            throw new IllegalStateException(command + " was refused: " + outcome);
          }
        });
  }

  private AnswerListener listenTo(CoordinatorHost host) {
    Map<String, Answer> own = new HashMap<>();
    latest.put(host, own);
    return new AnswerListener() {
      @Override
      public void onAnswers(List<Answer> answers) {
        for (Answer answer : answers) {
          own.put(answer.query(), answer);
          check(answer);
        }
      }

      @Override
      public void onNotice(Notice notice) {}

      @Override
      public void onDeleted(String query) {}
    };
  }
}
