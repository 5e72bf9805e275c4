package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Tally;
import io.leeway.link.evidence.Tally.UnknownSources;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.keyed.ReportedNaN;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The true tallies of some subjects at one instant. Each present member of a subject is either
 * listed as having no value, or combined exactly once.
 */
public final class TrueTallies {
  /** Keeps a digest well inside what a coordinator takes from a zone. */
  private static final int MAX_WEIGHT = 4 << 20;

  /** Limits the work that one source causes: its values count once for each tally that has them. */
  private static final int MAX_VALUES_PER_SOURCE = 20_000;

  private static final ExpressionReading NO_SERIES = new ExpressionReading(null, List.of());

  private static final class Running {
    final Subject subject;
    final Combination combination;
    final long question;
    Listing listing;
    Combiner combiner;
    @Nullable Map<Unknown, BitSet> unknown;
    int extraSeries;
    double peak = Double.NaN;
    @Nullable Tally whole;

    /** The present members, once the zone's budget has no room for the subject. */
    @Nullable Positions refused;

    Running(Subject subject, Listing listing, List<KeyedValue> centres) {
      this.subject = subject;
      this.combination = subject.combination();
      this.question = subject.question().key();
      this.listing = listing;
      this.combiner = Combiner.serving(combination, listing, centres);
    }

    void leaveOut(int source, Unknown reason) {
      if (unknown == null) {
        unknown = new EnumMap<>(Unknown.class);
      }
      unknown.computeIfAbsent(reason, first -> new BitSet()).set(source);
    }

    /**
     * Replaces the sum of a histogram's buckets with its cells, which have only those of the
     * listing's window.
     */
    void makeCells(double q, Aggregation sum) {
      KeyedSummary buckets = combiner.uncut();
      combiner = new Combiner(subject.combination());
      KeyedSummary cells =
          HistogramCells.of(buckets, sum, q, listing.window(), subject.sources().size());
      combiner.add(HistogramCells.fit(cells, sum.by().labels(), q, listing.wanted()));
      listing = Listing.ALL;
    }

    Tally whole() {
      if (whole == null) {
        whole = new Tally(subject, combiner.uncut(), leftOut(), extraSeries, peak, true);
      }
      return whole;
    }

    /** Forgets all that was combined, and has every present member count as having no value. */
    void refuse(Positions presentMembers) {
      refused = presentMembers;
      combiner = new Combiner(combination);
      unknown = null;
      extraSeries = 0;
      peak = Double.NaN;
    }

    private List<UnknownSources> leftOut() {
      if (refused != null) {
        return List.of(new UnknownSources(Unknown.TOO_MUCH_WORK, refused));
      }
      return unknown == null
          ? List.of()
          : unknown.entrySet().stream()
              .map(some -> new UnknownSources(some.getKey(), Positions.of(some.getValue())))
              .toList();
    }
  }

  private final InstantReports reports;
  private final Columns columns;
  private final OutlierFinder outliers;
  private final LastValues lastValues;
  private final BitSet present;
  private final @Nullable Running[] bySubject;

  /** By token, how much each of its subjects may list. */
  private final Int2IntMap mostWeights;

  private final boolean hasRoomForAll;
  private final Layout layout;
  private final ZoneBudget budget;
  private final int presentCount;
  private long values;
  private long cells;

  /* These hold one source's readings at a time, by column, so that only one report is ever decoded. */
  private final @Nullable ExpressionReading[] readings;
  private final int[] demands;
  private final double[] peaks;
  private final double[] troughs;

  /** The question for which each reading was last kept, since many subjects ask the same one. */
  private final long[] keptFor;

  private @Nullable Map<Long, ExpressionReading> evaluated;

  /** Combines the subjects that have a listing, which is null for the others. */
  TrueTallies(
      InstantReports reports,
      Layout layout,
      Columns columns,
      OutlierFinder outliers,
      LastValues lastValues,
      ZoneBudget budget,
      @Nullable Listing[] listings) {
    this.layout = layout;
    this.budget = budget;
    this.reports = reports;
    this.columns = columns;
    this.outliers = outliers;
    this.lastValues = lastValues;
    this.present = reports.present();
    this.presentCount = present.cardinality();
    this.bySubject = new Running[layout.size()];
    this.readings = new ExpressionReading[columns.all().size()];
    this.demands = new int[readings.length];
    this.peaks = new double[readings.length];
    this.troughs = new double[readings.length];
    this.keptFor = new long[readings.length];
    for (int number = 0; number < listings.length; number++) {
      Listing listing = listings[number];
      if (listing != null) {
        bySubject[number] =
            new Running(
                requireNonNull(layout.subject(number)),
                listing,
                KeyedSummary.of(layout.centres(), number).listed());
      }
    }
    SubjectsBySource subjects = indexSubjects();
    present.stream().forEach(source -> addSource(source, subjects.of(source)));
    numbers().stream().forEach(this::finish);
    int[] numbers = numbers().stream().toArray();
    int[] weights =
        Arrays.stream(numbers)
            .mapToObj(number -> requireNonNull(bySubject[number]))
            .mapToInt(one -> one.combiner.weight(one.listing))
            .toArray();
    this.mostWeights = FairShare.byToken(weights, tokensOf(numbers), MAX_WEIGHT);
    this.hasRoomForAll = FairShare.of(weights, MAX_WEIGHT) == FairShare.UNLIMITED;
    for (int number : numbers) {
      requireNonNull(bySubject[number]).combiner.fitBins(mostWeights.get(layout.token(number)));
    }
  }

