package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.UnknownSources;
import io.leeway.model.formula.CellWriter;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.formula.ServersBuckets;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.ReportedNaN;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Works out the true tally of one subject after another. Each present member is either listed as
 * having no value, or combined exactly once.
 */
final class Folder {
  /**
   * What a session keeps from one digest to the next.
   *
   * @param servers by position, the key that is a source's id
   * @param notesAbsences whether a member without a report is missing
   */
  record Kept(
      LastValues lastValues, List<Key> servers, CellWriter cellWriter, boolean notesAbsences) {
    Kept notingAbsences(boolean notes) {
      return new Kept(lastValues, servers, cellWriter, notes);
    }
  }

  private final Workspace space;
  private final ZoneReadings readings;
  private final Layout layout;
  private final InstantReports reports;
  private final Columns columns;
  private final KeyTable keys;
  private final Kept session;

  /** By the layout's number for a question, its last values, once they have been needed. */
  private final LastValues.OfQuestion[] lastValues;

  /** By position, the number of the key that is a source's id, once it has been needed. */
  private final int[] serverKeys;

  /*
   * A source is in several subjects of a question, which are folded in a run. So that its last value
   * is dealt with once, these sets say whose plain readings the run has added, whose gauges it has
   * kept, and whom it has found to lack a value.
   */
  private final long[] plainSources;
  private final BitSet keptGauges = new BitSet();
  private final BitSet lacking = new BitSet();
  private LastValues.@Nullable OfQuestion questionOfRun;
  private int columnOfRun;

  /* These are of the subject that is being folded. */
  private final Map<Unknown, BitSet> unknown = new EnumMap<>(Unknown.class);
  private Combination combination = Combination.SUM;
  private Listing listing = Listing.ALL;
  private boolean isCombining;
  private int extraSeries;
  private double peak;

  Folder(Workspace space, ZoneReadings.Inputs inputs, Layout layout, Kept session) {
    this.space = space;
    this.readings = space.readings;
    this.layout = layout;
    this.lastValues = new LastValues.OfQuestion[layout.questions()];
    this.reports = inputs.reports();
    this.columns = inputs.columns();
    this.keys = inputs.keys();
    this.session = session;
    this.plainSources = new long[reports.slots() / Long.SIZE + 1];
    this.serverKeys = new int[session.servers().size()];
  }

  /** Demands the readings that a subject needs. All subjects do so before any is folded. */
  void demand(int number) {
    Columns.Choice[] choices = columns.choicesOf(number);
    Positions left = layout.members(number);
    for (int index = 0; index < choices.length; index++) {
      Columns.Choice choice = choices[index];
      Positions chosen = left;
      if (index < choices.length - 1) {
        chosen = left.where(choice.sources()::contains);
        left = left.without(chosen);
      }
      readings.demand(chosen, choice.column());
      readings.demand(chosen, choice.countColumn());
      List<Shard> shards = columns.shardsOf(choice.column());
      for (int shard = 0; shard < shards.size(); shard++) {
        readings.demand(chosen, columns.indexOf(shards.get(shard).expression().id()));
      }
    }
  }

  /**
   * Writes a subject's tally. It gives up, and returns false, if the table of keys comes to take
   * more than so many bytes.
   */
  boolean fold(int number, Listing served, long mostKeyBytes) {
    Question question = layout.question(number);
    combination = question.combination();
    listing = served;
    isCombining = false;
    extraSeries = 0;
    peak = Double.NaN;
    space.sums.clear();
    space.sums.makeRoom(keys);
    Positions members = layout.members(number);
    if (!addAll(members, columns.choicesOf(number), lastValuesOf(number), mostKeyBytes)) {
      unknown.clear();
      return false;
    }
    Aggregation sum = histogramOf(number);
    if (sum == null) {
      writeAll(space.truth.values(), number);
    } else {
      writeCells(number, sum, requireNonNull(question.histogramQuantile()), members.size());
    }
    space.truth.put(
        number, requireNonNull(layout.subject(number)), takeUnknown(), extraSeries, peak, true);
    return true;
  }

