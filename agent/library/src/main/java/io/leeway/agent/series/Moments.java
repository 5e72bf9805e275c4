package io.leeway.agent.series;

import io.leeway.protocol.expression.WindowCall;

/**
 * Means and sums of squared deviations, for variances and for lines of best fit. They are merged by
 * the formulas of Chan, Golub and LeVeque, which lose no precision when values are large and close.
 */
record Moments(WindowCall call) implements Summary {
  private static final int MEAN_TIME = 1;
  private static final int MEAN_VALUE = 2;
  private static final int TIME_TIME = 3;
  private static final int TIME_VALUE = 4;
  private static final int VALUE_VALUE = 5;

  @Override
  public int fields() {
    return 6;
  }

  @Override
  public void describe(double timeS, double value, double[] fields) {
    fields[MEAN_TIME] = timeS;
    fields[MEAN_VALUE] = value;
    fields[TIME_TIME] = 0;
    fields[TIME_VALUE] = 0;
    fields[VALUE_VALUE] = Double.isFinite(value) ? 0 : Double.NaN;
  }

  @Override
  public void merge(double[] earlier, double[] later) {
    double share = later[COUNT] / (earlier[COUNT] + later[COUNT]);
    double weight = earlier[COUNT] * share;
    double timeApart = later[MEAN_TIME] - earlier[MEAN_TIME];
    double valueApart = later[MEAN_VALUE] - earlier[MEAN_VALUE];
    earlier[MEAN_TIME] += timeApart * share;
    earlier[MEAN_VALUE] += valueApart * share;
    earlier[TIME_TIME] += later[TIME_TIME] + timeApart * timeApart * weight;
    earlier[TIME_VALUE] += later[TIME_VALUE] + timeApart * valueApart * weight;
    earlier[VALUE_VALUE] += later[VALUE_VALUE] + valueApart * valueApart * weight;
  }

  @Override
  public double result(double[] fields, double nowS) {
    double variance = fields[VALUE_VALUE] / fields[COUNT];
    return switch (call.function()) {
      case STDVAR_OVER_TIME -> variance;
      case STDDEV_OVER_TIME -> Math.sqrt(variance);
      default -> fields[COUNT] < 2 ? Values.ABSENT : fromLine(fields, nowS);
    };
  }

  private double fromLine(double[] fields, double nowS) {
    double slope = fields[TIME_VALUE] / fields[TIME_TIME];
    if (call.function() == WindowCall.Function.DERIV) {
      return slope;
    }
    double offsetS = call.selector().offset().toMillis() / 1e3;
    return fields[MEAN_VALUE] + slope * (nowS + offsetS + call.horizonS() - fields[MEAN_TIME]);
  }
}
