package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Matcher;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Adds a term's missing members to the values of those that reported. A missing member is one whose
 * value is anywhere in its assumed range. Unless it is sure to have exactly one value, it may have
 * any keys, or none.
 */
final class MissingValues {
  private record Assumed(Range range, boolean surelyCounts, boolean hasOneValue) {}

  private static final class Members {
    final Assumed assumed;
    int count;

    Members(Assumed assumed) {
      this.assumed = assumed;
    }
  }

  /** So many ranges are added to each key in turn, which is quicker than looking the keys up. */
  private static final int FEW_RANGES = 4;

  private final ResolvedTerm term;
  private final Summariser summariser;
  private Map<Assumed, Members> membersByRange = Map.of();

  /** Nearly all of a term's missing members have the same range as the last. */
  private @Nullable Members last;

  MissingValues(ResolvedTerm term, Summariser summariser) {
    this.summariser = summariser;
    this.term = term;
  }

  /** Adds so many members, each of which has this range. */
  void add(Range range, int members) {
    add(range, members, true);
  }

  /** Adds some members of a zone, given the range of each by its place among them. */
  void add(Zone zone, Positions sources, IntFunction<Range> ranges) {
    if (ranges instanceof AssumedRanges.Uniform uniform) {
      add(uniform.range(), sources.size());
      return;
    }
    for (int place = 0; place < sources.size(); place++) {
      add(zone.member(sources.get(place)), ranges.apply(place), true);
    }
  }

  /** Adds members that may have any number of series in place of the term's gauge. */
  void addSeries(Range range, int members) {
    add(new Assumed(range, false, false), members);
  }

  /**
   * Adds any number of servers that have started in a zone which is not heard, unless the term
   * names its members by their ids. Such a server's own limit may be above its metric's range.
   */
  void addUnknownServers(Roster roster, int knownMembers) {
    for (Matcher test : term.term().selector().matchers()) {
      List<String> ids = Member.isIdLabel(test.label()) ? test.namedValues() : List.of();
      if (!ids.isEmpty() && ids.size() <= knownMembers && ids.stream().allMatch(test::accepts)) {
        return;
      }
    }
    List<Metric> metrics = term.declaredIn(roster);
    List<Range> ranges =
        metrics.stream().map(metric -> new Range(metric.min(), Range.ALL.hi())).toList();
    Range each = term.reduction().contributionOf(term.assumedRange(metrics, ranges));
    addSeries(
        term.question().combination().adds()
            ? new Range(each.lo() < 0 ? Range.ALL.lo() : 0, each.hi() > 0 ? Range.ALL.hi() : 0)
            : each,
        1);
  }

  /** Returns how many values a gauge's term has, if these are all its missing members. */
  TermResult.Counts countsWith(TermSummary reported) {
    double known = (double) (reported.reporting() + reported.extraSeries());
    if (last == null) {
      Range exact = Range.exactly(known);
      return new TermResult.Counts(exact, exact);
    }
    double fewest = known;
    double most = known;
    for (Members some : membersByRange.values()) {
      fewest += some.assumed.hasOneValue() ? some.count : 0;
      most += some.assumed.hasOneValue() ? some.count : Double.POSITIVE_INFINITY;
    }
    return new TermResult.Counts(new Range(fewest, most), Range.exactly(known));
  }

  /**
   * Adds one member, whose range is from {@link ResolvedTerm#assumedRange(List, List, Member)}.
   *
   * @param surelyCounts false if it may have started after the instant, and so add nothing
   */
  void add(Member member, Range range, boolean surelyCounts) {
    if (term.hasSeriesForGauge(member)) {
      addSeries(range, 1);
    } else {
      add(range, 1, surelyCounts);
    }
  }

  private void add(Range range, int members, boolean surelyCount) {
    add(new Assumed(term.reduction().contributionOf(range), surelyCount, true), members);
  }

  private void add(Assumed assumed, int members) {
    if (last == null) {
      last = new Members(assumed);
      membersByRange = Map.of(assumed, last);
    } else if (!last.assumed.equals(assumed)) {
      membersByRange =
          membersByRange.size() > 1 ? membersByRange : new LinkedHashMap<>(membersByRange);
      last = membersByRange.computeIfAbsent(assumed, Members::new);
    }
    last.count += members;
  }

  /** Returns the term's values over these members and the reported ones together. */
  KeyedSummary with(KeyedSummary reported) {
    if (term.reduction() instanceof Quantile quantile) {
      return quantileWith(reported, quantile);
    } else if (last == null) {
      return reported.withPossibleKeys();
    }
    List<KeyedSummary> parts = new ArrayList<>(1 + membersByRange.size());
    parts.add(reported);
    membersByRange.forEach((assumed, members) -> parts.add(summaryOf(assumed, members.count)));
    Combination combination = term.question().combination();
    if (parts.size() > 1 + FEW_RANGES || combination.keepsServersApart() || hasOneKey()) {
      return summariser.combine(combination, parts).withPossibleKeys();
    }
    KeyedSummary all = reported;
    for (KeyedSummary part : parts.subList(1, parts.size())) {
      KeyedValue ofAnyKey = part.unlisted();
      all = ofAnyKey == null ? all : all.withUnlisted(combination, ofAnyKey);
    }
    return all.withPossibleKeys();
  }

  private KeyedSummary quantileWith(KeyedSummary reported, Quantile quantile) {
    Distribution distribution = new Distribution(reported);
    membersByRange.forEach(
        (assumed, members) -> {
          if (hasOneKey() && assumed.hasOneValue()) {
            distribution.add(assumed.range(), certainOf(assumed, members.count), members.count);
          } else {
            distribution.addUnknown(assumed.range());
          }
        });
    KeyedValue value = distribution.quantile(quantile.q());
    return value == null ? KeyedSummary.EMPTY : KeyedSummary.of(value);
  }

  private KeyedSummary summaryOf(Assumed assumed, int members) {
    Range each = assumed.range();
    Combination combination = term.question().combination();
    Range ofAll = combination.adds() ? each.times(Range.exactly(members)) : each;
    if (hasOneKey() && !combination.keepsServersApart()) {
      int certain = certainOf(assumed, members);
      Range range = certain > 0 ? ofAll : ofAll.hull(each);
      return KeyedSummary.of(new KeyedValue(Key.NONE, range.lo(), range.hi(), certain, members));
    }
    Range range = ofAll.hull(each);
    return new KeyedSummary(
        List.of(), new KeyedValue(Key.NONE, range.lo(), range.hi(), 0, members));
  }

  private boolean hasOneKey() {
    return !(term.term().expression() instanceof Aggregation root)
        || root.by().equals(LabelChoice.NONE);
  }

  /** Only an aggregation of series, or an undescribed run, can come to nothing. */
  private int certainOf(Assumed assumed, int members) {
    return term.term().expression() instanceof Aggregation || !assumed.surelyCounts() ? 0 : members;
  }
}
