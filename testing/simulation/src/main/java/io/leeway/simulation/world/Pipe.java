package io.leeway.simulation.world;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * An ordered channel that retries at a steady rate, as the catalog's client does by reconnecting.
 * What is lost holds up all that follows it.
 */
final class Pipe {
  private static final long RETRANSMIT_US = 200_000;

  private record Segment(long dueUs, Runnable arrival) {}

  private final World world;
  private final Supplier<Conditions> conditions;
  private final Deque<Segment> inFlight = new ArrayDeque<>();

  Pipe(World world, Supplier<Conditions> conditions) {
    this.world = world;
    this.conditions = conditions;
  }

  void send(Runnable arrival) {
    long dueUs = world.timeline().nowUs() + conditions.get().drawDelayUs(world.random());
    inFlight.add(new Segment(dueUs, arrival));
    if (inFlight.size() == 1) {
      world.timeline().at(dueUs, this::deliver);
    }
  }

  private void deliver() {
    if (conditions.get().loses(world.random())) {
      world.timeline().after(RETRANSMIT_US, this::deliver);
      return;
    }
    Segment segment = inFlight.remove();
    if (!inFlight.isEmpty()) {
      world.timeline().at(inFlight.element().dueUs(), this::deliver);
    }
    segment.arrival().run();
  }
}
