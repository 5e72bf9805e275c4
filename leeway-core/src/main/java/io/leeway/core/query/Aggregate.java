package io.leeway.core.query;

import java.util.Locale;

/** How a query combines its members' values. */
public enum Aggregate {
  SUM,
  AVG,
  MIN,
  MAX,
  QUANTILE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