  /** Returns the numbers of the subjects. */
  public BitSet numbers() {
    BitSet numbers = new BitSet(bySubject.length);
    for (int number = 0; number < bySubject.length; number++) {
      numbers.set(number, bySubject[number] != null);
    }
    return numbers;
  }

  /** Returns a subject's tally with every key, since a claim may list any of them. */
  public Tally of(int number) {
    return requireNonNull(bySubject[number]).whole();
  }

  /**
   * Returns a subject's values with only the keys of its listing, or fewer if the digest has no
   * room.
   */
  public KeyedSummary listed(int number) {
    Running running = requireNonNull(bySubject[number]);
    of(number);
    return running.combiner.summary(running.listing, mostWeights.get(layout.token(number)));
  }

  /** Returns whether a digest has room for every subject's listing. */
  public boolean hasRoomForAll() {
    return hasRoomForAll;
  }

  InstantReports reports() {
    return reports;
  }

  /** Returns the sources that were present when the tallies were made. */
  BitSet present() {
    return present;
  }

  private void finish(int number) {
    Running running = requireNonNull(bySubject[number]);
    Double q = running.subject.question().histogramQuantile();
    if (q != null
        && columns.all().get(columns.columnOf(number)).expression() instanceof Aggregation sum
        && sum.by().mode() == LabelChoice.Mode.ONLY) {
      running.makeCells(q, sum);
    }
  }

  private SubjectsBySource indexSubjects() {
    int[] oldestFirst =
        Arrays.stream(layout.numbers()).filter(number -> bySubject[number] != null).toArray();
    return new SubjectsBySource(
        oldestFirst,
        Arrays.stream(oldestFirst)
            .mapToObj(number -> requireNonNull(bySubject[number]).subject.sources())
            .toArray(Positions[]::new));
  }

  private void addSource(int source, IntList subjects) {
    SourceReport said = reports.report(source);
    read(source, said, subjects);
    int share = FairShare.of(demands, valuesForNextSource());
    Arrays.fill(demands, 0);
    for (int index = 0; index < subjects.size(); index++) {
      Running running = bySubject[subjects.getInt(index)];
      if (running != null && running.refused == null) {
        Columns.Choice choice = columns.choiceOf(subjects.getInt(index), source);
        Unknown reason =
            choice.column() == Columns.NONE
                ? Unknown.TOO_MUCH_WORK
                : add(running, source, said, choice, share);
        if (reason != null) {
          running.leaveOut(source, reason);
        }
      }
    }
    if (cells > budget.cells()) {
      makeRoom();
    }
  }

  /** Adds the present source's values to a tally, or else returns why it has none. */
  private @Nullable Unknown add(
      Running running, int source, SourceReport said, Columns.Choice choice, int share) {
    int column = choice.column();
    ExpressionReading reading = requireNonNull(readings[column]);
    Unknown reason = demands[column] > share ? Unknown.TOO_MUCH_WORK : reading.reason();
    demands[column] += reading.values().size();
    long extraBefore = running.extraSeries;
    if (reason == null && choice.standsForGauge()) {
      reading = withoutNaN(reading, running.combination);
      reason =
          reading.reason() != null
              ? reading.reason()
              : countSeries(running, reading.values(), choice.countColumn());
    }
    if (reason == null) {
      cells -= running.combiner.cells();
      running.combiner.add(said.report().source(), reading.values());
      cells += running.combiner.cells();
      values += reading.values().size();
      addPeak(running, column);
      if (keptFor[column] != running.question) {
        keptFor[column] = running.question;
        int count = 1 + (int) (running.extraSeries - extraBefore);
        lastValues.keep(source, running.question, reports.instantUs(), count, reading.values());
      }
    }
    return reason;
  }

  /**
   * Among gauges, a series that is NaN makes a sum unknown, and a max or a ranking passes over it.
   */
  private static ExpressionReading withoutNaN(ExpressionReading reading, Combination combination) {
    ReportedNaN nan = combination.direction() > 0 ? ReportedNaN.BELOW_ALL : ReportedNaN.ABOVE_ALL;
    List<KeyedValue> numbers =
        reading.values().stream().filter(value -> !nan.isIn(value.range())).toList();
    if (numbers.size() == reading.values().size()) {
      return reading;
    }
    return combination.adds()
        ? ExpressionReading.unknown(Unknown.INPUT_FAILED)
        : new ExpressionReading(null, numbers);
  }

