package io.leeway.agent.series.window;

import static io.leeway.agent.series.value.Arithmetic.ZERO;

import io.leeway.agent.series.FeedConfig.NewCounters;
import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Origins;
import io.leeway.agent.series.value.Prefetch;
import io.leeway.agent.series.value.Span;
import io.leeway.agent.series.value.Transfer;
import io.leeway.agent.series.value.Values;
import io.leeway.agent.series.window.Checkpoints.Start;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.number.Range;
import java.util.Arrays;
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
 * to all of it while the window starts inside the gap. The first value of a counter that says when
 * it was created is such a step, from zero.
 */
public final class StepWindow implements Stage {
  /** What one step adds. */
  interface Step {
    Range between(double before, double after);
  }

  /** What the sum of the steps is divided by. */
  enum Scale {
    NONE,
    /** It is divided by the seconds that the samples cover. */
    PER_SECOND,
    /** The result holds both the sum as it is, and the sum scaled to the window's length. */
    PER_WINDOW
  }

  private static final long NEVER = SampleNotes.NO_STAMP;

  /** An exporter that works out a time of creation from an uptime may vary it by this much. */
  private static final double CREATION_JITTER_S = 1;

  /** A step that is so many times smaller than its total would lose 16 of its 53 bits to it. */
  private static final double DWARFED = 0x1p16;

  private final Step step;
  private final boolean isOfCounters;
  private final long lengthUs;
  private final Scale scale;
  private final Stamps stamps = new Stamps();
  private final Checkpoints past;
  private Values totals = Values.NONE;
  private double[] lastValues = {};
  private long[] lastSeenUs = {};
  private long lastAtUs;

  // A program gives samples to so many of the first series, from these indexes or else in order.
  private int offered;
  private int @Nullable [] indexes;

  /** When each counter said that it was created, when it last appeared or fell; or NaN. */
  private double[] creationsS = {};

  /** While the scrapes' times of creation have this digest, no counter has been created anew. */
  private long creationsDigest;

  /** This is null until a sample has had a timestamp. */
  private @Nullable Leads leads;

  /** The result of each series' last step, which stands while its input repeats the sample. */
  private Values lastResults = Values.NONE;

  /** What rounding took from each last value. It is null until it has taken anything from one. */
  private @Nullable Values lastResiduals;

  /**
   * Makes a window with no series.
   *
   * @param lengthUs 0 to look at the last step alone
   * @param isOfCounters whether a series that is new has risen from zero
   */
  StepWindow(long lengthUs, Step step, boolean isOfCounters, Scale scale) {
    this.lengthUs = lengthUs;
    this.step = step;
    this.isOfCounters = isOfCounters;
    this.scale = scale;
    this.past =
        new Checkpoints(
            lengthUs,
            1,
            scale == Scale.NONE && lengthUs > 0
                ? Start.BEFORE_THE_FIRST_SAMPLE
                : Start.NEAREST_SAMPLE);
  }

  @Override
  public @Nullable Unknown apply(Values values, ScrapeContext scrape, SampleNotes notes) {
    if (past.offerBeforeGap(totals, scrape)) {
      negateLastCheckpoint();
    }
    Unknown problem = past.advanceTo(scrape);
    if (isOfCounters && notes.hasResiduals() && lastResiduals == null) {
      lastResiduals = new Values(values.size());
    }
    boolean isPlain = isOfCounters && lastResiduals == null && !notes.hasStamps();
    long digest = isOfCounters ? notes.creationsDigest() : 0;
    boolean mayAnyBeNew = digest != creationsDigest;
    creationsDigest = digest;
    for (int i = 0; i < values.size(); i++) {
      if (values.isPresent(i)) {
        boolean isCreatedAnew = mayAnyBeNew && isCreatedAnew(i, scrape, notes);
        if (isCreatedAnew || !(isPlain && takeUsualRise(i, values.lo(i)))) {
          take(i, values.lo(i), isCreatedAnew, scrape, notes);
        }
        lastSeenUs[i] = scrape.atUs();
      }
    }
    lastAtUs = scrape.atUs();
    followStamps(notes, keepTotals());
    if (problem == null && (notes.needsResults() || lengthUs == 0)) {
      writeResults(values, scrape);
    }
    return problem;
  }