  /** Returns the sum of buckets whose cells are a subject's values, if it has one. */
  @Nullable Aggregation histogramOf(int number) {
    return layout.question(number).histogramQuantile() != null
            && columns.get(columns.columnOf(number)).expression() instanceof Aggregation sum
            && sum.by().mode() == LabelChoice.Mode.ONLY
        ? sum
        : null;
  }

  private LastValues.OfQuestion lastValuesOf(int number) {
    int question = layout.questionNumber(number);
    if (lastValues[question] == null) {
      lastValues[question] = session.lastValues().of(layout.question(number));
    }
    return lastValues[question];
  }

  /** Nearly every member of a sum has a plain reading, to which none of the special cases apply. */
  private boolean addAll(
      Positions members, Columns.Choice[] choices, LastValues.OfQuestion last, long mostKeyBytes) {
    boolean mayBePlain =
        combination == Combination.SUM && choices.length == 1 && !columns.hasOverflows();
    int column = choices[0].column();
    if (last != questionOfRun || column != columnOfRun) {
      keepPlainValues();
      keptGauges.clear();
      lacking.clear();
      questionOfRun = last;
      columnOfRun = column;
    }
    for (int member = 0; member < members.size(); member++) {
      int source = members.get(member);
      int plain = mayBePlain ? readings.findPlain(source, column) : -1;
      if (plain >= 0) {
        readings.addTo(space.sums, plain);
        plainSources[source / Long.SIZE] |= 1L << source;
      } else if (reports.isPresent(source)) {
        Unknown reason = add(source, Columns.choose(choices, source), last);
        if (reason != null) {
          unknown.computeIfAbsent(reason, first -> new BitSet()).set(source);
          if (choices.length > 1 || !lacking.get(source)) {
            lacking.set(source, choices.length == 1);
            last.keepNothing(source, reports.instantUs(), reason == Unknown.NO_SERIES);
          }
        } else if (keys.footprint() > mostKeyBytes) {
          return false;
        }
      } else if (session.notesAbsences()) {
        last.keepAbsence(source, reports.instantUs());
      }
    }
    return true;
  }

  /** Makes last values of the plain readings that were added. It must follow the last fold. */
  void keepPlainValues() {
    for (int word = 0; word < plainSources.length; word++) {
      for (long left = plainSources[word]; left != 0; left &= left - 1) {
        int source = word * Long.SIZE + Long.numberOfTrailingZeros(left);
        int offset = readings.offsetOf(readings.findPlain(source, columnOfRun));
        requireNonNull(questionOfRun).keepSeries(source, reports, offset, 0);
      }
      plainSources[word] = 0;
    }
  }

  /** Returns the combiner of the values that are not plain, which few sums need. */
  private Combiner combiner() {
    if (!isCombining) {
      isCombining = true;
      space.combiner.begin(keys, combination, listing);
    }
    return space.combiner;
  }

  private void writeAll(Rows into, int row) {
    if (isCombining) {
      space.scratch.clear(keys);
      space.sums.moveTo(space.scratch, 0);
      space.combiner.add(space.scratch, 0);
      space.combiner.writeAll(into, row);
    } else {
      space.sums.moveTo(into, row);
    }
  }

  /** Adds a present source's values, or else returns why it has none. */
  private @Nullable Unknown add(int source, Columns.Choice choice, LastValues.OfQuestion last) {
    if (choice.column() == Columns.NONE) {
      return Unknown.TOO_MUCH_WORK;
    }
    Column column = columns.get(choice.column());
    return column.isEvaluatedByAgents()
        ? addSeries(source, choice, last)
        : addGauge(source, column, last);
  }

