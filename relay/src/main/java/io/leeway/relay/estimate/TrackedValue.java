package io.leeway.relay.estimate;

import io.leeway.link.MovePlan.Kind;
import io.leeway.link.Moves;
import java.util.ArrayList;
import java.util.List;

/** One metric of one source: what the relay last heard, and what it last passed on. */
final class TrackedValue {
  private static final int NOISE_BEATS = 12;

  /** One spike counts as no more than so many usual moves. */
  private static final double OUTLIER = 4;

  /** A value that is usually still has this share of a bound as its noise, so it can be widened. */
  private static final double LEAST_NOISE = 0.05;

  /** A max that is not followed goes wrong far more often than a sum, so sums are widened first. */
  private static final double EXTREME_WEIGHT = 0.06;

  private final int position;
  private final int metric;
  private final List<GroupFilter> groups = new ArrayList<>();

  private double heard = Double.NaN;
  private long heardForUs = Long.MIN_VALUE;
  private double passedOn = Double.NaN;
  private long beatUs = Long.MIN_VALUE;
  private double atBeat = Double.NaN;

  /** Its change since the beat, less the zone's common move; and how much of that was passed on. */
  private double change;

  private double changePassedOn;
  private double beatRatio = Double.NaN;
  private double meanMove;
  private int movesSeen;

  TrackedValue(int position, int metric) {
    this.position = position;
    this.metric = metric;
  }

  int metric() {
    return metric;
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
  double noise(Kind kind, double bound) {
    return (kind == Kind.SUM ? 1 : EXTREME_WEIGHT) * (meanMove + LEAST_NOISE * bound);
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
  void onReport(double reading, long instantUs) {
    if (instantUs == beatUs) {
      return;
    }
    learnNoise(Math.abs(reading - atBeat));
    beatRatio = atBeat > 0 ? reading / atBeat : Double.NaN;
    beatUs = instantUs;
    atBeat = reading;
    changePassedOn = 0;
    heard = heardForUs > instantUs ? heard : reading;
    heardForUs = Math.max(heardForUs, instantUs);
    measureChange(1);
  }

  /** A source that missed a beat may be dead, and its last value must not hold up a max. */
  void forgetIfSilentSince(long sinceUs) {
    if (beatUs < sinceUs) {
      heard = Double.NaN;
      heardForUs = Long.MIN_VALUE;
    }
  }

  /** Ignores a move that has been overtaken. */
  void onMove(double value, long atUs, double commonFactor) {
    if (atUs >= heardForUs) {
      heard = value;
      heardForUs = atUs;
      measureChange(commonFactor);
    }
  }

  /** The coordinator is sent this value by other means. */
  void onAlarm(double value) {
    passedOn = value;
  }

  /** Counts it as passed on, and returns what that adds to sums. */
  double passOn(long sinceUs) {
    double added = changeWithheld(sinceUs);
    passedOn = heard;
    changePassedOn = change;
    return added;
  }

  Moves.OfSource toMove(double added) {
    return new Moves.OfSource(position, metric, passedOn, (float) added);
  }

  private void measureChange(double commonFactor) {
    double own = heard - atBeat * commonFactor;
    change = Float.isFinite((float) own) ? own : changePassedOn;
  }

  private void learnNoise(double move) {
    if (Double.isFinite(move)) {
      double most = movesSeen < 2 ? move : Math.max(OUTLIER * meanMove, move / OUTLIER);
      movesSeen = Math.min(movesSeen + 1, NOISE_BEATS);
      meanMove += (Math.min(move, most) - meanMove) / movesSeen;
    }
  }
}
