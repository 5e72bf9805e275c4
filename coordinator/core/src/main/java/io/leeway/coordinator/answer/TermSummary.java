package io.leeway.coordinator.answer;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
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
 * @param sharpWidth of a value without keys that is not sharp, a width that no probe could remove,
 *     or zero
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

  public static TermSummary ofAbsent(List<Absence> absences) {
    return new TermSummary(0, Combination.SUM, KeyedSummary.EMPTY, Double.NaN, true, absences);
  }

  /** Returns how many keys a summary lists beyond the ordinary. */
  public static int extraKeysOf(KeyedSummary summary) {
    return Math.max(0, summary.size() - ORDINARY_KEYS);
  }

  /** Returns a width below which no probe can bring a value without keys, or else zero. */
  public double leastWidth() {
    return isSharp && combination.adds() ? widthOf(values) : sharpWidth;
  }

  private static double widthOf(KeyedSummary values) {
    return values.size() == 1 ? values.hi(0) - values.lo(0) : 0;
  }

  /** Returns how many members it counts, or lists as absent. */
  public int accountedFor() {
    return reporting + Absence.count(absences);
  }

  /** Returns how many members are known not to be coming. */
  public int givenUp() {
    return Absence.countGivenUp(absences);
  }

  /** Returns how many of the absent have said that they have none of the term's metric. */
  public int withNone() {
    int members = 0;
    for (int index = 0; index < absences.size(); index++) {
      members += absences.get(index).haveNone() ? absences.get(index).sources().size() : 0;
    }
    return members;
  }

  public TermSummary withValues(KeyedSummary others) {
    return new TermSummary(reporting, extraSeries, combination, others, peak, isSharp, 0, absences);
  }
}