  private @Nullable Unknown addGauge(int source, Column column, LastValues.OfQuestion last) {
    if (reports.isRelabelled(source)) {
      return Unknown.INVALID_KEY;
    }
    GaugeReadings gauges = reports.gauges();
    int gauge = gauges.find(source, column.gauge());
    if (gauge < 0) {
      return Unknown.INPUT_FAILED;
    }
    // An agent keeps an infinite value as the largest double.
    double lo = gauges.lo(gauge) == -Double.MAX_VALUE ? Double.NEGATIVE_INFINITY : gauges.lo(gauge);
    double hi = gauges.hi(gauge) == Double.MAX_VALUE ? Double.POSITIVE_INFINITY : gauges.hi(gauge);
    Range passes = column.test(lo, hi);
    if (passes != null) {
      lo = passes.lo();
      hi = passes.hi();
    }
    combiner().addServer(keyOf(source), lo, hi);
    if (!keptGauges.get(source)) {
      keptGauges.set(source);
      last.keepGauge(source, reports.instantUs(), lo, hi);
    }
    if (combination == Combination.MAX || combination == Combination.MIN) {
      peak =
          combination.further(
              peak, combination == Combination.MAX ? gauges.peak(gauge) : gauges.trough(gauge));
    }
    return null;
  }

  private @Nullable Unknown addSeries(
      int source, Columns.Choice choice, LastValues.OfQuestion last) {
    int reading = readings.find(source, choice.column());
    boolean isPicked =
        Columns.isPicked(listing)
            && !combination.keepsServersApart()
            && combination != Combination.DISTRIBUTION;
    boolean isSharded = isPicked && !choice.standsForGauge() && ZoneReadings.overflows(reading);
    if (isPicked) {
      columns.noteOverflow(source, columns.get(choice.column()).encoded().id(), isSharded);
    }
    if (isSharded && addShards(source, columns.shardsOf(choice.column()))) {
      last.keepUnknown(source, reports.instantUs());
      return null;
    } else if (reading < 0) {
      return ZoneReadings.reasonOf(reading);
    } else if (!readings.spend(reading)) {
      return Unknown.TOO_MUCH_WORK;
    }
    Rows rows = readings.rowsOf(source, reading);
    int row = readings.rowOf(reading);
    int inPlaceOfGauge = 0;
    if (choice.standsForGauge()) {
      int extraBefore = extraSeries;
      Unknown reason =
          copyNumbers(rows, row) ? countSeries(source, choice.countColumn()) : Unknown.INPUT_FAILED;
      if (reason != null) {
        return reason;
      }
      inPlaceOfGauge = 1 + extraSeries - extraBefore;
      rows = space.scratch;
      row = 0;
    }
    if (combination.keepsServersApart() && !readings.isKept(reading)) {
      addForemost(source, rows, row);
    } else if (combination == Combination.SUM && readings.findPlain(source, choice.column()) >= 0) {
      space.sums.add(rows, row);
    } else {
      combiner().addServer(keyOf(source), rows, row);
    }
    last.keepSeries(source, reports, readings.offsetOf(reading), inPlaceOfGauge);
    return null;
  }

  /**
   * Adds the keys of the shards that a source has evaluated, unless there are none. It may have any
   * other key, with any value.
   */
  private boolean addShards(int source, List<Shard> shards) {
    Rows all = space.scratch;
    all.clear(keys);
    for (Shard shard : shards) {
      int reading = readings.find(source, columns.indexOf(shard.expression().id()));
      if (reading >= 0 && readings.spend(reading)) {
        Rows rows = readings.rowsOf(source, reading);
        space.index.index(rows, readings.rowOf(reading));
        for (Key key : shard.keys()) {
          int cell = Math.max(Rows.ABSENT, space.index.find(rows.keys().find(key)));
          all.add(
              keys.numberOf(key),
              rows.lo(cell),
              rows.hi(cell),
              rows.surely(cell),
              rows.possibly(cell));
        }
      }
    }
    all.close(0, Range.ALL.lo(), Range.ALL.hi(), 1);
    if (all.size(0) > 0) {
      combiner().add(all, 0);
    }
    return all.size(0) > 0;
  }

  /** Where memory is short, a ranking takes only those of a server's series that it could list. */
  private void addForemost(int source, Rows rows, int row) {
    Combiner alone = space.ofOneServer;
    alone.begin(rows.keys(), combination, listing);
    alone.addServer(rows.keys().numberOf(session.servers().get(source)), rows, row);
    space.scratch.clear(rows.keys());
    alone.write(
        listing.withValueBits(FloatGrid.BITS_OF_A_DOUBLE),
        KeyedSummary.MAX_WEIGHT,
        space.scratch,
        0);
    combiner().add(space.scratch, 0);
  }

