package io.leeway.relay.estimate;

import io.leeway.link.GaugeStatistics;
import io.leeway.link.Moves;
import io.leeway.model.keyed.Combination;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.MoveRule;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.TimeInterval;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One metric of one source: what the relay last heard, and what it last passed on. */
final class TrackedValue {
  private static final int NOISE_BEATS = 12;

  /** One spike counts as no more than so many usual moves. */
  private static final double OUTLIER = 4;

  /** A value that is usually still has this share of a bound as its noise, so it can be widened. */
  private static final double LEAST_NOISE = 0.05;

  /** A max that is not followed goes wrong far more often than a sum, so sums are widened first. */
  private static final double EXTREME_WEIGHT = 0.06;

  /** A normal move's deviation is this many times its mean size. */
  private static final double DEVIATION = Math.sqrt(Math.PI / 2);

  private final List<GroupFilter> groups = new ArrayList<>();

  private int position;
  private TrackedMetric metric;
  private MoveRule rule = MoveRule.OPEN;
  private double heard = Double.NaN;

  /** When the source held the value last heard. It is null if that came in a report. */
  private @Nullable TimeInterval heardAt;

  private long heardForUs = Long.MIN_VALUE;
  private double passedOn = Double.NaN;
  private long beatUs = Long.MIN_VALUE;
  private double atBeat = Double.NaN;

  /** The width of the last beat's reading, which comes from the uncertainty about the time. */
  private double widthAtBeat;

  /** Its change since the beat, less the zone's common move; and how much of that was passed on. */
  private double change;

  private double changePassedOn;
  private double beatRatio = Double.NaN;
  private double meanMove;
  private int movesSeen;

  TrackedValue(TrackedMetric metric) {
    this.metric = metric;
  }

  /** Starts a session, in which the coordinator has been told nothing. */
  void place(int newPosition, TrackedMetric newMetric) {
    position = newPosition;
    metric = newMetric;
    groups.clear();
    passedOn = Double.NaN;
    changePassedOn = change;
    metric.seat(this);
    metric.onChanged(this, beatUs);
  }

  /** Whether the rule in force is near enough to this one. */
  boolean fits(MoveRule wanted, double tolerance) {
    return Double.isNaN(heard) || MoveRules.difference(rule, wanted, heard) <= tolerance;
  }

  MoveRule obey(MoveRule newRule) {
    rule = newRule;
    return rule;
  }

  int position() {
    return position;
  }

  int metric() {
    return metric.number();
  }

  /** Those of the present plan that it is in. */
  List<GroupFilter> groups() {
    return groups;
  }

  /** NaN if it is not known. */
  double heard() {
    return heard;
  }

  /** NaN if the coordinator has none. */
  double passedOn() {
    return passedOn;
  }

  /** How far it usually moves from one beat to the next, weighted for a kind of group. */
  double noise(Combination kind, double bound) {
    return (kind == Combination.SUM ? 1 : EXTREME_WEIGHT) * (meanMove + LEAST_NOISE * bound);
  }

  GaugeStatistics.OfSource statistics() {
    if (movesSeen < 2 || Double.isNaN(heard) || !Double.isFinite(atBeat + widthAtBeat)) {
      return GaugeStatistics.OfSource.unknown(position);
    }
    Range reading = new Range(atBeat - widthAtBeat / 2, atBeat + widthAtBeat / 2);
    double room = Math.min(rule.upperLimit(heard) - heard, heard - rule.lowerLimit(heard));
    return new GaugeStatistics.OfSource(
        position, reading, (float) (DEVIATION * meanMove), (float) (2 * room));
  }

  /** The ratio of the value to what it was at a beat; NaN if there is none. */
  double ratioSince(long sinceUs) {
    return beatUs == sinceUs && atBeat > 0 ? heard / atBeat : Double.NaN;
  }

  /** The ratio of its last two readings; NaN if there is none. */
  double beatRatio() {
    return beatRatio;
  }

  /** What the coordinator has yet to add to its sums. */
  double changeWithheld(long sinceUs) {
    return beatUs == sinceUs ? change - changePassedOn : 0;
  }

  /** A move that overtook the report is newer, and stands. */
  void onReport(Reading reported, long instantUs) {
    if (instantUs == beatUs) {
      return;
    }
    double reading = reported.middle();
    widthAtBeat = reported.hi() - reported.lo();
    learnNoise(Math.abs(reading - atBeat));
    beatRatio = atBeat > 0 ? reading / atBeat : Double.NaN;
    beatUs = instantUs;
    atBeat = reading;
    changePassedOn = 0;
    if (heardForUs <= instantUs) {
      heard = reading;
      heardForUs = instantUs;
      heardAt = null;
    }
    measureChange(1);
  }

  /** A source that missed a beat may be dead, and its last value must not hold up a max. */
  void forgetIfSilentSince(long sinceUs) {
    if (beatUs < sinceUs) {
      heard = Double.NaN;
      heardForUs = Long.MIN_VALUE;
      metric.onChanged(this, beatUs);
    }
  }

  /**
   * Ignores a move that has been overtaken. One that claims to be from the future counts as of now,
   * or it would hide later ones.
   */
  void onMove(Move move, long nowUs, double commonFactor) {
    long atUs = Math.min(move.when().earliestUs(), nowUs);
    if (atUs >= heardForUs) {
      heard = move.value();
      heardForUs = atUs;
      heardAt = move.when();
      measureChange(commonFactor);
    }
  }

  /** Passes an alarm on, even if it has been overtaken. */
  Moves.OfSource passOn(Move alarm, long sinceUs) {
    return passOn(alarm.value(), alarm.when(), sinceUs);
  }

  /**
   * Passes on the value last heard, as a spike if only the budget of alarms kept it from being one.
   */
  Moves.OfSource passOn(long sinceUs) {
    boolean hasRisen = heard > rule.high().spikeLimit(atBeat) && !(heard <= passedOn);
    boolean hasFallen = -heard > rule.low().spikeLimit(-atBeat) && !(heard >= passedOn);
    return passOn(heard, hasRisen || hasFallen ? heardAt : null, sinceUs);
  }

  private Moves.OfSource passOn(double value, @Nullable TimeInterval spikeAt, long sinceUs) {
    float added = (float) changeWithheld(sinceUs);
    passedOn = value;
    changePassedOn = change;
    metric.onChanged(this, beatUs);
    return new Moves.OfSource(position, metric(), value, added, spikeAt);
  }

  private void measureChange(double commonFactor) {
    double own = heard - atBeat * commonFactor;
    change = Float.isFinite((float) own) ? own : changePassedOn;
    metric.onChanged(this, beatUs);
  }

  private void learnNoise(double move) {
    if (Double.isFinite(move)) {
      double most = movesSeen < 2 ? move : Math.max(OUTLIER * meanMove, move / OUTLIER);
      movesSeen = Math.min(movesSeen + 1, NOISE_BEATS);
      meanMove += (Math.min(move, most) - meanMove) / movesSeen;
    }
  }
}
