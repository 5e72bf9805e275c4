package io.leeway.coordinator.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Many terms' summaries, as the rows of a table. Each row has what a {@link TermSummary} has, its
 * term's {@linkplain io.leeway.model.query.Term#key key}, and its sender's <i>demand</i>, which is
 * a claim on the term's width. A row never changes once it has been published.
 */
public final class Summaries {
  /** Few summaries have any of these, so they are kept together as an object. */
  record Remarks(List<Absence> absences, long extraSeries, double peak, float sharpWidth) {
    static final Remarks NONE = new Remarks(List.of(), 0, Double.NaN, 0);

    static Remarks of(List<Absence> absences, long extraSeries, double peak, float sharpWidth) {
      return absences.isEmpty() && extraSeries == 0 && Double.isNaN(peak) && sharpWidth == 0
          ? NONE
          : new Remarks(List.copyOf(absences), extraSeries, peak, sharpWidth);
    }

    private void write(WireWriter out) {
      out.list(absences, (absence, to) -> to.shared(absence, Absence::write));
      out.unsigned(4 * extraSeries + (Double.isNaN(peak) ? 0 : 2) + (sharpWidth == 0 ? 0 : 1));
      if (!Double.isNaN(peak)) {
        out.float64(peak);
      }
      if (sharpWidth != 0) {
        out.float32(sharpWidth);
      }
    }

    private static Remarks read(WireReader in) {
      List<Absence> absences = in.list(from -> from.shared(Absence.class, Absence::read));
      long head = in.unsigned();
      double peak = (head & 2) == 0 ? Double.NaN : in.float64();
      float sharpWidth = (head & 1) == 0 ? 0 : in.float32();
      require(sharpWidth >= 0, "a sharp width that is not positive");
      return of(absences, head / 4, peak, sharpWidth);
    }
  }

  private static final Combination[] COMBINATIONS = Combination.values();

  /* These are the flags of a row. Its combination is in the bits above them. */
  private static final int IS_SHARP = 1;
  private static final int HAS_REMARKS = 2;
  private static final int FLAG_BITS = 2;

  /** A reader makes room for no more cells than this on the sender's word. */
  private static final int MAX_CELLS_ANNOUNCED = 1 << 20;

  private final Rows values;
  private long[] terms;
  private byte[] flags;
  private int[] reporting;
  private int[] givenUp;
  private float[] demands;
  private Remarks[] remarks;
  private int size;

  /** How it was read, or is to be written. If this is null, it spells all its keys. */
  private SentKeys.@Nullable Spelling spelt;

  private boolean awaitsNames;

  public Summaries() {
    this(new KeyTable(), 0, 0);
  }

  /** Starts with room for so many rows and cells, and grows as needed. */
  Summaries(KeyTable keys, int rows, int cells) {
    this.values = new Rows(keys, rows, cells);
    this.terms = new long[rows];
    this.flags = new byte[rows];
    this.reporting = new int[rows];
    this.givenUp = new int[rows];
    this.demands = new float[rows];
    this.remarks = new Remarks[rows];
  }

  public int size() {
    return size;
  }

  public long term(int row) {
    return terms[row];
  }

  /** Returns a copy of a row. */
  public TermSummary get(int row) {
    return new TermSummary(
        reporting[row],
        remarks[row].extraSeries,
        combination(row),
        KeyedSummary.of(values(), row),
        remarks[row].peak,
        isSharp(row),
        remarks[row].sharpWidth,
        remarks[row].absences);
  }

  public Summaries add(long term, TermSummary summary) {
    summary.values().copyTo(values, size);
    Remarks said =
        Remarks.of(summary.absences(), summary.extraSeries(), summary.peak(), summary.sharpWidth());
    add(term, summary.combination(), summary.reporting(), summary.isSharp(), said, 0);
    return this;
  }

  public void write(WireWriter out) {
    SentKeys.Spelling spelling = spelt == null ? new SentKeys().spell(values(), 0, size) : spelt;
    out.unsigned(spelling.known()).list(spelling.added(), Key::writeFrontCoded);
    out.unsigned(size).unsigned(values.cells());
    for (int row = 0; row < size; row++) {
      writeRow(row, spelling.onWire(), out);
    }
  }

  /** If they use keys of earlier messages, their values cannot be read until {@link #nameKeys}. */
  public static Summaries read(WireReader in) {
    int known = in.index();
    List<Key> added = in.list(Key::readFrontCoded);
    IntUnaryOperator fromWire = number -> number - added.size() <= known ? number : -1;
    int rows = in.length();
    Summaries read = new Summaries(new KeyTable(), rows, Math.min(in.index(), MAX_CELLS_ANNOUNCED));
    for (int row = 0; row < rows; row++) {
      read.readRow(in, fromWire);
    }
    read.spelt = new SentKeys.Spelling(known, added, fromWire);
    read.awaitsNames = true;
    if (known == 0) {
      read.nameKeys(read.values.keys());
    }
    return read;
  }

