package io.leeway.cli.client;

import io.leeway.cli.Table;
import io.leeway.cli.TerminalText;
import io.leeway.client.Answer;
import io.leeway.client.Basis;
import io.leeway.client.Estimate;
import io.leeway.client.Group;
import io.leeway.client.Interval;
import io.leeway.client.Notice;
import io.leeway.client.Ranked;
import io.leeway.client.Result;
import io.leeway.client.Window;
import io.leeway.model.formula.WindowGaps;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers as a person reads them. What is printed is as true as what was received. */
final class AnswerText {
  /** An interval is shown to as many places as give its width this many digits. */
  private static final int WIDTH_DIGITS = 3;

  /** A spike or an exact value is shown to this many digits, or to the unit if that takes more. */
  private static final int VALUE_DIGITS = 7;

  /** A line names this many missing members. {@code leeway query missing} lists them all. */
  private static final int NAMES_SHOWN = 10;

  private static final DateTimeFormatter TIME_OF_DAY =
      DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneId.systemDefault());

  private AnswerText() {}

  static String interval(Result answer) {
    Double lo = answer.lo();
    Double hi = answer.hi();
    return lo == null || hi == null ? "-" : interval(lo, hi);
  }

  static String interval(Interval interval) {
    return interval(interval.lo(), interval.hi());
  }

  /** Rounds outwards, so the printed interval still holds the true value. */
  static String interval(double lo, double hi) {
    if (!Double.isFinite(hi - lo)) {
      return "[" + number(lo) + ", " + number(hi) + "]";
    } else if (lo == hi) {
      return "[%s, %s]"
          .formatted(rounded(lo, RoundingMode.FLOOR), rounded(hi, RoundingMode.CEILING));
    }
    int places = Math.max(0, WIDTH_DIGITS - 1 - (int) Math.floor(Math.log10(hi - lo)));
    return "[%s, %s]"
        .formatted(
            BigDecimal.valueOf(lo).setScale(places, RoundingMode.FLOOR).toPlainString(),
            BigDecimal.valueOf(hi).setScale(places, RoundingMode.CEILING).toPlainString());
  }

  private static String bucket(Result result) {
    Interval bucket = result.bucket();
    return bucket == null ? "" : "in the bucket " + interval(bucket);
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

  /**
   * Why the answer is not bounded, and who is missing or excluded; empty if there is nothing to
   * say.
   */
  static String caveat(Result answer) {
    String reason = Objects.requireNonNullElse(answer.reason(), "");
    return words(
        reason,
        answer.missing() == 0 ? "" : "(missing " + missing(answer) + ")",
        answer instanceof Answer whole && whole.fillingUntilUs() > 0
            ? "(until " + instant(whole.fillingUntilUs()) + " at the latest)"
            : "",
        answer instanceof Answer whole && !window(whole).isEmpty() ? "(" + window(whole) + ")" : "",
        answer.partial() == 0 ? "" : "(" + answer.partial() + " with partial windows)",
        answer.excluded() == 0
            ? ""
            : "(" + answer.excluded() + " in maintenance or without the metric)");
  }

  /** What a window over answers lacks; empty if there is nothing to say. */
  static String window(Answer answer) {
    Window it = answer.window();
    return it == null
        ? ""
        : WindowGaps.describe(
            it.lengthUs(), it.missingUs(), it.incompleteUs(), it.undefinedUs(), it.earlyUs());
  }

  /** What a widened answer is still good for; empty if there is nothing to say. */
  static String use(Result answer) {
    Interval reported = answer.reported();
    if (answer.status() != Answer.Status.WIDENED) {
      return "";
    } else if (answer.actOn() == Basis.ALL) {
      return "usable";
    } else if (answer.actOn() == Basis.REPORTED) {
      return words("usable over the rest", reported == null ? "" : interval(reported));
    }
    return words(
        answer.withinBound() ? "within the bound" : "",
        reported == null ? "" : "reported " + interval(reported));
  }

  static String missing(Result answer) {
    return missing(answer.missing(), answer.members(), answer.missingSources());
  }

  static String missing(int missing, int members, List<String> sources) {
    String count = missing + " of " + members;
    if (sources.isEmpty()) {
      return count;
    }
    List<String> names = sources.stream().limit(NAMES_SHOWN).toList();
    return count + ": " + String.join(", ", names) + (missing > names.size() ? ", ..." : "");
  }

  static String spike(Notice notice) {
    Double atLeast = notice.lo();
    String value =
        atLeast != null
            ? "at least " + rounded(atLeast, RoundingMode.FLOOR)
            : "at most " + rounded(Objects.requireNonNull(notice.hi()), RoundingMode.CEILING);
    return words(labels(notice.labels()), value, "on", notice.source());
  }

  /** An alert's state, the interval and any caveat, on one line. */
  static String headline(Answer answer) {
    return Stream.of(alert(answer), value(answer), bucket(answer), use(answer), caveat(answer))
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining("  "));
  }

  /** A table of its groups, and one of its rankings, if it has any. */
  static List<Table> tables(Answer answer) {
    Table groups = new Table("GROUP", "STATUS", "VALUE", "MEMBERS", "");
    Table ranking = new Table("RANK", "SOURCE", "VALUE", "");
    addRanking(ranking, answer, "");

    for (Group group : answer.groups()) {
      String labels = labels(group.labels());
      String remark = words(alert(group), bucket(group), use(group), caveat(group));
      groups.row(labels, group.status(), interval(group), group.members(), remark);
      addRanking(ranking, group, labels);
    }
    return Stream.of(groups, ranking).filter(table -> !table.isEmpty()).toList();
  }

  static String guess(Estimate estimate) {
    return words(
        labels(estimate.labels()), "about", rounded(estimate.value(), RoundingMode.HALF_EVEN));
  }

  private static String rounded(double value, RoundingMode direction) {
    BigDecimal exact = BigDecimal.valueOf(value);
    int wholeDigits = exact.precision() - exact.scale();
    int places = Math.max(0, VALUE_DIGITS - wholeDigits);
    return exact.setScale(places, direction).stripTrailingZeros().toPlainString();
  }

  private static void addRanking(Table table, Result result, String labels) {
    for (Ranked ranked : result.ranking()) {
      String name = ranked.labels().isEmpty() ? ranked.source() : labels(ranked.labels());
      Interval reported = ranked.reported();
      table.row(
          rank(ranked),
          name,
          interval(ranked.lo(), ranked.hi()),
          words(labels, reported == null ? "" : "reported " + interval(reported)));
    }
  }

  private static String rank(Ranked ranked) {
    if (ranked.worstRank() == Ranked.ANY_RANK) {
      return ranked.bestRank() + " or worse";
    }
    boolean certain = ranked.bestRank() == ranked.worstRank();
    return ranked.bestRank() + (certain ? "" : " to " + ranked.worstRank());
  }

  /** Its interval or, if it has groups, how many are bounded. */
  static String value(Answer answer) {
    if (answer.groups().isEmpty()) {
      return interval(answer);
    }
    long bounded = answer.groups().stream().filter(group -> group.bounded().isPresent()).count();
    return bounded + " of " + answer.groups().size() + " groups bounded";
  }

  static String alert(Result result) {
    String state = Objects.toString(result.alert(), "");
    return result.alertOn() == Basis.REPORTED ? state + " (over the rest)" : state;
  }

  static String labels(Map<String, String> labels) {
    return labels.entrySet().stream()
        .map(label -> label.getKey() + "=\"" + label.getValue() + "\"")
        .map(TerminalText::escape)
        .collect(Collectors.joining(", "));
  }

  static String words(String... parts) {
    return Stream.of(parts).filter(part -> !part.isEmpty()).collect(Collectors.joining(" "));
  }

  /** To three significant digits. */
  static String megabytes(long bytes) {
    BigDecimal megabytes = BigDecimal.valueOf(bytes, 6).round(new MathContext(3));
    return megabytes.stripTrailingZeros().toPlainString() + " MB";
  }
}
