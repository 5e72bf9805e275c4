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
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;

/**
 * Plans a term of histograms as if each histogram were one key of a sum. All of a histogram's cells
 * in a subject have one slack, and only the buckets in a window around the quantile have cells.
 */
final class HistogramRules {
  /** A new window reaches this factor further on each side than filters can move the quantile. */
  private static final double MARGIN = 1.1;

  /** A new window makes every group report, so one is kept until it reaches this factor too far. */
  private static final double LARGEST_MARGIN = 2;

  private static final BinaryOperator<KeyedValue> LARGER =
      BinaryOperator.maxBy(Comparator.comparingDouble(cell -> cell.range().smallestMagnitude()));

  private final LiveTerm term;
  private final double q;

  HistogramRules(LiveTerm term, double q) {
    this.term = term;
    this.q = q;
  }

  Key histogramOf(Key cell) {
    return HistogramCells.histogramOf(cell, term.term().keys());
  }

  /**
   * Orders reported cells by how far they have moved, since the furthest is a histogram's noise.
   */
  static List<KeyedValue> furthestFirst(KeyedSummary centres, List<KeyedValue> values) {
    Map<Key, KeyedValue> before = centres.byKey();
    ToDoubleFunction<KeyedValue> moveOf =
        value ->
            Math.abs(
                value.range().middle() - before.getOrDefault(value.key(), value).range().middle());
    return values.stream().sorted(Comparator.comparingDouble(moveOf).reversed()).toList();
  }

  /** Returns each histogram's largest cell, which stands for all of them in a plan. */
  Collection<KeyedValue> plannedCentres(PlannedSubject subject) {
    Map<Key, KeyedValue> largest = new LinkedHashMap<>();
    subject.centres().forEach(centre -> largest.merge(histogramOf(centre.key()), centre, LARGER));
    return largest.values();
  }

  /** Gives the subjects their rules. Takes what each histogram of the latest result is allowed. */
  void grant(
      Collection<PlannedSubject> subjects, KeyedSummary latest, Map<Key, HalfWidth> allowed) {
    Range needed =
        HistogramCells.reachOfQuantiles(
            latest,
            term.term().keys(),
            q,
            key -> allowed.getOrDefault(key, HalfWidth.NONE).amount());
    // Without any slack a window would only cause probes.
    boolean hasSlack = allowed.values().stream().anyMatch(width -> width.amount() > 0);
    Listing held = requireNonNullElse(term.statistics().listing(), Listing.ALL);
    // If the greatest fell below a window, no cell would show that there are any observations.
    Range window = hasSlack && q < 1 ? windowAround(needed, held.window()) : Range.ALL;
    Listing listing = Listing.of(Integer.MAX_VALUE, windowsOfEach(latest, held), window);
    term.statistics().onListingChosen(listing);
    subjects.forEach(subject -> subject.require(term, ruleOf(subject, allowed, listing)));
  }

  /** Buckets that only the common window has hidden are no sign that zones are short of room. */
  private Set<Key> windowsOfEach(KeyedSummary latest, Listing held) {
    boolean mayLackRoom =
        held.window().equals(Range.ALL) || !held.wanted().isEmpty() || latest.unlisted() != null;
    return mayLackRoom
        ? HistogramCells.windowsFor(latest, term.term().keys(), q, held.wanted())
        : Set.of();
  }

  private static Range windowAround(Range needed, Range held) {
    if (needed.isOpen()) {
      return Range.ALL;
    }
    boolean isKept = held.contains(needed) && widened(needed, LARGEST_MARGIN).contains(held);
    return isKept ? held : widened(needed, MARGIN);
  }

  /** A rule names only the cells of the looser histograms, so with one histogram it names none. */
  private Rule ruleOf(PlannedSubject subject, Map<Key, HalfWidth> allowed, Listing listing) {
    Map<Key, HalfWidth> granted = new HashMap<>();
    for (KeyedValue centre : plannedCentres(subject)) {
      Key histogram = histogramOf(centre.key());
      Cell cell = subject.cell(centre.key());
      boolean hasSlack = allowed.getOrDefault(histogram, HalfWidth.NONE).amount() > 0;
      granted.put(histogram, hasSlack && cell != null ? cell.granted() : HalfWidth.NONE);
    }
    HalfWidth least =
        granted.values().stream()
            .min(Comparator.comparingDouble(HalfWidth::amount))
            .orElse(HalfWidth.NONE);
    Map<Key, Slack> named = new HashMap<>();
    for (KeyedValue centre : subject.centres()) {
      HalfWidth slack = granted.getOrDefault(histogramOf(centre.key()), least);
      if (!slack.equals(least)) {
        named.put(centre.key(), new Slack(slack, null));
      }
    }
    return new Rule(named, new Slack(least, null), listing);
  }

  private static Range widened(Range range, double factor) {
    return range.times(new Range(1 / factor, factor));
  }
}
