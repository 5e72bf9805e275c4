package io.leeway.model.query;

import io.leeway.model.metric.Threshold;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads a query: PromQL, and then Leeway's clauses. Only an alert may leave out its bound.
 *
 * <pre>
 * query     = expression ["for" time] ["keep_firing_for" time] ["or" "silent"] [bound]
 *             [tolerance] [allowed] [steps] ["every" time] ["without" "estimates"] [recorded]
 *             [schema]
 * steps     = "in" "steps" "of" time
 * recorded  = "recorded" "(" metric [selector] {"," metric [selector]} ")"
 *             ["else" "(" expression ")"]
 * allowed   = "allow" allowance {"," allowance}
 * allowance = "partial" "windows" | "no" "series"
 * bound     = ("within" | "width") amount ["or" amount]
 * tolerance = "tolerate" amount ["or" amount] ["missing"]
 * amount    = number ["%"]
 * schema    = ["series" "(" ")"] ["sharing" "(" label ")"]
 * </pre>
 *
 * Leeway adds the {@link Schema} to the text that it stores. Without one, the metrics are gauges.
 */
final class QueryParser {
  static final int LONGEST_QUERY = 100_000;
  private static final int MOST_RECORDED = 100;
  private static final Duration SHORTEST_TIME = Duration.ofMillis(200);
  private static final Duration LONGEST_TIME = Duration.ofHours(1);
  private static final Duration LONGEST_FOR = Duration.ofDays(7);

  /**
   * An alert with no bound gets this share of its value or of its threshold. It can be loose, since
   * a value that is near the threshold is probed whatever the bound.
   */
  private static final BigDecimal ALERT_SHARE = new BigDecimal("0.05");

  private static final Bound QUESTION_BOUND = new Bound(0, 0.01);

  /** An irate is of samples a second apart, each of which may take a tenth of that to read. */
  private static final Bound IRATE_BOUND = new Bound(0, 0.25);

  private final int length;
  private final boolean wasAccepted;
  private final Cursor cursor;
  private final ExpressionParser expressions;

