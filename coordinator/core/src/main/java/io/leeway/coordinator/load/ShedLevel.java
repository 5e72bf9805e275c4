package io.leeway.coordinator.load;

import static io.leeway.coordinator.frame.LoadReport.NO_SHEDDING;

import java.util.function.Supplier;

/**
 * Decides, from each beat's load, the total weight of the queries that this coordinator has time
 * for. It is cut only after answers have been late for some beats in a row, so a pause or a burst
 * sheds nothing, and it rises whenever they are in time.
 *
 * <p>A level that rose after every good beat would settle where many are late, and a late beat
 * costs the alerts too. So a relapse, which is a late beat after the answers have caught up, takes
 * the level a step back. It then aims lower for a while, and for longer after each further relapse.
 */
final class ShedLevel {
  private static final int LATE_BEATS_BEFORE_SHEDDING = 3;

  /** These are the beat of the pause itself, and those in which the coordinator catches up. */
  private static final int BEATS_EXCUSED_BY_A_PAUSE = 3;

  /** The first beat after a cut may still be paying for the beats before it. */
  private static final int LATE_BEATS_BETWEEN_CUTS = 2;

  /** A change of the level aims at this load, as if all work were in proportion to the weight. */
  private static final double TARGET_SHARE = 0.8;

  /**
   * Up to this load the level keeps rising a little, so that whatever fits is served in the end.
   */
  private static final double HIGHEST_SHARE = 0.92;

  private static final double LEAST_GROWTH = 1.03;
  private static final double MOST_GROWTH = 3;

  /**
   * A saturated coordinator can tell by how much it is overloaded only from the answers that were
   * in time. If few were, it cuts this deep.
   */
  private static final double KEPT_IF_SATURATED = 0.4;

  private static final double KEPT_AT_A_RELAPSE = 0.85;

  /** After a relapse a rise aims at this load, going by the worse of the last two beats. */
  private static final double WARY_SHARE = 0.65;

  private static final int FEWEST_WARY_BEATS = 8;
  private static final int MOST_WARY_BEATS = 128;

  /** Once the level is this far above that of a relapse, the relapse's cause has ended. */
  private static final double OUTGROWN = 1.1;

  private long level = NO_SHEDDING;
  private long lastInForce = NO_SHEDDING;
  private int lateBeats;
  private int excusedBeats;
  private int shortRises;
  private boolean wasOverloaded;
  private boolean hasCaughtUp;
  private double lastShare;
  private long relapsedAt;
  private int waryBeats;
  private int nextWaryBeats = FEWEST_WARY_BEATS;

  long get() {
    return level;
  }

  /** Notes that the beat about to be measured held a long pause, after which sessions restart. */
  void onPause() {
    if (!wasOverloaded && level == NO_SHEDDING) {
      excusedBeats = BEATS_EXCUSED_BY_A_PAUSE;
    }
  }

  /** Takes the load of a beat at which the cluster's level was {@code inForce}. */
  void onBeat(BeatLoad load, long inForce, Supplier<ShedOrder> order) {
    if (inForce < lastInForce && inForce < level) {
      // The late beats before a peer's cut are no reason for another.
      lateBeats = 0;
    }
    lastInForce = inForce;
    wasOverloaded = load.isOverloaded();
    lateBeats = wasOverloaded && excusedBeats == 0 ? lateBeats + 1 : 0;
    excusedBeats = Math.max(0, excusedBeats - 1);
    long served = Math.min(level, inForce);
    shortRises = lateBeats == 0 && served != NO_SHEDDING ? shortRises : 0;
    if (served > OUTGROWN * relapsedAt) {
      waryBeats = 0;
      nextWaryBeats = FEWEST_WARY_BEATS;
    }
    if (served == NO_SHEDDING) {
      hasCaughtUp = false;
    }
    if (lateBeats == 0 && served != NO_SHEDDING) {
      raise(load, served, order.get());
    } else if (lateBeats > 0 && lateBeats >= lateBeatsBeforeCutting(inForce, order.get())) {
      lateBeats = 0;
      hasCaughtUp = false;
      cut(keptAfter(load), inForce, order.get());
    } else if (lateBeats == 1 && hasCaughtUp) {
      relapsedAt = served;
      waryBeats = nextWaryBeats;
      nextWaryBeats = Math.min(MOST_WARY_BEATS, 4 * nextWaryBeats);
      // One late beat is never a reason to begin shedding critical queries.
      if (served != order.get().criticalWeight()) {
        cut(KEPT_AT_A_RELAPSE, served, order.get());
      }
    }
    lastShare = load.share();
  }

  private static int lateBeatsBeforeCutting(long inForce, ShedOrder order) {
    boolean isNewRank = inForce == NO_SHEDDING || inForce == order.criticalWeight();
    return isNewRank ? LATE_BEATS_BEFORE_SHEDDING : LATE_BEATS_BETWEEN_CUTS;
  }

  private static double keptAfter(BeatLoad load) {
    double kept = TARGET_SHARE / load.share();
    return load.isSaturated()
        ? Math.max(KEPT_IF_SATURATED, Math.min(kept, load.timelyShare()))
        : kept;
  }

  /** A cut is a guess, so it stops short of the critical queries while any other is served. */
  private void cut(double kept, long inForce, ShedOrder order) {
    long served = Math.min(inForce, order.weight());
    long least = served > order.criticalWeight() ? order.criticalWeight() : 0;
    long wanted = Math.max((long) (served * kept), Math.max(least, order.unsheddableWeight()));
    level = wanted < order.weight() ? wanted : NO_SHEDDING;
  }

  /**
   * A rise starts from the level at which the load was measured, whichever coordinator set it.
   *
   * <p>Much of the work is the same whatever is shed. So if the load stays under the target after a
   * rise that should have reached it, the next goes twice as far, and then three times.
   */
  private void raise(BeatLoad load, long served, ShedOrder order) {
    double share = load.share();
    shortRises = share < TARGET_SHARE && !load.isLate() ? shortRises + 1 : 0;
    double aimed = Math.pow(TARGET_SHARE / share, Math.max(1, Math.min(3, shortRises)));
    double least = !load.isLate() && share < HIGHEST_SHARE ? LEAST_GROWTH : 1;
    if (waryBeats > 0) {
      waryBeats--;
      aimed = WARY_SHARE / Math.max(share, lastShare);
      least = 1;
    }
    hasCaughtUp = true;
    double growth = Math.max(least, Math.min(MOST_GROWTH, aimed));
    double wanted = Math.max(served, order.unsheddableWeight()) * growth;
    level = wanted < order.weight() ? (long) wanted : NO_SHEDDING;
  }
}