  @Override
  public @Nullable StepWindow asRatesOf(int[] sampled) {
    if (scale != Scale.PER_SECOND || leads != null || lastResiduals != null) {
      return null;
    }
    offered = sampled.length;
    indexes = offered == 0 || sampled[offered - 1] == offered - 1 ? null : sampled;
    return this;
  }

  /** Returns whether a scrape dates every counter as the last one did. */
  public boolean knowsCreations(long digest) {
    return digest == creationsDigest;
  }

  public long prefetch() {
    return lastValues.length + totals.prefetch() + past.prefetch();
  }

  public long prefetchNumbers() {
    return Prefetch.of(lastValues, 0, offered) + totals.prefetch(0, offered) + past.prefetchRows();
  }

  public boolean isFilled() {
    return past.isFilled();
  }

  public long startUs() {
    return past.timeUs(0);
  }

  /**
   * Fills a program's registers with what the window's span, and each series' rise in it, will be
   * after a scrape. Returns the next register, or -1 if a series does more than rise by an exact
   * amount.
   */
  public int previewRises(double[] samples, ScrapeContext scrape, double[] ends, int to) {
    long gapUs = scrape.atUs() - lastAtUs;
    int row = past.startAt(scrape.atUs());
    if (gapUs <= 0 || gapUs > scrape.maxAgeUs() || !past.goesOnFrom(row, scrape.atUs())) {
      return -1;
    }
    long coveredUs = scrape.atUs() - past.timeUs(row);
    long slipUs = scrape.slipUs(coveredUs);
    ends[to] =
        Range.quotientAtMost((double) Math.max(1, coveredUs - slipUs - past.doubtUs(row)), 1e6);
    ends[to + 1] = 0 - Range.quotientAtMost((double) -(coveredUs + slipUs + scrape.doubtUs()), 1e6);
    int size = lastValues.length;
    boolean isUsual = true;
    for (int i = 0; i < offered; i++) {
      double value = samples[indexes == null ? i : indexes[i]];
      double last = lastValues[i];
      double rise = value - last;
      ends[to + 2 + 2 * i] = rise;
      isUsual &=
          last >= 0 && rise >= 0 && value - rise == last && value < Arithmetic.WHOLE_NUMBERS_END;
    }
    for (int i = offered; i < size; i++) {
      ends[to + 2 + 2 * i] = 0;
      isUsual &= (lastSeenUs[i] > past.timeUs(0)) == (lastSeenUs[i] > past.timeUs(row));
    }
    isUsual = isUsual && totals.previewSums(past.cells(), past.indexOf(row, 0), ends, to + 2);
    return isUsual ? to + 2 + 2 * size : -1;
  }

  /** Takes a scrape that has passed {@link #previewRises}, and leaves the results to be settled. */
  public void takeRises(double[] samples, ScrapeContext scrape) {
    past.advanceTo(scrape);
    for (int i = 0; i < offered; i++) {
      double value = samples[indexes == null ? i : indexes[i]];
      totals.move(i, value - lastValues[i]);
      lastValues[i] = value;
    }
    lastAtUs = scrape.atUs();
    keepTotals();
  }

  /** Writes the results of the last scrape that {@link #takeRises} took. */
  public void settle(Values results, ScrapeContext last) {
    Arrays.fill(lastSeenUs, 0, offered, lastAtUs);
    if (isFilled()) {
      writeResults(results, last);
    }
  }

  @Override
  public boolean readsFallsAsResets() {
    return isOfCounters;
  }