  /**
   * A query that was accepted before is not refused for its length, or for what its patterns cost.
   */
  QueryParser(String text, boolean wasAccepted) {
    this.length = text.length();
    this.wasAccepted = wasAccepted;
    if (!wasAccepted) {
      checkLength();
    }
    // JSON can spell half of a surrogate pair, which would be read from the log as a "?".
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new QuerySyntaxException(1, "a query must be valid Unicode");
    }
    this.cursor = new Cursor(text);
    this.expressions = new ExpressionParser(cursor, wasAccepted);
  }

  /**
   * Reads the whole text.
   *
   * @param wasStored whether an expression that cannot be split is to be unknown, and not refused
   * @param given the schema to use, or null for the one that the text has
   */
  Query query(boolean wasStored, @Nullable Schema given) {
    return query(wasStored, given, /* usesFallback= */ false);
  }

  /** Reads the text of an accepted query, with its fallback in place of its expression. */
  Query fallback() {
    return query(true, null, /* usesFallback= */ true);
  }

  private Query query(boolean wasStored, @Nullable Schema given, boolean usesFallback) {
    Syntax written = expressions.expression();
    boolean isAlert = Shapes.isCondition(written) || cursor.seesKeyword("for");
    Syntax syntax = ZeroCounts.markCompared(written, isAlert);
    long forUs = waitUs("for");
    long keepUs = isAlert ? waitUs("keep_firing_for") : 0;
    boolean countsSilence = takeWords("or", "silent");
    Bound bound = bound(syntax, isAlert ? boundOfAlert(syntax) : null);
    Tolerance tolerance = cursor.takeKeyword("tolerate") ? tolerance() : Tolerance.NONE;
    Manner manner = manner(isAlert);
    if (wasAccepted && takeWords("in", "steps") && cursor.takeKeyword("of")) {
      manner = Manner.ofSteps(1_000 * cursor.duration().toMillis(), manner.allowsPartialWindows());
      syntax = ZeroCounts.markCompared(written, /* isAlert= */ true);
    }
    long everyUs = cursor.takeKeyword("every") ? everyUs() : Query.EVERY_BEAT;
    boolean withoutEstimates = takeWords("without", "estimates");
    List<RecordedName> recorded = recorded();
    Syntax fallback = recorded.isEmpty() ? null : fallbackOf(isAlert);
    Schema schema = fitted(given == null ? schema() : given, syntax, manner);
    Clauses clauses =
        new Clauses(forUs, keepUs, countsSilence, bound, tolerance, everyUs, withoutEstimates);
    if (fallback != null && (usesFallback || !wasStored)) {
      // A recorded name is no declared gauge, so the fallback is always of series.
      Syntax marked = ZeroCounts.markCompared(fallback, isAlert);
      Query other = finish(marked, fitted(Schema.SERIES, marked, manner), clauses, wasStored);
      if (usesFallback) {
        return other;
      }
    }
    return finish(syntax, schema, clauses, wasStored)
        .withRecorded(recorded)
        .withFallback(fallback == null ? null : new Query.Fallback(fallback.toString(), null));
  }

  /** Reads the whole text as a question: {@code expression [bound] [tolerance] [allowed]}. */
  Query question(Tolerance unlessGiven) {
    Syntax syntax = ZeroCounts.markCompared(expressions.expression(), false);
    boolean hasIrate = syntax.parts().anyMatch(part -> Shapes.isCallOf(part, "irate"));
    Bound bound = bound(syntax, hasIrate ? IRATE_BOUND : QUESTION_BOUND);
    Tolerance tolerance = cursor.takeKeyword("tolerate") ? tolerance() : unlessGiven;
    Manner manner = manner(Shapes.isCondition(syntax));
    Syntax past = syntax.parts().filter(Syntax.Subquery.class::isInstance).findFirst().orElse(null);
    if (past != null) {
      throw past.refusal(
          "a question has no past to take a subquery of: register it as a query, or record it in a rule");
    }
    int column = cursor.column();
    if (cursor.takeKeyword("for") || cursor.takeKeyword("every")) {
      throw new QuerySyntaxException(
          column, "a question is about one instant: register a query to use \"for\" or \"every\"");
    }
    return finish(
        syntax,
        fitted(Schema.GAUGES, syntax, manner),
        new Clauses(0, 0, false, bound, tolerance, Query.EVERY_BEAT, true),
        false);
  }

  private record Clauses(
      long forUs,
      long keepUs,
      boolean countsSilence,
      Bound bound,
      Tolerance tolerance,
      long everyUs,
      boolean withoutEstimates) {}

  private Query finish(Syntax syntax, Schema schema, Clauses clauses, boolean wasStored) {
    if (!cursor.atEnd()) {
      throw cursor.expected("the end of the query");
    }
    Threshold threshold;
    Expression expression;
    try {
      boolean isOnEachServer = Splitter.isAlertOnEachServer(syntax, schema);
      threshold =
          isOnEachServer || schema.manner().isOfSteps() || Ties.isClose(syntax)
              ? null
              : Constants.thresholdOf(syntax);
      expression =
          isOnEachServer
              ? Splitter.splitForEachServer(syntax, schema)
              : Splitter.split(threshold == null ? syntax : syntax.operands().get(0), schema);
      Liveness.check(expression);
      expression = clauses.countsSilence() ? Liveness.withTargets(expression) : expression;
    } catch (QuerySyntaxException refusal) {
      Syntax series =
          syntax.parts().filter(Syntax.Series.class::isInstance).findFirst().orElse(syntax);
      if (!wasStored || !(series instanceof Syntax.Series || Subqueries.areIn(syntax))) {
        throw refusal;
      }
      String metric = series instanceof Syntax.Series first ? first.metric() : Liveness.UP;
      threshold = null;
      expression = Terms.unanswerable(syntax, schema, metric);
    }
    Alert alert =
        schema.manner().isAlert()
            ? new Alert(threshold, clauses.forUs(), clauses.keepUs(), clauses.countsSilence())
            : null;
    return new Query(
        expression,
        alert,
        clauses.bound(),
        clauses.tolerance(),
        clauses.everyUs(),
        clauses.withoutEstimates());
  }

  private void checkLength() {
    if (length > LONGEST_QUERY) {
      throw new QuerySyntaxException(
          LONGEST_QUERY, "a query can have at most " + LONGEST_QUERY + " characters");
    }
  }

  Selector loneSelector() {
    checkLength();
    Selector selector = expressions.selector();
    if (!cursor.atEnd()) {
      throw cursor.expected("the end of the selector");
    }
    return selector;
  }

  Tolerance loneTolerance() {
    Tolerance tolerance = tolerance();
    if (!cursor.atEnd()) {
      throw cursor.expected("the end of the tolerance");
    }
    return tolerance;
  }

  Syntax loneExpression() {
    checkLength();
    Syntax syntax = expressions.expression();
    if (!cursor.atEnd()) {
      throw cursor.expected("the end of the expression");
    }
    return syntax;
  }

  private long waitUs(String keyword) {
    if (!cursor.takeKeyword(keyword)) {
      return 0;
    }
    int column = cursor.column();
    Duration time = cursor.durationOrZero();
    return time.isZero() ? 0 : checkedUs(column, time, LONGEST_FOR, "a week");
  }

  private long everyUs() {
    return checkedUs(cursor.column(), cursor.duration(), LONGEST_TIME, "an hour");
  }

  private Manner manner(boolean isAlert) {
    boolean partialWindows = false;
    boolean noSeries = false;
    for (boolean more = cursor.takeKeyword("allow"); more; more = cursor.takeSymbol(",")) {
      if (takeWords("partial", "windows")) {
        partialWindows = true;
      } else if (isAlert && takeWords("no", "series")) {
        noSeries = true;
      } else {
        throw cursor.expected("\"partial windows\", or in an alert \"no series\"");
      }
    }
    return new Manner(isAlert, partialWindows, noSeries, 0);
  }

  /** Takes two words, of which the second must follow if the first comes. */
  private boolean takeWords(String first, String second) {
    boolean present = cursor.takeKeyword(first);
    if (present && !cursor.takeKeyword(second)) {
      throw cursor.expected('"' + second + '"');
    }
    return present;
  }

  private List<RecordedName> recorded() {
    if (!cursor.takeKeywordBeforeBracket("recorded")) {
      return List.of();
    }
    SortedSet<RecordedName> names = new TreeSet<>(Comparator.comparing(RecordedName::toString));
    cursor.expectSymbol("(");
    do {
      names.add(new RecordedName(cursor.name("a metric's name"), expressions.selector()));
    } while (names.size() < MOST_RECORDED && cursor.takeSymbol(","));
    cursor.expectSymbol(")");
    return List.copyOf(names);
  }

  private @Nullable Syntax fallbackOf(boolean isAlert) {
    if (!cursor.takeKeywordBeforeBracket("else")) {
      return null;
    }
    cursor.expectSymbol("(");
    Syntax fallback = expressions.expression();
    cursor.expectSymbol(")");
    if (!isAlert && Shapes.isCondition(fallback)) {
      throw fallback.refusal("only an alert can have a condition after \"else\"");
    }
    return fallback;
  }

  private Schema schema() {
    Schema schema = Schema.GAUGES;
    if (cursor.takeKeywordBeforeBracket("series")) {
      cursor.expectSymbol("(");
      cursor.expectSymbol(")");
      schema = Schema.SERIES;
    }
    if (cursor.takeKeywordBeforeBracket("sharing")) {
      cursor.expectSymbol("(");
      schema = schema.sharing(cursor.name("a label's name"));
      cursor.expectSymbol(")");
    }
    return schema;
  }

  /** Drops from a schema what makes no difference to this text, so that equal queries are equal. */
  private static Schema fitted(Schema schema, Syntax syntax, Manner manner) {
    boolean hasTwoForms =
        manner.isAlert()
            && !Shapes.hasUnaggregatedSeries(syntax)
            && Shapes.isPerServer(syntax, Schema.SERIES);
    boolean replacesId = syntax.parts().anyMatch(part -> Shapes.replaces(part, Schema.ID));
    return new Schema(
        schema.isDeclared() && !replacesId,
        hasTwoForms && schema.isOfSeries(),
        schema.sharedLabel(),
        manner);
  }

  private Bound bound(Syntax syntax, @Nullable Bound unlessGiven) {
    boolean endToEnd = cursor.takeKeyword("width");
    if (endToEnd || cursor.takeKeyword("within")) {
      Bound bound = amounts(syntax.parts().anyMatch(QueryParser::isCount));
      return endToEnd ? new Bound(bound.absolute() / 2, bound.relative() / 2) : bound;
    }
    if (unlessGiven == null) {
      throw cursor.expected("a bound, such as \"within 1%\", \"within 0.5\" or \"width 1\"");
    }
    return unlessGiven;
  }

  private static Bound boundOfAlert(Syntax syntax) {
    Threshold threshold = Constants.thresholdOf(syntax);
    BigDecimal level = BigDecimal.valueOf(threshold == null ? 0 : threshold.level()).abs();
    return new Bound(level.multiply(ALERT_SHARE).doubleValue(), ALERT_SHARE.doubleValue());
  }

  private static boolean isCount(Syntax syntax) {
    return Subqueries.isLookup(syntax)
        || (syntax instanceof Syntax.Reduce reduce && reduce.aggregate() == Aggregate.COUNT);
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
    } while (cursor.takeKeyword("or"));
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
    } while (cursor.takeKeyword("or"));
    cursor.takeKeyword("missing");
    return new Tolerance(count, percent);
  }

  private static boolean isBetween(BigDecimal amount, int least, int most) {
    return amount.compareTo(BigDecimal.valueOf(least)) >= 0
        && amount.compareTo(BigDecimal.valueOf(most)) <= 0;
  }

  private static long checkedUs(int column, Duration time, Duration longest, String inWords) {
    if (time.compareTo(SHORTEST_TIME) < 0 || time.compareTo(longest) > 0) {
      throw new QuerySyntaxException(column, "a time must be between 200ms and " + inWords);
    }
    return time.toMillis() * 1_000;
  }
}
