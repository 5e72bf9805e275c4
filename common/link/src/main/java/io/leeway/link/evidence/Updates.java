package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The values that one digest gives of some subjects, in order of their numbers. An update is
 * written as the row of {@link #values} that has its subject's number, and is then {@linkplain #add
 * added}. Its other parts are those of a tally.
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

  /** A lean is sent as a whole number of these shares. */
  private static final double LEAN_STEP = 0x1p-11;

  private static final Kind[] KINDS = Kind.values();

  /** An element can take one byte on the wire and fifty in memory. */
  private static final int MAX_ELEMENTS = 2_000_000;

  private final Rows values;
  private final IntArrayList numbers = new IntArrayList();
  private final List<Kind> kinds = new ArrayList<>();
  private final List<List<UnknownSources>> unknown = new ArrayList<>();
  private final IntArrayList extraSeries = new IntArrayList();
  private final DoubleArrayList peaks = new DoubleArrayList();
  private final IntArrayList bits = new IntArrayList();
  private final IntArrayList leans = new IntArrayList();
  private final BitSet keepingCentres = new BitSet();

  private final WireWriter body = new WireWriter();
  private final WireWriter whole = new WireWriter();

  public Updates(KeyTable keys) {
    this.values = new Rows(keys);
  }

  /** Forgets every update, and turns to the numbers of a table. */
  public void clear(KeyTable keys) {
    values.clear(keys);
    numbers.clear();
    kinds.clear();
    unknown.clear();
    extraSeries.clear();
    peaks.clear();
    bits.clear();
    leans.clear();
    keepingCentres.clear();
  }

  /** Returns the values, in which each update has the row of its subject's number. */
  public Rows values() {
    return values;
  }

  /** Adds the update of a subject, whose values are sent with at most so many bits. */
  public void add(
      int number, Kind kind, List<UnknownSources> leftOut, int extra, double peak, int mostBits) {
    numbers.add(number);
    kinds.add(kind);
    unknown.add(leftOut);
    extraSeries.add(extra);
    peaks.add(peak);
    bits.add(mostBits);
    leans.add(0);
  }

  /**
   * Has the last update hold for its instant alone, even in a digest whose others become centres.
   */
  public void keepCentresOfLast() {
    keepingCentres.set(size() - 1);
  }

  /** Has the last update's values become centres once they have grown by about this share. */
  public void leanLast(double share) {
    leans.set(size() - 1, (int) (Math.max(-0.5, Math.min(0.5, share)) / LEAN_STEP));
  }

  /** Returns what an update's values are multiplied by as they become centres. */
  public double factorOfCentres(int index) {
    return 1 + LEAN_STEP * leans.getInt(index);
  }

  public boolean keepsCentres(int index) {
    return keepingCentres.get(index);
  }

  public int size() {
    return numbers.size();
  }

  /** Returns the number of the subject of the update at an index. */
  public int number(int index) {
    return numbers.getInt(index);
  }

  public Kind kind(int index) {
    return kinds.get(index);
  }

  public List<UnknownSources> unknown(int index) {
    return unknown.get(index);
  }

  public int extraSeries(int index) {
    return extraSeries.getInt(index);
  }

  public double peak(int index) {
    return peaks.getDouble(index);
  }

  /**
   * Encodes as many as one digest has room for, and leaves out the largest. Values are rounded
   * outwards.
   */
  public Bytes encode(KeyNames names) {
    BitSet leftOut = beyondRoom();
    KeyNames.Namer nameOf = names.new Namer(values.keys());
    body.clear().unsigned(size() - leftOut.cardinality());
    int next = 0;
    for (int index = 0; index < size(); index++) {
      if (!leftOut.get(index)) {
        write(index, nameOf, body.unsigned(number(index) - next));
        next = number(index) + 1;
      }
    }
    nameOf.write(whole.clear());
    return Bytes.of(whole.append(body).toBytes());
  }

  /**
   * Replaces its updates with encoded ones, whose keys it adds to a table.
   *
   * @param subjects is above every subject's number
   * @throws io.leeway.protocol.wire.MalformedMessageException which ends the session
   */
  public void decode(Bytes encoded, KeyNames names, KeyTable keys, int subjects) {
    clear(keys);
    encoded.decode(MAX_ELEMENTS, in -> read(in, names.read(in, keys), subjects));
  }

  private BitSet beyondRoom() {
    BitSet leftOut = new BitSet();
    long most = 0;
    for (int index = 0; index < size(); index++) {
      most += 1 + KeyedSummary.weightOf(values, number(index)) + countUnknown(index);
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

  private void write(int index, IntUnaryOperator nameOf, WireWriter out) {
    out.octet(
        kind(index).ordinal()
            | (keepsCentres(index) ? KEEPS_CENTRES : 0)
            | (leans.getInt(index) == 0 ? 0 : LEANS)
            | (unknown(index).isEmpty() ? 0 : HAS_UNKNOWN)
            | (extraSeries(index) == 0 ? 0 : HAS_EXTRA_SERIES)
            | (Double.isNaN(peak(index)) ? 0 : HAS_PEAK));
    RowCodec.write(values, number(index), RowCodec.COARSEST_BITS, bits.getInt(index), nameOf, out);
    RowCodec.writeRest(values, number(index), out);
    if (!unknown(index).isEmpty()) {
      out.list(unknown(index), UnknownSources::write);
    }
    if (extraSeries(index) != 0) {
      out.unsigned(extraSeries(index));
    }
    if (!Double.isNaN(peak(index))) {
      out.float64(peak(index));
    }
    if (leans.getInt(index) != 0) {
      out.signed(leans.getInt(index));
    }
  }

  private Updates read(WireReader in, IntUnaryOperator keyOf, int subjects) {
    long next = 0;
    for (int left = in.length(); left > 0; left--) {
      next += in.index();
      require(next < subjects, "an unknown subject");
      readOne((int) next++, keyOf, in);
    }
    return this;
  }

  private void readOne(int number, IntUnaryOperator keyOf, WireReader in) {
    int flags = in.octet();
    require((flags & KIND_MASK) < KINDS.length, "an unknown kind of update");
    RowCodec.read(in, keyOf, values);
    RowCodec.readRest(in, values, number);
    require(
        KeyedSummary.weightOf(values, number) <= KeyedSummary.MAX_WEIGHT,
        "a summary lists too much");
    add(
        number,
        KINDS[flags & KIND_MASK],
        (flags & HAS_UNKNOWN) == 0 ? List.of() : in.list(UnknownSources::read),
        (flags & HAS_EXTRA_SERIES) == 0 ? 0 : in.index(),
        (flags & HAS_PEAK) == 0 ? Double.NaN : in.float64(),
        RowCodec.MOST_BITS);
    keepingCentres.set(size() - 1, (flags & KEEPS_CENTRES) != 0);
    leanLast((flags & LEANS) == 0 ? 0 : LEAN_STEP * in.signed());
  }
}
