package io.leeway.agent;

import io.leeway.agent.History.Hull;
import io.leeway.agent.History.Slot;
import io.leeway.protocol.datagram.FilterRule;
import io.leeway.protocol.datagram.Floats;
import io.leeway.protocol.datagram.Reading;
import org.jspecify.annotations.Nullable;

/** The agent's side of one gauge: its filter, and the spikes that broke through it. */
final class GaugeTracker {
  /** A value that the gauge held at some time between two readings of the monotonic clock. */
  record Spike(double value, long fromUs, long untilUs) {}

  private final Gauge gauge;
  private final TripPoints tripPoints;
  private final long maxAgeUs;
  private final Filter filter = new Filter();
  private @Nullable Hull latest;
  private long searchedUntilUs = Long.MIN_VALUE;
  private Extremes sinceBeat = Extremes.NONE;

  /** Kept for a whole beat, in case the report has to be sent again. */
  private Extremes beforeBeat = Extremes.NONE;

  private record Extremes(Spike peak, Spike trough) {
    static final Spike NO_SPIKE = new Spike(Double.NaN, Long.MIN_VALUE, Long.MIN_VALUE);
    static final Extremes NONE = new Extremes(NO_SPIKE, NO_SPIKE);
  }

  GaugeTracker(Gauge gauge, long maxAgeUs) {
    this.gauge = gauge;
    this.tripPoints = gauge.spikeTripPoints();
    this.maxAgeUs = maxAgeUs;
  }

  Gauge gauge() {
    return gauge;
  }

  void obey(FilterRule rule) {
    filter.obey(rule);
    resetTripPoints();
  }

  void closeBeat(long nowUs) {
    beforeBeat = sinceBeat;
    sinceBeat = Extremes.NONE;
    searchedUntilUs = nowUs;
  }

  /**
   * What to report for an instant that fell between two readings of the monotonic clock.
   *
   * @param spikesSinceUs older spikes are left out; there can be some when beats have been missed
   */
  Reading read(long fromUs, long untilUs, long spikesSinceUs) {
    Hull values = gauge.history().between(fromUs, untilUs, maxAgeUs);
    if (values == null) {
      return Reading.UNKNOWN;
    }
    latest = values;
    filter.admit(values);
    resetTripPoints();
    float peak = Floats.atMost(valueSince(beforeBeat.peak(), spikesSinceUs));
    float trough = Floats.atLeast(valueSince(beforeBeat.trough(), spikesSinceUs));
    return new Reading(
        values.lo(),
        values.hi(),
        filter.lo(),
        filter.hi(),
        peak > values.hi() ? peak : Float.NaN,
        trough < values.lo() ? trough : Float.NaN);
  }

  /**
   * The furthest that the value has gone beyond a trip point since the last call, if it has. The
   * trip point moves beyond it, so a steady climb wakes the agent once for each margin climbed.
   */
  @Nullable Spike takeSpike(long nowUs) {
    if (!tripPoints.takeTripped()) {
      return null;
    }
    Spike spike = null;
    for (Slot slot : gauge.history().since(searchedUntilUs)) {
      if (slot.min() < tripPoints.below()) {
        spike = new Spike(slot.min(), slot.firstUs(), slot.lastUs());
        tripPoints.set(tripBelow(slot.min()), tripPoints.above());
        if (!(sinceBeat.trough().value() < spike.value())) {
          sinceBeat = new Extremes(sinceBeat.peak(), spike);
        }
      }
      if (slot.max() > tripPoints.above()) {
        spike = new Spike(slot.max(), slot.firstUs(), slot.lastUs());
        tripPoints.set(tripPoints.below(), tripAbove(slot.max()));
        if (!(sinceBeat.peak().value() > spike.value())) {
          sinceBeat = new Extremes(spike, sinceBeat.trough());
        }
      }
    }
    searchedUntilUs = nowUs;
    return spike;
  }

  private static double valueSince(Spike spike, long sinceUs) {
    return spike.fromUs() >= sinceUs ? spike.value() : Double.NaN;
  }

  private void resetTripPoints() {
    if (latest != null) {
      boolean exact = Float.isNaN(filter.lo());
      tripPoints.set(
          tripBelow(exact ? latest.lo() : filter.lo()),
          tripAbove(exact ? latest.hi() : filter.hi()));
    }
  }

  /** A filter that a sum keeps narrow need not raise alarms for values that no max cares about. */
  private double tripBelow(double level) {
    return Math.min(filter.rule().floor(), level - filter.rule().alarmBelow().at(level));
  }

  private double tripAbove(double level) {
    return Math.max(filter.rule().ceiling(), level + filter.rule().alarmAbove().at(level));
  }
}
