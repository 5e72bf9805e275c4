package io.leeway.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How a query combines its members' values. */
public enum Aggregate {
  SUM,
  AVG,
  MIN,
  MAX,
  QUANTILE;

  @JsonValue
  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }
}
