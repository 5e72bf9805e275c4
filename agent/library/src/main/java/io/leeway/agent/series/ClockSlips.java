package io.leeway.agent.series;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far the monotonic clock has slipped against the cluster's time, and when. That clock dates
 * all samples, but it stands still while its host sleeps or is paused, and a time service may slew
 * it. A window that spans a slip is not as long as it seems. Any thread may call.
 */
public final class ClockSlips {
  private static final int MOST_SLIPS = 64;

  /** An offset, or a rate that cannot yet allow for a slip, may be off by one part in so many. */
  private static final int PARTS_OF_A_RATE = 1_000;

  /** A clock that keeps within one part in so many, 200 ppm, is never taken to have slipped. */
  private static final int PARTS_OF_A_DRIFT = 5_000;

  /** The ends of a long window are known only to about one part in so many. */
  private static final int PARTS_OF_A_WINDOW = 100;

  /** Two relays may differ by this much about the time, so a smaller slip proves nothing. */
  private static final long LEAST_US = 20_000;

  /** A relay's error about the time is put right within so long. */
  private static final long LONGEST_ERROR_US = 30_000_000;

  /** The clock seemed at some reading to have gained, and this was known until then. */
  private record Gain(TimeFix before, long atUs, List<Slip> earlierSlips) {}

  /** Between two readings the clock lost this much time, or gained it if that is negative. */
  private record Slip(long fromUs, long untilUs, long lostUs) {}

  /** The least and the most that the clock had lost in all, during some of its readings. */
  private record Lag(long leastUs, long mostUs) {
    long furthestFromUs(Lag other) {
      return Math.max(mostUs - other.leastUs, other.mostUs - leastUs);
    }

    long spreadUs() {
      return mostUs - leastUs;
    }
  }

  private final List<Slip> slips = new ArrayList<>(0);
  private final ClockOffsets offsets = new ClockOffsets();
  private volatile boolean hasEverSlipped;
  private volatile boolean isInCluster;
  private @Nullable TimeFix known;

  /** The latest large slip, if it was a gain. */
  private @Nullable Gain gain;

  /** The steps that the known time already has in it. */
  private List<ClockStep> spentSteps = List.of();

  public ClockSlips() {}

  /**
   * Takes the time as a round trip has just given it, and returns whether it has moved against the
   * clock, by a slip or by a step.
   *
   * @param steps the recent steps of the cluster's clocks
   */
  public synchronized boolean onTime(TimeFix now, List<ClockStep> steps) {
    isInCluster = true;
    if (known != null && Math.abs(lostUs(known, now)) > LEAST_US) {
      // The cluster's time may have stepped, or a relay have been wrong, which could hide a slew.
      offsets.clear();
    }
    offsets.add(now);
    if (known == null) {
      known = now;
      spentSteps = steps;
      return false;
    }
    TimeFix last = known;
    boolean hasMoved = lostUs(last, now) != 0;
    if (lostUs(last, now) > 0) {
      last = withoutFalseGain(last, now);
    }
    if (lostUs(last, now) != 0) {
      last = afterStep(last, now, steps);
    }
    long lostUs = lostUs(last, now);
    TimeInterval expected = shifted(last, lostUs).at(now.monotonicUs());
    // Keeping only what both allow makes a slew add up, even if each round trip could hide it.
    known = new TimeFix(now.monotonicUs(), now.time().intersect(expected));
    if (known.time().earliestUs() - now.time().earliestUs() > ClockTimes.UNSEEN_LAG_US
        && now.time().latestUs() - known.time().latestUs() > ClockTimes.UNSEEN_LAG_US) {
      // The relay has become less sure of the time, and only like ends can be compared.
      known = now;
    }
    if (Math.abs(lostUs) > LEAST_US) {
      gain = lostUs < 0 ? new Gain(last, now.monotonicUs(), List.copyOf(slips)) : null;
      // It may be larger by all the doubt about the time, which would later pass for another slip.
      lostUs += Long.signum(lostUs) * now.time().widthUs();
      known = now;
    }
    if (lostUs != 0) {
      add(new Slip(last.monotonicUs(), now.monotonicUs(), lostUs));
    }
    return hasMoved;
  }