  private int keyOf(int source) {
    if (!combination.keepsServersApart()) {
      return KeyTable.NONE;
    } else if (serverKeys[source] == KeyTable.NONE) {
      serverKeys[source] = keys.numberOf(session.servers().get(source));
    }
    return serverKeys[source];
  }

  /**
   * Copies the series that are not NaN to the scratch row. Among gauges, a max or a ranking passes
   * over a NaN, and a sum is unknown, for which this returns false.
   */
  private boolean copyNumbers(Rows rows, int row) {
    space.scratch.clear(rows.keys());
    for (int cell = rows.start(row); cell < rows.end(row); cell++) {
      if (!isNaN(rows.range(cell), combination)) {
        space.scratch.add(rows, cell);
      }
    }
    space.scratch.close(0);
    return !combination.adds() || space.scratch.size(0) == rows.size(row);
  }

  static boolean isNaN(Range value, Combination combination) {
    return (combination.direction() > 0 ? ReportedNaN.BELOW_ALL : ReportedNaN.ABOVE_ALL)
        .isIn(value);
  }

  /** The scratch row's series can stand in for a gauge only if it is certain how many they are. */
  private @Nullable Unknown countSeries(int source, int countColumn) {
    Rows found = space.scratch;
    int series = found.size(0);
    if (series == 0) {
      return Unknown.NO_SERIES;
    }
    for (int cell = found.start(0); cell < found.end(0); cell++) {
      if (found.surely(cell) == 0) {
        return Unknown.NOT_EVALUATED;
      }
    }
    if (countColumn != Columns.NONE) {
      int counted = readings.find(source, countColumn);
      if (counted < 0) {
        return ZoneReadings.reasonOf(counted);
      }
      Rows rows = readings.rowsOf(source, counted);
      int row = readings.rowOf(counted);
      Range count = rows.size(row) == 1 ? rows.range(rows.start(row)) : Range.ALL;
      series = (int) Math.ceil(count.lo());
      if (series < 1
          || series > ZoneReadings.MAX_VALUES_PER_SOURCE
          || series != Math.floor(count.hi())) {
        return Unknown.NOT_EVALUATED;
      }
    }
    extraSeries += series - 1;
    return null;
  }

  /** Writes the cells of the sum of a histogram's buckets, of the listing's window only. */
  private void writeCells(int number, Aggregation sum, double q, int members) {
    Rows buckets = space.cells;
    Rows cells = space.scratch;
    buckets.clear(keys);
    writeAll(buckets, 0);
    cells.clear(keys);
    ServersBuckets each = listener -> forEachAdded(number, listener);
    session.cellWriter().write(buckets, 0, sum, q, listing.window(), members, each, cells);
    if (KeyedSummary.weightOf(cells, 0) <= KeyedSummary.MAX_WEIGHT) {
      space.truth.values().copy(cells, 0, number);
    } else {
      HistogramCells.fit(KeyedSummary.of(cells, 0), q, listing.wanted())
          .copyTo(space.truth.values(), number);
    }
  }

  /** Goes again through the readings that have just been added up for a subject. */
  private void forEachAdded(int number, ObjIntConsumer<Rows> listener) {
    BitSet leftOut = new BitSet();
    unknown.values().forEach(leftOut::or);
    Positions members = layout.members(number);
    for (int member = 0; member < members.size(); member++) {
      int source = members.get(member);
      if (reports.isPresent(source) && !leftOut.get(source)) {
        int column = Columns.choose(columns.choicesOf(number), source).column();
        int reading = readings.find(source, column);
        if (reading >= 0) {
          listener.accept(readings.rowsOf(source, reading), readings.rowOf(reading));
        }
      }
    }
  }

  private List<UnknownSources> takeUnknown() {
    if (unknown.isEmpty()) {
      return List.of();
    }
    List<UnknownSources> leftOut = new ArrayList<>(unknown.size());
    unknown.forEach(
        (reason, sources) -> leftOut.add(new UnknownSources(reason, Positions.of(sources))));
    unknown.clear();
    return leftOut;
  }
}
