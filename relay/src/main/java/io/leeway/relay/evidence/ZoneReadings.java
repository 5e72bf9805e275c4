package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Assignment;
import io.leeway.model.roster.KeyValidator;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.PlainRows;
import io.leeway.protocol.keyed.PlainSums;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.keyed.Spellings;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The readings of server expressions that one digest needs. The subjects first {@linkplain #demand
 * demand} them, and each report is then {@linkplain #decodeAll decoded} once. A reading that has
 * values is known by its {@linkplain ReadingSlots slot}, and a negative number stands for the
 * reason why a source has none.
 *
 * <p>Decoded values take ten times the memory of a report. Once the zone's budget is spent they are
 * not kept, and are decoded again for each subject.
 */
final class ZoneReadings {
  /**
   * The reading of a source that has shown by a {@linkplain Screens screen} that it has no series.
   */
  private static final int NO_SERIES = ReadingSlots.NONE;

  private static final int SPELLINGS = 4_096;

  private static final Unknown[] REASONS = Unknown.values();

  /** Limits the work that one source causes: its values count once for each tally that has them. */
  static final int MAX_VALUES_PER_SOURCE = 20_000;

  /* These are the fields of a slot: its state, how many more tallies may use it, where it is in its report, how many values it has, and where those are kept. */
  private static final int STATE = 0;
  private static final int USES = 1;
  private static final int OFFSET = 2;
  private static final int SIZE = 3;
  private static final int ROW = 4;
  private static final int FIELDS = 5;

  /** Stands for the row of a slot that is among the plain rows, under its own number. */
  private static final int COMPACT = -1;

  /* These are the states of a slot that is not negative. A plain one is kept, and no tally is refused it. */
  private static final int LACKING = 0;
  private static final int ENCODED = 1;
  private static final int KEPT = 2;
  private static final int PLAIN = 3;

  /** What one digest is made from. */
  record Inputs(
      InstantReports reports,
      Columns columns,
      OutlierFinder outliers,
      KeyTable keys,
      ZoneBudget budget) {}

  private final Rows kept = new Rows(new KeyTable());
  private final PlainRows compact = new PlainRows();
  private @Nullable Spellings spellings;
  private final Rows passing = new Rows(kept.keys());

  /* The readings with values of the report that is being decoded, and how many values the tallies want of each. */
  private final int[] ofReport = new int[EncodedReadings.MAX_EXPRESSIONS];
  private final int[] demands = new int[ofReport.length];
  private int readingsOfReport;

  /**
   * The columns that have been demanded. The slots of any other are left over from earlier digests.
   */
  private final BitSet demanded = new BitSet();

  /** The watched columns that have values in the report that is being decoded. */
  private final BitSet inspected = new BitSet();

  private ReadingSlots slots = new ReadingSlots(List.of(), 0);
  private int[] fields = {};
  private boolean[] isDemandedOf = {};
  private @Nullable Inputs inputs;

  /** How many rows are kept. The first is empty. */
  private int keptRows;

  @SuppressWarnings("UnusedVariable") // It keeps the reads that preload from being left out.
  private int preloaded;

  /** Returns why a reading has no values, or null if it has. */
  static @Nullable Unknown reasonOf(int reading) {
    return reading < 0 ? REASONS[~reading] : null;
  }

  /** Returns whether a reading is unknown only for its keys or series, of which fewer might fit. */
  static boolean overflows(int reading) {
    Unknown reason = reasonOf(reading);
    return reason == Unknown.TOO_MANY_KEYS
        || reason == Unknown.LIST_OVERFLOWS
        || reason == Unknown.KEY_TOO_LARGE
        || reason == Unknown.TOO_MANY_SERIES;
  }

  void begin(Inputs next) {
    inputs = next;
    slots = next.columns.slots();
    kept.clear(next.keys());
    keptRows = 1;
    compact.clear(slots.size());
    fields = IntArrays.grow(fields, FIELDS * slots.size());
    demanded.clear();
    fields[FIELDS * NO_SERIES + OFFSET] = Readings.NOWHERE;
    isDemandedOf = BooleanArrays.grow(isDemandedOf, next.reports.slots());
    Arrays.fill(isDemandedOf, false);
    next.columns.extremes().forEach(extreme -> open(extreme.column()));
  }

  /** Notes that one more tally wants the readings of a column that some sources have. */
  void demand(Positions sources, int column) {
    Columns columns = inputs().columns;
    if (column == Columns.NONE || !columns.get(column).isEvaluatedByAgents()) {
      return;
    }
    open(column);
    for (int member = 0; member < sources.size(); member++) {
      int source = sources.get(member);
      isDemandedOf[source] = true;
      fields[FIELDS * slots.of(source, column) + USES]++;
    }
    int screen = columns.screenOf(columns.get(column));
    for (int member = 0; screen != Columns.NONE && member < sources.size(); member++) {
      open(screen);
      demandOnce(sources.get(member), screen);
    }
  }

  private void demandOnce(int source, int column) {
    int uses = FIELDS * slots.of(source, column) + USES;
    fields[uses] = Math.max(1, fields[uses]);
  }

  /**
   * Decodes all that has been demanded, and cuts the largest demands on each source. After half of
   * the zone's budget is spent, the sources have equal shares of the other half.
   */
  void decodeAll(BitSet present) {
    int half = inputs().budget.values() / 2;
    long spent = 0;
    preload(present);
    for (int source = present.nextSetBit(0); source >= 0; source = present.nextSetBit(source + 1)) {
      if (isDemandedOf[source]) {
        decode(source);
        spent +=
            shareOut(
                Math.min(
                    MAX_VALUES_PER_SOURCE, spent < half ? half : half / present.cardinality()));
      }
    }
  }

  private void preload(BitSet present) {
    InstantReports reports = inputs().reports;
    int read = 0;
    for (int source = present.nextSetBit(0); source >= 0; source = present.nextSetBit(source + 1)) {
      read += isDemandedOf[source] ? reports.readingsOf(source).preload() : 0;
    }
    preloaded = read;
  }

  /** Returns a present source's reading of a column that has been demanded of it. */
  int find(int source, int column) {
    int slot = slots.of(source, column);
    int state = fields[FIELDS * slot + STATE];
    return state == LACKING ? inPlaceOf(source, column) : state < 0 ? state : slot;
  }

  /**
   * Returns a source's reading if it is plain and kept, and need not be {@linkplain #spend spent},
   * and else -1.
   */
  int findPlain(int source, int column) {
    int slot = slots.of(source, column);
    return fields[FIELDS * slot + STATE] == PLAIN ? slot : -1;
  }

  /** Counts one use of a reading, and returns whether its share allows that. */
  boolean spend(int reading) {
    return reading == NO_SERIES || fields[FIELDS * reading + USES]-- > 0;
  }

  int offsetOf(int reading) {
    return fields[FIELDS * reading + OFFSET];
  }

  /** Adds a {@linkplain #findPlain plain} reading to sums that have room for its keys. */
  void addTo(PlainSums sums, int reading) {
    int row = fields[FIELDS * reading + ROW];
    if (row == COMPACT) {
      compact.addTo(sums, reading);
    } else {
      sums.add(kept, row);
    }
  }

  boolean isKept(int reading) {
    return fields[FIELDS * reading + STATE] != ENCODED;
  }

  /** Returns the rows that have a reading's values until the next call. */
  Rows rowsOf(int source, int reading) {
    if (!isKept(reading)) {
      inputs().reports.readingsOf(source).read(offsetOf(reading), emptyPassing());
    } else if (fields[FIELDS * reading + ROW] == COMPACT) {
      passing.clear(kept.keys());
      compact.addTo(passing, reading);
    } else {
      return kept;
    }
    passing.close(0);
    return passing;
  }

  /** Returns which of {@linkplain #rowsOf its rows} a reading is. */
  int rowOf(int reading) {
    return isKept(reading) ? Math.max(0, fields[FIELDS * reading + ROW]) : 0;
  }

  private Inputs inputs() {
    return requireNonNull(inputs);
  }

  private void open(int column) {
    if (!demanded.get(column)) {
      demanded.set(column);
      Arrays.fill(fields, FIELDS * slots.startOf(column), FIELDS * slots.startOf(column + 1), 0);
    }
  }

  private boolean hasRoomForKeys() {
    return inputs().keys.footprint() < inputs().budget.keyBytes() / 2;
  }

  private Rows emptyPassing() {
    passing.clear(hasRoomForKeys() ? inputs().keys : new KeyTable());
    return passing;
  }

  private void decode(int source) {
    readingsOfReport = 0;
    Columns columns = inputs().columns;
    for (Extreme extreme : columns.extremes()) {
      demandOnce(source, extreme.column());
    }
    boolean keeps = kept.cells() + compact.values() < inputs().budget.cells() && hasRoomForKeys();
    if (!inputs().reports.readingsOf(source).read(emptyPassing(), new Filer(source, keeps))) {
      readingsOfReport = 0;
      for (int column = 0; column < columns.all().size(); column++) {
        fields[FIELDS * slots.of(source, column) + STATE] = LACKING;
      }
    }
    inspect(source);
  }

  private void inspect(int source) {
    Columns columns = inputs().columns;
    inspected.clear();
    for (int column : inputs().outliers.watchedColumns()) {
      inspected.set(
          column,
          demanded.get(column) && fields[FIELDS * slots.of(source, column) + STATE] > LACKING);
    }
    for (Extreme extreme : columns.extremes()) {
      if (inspected.intersects(extreme.relying())) {
        inputs().outliers.onReliedOn(source, extreme.end(), inspected.get(extreme.column()));
      }
    }
    for (int column = inspected.nextSetBit(0);
        column >= 0;
        column = inspected.nextSetBit(column + 1)) {
      int reading = slots.of(source, column);
      inputs()
          .outliers
          .inspect(source, columns.get(column), rowsOf(source, reading), rowOf(reading));
    }
  }

  /**
   * Shares out so many values among the last report's readings, and returns how many they take. The
   * first use of each is free.
   */
  private int shareOut(int most) {
    int share = FairShare.of(demands, 0, readingsOfReport, most);
    int spent = 0;
    for (int index = 0; index < readingsOfReport; index++) {
      spent += Math.min(share, demands[index]);
      if (demands[index] > share) {
        int at = FIELDS * ofReport[index];
        fields[at + USES] = 1 + share / fields[at + SIZE];
        fields[at + STATE] = Math.min(KEPT, fields[at + STATE]);
      }
    }
    return spent;
  }

  /** Returns what stands for a reading that a source's report lacks. */
  private int inPlaceOf(int source, int index) {
    Columns columns = inputs().columns;
    Column column = columns.get(index);
    Readings said = inputs().reports.readingsOf(source);
    if (column.namesLostGauge(inputs().reports.enrolled(source))) {
      return ~Unknown.INPUT_FAILED.ordinal();
    } else if (said.isCutShort()) {
      return ~Unknown.TOO_MUCH_WORK.ordinal();
    }
    int screen = columns.screenOf(column);
    int at = FIELDS * (screen == Columns.NONE ? ReadingSlots.NONE : slots.of(source, screen));
    if (fields[at + STATE] > LACKING && fields[at + SIZE] == 0) {
      return NO_SERIES;
    }
    boolean isOrdered = slots.of(source, index) != ReadingSlots.NONE;
    return ~(isOrdered ? said.whyNotEvaluated(column.encoded()) : Unknown.TOO_MANY_EXPRESSIONS)
        .ordinal();
  }

  /** Puts the readings of one source's report in their slots. */
  private final class Filer implements ReadingsDecoder.Sink {
    private final int source;
    private final InstantReports reports = inputs().reports;
    private final Columns columns = inputs().columns;
    private final boolean keeps;
    private final boolean isAsEnrolled;
    private int column;
    private int slot;

    Filer(int source, boolean keeps) {
      this.source = source;
      this.keeps = keeps;
      this.isAsEnrolled = reports.isAsEnrolled(source);
    }

    @Override
    public boolean begin(long expression) {
      column = columns.indexOf(expression);
      if (column == Columns.NONE || !demanded.get(column)) {
        return false;
      }
      slot = slots.of(source, column);
      return slot != ReadingSlots.NONE && fields[FIELDS * slot + USES] > 0;
    }

    @Override
    public @Nullable KeyValidator testOfKeys() {
      return columns.validatorOf(column);
    }

    @Override
    public boolean accepts(Key key) {
      return requireNonNull(testOfKeys()).accepts(key, reports.report(source).member());
    }

    @Override
    public void end(@Nullable Unknown given, int offset, int size, boolean isPlain) {
      Unknown reason = given == null && isAsEnrolled ? null : reasonFor(given);
      if (reason != null) {
        fields[FIELDS * slot + STATE] = ~reason.ordinal();
        return;
      }
      file(!keeps ? ENCODED : isPlain ? PLAIN : KEPT, offset, size, keeps ? keep() : 0);
    }

    @Override
    public Spellings spellings() {
      spellings = spellings == null ? new Spellings(SPELLINGS) : spellings;
      return spellings;
    }

    @Override
    public @Nullable PlainRows plainRows() {
      return keeps && isAsEnrolled ? compact : null;
    }

    @Override
    public void endPlain(int offset) {
      file(PLAIN, offset, compact.close(slot), COMPACT);
    }

    private void file(int state, int offset, int size, int row) {
      int at = FIELDS * slot;
      fields[at + STATE] = state;
      fields[at + OFFSET] = offset;
      fields[at + SIZE] = size;
      fields[at + ROW] = row;
      ofReport[readingsOfReport] = slot;
      demands[readingsOfReport++] = size * fields[at + USES];
    }

    private int keep() {
      passing.close(0);
      kept.copy(passing, 0, keptRows);
      passing.clear();
      return keptRows++;
    }

    private @Nullable Unknown reasonFor(@Nullable Unknown given) {
      Assignment.Enrolled enrolled = reports.enrolled(source);
      if (columns.get(column).namesLostGauge(enrolled)) {
        // The agent would say that it has no such series, and so shrink a sum.
        return Unknown.INPUT_FAILED;
      } else if (!reports.report(source).fingerprint().equals(enrolled.fingerprint())) {
        // The series have the labels that the agent states, and the roster chose it by its own.
        return Unknown.INVALID_KEY;
      }
      return given == Unknown.NOT_EVALUATED
          ? reports.readingsOf(source).whyNotEvaluated(columns.get(column).encoded())
          : given;
    }
  }
}
