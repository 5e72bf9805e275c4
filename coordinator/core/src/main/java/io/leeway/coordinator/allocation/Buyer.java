package io.leeway.coordinator.allocation;

import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Slacks;
import io.leeway.link.evidence.Stretch;
import io.leeway.link.evidence.Stretch.Growth;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.time.PlanningTimes;
import org.jspecify.annotations.Nullable;

/**
 * One subject of a sum, as the {@link Market} sees it: how noisy it is, and how much slack it has.
 * With several keys, its move is that of the cell which has gone furthest towards its filter's
 * edge.
 *
 * <p>The noise is measured from the reports alone. By Wald's identity, the squared moves between a
 * random walk's reports add up to its variance times the time, whatever made it report.
 */
public final class Buyer {
  /**
   * A jump counts as no more than this many times the usual move, or as that fraction of itself.
   */
  private static final double OUTLIER = 4;

  /** A slack within this factor of the one that is wanted is left as it is. */
  private static final double TOLERANCE = 1.05;

  /**
   * A subject gets no more than this multiple of its noise. More would save almost nothing, and one
   * that stays put is then exact.
   */
  private static final double MOST_NOISES = 20;

  /** The slack of a whole number is rounded down to a whole number while it is under this. */
  private static final double ROUNDED_BELOW = 16;

  /** A borrower gets at most this share of what its lender bought, since it may be quieter. */
  private static final double LENT_SHARE = 0.7;

  /** Its place in the arrays of the last market that it entered. */
  int place;

  /** What it adds to its group's {@linkplain ReportedGroup#restlessness restlessness}. */
  float restlessness;

  double noise;
  double slack;

  private double magnitude;
  private boolean mayBeRelative;
  private double squaredMoves;
  private double observedUs;
  private long reportedAtUs;
  private boolean isWhole;
  private double granted;
  private boolean isRelative;
  private boolean knowsItsNoise;

  /* These repeat the parts of its subject's rule that give a move its unit. */
  private Slack others = Slack.NONE;
  private Growth growth = Growth.FIXED;
  private float leastWeight = 1;
  private boolean weighsKeys;

  Buyer(long nowUs) {
    this.reportedAtUs = nowUs;
  }

  /** Returns one that goes on from here for another subject. */
  Buyer copy() {
    Buyer copy = new Buyer(reportedAtUs);
    copy.noise = noise;
    copy.slack = slack;
    copy.magnitude = magnitude;
    copy.squaredMoves = squaredMoves;
    copy.observedUs = observedUs;
    copy.isWhole = isWhole;
    copy.granted = granted;
    copy.isRelative = isRelative;
    copy.knowsItsNoise = knowsItsNoise;
    return copy;
  }

  /**
   * Returns one for a subject of another zone, which has not been measured yet.
   *
   * @param likeness the smaller subject's size, as a share of the larger's
   */
  Buyer lend(double likeness, long nowUs) {
    // The best slack grows as the cube root of the size, and its share of the value falls faster.
    double scale = Math.cbrt(likeness * likeness);
    double weight = Math.min(1, PlanningTimes.LENT_NOISE_US / Math.max(1, observedUs));
    Buyer lent = copy();
    lent.reportedAtUs = nowUs;
    lent.squaredMoves *= weight;
    lent.observedUs *= weight;
    lent.slack *= scale;
    lent.granted *= held() > 0 ? scale * Math.min(1, LENT_SHARE * slack / held()) : 0;
    return lent;
  }

  /** Returns whether any time had passed between its creation and its last plan. */
  boolean knowsItsNoise() {
    return knowsItsNoise;
  }

  /** Returns the deviation of its move from one beat to the next, as of its last plan. */
  public double noise() {
    return noise;
  }

  /** Returns the half-width that its last plan allotted it. A quiet subject is granted less. */
  public double slack() {
    return slack;
  }

  /** Returns how far one unit of a buyer's slack lets a cell move from a centre. */
  static double reachPerSlack(Slack slack, Growth growth, float leastWeight, double centre) {
    return slack.weight() == 0 ? 0 : growth.at(centre) * slack.weight() / leastWeight;
  }

  /** Measures moves by a rule from now on, in units of the least weight that it gives any key. */
  void measureBy(Rule shape, float least) {
    others = shape.others();
    growth = shape.stretch().growth();
    leastWeight = least;
    weighsKeys = !shape.named().isEmpty();
  }

