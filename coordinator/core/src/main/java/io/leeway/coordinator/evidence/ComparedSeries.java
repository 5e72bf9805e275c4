package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.Subject;
import io.leeway.model.formula.GaugeExpressions;
import io.leeway.model.keyed.RangeBasis;
import io.leeway.model.keyed.RangeBasis.End;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.number.Range;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds whose series a session's relay compares with each end of a declared range. Unlike a gauge,
 * a series is sent only through the expressions that queries ask for, and one of those shows a
 * breach only if its own range rests on that end.
 */
final class ComparedSeries {
  private final ZoneTerms terms;
  private final Map<String, Range> declared = new HashMap<>();
  private final Map<EncodedExpression, List<End>> ends = new WeakHashMap<>();

  private Map<End, BitSet> asked = Map.of();
  private long askedAtChange = -1;

  private BitSet holders = new BitSet();
  private long holdersInVersion = -1;

  ComparedSeries(ZoneTerms terms, List<Metric> metrics) {
    this.terms = terms;
    metrics.forEach(metric -> declared.put(metric.name(), new Range(metric.min(), metric.max())));
  }

  /** Returns a new set of the sources that may have series, even those in maintenance. */
  BitSet holdersOf(Zone zone) {
    if (holdersInVersion != zone.version()) {
      holdersInVersion = zone.version();
      holders = findHolders(zone);
    }
    return (BitSet) holders.clone();
  }

  private static BitSet findHolders(Zone zone) {
    BitSet found = new BitSet();
    for (int source : zone.occupied().stream().toArray()) {
      found.set(source, zone.member(source).metrics().inputs());
    }
    return found;
  }

  /** Returns those of some sources that no query has compared with each end of a metric's range. */
  Outliers unasked(BitSet sources, int index, String metric) {
    if (!sources.isEmpty() && askedAtChange != terms.changes()) {
      askedAtChange = terms.changes();
      asked = sourcesByEnd(entry -> true);
    }
    return besides(asked, sources, index, metric);
  }

  /** The same by one instant's tallies, which a query may not have yet. */
  Outliers untallied(BitSet sources, int index, String metric, ZoneEvidence evidence) {
    Map<End, BitSet> tallied =
        sources.isEmpty() ? Map.of() : sourcesByEnd(entry -> terms.findTally(entry, evidence) >= 0);
    return besides(tallied, sources, index, metric);
  }

  private static Outliers besides(
      Map<End, BitSet> compared, BitSet sources, int index, String metric) {
    Outliers rest = new Outliers(index, (BitSet) sources.clone(), (BitSet) sources.clone());
    rest.above().andNot(compared.getOrDefault(new End(metric, true), new BitSet()));
    rest.below().andNot(compared.getOrDefault(new End(metric, false), new BitSet()));
    return rest;
  }

  private Map<End, BitSet> sourcesByEnd(IntPredicate counts) {
    Map<End, BitSet> byEnd = new HashMap<>();
    for (int entry = 0; entry < terms.size(); entry++) {
      Subject subject = terms.subject(entry);
      if (counts.test(entry)) {
        add(subject.question().expression(), subject.usualSources(), byEnd);
        subject.variants().forEach(one -> add(one.asked().expression(), one.sources(), byEnd));
      }
    }
    return byEnd;
  }

  private void add(
      @Nullable EncodedExpression expression, Positions sources, Map<End, BitSet> byEnd) {
    if (expression != null) {
      for (End end : ends.computeIfAbsent(expression, this::endsUnder)) {
        sources.addTo(byEnd.computeIfAbsent(end, first -> new BitSet()));
      }
    }
  }

  /** A gauge reaches the relay by itself, and so shows nothing of the series of its name. */
  private List<End> endsUnder(EncodedExpression encoded) {
    ServerExpression expression = encoded.decode();
    return GaugeExpressions.gaugeIn(expression) == null
        ? RangeBasis.of(expression, declared).ends()
        : List.of();
  }
}
