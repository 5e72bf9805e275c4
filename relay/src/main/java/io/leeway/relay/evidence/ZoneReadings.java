package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Assignment;
import io.leeway.model.roster.KeyValidator;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The readings of server expressions that one digest needs. A report is decoded when its source is
 * first asked for. Each reading that has values then has a number, and a negative number stands for
 * the reason why a source has none.
 *
 * <p>Decoded values take ten times the memory of a report. Once the zone's budget is spent they are
 * not kept, and are decoded again for each subject.
 */
final class ZoneReadings {
  /**
   * The reading of a source that has shown by a {@linkplain Screens screen} that it has no series.
   */
  private static final int NO_SERIES = 0;

  private static final Unknown[] REASONS = Unknown.values();

  /** Limits the work that one source causes: its values count once for each tally that has them. */
  static final int MAX_VALUES_PER_SOURCE = 20_000;

  /** What one digest is made from. */
  record Inputs(
      InstantReports reports,
      Columns columns,
      OutlierFinder outliers,
      KeyTable keys,
      ZoneBudget budget) {}

  private final Rows kept = new Rows(new KeyTable());
  private final Rows passing = new Rows(kept.keys());
  private final ReadingIndex numbers = new ReadingIndex();
  private final BitSet wantedColumns = new BitSet();
  private final BitSet decoded = new BitSet();

  /* By reading: where it is in its report, how many values it has, and how many the tallies want. */
  private final IntArrayList offsets = new IntArrayList();
  private final IntArrayList sizes = new IntArrayList();
  private final IntArrayList demands = new IntArrayList();

  /** The first reading of each decoded report. A report's readings follow one another. */
  private final IntArrayList firstOfReports = new IntArrayList();

  /** The readings below this number are the rows of {@link #kept}. */
  private int keptReadings;

  private @Nullable Inputs inputs;

  /** Returns why a reading has no values, or null if it has. */
  static @Nullable Unknown reasonOf(int reading) {
    return reading < 0 ? REASONS[~reading] : null;
  }

  /** Returns whether a reading is unknown only for its keys, of which fewer might fit. */
  static boolean overflows(int reading) {
    return reasonOf(reading) == Unknown.TOO_MANY_KEYS || reasonOf(reading) == Unknown.KEY_TOO_LARGE;
  }

  void begin(Inputs next) {
    inputs = next;
    kept.clear(next.keys());
    numbers.clear(next.reports.slots(), next.columns.all().size());
    wantedColumns.clear();
    decoded.clear();
    List.of(offsets, sizes, demands, firstOfReports).forEach(IntArrayList::clear);
    add(Readings.NOWHERE, 0);
    keptReadings = NO_SERIES + 1;
  }

  /** Has a column decoded. All that are wanted are named before any reading is asked for. */
  void want(int column) {
    if (!wantedColumns.get(column)) {
      wantedColumns.set(column);
      inputs()
          .columns
          .shardsOf(column)
          .forEach(shard -> wantedColumns.set(inputs().columns.indexOf(shard.expression().id())));
      int screen = inputs().columns.screenOf(inputs().columns.get(column));
      if (screen != Columns.NONE) {
        wantedColumns.set(screen);
      }
    }
  }

  /** Returns a present source's reading of a wanted column. */
  int find(int source, int column) {
    if (!decoded.get(source)) {
      decode(source);
    }
    int reading = numbers.get(source, column);
    return reading == ReadingIndex.NONE ? inPlaceOf(source, column) : reading;
  }

  /** Notes that one more tally wants a reading. */
  void demand(int source, int column) {
    int reading = find(source, column);
    if (reading > NO_SERIES) {
      int before = demands.getInt(reading);
      demands.set(reading, before + sizes.getInt(reading));
      Column asked = inputs().columns.get(column);
      if (before == 0 && inputs().outliers.watches(asked)) {
        inputs().outliers.inspect(source, asked, rowsOf(source, reading), rowOf(reading));
      }
    } else if (overflows(reading)) {
      inputs()
          .columns
          .shardsOf(column)
          .forEach(shard -> demand(source, inputs().columns.indexOf(shard.expression().id())));
    }
  }

  /**
   * Cuts the largest demands on each source, once all have been made. After half of the zone's
   * budget is spent, the sources have equal shares of the other half.
   */
  void shareOut(int sources) {
    int half = inputs().budget.values() / 2;
    int[] all = demands.elements();
    long spent = 0;
    firstOfReports.add(demands.size());
    for (int report = 0; report + 1 < firstOfReports.size(); report++) {
      int first = firstOfReports.getInt(report);
      int end = firstOfReports.getInt(report + 1);
      int most = Math.min(MAX_VALUES_PER_SOURCE, spent < half ? half : half / sources);
      int share = FairShare.of(all, first, end, most);
      for (int reading = first; reading < end; reading++) {
        all[reading] = Math.min(all[reading], share);
        spent += all[reading];
      }
    }
  }

