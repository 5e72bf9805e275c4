package io.leeway.coordinator.allocation;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.QuantileWindows;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.link.evidence.Rule;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;

/**
 * Works out the rule of a quantile. Its cells count the members in bins, which are fine only in a
 * window around the recent results. So a member costs nothing however it moves, while it stays on
 * its side of the window.
 */
final class QuantileRules {

  /**
   * A new window reaches beyond the recent results by this share of their spread, and half the
   * allowed width.
   */
  private static final double MARGIN = 0.75;

  /**
   * A new window makes every group report, so one is kept until it is this many times too wide or
   * too tight.
   */
  private static final double HYSTERESIS = 3;

  private QuantileRules() {}

  static Rule of(LiveTerm term, Roster roster) {
    TermStatistics statistics = term.statistics();
    TermResult latest = statistics.latest();
    Range recent = statistics.recent().reduce(Range::hull).orElse(null);
    if (latest == null || recent == null) {
      return Rule.exact(term.firstListing());
    }
    double allowed = term.allowance().widthOf(KeyedValue.of(Key.NONE, recent.lo(), recent.hi()));
    double margin = MARGIN * recent.width() + allowed / 2;
    Range needed = QuantileWindows.neededFor(recent, latest);
    Range window = widened(needed, margin);
    Listing listing =
        Listing.ofBins(
            window,
            term.usualRange(roster),
            Distribution.bitsFor(
                window, QuantileWindows.shareForBins(latest) * allowed, latest.members()));
    Listing held = statistics.listing();
    if (held == null || !serves(held, listing, widened(needed, margin / HYSTERESIS))) {
      statistics.onListingChosen(listing);
    }
    return Rule.exact(term.listing());
  }

  private static boolean serves(Listing held, Listing wanted, Range needed) {
    int spareBits = held.bits() - wanted.bits();
    return held.window().contains(needed)
        && held.window().width() <= HYSTERESIS * wanted.window().width()
        && (spareBits == 0 || spareBits == 1);
  }

  private static Range widened(Range range, double margin) {
    return new Range(range.lo() - margin, range.hi() + margin);
  }
}
