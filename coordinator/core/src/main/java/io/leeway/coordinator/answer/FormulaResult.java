package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Found;
import io.leeway.model.formula.Join;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Ranking;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.SetOperation;
import io.leeway.model.formula.Standings;
import io.leeway.model.formula.Truth;
import io.leeway.model.formula.Vector;
import io.leeway.model.formula.WindowGaps;
import io.leeway.model.keyed.Combination;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Lookup;
import io.leeway.model.query.Need;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.reduction.TopK;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a query's formula for one group of members, twice: over all of them, and over those
 * that reported. It then labels each value by its evidence.
 */
final class FormulaResult {
  /** A value is labelled, recorded in the history and encoded for clients. */
  private static final long PASSES_PER_VALUE = 4;

  private static final long COMPARISONS_PER_STEP = 4;

  private final Query query;
  private final Expression expression;
  private final List<Operand> operands;
  private final long instantUs;
  private final WorkMeter meter;
  private final List<Formula> parts;
  private final Coverage coverage;
  private final Vector overAll;
  private final Vector overReported;

  /** It differs from {@link #overReported} only where windows lack more steps than is tolerated. */
  private final Vector overTolerated;

  /** It also allows for missing servers to be as they last reported, in a step or at a window's. */
  private final Vector overLastHeard;

  private final List<Found> found;

  /**
   * Whether the terms lack the same ones of the members that they share. If not, {@link
   * #overReported} is the value of no set of servers, and only chooses the groups to list.
   */
  private final boolean termsAgree;

  /** The values over all members with each histogram's quantile anywhere in its bucket. */
  private final Vector buckets;

  private @Nullable Boolean mergesGroups;

  /**
   * Takes one operand for each term.
   *
   * @param members how many sources are members of any of the terms
   */
  FormulaResult(
      Query query,
      List<Operand> operands,
      int members,
      boolean termsAgree,
      long instantUs,
      WorkMeter meter) {
    this.query = query;
    this.expression = query.expression();
    this.operands = operands;
    this.termsAgree = termsAgree;
    this.instantUs = instantUs;
    this.meter = meter;
    this.parts = expression.parts();
    // A part finds its labels by asking the parts inside it.
    meter.charge((long) parts.size() * parts.size() / 2);
    this.found = expression.foundAt(instantUs);
    Coverage ofTerms = Coverage.ofTerms(operands, members, query);
    if (query.manner().isOfSteps() && !ofTerms.isComplete()) {
      ofTerms = ofTerms.withUnreported(operands.stream().mapToInt(Operand::unreported).sum());
    }
    this.coverage =
        found.isEmpty()
            ? ofTerms
            : ofTerms.with(
                found.stream().map(Found::gaps).reduce(WindowGaps::orWorse).orElseThrow());
    this.overAll = evaluate(Operand::overAll, Found::overAll, false);
    this.overReported =
        coverage.isWhole() ? overAll : evaluate(Operand::overReported, Found::overReported, false);
    this.overTolerated =
        coverage.gaps().leaveDoubt()
            ? evaluate(Operand::overReported, Found::overTolerated, false)
            : overReported;
    this.overLastHeard = evaluateAsLastHeard();
    boolean hasBuckets = expression.hasHistogram() && !expression.isRanking();
    this.buckets = hasBuckets ? evaluate(Operand::overAll, Found::overAll, true) : Vector.EMPTY;
  }

  Evaluation evaluation() {
    BitSet withData = new BitSet();
    for (int term = 0; term < operands.size(); term++) {
      Operand operand = operands.get(term);
      withData.set(
          term,
          (operand.members() > 0
                  && (expression.isOfGauges()
                      || operand.overAll().hasSeries()
                      || isSilentSide(operand)))
              || (!found.isEmpty() && !isRequired(term) && windowsHaveSeries()));
    }
    if (expression.isOfGauges() || !expression.hasLabels()) {
      return new Evaluation(List.of(valueOf(Labels.NONE)), null, withData);
    }
    List<Labels> listed = listedGroups();
    List<Value> values = new ArrayList<>(listed.size());
    for (Labels labels : listed) {
      values.add(valueOf(labels));
    }
    Set<Labels> judged = listed.size() == 1 ? Set.of(listed.get(0)) : new HashSet<>(listed);
    List<Value> unlisted = List.of();
    if (judgesEveryGroup()) {
      judged = new HashSet<>(listed);
      unlisted = new ArrayList<>();
      for (int place = 0; place < overReported.size(); place++) {
        if (judged.add(overReported.labels(place))) {
          unlisted.add(valueOf(overReported.labels(place)));
        }
      }
    }
    Value rest = restBesides(judged);
    Evaluation evaluation = new Evaluation(values, rest, withData);
    return unlisted.isEmpty() ? evaluation : evaluation.decided(values, unlisted, rest);
  }

