package io.leeway.coordinator.answer;

import io.leeway.model.formula.Labels;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.query.Term;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of a term at one instant, from every coordinator.
 *
 * <p>Neither of its values lists a key that no member can have. A term without key labels has at
 * most the key {@link Key#NONE}, and so has a quantile. A ranking of servers has a key for each
 * server that may be among the leaders, which begins with the server's id.
 *
 * @param members how many sources the roster says it has, less those that have said that they have
 *     none of its gauge
 * @param missingMembers those that have not reported, or have no value
 * @param isSettled whether each of those is known not to be coming
 * @param overAll its values with each missing member anywhere in its assumed range
 * @param overReported its values without the missing members
 * @param counts how many values a term of a gauge is over
 * @param lastReported what the missing members last gave
 */
public record TermResult(
    long instantUs,
    int members,
    TermSummary summary,
    MissingMembers missingMembers,
    boolean isSettled,
    KeyedSummary overAll,
    KeyedSummary overReported,
    Counts counts,
    LastReported lastReported) {

  /** How many values there are: one for each gauge, and for each series that stands in for one. */
  public record Counts(Range overAll, Range overReported) {}

  /** Makes the result of a term whose members have one value each. */
  public TermResult(
      long instantUs,
      int members,
      TermSummary summary,
      MissingMembers missingMembers,
      boolean isSettled,
      KeyedSummary overAll,
      KeyedSummary overReported) {
    this(
        instantUs,
        members,
        summary,
        missingMembers,
        isSettled,
        overAll,
        overReported,
        new Counts(Range.exactly(members), Range.exactly(summary.reporting())));
  }

  /** Makes a result whose missing members have no last reports. */
  public TermResult(
      long instantUs,
      int members,
      TermSummary summary,
      MissingMembers missingMembers,
      boolean isSettled,
      KeyedSummary overAll,
      KeyedSummary overReported,
      Counts counts) {
    this(
        instantUs,
        members,
        summary,
        missingMembers,
        isSettled,
        overAll,
        overReported,
        counts,
        LastReported.NONE);
  }

  public TermResult {
    if (members - summary.reporting() != missingMembers.count()) {
      throw new IllegalArgumentException("each member must have either reported or be missing");
    }
  }

  public int missing() {
    return missingMembers.count();
  }

  /** Returns whether some member has certainly reported a value. */
  public boolean hasReportedSeries() {
    return IntStream.range(0, overReported.size()).anyMatch(cell -> overReported.surely(cell) > 0);
  }

  /** Returns the labels of the groups for which some member has certainly reported a value. */
  public List<Labels> reportedGroups(Term term) {
    return IntStream.range(0, overReported.size())
        .filter(cell -> overReported.surely(cell) > 0)
        .mapToObj(cell -> term.labelsOf(overReported.key(cell).values()))
        .toList();
  }

  /** Returns whether there are members, and nothing is known of any. */
  public boolean isBlank() {
    return members > 0 && summary.reporting() == 0;
  }

  /** Returns whether its members' own readings make much of its width, and not just rounding. */
  public boolean hasWideReadings() {
    Range value = reportedValue();
    return value != null
        && (summary.isSharp() || summary.leastWidth() > 0)
        && value.width() > 2 * Math.ulp((float) value.hi());
  }

  /** Returns its one value over the members that reported, or null if it has none or has keys. */
  public @Nullable Range reportedValue() {
    return onlyValueOf(overReported);
  }

  /** Returns its one value over all the members, or null if it has none or has keys. */
  public @Nullable Range wholeValue() {
    return onlyValueOf(overAll);
  }

  /**
   * Returns a copy for planning, which only counts the missing members. Their names and last
   * reports lead to the whole fleet's of that instant, and a plan may keep a result for any length
   * of time.
   */
  public TermResult withMissingUnnamed() {
    return missing() == 0
        ? this
        : new TermResult(
            instantUs,
            members,
            summary,
            new MissingMembers(missing(), List.of()),
            isSettled,
            overAll,
            overReported,
            counts);
  }

  /**
   * Returns a copy for planning, with only the reported values of a summary that has fewer keys.
   */
  public TermResult withOnly(TermSummary fewer) {
    return new TermResult(
        instantUs,
        members,
        fewer,
        missingMembers,
        isSettled,
        fewer.values(),
        fewer.values(),
        counts);
  }

  /** Returns a copy in which the members that reported are supposed to have other values. */
  public TermResult withReported(KeyedSummary supposed) {
    return new TermResult(
        instantUs,
        members,
        summary,
        missingMembers,
        isSettled,
        overAll,
        supposed,
        counts,
        lastReported);
  }

  /** Returns the result of a term without keys whose value is that of one of this term's keys. */
  public TermResult ofKey(Key key) {
    // Only the summary lists the keys that no reporting member has.
    KeyedSummary reported = alone(summary.values().get(key));
    return new TermResult(
        instantUs,
        members,
        summary.withValues(reported),
        missingMembers,
        isSettled,
        missing() == 0 ? reported : alone(overAll.get(key)),
        reported,
        counts,
        lastReported.map(values -> alone(values.get(key))));
  }

  /** Returns the same result of a term without series, which may yet have any. */
  public TermResult withAnySeries(boolean hasKeys) {
    KeyedValue any = KeyedValue.perhaps(Key.NONE, Range.ALL.lo(), Range.ALL.hi());
    KeyedSummary values = hasKeys ? new KeyedSummary(List.of(), any) : KeyedSummary.of(any);
    return new TermResult(
        instantUs,
        members,
        summary,
        missingMembers,
        isSettled,
        values,
        values,
        counts,
        lastReported);
  }

  private static KeyedSummary alone(@Nullable KeyedValue value) {
    return value == null ? KeyedSummary.EMPTY : KeyedSummary.of(value.withKey(Key.NONE));
  }

  private static @Nullable Range onlyValueOf(KeyedSummary values) {
    boolean hasOne = values.size() == 1 && values.key(0).equals(Key.NONE);
    return hasOne ? values.range(0) : null;
  }
}
