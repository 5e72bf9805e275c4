package io.leeway.model.formula;

import io.leeway.protocol.number.Range;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** One of PromQL's functions of the calendar, in UTC, of seconds since 1970. */
public record Calendar(String function, Formula operand) implements Formula {
  private static final Map<String, ToIntFunction<LocalDateTime>> FUNCTIONS =
      Map.of(
          "minute", LocalDateTime::getMinute,
          "hour", LocalDateTime::getHour,
          "day_of_week", time -> time.getDayOfWeek().getValue() % 7,
          "day_of_month", LocalDateTime::getDayOfMonth,
          "day_of_year", LocalDateTime::getDayOfYear,
          "days_in_month", time -> time.toLocalDate().lengthOfMonth(),
          "month", LocalDateTime::getMonthValue,
          "year", LocalDateTime::getYear);

  /** No function changes twice within this many seconds. */
  private static final double WIDEST_S = 59;

  private static final Range DATES = new Range(-1e15, 1e15);

  public static boolean has(String function) {
    return FUNCTIONS.containsKey(function);
  }

  @Override
  public Vector compute(Inputs inputs) {
    return operand.evaluate(inputs).map(sample -> sample.withRange(apply(sample.range())));
  }

  @Override
  public List<String> labels() {
    return operand.labels();
  }

  @Override
  public List<Formula> operands() {
    return List.of(operand);
  }

  private @Nullable Range apply(@Nullable Range seconds) {
    return seconds == null || !DATES.contains(seconds) || seconds.width() > WIDEST_S
        ? null
        : at(seconds.lo()).hull(at(seconds.hi()));
  }

  private Range at(double seconds) {
    LocalDateTime time = LocalDateTime.ofEpochSecond((long) seconds, 0, ZoneOffset.UTC);
    return Range.exactly(Objects.requireNonNull(FUNCTIONS.get(function)).applyAsInt(time));
  }
}
