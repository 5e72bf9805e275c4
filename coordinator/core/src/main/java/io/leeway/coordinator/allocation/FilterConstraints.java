package io.leeway.coordinator.allocation;

import io.leeway.link.evidence.Sample;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.FilterRule;
import io.leeway.protocol.datagram.HalfWidth;

/** What all the queries on one source's metric need of its filter, in ticks. */
public final class FilterConstraints {
  /** A reach within these factors of what is wanted is not worth an order and its report. */
  private static final double TOO_WIDE = 1.5;

  private static final double TOO_NARROW = 0.5;

  /** Stricter, since one close filter that is too wide makes a whole max too wide. */
  private static final double TOO_WIDE_IF_CLOSE = 1.1;

  /** A ceiling is put this far of the way up to its band, so the band can fall without an order. */
  private static final double PARTWAY = 0.6;

  /** But no nearer the value than so many typical moves, if the band allows. */
  private static final double CLEARANCE = 5;

  /** How much an order is needed. */
  enum Need {
    NONE,

    /** It would save reports. */
    USEFUL,

    /** Without it answers come out too wide, and are mended by probes. */
    URGENT;

    /** The greater. */
    Need or(Need other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  // Copied out of the sample and the rule, since each of dozens of terms comes to look at them.
  private final long centre;
  private final long reading;
  private final float noise;
  private final double tick;
  private final FilterRule current;
  private HalfWidth reach = HalfWidth.UNLIMITED;
  private HalfWidth closeReach = HalfWidth.UNLIMITED;
  private final Side above;
  private final Side below;

  FilterConstraints(Sample sample, FilterRule current, Metric metric) {
    this.centre = sample.centre();
    this.reading = sample.reading().middle();
    this.noise = sample.noise();
    this.tick = metric.tick();
    this.current = current;
    this.above = new Side(1, current.ceiling() / tick);
    this.below = new Side(-1, -current.floor() / tick);
  }

  /** The last one passed on. */
  long reading() {
    return reading;
  }

  /** Upwards, for a direction of 1, or downwards for -1. */
  Side side(int direction) {
    return direction > 0 ? above : below;
  }

  public void reachAtMost(HalfWidth wanted) {
    reach = tighter(reach, wanted);
  }

  void closeReachAtMost(HalfWidth wanted) {
    closeReach = tighter(closeReach, wanted);
  }

  FilterRule rule() {
    return new FilterRule(
        reach,
        (float) (-below.wanted() * tick),
        (float) (above.wanted() * tick),
        closeReach,
        above.alarm,
        below.alarm);
  }

  Need need() {
    return need(current.reach(), reach, TOO_WIDE)
        .or(need(current.closeReach(), closeReach, TOO_WIDE_IF_CLOSE))
        .or(above.need(current.alarmAbove()))
        .or(below.need(current.alarmBelow()));
  }

  private Need need(HalfWidth ordered, HalfWidth wanted, double tooWide) {
    double has = ordered.at(value());
    double wants = wanted.at(value());
    if (has > tooWide * wants) {
      return Need.URGENT;
    }
    return has < TOO_NARROW * wants ? Need.USEFUL : Need.NONE;
  }

  private HalfWidth tighter(HalfWidth a, HalfWidth b) {
    return b.at(value()) < a.at(value()) ? b : a;
  }

  private double value() {
    return centre * tick;
  }

  /** One direction, with signs turned so that further out is always greater. */
  final class Side {
    private final int direction;
    private final double inForce;
    private double edge = Double.POSITIVE_INFINITY;
    private double furthestSafe = Double.POSITIVE_INFINITY;
    private HalfWidth alarm = HalfWidth.UNLIMITED;

    private Side(int direction, double inForce) {
      this.direction = direction;
      this.inForce = inForce;
    }

    /** The edge that the rule in force has. */
    double inForce() {
      return inForce;
    }

    /**
     * Keeps a roaming filter from reaching past an edge.
     *
     * @param tolerance how far past it an existing rule may be left
     */
    void stopAt(double newEdge, double tolerance) {
      edge = Math.min(edge, newEdge);
      furthestSafe = Math.min(furthestSafe, newEdge + tolerance);
    }

    void alarmWithin(HalfWidth margin) {
      alarm = tighter(alarm, margin);
    }

    double position() {
      return (double) direction * centre;
    }

    private double wanted() {
      double gap = edge - position();
      double clearance = Float.isNaN(noise) ? 0 : CLEARANCE * noise;
      return gap <= 0 ? edge : Math.min(edge, position() + Math.max(PARTWAY * gap, clearance));
    }

    private Need need(HalfWidth currentAlarm) {
      if (inForce > furthestSafe || currentAlarm.at(value()) > 2 * alarm.at(value())) {
        return Need.URGENT;
      }
      boolean cramped = inForce - position() < (wanted() - position()) / 3 && position() < edge;
      boolean jumpy = currentAlarm.at(value()) < alarm.at(value()) / 3;
      return cramped || jumpy ? Need.USEFUL : Need.NONE;
    }
  }
}
