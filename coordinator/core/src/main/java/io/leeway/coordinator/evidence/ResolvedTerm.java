package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.Assumption;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.ExpressionRange;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Question;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.KeyValidator;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.number.Range;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A term, with its members and its declared metrics in whichever roster is asked about. */
public class ResolvedTerm {
  private final Term term;
  private final long key;
  private final Reduction reduction;
  private final MemberSetCache membership;

  private final String name;
  private final Question question;
  private final KeyValidator keys;
  private final List<String> metricNames;
  private final @Nullable GaugeReading gaugeReading;

  /** Some parts of its members, which only a corrected query with a tolerance asks for. */
  private final Map<Selector, MemberSetCache> parts = new HashMap<>();

  // Of the roster last asked about. A beat asks many times, and each look-up would miss the cache.
  private @Nullable Roster roster;
  private MemberSet members = MemberSet.NONE;
  private List<Metric> declared = List.of();

  /**
   * By zone, how many members have only their gauges read. A zone is searched when it is silent.
   */
  private final Map<Integer, Integer> readAsGauges = new HashMap<>();

  public ResolvedTerm(Term term, MemberSetCache membership) {
    if (!membership.selector().equals(term.selector())) {
      throw new IllegalArgumentException(term + " was given the members of another selector");
    }
    this.term = term;
    this.key = term.key();
    this.reduction = term.reduction();
    this.membership = membership;
    ServerExpression contribution = reduction.contributionOf(term.expression());
    this.question =
        new Question(
            EncodedExpression.of(contribution),
            reduction.combination(),
            reduction instanceof HistogramSum sum ? sum.q() : null);
    this.keys = new KeyValidator(contribution);
    this.name = term.metric();
    this.metricNames = contribution.metrics();
    this.gaugeReading = GaugeReading.of(term.expression());
  }

  public final Term term() {
    return term;
  }

  public final long key() {
    return key;
  }

  public final Reduction reduction() {
    return reduction;
  }

  public final MemberSetCache membership() {
    return membership;
  }

  /** Returns what relays are asked of its members. */
  public final Question question() {
    return question;
  }

  /** Whether it can be evaluated: a gauge must be declared, and series need not be. */
  public final boolean existsIn(Roster in) {
    return !term.isOfGauge() || !declaredIn(in).isEmpty();
  }

  /** Searches for its members, unless they are already known for this roster. */
  public final MemberSet resolveMembers(Roster in) {
    if (in != roster) {
      members = membership.resolve(in).countingFor(term);
      if (roster == null || roster.metrics() != in.metrics()) {
        declared = findDeclared(in);
      }
      roster = in;
      readAsGauges.clear();
    }
    return members;
  }

  /** Finds the sources of a narrower selector, and remembers them for the next beat. */
  final MemberSet resolvePart(Selector selector, Roster in, RosterScanner scanner) {
    if (parts.size() > Grouping.MAX_GROUPS) {
      parts.clear();
    }
    return parts.computeIfAbsent(selector, first -> new MemberSetCache(first, scanner)).resolve(in);
  }

  /** How many sources its selector picks that are in maintenance or do not have its metric. */
  final int countExcluded(Roster in) {
    return membership.resolve(in).members() - resolveMembers(in).members();
  }

  /**
   * Returns the sources that its selector picks, if some of them could become members by having
   * series of its gauge's name. Otherwise it returns its members.
   */
  public final MemberSet resolveCandidates(Roster in) {
    return countExcluded(in) == 0 || term.metricOfMembers() == null
        ? resolveMembers(in)
        : membership.resolve(in);
  }

  /**
   * Whether it has no members because no source at all has its gauge, or a label that it asks for.
   * The metric may then come from exporters, so its sum is not known to be zero.
   */
  final boolean isOfUnknownGauge(Roster in) {
    if (!term.isOfGauge() || resolveMembers(in).members() > 0) {
      return false;
    }
    return membership.resolve(in).members() > 0
        ? !in.anyoneHas(term.metric())
        : term.selector().matchers().stream().anyMatch(test -> in.lacksLabel(test.label()));
  }

  /**
   * Returns the range of each member's value, as far as the declared ranges and the expression's
   * form tell.
   */
  public final Range usualRange(Roster in) {
    return assumedRange(declaredIn(in), declaredIn(in).stream().map(Metric::range).toList());
  }

  /** Takes the range of each of some missing members, by its place among them. */
  final Assumption assuming(IntFunction<Range> ranges) {
    return new Assumption(name, ranges);
  }

  /** Returns those of the metrics in its expression that are declared. */
  final List<Metric> declaredIn(Roster in) {
    return in == roster ? declared : findDeclared(in);
  }

  /**
   * Returns where each value of a missing member is taken to be, if these metrics are in these
   * ranges.
   */
  final Range assumedRange(List<Metric> metrics, List<Range> ranges) {
    return ExpressionRange.of(term.expression(), byName(metrics, ranges));
  }

  /** The same for one member, which is narrower if only its gauges are read. */
  final Range assumedRange(List<Metric> metrics, List<Range> ranges, Member member) {
    return isReadAsGauge(member)
        ? assumedRangeOfGauge(metrics, ranges)
        : assumedRange(metrics, ranges);
  }

  /** The same for any member of which only the gauges are read. */
  final Range assumedRangeOfGauge(List<Metric> metrics, List<Range> ranges) {
    return ExpressionRange.ofOneSeries(term.expression(), byName(metrics, ranges));
  }

  /** Whether it is a term of series that reads nothing but this member's gauges. */
  final boolean isReadAsGauge(Member member) {
    return gaugeReading != null && gaugeReading.appliesTo(member);
  }

  /** Returns how many of its members in some zones are {@linkplain #isReadAsGauge read so}. */
  final int countReadAsGauges(Roster in, BitSet zones) {
    int count = 0;
    if (gaugeReading != null) {
      for (MemberSet.Slice slice : resolveMembers(in).slicesIn(zones)) {

        count +=
            readAsGauges.computeIfAbsent(
                slice.zone().number(),
                zone ->
                    slice
                        .positions()
                        .where(position -> isReadAsGauge(slice.zone().member(position)))
                        .size());
      }
    }
    return count;
  }

  /** Whether members whose metrics have the same ranges are all assumed to be in one range. */
  final boolean treatsMembersAlike() {
    return gaugeReading == null;
  }

  private static Map<String, Range> byName(List<Metric> metrics, List<Range> ranges) {
    Map<String, Range> byMetric = new HashMap<>();
    for (int index = 0; index < metrics.size(); index++) {
      byMetric.put(metrics.get(index).name(), ranges.get(index));
    }
    return byMetric;
  }

  /**
   * Returns whether these sources of a zone could have made the summary's keys, and a gauge's
   * counts.
   */
  final boolean accepts(KeyedSummary summary, Zone zone, Positions sources) {
    if (term.isOfGauge()
        && question.combination() == Combination.DISTRIBUTION
        && new Distribution(summary).fewestValues() > sources.size()) {
      return false;
    }
    return keys.accepts(summary, question.combination(), zone, sources);
  }

  /** Returns whether it ranks a gauge, and a summary of so many members names too few of them. */
  final boolean lacksLeaders(KeyedSummary summary, int members) {
    return reduction instanceof TopK top
        && term.isOfGauge()
        && summary.listed().stream().filter(value -> value.surely() > 0).count()
            < Math.min(top.k(), members);
  }

  private List<Metric> findDeclared(Roster in) {
    return metricNames.stream()
        .map(in::metricIndex)
        .filter(index -> index >= 0)
        .map(in.metrics()::get)
        .toList();
  }
}
