package io.leeway.simulation.replay;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Settings;
import io.leeway.catalog.state.TimeChange;
import io.leeway.coordinator.CoordinatorConfig;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.model.membership.Pins;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.TimedWorkers;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.World;
import io.leeway.simulation.world.Writes;
import io.leeway.workload.Fleet;
import io.leeway.workload.Operation;
import io.leeway.workload.Server;
import io.leeway.workload.Workload;
import io.leeway.workload.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Times one coordinator of a cluster that is too large to replay. It, its relays and its agents are
 * real. The {@link RestOfFleet} and the {@link StandInPeers} are made up, so no answer is judged.
 */
public final class LoneCoordinator {
  private static final long CLOCK_ERROR_US = 1_000;
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final int BEATS_TO_START = 2;
  private static final float SILENT_SHARE = 0.8f;

  private final World world = new World(1);
  private final Workload own;
  private final Deployment deployment;
  private final Changes changes;
  private final RestOfFleet rest;
  private final StandInPeers peers;
  private final Set<String> watched = new HashSet<>();
  private final List<Answer> answers = new ArrayList<>();

  /** The workload needs values only for the first coordinator's share of its sites. */
  public LoneCoordinator(Workload workload, int coordinators) {
    if (workload.gauges().isEmpty() || coordinators < 2) {
      throw new IllegalArgumentException("it needs a workload of gauges, and two coordinators");
    }
    Fleet fleet = workload.fleet();
    int cut = fleet.size() / coordinators;
    while (cut > 0 && fleet.server(cut).site().equals(fleet.server(cut - 1).site())) {
      cut--;
    }
    this.own =
        new Workload(
            workload.outline(),
            part(fleet, 0, cut),
            workload.values(),
            List.of(),
            List.of(),
            Optional.empty());
    Replay.Setup setup =
        new Replay.Setup(
            Allocator.PRICED, CLOCK_ERROR_US, OptionalLong.empty(), Settings.DEFAULT, 0, 1);
    this.deployment = new Deployment(world, own, setup, host -> new Watchers());
    this.changes = new Changes(world, own, deployment, new Writes(world));
    this.rest = new RestOfFleet(world, workload, part(fleet, cut, fleet.size()));
    this.peers = new StandInPeers(world, rest, coordinators - 1, CLOCK_ERROR_US);
    fillRoster();
    putQueries(workload, coordinators);
    world.log().compact(rest.catalog().toSnapshot());
  }

  /** Gives the coordinator so many threads that share its tasks. */
  public LoneCoordinator withWorkers(int count) {
    world.setWorkers(new TimedWorkers(count));
    return this;
  }

  /** Tells of each beat. After the calm ones, four fifths of the zones are silent. */
  public void run(int calmBeats, int silentBeats, Consumer<String> lines) {
    long stepUs = own.outline().stepUs();
    if ((calmBeats + silentBeats) * BEAT_US >= own.outline().durationUs()) {
      throw new IllegalArgumentException("the workload is too short for so many beats");
    }
    start();
    Timeline timeline = world.timeline();
    long startUs = timeline.nowUs();
    BeatCosts.start(world, BEAT_US, costs -> lines.accept(costs + "; " + takeAnswers()));
    timeline.after(
        calmBeats * BEAT_US,
        () ->
            rest.silence(
                peers
                    .ids()
                    .subList(
                        0,
                        Math.min(
                            peers.ids().size(),
                            Math.round((peers.ids().size() + 1) * SILENT_SHARE)))));
    for (int step = 0; step * stepUs <= (calmBeats + silentBeats) * BEAT_US; step++) {
      rest.onStep(step, own.fleet().size());
      for (int source : deployment.sourcesByPhase()) {
        timeline.runUntil(startUs + own.dueUs(step, source));
        changes.make(step, source);
        setValues(step, source);
      }
    }
  }

