package io.leeway.agent.series;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The store of the server {@code s1} at the site {@code ams}, with a clock that tests move. */
public class SeriesProbe implements Clock {
  /** How a series reads that may have any value, or none. */
  public static final String IN_DOUBT = "-Infinity..Infinity?";

  public final SeriesStore store = new SeriesStore(this, "s1", Map.of("site", "ams"));
  public long nowUs;

  @Override
  public long monotonicUs() {
    return nowUs;
  }

  @Override
  public long wallUs() {
    return 1_000_000_000 + nowUs;
  }

  public void want(ServerExpression... expressions) {
    store.setExpressions(List.of(expressions));
  }

  public void want(String... metrics) {
    want(Arrays.stream(metrics).map(SeriesSelector::of).toArray(ServerExpression[]::new));
  }

  public String read(String metric) {
    return read(SeriesSelector.of(metric));
  }

  /** Just after the present, as in {@code [500]=2.0 [200]=7.0}, or why it is unknown. */
  public String read(ServerExpression expression) {
    return text(store.read(expression, nowUs + 1, nowUs + 1));
  }

  /** Returns what agents evaluate for the alert {@code left > right}. */
  public static ServerExpression eachAbove(ServerExpression left, ServerExpression right) {
    return new Aggregation(
        Aggregation.Function.MAX, LabelChoice.ALL, Binary.of(Operator.GREATER, left, right));
  }

  public static String text(ExpressionReading reading) {
    if (reading.reason() != null) {
      return reading.reason().name();
    }
    return reading.values().stream().map(SeriesProbe::text).collect(Collectors.joining(" "));
  }

  private static String text(KeyedValue value) {
    String range = value.lo() == value.hi() ? "" + value.lo() : value.lo() + ".." + value.hi();
    String key = value.key().values().isEmpty() ? "" : value.key() + "=";
    return key + range + (value.surely() == 0 ? "?" : "");
  }
}
