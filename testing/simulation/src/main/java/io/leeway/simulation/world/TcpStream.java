package io.leeway.simulation.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * One direction of a TCP connection, packet by packet, much as Linux runs it. It has slow start, a
 * congestion window that is cut on loss, selective acknowledgements, and a retransmission timer
 * that backs off. Packets are not reordered, and the timer never fires for one that is only slow.
 */
final class TcpStream {
  private static final int SEGMENT_BYTES = 1_448;
  private static final int INITIAL_WINDOW = 10;
  private static final int LEAST_THRESHOLD = 2;
  private static final double WINDOW_KEPT_ON_LOSS = 0.7;

  /** The retransmission timeout exceeds the round trip by this much. */
  private static final long TIMEOUT_MARGIN_US = 200_000;

  private static final int MAX_DOUBLINGS = 9;
  private static final long NOT_YET = Long.MAX_VALUE;

  private static final class Segment {
    final Runnable onDelivery;

    /** The number of its latest transmission, and of the first that arrived. */
    long sentAs;

    long arrivedAs = NOT_YET;

    /** A busy host writes ahead of the timeline, and nothing may leave before it was written. */
    final long writtenAtUs;

    Segment(Runnable onDelivery, long writtenAtUs) {
      this.writtenAtUs = writtenAtUs;
      this.onDelivery = onDelivery;
    }
  }

  private final World world;
  private final Supplier<Conditions> forward;
  private final Supplier<Conditions> backward;
  private final Deque<Segment> toSend = new ArrayDeque<>();
  private final List<Segment> inFlight = new ArrayList<>();
  private final Deque<Segment> undelivered = new ArrayDeque<>();
  private double window = INITIAL_WINDOW;
  private double slowStartThreshold = Double.MAX_VALUE;
  private boolean windowFull;
  private long transmissions;

  /** A loss among the transmissions up to this one has already cut the window. */
  private long recoveryPoint;

  private long lastSentAtUs;
  private long lastArrivalUs;
  private long timerStartedAtUs;
  private boolean timerSet;
  private int timeouts;

  TcpStream(World world, Supplier<Conditions> forward, Supplier<Conditions> backward) {
    this.world = world;
    this.forward = forward;
    this.backward = backward;
  }

  /** Runs the action at the other end when these bytes, and all before them, have arrived. */
  void send(int bytes, Runnable arrival) {
    if (inFlight.isEmpty()) {
      shrinkWindowAfterIdle();
    }
    for (int left = bytes; left > 0; left -= SEGMENT_BYTES) {
      Segment segment = new Segment(left <= SEGMENT_BYTES ? arrival : () -> {}, nowUs());
      toSend.add(segment);
      undelivered.add(segment);
    }
    fillWindow();
  }

  /** RFC 2861: a window that is not being used is halved for each timeout that passes. */
  private void shrinkWindowAfterIdle() {
    if (window > INITIAL_WINDOW) {
      long halvings = (nowUs() - lastSentAtUs) / (roundTripUs() + TIMEOUT_MARGIN_US);
      window = Math.max(INITIAL_WINDOW, window * Math.pow(0.5, (double) halvings));
    }
  }

  private void fillWindow() {
    if (inFlight.isEmpty()) {
      timerStartedAtUs = nowUs();
      windowFull = false;
    }
    while (!toSend.isEmpty() && inFlight.size() < (int) window) {
      transmit(toSend.remove());
    }
    windowFull |= inFlight.size() >= (int) window;
  }

  private void transmit(Segment segment) {
    long number = ++transmissions;
    segment.sentAs = number;
    inFlight.add(segment);
    lastSentAtUs = nowUs();
    Conditions conditions = forward.get();
    if (conditions.loses(world.random())) {
      setTimer();
    } else {
      long leavesAtUs = Math.max(nowUs(), segment.writtenAtUs);
      lastArrivalUs = Math.max(lastArrivalUs, leavesAtUs + conditions.drawDelayUs(world.random()));
      world.timeline().at(lastArrivalUs, () -> onArrival(segment, number));
    }
  }

  private void onArrival(Segment segment, long number) {
    segment.arrivedAs = Math.min(segment.arrivedAs, number);
    Conditions conditions = backward.get();
    if (conditions.loses(world.random())) {
      setTimer();
    } else {
      world.timeline().after(conditions.drawDelayUs(world.random()), () -> onAck(number));
    }
    while (!undelivered.isEmpty() && undelivered.element().arrivedAs != NOT_YET) {
      undelivered.remove().onDelivery.run();
    }
  }

  /** It covers every transmission up to this one, and so shows which of them were lost. */
  private void onAck(long number) {
    List<Segment> lost = new ArrayList<>();
    while (!inFlight.isEmpty() && inFlight.get(0).sentAs <= number) {
      Segment segment = inFlight.remove(0);
      if (segment.arrivedAs == NOT_YET) {
        lost.add(segment);
      } else if (windowFull) {
        window += window < slowStartThreshold ? 1 : 1 / window;
      }
    }
    if (!lost.isEmpty() && lost.get(lost.size() - 1).sentAs > recoveryPoint) {
      cutThreshold();
      window = slowStartThreshold;
    }
    timeouts = 0;
    timerStartedAtUs = nowUs();
    sendAgain(lost);
  }

  private void setTimer() {
    if (!timerSet) {
      timerSet = true;
      // Looks again within a first timeout, since an acknowledgement may end the backing off.
      long lookAtUs = Math.min(timeoutAtUs(), nowUs() + roundTripUs() + TIMEOUT_MARGIN_US);
      world.timeline().at(lookAtUs, this::onTimer);
    }
  }

  private void onTimer() {
    timerSet = false;
    if (inFlight.isEmpty()) {
      return;
    }
    if (nowUs() < timeoutAtUs()) {
      setTimer();
      return;
    }
    if (timeouts++ == 0) {
      cutThreshold();
    }
    window = 1;
    List<Segment> unacknowledged = List.copyOf(inFlight);
    inFlight.clear();
    sendAgain(unacknowledged);
  }

  private void sendAgain(List<Segment> segments) {
    for (int i = segments.size() - 1; i >= 0; i--) {
      toSend.addFirst(segments.get(i));
    }
    fillWindow();
  }

  private void cutThreshold() {
    slowStartThreshold = Math.max(LEAST_THRESHOLD, window * WINDOW_KEPT_ON_LOSS);
    recoveryPoint = transmissions;
  }

  private long timeoutAtUs() {
    return timerStartedAtUs
        + ((roundTripUs() + TIMEOUT_MARGIN_US) << Math.min(timeouts, MAX_DOUBLINGS));
  }

  private long roundTripUs() {
    return forward.get().longestDelayUs() + backward.get().longestDelayUs();
  }

  private long nowUs() {
    return world.timeline().nowUs();
  }
}
