package io.leeway.agent;

import io.leeway.agent.History.Hull;
import io.leeway.agent.History.Slot;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.time.TokenBucket;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one interval around the value that a gauge last sent, and sends between beats only a value
 * that leaves it. Each end of the interval is the nearer of what estimates need and where a spike
 * begins. A spike is sent as an alarm, which has a budget of its own and is never paused.
 *
 * <p>A report's values do not depend on the filter, so no fault here can make an answer wrong.
 */
final class Filter {
  /** A limit of last resort. The relay keeps to the cluster's budget by widening filters. */
  private static final double MOVES_PER_SECOND = 5;

  private static final int MOVES_AT_ONCE = 8;
  private static final long RETRY_US = (long) (1e6 / MOVES_PER_SECOND);
  private static final long NEVER = Long.MAX_VALUE;

  /** A value that the gauge held at some time between two readings of the monotonic clock. */
  record Held(double value, long fromUs, long untilUs) {
    static final Held NONE = new Held(Double.NaN, Long.MIN_VALUE, Long.MIN_VALUE);
  }

  /** Takes the values that leave a filter. */
  interface Sender {
    void send(Held value, boolean isAlarm);
  }

  private final Gauge gauge;
  private final LongPredicate alarms;
  private final long maxAgeUs;
  private final TokenBucket moves;
  private final Spikes rises = new Spikes(1);
  private final Spikes dips = new Spikes(-1);
  private MoveRule rule = MoveRule.OPEN;
  private Held sent = Held.NONE;
  private boolean isPaused;
  private long retryAtUs = Long.MIN_VALUE;
  private long searchedUntilUs = Long.MIN_VALUE;

  /**
   * Creates a filter that is open until it is given a rule.
   *
   * @param alarms takes one alarm from the budget at the given time, if there is one left
   */
  Filter(Gauge gauge, long maxAgeUs, LongPredicate alarms, long nowUs) {
    this.gauge = gauge;
    this.maxAgeUs = maxAgeUs;
    this.alarms = alarms;
    this.moves = new TokenBucket(MOVES_AT_ONCE, MOVES_PER_SECOND, nowUs);
  }

  Gauge gauge() {
    return gauge;
  }

  void obey(MoveRule newRule) {
    rule = newRule;
  }

  /** Sends nothing but alarms until the next beat. */
  void pause() {
    isPaused = true;
  }

  /**
   * Centres the interval on the value that a beat's report is about to carry. A value that was sent
   * since the beat is newer, and stands.
   */
  void onBeat(long fromUs, long untilUs, long nowUs) {
    Hull values = gauge.history().between(fromUs, untilUs, maxAgeUs);
    if (values != null && sent.untilUs() <= untilUs) {
      sent = new Held(values.lo() / 2 + values.hi() / 2, fromUs, untilUs);
    }
    rises.onBeat(sent.value());
    dips.onBeat(sent.value());
    searchedUntilUs = nowUs;
    isPaused = false;
  }

  /**
   * Returns what to report for an instant that fell between two readings of the monotonic clock.
   *
   * @param spikesSinceUs older spikes are left out; there can be some when beats have been missed
   */
  Reading read(long fromUs, long untilUs, long spikesSinceUs) {
    Hull values = gauge.history().between(fromUs, untilUs, maxAgeUs);
    if (values == null) {
      return Reading.UNKNOWN;
    }
    float peak = rises.furthestBeyond(values.hi(), spikesSinceUs);
    float trough = dips.furthestBeyond(values.lo(), spikesSinceUs);
    return new Reading(values.lo(), values.hi(), peak, trough);
  }

  /** Sends what has left the interval, and returns when to be called again. */
  long poll(long nowUs, Sender sender) {
    if (gauge.tripPoints().takeTripped()) {
      Held spike = findSpike(nowUs);
      if (spike != null && alarms.test(nowUs)) {
        sender.send(spike, true);
        sent = spike;
      }
    }
    // The interval is laid before the value is read, so that no later value can slip past it.
    layInterval(nowUs);
    Held latest = mayMove(nowUs) ? findMove() : null;
    if (latest != null) {
      if (moves.tryTake(nowUs)) {
        sender.send(latest, false);
        sent = latest;
      } else {
        retryAtUs = nowUs + RETRY_US;
      }
      return poll(nowUs, sender);
    }
    return nowUs < retryAtUs ? retryAtUs : NEVER;
  }

  /** While no move may be sent, a gauge that is set very often must not wake the agent. */
  private void layInterval(long nowUs) {
    MoveRule forMoves = mayMove(nowUs) ? rule : MoveRule.OPEN;
    gauge
        .tripPoints()
        .set(
            Math.max(forMoves.lowerLimit(sent.value()), dips.limit(rule.low())),
            Math.min(forMoves.upperLimit(sent.value()), rises.limit(rule.high())));
  }

  private boolean mayMove(long nowUs) {
    return !isPaused && nowUs >= retryAtUs;
  }

  /** Searches the history, since a spike may be over by the time that the agent wakes. */
  private @Nullable Held findSpike(long nowUs) {
    Held spike = null;
    for (Slot slot : gauge.history().since(searchedUntilUs)) {
      if (slot.min() < dips.limit(rule.low())) {
        spike = dips.add(new Held(slot.min(), slot.firstUs(), slot.lastUs()));
      }
      if (slot.max() > rises.limit(rule.high())) {
        spike = rises.add(new Held(slot.max(), slot.firstUs(), slot.lastUs()));
      }
    }
    searchedUntilUs = nowUs;
    return spike;
  }

  private @Nullable Held findMove() {
    Slot slot = gauge.history().newest();
    boolean hasMoved =
        slot != null
            && (slot.last() < rule.lowerLimit(sent.value())
                || slot.last() > rule.upperLimit(sent.value()));
    return slot != null && hasMoved ? new Held(slot.last(), slot.lastUs(), slot.lastUs()) : null;
  }
}
