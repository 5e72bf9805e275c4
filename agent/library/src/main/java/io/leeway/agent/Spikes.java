package io.leeway.agent;

import io.leeway.agent.Filter.Held;
import io.leeway.protocol.datagram.Floats;
import io.leeway.protocol.datagram.MoveRule.Tail;

/**
 * Remembers a gauge's furthest spike in one direction, for the next report. Each spike of a beat
 * must pass the last by a margin, so a steady climb wakes the agent once for each margin climbed.
 */
final class Spikes {
  private final int sign;

  /** The furthest that the gauge is known to have been since the beat. */
  private double furthest = Double.NaN;

  private Held sinceBeat = Held.NONE;

  /** This one is kept for a whole beat, in case the report has to be sent again. */
  private Held beforeBeat = Held.NONE;

  /** Follows rises if the sign is 1, and dips if it is -1. */
  Spikes(int sign) {
    this.sign = sign;
  }

  /** The value beyond which the next spike begins. */
  double limit(Tail tail) {
    return sign * tail.spikeLimit(sign * furthest);
  }

  Held add(Held spike) {
    sinceBeat = spike;
    furthest = spike.value();
    return spike;
  }

  void onBeat(double value) {
    beforeBeat = sinceBeat;
    sinceBeat = Held.NONE;
    furthest = value;
  }

  /**
   * The last beat's furthest spike, rounded inwards. NaN unless it is recent and beyond a value.
   */
  float furthestBeyond(double value, long sinceUs) {
    float reached = Floats.atMost(sign * beforeBeat.value());
    return beforeBeat.fromUs() >= sinceUs && reached > sign * value ? sign * reached : Float.NaN;
  }
}
