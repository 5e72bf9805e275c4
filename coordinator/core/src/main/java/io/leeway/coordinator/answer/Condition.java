package io.leeway.coordinator.answer;

import io.leeway.model.formula.Truth;

/**
 * Whether an alert's condition holds of one value at one instant, apart from its "for".
 *
 * @param overAll by the interval over all the members
 * @param overReported by the members that reported, however few they are
 * @param overTolerated the first if that decides it. Otherwise the second, if the query tolerates
 *     the missing
 * @param failsButLacksData whether it is unknown only because some term has no data at all
 */
public record Condition(
    Truth overAll, Truth overReported, Truth overTolerated, boolean failsButLacksData) {
  public static final Condition TRUE = new Condition(Truth.TRUE, Truth.TRUE, Truth.TRUE);
  public static final Condition FALSE = new Condition(Truth.FALSE, Truth.FALSE, Truth.FALSE);
  public static final Condition UNKNOWN =
      new Condition(Truth.UNKNOWN, Truth.UNKNOWN, Truth.UNKNOWN);

  public Condition(Truth overAll, Truth overReported, Truth overTolerated) {
    this(overAll, overReported, overTolerated, /* failsButLacksData= */ false);
  }

  /** A silent zone may have gained members that nobody has heard of, so it rules nothing out. */
  static Condition of(Truth overKnown, Truth overReported, Coverage coverage) {
    boolean mayLackMembers = overKnown == Truth.FALSE && coverage.missing().isAnyOfASilentZone();
    Truth overAll = mayLackMembers ? Truth.UNKNOWN : overKnown;
    boolean fallsBack = overAll == Truth.UNKNOWN && coverage.tolerated();
    return new Condition(overAll, overReported, fallsBack ? overReported : overAll);
  }

  /** Returns the same condition, which a tolerance may find to hold but not to fail. */
  Condition failingOnlyOverAll() {
    return overTolerated == Truth.FALSE ? new Condition(overAll, overReported, overAll) : this;
  }

  /** Turns false into unknown, for a query that has no data and so may have a misspelt name. */
  Condition neverFailing() {
    return new Condition(
        overAll.or(Truth.UNKNOWN),
        overReported.or(Truth.UNKNOWN),
        overTolerated.or(Truth.UNKNOWN),
        overAll == Truth.FALSE);
  }
}
