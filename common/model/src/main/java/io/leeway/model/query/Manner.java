package io.leeway.model.query;

/**
 * What a query's clauses say of how its expression is to be read.
 *
 * @param isAlert whether it fires for each series of its result
 * @param allowsPartialWindows whether a new server counts before its windows have filled
 * @param allowsNoSeries whether an alert is clear, as in Prometheus, while a metric has no series
 */
public record Manner(boolean isAlert, boolean allowsPartialWindows, boolean allowsNoSeries) {
  static final Manner PLAIN = new Manner(false, false, false);

  /** Returns its clause with a space before it, or the empty text. */
  String clause() {
    if (allowsPartialWindows) {
      return " allow partial windows" + (allowsNoSeries ? ", no series" : "");
    }
    return allowsNoSeries ? " allow no series" : "";
  }
}