  private boolean isRequired(int term) {
    return expression.uses().get(term).need() == Need.REQUIRED;
  }

  /** Returns whether each window that needs series has some. */
  private boolean windowsHaveSeries() {
    return IntStream.range(0, found.size())
        .noneMatch(
            index ->
                expression.lookups().get(index) instanceof Lookup.Window window
                    && window.needsSeries()
                    && !found.get(index).overReported().hasSeries());
  }

  /** Coordinators know every silent server, so an alert pages for those beyond its list too. */
  private boolean judgesEveryGroup() {
    return query.alert() != null
        && expression.readsLeases()
        && !expression.isRanking()
        && Liveness.listsTheSilent(expression.terms().get(0));
  }

  /** A side of "and" whose members are all missing is unknown, and the other side may decide. */
  private boolean isSilentSide(Operand operand) {
    return operand.isBlank()
        && expression.formula() instanceof SetOperation
        && operands.stream().anyMatch(other -> other.overAll().hasSeries());
  }

  /**
   * An alert's own terms are left as they are, since its pages hold those to their last reports.
   */
  private Vector evaluateAsLastHeard() {
    if (query.tolerance().isNone() || coverage.isWhole()) {
      return overTolerated;
    } else if (query.manner().isOfSteps()) {
      if (operands.stream().anyMatch(one -> one.result().lastReported().pending() > 0)) {
        return new Vector(Map.of(), Sample.possible(null));
      }
      List<Vector> terms =
          IntStream.range(0, operands.size())
              .mapToObj(index -> operands.get(index).overLastHeard(expression, index))
              .toList();
      List<Vector> given = found.stream().map(Found::overLastHeard).toList();
      return expression
          .formula()
          .evaluate(new Formula.Inputs(terms, given, instantUs, meter, false));
    }
    return query.alert() != null && coverage.gaps().leaveDoubt()
        ? evaluate(Operand::overReported, Found::overLastHeard, false)
        : overTolerated;
  }

  private Vector evaluate(
      Function<Operand, Vector> part, Function<Found, Vector> view, boolean wholeBuckets) {
    Vector result = expression.formula().evaluate(inputsOf(part, view, wholeBuckets));
    Alert alert = query.alert();
    return alert != null && alert.threshold() != null ? result.withoutNaN() : result;
  }

  private Formula.Inputs inputsOf(
      Function<Operand, Vector> part, Function<Found, Vector> view, boolean wholeBuckets) {
    List<Vector> terms = new ArrayList<>(operands.size());
    for (Operand operand : operands) {
      terms.add(part.apply(operand));
    }
    List<Vector> given = found.isEmpty() ? List.of() : found.stream().map(view).toList();
    return new Formula.Inputs(terms, given, instantUs, meter, wholeBuckets);
  }

  /**
   * Those that some member has reported. An alert also shows the values that fail it. A group of
   * servers that are all silent stays.
   */
  private List<Labels> listedGroups() {
    if (expression.labelsOfSeries().isEmpty() && isAnyBlank()) {
      return List.of(Labels.NONE);
    } else if (expression.formula() instanceof Ranking) {
      return overReported.presence() == Truth.FALSE ? List.of() : List.of(Labels.NONE);
    } else if (expression.terms().get(0).reduction() instanceof TopK top
        && overReported.size() > top.k()) {
      return foremostSeries(top);
    }
    List<Labels> listed = new ArrayList<>(overReported.size());
    for (int place = 0; place < overReported.size(); place++) {
      Sample sample = overReported.sample(place);
      if (sample.presence() != Truth.FALSE
          || (query.alert() != null && (sample.range() != null || lacksDivisor(sample)))) {
        listed.add(overReported.labels(place));
      }
    }
    for (int place = 0; query.manner().isOfSteps() && place < overLastHeard.size(); place++) {
      Labels group = overLastHeard.labels(place);
      if (overLastHeard.sample(place).presence() != Truth.FALSE
          && Sample.presenceOf(overReported.get(group)) == Truth.FALSE) {
        listed.add(group);
      }
    }
    listed.sort(null);
    return listed;
  }

