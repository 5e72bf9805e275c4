package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Assumption;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Tallies;
import io.leeway.link.evidence.UnknownSources;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.ExpressionRange;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Question;
import io.leeway.model.metric.Metric;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Specialiser;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.CommonNames;
import io.leeway.model.roster.KeyValidator;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.PlanningTimes;
import io.leeway.protocol.time.Timetable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A term, with its members and its declared metrics in whichever roster is asked about. */
public class ResolvedTerm {
  /** Where a member's value is if some metrics are in some ranges. */
  private record Assumed(List<Metric> metrics, List<Range> ranges, Range value) {}

  private final Term term;
  private final long key;
  private final Reduction reduction;
  private final Combination combination;
  private final MemberSetCache membership;

  private final String metricOfMembers;
  private final String name;
  private final Subjects subjects;
  private final Question question;
  private final long questionKey;
  private final KeyValidator keys;
  private final List<String> metricNames;
  private final boolean ranksGauge;
  final boolean isOfLeases;

  private final boolean hasOneCell;

  private final boolean hasKeys;
  private final boolean isOfGauge;

  /* A TermIndex gives it these. */
  int number = -1;
  long serial = Long.MAX_VALUE;

  /** How many cells its last summary had, which the next partial makes room for. */
  int lastCells = 1;

  /** How many cells went into its last summary, which shows how much work the next will be. */
  int lastCellsAdded;

  KnownReports.@Nullable Added lastAdded;

  /** What a member evaluates over its series, apart from any tests of labels. */
  private final ServerExpression ofSeries;

  /** Its declared metrics, among those of the roster last asked about. */
  private List<Metric> declared = List.of();

  private List<Metric> declaredAmong = List.of();

  /** By zone, how many members do not give their gauges. A zone is searched when it is silent. */
  private Map<Integer, Integer> readAsSeries = Map.of();

  private long readAsSeriesInVersion;

  /** Nearly all missing members have the same. Threads that race only repeat the work. */
  private @Nullable Assumed lastAssumed;

  private @Nullable SoughtSeries sought;

  public ResolvedTerm(Term term, MemberSetCache membership) {
    if (!membership.selector().equals(term.selector())) {
      throw new IllegalArgumentException(term + " was given the members of another selector");
    }
    this.term = term;
    this.key = term.key();
    this.reduction = term.reduction();
    this.combination = reduction.combination();
    this.membership = membership;
    this.subjects = new Subjects(term);
    this.question = subjects.question();
    this.questionKey = question.key();
    this.ofSeries =
        term.isOfGauge() ? requireNonNull(Specialiser.of(term, List.of())) : term.expression();
    this.keys = new KeyValidator(ofSeries);
    this.name = term.metric();
    this.isOfLeases = Liveness.isOfLeases(term);
    this.metricOfMembers = MemberSet.metricOf(term).intern();
    this.ranksGauge = term.isOfGauge() && reduction instanceof TopK;
    this.hasKeys = term.hasKeys();
    this.hasOneCell = !hasKeys && !(reduction instanceof Quantile);
    this.isOfGauge = term.isOfGauge();
    this.metricNames = List.copyOf(ofSeries.metrics());
  }

  /** Returns the first instant that any of its queries is answered for. */
  public long sinceUs() {
    return Long.MAX_VALUE;
  }

  public final Term term() {
    return term;
  }

  /** Returns what a server must have to be one of its holders. */
  public final SoughtSeries sought() {
    if (sought == null) {
      sought = SoughtSeries.of(term);
    }
    return sought;
  }

  public final long key() {
    return key;
  }

  /**
   * Returns a number that is greater for a term that was registered later, and greatest if it is
   * not registered.
   */
  public final long serial() {
    return serial;
  }

  /** Returns a small number that no other term has while this one is registered. */
  public final int number() {
    return number;
  }

  public final boolean hasKeys() {
    return hasKeys;
  }

  /** Returns whether its tallies have no key but {@link KeyTable#NONE}. */
  public final boolean hasOneCell() {
    return hasOneCell;
  }

  public final Reduction reduction() {
    return reduction;
  }

  public final Combination combination() {
    return combination;
  }

  public final MemberSetCache membership() {
    return membership;
  }

  /** Returns the metric that its members must be able to have. */
  final String metricOfMembers() {
    return metricOfMembers;
  }

