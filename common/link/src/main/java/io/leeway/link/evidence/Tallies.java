package io.leeway.link.evidence;

import io.leeway.protocol.keyed.Ceilings;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Renumbering;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is true of a zone's subjects at one instant, by their numbers. Each <i>tally</i> is over
 * those of its subject's sources that are present.
 */
public final class Tallies {
  /** Few tallies have either of these, so they are kept together as an object. */
  private record Oddities(List<UnknownSources> unknown, int extraSeries) {}

  private static final Oddities NO_ODDITIES = new Oddities(List.of(), 0);

  private static final int IS_SHARP = 1;
  private static final int HAS_PEAK = 2;
  private static final int HAS_ODDITIES = 4;

  private final Rows values;
  private final Ceilings ceilings = new Ceilings();
  private boolean packsCeilings;
  private @Nullable Subject[] subjects;
  private byte[] flags;

  /* These grow only when they are needed, and an entry counts only if its flag is set. */
  private double[] peaks = {};
  private Oddities[] oddities = {};

  private int size;

  public Tallies(KeyTable keys) {
    this(keys, 0, 0);
  }

  /** Starts with room for so many subjects and cells, and grows as needed. */
  public Tallies(KeyTable keys, int subjects, int cells) {
    this.values = new Rows(keys, subjects, cells);
    this.subjects = new Subject[subjects];
    this.flags = new byte[subjects];
  }

  /**
   * Returns empty tallies for so many subjects, in which a {@link Layout} is to leave the keys that
   * have only {@link #ceilings} out of the {@link #values}.
   */
  static Tallies packingCeilings(KeyTable keys, int subjects) {
    Tallies tallies = new Tallies(keys, subjects, 0);
    tallies.packsCeilings = true;
    return tallies;
  }

  boolean packsCeilings() {
    return packsCeilings;
  }

  /** Forgets every tally, and turns to the numbers of a table. */
  public void clear(KeyTable keys) {
    values.clear(keys);
    ceilings.clear();
    Arrays.fill(subjects, 0, size, null);
    Arrays.fill(flags, 0, size, (byte) 0);
    size = 0;
  }

  /** Returns a number that is above that of every subject with a tally. */
  public int size() {
    return size;
  }

  /** Returns the values, in which each subject has the row of its number. */
  public Rows values() {
    return values;
  }

  /** Returns what more is known of the keys that the rows of {@link #values} do not list. */
  public Ceilings ceilings() {
    return ceilings;
  }

  /** Returns a copy of a tally's values as row 0, with a cell for each of its ceilings. */
  public Rows unpack(int number) {
    Rows row = new Rows(values.keys(), 1, values.size(number) + ceilings.size(number) + 1);
    if (!ceilings.has(number)) {
      row.copy(values, number, 0);
      return row;
    }
    row.addAll(values, number);
    int holders = values.possibly(values.rest(number));
    for (int place = ceilings.start(number); place < ceilings.end(number); place++) {
      double ceiling = Range.sumAtLeast(ceilings.base(number), ceilings.excess(place));
      row.add(ceilings.key(place), 0, ceiling, 0, holders);
    }
    row.close(0, 0, ceilings.base(number), holders);
    return row;
  }

  /**
   * Begins to give every key its number in another table. None may be read until that is finished.
   */
  public Renumbering renumber(KeyTable other) {
    Renumbering renumbering = new Renumbering(values.keys(), other);
    if (values.keys() != other) {
      values.renumber(renumbering);
      ceilings.renumber(renumbering);
    }
    return renumbering;
  }

  /** Frees the room of the tallies that have been replaced, if that is the greater part. */
  public void compact() {
    values.compact();
    ceilings.compact();
  }

  /** Returns null if there is no tally with this number. */
  public @Nullable Subject subject(int number) {
    return number >= 0 && number < size ? subjects[number] : null;
  }

  /** {@linkplain Rows#preload() Preloads} a tally, as far as its first cell. */
  public int preloadFirst(int number) {
    return number < size
        ? flags[number] + (subjects[number] == null ? 0 : 1) + values.preloadFirst(number)
        : 0;
  }

  /** Returns the present sources that have no value, and are left out. */
  public List<UnknownSources> unknown(int number) {
    return odditiesOf(number).unknown;
  }

  /** Returns how many more series than sources stand in for a gauge. */
  public int extraSeries(int number) {
    return odditiesOf(number).extraSeries;
  }

  /** Returns a value beyond a max or a min that a source held since the last beat, or NaN. */
  public double peak(int number) {
    return (flags[number] & HAS_PEAK) == 0 ? Double.NaN : peaks[number];
  }

  /** Returns whether no filter has added to a tally's width. */
  public boolean isSharp(int number) {
    return (flags[number] & IS_SHARP) != 0;
  }

  /** Records all of a tally but its row of {@link #values}. */
  public void put(
      int number,
      Subject subject,
      List<UnknownSources> unknown,
      int extraSeries,
      double peak,
      boolean isSharp) {
    size = Math.max(size, number + 1);
    if (size > subjects.length) {
      subjects = Arrays.copyOf(subjects, size + size / 2);
      flags = Arrays.copyOf(flags, subjects.length);
    }
    int set = isSharp ? IS_SHARP : 0;
    if (!Double.isNaN(peak)) {
      peaks = number < peaks.length ? peaks : Arrays.copyOf(peaks, subjects.length);
      peaks[number] = peak;
      set |= HAS_PEAK;
    }
    if (extraSeries != 0 || !unknown.isEmpty()) {
      oddities = number < oddities.length ? oddities : Arrays.copyOf(oddities, subjects.length);
      oddities[number] = new Oddities(unknown, extraSeries);
      set |= HAS_ODDITIES;
    }
    subjects[number] = subject;
    flags[number] = (byte) set;
  }

  /** Copies the tally that has this number in the other. */
  public void copy(Tallies from, int number) {
    values.copy(from.values, number, number);
    ceilings.copy(from.ceilings, number, from.values.keys(), values.keys());
    put(
        number,
        Objects.requireNonNull(from.subject(number)),
        from.unknown(number),
        from.extraSeries(number),
        from.peak(number),
        from.isSharp(number));
  }

  /** Returns whether both have a tally with this number, and this one is true if the other is. */
  public boolean contains(int number, Tallies truth, RowIndex scratch) {
    return isOfSameSources(number, truth)
        && (Double.isNaN(peak(number)) || peak(number) == truth.peak(number))
        && scratch.contains(values, number, truth.values, number);
  }

  private boolean isOfSameSources(int number, Tallies other) {
    Subject subject = subject(number);
    return subject != null
        && subject.equals(other.subject(number))
        && Objects.equals(odditiesOf(number), other.odditiesOf(number));
  }

  private Oddities odditiesOf(int number) {
    return (flags[number] & HAS_ODDITIES) == 0 ? NO_ODDITIES : oddities[number];
  }
}
