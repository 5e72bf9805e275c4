package io.leeway.simulation.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps the fleet in motion: servers join, say goodbye, crash, restart, change labels and get
 * twins.
 */
final class Autoscaler {
  /** Each twin doubles the accounts of the truth. */
  private static final int MOST_TWINS_AT_ONCE = 2;

  private static final int LARGEST_BATCH = 4;
  private static final long LONGEST_ABSENCE_US = 8_000_000;

  private final TrialContext context;
  private final SeededRandom random;
  private final Operator operator;
  private final Fleet fleet;
  private final int usualSize;
  private int twins;

  Autoscaler(TrialContext context, SeededRandom random, Operator operator, Fleet fleet) {
    this.context = context;
    this.random = random;
    this.operator = operator;
    this.fleet = fleet;
    this.usualSize = fleet.servers().size();
  }

  /** Every seed has joins and goodbyes, and each has some of the rest. */
  void start() {
    List<Consumer<Server>> actions = new ArrayList<>(List.of(this::resize, this::resize));
    actions.addAll(
        random.some(List.of(operator::scrap, this::restart, fleet::reinstall, this::twin), 0.6));
    long beatUs = context.scale().timetable().beatUs();
    context.nowAndThen(
        random, random.spreadUs(beatUs / 9, beatUs), () -> act(random.pick(actions)));
  }

  private void act(Consumer<Server> action) {
    List<Server> running = running();
    if (running.isEmpty()) {
      grow();
    } else {
      // The newest server is the likeliest to be caught halfway through joining.
      action.accept(random.of(0.3) ? running.get(running.size() - 1) : random.pick(running));
    }
  }

  private List<Server> running() {
    return fleet.servers().stream()
        .filter(server -> server.isStaying() && server.host().isRunning())
        .toList();
  }

  private void resize(Server spare) {
    if (random.of(running().size() > usualSize ? 0.85 : 0.4)) {
      operator.shutDown(spare);
    } else {
      grow();
    }
  }

  private void grow() {
    String zone = random.pick(fleet.zones());
    for (int left = random.of(0.2) ? LARGEST_BATCH : 1; left > 0; left--) {
      fleet.recruit(zone);
    }
  }

  private void restart(Server server) {
    context.trace().note("restarts", server.host());
    server.host().kill();
    soon(server::revive);
  }

  private void twin(Server server) {
    if (twins < MOST_TWINS_AT_ONCE) {
      twins++;
      Server twin = fleet.twinOf(server);
      soon(
          () -> {
            twins--;
            twin.go();
          });
    }
  }

  private void soon(Runnable action) {
    long delayUs = random.spreadUs(50_000, LONGEST_ABSENCE_US);
    context.timeline().at(Math.min(context.nowUs() + delayUs, context.calmFromUs()), action);
  }
}