  /**
   * A group of gauges whose divisor has no members has no value, even if agents make the groups.
   */
  private boolean lacksDivisor(Sample sample) {
    return sample.isNaN()
        && IntStream.range(0, operands.size())
            .anyMatch(
                term ->
                    operands.get(term).members() == 0
                        && expression.terms().get(term).metricOfMembers() != null);
  }

  /**
   * Each zone lists its own foremost series, which together may be too many. This keeps the first
   * k, and the first series of each of the first k servers. A "for" needs series that stay listed
   * while the values move, so it also gets the first k by name.
   */
  private List<Labels> foremostSeries(TopK top) {
    Ranking all = new Ranking(overReported.size(), top.direction(), expression.formula());
    List<Labels> kept = new ArrayList<>();
    Set<String> servers = new HashSet<>();
    for (Labels series : all.leaders(overReported)) {
      boolean isServersFirst = servers.size() < top.k() && servers.add(series.get(Schema.INSTANCE));
      if (kept.size() < top.k() || isServersFirst) {
        kept.add(series);
      }
    }
    if (query.waitsOnEachSeries()) {
      Set<Labels> foremost = Set.copyOf(kept);
      all.leaders(overReported).stream()
          .sorted(
              Comparator.comparing((Labels series) -> series.get(Schema.INSTANCE))
                  .thenComparing(Comparator.naturalOrder()))
          .limit(top.k())
          .filter(series -> !foremost.contains(series))
          .forEach(kept::add);
    }
    return kept;
  }

  private Value valueOf(Labels labels) {
    meter.charge(PASSES_PER_VALUE * labels.stepsToRead() + parts.size());
    Result result = resultOf(labels);
    Sample bucket = buckets.get(labels);
    if (result.range() != null && bucket != null) {
      // A bounded value always has a bucket, though arithmetic may have left that wholly open.
      Range edges = requireNonNullElse(bucket.range(), Range.ALL);
      if (result.status() == Status.BOUNDED || !edges.equals(Range.ALL)) {
        result = result.withBucket(edges);
      }
    }
    Alert alert = query.alert();
    if (alert == null) {
      return new Value(
          labels, query.manner().isOfSteps() ? withLastHeard(result, labels) : result, null);
    }
    Sample reported = overReported.get(labels);
    Truth ofReported =
        !termsAgree || (isAnyBlank() && reported == null) ? Truth.UNKNOWN : alert.holdsOf(reported);
    // A tolerant alert may fire with half of its steps, but needs more of them to be clear, and
    // must
    // not be clear only because the servers at fault have fallen silent.
    if (coverage.gaps().leaveDoubt()
        && ofReported != Truth.UNKNOWN
        && (ofReported == Truth.FALSE || query.tolerance().isNone())
        && (alert.holdsOf(overTolerated.get(labels)) != ofReported
            || alert.holdsOf(overLastHeard.get(labels)) != ofReported)) {
      ofReported = Truth.UNKNOWN;
    }
    Condition condition = Condition.of(alert.holdsOf(overAll.get(labels)), ofReported, coverage);
    if (result.range() != null) {
      return new Value(labels, result, condition);
    }
    // A condition can be decided without a value, as "a / b > 1 and b > 0" is where b is zero.
    boolean needsValue =
        (expression.isOfGauges() || (reported != null && lacksDivisor(reported)))
            && alert.threshold() != null;
    boolean isDecidable = reported == null ? mayBeEmpty() : !needsValue;
    if (!isDecidable || condition.overTolerated() == Truth.UNKNOWN) {
      return new Value(labels, result, null);
    }
    Result open = measure(result.coverage(), Range.ALL, null, List.of());
    return new Value(labels, open.withReason(requireNonNull(result.reason())), condition);
  }

