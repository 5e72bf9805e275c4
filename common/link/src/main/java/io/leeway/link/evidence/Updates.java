package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.keyed.StepReader;
import io.leeway.protocol.keyed.StepWriter;
import io.leeway.protocol.wire.BitReader;
import io.leeway.protocol.wire.BitWriter;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The values that one digest gives of some subjects, in order of their numbers. An update is
 * written as the row of {@link #values} that has its subject's number, and is then {@linkplain #add
 * added}. Its other parts are those of a tally.
 *
 * <p>Values are sent as {@linkplain io.leeway.protocol.keyed.Steps steps} from their subjects'
 * centres, which both ends of a session hold.
 *
 * <pre>
 * updates = new names | count | in bits, for each: its number | flags | values | lean | in bytes, for each: its other parts
 * </pre>
 */
public final class Updates {
  /** How much of the subject an update gives. The order is part of the wire format. */
  public enum Kind {
    /** It lists some cells, and every other is inside its filter. */
    CHANGES,
    /** It stands alone, and lists the keys that the subject's rule asks for. */
    WHOLE,
    /** It stands alone, and lists the keys that a probe asked for. */
    PROBED
  }

  private static final int KIND_MASK = 3;
  private static final int HAS_UNKNOWN = 4;
  private static final int HAS_PEAK = 8;
  private static final int HAS_EXTRA_SERIES = 16;
  private static final int KEEPS_CENTRES = 32;
  private static final int LEANS = 64;
  private static final int IS_ROUNDED = 128;

  /* These are the fields of an update. */
  private static final int SUBJECT = 0;
  private static final int FLAGS = 1;
  private static final int BITS = 2;
  private static final int LEAN_STEPS = 3;
  private static final int EXTRA_SERIES = 4;
  private static final int UNKNOWN_AT = 5;
  private static final int FIELDS = 6;

  /* These are the contexts of an update's own numbers. */
  private static final int NUMBER = 0;
  private static final int LEAN = 1;

  /**
   * The rest of a row that is rounded coarsely is rounded by at most one part in two to this power.
   */
  private static final int COARSEST_REST_BITS = 10;

  /** A lean is sent as a whole number of these shares. */
  private static final double LEAN_STEP = 0x1p-11;

  /** A lean is at most a half either way. */
  private static final int MOST_LEAN_STEPS = (int) (0.5 / LEAN_STEP);

  private static final Kind[] KINDS = Kind.values();

  /** An element can take one byte on the wire and fifty in memory. */
  private static final int MAX_ELEMENTS = 2_000_000;

  private final Rows values;
  private int[] fields = {};
  private int size;

  /** The lists that are not empty, each at its update's {@link #UNKNOWN_AT}. */
  private final List<List<UnknownSources>> unknown = new ArrayList<>();

  private double[] peaks = {};

  /* These are the flags of the last update that was written or read, and the last others. */
  private int lastFlags;
  private int otherFlags;

  private final StepWriter steps = new StepWriter();
  private final WireWriter remarks = new WireWriter();
  private final WireWriter whole = new WireWriter();

  public Updates(KeyTable keys) {
    this.values = new Rows(keys);
  }

  /** Forgets every update, and turns to the numbers of a table. */
  public void clear(KeyTable keys) {
    values.clear(keys);
    unknown.clear();
    size = 0;
  }

  /** Returns the values, in which each update has the row of its subject's number. */
  public Rows values() {
    return values;
  }

  /** Adds the update of a subject, whose values are sent with at most so many bits. */
  public void add(
      int number, Kind kind, List<UnknownSources> leftOut, int extra, double peak, int mostBits) {
    if (size == peaks.length) {
      peaks = Arrays.copyOf(peaks, 2 * size + 1);
      fields = Arrays.copyOf(fields, FIELDS * peaks.length);
    }
    int at = FIELDS * size;
    fields[at + SUBJECT] = number;
    fields[at + FLAGS] =
        kind.ordinal()
            | (leftOut.isEmpty() ? 0 : HAS_UNKNOWN)
            | (extra == 0 ? 0 : HAS_EXTRA_SERIES)
            | (Double.isNaN(peak) ? 0 : HAS_PEAK);
    fields[at + BITS] = mostBits;
    fields[at + LEAN_STEPS] = 0;
    fields[at + EXTRA_SERIES] = extra;
    fields[at + UNKNOWN_AT] = unknown.size();
    if (!leftOut.isEmpty()) {
      unknown.add(leftOut);
    }
    peaks[size++] = peak;
  }