  @Override
  public void rearrange(int[] origins) {
    past.rearrange(origins);
    totals = totals.rearranged(origins, 1);
    lastResiduals = lastResiduals == null ? null : lastResiduals.rearranged(origins, 1);
    lastResults = lengthUs == 0 ? lastResults.rearranged(origins, 1) : lastResults;
    lastValues = Origins.rearranged(lastValues, origins, 0);
    creationsS = Origins.rearranged(creationsS, origins, Double.NaN);
    lastSeenUs = Origins.rearranged(lastSeenUs, origins);
    stamps.rearrange(origins);
    if (leads != null) {
      leads.rearrange(origins);
    }
  }

  @Override
  public void transfer(Transfer state) {
    past.transfer(state);
    stamps.transfer(state);
    totals.transfer(state);
    lastResults.transfer(state);
    lastValues = state.of(lastValues);
    lastSeenUs = state.of(lastSeenUs);
    lastAtUs = state.of(lastAtUs);
    creationsS = state.of(creationsS);
    if (state.of(leads != null)) {
      leads = leads == null ? new Leads(totals.size()) : leads;
      leads.transfer(state);
    }
    if (state.of(lastResiduals != null)) {
      lastResiduals = lastResiduals == null ? new Values(totals.size()) : lastResiduals;
      lastResiduals.transfer(state);
    }
  }

  @Override
  public boolean needsEverySample() {
    return scale == Scale.NONE || lengthUs == 0;
  }

  @Override
  public int cellsOfTimes() {
    return past.cellsOfTimes();
  }

  @Override
  public int cellsPerSeries() {
    return (past.capacity() + 3) * Values.CELLS + (leads == null ? 0 : leads.cellsPerSeries());
  }

  /** Makes a checkpoint of the totals if one is due, and returns whether it did. */
  private boolean keepTotals() {
    boolean isKept = past.offer(totals);
    if (isKept) {
      negateLastCheckpoint();
    }
    return isKept;
  }

  private void negateLastCheckpoint() {
    past.cells().negateEnds(past.indexOf(past.size() - 1, 0), totals.size());
  }

  private void followStamps(SampleNotes notes, boolean isKept) {
    if (leads == null && notes.hasStamps()) {
      leads = new Leads(totals.size());
    }
    if (leads != null) {
      leads.take(notes, lastAtUs);
      if (isKept) {
        leads.keep(lastAtUs);
      }
      leads.forgetBefore(past.timeUs(0));
    }
  }

  /**
   * Takes the usual sample of a counter, and returns false for any other. By Sterbenz's lemma, the
   * rise of a value that has at most doubled needs no rounding.
   */
  private boolean takeUsualRise(int series, double value) {
    double last = lastValues[series];
    boolean isUsual =
        lastSeenUs[series] == lastAtUs
            && last <= value
            && value <= 2 * last
            && value < Arithmetic.WHOLE_NUMBERS_END;
    if (isUsual) {
      if (!totals.addExactly(series, value - last)) {
        add(series, value - last, value - last);
      }
      lastValues[series] = value;
    }
    return isUsual;
  }

  /** Returns whether a counter says that it is not the one that was last seen. */
  private boolean isCreatedAnew(int series, ScrapeContext scrape, SampleNotes notes) {
    double createdS = notes.createdS(series);
    double changeS = Math.abs(createdS - creationsS[series]);
    return changeS > CREATION_JITTER_S
        || (changeS > 0 && scrape.timeOf(createdS) > lastSeenUs[series]);
  }