  /**
   * Returns whether an empty result is a verdict, since each term that needs series has some. Of
   * groups, the assembler checks that over all of them.
   */
  private boolean mayBeEmpty() {
    if (query.manner().allowsNoSeries()) {
      return true;
    }
    return operands.stream().allMatch(operand -> !operand.isBlank() || isSilentSide(operand))
        && windowsHaveSeries()
        && ((expression.hasLabels() && expression.formula() instanceof SetOperation)
            || parts.stream()
                .noneMatch(
                    part ->
                        part instanceof Formula.Leaf leaf
                            && isRequired(leaf.term())
                            && !operands.get(leaf.term()).overAll().hasSeries()));
  }

  private Result resultOf(Labels labels) {
    if (expression.formula() instanceof Ranking ranking) {
      return rank(ranking);
    }
    Sample reported = overReported.get(labels);
    Range range = rangeOf(overAll.get(labels));
    Coverage own = coverage.gaps().leaveDoubt() ? coverageOf(labels) : coverage;
    Range ofReported = own.isWhole() ? null : rangeOf(reported);
    if (own.gaps().leaveDoubt() && ofReported != null && ofReported.isOpen()) {
      // Too few steps are usable, so the certain interval has stood in for the reported one.
      own = own.notTolerated();
      ofReported = null;
    }
    if (reported == null || (range == null && ofReported == null)) {
      return Result.unavailable(
          query.manner().isOfSteps() ? whyNoStep(reported) : whyNoValue(reported), own);
    }
    return measure(
        own, range == null ? Range.ALL : range, termsAgree ? ofReported : null, List.of());
  }

  private Result withLastHeard(Result result, Labels labels) {
    Sample heard = overLastHeard.get(labels);
    return heard == null
            || heard.presence() == Truth.FALSE
            || heard.isNaN()
            || heard.equals(overReported.get(labels))
        ? result
        : result.withLastHeard(requireNonNullElse(heard.range(), Range.ALL));
  }

  /** What windows lack may be of other groups, or make no difference to this one. */
  private Coverage coverageOf(Labels labels) {
    Sample certain = overAll.get(labels);
    Sample reported = overReported.get(labels);
    Range range = rangeOf(certain);
    if (range != null
        && !range.isOpen()
        && Sample.presenceOf(certain) != Truth.UNKNOWN
        && Objects.equals(certain, reported)) {
      return coverage.with(coverage.gaps().withoutDoubt());
    }
    boolean isTolerated =
        !query.tolerance().isNone() && Objects.equals(reported, overTolerated.get(labels));
    return isTolerated ? coverage : coverage.notTolerated();
  }

  /** A step must tell a group that is absent, or 0 / 0, from one that is unknown. */
  private Reason whyNoStep(@Nullable Sample reported) {
    if (termsAgree && !isAnyBlank()) {
      if (reported == null || reported.presence() == Truth.FALSE) {
        return coverage.missing().whyNoSeries();
      } else if (reported.isNaN() && reported.presence() == Truth.TRUE) {
        return Reason.DIVISION_BY_ZERO;
      }
    }
    return coverage.isWhole() ? Reason.TOO_WIDE : coverage.reason();
  }

  /** Null unless it certainly has a value. */
  private @Nullable Range rangeOf(@Nullable Sample sample) {
    return sample != null && isShown(sample) == Truth.TRUE ? sample.range() : null;
  }

  /** An alert shows its value whether it passes or not. */
  private Truth isShown(Sample sample) {
    return query.alert() == null ? sample.presence() : sample.exists();
  }