  /**
   * Has the last update hold for its instant alone, even in a digest whose others become centres.
   */
  public void keepCentresOfLast() {
    flagLast(KEEPS_CENTRES);
  }

  /** Says that the last update's values are sent less precisely than a probe would send them. */
  public void markLastRounded() {
    flagLast(IS_ROUNDED);
  }

  public boolean isRounded(int index) {
    return has(index, IS_ROUNDED);
  }

  /** Has the last update's values become centres once they have grown by about this share. */
  public void leanLast(double share) {
    setLeanOfLast((long) (share / LEAN_STEP));
  }

  /** Returns what an update's values are multiplied by as they become centres. */
  public double factorOfCentres(int index) {
    return 1 + LEAN_STEP * field(index, LEAN_STEPS);
  }

  public boolean keepsCentres(int index) {
    return has(index, KEEPS_CENTRES);
  }

  public int size() {
    return size;
  }

  /** Returns how many cells they list in all. */
  int countCells() {
    int cells = 0;
    for (int index = 0; index < size(); index++) {
      cells += values.size(number(index));
    }
    return cells;
  }

  /** Returns the number of the subject of the update at an index. */
  public int number(int index) {
    return field(index, SUBJECT);
  }

  public Kind kind(int index) {
    return KINDS[field(index, FLAGS) & KIND_MASK];
  }

  public List<UnknownSources> unknown(int index) {
    return has(index, HAS_UNKNOWN) ? unknown.get(field(index, UNKNOWN_AT)) : List.of();
  }

  public int extraSeries(int index) {
    return field(index, EXTRA_SERIES);
  }

  public double peak(int index) {
    return peaks[index];
  }

  /**
   * Encodes as many as one digest has room for, and leaves out the largest. Values are rounded
   * outwards.
   */
  public Bytes encode(KeyNames names, Rows centres) {
    BitSet leftOut = beyondRoom();
    KeyNames.Namer nameOf = names.new Namer(values.keys());
    steps.clear();
    remarks.clear();
    lastFlags = 0;
    otherFlags = 0;
    int next = 0;
    for (int index = 0; index < size(); index++) {
      if (!leftOut.get(index)) {
        steps.bits().unsigned(NUMBER, number(index) - next);
        write(index, centres, nameOf);
        next = number(index) + 1;
      }
    }
    int count = size() - leftOut.cardinality();
    nameOf.write(whole.clear());
    whole.unsigned(count);
    if (count > 0) {
      // A link refuses a frame that claims more reports than it has bytes.
      steps.finish(count, whole);
    }
    return Bytes.of(whole.append(remarks).toBytes());
  }

  /**
   * Replaces its updates with encoded ones, whose keys it adds to the table of the centres.
   *
   * @param subjects is above every subject's number
   * @throws io.leeway.protocol.wire.MalformedMessageException which ends the session
   */
  public void decode(Bytes encoded, KeyNames names, Rows centres, int subjects) {
    clear(centres.keys());
    encoded.decode(MAX_ELEMENTS, in -> read(in, centres, names.read(in, centres.keys()), subjects));
  }

  private int field(int index, int field) {
    return fields[FIELDS * index + field];
  }

  private boolean has(int index, int flag) {
    return (field(index, FLAGS) & flag) != 0;
  }

  private void flagLast(int flags) {
    fields[FIELDS * (size - 1) + FLAGS] |= flags;
  }

  private void setLeanOfLast(long leanSteps) {
    fields[FIELDS * (size - 1) + LEAN_STEPS] =
        (int) Math.max(-MOST_LEAN_STEPS, Math.min(MOST_LEAN_STEPS, leanSteps));
  }

