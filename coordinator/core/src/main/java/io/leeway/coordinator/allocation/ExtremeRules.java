package io.leeway.coordinator.allocation;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Works out the rule of a max or of a ranking's highest, and with signs turned of a min or its
 * lowest. Widths do not add up here, so every cell may have nearly all that is allowed. A cell that
 * is far behind needs only a ceiling.
 *
 * <p>The ceiling is set by the lowest that the result has lately been, and not by where it is. So
 * when a leader spikes and falls back, the ceiling is still in place. A result that has never moved
 * is kept exact, which costs nothing.
 */
final class ExtremeRules {
  /** A close filter has this share of the allowance. */
  private static final double CLOSE = 0.98;

  /** A cell roams if it is this many allowed widths below the ceiling. */
  private static final double BEHIND = 0.95;

  /**
   * A result that swings by more than its width may fall below its lowest by this share of that.
   */
  private static final double FURTHER_FALL = 0.5;

  /** Widths are rounded down to this grid, so that a rule seldom changes. */
  private static final FloatGrid WIDTHS = new FloatGrid(4);

  /**
   * The level is rounded down to a step of about this share of the allowed width, for the same
   * reason.
   */
  private static final double LEVEL_STEP = 0.125;

  private ExtremeRules() {}

  static Rule of(LiveTerm term, Roster roster) {
    HalfWidth allowed = term.allowance().strictest();
    HalfWidth close =
        new HalfWidth(
            (float) WIDTHS.valueAt(WIDTHS.floor(CLOSE * allowed.amount())), allowed.relative());
    boolean isAlone = !term.term().hasKeys() && term.resolveMembers(roster).slices().size() == 1;
    Slack.Band band = isAlone ? null : bandOf(term, close, term.usualRange(roster));
    Slack slack = new Slack(term.statistics().hasMoved() ? close : HalfWidth.NONE, band);
    return band == null || term.term().hasKeys()
        ? new Rule(Map.of(), slack, term.firstListing())
        : new Rule(Map.of(Key.NONE, slack), Slack.NONE, Listing.ALL);
  }

  /** Returns null if the term has no recent result to go by. */
  private static Slack.@Nullable Band bandOf(LiveTerm term, HalfWidth close, Range usual) {
    int direction = direction(term);
    double[] recent =
        term.statistics()
            .toKeepSharp()
            .mapToDouble(pivot -> direction * pivot.middle())
            .sorted()
            .toArray();
    if (recent.length == 0) {
      return null;
    }
    // Spikes say nothing of how far the result may fall, so only its lowest third is looked at.
    double swing = recent[recent.length / 3] - recent[0] - 2 * close.at(recent[0]);
    double least = recent[0] - FURTHER_FALL * Math.max(0, swing);
    if (!Double.isFinite(least)) {
      return null;
    }
    double step = Math.scalb(LEVEL_STEP, Math.getExponent(2 * close.at(least)));
    double level = close.at(least) == 0 ? least : Math.floor(least / step) * step;
    double width = 2 * close.at(level) / CLOSE;
    double behind = Math.nextDown(level - BEHIND * width);
    double floor = direction > 0 ? usual.lo() : -usual.hi();
    if (!(floor <= behind) || !Double.isFinite(level + width)) {
      return null;
    }
    Range centres = new Range(floor, behind);
    Range filter = new Range(floor, level);
    return direction > 0
        ? new Slack.Band(centres, filter)
        : new Slack.Band(centres.negated(), filter.negated());
  }

  private static int direction(LiveTerm term) {
    return term.question().combination().direction();
  }
}