  /** Counts one use of a reading, and returns whether its share allows that. The first is free. */
  boolean spend(int reading) {
    int left = demands.getInt(reading);
    demands.set(reading, left - sizes.getInt(reading));
    return left >= 0;
  }

  int offsetOf(int reading) {
    return offsets.getInt(reading);
  }

  boolean isKept(int reading) {
    return reading < keptReadings;
  }

  /** Returns the rows that have a reading's values until the next call. */
  Rows rowsOf(int source, int reading) {
    if (isKept(reading)) {
      return kept;
    }
    inputs().reports.report(source).expressions().read(offsetOf(reading), emptyPassing());
    passing.close(0);
    return passing;
  }

  /** Returns which of {@linkplain #rowsOf its rows} a reading is. */
  int rowOf(int reading) {
    return isKept(reading) ? reading : 0;
  }

  private Inputs inputs() {
    return requireNonNull(inputs);
  }

  private boolean hasRoomForKeys() {
    return inputs().keys.footprint() < inputs().budget.keyBytes() / 2;
  }

  private Rows emptyPassing() {
    passing.clear(hasRoomForKeys() ? inputs().keys : new KeyTable());
    return passing;
  }

  private void decode(int source) {
    decoded.set(source);
    firstOfReports.add(offsets.size());
    boolean keeps = kept.cells() < inputs().budget.cells() && hasRoomForKeys();
    Rows into = keeps ? kept : emptyPassing();
    if (!inputs().reports.report(source).expressions().read(into, new Filer(source, into))) {
      wantedColumns.stream().forEach(column -> numbers.put(source, column, ReadingIndex.NONE));
    }
    keptReadings = keeps ? offsets.size() : keptReadings;
  }

  /** Returns what stands for a reading that a source's report lacks. */
  private int inPlaceOf(int source, int index) {
    Columns columns = inputs().columns;
    Column column = columns.get(index);
    Readings said = inputs().reports.report(source).expressions();
    if (column.namesLostGauge(inputs().reports.enrolled(source))) {
      return ~Unknown.INPUT_FAILED.ordinal();
    } else if (said.isCutShort()) {
      return ~Unknown.TOO_MUCH_WORK.ordinal();
    } else if (said == Readings.OF_OLD_AGENT) {
      return ~Unknown.AGENT_OUTDATED.ordinal();
    }
    int screen =
        columns.screenOf(column) == Columns.NONE
            ? ReadingIndex.NONE
            : numbers.get(source, columns.screenOf(column));
    if (screen > NO_SERIES && sizes.getInt(screen) == 0) {
      return NO_SERIES;
    }
    boolean isOrdered = columns.isOrderedOf(source, column.encoded().id());
    return ~(isOrdered ? Unknown.NOT_EVALUATED : Unknown.TOO_MANY_EXPRESSIONS).ordinal();
  }

  private int add(int offset, int size) {
    offsets.add(offset);
    sizes.add(size);
    demands.add(0);
    return offsets.size() - 1;
  }

  /** Numbers the readings of one source's report. */
  private final class Filer implements ReadingsDecoder.Sink {
    private final int source;
    private final SourceReport said;
    private final Assignment.Enrolled enrolled;
    private final Columns columns = inputs().columns;
    private final Rows into;
    private int column;

    Filer(int source, Rows into) {
      this.source = source;
      this.said = inputs().reports.report(source);
      this.enrolled = inputs().reports.enrolled(source);
      this.into = into;
    }

    @Override
    public boolean begin(long expression) {
      column = columns.indexOf(expression);
      return column != Columns.NONE && wantedColumns.get(column);
    }

    @Override
    public @Nullable KeyValidator testOfKeys() {
      return columns.get(column).validator();
    }

    @Override
    public boolean accepts(Key key) {
      return requireNonNull(columns.get(column).validator()).accepts(key, said.member());
    }

    @Override
    public void end(@Nullable Unknown given, int offset, int size) {
      Unknown reason = given;
      if (columns.get(column).namesLostGauge(enrolled)) {
        // The agent would say that it has no such series, and so shrink a sum.
        reason = Unknown.INPUT_FAILED;
      } else if (said.fingerprint() != enrolled.fingerprint()) {
        // The series have the labels that the agent states, and the roster chose it by its own.
        reason = Unknown.INVALID_KEY;
      }
      int reading = reason == null ? add(offset, size) : ~reason.ordinal();
      numbers.put(source, column, reading);
      if (reason == null && into == kept) {
        kept.close(reading);
      }
    }
  }
}
