package io.leeway.core.query;

import java.util.Locale;

/** How a query combines its members' values. */
public enum Aggregate {
  SUM(Reduction.SUM),
  AVG(Reduction.SUM),
  MIN(Reduction.MIN),
  MAX(Reduction.MAX);

  private final Reduction reduction;

  Aggregate(Reduction reduction) {
    this.reduction = reduction;
  }

  public Reduction reduction() {
    return reduction;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