  /**
   * A relay whose machine was paused tells too early a time until it hears from a coordinator. So a
   * gain is forgotten as far as the time soon comes back, which may take several corrections.
   */
  private TimeFix withoutFalseGain(TimeFix last, TimeFix now) {
    Gain seeming = gain;
    if (seeming == null || now.monotonicUs() - seeming.atUs() > LONGEST_ERROR_US) {
      return last;
    }
    gain = lostUs(seeming.before(), now) < 0 ? seeming : null;
    slips.clear();
    slips.addAll(seeming.earlierSlips());
    return seeming.before();
  }

  /**
   * Moves a fix by the step back that accounts for the time now, if there is one. It does so once.
   * A step forwards excuses nothing, since this host may have stood still while a coordinator's
   * slept.
   */
  private TimeFix afterStep(TimeFix last, TimeFix now, List<ClockStep> steps) {
    for (ClockStep step : steps) {
      TimeFix moved = shifted(last, step.sizeUs());
      if (step.sizeUs() < 0 && !spentSteps.contains(step) && lostUs(moved, now) == 0) {
        spentSteps = steps;
        gain = null;
        return moved;
      }
    }
    return last;
  }

  /**
   * Returns the least that the clock has lost between two fixes, or gained if negative. Most of a
   * far site's doubt is its relay's, and is the same in both. A slow round trip moves only one end,
   * so both ends moving one way show a slip, even if the two times overlap.
   */
  private static long lostUs(TimeFix last, TimeFix now) {
    TimeInterval expected = last.at(now.monotonicUs());
    long earliestMovedUs = now.time().earliestUs() - expected.earliestUs();
    long latestMovedUs = now.time().latestUs() - expected.latestUs();
    long bothMovedUs =
        Math.max(0, Math.min(earliestMovedUs, latestMovedUs))
            + Math.min(0, Math.max(earliestMovedUs, latestMovedUs));
    if (Math.abs(bothMovedUs) > ClockTimes.UNSEEN_LAG_US && expected.overlaps(now.time())) {
      return bothMovedUs;
    }
    return Math.max(0, now.time().earliestUs() - expected.latestUs())
        + Math.min(0, now.time().latestUs() - expected.earliestUs());
  }

  private static TimeFix shifted(TimeFix fix, long byUs) {
    TimeInterval time = fix.time();
    return new TimeFix(
        fix.monotonicUs(), new TimeInterval(time.earliestUs() + byUs, time.latestUs() + byUs));
  }

  /** Returns whether it has been told the cluster's time, in this run or an earlier one. */
  public synchronized boolean knowsTheTime() {
    return known != null;
  }

  public synchronized boolean isEmpty() {
    return slips.isEmpty();
  }

  /** Returns whether a value that may stand for so long has not been made much older by a slip. */
  public boolean sparesValue(long maxAgeUs, long nowUs) {
    return maxAgeUs == Long.MAX_VALUE || slippedSinceUs(nowUs - maxAgeUs) <= maxAgeUs / 2;
  }

  /** Returns whether the clock has measured a window that ends now to within 1%. */
  public boolean sparesWindow(long windowUs, long nowUs) {
    long longestUs = windowUs * 3 / 2;
    return slippedSinceUs(nowUs - longestUs) <= Math.max(LEAST_US, windowUs / PARTS_OF_A_WINDOW);
  }

