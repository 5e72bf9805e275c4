package io.leeway.coordinator.load;

import static io.leeway.coordinator.frame.LoadReport.NO_SHEDDING;

import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from each beat's load, the total weight of the queries that this coordinator has time
 * for. It is cut only after answers have been late for some beats in a row, so a pause or a burst
 * sheds nothing, and it rises whenever they are in time.
 *
 * <p>A level that rose after every good beat would settle where many are late, and a late beat
 * costs the alerts too. So a relapse, which is a late beat after the answers have caught up, takes
 * the level a step back. It then aims lower for a while, and for longer after each further relapse.
 *
 * <p>Much of the work is the same whatever is shed, and most overloads are bursts that end by
 * themselves. So the loads at two levels are compared, and if the load has hardly followed the
 * level, that <i>leaps</i> to where their line meets the target. A leap that fails is not soon
 * repeated. See journal/taking-over.md.
 */
final class ShedLevel {
  private static final int LATE_BEATS_BEFORE_SHEDDING = 3;

  /** These are the beat of the pause itself, and those in which the coordinator catches up. */
  private static final int BEATS_EXCUSED_BY_A_PAUSE = 3;

  /** These are the beat in which a peer's zones are taken over, and their first whole beat. */
  private static final int BEATS_EXCUSED_BY_A_TAKEOVER = 2;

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

  /** A beat with more of its answers in time than this has lost less than a step back would. */
  private static final double TIMELY_AT_A_RELAPSE = 0.75;

  /** After a relapse a rise aims at this load, going by the worse of the last two beats. */
  private static final double WARY_SHARE = 0.65;

  private static final int FEWEST_WARY_BEATS = 8;
  private static final int MOST_WARY_BEATS = 128;

  /** Once the level is this far above that of a relapse, the relapse's cause has ended. */
  private static final double OUTGROWN = 1.1;

  /** Loads are compared only if the higher of their levels is over this many times the lower. */
  private static final double TELLING_CHANGE = 1.2;

  /** While the answers need no more than this share of their time, a rise is enough to tell. */
  private static final double AMPLE_SHARE = 0.72;

  private static final double TELLING_GROWTH = 1.21;

  /** A leap from a low level may add this share of the whole weight. */
  private static final double LONGEST_LEAP = 0.4;

  /** A leap has failed if the level falls within so many beats. */
  private static final int BEATS_ON_TRIAL = 6;

  private static final int BEATS_WITHOUT_A_LEAP = 200;

  /** While its zones are being taken, a coordinator aims at this load. */
  private static final double ROOMY_SHARE = 0.55;

  /** The load of a beat whose answers were in time, and the level at which it was measured. */
  private record Sample(long level, BeatLoad load) {}

  private long level = NO_SHEDDING;
  private long lastInForce = NO_SHEDDING;
  private int lateBeats;
  private int excusedBeats;
  private boolean wasOverloaded;
  private boolean hasCaughtUp;
  private boolean isMakingRoom;
  private double lastShare;
  private long relapsedAt;
  private int waryBeats;
  private int nextWaryBeats = FEWEST_WARY_BEATS;
  private @Nullable Sample earlier;
  private long beat;
  private long onTrialUntilBeat;
  private long mayLeapAtBeat;

  long get() {
    return level;
  }

  /** Notes that the beat about to be measured held a long pause, after which sessions restart. */
  void onPause() {
    if (!wasOverloaded && level == NO_SHEDDING) {
      excusedBeats = BEATS_EXCUSED_BY_A_PAUSE;
    }
  }

  /** Notes that a coordinator has been evicted, which gives the others a burst of work. */
  void onTakeover() {
    if (level == NO_SHEDDING) {
      excusedBeats = Math.max(excusedBeats, BEATS_EXCUSED_BY_A_TAKEOVER);
    }
  }

  /** Says whether to leave time for handing zones over. */
  void setMakingRoom(boolean isNow) {
    isMakingRoom = isNow;
  }