  private Result rank(Ranking ranking) {
    Standings ofReported = new Standings(ranking, overReported);
    int[] leaders = ofReported.leaders();
    if (leaders.length == 0) {
      return Result.unavailable(whyNoValue(overReported.anyGroup()), coverage);
    }
    Standings ofAll = coverage.isComplete() ? ofReported : new Standings(ranking, overAll);
    int[] amongAll = new int[leaders.length];
    Arrays.setAll(amongAll, index -> overAll.placeOf(overReported, leaders[index]));
    int[] contenders = ofAll.contenders(amongAll);
    meter.charge((long) leaders.length * contenders.length / COMPARISONS_PER_STEP);
    Aggregate aggregate = query.aggregate();
    boolean ranksOneGauge = aggregate != null && aggregate.isRanking();
    Range values = operands.get(0).result().counts().overAll();
    // Any missing member may pass a gauge's leader: once, or any number of times if it has series.
    boolean passesOnce = expression.isOfGauges() && !values.isOpen();
    int[] rivals = passesOnce ? ofReported.contenders(leaders) : contenders;
    List<Ranked> ranked = new ArrayList<>(leaders.length);
    for (int index = 0; index < leaders.length; index++) {
      long worstRank = Ranking.UNBOUNDED;
      if (passesOnce) {
        long amongReported = ofReported.worstRank(rivals, leaders[index]);
        worstRank = Math.min((int) values.hi(), amongReported + coverage.missing().count());
      } else if (!expression.isOfGauges() || coverage.isComplete()) {
        worstRank = ofAll.worstRank(rivals, amongAll[index]);
      }
      Ranked group =
          Ranked.ofGroup(
              overReported.labels(leaders[index]),
              Objects.requireNonNullElse(rangeOf(overAll.at(amongAll[index])), Range.ALL),
              hasReported() ? rangeOf(overReported.at(leaders[index])) : null,
              ofAll.bestRank(contenders, amongAll[index]),
              (int) worstRank);
      ranked.add(ranksOneGauge && group.labels().size() == 1 ? group.withoutLabels() : group);
    }
    if (mayLackLeaders(ranking, ofReported, leaders.length)) {
      // The last place is not among those listed, and an open interval has it probed for.
      Result open = measure(coverage, Range.ALL, hasReported() ? Range.ALL : null, ranked);
      return coverage.isComplete() ? open.withReason(Reason.TOO_WIDE) : open;
    }
    return measure(
        coverage,
        ofAll.cutOff(amongAll),
        hasReported() ? ofReported.cutOff(leaders) : null,
        ranked);
  }

  /** Returns whether a ranking lists fewer than k, although more may have been reported. */
  private boolean mayLackLeaders(Ranking ranking, Standings ofReported, int listed) {
    if (expression.isOfGauges()) {
      return listed < Math.min(ranking.k(), operands.get(0).result().counts().overReported().lo());
    }
    return listed < ranking.k() && ofReported.mayHaveMoreThan(listed);
  }

  private Result measure(
      Coverage own, Range range, @Nullable Range reported, List<Ranked> ranking) {
    Result result = new Measurement(own, range, reported, peak(), ranking).label(query.bound());
    if (result.reason() == Reason.VALUE_TOO_LARGE && mergesGroups()) {
      return result.withReason(Reason.AMBIGUOUS_SERIES);
    }
    return result.reason() == Reason.VALUE_TOO_LARGE && mayBeOpenWithOrdinaryValues()
        ? result.withReason(Reason.TOO_WIDE)
        : result;
  }

  /** Filters can leave an interval open, and so can buckets that were left out or merged. */
  private boolean mayBeOpenWithOrdinaryValues() {
    List<TermSummary> summaries = operands.stream().map(one -> one.result().summary()).toList();
    return !summaries.stream().allMatch(TermSummary::isSharp)
        || (expression.hasHistogram()
            && IntStream.range(0, summaries.size())
                .filter(term -> !expression.terms().get(term).isOfHistogram())
                .mapToObj(summaries::get)
                .flatMap(summary -> summary.values().listed().stream())
                .noneMatch(value -> value.range().isOpen()));
  }

