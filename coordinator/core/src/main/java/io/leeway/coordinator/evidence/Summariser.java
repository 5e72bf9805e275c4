package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.evidence.Summaries.Remarks;
import io.leeway.link.evidence.Tallies;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds up what is known of different members of a term. One serves term after term and instant
 * after instant, so a key is looked up once, and stays the same object from beat to beat.
 */
public final class Summariser {
  /** Its table may grow by this much, and by what the first beat needed, before it is replaced. */
  private static final long SPARE_KEY_BYTES = 8 << 20;

  /** It serves no more beats than this, so that one beat's crowd of keys is not kept for ever. */
  private static final int MOST_BEATS = 100;

  private static final int FEW_BINS = 100;

  private final KeyTable keys;
  private final Workers workers;
  private final List<Summariser> ofLanes = new ArrayList<>(0);
  private final Summaries scratch;
  private final Combiner combiner = new Combiner();
  private final List<Absence> absences = new ArrayList<>();
  private Combination combination = Combination.SUM;
  private int @Nullable [] wantedKeys;
  private int reporting;
  private long extraSeries;
  private double peak;
  private boolean isSharp;
  private double sharpWidth;
  private double reach;
  private int cellsAdded;
  private int beats;

  @SuppressWarnings("UnusedVariable") // It keeps preloading reads from being left out.
  private int preloaded;

  private long neededKeyBytes;

  /** Makes one that has no help. */
  public Summariser() {
    this(Workers.NONE);
  }

  public Summariser(Workers workers) {
    this(workers, new KeyTable());
  }

  private Summariser(Workers workers, KeyTable keys) {
    this.workers = workers;
    this.keys = keys;
    this.scratch = new Summaries(keys, 0, 0);
  }

  Workers workers() {
    return workers;
  }

  /** Returns another that has the same keys, for one of some {@link Lanes}. */
  Summariser ofLane(int lane) {
    while (ofLanes.size() <= lane) {
      ofLanes.add(new Summariser(Workers.NONE, keys));
    }
    return ofLanes.get(lane);
  }

  /** Returns an empty table for a lane's rows, which must be copied out before the next call. */
  Summaries emptyTable() {
    scratch.clear();
    return scratch;
  }

  /** Returns this one, or a new one if most of its keys are likely to be dead. */
  public Summariser forNextBeat() {
    neededKeyBytes = beats++ == 0 ? keys.footprint() : neededKeyBytes;
    return isCrowded() || beats > MOST_BEATS ? new Summariser(workers) : this;
  }

  boolean isCrowded() {
    return keys.footprint() > 2 * neededKeyBytes + SPARE_KEY_BYTES;
  }

  /** Returns the table of all the keys that it has met. */
  KeyTable keys() {
    return keys;
  }

  /** Returns how many cells it has added for this term. */
  int cellsAdded() {
    return cellsAdded;
  }

  void begin(Combination how) {
    combination = how;
    combiner.begin(keys, how, Listing.ALL);
    wantedKeys = null;
    absences.clear();
    reporting = 0;
    extraSeries = 0;
    peak = Double.NaN;
    isSharp = true;
    sharpWidth = 0;
    reach = Double.NEGATIVE_INFINITY;
    cellsAdded = 0;
  }

  /** Begins a term that will be {@linkplain #finish finished} with a listing, or else given up. */
  void begin(ResolvedTerm term, Listing listing) {
    begin(term.combination());
    if (term.hasKeys() && !(term.reduction() instanceof HistogramSum)) {
      wantedKeys = combiner.expect(listing);
    }
  }

  /** Keeps the result of {@linkplain Rows#preload() preloading} some values. */
  void keep(int read) {
    preloaded = read;
  }

  void addAbsent(List<Absence> some) {
    for (int index = 0; index < some.size(); index++) {
      absences.add(some.get(index));
    }
  }

  /** Adds a tally that has the values of so many members. */
  void add(Tallies tallies, int number, int members) {
    if (members > 0) {
      combiner.add(tallies.values(), tallies.ceilings(), number, members);
      cellsAdded += tallies.ceilings().size(number);
      note(tallies.values(), number, members, tallies.isSharp(number), 0, tallies.peak(number));
      extraSeries += tallies.extraSeries(number);
    }
  }

