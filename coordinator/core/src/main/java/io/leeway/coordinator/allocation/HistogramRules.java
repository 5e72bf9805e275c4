package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNullElse;

import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Rule;
import io.leeway.link.evidence.Slack;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Plans a term of histograms as if each histogram were one key of a sum. All of a histogram's cells
 * in a subject have one slack, and only the buckets in a window around the quantile have cells.
 */
final class HistogramRules {
  /** A new window reaches this factor further on each side than filters can move the quantile. */
  private static final double MARGIN = 1.4;

  /** A new window makes every group report, so one is kept until it reaches this factor too far. */
  private static final double LARGEST_MARGIN = 3;

  private final LiveTerm term;
  private final double q;

  HistogramRules(LiveTerm term, double q) {
    this.term = term;
    this.q = q;
  }

  /** Returns the rule of all the term's subjects, but for their stretches. */
  Rule shapeFor(KeyedSummary latest) {
    Map<Key, HalfWidth> allowed = new HashMap<>();
    term.allowance()
        .byKey()
        .forEach((cell, width) -> allowed.put(HistogramCells.histogramOf(cell), width));
    Range needed =
        HistogramCells.reachOfQuantiles(
            latest, q, key -> allowed.getOrDefault(key, HalfWidth.NONE).amount());
    // Without any slack a window would only cause probes.
    boolean hasSlack = allowed.values().stream().anyMatch(width -> width.amount() > 0);
    Listing held = requireNonNullElse(term.statistics().listing(), Listing.ALL);
    // If the greatest fell below a window, no cell would show that there are any observations.
    Range window = hasSlack && q < 1 ? windowAround(needed, held.window()) : Range.ALL;
    Listing listing = Listing.of(Integer.MAX_VALUE, windowsOfEach(latest, held), window);
    term.statistics().onListingChosen(listing);
    Map<Key, Slack> named = KeyWeights.choose(term.statistics().named(), weightsOfCells());
    term.statistics().onKeysWeighed(named);
    return new Rule(named, hasSlack ? Slack.weighing(1) : Slack.NONE, listing);
  }

  /** Buckets that only the common window has hidden are no sign that zones are short of room. */
  private Set<Key> windowsOfEach(KeyedSummary latest, Listing held) {
    boolean mayLackRoom =
        held.window().equals(Range.ALL) || !held.wanted().isEmpty() || latest.unlisted() != null;
    return mayLackRoom ? HistogramCells.windowsFor(latest, q, held.wanted()) : Set.of();
  }

  private static Range windowAround(Range needed, Range held) {
    if (needed.isOpen()) {
      return Range.ALL;
    }
    boolean isKept = held.contains(needed) && widened(needed, LARGEST_MARGIN).contains(held);
    return isKept ? held : widened(needed, MARGIN);
  }

  /** The strictest histogram's cells weigh 1 and are not named, so a lone histogram names none. */
  private Map<Key, Slack> weightsOfCells() {
    Map<Key, HalfWidth> allowed = term.allowance().byKey();
    double least =
        allowed.values().stream()
            .mapToDouble(HalfWidth::amount)
            .filter(amount -> amount > 0)
            .min()
            .orElse(0);
    Map<Key, Slack> named = new HashMap<>();
    allowed.forEach(
        (cell, width) -> {
          if (width.amount() != least) {
            named.put(cell, Slack.weighing(width.amount() / least));
          }
        });
    return named;
  }

  private static Range widened(Range range, double factor) {
    return range.times(new Range(1 / factor, factor));
  }
}