  /**
   * Returns whether no slip has spoilt an expression's result at a reading of the clock.
   *
   * @param maxAgeOf gives how long a sample of each metric may stand
   */
  public synchronized boolean spares(
      ServerExpression expression, ToLongFunction<String> maxAgeOf, long atUs) {
    if (expression instanceof SeriesSelector selector) {
      return spares(selector, 0, Long.MAX_VALUE, maxAgeOf, atUs);
    } else if (expression instanceof WindowCall call) {
      long windowUs = MICROSECONDS.convert(call.window());
      boolean isDividedByTime =
          switch (call.function()) {
            case RATE, INCREASE, DELTA, DERIV, PREDICT_LINEAR -> true;
            default -> false;
          };
      return isSameWindow(call, maxAgeOf, atUs)
          && (!isDividedByTime
              || learntLateUs(call, maxAgeOf, atUs)
                  <= Math.max(LEAST_US, windowUs / PARTS_OF_A_RATE));
    }
    return expression.operands().stream().allMatch(operand -> spares(operand, maxAgeOf, atUs));
  }

  /**
   * Returns how far the clock may have drifted from the cluster's time between two readings, with
   * no slip to show it. It allows for a slew unless round trips have ruled one out. A store that is
   * in no cluster has only its own time.
   */
  long unseenDriftUs(long fromUs, long untilUs) {
    long slewUs = isInCluster ? ClockOffsets.slewUs(untilUs - fromUs) : 0;
    if (slewUs <= LEAST_US) {
      return slewUs;
    }
    long usualUs = Math.abs(untilUs - fromUs) / (PARTS_OF_A_DRIFT - 1) + 1;
    synchronized (this) {
      return Math.min(slewUs, Math.max(usualUs, offsets.driftUs(fromUs, untilUs) + LEAST_US));
    }
  }

  /**
   * Returns how far off the time between any two readings in a span may be, if the clock slipped in
   * it. A slip may be larger than it seemed, by the doubt of the round trips on either side of it.
   */
  long errorBetweenUs(long fromUs, long untilUs) {
    if (!hasEverSlipped) {
      return 0;
    }
    synchronized (this) {
      long seenUs = lagBetween(fromUs, untilUs).spreadUs();
      return seenUs == 0 || known == null
          ? 0
          : seenUs + 2 * known.time().widthUs() + ClockTimes.TOLERABLE_DRIFT_US;
    }
  }

  private boolean isSameWindow(WindowCall call, ToLongFunction<String> maxAgeOf, long atUs) {
    long windowUs = MICROSECONDS.convert(call.window());
    long toleranceUs =
        call.function() == WindowCall.Function.IRATE ? 0 : windowUs / PARTS_OF_A_WINDOW;
    return spares(call.selector(), windowUs, Math.max(LEAST_US, toleranceUs), maxAgeOf, atUs);
  }

  /** Returns the slips that may have come to light only after a result was worked out. */
  private long learntLateUs(WindowCall call, ToLongFunction<String> maxAgeOf, long atUs) {
    SeriesSelector selector = call.selector();
    long offsetUs = MICROSECONDS.convert(selector.offset());
    return lagOfSample(atUs, offsetUs, maxAgeOf.applyAsLong(selector.metric())).spreadUs();
  }

  private boolean spares(
      SeriesSelector selector,
      long windowUs,
      long toleranceUs,
      ToLongFunction<String> maxAgeOf,
      long atUs) {
    long maxAgeUs = maxAgeOf.applyAsLong(selector.metric());
    long offsetUs = MICROSECONDS.convert(selector.offset());
    if (maxAgeUs == 0 && offsetUs + windowUs == 0) {
      return true;
    }
    Lag atEnd = lagOfSample(atUs, offsetUs, maxAgeUs);
    Lag atStart = lagOfSample(atUs, offsetUs + windowUs, maxAgeUs);
    long allowedShiftUs =
        Math.max(
            LEAST_US,
            offsetUs == 0 ? maxAgeUs / 2 : Math.max(maxAgeUs / 4, offsetUs / PARTS_OF_A_RATE));
    return atEnd.furthestFromUs(lagNow()) <= allowedShiftUs
        && atEnd.furthestFromUs(atStart) <= toleranceUs;
  }

