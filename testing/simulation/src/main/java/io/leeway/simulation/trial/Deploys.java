package io.leeway.simulation.trial;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Settings;
import io.leeway.model.query.Selector;
import io.leeway.model.roster.Member;
import io.leeway.simulation.invariant.ExpectedSources;
import io.leeway.simulation.invariant.MetricRetention;
import io.leeway.simulation.invariant.RetirementLimits;
import io.leeway.simulation.truth.CatalogHistory;
import io.leeway.simulation.world.Writes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whoever rolls out changes: starts maintenance, edits the inventory, and changes agents' gauges.
 */
final class Deploys {
  private static final long TIDY_EVERY_US = 1_000_000;
  private static final List<String> WINDOWS = List.of("w1", "w2", "w3");
  private static final List<String> NEVER_STARTED = List.of("x1", "x2");

  private final TrialContext context;
  private final SeededRandom random;
  private final Writes writes;
  private final Fleet fleet;
  private int unfinished;

  Deploys(TrialContext context, SeededRandom random, Writes writes, Fleet fleet) {
    this.context = context;
    this.random = random;
    this.writes = writes;
    this.fleet = fleet;
  }

  /** Half of all trials have no deploys. */
  void start() {
    CatalogHistory history = context.truth().catalogHistory();
    new RetirementLimits().follow(history);
    new ExpectedSources().follow(history);
    new MetricRetention().follow(history);
    if (random.of(0.5)) {
      List<Runnable> actions =
          random.some(
              List.of(
                  this::takeOutById,
                  this::takeOutBySelector,
                  this::endEarly,
                  this::expect,
                  this::stopExpecting,
                  this::dropGauge,
                  this::recruitWithoutGauge,
                  this::loseServer),
              0.5);
      context.nowAndThen(
          random, random.spreadUs(700_000, 6_000_000), () -> random.pick(actions).run());
      context.timeline().every(TIDY_EVERY_US, this::tidyUp);
    }
  }

  boolean isIdle() {
    return unfinished == 0;
  }

  private void takeOutById() {
    takeOut(random.some(fleet.servers(), 0.2).stream().map(Server::id).toList(), null);
  }

  private void takeOutBySelector() {
    takeOut(List.of(), Selector.parse("{pool=\"" + random.pick(Fleet.POOLS) + "\"}"));
  }

  /** Nobody ends it in the calm, so the cluster recovers only if it ends by itself. */
  private void takeOut(List<String> sources, @Nullable Selector selector) {
    submit(
        new FleetChange.StartMaintenance(
            random.pick(WINDOWS), sources, selector, random.between(1, 6_000_000), ""));
  }

  private void endEarly() {
    submit(new FleetChange.EndMaintenance(random.pick(WINDOWS), ""));
  }

  /** The labels may differ from those of the agents. */
  private void expect() {
    submit(
        new FleetChange.Expect(
            someIds().stream().map(id -> Member.unheard(id, someLabels())).toList()));
  }

  private void stopExpecting() {
    submit(new FleetChange.StopExpecting(someIds()));
  }

  private List<String> someIds() {
    return random.some(
        Stream.concat(fleet.servers().stream().map(Server::id), NEVER_STARTED.stream()).toList(),
        0.4);
  }

  private SortedMap<String, String> someLabels() {
    return new TreeMap<>(
        Map.of("site", random.pick(fleet.zones()), "pool", random.pick(Fleet.POOLS)));
  }

  private void dropGauge() {
    Server server = random.pick(fleet.servers());
    if (server.isStaying() && server.host().isRunning()) {
      List<String> all = server.metricNames();
      fleet.reinstall(server, all.subList(0, all.size() - 1));
    }
  }

  private void recruitWithoutGauge() {
    fleet.recruit(random.pick(fleet.zones()), fleet.metrics().size() - 1);
  }

  /**
   * With automatic retirement on, so that servers which die one by one come up against its limits.
   */
  private void loseServer() {
    Server server = random.pick(fleet.servers());
    Settings now = context.catalog().settings();
    if (now.retireAfterUs() == 0) {
      submit(
          new Command.Configure(
              new Settings(now.timetable(), 2 * now.timetable().leaseUs(), now.estimateBudget())));
    } else if (server.isStaying() && server.host().isRunning()) {
      context.trace().note("scraps", server.host());
      server.go();
    }
  }

  /** In the calm, clears the inventory and gives every agent all its gauges. */
  private void tidyUp() {
    if (!context.isCalm() || !isIdle()) {
      return;
    }
    Set<String> expected = context.catalog().fleet().inventory().keySet();
    if (!expected.isEmpty()) {
      submit(new FleetChange.StopExpecting(List.copyOf(expected)));
    }
    for (Server server : fleet.servers()) {
      if (server.isStaying() && !server.host().config().gauges().equals(server.metricNames())) {
        fleet.reinstall(server, server.metricNames());
      }
    }
  }

  private void submit(Command command) {
    unfinished++;
    writes.submit(command, outcome -> unfinished--);
  }
}
