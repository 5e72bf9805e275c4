package io.leeway.link.evidence;

import io.leeway.link.evidence.Slack.Band;
import io.leeway.link.evidence.Stretch.Growth;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Listing;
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
  private Slack others = Slack.NONE;
  private float stretch;
  private Growth growth = Growth.FIXED;
  private boolean namesKeys;

  Filterer(Combination combination) {
    this.combination = combination;
  }

  final Rule rule() {
    return rule;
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
    rule = next;
    others = next.others();
    stretch = next.stretch().amount();
    growth = next.stretch().growth();
    namesKeys = !next.named().isEmpty();
  }

  /**
   * Turns a copy of a row of centres into their filters.
   *
   * @param shift how far each cell of the copy is from its centre
   * @param slacks is null if the rule names no key
   * @param reported has matched the centres whose copies are to stay as they are
   */
  final void widen(
      Rows centres,
      int number,
      Rows copy,
      int shift,
      @Nullable Slacks slacks,
      @Nullable RowIndex reported) {
    for (int cell = centres.start(number), end = centres.end(number); cell < end; cell++) {
      if (reported == null || !reported.isMatched(cell)) {
        widen(copy, cell + shift, slacks == null ? others : slacks.of(centres.key(cell), others));
      }
    }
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
    if (holders == 0 || !Double.isFinite(middle)) {
      rows.set(cell, 0, 0, 0, 0);
      return;
    }
    boolean isStretched = slack.weight() != 0 && stretch != 0;
    double reach =
        slack.reach(middle, isStretched ? stretch * growth.at(middle) : 0, combination.adds());
    double lo = middle - reach;
    double hi = middle + reach;
    if ((centreLo < lo || hi < centreHi) && Slack.isNarrow(centreLo, centreHi)) {
      lo = Math.min(lo, centreLo);
      hi = Math.max(hi, centreHi);
    }
    Band band = slack.band();
    if (band != null && combination.adds()) {
      // A key of a sum that is far behind needs only a ceiling, and may come and go.
      rows.set(cell, centreLo < band.filter().lo() ? lo : band.filter().lo(), hi, 0, members);
      return;
    }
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
