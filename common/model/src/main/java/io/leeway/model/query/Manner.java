package io.leeway.model.query;

/**
 * What a query's clauses say of how its expression is to be read.
 *
 * @param isAlert whether it fires for each series of its result
 * @param allowsPartialWindows whether a new server counts before its windows have filled
 * @param allowsNoSeries whether an alert is clear, as in Prometheus, while a metric has no series
 * @param stepUs zero, unless its answers are kept as steps that are this far apart. It then lists
 *     every group of its result, and is neither an alert nor a ranking
 */
public record Manner(
    boolean isAlert, boolean allowsPartialWindows, boolean allowsNoSeries, long stepUs) {
  static final Manner PLAIN = new Manner(false, false, false, 0);

  static Manner ofSteps(long stepUs, boolean allowsPartialWindows) {
    return new Manner(false, allowsPartialWindows, false, stepUs);
  }

  public boolean isOfSteps() {
    return stepUs > 0;
  }

  /** Returns its clause with a space before it, or the empty text. */
  String clause() {
    return allowances() + (isOfSteps() ? " in steps of " + stepUs / 1_000 + "ms" : "");
  }

  private String allowances() {
    if (allowsPartialWindows) {
      return " allow partial windows" + (allowsNoSeries ? ", no series" : "");
    }
    return allowsNoSeries ? " allow no series" : "";
  }
}