  private void take(
      int series, double value, boolean isCreatedAnew, ScrapeContext scrape, SampleNotes notes) {
    // A reset loses the rise before it, so a stalled cache may hide no more than an outage may.
    boolean hidesTooMuch =
        isOfCounters
            && lengthUs > 0
            && (value < lastValues[series] || isCreatedAnew)
            && stamps.stallUs(series, notes) > lengthUs / LONGEST_GAP_DIVISOR;
    Stamps.Order order = stamps.advance(series, notes);
    Range residual = isOfCounters ? notes.residual(series) : null;
    if (order == Stamps.Order.SAME) {
      return;
    } else if (order == Stamps.Order.EARLIER || hidesTooMuch) {
      add(series, Arithmetic.UNKNOWN);
    } else if (lastSeenUs[series] == lastAtUs && value >= lastValues[series] && !isCreatedAnew) {
      add(series, stepFromLast(series, value, residual));
    } else if (isOfCounters) {
      addStepOfCounterThatMayBeNew(series, value, scrape, notes);
    } else {
      addStepOfSameSeries(series, value, residual);
    }
    if (lastResiduals != null) {
      lastResiduals.set(series, residual);
    }
    lastValues[series] = value;
  }

  /** Adds the step of a counter that has appeared, come back, fallen or been created anew. */
  private void addStepOfCounterThatMayBeNew(
      int series, double value, ScrapeContext scrape, SampleNotes notes) {
    Range residual = notes.residual(series);
    Range fromZero = exactStep(0, null, value, residual);
    long seenUs = lastSeenUs[series];
    NewCounters newCounters = notes.newCounters(scrape);
    double createdS = notes.createdS(series);
    boolean isDated = createdS > 0 && createdS * 1e6 <= scrape.wallUs();
    boolean isSameCounter = createdS > 0 && createdS == creationsS[series];
    long createdUs = isDated && !isSameCounter ? scrape.timeOf(createdS) : NEVER;
    boolean mayHavePassedItsOldTotal =
        seenUs != NEVER
            && value >= lastValues[series]
            && (isCreatedAnew(series, scrape, notes)
                || (seenUs != lastAtUs && scrape.feed().mayHaveForgotten(scrape.atUs() - seenUs)));
    creationsS[series] = createdS;
    if (past.size() == 0) {
      add(series, ZERO);
    } else if (seenUs != lastAtUs && newCounters == NewCounters.START_AT_ZERO) {
      add(series, fromZero);
    } else if (createdUs > seenUs && !(mayHavePassedItsOldTotal && seenUs == lastAtUs)) {
      addSince(createdUs, series, fromZero);
    } else if (mayHavePassedItsOldTotal) {
      // Some exporters date an old total anew whenever they make a page.
      addSince(seenUs, series, fromZero.hull(stepFromLast(series, value, residual)));
    } else if (seenUs == NEVER && newCounters == NewCounters.MAY_BE_OLD) {
      add(series, fromZero.hull(ZERO));
    } else if (isSameCounter && Windows.isSmallFall(lastValues[series], value)) {
      add(series, Windows.difference(lastValues[series], value).hull(ZERO));
    } else {
      addStepOfSameSeries(series, value, residual);
    }
  }

  private void addStepOfSameSeries(int series, double value, @Nullable Range residual) {
    if (lastSeenUs[series] == NEVER) {
      add(series, step.between(value, value));
    } else {
      addSince(lastSeenUs[series], series, stepFromLast(series, value, residual));
    }
  }

