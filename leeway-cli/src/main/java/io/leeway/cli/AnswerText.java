package io.leeway.cli;

import io.leeway.client.Answer;
import io.leeway.client.Notice;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Objects;

/** Answers as a person reads them. What is printed is as true as what was received. */
final class AnswerText {
  /** An interval is shown to as many places as give its width this many digits. */
  private static final int WIDTH_DIGITS = 3;

  private static final DateTimeFormatter TIME_OF_DAY =
      DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneId.systemDefault());

  private AnswerText() {}

  static String interval(Answer answer) {
    Double lo = answer.lo();
    Double hi = answer.hi();
    return lo == null || hi == null ? "-" : interval(lo, hi);
  }

  /** Rounds outwards, so the printed interval still holds the true value. */
  static String interval(double lo, double hi) {
    if (lo == hi || !Double.isFinite(hi - lo)) {
      return "[" + number(lo) + ", " + number(hi) + "]";
    }
    int places = Math.max(0, WIDTH_DIGITS - 1 - (int) Math.floor(Math.log10(hi - lo)));
    return "[%s, %s]"
        .formatted(
            BigDecimal.valueOf(lo).setScale(places, RoundingMode.FLOOR).toPlainString(),
            BigDecimal.valueOf(hi).setScale(places, RoundingMode.CEILING).toPlainString());
  }

  static String number(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }

  static Instant instant(long unixUs) {
    return Instant.EPOCH.plus(unixUs, ChronoUnit.MICROS);
  }

  static String timeOfDay(long unixUs) {
    return TIME_OF_DAY.format(instant(unixUs));
  }

  /** Why the answer is not bounded, and who is missing; empty if there is nothing to say. */
  static String caveat(Answer answer) {
    String reason = Objects.requireNonNullElse(answer.reason(), "");
    return answer.missing() == 0 ? reason : reason + " (missing " + missing(answer) + ")";
  }

  static String missing(Answer answer) {
    String count = answer.missing() + " of " + answer.members();
    if (answer.missingSources().isEmpty()) {
      return count;
    }
    String more = answer.missing() > answer.missingSources().size() ? ", ..." : "";
    return count + ": " + String.join(", ", answer.missingSources()) + more;
  }

  static String spike(Notice notice) {
    Double atLeast = notice.lo();
    return atLeast != null
        ? "at least " + number(atLeast) + " on " + notice.source()
        : "at most " + number(Objects.requireNonNull(notice.hi())) + " on " + notice.source();
  }
}