  void add(Summaries parts, int row) {
    Remarks remarks = parts.remarks(row);
    addAbsent(remarks.absences());
    if (parts.reporting(row) > 0) {
      combiner.add(parts.values(), row, parts.reporting(row));
      note(
          parts.values(),
          row,
          parts.reporting(row),
          parts.isSharp(row),
          remarks.sharpWidth(),
          remarks.peak());
      extraSeries += remarks.extraSeries();
    }
  }

  /** Adds a value without a key, whose members must be {@linkplain #count counted}. */
  void addCell(double lo, double hi, int surely, int possibly) {
    combiner.add(lo, hi, surely, possibly);
  }

  /** Counts the members whose values have just been added. */
  void count(int members, boolean isPartSharp, double partPeak) {
    reporting += members;
    isSharp &= isPartSharp;
    peak = combination.further(peak, partPeak);
  }

  /** Notes how much of the width of a value that has just been added no probe could remove. */
  void addSharpWidth(double lo, double hi, double width) {
    sharpWidth = combination.leastWidth(reach, sharpWidth, combination.reachOf(lo, hi), width);
    reach = Math.max(reach, combination.reachOf(lo, hi));
  }

  /** Says that a probe could narrow the values, although no filter has widened them. */
  void markCoarse() {
    isSharp = false;
  }

  /** Adds the result to some summaries, as their last row. */
  void finish(ResolvedTerm term, Listing listing, float demand, Summaries into) {
    Rows values = into.values();
    int row = into.size();
    if (term.reduction() instanceof HistogramSum sum) {
      fitHistograms(sum, listing);
      combiner.write(Listing.ALL, KeyedSummary.MAX_WEIGHT, values, row);
    } else {
      fitBins(listing.window());
      combiner.write(listing, wantedKeys, KeyedSummary.MAX_WEIGHT_OF_LONG_KEYS, values, row);
    }
    // A sharp width is not worth sending if it is under a quarter of the whole width.
    boolean isWorthSending =
        !isSharp && sharpWidth > 0 && 4 * sharpWidth >= widthOf(values, row) && !term.hasKeys();
    Remarks remarks =
        Remarks.of(absences, extraSeries, peak, isWorthSending ? (float) sharpWidth : 0);
    into.add(term.key(), combination, reporting, isSharp, remarks, demand);
  }

  /** Returns the values of different servers together, in place of whatever was begun. */
  KeyedSummary combine(Combination how, List<KeyedSummary> parts) {
    begin(how);
    parts.forEach(combiner::add);
    return combiner.summary(Listing.ALL);
  }

  /** Takes all that is known of a row besides its values, which have just been added. */
  private void note(
      Rows values, int row, int members, boolean isPartSharp, double sharpPart, double partPeak) {
    cellsAdded += values.size(row);
    count(members, isPartSharp, partPeak);
    if (values.size(row) == 1) {
      int only = values.start(row);
      addSharpWidth(
          values.lo(only), values.hi(only), isPartSharp ? widthOf(values, row) : sharpPart);
    }
  }

  /**
   * Quantiles that share a subject are counted finely in all their windows and between them. Each
   * needs only the bins in and near its own.
   */
  private void fitBins(Range window) {
    if (combination == Combination.DISTRIBUTION && combiner.size() > FEW_BINS && !window.isOpen()) {
      Range kept = new Range(window.lo() - window.width(), window.hi() + window.width());
      combiner.joinBinsOutside(kept);
    }
  }

  /** The keys that a listing wants of histograms are their windows. */
  private void fitHistograms(HistogramSum sum, Listing listing) {
    if (combiner.weight(Listing.ALL) > KeyedSummary.MAX_WEIGHT) {
      KeyedSummary fewer = HistogramCells.fit(combiner.uncut(), sum.q(), listing.wanted());
      combiner.begin(keys, combination, Listing.ALL);
      combiner.add(fewer);
    }
  }

  private static double widthOf(Rows values, int row) {
    int only = values.start(row);
    return values.size(row) == 1 ? values.hi(only) - values.lo(only) : 0;
  }
}