  /** {@linkplain Rows#preload() Preloads} it, by reading its first, middle and last fields. */
  int preload() {
    return place + (int) reportedAtUs + (growth == Growth.FIXED ? 0 : 1);
  }

  boolean weighsKeys() {
    return weighsKeys;
  }

  /**
   * Measures how far its subject has moved, from some indexed centres to a row of values.
   *
   * @param slacks is null unless it {@link #weighsKeys}
   */
  void onRecentred(
      Rows centres, RowIndex index, Rows values, int row, @Nullable Slacks slacks, long instantUs) {
    double furthest = -1;
    boolean isWholeNumber = false;
    for (int value = values.start(row), end = values.end(row); value < end; value++) {
      int key = values.key(value);
      Slack ofKey = slacks == null ? others : slacks.of(key, others);
      int centre = ofKey.weight() == 0 ? -1 : index.find(key);
      if (centre >= 0 && centres.possibly(centre) > 0 && values.possibly(value) > 0) {
        double reach = reachPerSlack(ofKey, growth, leastWeight, centres.middle(centre));
        double move = Math.abs(values.middle(value) - centres.middle(centre));
        furthest = reach > 0 ? Math.max(furthest, move / reach) : furthest;
        isWholeNumber =
            key == KeyTable.NONE
                && values.lo(value) == values.hi(value)
                && values.lo(value) == Math.rint(values.lo(value));
      }
    }
    if (furthest >= 0) {
      onReported(furthest, isWholeNumber, instantUs);
    }
  }

  /**
   * Takes in a report, unless there has been one of the same instant.
   *
   * @param isWholeNumber whether the subject has one cell, whose value is a whole number
   */
  void onReported(double move, boolean isWholeNumber, long instantUs) {
    double sinceUs = (double) (instantUs - reportedAtUs);
    if (sinceUs > 0 && Double.isFinite(move * move)) {
      double usual =
          Math.max(held(), observedUs == 0 ? move : Math.sqrt(squaredMoves / observedUs * sinceUs));
      double counted = Math.min(move, Math.max(OUTLIER * usual, move / OUTLIER));
      double decay = Math.exp(-sinceUs / (double) PlanningTimes.NOISE_MEMORY_US);
      squaredMoves = decay * squaredMoves + counted * counted;
      observedUs = decay * observedUs + sinceUs;
    }
    isWhole = sinceUs > 0 ? isWholeNumber : isWhole;
    reportedAtUs = instantUs;
  }

  /** Enters a plan, with a value of about this size. */
  void begin(double size, long nowUs, long beatUs) {
    magnitude = size;
    mayBeRelative = true;
    double silentUs = (double) Math.max(0, nowUs - reportedAtUs);
    double perUs = observedUs == 0 ? 0 : squaredMoves / observedUs;
    // A silent subject has moved by less than its slack.
    double unseen = Math.min(perUs * silentUs, held() * held() / 4);
    double decay = Math.exp(-silentUs / (double) PlanningTimes.NOISE_MEMORY_US);
    double spanUs = decay * observedUs + silentUs;
    knowsItsNoise = spanUs > 0;
    noise = Math.sqrt(beatUs * (spanUs == 0 ? perUs : (decay * squaredMoves + unseen) / spanUs));
  }

  /** Keeps this plan from making its slack a share of its value. */
  void forbidRelativeSlack() {
    mayBeRelative = false;
  }

  /** Puts the slack that it has bought into effect, and returns whether that is a change. */
  boolean grant() {
    double before = granted;
    boolean wasRelative = isRelative;
    double wanted = Math.min(slack, MOST_NOISES * noise);
    if (isWhole && wanted < ROUNDED_BELOW) {
      granted = Math.floor(wanted);
      isRelative = false;
    } else if (held() > TOLERANCE * wanted || wanted > TOLERANCE * held()) {
      // A slack that is large beside the value is fixed, since one jump could multiply a share.
      isRelative = mayBeRelative && wanted < magnitude / 2;
      granted = isRelative ? wanted / magnitude : wanted;
    }
    return granted != before || isRelative != wasRelative;
  }

  /** Returns the stretch that gives its slack to a key of this weight. */
  Stretch stretchFor(double weight, Growth growth) {
    return new Stretch((float) (granted / weight), isRelative ? Growth.PROPORTIONAL : growth);
  }

  /** Returns the half-width that it has been granted. */
  double held() {
    return isRelative ? granted * magnitude : granted;
  }
}