  /** Returns the furthest that a lone max or min is known to have gone since the last beat. */
  private @Nullable Double peak() {
    Expression.Use use = expression.uses().get(0);
    if (!(expression.formula() instanceof Formula.Leaf)
        || (use.aggregate() != Aggregate.MAX && use.aggregate() != Aggregate.MIN)) {
      return null;
    }
    TermResult term = operands.get(0).result();
    Range value = term.reportedValue();
    if (value == null || term.overReported().listed().get(0).surely() == 0) {
      return null;
    }
    Combination combination = expression.terms().get(0).reduction().combination();
    double peak =
        combination.further(
            term.summary().peak(), combination.direction() > 0 ? value.lo() : value.hi());
    return Math.abs(peak) < Double.MAX_VALUE ? peak : null;
  }

  private Reason whyNoValue(@Nullable Sample reported) {
    boolean lacksMembers =
        found.isEmpty() && operands.stream().anyMatch(operand -> operand.members() == 0);
    boolean isUndefined = reported != null && reported.range() == null;
    if (isAnyBlank() || (isUndefined && !coverage.isComplete() && !lacksMembers)) {
      return coverage.missing().reason();
    } else if (lacksMembers) {
      return Reason.NO_MEMBERS;
    } else if (coverage.gaps().leaveDoubt()
        && (query.alert() != null || (reported != null && !reported.isNaN()))) {
      // The steps that are lacking may have had series, so an alert's page must not end for having
      // none.
      return coverage.reason();
    } else if (!isUndefined && (reported == null || isShown(reported) == Truth.FALSE)) {
      return coverage.missing().whyNoSeries();
    } else if (coverage.isComplete() && mergesGroups()) {
      return Reason.AMBIGUOUS_SERIES;
    }
    return isUndefined ? Reason.DIVISION_BY_ZERO : Reason.TOO_WIDE;
  }

  /**
   * Whether a {@code label_replace} or a join has given groups equal labels. It is worked out only
   * once.
   */
  private boolean mergesGroups() {
    if (mergesGroups == null) {
      Formula.Inputs inputs = inputsOf(Operand::overReported, Found::overReported, false);
      mergesGroups =
          parts.stream()
              .anyMatch(
                  part ->
                      (part instanceof Formula.Relabel it && it.mergesGroups(inputs))
                          || (part instanceof Join join && join.isAmbiguous(inputs)));
    }
    return mergesGroups;
  }

  /** Whether an answer is to give a value over the members that reported, beside that over all. */
  private boolean hasReported() {
    return termsAgree && !coverage.isComplete();
  }

  private boolean isAnyBlank() {
    for (int term = 0; term < operands.size(); term++) {
      if (operands.get(term).isBlank()) {
        return true;
      }
    }
    return false;
  }

  /** It is bounded if there is certainly no other group. */
  private Value restBesides(Set<Labels> listed) {
    boolean hasAll = expression.formula() instanceof Ranking && !listed.isEmpty();
    List<Sample> others = hasAll ? List.of() : overAll.samplesBesides(listed);
    List<Sample> reported = hasAll ? List.of() : overTolerated.samplesBesides(listed);
    if (!hasAll && query.alert() != null && coverage.gaps().leaveDoubt()) {
      reported.addAll(overLastHeard.samplesBesides(listed));
    }
    boolean isUnknown = isAnyBlank() || !termsAgree;
    Result result =
        Result.ofUnlisted(
            anyOf(others, Sample::presence),
            isUnknown ? Truth.UNKNOWN : anyOf(reported, Sample::presence),
            coverage);
    if (result.reason() == Reason.TOO_MANY_GROUPS && mergesGroups()) {
      result = result.withReason(Reason.AMBIGUOUS_SERIES);
    }
    Alert alert = query.alert();
    if (alert == null) {
      return new Value(Labels.NONE, result, null);
    }
    Truth ofReported = isUnknown ? Truth.UNKNOWN : anyOf(reported, alert::holdsOf);
    return new Value(
        Labels.NONE, result, Condition.of(anyOf(others, alert::holdsOf), ofReported, coverage));
  }

  /** False if the test fails for all, and otherwise unknown, since the result stands for each. */
  private static Truth anyOf(List<Sample> samples, Function<Sample, Truth> test) {
    for (Sample sample : samples) {
      if (test.apply(sample) != Truth.FALSE) {
        return Truth.UNKNOWN;
      }
    }
    return Truth.FALSE;
  }
}
