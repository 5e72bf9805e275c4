package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.link.evidence.Slacks;
import io.leeway.link.evidence.Tallies;
import io.leeway.link.evidence.Updates;
import io.leeway.link.evidence.Updates.Kind;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.keyed.Rows;
import io.leeway.relay.evidence.Columns;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.TrueTallies;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what one digest passes on: each subject that has left its filters or was probed. A group
 * costs one report however much is said of it, so its other subjects are then given new centres
 * too. A subject that lacks a {@linkplain Dropouts dropout} is passed on for its instant alone.
 */
final class DigestProposal implements DigestChecker.Proposal {
  /** Rounding may take one part in two to this power of a cell's slack. */
  private static final int SPARE_BITS = 4;

  /** However wide its slack is, a value is rounded by at most one part in two to this power. */
  private static final int FEWEST_BITS = 6;

  /** Values that no probe could narrow are rounded less, since they will not be probed. */
  private static final int SPARE_BITS_IF_SHARP = 6;

  /** A cell is sent along with its group once it has used this share of its slack. */
  private static final double USED = 0.8;

  /**
   * A cell that is in a budget is sent sooner, since the width that it frees is given out again.
   */
  private static final double USED_IF_BUDGETED = 0;

  /** A new centre is at most this share of its slack away from the value that is sent. */
  private static final double FURTHEST_LEAN = 0.7;

  private static final int FEW = 16;

  private final TrueTallies truth;
  private final Tallies tallies;
  private final Rows values;
  private final RowIndex index;
  private final Layout layout;
  private final BitSet numbers;
  private final IntFunction<@Nullable Listing> probes;
  private final boolean mayScale;
  private final @Nullable Forecasts forecasts;

  /** The numbers of the subjects that lack no dropout. */
  private final BitSet steady;

  /**
   * Takes the listing with which each subject was probed, if it was, whether the digest may have
   * scale factors, the sources that have dropped out, and the forecasts if the instant is the
   * latest beat.
   */
  DigestProposal(
      TrueTallies truth,
      Layout layout,
      IntFunction<@Nullable Listing> probes,
      boolean mayScale,
      BitSet dropouts,
      @Nullable Forecasts forecasts) {
    this.forecasts = forecasts;
    this.truth = truth;
    this.tallies = truth.all();
    this.values = tallies.values();
    this.index = truth.scratchIndex();
    this.layout = layout;
    this.numbers = truth.numbers();
    this.probes = probes;
    this.mayScale = mayScale;
    this.steady = truth.numbers();
    if (!dropouts.isEmpty()) {
      numbers.stream()
          .filter(number -> layout.members(number).anyIn(dropouts))
          .forEach(steady::clear);
    }
  }

  @Override
  public List<ScaleFactor> scaleFactors() {
    List<ScaleFactor> factors = mayScale ? ScaleFactors.find(tallies, steady, layout) : List.of();
    if (forecasts != null) {
      forecasts.onScaled(factors, layout);
      forecasts.observe(values, steady, layout);
    }
    return factors;
  }