  /** Returns what relays are asked of the members that have all that it names. */
  public final Question question() {
    return question;
  }

  /**
   * Returns whether it is a sum's turn to be planned after one beat and by another. Sums that may
   * share subjects ask the same question, and so have their turns together.
   */
  public final boolean hasTurnBetween(long afterUs, long byUs, Timetable timetable) {
    return PlanningTimes.hasTurnBetween(afterUs, byUs, questionKey, timetable);
  }

  /**
   * Returns whether a sum's home is to tell of a beat's result, for the sake of its next turn. A
   * peer may plan before a beat's feedback comes, so that is at least a beat ahead. The sums of one
   * turn differ in how far, or all their feedback would fall on one beat.
   */
  public final boolean isToldBeforeTurn(long beatUs, Timetable timetable) {
    long afterUs =
        beatUs + Math.floorMod(key, PlanningTimes.BEATS_OF_FEEDBACK) * timetable.beatUs();
    return hasTurnBetween(afterUs, afterUs + timetable.beatUs(), timetable);
  }

  /** Returns what a zone's relay is asked about some of its members. */
  public final Subject subjectOf(Zone zone, Positions sources) {
    return subjects.of(zone, sources);
  }

  /** Returns the question of its subjects in each zone. */
  final Function<Zone, Question> questions() {
    return subjects::questionIn;
  }

  final Witnesses witnessesIn(Roster in) {
    return new TermWitnesses(term, subjects, keys, resolveMembers(in));
  }

  /** Whether it can be evaluated: a gauge must be declared, and series need not be. */
  public final boolean existsIn(Roster in) {
    return !isOfGauge || !declaredIn(in).isEmpty();
  }

  /** Searches for its members, unless they are already known for this roster. */
  public final MemberSet resolveMembers(Roster in) {
    return membership.resolve(in).countingFor(metricOfMembers);
  }

  /** How many sources its selector picks that are in maintenance or do not have its metric. */
  final int countExcluded(Roster in) {
    MemberSet selected = membership.resolve(in);
    return selected.members() - selected.countingFor(metricOfMembers).members();
  }

  /**
   * Whether no source at all has its gauge, or a label that it asks for. If it then has no members,
   * a name may be misspelt, so its sum is not taken to be zero.
   */
  final boolean isOfUnknownGauge(Roster in) {
    return term.isOfGauge()
        && ((membership.resolve(in).members() > 0 && !in.anyoneHas(term.metric()))
            || term.selector().matchers().stream()
                .anyMatch(test -> in.lacksLabel(test.label()) && !test.accepts("")));
  }

  /** Whether it tests a label that no source has, so that only series can pass or fail. */
  final boolean testsLabelOfSeries(Roster in) {
    return term.isOfGauge()
        && term.selector().matchers().stream().anyMatch(test -> in.lacksLabel(test.label()));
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
    if (in.metrics() != declaredAmong) {
      declared = findDeclared(in);
      declaredAmong = in.metrics();
    }
    return declared;
  }

  /**
   * Returns where each value of a missing member is taken to be, if these metrics are in these
   * ranges.
   */
  final Range assumedRange(List<Metric> metrics, List<Range> ranges) {
    Assumed last = lastAssumed;
    if (last == null || !last.ranges().equals(ranges) || !last.metrics().equals(metrics)) {
      last =
          new Assumed(
              metrics, ranges, ExpressionRange.of(term.expression(), byName(metrics, ranges)));
      lastAssumed = last;
    }
    return last.value();
  }

  /** The same for one member, which is wider if it may have series in place of a gauge. */
  final Range assumedRange(List<Metric> metrics, List<Range> ranges, Member member) {
    return hasSeriesForGauge(member)
        ? assumedRangeOfSeries(metrics, ranges)
        : assumedRange(metrics, ranges);
  }

  /** The same for any member whose series are read. */
  final Range assumedRangeOfSeries(List<Metric> metrics, List<Range> ranges) {
    return ExpressionRange.of(ofSeries, byName(metrics, ranges));
  }

  /** Whether it is a term of a gauge that reads this member's series instead. */
  final boolean hasSeriesForGauge(Member member) {
    return term.isOfGauge() && !member.givesGaugeTo(term);
  }

