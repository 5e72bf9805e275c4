package io.leeway.coordinator.allocation;

import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.PlanningTimes;
import java.util.ArrayList;
import java.util.List;

/**
 * One key of one subject of a sum, as the planner sees it: how noisy it is, and how much slack it
 * has.
 *
 * <p>The noise is measured from the reports alone. By Wald's identity, the squared moves between a
 * random walk's reports add up to its variance times the time, whatever made it report.
 */
public final class Cell {

  /**
   * A jump counts as no more than this many times the usual move, or as that fraction of itself.
   */
  private static final double OUTLIER = 4;

  /** A slack within this factor of the one that is wanted is left as it is. */
  private static final double TOLERANCE = 1.05;

  /**
   * A cell gets no more than this multiple of its noise. More would save almost nothing, and one
   * that stays put is then exact.
   */
  private static final double MOST_NOISES = 20;

  /** The slack of a whole number is rounded down to a whole number while it is under this. */
  private static final double ROUNDED_BELOW = 16;

  /* These are set anew for each plan. */
  final List<WidthBudget> budgets = new ArrayList<>(1);
  double noise;
  double slack;
  private double magnitude;
  private boolean relative;

  private double squaredMoves;
  private double observedUs;
  private long reportedAtUs;
  private boolean isWhole;
  private HalfWidth granted = HalfWidth.NONE;

  Cell(KeyedValue centre, long nowUs) {
    this.reportedAtUs = nowUs;
    this.isWhole = isWhole(centre);
  }

  /** Only the first report of an instant counts. */
  /** Returns the deviation of its move from one beat to the next, as of its last plan. */
  public double noise() {
    return noise;
  }

  /** Returns the half-width that its last plan allotted it. A quiet cell is granted less. */
  public double slack() {
    return slack;
  }

  void onReported(KeyedValue centre, KeyedValue value, long instantUs) {
    double move = Math.abs(value.range().middle() - centre.range().middle());
    double sinceUs = (double) (instantUs - reportedAtUs);
    if (sinceUs > 0 && Double.isFinite(move * move)) {
      double usual =
          Math.max(
              granted.at(magnitude),
              observedUs == 0 ? move : Math.sqrt(squaredMoves / observedUs * sinceUs));
      double counted = Math.min(move, Math.max(OUTLIER * usual, move / OUTLIER));
      double decay = Math.exp(-sinceUs / (double) PlanningTimes.NOISE_MEMORY_US);
      squaredMoves = decay * squaredMoves + counted * counted;
      observedUs = decay * observedUs + sinceUs;
    }
    isWhole = sinceUs > 0 ? isWhole(value) : isWhole;
    reportedAtUs = instantUs;
  }

  /** Enters a plan that has no budget of it yet. */
  void begin(KeyedValue centre, long nowUs, long beatUs) {
    magnitude = Math.abs(centre.range().middle());
    relative = true;
    double silentUs = (double) Math.max(0, nowUs - reportedAtUs);

    double perUs = observedUs == 0 ? 0 : squaredMoves / observedUs;
    // A silent cell has moved by less than its slack.
    double unseen = Math.min(perUs * silentUs, Math.pow(granted.at(magnitude) / 2, 2));
    double decay = Math.exp(-silentUs / (double) PlanningTimes.NOISE_MEMORY_US);
    double spanUs = decay * observedUs + silentUs;
    noise = Math.sqrt(beatUs * (spanUs == 0 ? perUs : (decay * squaredMoves + unseen) / spanUs));
  }

  void join(WidthBudget budget, boolean isRelative) {
    budgets.add(budget);
    relative &= isRelative;
  }

  /** Puts the slack that it has been given into effect, and ends its part in the plan. */
  void grant() {
    double wanted = Math.min(slack, MOST_NOISES * noise);
    double held = granted.at(magnitude);
    if (isWhole && wanted < ROUNDED_BELOW) {
      granted = new HalfWidth((float) Math.floor(wanted), false);
    } else if (held > TOLERANCE * wanted || wanted > TOLERANCE * held) {
      // A slack that is large beside the value is fixed, since as a share one jump could multiply
      // it.
      granted = HalfWidth.of(wanted, magnitude, relative && wanted < magnitude / 2);
    }
    budgets.clear();
  }

  HalfWidth granted() {
    return granted;
  }

  /** Returns the most slack that any one of its budgets could give it. */
  double leastLimit() {
    double least = Double.POSITIVE_INFINITY;
    for (WidthBudget budget : budgets) {
      least = Math.min(least, budget.limit);
    }
    return least;
  }

  /** Returns its slack if the strictest of its budgets were shared equally. */
  double equalPart() {
    double part = Double.POSITIVE_INFINITY;
    for (WidthBudget budget : budgets) {
      part = Math.min(part, budget.limit / budget.cells.size());
    }
    return part;
  }

  private static boolean isWhole(KeyedValue value) {
    return value.lo() == value.hi() && value.lo() == Math.rint(value.lo());
  }
}