  /** Takes the load of a beat at which the cluster's level was {@code inForce}. */
  void onBeat(BeatLoad load, long inForce, Supplier<ShedOrder> order) {
    beat++;
    if (inForce < lastInForce && inForce < level) {
      // The late beats before a peer's cut are no reason for another.
      lateBeats = 0;
    }
    if (inForce < lastInForce && beat <= onTrialUntilBeat) {
      mayLeapAtBeat = beat + BEATS_WITHOUT_A_LEAP;
    }
    lastInForce = inForce;
    wasOverloaded = load.isOverloaded();
    lateBeats = wasOverloaded && excusedBeats == 0 ? lateBeats + 1 : 0;
    excusedBeats = Math.max(0, excusedBeats - 1);
    long served = Math.min(level, inForce);
    if (served > OUTGROWN * relapsedAt) {
      waryBeats = 0;
      nextWaryBeats = FEWEST_WARY_BEATS;
    }
    if (served == NO_SHEDDING) {
      hasCaughtUp = false;
      earlier = null;
    }
    if (lateBeats == 0 && served != NO_SHEDDING && isMakingRoom) {
      double wanted = served * Math.min(MOST_GROWTH, ROOMY_SHARE / load.share());
      double least = Math.min(served, order.get().criticalWeight());
      setLevel(Math.max(wanted, least), order.get());
    } else if (lateBeats == 0 && served != NO_SHEDDING) {
      raise(load, served, order.get());
    } else if (lateBeats > 0 && lateBeats >= lateBeatsBeforeCutting(inForce, order.get())) {
      lateBeats = 0;
      hasCaughtUp = false;
      earlier = null;
      cut(keptAfter(load), inForce, order.get());
    } else if (lateBeats == 1 && hasCaughtUp && load.timelyShare() <= TIMELY_AT_A_RELAPSE) {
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
    setLevel(Math.max(served * kept, (double) least), order);
  }

  private void setLevel(double wanted, ShedOrder order) {
    long possible = Math.max((long) wanted, order.unsheddableWeight());
    level = possible < order.weight() ? possible : NO_SHEDDING;
  }

  /** A rise starts from the level at which the load was measured, whichever coordinator set it. */
  private void raise(BeatLoad load, long served, ShedOrder order) {
    double share = load.share();
    boolean hasRoom = !load.isLate() && share < HIGHEST_SHARE;
    boolean mayLeap = beat >= mayLeapAtBeat;
    double aim = waryBeats > 0 ? WARY_SHARE : TARGET_SHARE;
    double growth = aim / (waryBeats > 0 ? Math.max(share, lastShare) : share);
    if (waryBeats > 0) {
      waryBeats--;
    } else if (hasRoom) {
      boolean isAmple = mayLeap && load.answeringShare() <= AMPLE_SHARE;
      growth = Math.max(growth, isAmple ? TELLING_GROWTH : LEAST_GROWTH);
    }
    growth = Math.max(1, Math.min(MOST_GROWTH, growth));

    double from = Math.max(served, order.unsheddableWeight());
    double wanted = from * growth;
    double onLine = hasRoom ? compare(new Sample(served, load), aim) : served;
    hasCaughtUp = true;
    if (!mayLeap) {
      wanted = Math.max(wanted, Math.min(onLine, from * Math.min(MOST_GROWTH, growth * growth)));
    } else if (onLine > TELLING_CHANGE * wanted) {
      wanted = Math.min(onLine, Math.max(MOST_GROWTH * from, from + LONGEST_LEAP * order.weight()));
      onTrialUntilBeat = beat + BEATS_ON_TRIAL;
      // Queries cost more at the beat at which they resume, so that beat is no relapse.
      hasCaughtUp = false;
    }
    setLevel(wanted, order);
  }

  /**
   * Returns the level at which the line from the earlier sample meets an aim, or the present one if
   * the two are too close to tell.
   */
  private double compare(Sample now, double aim) {
    Sample then = earlier == null ? now : earlier;
    if (Math.max(now.level, then.level) <= TELLING_CHANGE * Math.min(now.level, then.level)) {
      earlier = then;
      return now.level;
    }
    earlier = now;
    // A backlog can hide the growth of the busy share, so each share has a line of its own.
    return Math.min(
        levelOnLine(then, now, BeatLoad::busyShare, aim),
        levelOnLine(then, now, BeatLoad::answeringShare, aim));
  }

  private static double levelOnLine(
      Sample then, Sample now, ToDoubleFunction<BeatLoad> share, double aim) {
    double present = share.applyAsDouble(now.load);
    double slope = (present - share.applyAsDouble(then.load)) / (now.level - then.level);
    return slope <= 0 ? Double.POSITIVE_INFINITY : now.level + (aim - present) / slope;
  }
}