  /** Whether that may be so of any of some servers. */
  final boolean mayHaveSeriesForGauge(CommonNames servers) {
    return term.isOfGauge() && !servers.allGiveGaugeTo(term);
  }

  /** Returns how many members in some zones {@linkplain #hasSeriesForGauge are read so}. */
  final int countReadAsSeries(Roster in, BitSet zones) {
    int count = 0;
    if (mayHaveSeriesForGauge(in.commonNames())) {
      if (readAsSeries.isEmpty() || in.version() != readAsSeriesInVersion) {
        readAsSeries = new HashMap<>();
        readAsSeriesInVersion = in.version();
      }
      for (MemberSet.Slice slice : resolveMembers(in).slicesIn(zones)) {
        Zone zone = slice.zone();
        count +=
            readAsSeries.computeIfAbsent(
                zone.number(),
                number -> slice.positions().where(at -> hasSeriesForGauge(zone.member(at))).size());
      }
    }
    return count;
  }

  private static Map<String, Range> byName(List<Metric> metrics, List<Range> ranges) {
    Map<String, Range> byMetric = new HashMap<>();
    for (int index = 0; index < metrics.size(); index++) {
      byMetric.put(metrics.get(index).name(), ranges.get(index));
    }
    return byMetric;
  }

  /** Returns whether a tally's sources could have made its keys, and a gauge's counts. */
  final boolean accepts(Tallies tallies, int number, int members, Zone zone) {
    Rows values = tallies.values();
    boolean speaksOfSeries = speaksOfSeriesForGauge(tallies, number);
    boolean hasCeilings = tallies.ceilings().size(number) > 0;
    if (hasOneCell && !speaksOfSeries && values.size(number) == 1 && !hasCeilings) {
      return values.key(values.start(number)) == KeyTable.NONE;
    }
    if (speaksOfSeries
        && (term.gaugeLabels() == null
            || requireNonNull(tallies.subject(number)).variants().isEmpty())) {
      return false;
    }
    if (combination == Combination.DISTRIBUTION) {
      return !isOfGauge
          || Distribution.fewestValues(values, number)
              <= (long) members + tallies.extraSeries(number);
    }
    if (keys.goesBySizeAlone(question, zone)) {
      return keys.haveRightSize(values, tallies.ceilings(), number, question);
    }
    Positions sources = requireNonNull(tallies.subject(number)).sources();
    return hasCeilings
        ? keys.accepts(tallies.unpack(number), 0, question, zone, sources)
        : keys.accepts(values, number, question, zone, sources);
  }

  /** Returns whether a member could have given these values. */
  final boolean accepts(List<KeyedValue> values, Member member) {
    boolean isGauge = member.givesGaugeTo(term);
    for (KeyedValue value : values) {
      if (!(isGauge && value.key().size() == 0) && !keys.accepts(value.key(), member)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether some members of a zone could have made a tally's keys. */
  final boolean accepts(KeyedSummary tally, Zone zone, Positions sources) {
    Rows rows = new Rows(new KeyTable());
    tally.copyTo(rows, 0);
    return keys.accepts(rows, 0, question, zone, sources);
  }

  private boolean speaksOfSeriesForGauge(Tallies tallies, int number) {
    List<UnknownSources> unknown = tallies.unknown(number);
    for (int index = 0; index < unknown.size(); index++) {
      if (unknown.get(index).reason() == Unknown.NO_SERIES) {
        return true;
      }
    }
    Rows values = tallies.values();
    for (int cell = values.start(number); ranksGauge && cell < values.end(number); cell++) {
      if (values.keyOf(cell).values().size() > 1) {
        return true;
      }
    }
    return tallies.extraSeries(number) > 0;
  }

  /** Returns whether it ranks a gauge, and a row of so many members names too few of them. */
  final boolean lacksLeaders(Rows values, int row, int members) {
    if (!ranksGauge) {
      return false;
    }
    int named = 0;
    for (int cell = values.start(row); cell < values.end(row); cell++) {
      named += values.surely(cell) > 0 ? 1 : 0;
    }
    return named < Math.min(((TopK) reduction).k(), members);
  }

  private List<Metric> findDeclared(Roster in) {
    return metricNames.stream()
        .map(in::metricIndex)
        .filter(index -> index >= 0)
        .map(in.metrics()::get)
        .toList();
  }
}