  /** Adds a step that was made at some time between this one and the present. */
  private void addSince(long sinceUs, int series, Range amount) {
    if (sinceUs >= lastAtUs) {
      add(series, amount);
    } else {
      add(series, amount.hull(ZERO));
      // A window that starts before the gap gets what each end of the hull lacks of the step.
      Range rest = new Range(Math.max(amount.lo(), 0), Math.min(amount.hi(), 0));
      addToCheckpoints(series, rest, sinceUs);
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
    double size = lo >= 0 ? hi : Math.max(-lo, hi);
    if (totals.exceeds(series, size > 0 ? DWARFED * size : Double.POSITIVE_INFINITY)) {
      restartTotal(series);
    }
    totals.add(series, lo, hi);
    if (totals.exceeds(series, Double.MAX_VALUE)) {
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

  private void writeResults(Values results, ScrapeContext scrape) {
    long startUs = past.timeUs(0);
    Span ofReadings = spanOf(scrape, past.ageUs(0), true);
    for (int i = 0; i < results.size(); i++) {
      if (lastSeenUs[i] <= startUs) {
        results.set(i, null);
      } else if (leads == null) {
        write(results, i, ofReadings, scrape.doubtUs());
      } else {
        writeByStamps(results, i, !leads.isStampedSince(i, startUs), scrape);
      }
    }
  }

  /** A series whose own samples cover far more or less time than the window is unknown. */
  private void writeByStamps(Values results, int series, boolean hasDoubt, ScrapeContext scrape) {
    long coveredUs = coveredUs(0, series);
    if (lengthUs == 0 ? coveredUs > 0 : Math.abs(coveredUs - lengthUs) <= lengthUs / 2) {
      write(results, series, spanOf(scrape, coveredUs, hasDoubt), hasDoubt ? scrape.doubtUs() : 0);
    } else if (lengthUs == 0 && coveredUs == 0 && lastResults.isPresent(series)) {
      results.copy(series, lastResults, series, 1);
    } else {
      results.set(series, Arithmetic.UNKNOWN);
    }
    if (lengthUs == 0) {
      lastResults.copy(series, results, series, 1);
    }
  }

  private void write(Values results, int series, Span span, long endDoubtUs) {
    writeSumSince(0, series, results);
    if (scale == Scale.PER_WINDOW && span.divisor().hi() > 1) {
      scaleDown(results, series, span, endDoubtUs);
    } else if (scale != Scale.NONE) {
      results.divide(series, span);
    }
  }

  /** Scaling down takes nothing from the steps that are certainly inside the window. */
  private void scaleDown(Values results, int series, Span span, long endDoubtUs) {
    Range sum = results.get(series);
    Range unscaled = sum.hull(ZERO);
    for (int row = 1; row < past.size(); row++) {
      if (coveredUs(row, series) + endDoubtUs <= lengthUs) {
        writeSumSince(row, series, results);
        unscaled = sum.hull(results.get(series));
        break;
      }
    }
    Range known =
        new Range(
            sum.lo() > 0 ? unscaled.lo() : Double.NEGATIVE_INFINITY,
            sum.hi() < 0 ? unscaled.hi() : Double.POSITIVE_INFINITY);
    results.setQuotient(series, sum, span, known);
  }

  /** Adds up the steps since a checkpoint. A counter that has slipped back has not risen. */
  private void writeSumSince(int row, int series, Values results) {
    results.setSum(series, totals, past.cells(), past.indexOf(row, series));
    if (isOfCounters && results.lo(series) < 0 && Arithmetic.isFinite(results.get(series))) {
      results.set(series, results.get(series).max(ZERO));
    }
  }

  private long coveredUs(int row, int series) {
    return past.ageUs(row) + (leads == null ? 0 : leads.gainUs(series, past.timeUs(row)));
  }

  private Span spanOf(ScrapeContext scrape, long coveredUs, boolean hasDoubt) {
    long slipUs = scrape.slipUs(coveredUs);
    long shortestUs = Math.max(1, coveredUs - slipUs - (hasDoubt ? past.doubtUs(0) : 0));
    long longestUs = coveredUs + slipUs + (hasDoubt ? scrape.doubtUs() : 0);
    double unitUs = scale == Scale.PER_WINDOW ? (double) lengthUs : 1e6;
    Range divisor =
        new Range(
            Range.quotientAtMost((double) shortestUs, unitUs),
            0 - Range.quotientAtMost((double) -longestUs, unitUs));
    return new Span(
        scrape.feed(),
        past.timeUs(0),
        scrape.atUs(),
        scale == Scale.PER_WINDOW ? divisor.hull(Arithmetic.ONE) : divisor);
  }
}