  /** Series can stand in for a gauge only if it is certain how many they are. */
  private @Nullable Unknown countSeries(Running running, List<KeyedValue> found, int countColumn) {
    int series = found.size();
    if (series == 0) {
      return Unknown.NO_SERIES;
    } else if (found.stream().anyMatch(value -> value.surely() == 0)) {
      return Unknown.NOT_EVALUATED;
    } else if (countColumn != Columns.NONE) {
      ExpressionReading counted = requireNonNull(readings[countColumn]);
      Range count = counted.values().size() == 1 ? counted.values().get(0).range() : Range.ALL;
      series = (int) Math.ceil(count.lo());
      if (series < 1 || series > MAX_VALUES_PER_SOURCE || series != Math.floor(count.hi())) {
        return requireNonNullElse(counted.reason(), Unknown.NOT_EVALUATED);
      }
    }
    running.extraSeries += series - 1;
    return null;
  }

  /** Once half of the zone's budget is spent, the sources have equal shares of the other half. */
  private int valuesForNextSource() {
    int half = budget.values() / 2;
    return values < half
        ? MAX_VALUES_PER_SOURCE
        : Math.min(MAX_VALUES_PER_SOURCE, half / presentCount);
  }

  /**
   * Refuses the newest of the subjects that hold more than an equal share of their token's share of
   * the cells, until an eighth of the budget is free.
   */
  private void makeRoom() {
    int target = budget.cells() - budget.cells() / 8;
    int[] oldestFirst = layout.numbers();
    int[] held = Arrays.stream(oldestFirst).map(this::cellsOf).toArray();
    int[] tokens = tokensOf(oldestFirst);
    Int2IntMap shares = FairShare.byToken(held, tokens, target);
    for (int age = held.length - 1; age >= 0 && cells > target; age--) {
      if (held[age] > Math.max(1, shares.get(tokens[age]))) {
        Running running = requireNonNull(bySubject[oldestFirst[age]]);
        running.refuse(running.subject.sources().within(present));
        cells -= held[age];
      }
    }
  }

  private int[] tokensOf(int[] numbers) {
    return Arrays.stream(numbers).map(layout::token).toArray();
  }

  private int cellsOf(int number) {
    Running running = bySubject[number];
    return running == null ? 0 : running.combiner.cells();
  }

  /** Finds a source's readings, and how many values each column is about to add to tallies. */
  private void read(int source, SourceReport said, IntList subjects) {
    Arrays.fill(readings, null);
    Arrays.fill(keptFor, 0);
    Arrays.fill(demands, 0);
    evaluated = null;
    for (int index = 0; index < subjects.size(); index++) {
      Running running = bySubject[subjects.getInt(index)];
      if (running != null && running.refused == null) {
        Columns.Choice choice = columns.choiceOf(subjects.getInt(index), source);
        demand(source, said, choice.column());
        demand(source, said, choice.countColumn());
      }
    }
  }

  private void demand(int source, SourceReport said, int column) {
    if (column == Columns.NONE) {
      return;
    }
    if (readings[column] == null) {
      Column asked = columns.all().get(column);
      if (evaluated == null && asked.isEvaluatedByAgents()) {
        evaluated = said.expressions().decode();
      }
      readings[column] = read(source, asked, requireNonNullElse(evaluated, Map.of()));
      peaks[column] = asked.peak(said, 1);
      troughs[column] = asked.peak(said, -1);
    }
    demands[column] += requireNonNull(readings[column]).values().size();
  }

  private ExpressionReading read(
      int source, Column column, Map<Long, ExpressionReading> evaluated) {
    ExpressionReading reading =
        column.read(reports.report(source), evaluated, reports.enrolled(source));
    if (reading == null && reports.report(source).expressions() == Readings.NO_ROOM) {
      return ExpressionReading.unknown(Unknown.TOO_MUCH_WORK);
    } else if (reading == null && reports.report(source).expressions() == Readings.OF_OLD_AGENT) {
      return ExpressionReading.unknown(Unknown.AGENT_OUTDATED);
    } else if (reading == null && isScreenedOut(source, column, evaluated)) {
      return NO_SERIES;
    } else if (reading == null) {
      boolean isOrdered = columns.isOrderedOf(source, column.encoded().id());
      return ExpressionReading.unknown(
          isOrdered ? Unknown.NOT_EVALUATED : Unknown.TOO_MANY_EXPRESSIONS);
    }
    outliers.inspect(source, column, reading.values());
    return reading;
  }

  /** Whether the source has shown that it has none of the series that the column needs. */
  private boolean isScreenedOut(int source, Column column, Map<Long, ExpressionReading> evaluated) {
    Column screen = columns.screenOf(column);
    return screen != null
        && NO_SERIES.equals(
            screen.read(reports.report(source), evaluated, reports.enrolled(source)));
  }

  private void addPeak(Running running, int column) {
    Combination combination = running.combination;
    if (combination == Combination.MAX || combination == Combination.MIN) {
      running.peak =
          combination.further(
              running.peak, (combination == Combination.MAX ? peaks : troughs)[column]);
    }
  }
}
