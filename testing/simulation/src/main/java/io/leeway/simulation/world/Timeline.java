package io.leeway.simulation.world;

import java.util.PriorityQueue;

/** True time, in Unix microseconds, and what is due to happen. Ties run in the order scheduled. */
public final class Timeline {
  private record Event(long atUs, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atUs != other.atUs ? Long.compare(atUs, other.atUs) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowUs;
  private long nextEventUs = Long.MAX_VALUE;
  private long scheduled;
  private boolean isInTurn;

  Timeline(long startUs) {
    this.nowUs = startUs;
  }

  public long nowUs() {
    return nowUs;
  }

  /** A time that has passed means now. */
  public void at(long atUs, Runnable action) {
    Event event = new Event(Math.max(atUs, nowUs), scheduled++, action);
    events.add(event);
    nextEventUs = Math.min(nextEventUs, event.atUs());
  }

  public void after(long delayUs, Runnable action) {
    at(nowUs + delayUs, action);
  }

  /** Repeats for ever, starting one period from now. */
  public void every(long periodUs, Runnable action) {
    after(
        periodUs,
        () -> {
          action.run();
          every(periodUs, action);
        });
  }

  /**
   * Runs work during which time may pass for its own host alone, and returns when it ends. What it
   * sends leaves at the time that it has reached.
   */
  long runTurn(Runnable work) {
    long beganAtUs = nowUs;
    isInTurn = true;
    try {
      work.run();
      return nowUs;
    } finally {
      isInTurn = false;
      nowUs = beganAtUs;
    }
  }

  /** Lets time pass in the turn that is running. Returns false if there is none. */
  boolean lengthenTurn(long byUs) {
    nowUs += isInTurn ? byUs : 0;
    return isInTurn;
  }

  /** Runs all that is due up to and including the time, which it then is. */
  public void runUntil(long untilUs) {
    while (nextEventUs <= untilUs) {
      Event event = events.remove();
      nextEventUs = events.isEmpty() ? Long.MAX_VALUE : events.element().atUs();
      nowUs = event.atUs();
      event.action().run();
    }
    nowUs = Math.max(nowUs, untilUs);
  }
}
