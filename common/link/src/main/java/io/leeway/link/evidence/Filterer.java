package io.leeway.link.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Slack.Band;
import io.leeway.link.evidence.Stretch.Growth;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Ceilings;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import org.jspecify.annotations.Nullable;

/**
 * Lays filters around one subject's centres. Both ends of a link work them out here.
 *
 * <p>A beat meets each subject once, when none of it is in the processor's cache. So the fields
 * repeat the parts of the subject and its rule that every cell needs.
 */
class Filterer {
  /** The holders of a key that this share of the members have may come and go without a report. */
  private static final double NEARLY_ALL = 0.9;

  /** They may not fall below this share unreported, since a tolerance goes by the fewest. */
  private static final double STILL_MOST = 0.8;

  private final Combination combination;
  private int members;
  private Rule rule = Rule.exact(Listing.ALL);

  /** Most plans change only the stretch, so the rule gets that only when it is asked for. */
  private boolean isRestretched;

  private Slack others = Slack.NONE;
  private float stretch;
  private Growth growth = Growth.FIXED;
  private boolean namesKeys;

  Filterer(Combination combination) {
    this.combination = combination;
  }

  final Rule rule() {
    if (isRestretched) {
      rule = rule.with(new Stretch(stretch, growth));
      isRestretched = false;
    }
    return rule;
  }

  /** Returns the rule, with any stretch. */
  final Rule shape() {
    return rule;
  }

  final void setStretch(Stretch next) {
    stretch = next.amount();
    growth = next.growth();
    isRestretched = true;
  }

  /** Returns whether no cell has any slack under a stretch. */
  final boolean isExactWith(Stretch some) {
    return !namesKeys && others.isExact(some);
  }

  final int countMembers() {
    return members;
  }

  final boolean namesKeys() {
    return namesKeys;
  }

  final void setMembers(int count) {
    members = count;
  }

  void setRule(Rule next) {
    setStretch(next.stretch());
    rule = next;
    isRestretched = false;
    others = next.others();
    namesKeys = !next.named().isEmpty();
  }

  /**
   * Turns a copy of a row of centres into their filters. Which keys are named cannot be predicted,
   * so all the cells are first widened alike, and the named ones are then done again.
   *
   * @param shift how far each cell of the copy is from its centre
   * @param index is of the centres, and has matched those whose copies are about to be replaced. It
   *     may be null if there are none, and no key is named
   */
  final void widen(
      Rows centres,
      int number,
      Rows copy,
      int shift,
      Slacks.Named named,
      @Nullable RowIndex index) {
    int start = centres.start(number);
    int end = centres.end(number);
    if (givesCeilings(others)) {
      widenToCeilings(copy, start + shift, end + shift, others);
    } else {
      for (int cell = start; cell < end; cell++) {
        if (index == null || !index.isMatched(cell)) {
          widen(copy, cell + shift, others);
        }
      }
    }
    for (int place = 0; index != null && place < named.size(); place++) {
      int cell = index.find(named.key(place));
      if (cell >= 0 && !index.isMatched(cell)) {
        copy.set(cell + shift, centres, cell);
        widenAny(copy, cell + shift, named.slack(place));
      }
    }
  }

  /**
   * Returns whether the filters of the keys that are not named can be {@linkplain #pack packed}.
   */
  final boolean canPack() {
    Band band = others.band();
    return band != null
        && others.weight() == 0
        && combination == Combination.SUM
        && band.filter().lo() == 0
        && band.filter().hi() <= Ceilings.LARGEST
        && members > 0;
  }

  /**
   * Gives some tallies the same filters as {@link #widen} would, but with as many as it can among
   * their ceilings, and closes their row.
   *
   * @param index is of the centres, and has matched those whose keys the row has already
   */
  final void pack(Rows centres, int number, Slacks.Named named, RowIndex index, Tallies into) {
    Rows values = into.values();
    for (int place = 0; place < named.size(); place++) {
      int cell = index.find(named.key(place));
      if (cell >= 0 && !index.isMatched(cell)) {
        index.match(named.key(place));
        addFilter(centres, cell, named.slack(place), values);
      }
    }
    Ceilings ceilings = into.ceilings();
    double base = requireNonNull(others.band()).filter().hi();
    HalfWidth rise = others.halfWidth();
    int next = ceilings.open(centres.size(number));
    for (int cell = centres.start(number), end = centres.end(number); cell < end; cell++) {
      double centreLo = centres.lo(cell);
      double centreHi = centres.hi(cell);
      double middle = centreLo / 2 + centreHi / 2;
      // This is the reach of a slack without a weight, whose parts need not be fetched again.
      double reach = rise.at(middle) + base;
      double excess = upperEnd(middle + reach, centreLo, centreHi) - base;
      if (excess <= Ceilings.LARGEST && centreLo >= 0 && centres.possibly(cell) > 0) {
        // Which cells have been reported cannot be predicted, so theirs are only overwritten.
        ceilings.set(next, centres.key(cell), excess);
        next += 1 - index.countMatched(cell);
      } else if (!index.isMatched(cell)) {
        addFilter(centres, cell, others, values);
      }
    }
    double greatest = ceilings.close(number, next, base);
    values.close(number, 0, Range.sumAtLeast(base, greatest), members);
  }

