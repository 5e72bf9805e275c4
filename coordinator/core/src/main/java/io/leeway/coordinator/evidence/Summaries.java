package io.leeway.coordinator.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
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

    void write(WireWriter out) {
      out.list(absences, (absence, to) -> to.shared(absence, Absence::write));
      out.unsigned(4 * extraSeries + (Double.isNaN(peak) ? 0 : 2) + (sharpWidth == 0 ? 0 : 1));
      if (!Double.isNaN(peak)) {
        out.float64(peak);
      }
      if (sharpWidth != 0) {
        out.float32(sharpWidth);
      }
    }

    static Remarks read(WireReader in) {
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
  private static final int FLAG_BITS = 1;

  private final Rows values;
  private long[] terms;
  private byte[] flags;
  private int[] reporting;
  private int[] givenUp;
  private float[] demands;
  private Remarks[] remarks;
  private int size;

  /** While they are on a link they are only these bytes, and have no rows. */
  private @Nullable Bytes encoded;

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
    if (encoded != null) {
      throw new IllegalStateException("the summaries have not been decoded");
    }
    return size;
  }

  /** Returns about how much work copying or encoding all its rows is, counted in cells. */
  public long weight() {
    return (long) size() + values.cells();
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
    return add(term, summary, 0);
  }

  public Summaries add(long term, TermSummary summary, float demand) {
    summary.values().copyTo(values, size);
    Remarks said =
        Remarks.of(summary.absences(), summary.extraSeries(), summary.peak(), summary.sharpWidth());
    add(term, summary.combination(), summary.reporting(), summary.isSharp(), said, demand);
    return this;
  }

  /** Writes them as they were encoded for their reader, or else so that they stand alone. */
  public void write(WireWriter out) {
    (encoded == null ? new SummaryWriter().encode(this, row -> true) : encoded).write(out);
  }

  /** Their rows cannot be used until the {@link SummaryReader} of their link has decoded them. */
  public static Summaries read(WireReader in) {
    return encodedAs(Bytes.read(in));
  }

  static Summaries encodedAs(Bytes bytes) {
    Summaries summaries = new Summaries();
    summaries.encoded = bytes;
    return summaries;
  }

  /** Returns null if their rows can be used. */
  @Nullable Bytes encoded() {
    return encoded;
  }

  @Override
  public String toString() {
    if (encoded != null) {
      return "summaries in " + encoded;
    }
    List<TermSummary> all = new ArrayList<>();
    for (int row = 0; row < size; row++) {
      all.add(get(row));
    }
    return all.toString();
  }

  Rows values() {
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

  public float demand(int row) {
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

  /** Returns how many keys the last row lists beyond the ordinary. */
  int extraKeysOfLast() {
    return Math.max(0, values.size(size - 1) - TermSummary.ORDINARY_KEYS);
  }

  /** Empties a table that has never been published, and keeps its arrays. */
  void clear() {
    values.clear();
    Arrays.fill(remarks, 0, size, Remarks.NONE);
    size = 0;
  }

  void removeLast() {
    size--;
  }

  /** Returns a copy of some of the rows. */
  Summaries only(IntPredicate wanted) {
    return copy(wanted, values.keys());
  }

  /** Returns such a copy with a table of keys of its own, which may so go to another thread. */
  public Summaries detach(IntPredicate wanted) {
    return copy(wanted, new KeyTable());
  }

  private Summaries copy(IntPredicate wanted, KeyTable keys) {
    int[] rows = new int[size];
    int count = 0;
    int cells = 0;
    for (int row = 0; row < size; row++) {
      if (wanted.test(row)) {
        rows[count++] = row;
        cells += values.size(row) + (values.rest(row) == Rows.ABSENT ? 0 : 1);
      }
    }
    Summaries some = new Summaries(keys, count, cells);
    for (int index = 0; index < count; index++) {
      some.add(this, rows[index]);
    }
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
}