  @Override
  public void addUpdates(Updates updates) {
    BitSet needed = new BitSet();
    BitSet reported = new BitSet();
    for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
      if (probes.apply(number) != null || needsUpdate(number, layout.filters(number))) {
        needed.set(number);
        reported.set(layout.groupNumber(number));
      }
    }
    for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
      if (needed.get(number)
          || (steady.get(number)
              && !layout.isExact(number)
              && reported.get(layout.groupNumber(number)))) {
        propose(number, needed.get(number), layout.filters(number).values(), updates);
      }
    }
  }

  private boolean needsUpdate(int number, Tallies filters) {
    return !filters.contains(number, tallies, index)
        || hasNewPeak(number)
        || lacksCells(number, filters.values());
  }

  private void propose(int number, boolean isNeeded, Rows filters, Updates updates) {
    Rows rows = updates.values();
    Listing probe = probes.apply(number);
    Kind kind = probe != null && !probe.equals(Listing.NAMED) ? Kind.PROBED : Kind.WHOLE;
    if (kind == Kind.WHOLE && maySendChanges(number, filters)) {
      writeChanges(number, filters, probe != null, rows);
      kind =
          rows.size(number) < filters.size(number) && KeyedSummary.canList(rows, number)
              ? Kind.CHANGES
              : kind;
    }
    if (kind != Kind.CHANGES) {
      truth.writeListed(number, rows);
    }
    if (isNeeded || isWorthSending(rows, number)) {
      boolean isRounded =
          kind != Kind.PROBED
              && !layout.isExact(number)
              && (kind == Kind.CHANGES || isAnyNarrow(rows, number));
      updates.add(
          number,
          kind,
          tallies.unknown(number),
          tallies.extraSeries(number),
          hasNewPeak(number) ? tallies.peak(number) : Double.NaN,
          kind == Kind.PROBED
              ? Math.min(requireNonNull(probe).valueBits(), RowCodec.MOST_BITS)
              : bitsFor(rows, number, isRounded));
      if (isRounded) {
        updates.markLastRounded();
      }
      if (!steady.get(number) || (!isNeeded && isRoamingExtreme(number))) {
        updates.keepCentresOfLast();
      } else if (forecasts != null) {
        updates.leanLast(leanOf(rows, number, forecasts.driftOf(number)));
      }
    }
  }

  /** Returns as much of a drift as leaves each of an update's values well inside its new filter. */
  private double leanOf(Rows rows, int number, double drift) {
    Rule rule = layout.rule(number);
    Slacks slacks = layout.slacks(number);
    double most = Math.abs(drift);
    for (int cell = rows.start(number); cell < rows.end(number) && most > 0; cell++) {
      double value = Math.abs(rows.middle(cell));
      double reach =
          slacks.of(rows.key(cell), rule.others()).reach(value, rule.stretch(), Combination.SUM);
      // A filter that reaches a whole number either way holds most counts if its centre is whole.
      boolean isCount = reach == Math.rint(reach) && reach < FEW;
      most = value > 0 ? Math.min(most, isCount ? 0 : FURTHEST_LEAN * reach / value) : most;
    }
    return Math.copySign(most, drift);
  }

  /** A cell that is roaming, or is just as it was, gains nothing from a new centre. */
  private boolean isWorthSending(Rows rows, int number) {
    return rows.size(number) > 0
        && !areCentres(rows, number)
        && !(areRoaming(rows, number) && areRoaming(layout.centres(), number));
  }

  /**
   * A max or a min that is only sent along goes on roaming. With a close filter, it would be
   * reported again as soon as it fell back.
   */
  private boolean isRoamingExtreme(int number) {
    return !combinationOf(number).adds()
        && layout.centres().size(number) == 1
        && areRoaming(layout.centres(), number);
  }

  private boolean areCentres(Rows rows, int number) {
    Rows centres = layout.centres();
    boolean same = rows.size(number) == centres.size(number);
    if (same) {
      index.index(centres, number);
    }
    for (int cell = rows.start(number); same && cell < rows.end(number); cell++) {
      int centre = index.find(rows.key(cell));
      same =
          centre >= 0
              && rows.contains(cell, centres, centre)
              && centres.contains(centre, rows, cell);
    }
    return same;
  }

  private boolean areRoaming(Rows rows, int number) {
    Slack others = layout.rule(number).others();
    Slacks slacks = layout.slacks(number);
    for (int cell = rows.start(number); cell < rows.end(number); cell++) {
      if (!slacks.of(rows.key(cell), others).roams(rows.lo(cell), rows.hi(cell))) {
        return false;
      }
    }
    return true;
  }

  private boolean maySendChanges(int number, Rows filters) {
    return filters.size(number) > 1
        && combinationOf(number).adds()
        && !Columns.isPicked(layout.listing(number))
        && values.rest(number) == Rows.ABSENT
        && truth.hasRoomForAll()
        && KeyedSummary.canList(values, number);
  }

  /**
   * Writes the cells that have left their filters or are worth recentring, the named keys that have
   * no cells, and for a probe all that are named.
   */
  private void writeChanges(int number, Rows filters, boolean isProbed, Rows changes) {
    Rule rule = layout.rule(number);
    index.index(filters, number);
    Slacks slacks = layout.slacks(number);
    int rest = filters.rest(number);
    boolean rounds = rule.listing().valueBits() < FloatGrid.BITS_OF_A_DOUBLE;
    int members = layout.members(number).size();
    for (int cell = values.start(number), end = values.end(number); cell < end; cell++) {
      int key = values.key(cell);
      int own = index.match(key);
      if (filters.contains(own, values, cell)
          && !((own == rest || isProbed) && slacks.names(key))
          && !(own != rest
              && isWorthRecentring(cell, filters.hi(own), slacks.of(key, rule.others()), rule))) {
        continue;
      }
      if (rounds && values.possibly(cell) > 0) {
        // A listing that rounds its values also leaves open how many servers have each key.
        changes.add(
            key, values.lo(cell), values.hi(cell), Math.min(1, values.surely(cell)), members);
      } else {
        changes.add(values, cell);
      }
    }
    for (int cell = filters.start(number), end = filters.end(number); cell < end; cell++) {
      if (!index.isMatched(cell)
          && (filters.possibly(cell) > 0 || (isProbed && slacks.names(filters.key(cell))))) {
        changes.add(filters.key(cell), 0, 0, 0, 0);
      }
    }
    if (lacksNamed(slacks)) {
      int[] owed =
          IntStream.range(0, slacks.size())
              .map(slacks::key)
              .filter(key -> index.find(key) < 0)
              .sorted()
              .toArray();
      index.index(values, number);
      Arrays.stream(owed)
          .filter(key -> index.find(key) < 0)
          .forEach(key -> changes.add(key, 0, 0, 0, 0));
    }
    changes.close(number);
  }

  /**
   * Returns whether a value has used up enough of its slack to be sent with the others. A cell that
   * has only a ceiling has its centre one slack below that.
   */
  private boolean isWorthRecentring(int cell, double ceiling, Slack slack, Rule rule) {
    double middle = values.middle(cell);
    double reach = slack.reach(middle, rule.stretch(), Combination.SUM);
    return Math.abs(ceiling - reach - middle)
        > reach * (slack.weight() > 0 ? USED_IF_BUDGETED : USED);
  }

  /**
   * A named key needs a cell of its own, and so do enough keys of a ranking for it to name its
   * leaders.
   */
  private boolean lacksCells(int number, Rows filters) {
    if (filters.rest(number) == Rows.ABSENT) {
      return false;
    } else if (combinationOf(number).adds()) {
      index.index(filters, number);
      return lacksNamed(layout.slacks(number));
    }
    int held = 0;
    for (int cell = filters.start(number); cell < filters.end(number); cell++) {
      held += filters.possibly(cell) > 0 ? 1 : 0;
    }
    return held < Math.min(layout.listing(number).leaders(), values.size(number));
  }

  /** Returns whether the row that is indexed has no cell for some key that a rule names. */
  private boolean lacksNamed(Slacks slacks) {
    for (int named = 0; named < slacks.size(); named++) {
      if (index.find(slacks.key(named)) < 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a source has gone beyond the tally since the last beat, and may have led its
   * query then.
   */
  private boolean hasNewPeak(int number) {
    double peak = tallies.peak(number);
    int cell = Double.isNaN(peak) ? Rows.ABSENT : values.find(number, KeyTable.NONE);
    return values.possibly(cell) > 0
        && (combinationOf(number).direction() > 0 ? peak > values.hi(cell) : peak < values.lo(cell))
        && !layout.rule(number).slackOf(Key.NONE).roams(peak, peak);
  }

  /** Returns whether rounding would be most of some value's width. */
  private static boolean isAnyNarrow(Rows rows, int number) {
    for (int cell = rows.start(number); cell < rows.end(number); cell++) {
      if (Slack.isNarrow(rows.lo(cell), rows.hi(cell))
          && !RowCodec.isWhole(rows.lo(cell), rows.hi(cell))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the fewest bits at which rounding is small beside each value's slack. */
  private int bitsFor(Rows rows, int number, boolean isRounded) {
    Rule rule = layout.rule(number);
    Slacks slacks = layout.slacks(number);
    Combination combination = combinationOf(number);
    int most = Math.min(rule.listing().valueBits(), RowCodec.MOST_BITS);
    int bits = isRounded ? FEWEST_BITS : RowCodec.COARSEST_BITS;
    int spare = isRounded ? SPARE_BITS : SPARE_BITS_IF_SHARP;
    for (int cell = rows.start(number); cell < rows.end(number) && bits < most; cell++) {
      double size = Math.max(-rows.lo(cell), rows.hi(cell));
      double slack =
          slacks.of(rows.key(cell), rule.others()).reach(size, rule.stretch(), combination);
      bits = Math.max(bits, Math.getExponent(size) - Math.getExponent(slack) + spare);
    }
    return Math.min(bits, most);
  }

  private Combination combinationOf(int number) {
    return layout.question(number).combination();
  }
}
