package io.leeway.agent.series;

import static io.leeway.agent.series.Arithmetic.ZERO;

import io.leeway.agent.series.FeedConfig.NewCounters;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A function that adds up something about each step from one sample of a series to its next, as
 * {@code rate} adds up rises.
 *
 * <p>Each series has a running total, and each checkpoint has the amount which, added to that
 * total, gives the sum of the steps since. Each end of a range is added apart and rounded outwards,
 * so that holds even for an amount whose lower end is above its upper. Before a total can swallow a
 * far smaller step, it is moved into the checkpoints and starts again from zero. So a wild sample
 * leaves no trace once it has left the window.
 *
 * <p>A series that was left out of some scrapes takes one long step. Nobody saw when in that gap it
 * moved. So the step counts in full while the whole gap is in the window, and as anything from none
 * to all of it while the window starts inside the gap.
 */
final class StepWindow implements Stage {
  /** What one step adds. */
  interface Step {
    Range between(double before, double after);
  }

  private static final long NEVER = Long.MIN_VALUE;

  /** A step that is so many times smaller than its total would lose 16 of its 53 bits to it. */
  private static final double DWARFED = 0x1p16;

  private final Step step;
  private final boolean isOfCounters;
  private final LongFunction<Range> scale;
  private final Checkpoints past;
  private Values totals = Values.NONE;
  private double[] lastValues = {};
  private long[] lastSeenUs = {};
  private long lastAtUs;

  /** What rounding took from each last value. It is null until it has taken anything from one. */
  private @Nullable Values lastResiduals;

  /**
   * Makes a window with no series.
   *
   * @param lengthUs 0 to look at the last step alone
   * @param isOfCounters whether a series that is new has risen from zero
   * @param scale what the sum is divided by, for the microseconds that the window covers
   */
  StepWindow(long lengthUs, Step step, boolean isOfCounters, LongFunction<Range> scale) {
    this.step = step;
    this.isOfCounters = isOfCounters;
    this.scale = scale;
    this.past = new Checkpoints(lengthUs, 1);
  }

  @Override
  public @Nullable Unknown apply(Values values, ScrapeContext scrape) {
    Unknown problem = past.advanceTo(scrape);
    NewCounters newSeries = isOfCounters ? scrape.newCounters() : NewCounters.START_AT_FIRST_VALUE;
    Values residuals = isOfCounters ? scrape.residuals() : null;
    if (residuals != null && lastResiduals == null) {
      lastResiduals = new Values(values.size());
    }
    for (int i = 0; i < values.size(); i++) {
      if (values.isPresent(i)) {
        double value = values.get(i).lo();
        Range residual = residuals == null ? null : residuals.find(i);
        if (scrape.hasDoubtfulRise().test(i)) {
          add(i, stepFromLast(i, value, residual).hull(ZERO));
        } else {
          addStep(i, value, residual, newSeries);
        }
        if (lastResiduals != null) {
          lastResiduals.set(i, residual);
        }
        lastValues[i] = value;
        lastSeenUs[i] = scrape.atUs();
      }
    }
    lastAtUs = scrape.atUs();
    if (past.offer(totals)) {
      past.cells().negateEnds(past.indexOf(past.size() - 1, 0), totals.size());
    }
    if (problem == null) {
      writeResults(values, scrape.doubtUs());
    }
    return problem;
  }

  @Override
  public boolean allowsForDoubtfulRises() {
    return isOfCounters;
  }

  @Override
  public void rearrange(int[] origins) {
    past.rearrange(origins);
    totals = totals.rearranged(origins, 1);
    lastResiduals = lastResiduals == null ? null : lastResiduals.rearranged(origins, 1);
    double[] values = lastValues;
    long[] timesUs = lastSeenUs;
    lastValues = Arrays.stream(origins).mapToDouble(old -> old < 0 ? 0 : values[old]).toArray();
    lastSeenUs = Arrays.stream(origins).mapToLong(old -> old < 0 ? NEVER : timesUs[old]).toArray();
  }

  @Override
  public int cellsPerSeries() {
    return (past.capacity() + 2) * Values.CELLS;
  }

  private void addStep(int series, double value, @Nullable Range residual, NewCounters newSeries) {
    if (lastSeenUs[series] == lastAtUs) {
      add(series, stepFromLast(series, value, residual));
    } else if (newSeries == NewCounters.START_AT_ZERO) {
      add(series, exactStep(0, null, value, residual));
    } else if (lastSeenUs[series] != NEVER) {
      Range amount = stepFromLast(series, value, residual);
      add(series, amount.hull(ZERO));
      // A window that starts before the gap gets what each end of the hull lacks of the step.
      Range rest = new Range(Math.max(amount.lo(), 0), Math.min(amount.hi(), 0));
      addToCheckpoints(series, rest, lastSeenUs[series]);
    } else if (newSeries == NewCounters.MAY_BE_OLD) {
      add(series, exactStep(0, null, value, residual).hull(ZERO));
    } else {
      add(series, step.between(value, value));
    }
  }

  private Range stepFromLast(int series, double value, @Nullable Range residual) {
    return exactStep(
        lastValues[series],
        lastResiduals == null ? null : lastResiduals.find(series),
        value,
        residual);
  }

  /**
   * Takes a step between the exact totals, if either has been rounded. A large one would hide small
   * rises.
   */
  private Range exactStep(
      double before, @Nullable Range beforeResidual, double after, @Nullable Range afterResidual) {
    Range rounded = step.between(before, after);
    if ((beforeResidual == null && afterResidual == null) || !Arithmetic.isFinite(rounded)) {
      return rounded;
    }
    boolean wasReset = after < before;
    Range lost =
        Arithmetic.minus(
            afterResidual == null ? ZERO : afterResidual,
            wasReset || beforeResidual == null ? ZERO : beforeResidual);
    return Arithmetic.plus(Windows.difference(wasReset ? 0 : before, after), lost);
  }

  /** Takes the range apart at once, so that the compiler need not make an object for each step. */
  private void add(int series, Range amount) {
    add(series, amount.lo(), amount.hi());
  }

  private void add(int series, double lo, double hi) {
    double size = Math.max(-lo, hi);
    if (size > 0 && totals.magnitude(series) > DWARFED * size) {
      restartTotal(series);
    }
    totals.add(series, lo, hi);
    if (Double.isInfinite(totals.magnitude(series))) {
      restartTotal(series);
    }
  }

  private void restartTotal(int series) {
    addToCheckpoints(series, totals.get(series), Long.MAX_VALUE);
    totals.set(series, ZERO);
  }

  private void addToCheckpoints(int series, Range amount, long untilUs) {
    for (int row = 0; row < past.size() && past.timeUs(row) <= untilUs; row++) {
      past.cells().add(past.indexOf(row, series), amount.lo(), amount.hi());
    }
  }

  private void writeResults(Values results, long endDoubtUs) {
    long startUs = past.timeUs(0);
    int start = past.indexOf(0, 0);
    results.copy(0, totals, 0, totals.size());
    for (int i = 0; i < results.size(); i++) {
      if (lastSeenUs[i] > startUs) {
        results.add(i, past.cells(), start + i);
      } else {
        results.set(i, null);
      }
    }
    long shortestUs = Math.max(1, past.ageUs(0) - past.doubtUs(0));
    long longestUs = past.ageUs(0) + endDoubtUs;
    Range divisor = scale.apply(longestUs);
    results.divideAll(shortestUs == longestUs ? divisor : divisor.hull(scale.apply(shortestUs)));
  }
}