  private void start() {
    Timeline timeline = world.timeline();
    rest.sample(0, own.fleet().size());
    peers.start();
    world.coordinators().forEach(Host::start);
    world.relays().forEach(Host::start);
    timeline.runUntil(timeline.nowUs() + BEAT_US);
    for (int source : deployment.sourcesByPhase()) {
      if (own.fleet().isOriginal(source)) {
        setValues(0, source);
        deployment.server(source).join();
      }
    }
    // Each line of costs then begins just before a beat.
    timeline.runUntil(timeline.nowUs() + BEATS_TO_START * BEAT_US - own.outline().stepUs() / 2);
  }

  private void setValues(int step, int source) {
    for (int metric = 0; metric < own.outline().metrics().size(); metric++) {
      deployment.source(source).set(metric, own.values().get(step, source, metric));
    }
  }

  /** A new zone goes to the coordinator with the least load, so the real one's are opened first. */
  private void fillRoster() {
    for (var gauge : own.gauges()) {
      rest.commit(
          new Command.DeclareMetric(
              new Metric(gauge.name(), "", gauge.min(), gauge.max(), gauge.resolution())));
    }
    activate(world.coordinators().get(0).config());
    for (Zone zone : deployment.zones()) {
      rest.commit(new FleetChange.PinZone(zone.name(), new Pins(zone.pins(own.fleet()))));
      rest.commit(new Command.Enrol(zone.name(), rest.originalsOf(zone, own.fleet())));
    }
    peers.configs().forEach(this::activate);
    String real = world.coordinators().get(0).config().id();
    rest.commit(new Command.Drain(real, true));
    rest.enrol();
    rest.commit(new Command.Drain(real, false));
    List<Command.Measure.Distance> distances =
        rest.catalog().rosters().latest().zones().stream()
            .map(zone -> new Command.Measure.Distance(zone.number(), 0))
            .toList();
    peers.ids().forEach(id -> rest.commit(new Command.Measure(id, distances)));
    rest.commit(new TimeChange.SettleRoster(rest.catalog().revision(), world.timeline().nowUs()));
  }

  private void activate(CoordinatorConfig config) {
    rest.commit(new Command.Announce(config.id(), config.address(), config.httpAddress()));
    rest.commit(new Command.Activate(config.id()));
  }

  private void putQueries(Workload workload, int coordinators) {
    Map<String, Integer> clients = workload.clientByQuery();
    for (Operation operation : workload.operations()) {
      if (operation.step() == 0 && operation instanceof Operation.Put put) {
        rest.commit(new Command.PutQuery(put.id(), Query.parse(put.text())));
        int coordinator = requireNonNull(clients.get(put.id())) % coordinators;
        peers.add(requireNonNull(rest.catalog().queries().get(put.id())), coordinator - 1);
        if (coordinator == 0) {
          watched.add(put.id());
        }
      }
    }
  }

  /** Counts the watched queries by their latest answers. */
  private String takeAnswers() {
    Map<String, String> verdicts = new HashMap<>();
    answers.forEach(
        answer ->
            verdicts.put(
                answer.query(),
                answer.mayBeActedOn() ? "usable" : String.valueOf(answer.reason())));
    Map<String, Integer> counts = new TreeMap<>();
    watched.forEach(query -> counts.merge(verdicts.getOrDefault(query, "none"), 1, Integer::sum));
    String line = answers.size() + " answers, of the watched " + counts;
    answers.clear();
    return line;
  }

  private static Fleet part(Fleet fleet, int from, int until) {
    List<Server> servers = fleet.servers().subList(from, until);
    Set<String> ids = servers.stream().map(Server::id).collect(Collectors.toSet());
    return new Fleet(
        servers, fleet.changes().stream().filter(change -> ids.contains(change.id())).toList());
  }

  /** The clients of the real coordinator. */
  private final class Watchers implements AnswerListener {
    @Override
    public void onAnswers(List<Answer> news) {
      answers.addAll(news);
    }

    @Override
    public Stream<String> watchedQueries() {
      return watched.stream();
    }

    @Override
    public boolean isWatched(String query) {
      return watched.contains(query);
    }

    @Override
    public boolean wantsEstimates(String query) {
      return isWatched(query);
    }

    @Override
    public void onNotice(Notice notice) {}

    @Override
    public void onDeleted(String query) {}
  }
}
