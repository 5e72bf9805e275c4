package io.leeway.model.query;

import io.leeway.protocol.expression.Aggregation;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How a query combines its members' values. */
public enum Aggregate {
  SUM,
  AVG,
  MIN,
  MAX,
  QUANTILE,
  COUNT,
  TOPK,
  BOTTOMK,
  GROUP,
  STDDEV,
  STDVAR;

  /** Null if none has this name, in any case. */
  static @Nullable Aggregate named(String name) {
    return Arrays.stream(values())
        .filter(aggregate -> aggregate.name().equalsIgnoreCase(name))
        .findAny()
        .orElse(null);
  }

  public boolean isRanking() {
    return this == TOPK || this == BOTTOMK;
  }

  /** The same aggregate among one server's series. There is none of a quantile or a ranking. */
  Aggregation.Function onServer() {
    return Aggregation.Function.valueOf(name());
  }

  /** Whether it is zero when there are no members, rather than having no value. */
  public boolean isZeroWhenEmpty() {
    return this == SUM || this == COUNT;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