  /**
   * Returns what a rate must be multiplied by to allow for the slips that it was worked out
   * without, or null if slips have made its window another.
   */
  public synchronized @Nullable Range correctionOf(
      WindowCall rate, ToLongFunction<String> maxAgeOf, long atUs) {
    if (!isSameWindow(rate, maxAgeOf, atUs)) {
      return null;
    }
    long windowUs = MICROSECONDS.convert(rate.window());
    long maxAgeUs = maxAgeOf.applyAsLong(rate.selector().metric());
    long offsetUs = MICROSECONDS.convert(rate.selector().offset());
    Lag atEnd = lagOfSample(atUs, offsetUs, maxAgeUs);
    Lag atStart = lagOfSample(atUs, offsetUs + windowUs, maxAgeUs);
    Range lostUs =
        new Range(
            (double) Math.max(-atEnd.spreadUs(), Math.min(0, atEnd.leastUs() - atStart.mostUs())),
            (double) Math.min(atEnd.spreadUs(), Math.max(0, atEnd.mostUs() - atStart.leastUs())));
    // A full window's samples cover at least half of it.
    Range coveredUs = Range.exactly((double) windowUs / 2);
    return Arithmetic.dividedBy(coveredUs, Arithmetic.plus(coveredUs, lostUs));
  }

  public synchronized void write(WireWriter out) {
    out.list(slips, (it, to) -> to.signed(it.fromUs()).signed(it.untilUs()).signed(it.lostUs()));
    out.optional(
        known,
        (it, to) ->
            to.signed(it.monotonicUs())
                .signed(it.time().earliestUs())
                .signed(it.time().latestUs()));
  }

  public synchronized void read(WireReader in, long shiftUs) {
    slips.addAll(
        in.list(one -> new Slip(one.signed() + shiftUs, one.signed() + shiftUs, one.signed())));
    hasEverSlipped = !slips.isEmpty();
    known =
        in.optional(
            one ->
                new TimeFix(one.signed() + shiftUs, new TimeInterval(one.signed(), one.signed())));
  }

  private synchronized long slippedSinceUs(long fromUs) {
    return slips.isEmpty() ? 0 : lagBetween(fromUs, Long.MAX_VALUE).furthestFromUs(lagNow());
  }

  /** The sample that stands for a time so long ago may lie beside a gap of a fifth of that. */
  private Lag lagOfSample(long atUs, long agoUs, long maxAgeUs) {
    long errorUs = agoUs == 0 ? 0 : agoUs / 10 + maxAgeUs / 2;
    return lagBetween(atUs - maxAgeUs - agoUs - errorUs, atUs - agoUs + errorUs);
  }

  private Lag lagNow() {
    return lagBetween(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private Lag lagBetween(long fromUs, long untilUs) {
    long totalUs = 0;
    long leastUs = 0;
    long mostUs = 0;
    for (Slip slip : slips) {
      totalUs += slip.lostUs();
      if (slip.untilUs() < fromUs) {
        leastUs = totalUs;
        mostUs = totalUs;
      } else if (slip.fromUs() <= untilUs) {
        leastUs = Math.min(leastUs, totalUs);
        mostUs = Math.max(mostUs, totalUs);
      }
    }
    return new Lag(leastUs, mostUs);
  }

  /** Beyond the limit, the two neighbours that are smallest together become one. */
  private void add(Slip slip) {
    hasEverSlipped = true;
    slips.add(slip);
    if (slips.size() > MOST_SLIPS) {
      int at =
          IntStream.range(0, slips.size() - 1)
              .boxed()
              .min(
                  Comparator.comparingLong(
                      i -> Math.abs(slips.get(i).lostUs()) + Math.abs(slips.get(i + 1).lostUs())))
              .orElseThrow();
      Slip first = slips.get(at);
      Slip second = slips.remove(at + 1);
      slips.set(at, new Slip(first.fromUs(), second.untilUs(), first.lostUs() + second.lostUs()));
    }
  }
}
