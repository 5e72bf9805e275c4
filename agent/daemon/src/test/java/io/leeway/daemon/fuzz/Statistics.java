package io.leeway.daemon.fuzz;

import java.util.List;
import java.util.stream.IntStream;

/** Exact aggregates of a list that is not empty. The extremes pass over a NaN. */
final class Statistics {
  private Statistics() {}

  static Real sum(List<Real> values) {
    return values.stream().reduce(Real.ZERO, Real::plus);
  }

  static Real mean(List<Real> values) {
    return sum(values).dividedBy(Real.of(values.size()));
  }

  static Real min(List<Real> values) {
    return values.stream().reduce((a, b) -> a.isNaN() || b.isBelow(a) ? b : a).orElseThrow();
  }

  static Real max(List<Real> values) {
    return values.stream().reduce((a, b) -> a.isNaN() || a.isBelow(b) ? b : a).orElseThrow();
  }

  static Real covariance(List<Real> xs, List<Real> ys) {
    Real meanX = mean(xs);
    Real meanY = mean(ys);
    return mean(
        IntStream.range(0, xs.size())
            .mapToObj(i -> xs.get(i).minus(meanX).times(ys.get(i).minus(meanY)))
            .toList());
  }
}
