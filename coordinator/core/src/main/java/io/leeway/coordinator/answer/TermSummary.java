package io.leeway.coordinator.answer;

import io.leeway.model.formula.HistogramCells;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.HistogramSum;
import io.leeway.protocol.keyed.Dictionary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.KeyedValueCodec;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What the evidence for one instant says of a term, over some or all of its zones. Whoever is not
 * counted as reporting is missing, unless it is listed as {@linkplain Absence#haveNone having
 * none}.
 *
 * @param reporting how many members have a known value
 * @param extraSeries how many more series than members stand in for a gauge
 * @param values their values, as the combination has made them one
 * @param peak for a max or a min, a value that a member held since the last beat, or NaN
 * @param isSharp whether no probe could narrow the values
 * @param sharpWidth of a sum without keys that is not sharp, a width that no probe could remove, or
 *     zero
 * @param absences the other members in the same zones
 */
public record TermSummary(
    int reporting,
    long extraSeries,
    Combination combination,
    KeyedSummary values,
    double peak,
    boolean isSharp,
    float sharpWidth,
    List<Absence> absences) {
  public static final TermSummary NOTHING = ofAbsent(List.of());

  /** A term with no more keys than this is paid for by its query's memory. */
  public static final int ORDINARY_KEYS = 200;

  private static final int IS_SHARP = 1;
  private static final int HAS_PEAK = 2;
  private static final int FLAG_BITS = 2;

  /** This flag and the next are above the bits of the combination. */
  private static final int HAS_EXTRA_SERIES = 0x40;

  private static final int HAS_SHARP_WIDTH = 0x80;

  /** A sharp width is not worth sending if it is a smaller share of the whole width than this. */
  private static final double LEAST_SHARP_SHARE = 0.25;

  /** Makes a summary that does not say how much of its width is sharp. */
  public TermSummary(
      int reporting,
      Combination combination,
      KeyedSummary values,
      double peak,
      boolean isSharp,
      List<Absence> absences) {
    this(reporting, 0, combination, values, peak, isSharp, 0, absences);
  }

  /** Adds up the summaries of different members. */
  public static final class Builder {
    private final Combination combination;
    private final Combiner combiner;
    private final List<Absence> absences = new ArrayList<>(0);
    private int reporting;
    private long extraSeries;
    private double peak = Double.NaN;
    private boolean isSharp = true;
    private double sharpWidth;

    public Builder(Combination combination) {
      this.combination = combination;
      this.combiner = new Combiner(combination);
    }

    public void add(TermSummary part) {
      if (!part.absences.isEmpty()) {
        absences.addAll(part.absences);
      }
      if (part.reporting > 0) {
        reporting += part.reporting;
        extraSeries += part.extraSeries;
        combiner.add(part.values);
        peak = combination.further(peak, part.peak);
        isSharp &= part.isSharp;
        sharpWidth += part.leastWidth();
      }
    }

    /** Says that a probe could narrow the values, although no filter has widened them. */
    public void markCoarse() {
      isSharp = false;
    }

    public TermSummary build(Term term, Listing listing) {
      // The keys that a listing wants of histograms are their windows.
      KeyedSummary values = combiner.summary(term.isOfHistogram() ? Listing.ALL : listing);
      if (values.unlisted() != null && term.reduction() instanceof HistogramSum sum) {
        values =
            HistogramCells.fit(combiner.uncut(), term.keys(), sum.q(), listing.wanted())
                .cut(Listing.ALL, combination);
      }
      boolean isWorthSending =
          !isSharp && !term.hasKeys() && sharpWidth >= LEAST_SHARP_SHARE * widthOf(values);
      return new TermSummary(
          reporting,
          extraSeries,
          combination,
          values,
          peak,
          isSharp,
          isWorthSending ? (float) sharpWidth : 0,
          List.copyOf(absences));
    }
  }

  public static TermSummary ofAbsent(List<Absence> absences) {
    return new TermSummary(0, Combination.SUM, KeyedSummary.EMPTY, Double.NaN, true, absences);
  }

  /** Returns how many keys a summary lists beyond the ordinary. */
  public static int extraKeysOf(KeyedSummary summary) {
    return Math.max(0, summary.listed().size() - ORDINARY_KEYS);
  }

  /** Returns a width below which no probe can bring a sum without keys, and zero for the rest. */
  public double leastWidth() {
    return isSharp && combination.adds() ? widthOf(values) : sharpWidth;
  }

  private static double widthOf(KeyedSummary values) {
    List<KeyedValue> listed = values.listed();
    return listed.size() == 1 ? listed.get(0).hi() - listed.get(0).lo() : 0;
  }

  /** Returns how many members it counts, or lists as absent. */
  public int accountedFor() {
    return reporting + absences.stream().mapToInt(absence -> absence.sources().size()).sum();
  }

  /** Returns how many members are known not to be coming. */
  public int givenUp() {
    int members = 0;
    for (int index = 0; index < absences.size(); index++) {
      members += absences.get(index).awaited() ? 0 : absences.get(index).sources().size();
    }
    return members;
  }

  /** Returns how many of the absent have said that they have none of the term's metric. */
  public int withNone() {
    int members = 0;
    for (int index = 0; index < absences.size(); index++) {
      members += absences.get(index).haveNone() ? absences.get(index).sources().size() : 0;
    }
    return members;
  }

  public TermSummary withAbsences(List<Absence> others) {
    return new TermSummary(
        reporting, extraSeries, combination, values, peak, isSharp, sharpWidth, others);
  }

  public TermSummary withValues(KeyedSummary others) {
    return new TermSummary(reporting, extraSeries, combination, others, peak, isSharp, 0, absences);
  }

  public void write(WireWriter out) {
    Dictionary<Key> keys = new Dictionary<>();
    keys.numberOf(Key.NONE);
    WireWriter encoded = new WireWriter();
    // Only one end of a max may matter, however wide the value is, so both are kept as they are.
    int leastBits = combination.adds() ? KeyedValueCodec.COARSEST_BITS : KeyedValueCodec.MOST_BITS;
    values.write(leastBits, KeyedValueCodec.MOST_BITS, keys, encoded);
    boolean hasSharpWidth = sharpWidth > 0;
    out.octet(
            (isSharp ? IS_SHARP : 0)
                | (Double.isNaN(peak) ? 0 : HAS_PEAK)
                | (hasSharpWidth ? HAS_SHARP_WIDTH : 0)
                | (extraSeries == 0 ? 0 : HAS_EXTRA_SERIES)
                | combination.ordinal() << FLAG_BITS)
        .unsigned(reporting);
    if (extraSeries != 0) {
      out.unsigned(extraSeries);
    }
    out.list(keys.from(1), Key::writeShared).append(encoded);
    if (!Double.isNaN(peak)) {
      out.float64(peak);
    }
    if (hasSharpWidth) {
      out.float32(sharpWidth);
    }
    out.list(absences, Absence::write);
  }

  public static TermSummary read(WireReader in) {
    int octet = in.octet();
    boolean hasSharpWidth = (octet & HAS_SHARP_WIDTH) != 0;
    int flags = octet & ~(HAS_SHARP_WIDTH | HAS_EXTRA_SERIES);
    WireReader.require(flags >> FLAG_BITS < Combination.values().length, "an unknown combination");
    int reporting = in.index();
    long extraSeries = (octet & HAS_EXTRA_SERIES) == 0 ? 0 : in.unsigned();
    List<Key> keys = new ArrayList<>(List.of(Key.NONE));
    keys.addAll(in.list(Key::readShared));
    return new TermSummary(
        reporting,
        extraSeries,
        Combination.values()[flags >> FLAG_BITS],
        KeyedSummary.read(in, keys),
        (flags & HAS_PEAK) == 0 ? Double.NaN : in.float64(),
        (flags & IS_SHARP) != 0,
        hasSharpWidth ? readSharpWidth(in) : 0,
        List.copyOf(in.list(Absence::read)));
  }

  private static float readSharpWidth(WireReader in) {
    float width = in.float32();
    WireReader.require(width > 0, "a sharp width that is not positive");
    return width;
  }
}
