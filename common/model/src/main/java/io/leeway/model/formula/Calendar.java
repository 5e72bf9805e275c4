package io.leeway.model.formula;

import io.leeway.protocol.number.Range;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** One of PromQL's functions of the calendar, in UTC, of seconds since 1970. */
public record Calendar(String function, Formula operand) implements Formula.Unary {
  /** A field of a date has a way to read it, and a range that holds it in any date. */
  private record Field(ToIntFunction<LocalDateTime> of, Range range) {}

  private static final Map<String, Field> FUNCTIONS =
      Map.of(
          "minute", new Field(LocalDateTime::getMinute, new Range(0, 59)),
          "hour", new Field(LocalDateTime::getHour, new Range(0, 23)),
          "day_of_week", new Field(time -> time.getDayOfWeek().getValue() % 7, new Range(0, 6)),
          "day_of_month", new Field(LocalDateTime::getDayOfMonth, new Range(1, 31)),
          "day_of_year", new Field(LocalDateTime::getDayOfYear, new Range(1, 366)),
          "days_in_month", new Field(time -> time.toLocalDate().lengthOfMonth(), new Range(28, 31)),
          "month", new Field(LocalDateTime::getMonthValue, new Range(1, 12)),
          "year", new Field(LocalDateTime::getYear, Range.ALL));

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

  private @Nullable Range apply(@Nullable Range seconds) {
    if (seconds == null) {
      return null;
    }
    return DATES.contains(seconds) && seconds.width() <= WIDEST_S
        ? at(seconds.lo()).hull(at(seconds.hi()))
        : field().range();
  }

  private Range at(double seconds) {
    LocalDateTime time = LocalDateTime.ofEpochSecond((long) seconds, 0, ZoneOffset.UTC);
    return Range.exactly(field().of().applyAsInt(time));
  }

  private Field field() {
    return Objects.requireNonNull(FUNCTIONS.get(function));
  }
}
