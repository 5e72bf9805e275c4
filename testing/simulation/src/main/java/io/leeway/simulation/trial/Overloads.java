package io.leeway.simulation.trial;

import io.leeway.simulation.truth.Disturbances;
import io.leeway.simulation.world.CoordinatorHost;

/** Adds many queries, and slows the coordinators' processors by turns until the calm. */
final class Overloads {
  private static final int QUERIES = 100;
  private static final long FROM_US = 8_000_000;
  private static final long MEAN_GAP_US = 10_000_000;
  private static final long FASTEST_STEP_US = 1_000;
  private static final long SLOWEST_STEP_US = 8_000;

  private final TrialContext context;
  private final SeededRandom random;
  private final Users users;

  Overloads(TrialContext context, SeededRandom random, Users users) {
    this.context = context;
    this.random = random;
    this.users = users;
  }

  void start() {
    context.timeline().after(FROM_US, this::begin);
    context.timeline().at(context.calmFromUs(), () -> setSteps(0));
  }

  private void begin() {
    users.putMany("load", QUERIES);
    context
        .truth()
        .fleet()
        .disturbances()
        .add(Disturbances.Kind.HOSTS, context.nowUs(), context.calmFromUs());
    slowDown();
    context.nowAndThen(random, MEAN_GAP_US, this::slowDown);
  }

  private void slowDown() {
    setSteps(random.spreadUs(FASTEST_STEP_US, SLOWEST_STEP_US));
  }

  private void setSteps(long stepUs) {
    for (CoordinatorHost host : context.world().coordinators()) {
      long ownUs = random.of(0.25) ? stepUs / 4 : stepUs;
      context.trace().note("each step of", host, "takes", ownUs, "us");
      host.processor().setStepUs(ownUs);
    }
  }
}