  private BitSet beyondRoom() {
    BitSet leftOut = new BitSet();
    long most = 0;
    long mostPerCell = KeyedSummary.greatestWeightIn(values.keys());
    for (int index = 0; index < size(); index++) {
      most += 1 + mostPerCell * values.size(number(index)) + countUnknown(index);
    }
    long elements =
        most <= MAX_ELEMENTS
            ? most
            : IntStream.range(0, size()).mapToLong(this::countElements).sum();
    if (elements > MAX_ELEMENTS) {
      long[] counts = IntStream.range(0, size()).mapToLong(this::countElements).toArray();
      int[] rising = IntStream.range(0, size()).toArray();
      IntArrays.stableSort(rising, (one, other) -> Long.compare(counts[one], counts[other]));
      for (int last = size() - 1; elements > MAX_ELEMENTS; last--) {
        leftOut.set(rising[last]);
        elements -= counts[rising[last]];
      }
    }
    return leftOut;
  }

  /** Returns the most elements that an update adds to a digest's lists. */
  private long countElements(int index) {
    long elements = 1 + countUnknown(index);
    for (int cell = values.start(number(index)); cell < values.end(number(index)); cell++) {
      elements += 2 + values.keyOf(cell).values().size();
    }
    return elements;
  }

  private long countUnknown(int index) {
    long elements = 0;
    for (int reason = 0; reason < unknown(index).size(); reason++) {
      elements += 1 + unknown(index).get(reason).sources().size();
    }
    return elements;
  }

  private void write(int index, Rows centres, IntUnaryOperator nameOf) {
    int lean = field(index, LEAN_STEPS);
    int flags = field(index, FLAGS) | (lean == 0 ? 0 : LEANS);
    BitWriter out = steps.bits();
    if (!out.flag(flags == lastFlags) && !out.flag(flags == otherFlags)) {
      out.fixed(flags, Byte.SIZE);
    }
    noteFlags(flags);
    int row = number(index);
    int most = field(index, BITS);
    int grid = RowCodec.bitsFor(values, row, RowCodec.COARSEST_BITS, most, RowCodec.SPARE_BITS);
    int ofRest = isRounded(index) ? Math.max(most, COARSEST_REST_BITS) : RowCodec.MOST_BITS;
    steps.write(values, row, grid, ofRest, centres, row, nameOf, /* becomesBase= */ false);
    if (lean != 0) {
      out.signed(LEAN, lean);
    }
    if (!unknown(index).isEmpty()) {
      remarks.list(unknown(index), UnknownSources::write);
    }
    if (extraSeries(index) != 0) {
      remarks.unsigned(extraSeries(index));
    }
    if (!Double.isNaN(peak(index))) {
      remarks.float64(peak(index));
    }
  }

  private void noteFlags(int flags) {
    otherFlags = flags == lastFlags ? otherFlags : lastFlags;
    lastFlags = flags;
  }

  private Updates read(WireReader in, Rows centres, IntUnaryOperator keyOf, int subjects) {
    int count = in.length();
    if (count > 0) {
      StepReader reader = new StepReader(in);
      lastFlags = 0;
      otherFlags = 0;
      for (long next = 0; size() < count; next++) {
        next += reader.bits().index(NUMBER);
        require(next < subjects, "an unknown subject");
        readOne((int) next, centres, keyOf, reader, in);
      }
      reader.finish();
    }
    return this;
  }

  private void readOne(
      int number, Rows centres, IntUnaryOperator keyOf, StepReader reader, WireReader in) {
    BitReader small = reader.bits();
    int flags = small.flag() ? lastFlags : small.flag() ? otherFlags : (int) small.fixed(Byte.SIZE);
    noteFlags(flags);
    require((flags & KIND_MASK) < KINDS.length, "an unknown kind of update");
    reader.read(centres, number, keyOf, values, number);
    require(KeyedSummary.canList(values, number), "a summary lists too much");
    add(
        number,
        KINDS[flags & KIND_MASK],
        (flags & HAS_UNKNOWN) == 0 ? List.of() : in.list(UnknownSources::read),
        (flags & HAS_EXTRA_SERIES) == 0 ? 0 : in.index(),
        (flags & HAS_PEAK) == 0 ? Double.NaN : in.float64(),
        RowCodec.MOST_BITS);
    flagLast(flags & (KEEPS_CENTRES | IS_ROUNDED));
    setLeanOfLast((flags & LEANS) == 0 ? 0 : small.signed(LEAN));
  }
}