  /** Closes a row of filters, whose rest bounds every key that has no centre. */
  final void close(Rows filters, int number) {
    Band band = others.band();
    if (band == null) {
      filters.close(number);
    } else {
      filters.close(number, band.filter().lo(), band.filter().hi(), members);
    }
  }

  /**
   * Drops those of the cells from one on that are not to be centres of their own. A ranking of a
   * max keeps even those that roam, so that it can always name enough leaders.
   */
  final void dropNeedless(Rows centres, int first, @Nullable Slacks slacks) {
    Band band = combination.adds() ? others.band() : null;
    double least = band == null ? Double.NaN : band.centres().lo();
    double most = band == null ? Double.NaN : band.centres().hi();
    for (int cell = centres.nextCell() - 1; cell >= first; cell--) {
      boolean isCoveredByRest = centres.hi(cell) <= most && least <= centres.lo(cell);
      if ((isCoveredByRest || centres.possibly(cell) == 0)
          && (slacks == null || !slacks.names(centres.key(cell)))) {
        centres.drop(cell);
      }
    }
  }

  private boolean givesCeilings(Slack slack) {
    return slack.band() != null && combination.adds();
  }

  private void addFilter(Rows centres, int cell, Slack slack, Rows filters) {
    filters.add(centres, cell);
    widenAny(filters, filters.nextCell() - 1, slack);
  }

  private void widenAny(Rows rows, int cell, Slack slack) {
    if (givesCeilings(slack)) {
      widenToCeilings(rows, cell, cell + 1, slack);
    } else {
      widen(rows, cell, slack);
    }
  }

  /**
   * A key of a sum that is far behind needs only a ceiling, and may come and go. Most of all cells
   * are such.
   */
  private void widenToCeilings(Rows rows, int from, int until, Slack slack) {
    double floor = requireNonNull(slack.band()).filter().lo();
    for (int cell = from; cell < until; cell++) {
      double centreLo = rows.lo(cell);
      double centreHi = rows.hi(cell);
      double middle = centreLo / 2 + centreHi / 2;
      if (isVoid(rows.possibly(cell), middle)) {
        rows.set(cell, 0, 0, 0, 0);
      } else {
        double reach = reachOf(slack, middle);
        double lo = centreLo < floor ? lowerEnd(middle - reach, centreLo, centreHi) : floor;
        rows.set(cell, lo, upperEnd(middle + reach, centreLo, centreHi), 0, members);
      }
    }
  }

  private double reachOf(Slack slack, double middle) {
    return slack.reach(
        middle, isStretched(slack) ? stretch * growth.at(middle) : 0, combination.adds());
  }

  private boolean isStretched(Slack slack) {
    return slack.weight() != 0 && stretch != 0;
  }

  /** Returns whether a centre's filter says that no server has its key. */
  private static boolean isVoid(int holders, double middle) {
    return holders == 0 || !Double.isFinite(middle);
  }

  /** A filter holds all of a centre that only rounding has made wide. */
  private static double lowerEnd(double reached, double centreLo, double centreHi) {
    return centreLo < reached && Slack.isNarrow(centreLo, centreHi) ? centreLo : reached;
  }

  private static double upperEnd(double reached, double centreLo, double centreHi) {
    return reached < centreHi && Slack.isNarrow(centreLo, centreHi) ? centreHi : reached;
  }

  /**
   * A filter does not take over any doubt that its centre had at its own instant, or the answer
   * would stay wide after the doubt had passed. It says how many of the servers have the key, which
   * a tolerance needs. If nearly all do, it says only that most do.
   */
  private void widen(Rows rows, int cell, Slack slack) {
    int holders = rows.possibly(cell);
    double centreLo = rows.lo(cell);
    double centreHi = rows.hi(cell);
    double middle = centreLo / 2 + centreHi / 2;
    if (isVoid(holders, middle)) {
      rows.set(cell, 0, 0, 0, 0);
      return;
    }
    boolean isStretched = isStretched(slack);
    double reach = reachOf(slack, middle);
    double lo = lowerEnd(middle - reach, centreLo, centreHi);
    double hi = upperEnd(middle + reach, centreLo, centreHi);
    Band band = slack.band();
    boolean areKnown = combination != Combination.DISTRIBUTION && rows.surely(cell) == holders;
    boolean isCounted =
        (band == null && !isStretched && slack.halfWidth().amount() == 0)
            || (areKnown && holders < NEARLY_ALL * members);
    int fewest = isCounted ? holders : Math.max(1, areKnown ? (int) (STILL_MOST * members) : 1);
    int most = isCounted ? holders : members;
    if (band == null) {
      rows.set(cell, lo, hi, fewest, most);
    } else {
      widenExtreme(rows, cell, band, lo, hi, fewest, most);
    }
  }

  /** Sets the filter of a cell of a max or a min, given the ends that it would have alone. */
  private static void widenExtreme(
      Rows rows, int cell, Band band, double lo, double hi, int fewest, int most) {
    Range centres = band.centres();
    Range filter = band.filter();
    if (rows.hi(cell) > centres.hi()) {
      rows.set(
          cell, Math.max(lo, Math.min(hi, centres.hi())), Math.max(hi, filter.hi()), fewest, most);
    } else if (rows.lo(cell) < centres.lo()) {
      rows.set(
          cell, Math.min(lo, filter.lo()), Math.min(hi, Math.max(lo, centres.lo())), fewest, most);
    } else {
      rows.set(cell, filter.lo(), filter.hi(), fewest, most);
    }
  }
}
