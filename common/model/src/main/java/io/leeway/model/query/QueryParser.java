package io.leeway.model.query;

import io.leeway.model.metric.Threshold;
import io.leeway.model.reduction.TopK;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a query by recursive descent. Only an alert may leave out its bound.
 *
 * <pre>
 * query     = expression [threshold ["for" time]] [bound] [tolerance] ["every" time]
 *             ["without" "estimates"]
 * bound     = ("within" | "width") amount ["or" amount]
 * tolerance = "tolerate" amount ["or" amount] ["missing"]
 * amount    = number ["%"]
 * time      = number ("ms" | "s" | "m" | "h")
 * </pre>
 */
final class QueryParser {
  private static final int LONGEST_QUERY = 16_384;
  private static final long SHORTEST_TIME_MS = 200;
  private static final long LONGEST_TIME_MS = 3_600_000;

  private static final Map<String, Long> MILLIS_IN =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L);

  /**
   * An alert with no bound gets this share of its value or of its threshold. It can be loose, since
   * a value that is near the threshold is probed whatever the bound.
   */
  private static final BigDecimal ALERT_SHARE = new BigDecimal("0.05");

  private final Cursor cursor;
  private final ExpressionParser expressions;

  QueryParser(String text) {
    if (text.length() > LONGEST_QUERY) {
      throw new QuerySyntaxException(
          LONGEST_QUERY, "a query can have at most " + LONGEST_QUERY + " characters");
    }
    // JSON can spell half of a surrogate pair, which would be read from the log as a "?".
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new QuerySyntaxException(1, "a query must be valid Unicode");
    }
    this.cursor = new Cursor(text);
    this.expressions = new ExpressionParser(cursor);
  }

  Query query() {
    Expression expression = expressions.expression();
    Alert alert = alert(expression);
    Bound bound = bound(expression, alert);
    Tolerance tolerance = cursor.takeWord("tolerate") ? tolerance() : Tolerance.NONE;
    long everyUs = cursor.takeWord("every") ? timeUs() : Query.EVERY_BEAT;
    boolean withoutEstimates = cursor.takeWord("without");
    if (withoutEstimates && !cursor.takeWord("estimates")) {
      throw cursor.expected("\"estimates\"");
    }
    if (!cursor.atEnd()) {
      throw cursor.expected("the end of the query");
    }
    return new Query(expression, alert, bound, tolerance, everyUs, withoutEstimates);
  }

  Selector loneSelector() {
    Selector selector = expressions.selector();
    if (!cursor.atEnd()) {
      throw cursor.expected("the end of the selector");
    }
    return selector;
  }

  private @Nullable Alert alert(Expression expression) {
    int column = cursor.column();
    Threshold threshold = expressions.threshold();
    if (threshold == null) {
      return null;
    }
    if (expression.terms().get(0).reduction() instanceof TopK) {
      throw new QuerySyntaxException(
          column, "a ranking cannot be an alert: use max, min or count instead");
    }
    return new Alert(threshold, cursor.takeWord("for") ? timeUs() : 0);
  }

  private Bound bound(Expression expression, @Nullable Alert alert) {
    boolean endToEnd = cursor.takeWord("width");
    if (endToEnd || cursor.takeWord("within")) {
      Bound bound = amounts(expression.aggregate() == Aggregate.COUNT);
      return endToEnd ? new Bound(bound.absolute() / 2, bound.relative() / 2) : bound;
    }
    if (alert == null) {
      throw cursor.expected("a bound, such as \"within 1%\", \"within 0.5\" or \"width 1\"");
    }
    BigDecimal level = BigDecimal.valueOf(alert.threshold().level()).abs();
    return new Bound(level.multiply(ALERT_SHARE).doubleValue(), ALERT_SHARE.doubleValue());
  }

  private Bound amounts(boolean canBeExact) {
    double absolute = 0;
    double relative = 0;
    do {
      int column = cursor.column();
      BigDecimal amount = cursor.number("a number");
      if (amount.signum() < (canBeExact ? 0 : 1)) {
        throw new QuerySyntaxException(
            column, "a bound must be more than zero, or zero for an exact count");
      }
      if (cursor.takeSymbol("%")) {
        relative = Math.max(relative, amount.movePointLeft(2).doubleValue());
      } else {
        absolute = Math.max(absolute, amount.doubleValue());
      }
    } while (cursor.takeWord("or"));
    return new Bound(absolute, relative);
  }

  private Tolerance tolerance() {
    int count = 0;
    BigDecimal percent = BigDecimal.ZERO;
    do {
      int column = cursor.column();
      BigDecimal amount = cursor.number("how many members may be missing, such as 5 or 1%");
      if (cursor.takeSymbol("%")) {
        if (!isBetween(amount, 0, 100)) {
          throw new QuerySyntaxException(column, "a share of the members must be from 0% to 100%");
        }
        percent = percent.max(amount);
      } else {
        if (!isBetween(amount, 0, Integer.MAX_VALUE) || amount.stripTrailingZeros().scale() > 0) {
          throw new QuerySyntaxException(
              column, "give a whole number of members, or a share such as 1%");
        }
        count = Math.max(count, amount.intValueExact());
      }
    } while (cursor.takeWord("or"));
    cursor.takeWord("missing");
    return new Tolerance(count, percent);
  }

  private static boolean isBetween(BigDecimal amount, int least, int most) {
    return amount.compareTo(BigDecimal.valueOf(least)) >= 0
        && amount.compareTo(BigDecimal.valueOf(most)) <= 0;
  }

  private long timeUs() {
    int column = cursor.column();
    BigDecimal amount = cursor.number("a time, such as 450ms or 10s");
    for (Map.Entry<String, Long> unit : MILLIS_IN.entrySet()) {
      if (cursor.takeWord(unit.getKey())) {
        double millis = amount.multiply(BigDecimal.valueOf(unit.getValue())).doubleValue();
        if (millis < SHORTEST_TIME_MS || millis > LONGEST_TIME_MS) {
          throw new QuerySyntaxException(column, "a time must be between 200ms and an hour");
        }
        return (long) millis * 1_000;
      }
    }
    throw cursor.expected("a unit: ms, s, m or h");
  }
}