  /**
   * Takes the table that the last message of the same sender has left, and returns the one that
   * this leaves.
   */
  public KeyTable nameKeys(KeyTable told) {
    if (awaitsNames && spelt != null) {
      require(spelt.known() == told.size() - 1, "some keys were never spelt");
      spelt
          .added()
          .forEach(key -> require(told.size() == told.numberOf(key), "a key is spelt twice"));
      values.nameKeysBy(told);
      for (int row = 0; row < size; row++) {
        require(
            KeyedSummary.weightOf(values, row) <= KeyedSummary.MAX_WEIGHT,
            "a summary lists too much");
      }
      awaitsNames = false;
    }
    return values.keys();
  }

  @Override
  public String toString() {
    if (awaitsNames) {
      return size + " summaries, whose keys are not named yet";
    }
    List<TermSummary> all = new ArrayList<>();
    for (int row = 0; row < size; row++) {
      all.add(get(row));
    }
    return all.toString();
  }

  Rows values() {
    require(!awaitsNames, "some keys were never spelt");
    return values;
  }

  Combination combination(int row) {
    return COMBINATIONS[flags[row] >> FLAG_BITS];
  }

  int reporting(int row) {
    return reporting[row];
  }

  /** Returns how many members have reported, or are known not to be coming. */
  public int accountedFor(int row) {
    return reporting[row] + givenUp[row];
  }

  boolean isSharp(int row) {
    return (flags[row] & IS_SHARP) != 0;
  }

  float demand(int row) {
    return demands[row];
  }

  Remarks remarks(int row) {
    return remarks[row];
  }

  /** Adds the row whose values have been written as the row {@link #size}. */
  void add(long term, Combination how, int members, boolean isSharp, Remarks said, float demand) {
    if (size == terms.length) {
      grow(size + size / 2 + 1);
    }
    terms[size] = term;
    flags[size] = (byte) (how.ordinal() << FLAG_BITS | (isSharp ? IS_SHARP : 0));
    reporting[size] = members;
    givenUp[size] = Absence.countGivenUp(said.absences);
    demands[size] = demand;
    remarks[size++] = said;
  }

  void add(Summaries from, int row) {
    values.copy(from.values(), row, size);
    add(
        from.terms[row],
        from.combination(row),
        from.reporting[row],
        from.isSharp(row),
        from.remarks[row],
        from.demands[row]);
  }

  void removeLast() {
    size--;
  }

  /** Returns a copy of some of the rows. */
  Summaries only(IntPredicate wanted) {
    int[] rows = new int[size];
    int count = 0;
    int cells = 0;
    for (int row = 0; row < size; row++) {
      if (wanted.test(row)) {
        rows[count++] = row;
        cells += values.size(row) + (values.rest(row) == Rows.ABSENT ? 0 : 1);
      }
    }
    Summaries some = new Summaries(values.keys(), count, cells);
    for (int index = 0; index < count; index++) {
      some.add(this, rows[index]);
    }
    return some;
  }

  /** Returns a copy of some of the rows, which must be the next that one reader is sent. */
  Summaries forReader(IntPredicate wanted, SentKeys sent) {
    Summaries some = only(wanted);
    some.spelt = sent.spell(some.values, 0, some.size);
    return some;
  }

  /** Returns whether two rows say the same of their members, whatever their demands. */
  boolean isSame(int row, Summaries other, int otherRow) {
    return flags[row] == other.flags[otherRow]
        && reporting[row] == other.reporting[otherRow]
        && remarks[row].equals(other.remarks[otherRow])
        && values.isSame(row, other.values, otherRow);
  }

  private void grow(int room) {
    terms = Arrays.copyOf(terms, room);
    flags = Arrays.copyOf(flags, room);
    reporting = Arrays.copyOf(reporting, room);
    givenUp = Arrays.copyOf(givenUp, room);
    demands = Arrays.copyOf(demands, room);
    remarks = Arrays.copyOf(remarks, room);
  }

  private void readRow(WireReader in, IntUnaryOperator fromWire) {
    long term = in.fixed64();
    int head = in.octet();
    require(head >> FLAG_BITS < COMBINATIONS.length, "an unknown combination");
    int members = in.index();
    float demand = in.float32();
    Remarks said = (head & HAS_REMARKS) == 0 ? Remarks.NONE : Remarks.read(in);
    RowCodec.read(in, fromWire, values);
    RowCodec.readRest(in, values, size);
    add(term, COMBINATIONS[head >> FLAG_BITS], members, (head & IS_SHARP) != 0, said, demand);
  }

  @SuppressWarnings("ReferenceEquality") // All empty remarks are one object.
  void writeRow(int row, IntUnaryOperator toWire, WireWriter out) {
    boolean hasRemarks = remarks[row] != Remarks.NONE;
    out.fixed64(terms[row]).octet(flags[row] | (hasRemarks ? HAS_REMARKS : 0));
    out.unsigned(reporting[row]).float32(demands[row]);
    if (hasRemarks) {
      remarks[row].write(out);
    }
    // Only one end of a max may matter, however wide the value is, so both are kept as they are.
    int leastBits = combination(row).adds() ? RowCodec.COARSEST_BITS : RowCodec.MOST_BITS;
    RowCodec.write(values, row, leastBits, RowCodec.MOST_BITS, toWire, out);
    RowCodec.writeRest(values, row, out);
  }
}
