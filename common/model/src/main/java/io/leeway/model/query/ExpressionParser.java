package io.leeway.model.query;

import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Literal;
import io.leeway.model.query.Syntax.Precedence;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.model.query.Syntax.Series;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Matching.Cardinality;
import io.leeway.protocol.expression.Operator;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads PromQL by precedence climbing. {@link Splitter} decides whether it can be answered.
 *
 * <pre>
 * expression = operand {operator ["bool"] [matching] operand}
 * matching   = ("on" | "ignoring") labels [("group_left" | "group_right") [labels]]
 * operand    = ["-" | "+"] (number | string | series | closed [subquery])
 * closed     = "(" expression ")" | aggregate | call
 * subquery   = [selector] "[" time ":" [time] "]" ["offset" time] ["as" string] ["in" "full"]
 * aggregate  = name [grouping] "(" [number ","] expression ")" [grouping]
 * grouping   = ("by" | "without") labels
 * call       = name "(" [expression {"," expression}] ")"
 * series     = (name [selector] | selector) ["[" time [":" [time]] "]"] ["offset" time]
 * selector   = "{" [matcher {"," matcher} [","]] "}"
 * matcher    = label ("=" | "!=" | "=~" | "!~") string | string
 * label      = name | string
 * </pre>
 */
final class ExpressionParser {

  private static final int MAX_OPERANDS = 100;
  private static final int MAX_LABELS = 16;
  private static final int MAX_MATCHERS = 16;

  /** Longer symbols come before their prefixes. */
  private static final List<String> SYMBOLS =
      List.of("+", "-", "*", "/", "%", "^", "==", "!=", "<=", ">=", "<", ">");

  private static final List<String> SET_OPERATORS = List.of("and", "or", "unless");

  private static final List<Matcher.Operator> MATCHER_OPERATORS =
      List.of(
          Matcher.Operator.MATCHES,
          Matcher.Operator.EQUALS,
          Matcher.Operator.DIFFERS,
          Matcher.Operator.MISMATCHES);

  private static final List<String> OR_SILENT = List.of("or", "silent");
  private static final List<String> BEFORE_OR_SILENT = List.of("for", "keep_firing_for");
  private static final List<String> AFTER_OR_SILENT =
      List.of("within", "width", "tolerate", "allow", "every", "without");

  private final Cursor cursor;

  /** Whether some version has accepted the text, so that its patterns need no check. */
  private final boolean wasAccepted;

  private int operands;
  private long stepsToCompile;

  ExpressionParser(Cursor cursor, boolean wasAccepted) {
    this.cursor = cursor;
    this.wasAccepted = wasAccepted;
  }

  Syntax expression() {
    return expression(Precedence.OR);
  }

  /** Reads on for as long as the operators bind at least this tightly. */
  private Syntax expression(Precedence least) {
    Syntax left = operand();
    for (Operator next = nextOperator();
        next != null && Precedence.of(next).compareTo(least) >= 0 && !seesOrSilentAfter(left);
        next = nextOperator()) {
      cursor.skip(next.symbol());
      boolean bool = next.kind() == Operator.Kind.FILTER && cursor.takeKeyword("bool");
      Matching matching = matching();
      Precedence own = Precedence.of(next);
      Syntax right = expression(next == Operator.POWER ? own : own.tighter());
      Operator operator = bool ? Operator.of(next.symbol() + " bool") : next;
      left = new Infix(left.column(), operator, left, right, matching);
    }
    return left;
  }

  /** After a condition, those words are a clause. An accepted query may mean a metric by them. */
  private boolean seesOrSilentAfter(Syntax left) {
    return cursor.seesClause(OR_SILENT, AFTER_OR_SILENT)
        ? (wasAccepted ? Liveness.saysTargetIsDown(left) : Shapes.isCondition(left))
        : !wasAccepted
            && cursor.seesClause(OR_SILENT, BEFORE_OR_SILENT)
            && Shapes.isCondition(left);
  }

  private @Nullable Operator nextOperator() {
    return Stream.concat(
            SYMBOLS.stream().filter(cursor::seesSymbol),
            SET_OPERATORS.stream().filter(cursor::seesKeyword))
        .findFirst()
        .map(Operator::of)
        .orElse(null);
  }

  private Matching matching() {
    LabelChoice on = labelChoice("on", "ignoring");
    if (on == null) {
      return Matching.DEFAULT;
    }
    for (Cardinality many : List.of(Cardinality.GROUP_LEFT, Cardinality.GROUP_RIGHT)) {
      if (cursor.takeKeyword(many.name())) {
        return new Matching(on, many, cursor.seesSymbol("(") ? labels() : List.of());
      }
    }
    return Matching.oneToOne(on);
  }

  private Syntax operand() {
    int column = cursor.column();
    int before = operands;
    if (++operands > MAX_OPERANDS) {
      throw new QuerySyntaxException(column, "a query can have at most " + MAX_OPERANDS + " parts");
    } else if (cursor.takeSymbol("+")) {
      return expression(Precedence.POWER);
    } else if (cursor.takeSymbol("-")) {
      return negated(column, expression(Precedence.POWER));
    } else if (cursor.takeSymbol("(")) {
      Syntax inner = expression();
      cursor.expectSymbol(")");
      return maybeSubquery(column, inner, before);
    } else if (cursor.seesNumber()) {
      return new Literal(column, cursor.number("a number"));
    } else if (cursor.seesString()) {
      return new Syntax.Text(column, cursor.string("a string"));
    } else if (cursor.seesSymbol("{")) {
      return seriesNamedByLabel(column);
    }
    String name = cursor.identifier("a metric, an aggregate or a number");
    boolean keepsZero = name.equalsIgnoreCase(Reduce.COUNT_OR_ZERO);
    Aggregate aggregate = keepsZero ? Aggregate.COUNT : Aggregate.named(name);
    LabelChoice by = aggregate == null ? null : labelChoice("by", "without");
    if (aggregate != null && (by != null || cursor.seesSymbol("("))) {
      Reduce reduce = aggregate(column, aggregate, by);
      if (keepsZero && !Shapes.isCondition(reduce.operand())) {
        throw reduce.refusal(name + " is of a condition: write count(...) or vector(0)");
      }
      return maybeSubquery(column, keepsZero ? reduce.with(Syntax.Zero.KEPT) : reduce, before);
    }
    if (name.equals("count_values")) {
      throw new QuerySyntaxException(
          column,
          "count_values is not supported: write count by (label) (...), or count(m == VALUE)");
    }
    return cursor.seesSymbol("(")
        ? maybeSubquery(column, call(column, name), before)
        : series(column, name, selector());
  }

  private static Syntax negated(int column, Syntax operand) {
    if (operand instanceof Literal literal) {
      return new Literal(column, literal.value().negate());
    }
    Literal minusOne = new Literal(column, BigDecimal.ONE.negate());
    return new Infix(column, Operator.MULTIPLY, minusOne, operand, Matching.DEFAULT);
  }

  /** A subquery counts as one part, since what it has inside is a query of its own. */
  private Syntax maybeSubquery(int column, Syntax inner, int operandsBefore) {
    if (!cursor.seesSymbol("[") && !cursor.seesSymbol("{")) {
      return inner;
    }
    Selector tests = selector();
    cursor.expectSymbol("[");
    Duration window = cursor.duration();
    if (!cursor.takeSymbol(":")) {
      throw cursor.expected(
          "\":\", since a window over an expression is written [5m:] or [5m:30s]");
    }
    operands = operandsBefore + 1;
    return subquery(column, inner, tests, window);
  }

  /** Reads what follows the colon. */
  private Syntax subquery(int column, Syntax inner, Selector tests, Duration window) {
    Duration step = cursor.seesSymbol("]") ? Duration.ZERO : cursor.duration();
    cursor.expectSymbol("]");
    Duration offset = offset();
    String name = cursor.takeKeyword("as") ? cursor.string("a name in quotes") : "";
    boolean isInFull = cursor.takeKeyword("in");
    if (isInFull && !cursor.takeKeyword("full")) {
      throw cursor.expected("\"full\"");
    }
    return new Syntax.Subquery(column, inner, tests, window, step, offset, name, isInFull);
  }

  private Reduce aggregate(int column, Aggregate aggregate, @Nullable LabelChoice before) {
    cursor.expectSymbol("(");
    Literal parameter = parameter(aggregate);
    Syntax operand = expression();
    cursor.expectSymbol(")");
    LabelChoice by = before == null ? labelChoice("by", "without") : before;
    return new Reduce(column, aggregate, parameter, by == null ? LabelChoice.NONE : by, operand);
  }

  private @Nullable Literal parameter(Aggregate aggregate) {
    int column = cursor.column();
    BigDecimal value;
    if (aggregate == Aggregate.QUANTILE) {
      value = cursor.number("a quantile from 0 to 1, such as 0.99");
      Constants.checkQuantile(new Literal(column, value));
    } else if (aggregate.isRanking()) {
      value = cursor.number("how many to list, such as 5");
      double k = value.doubleValue();
      if (k < 1 || k > TopK.MAX_K || k != Math.rint(k)) {
        throw new QuerySyntaxException(column, "expected a whole number from 1 to " + TopK.MAX_K);
      }
    } else {
      return null;
    }
    cursor.expectSymbol(",");
    return new Literal(column, value);
  }

  private Apply call(int column, String function) {
    List<Syntax> arguments = new ArrayList<>();
    list("(", ")", () -> arguments.add(expression()));
    if (function.equals("label_replace") && setsFixedLabel(arguments)) {
      operands -= arguments.size() - 1;
    }
    return new Apply(column, function, List.copyOf(arguments));
  }

  /** This is how a recording rule's label is written out. It is cheap, so it is one part. */
  static boolean setsFixedLabel(List<Syntax> arguments) {
    List<String> texts =
        arguments.stream()
            .skip(1)
            .filter(Syntax.Text.class::isInstance)
            .map(text -> ((Syntax.Text) text).value())
            .toList();
    return arguments.size() == 5
        && texts.size() == 4
        && !texts.get(1).contains("$")
        && texts.get(2).equals(texts.get(0))
        && texts.get(3).equals(".*");
  }

  private Syntax seriesNamedByLabel(int column) {
    List<Matcher> matchers = new ArrayList<>(selector().matchers());
    for (Matcher matcher : matchers) {
      String metric = matcher.onlyValue();
      if (matcher.label().equals("__name__") && metric != null) {
        matchers.remove(matcher);
        return series(column, metric, new Selector(matchers));
      }
    }
    throw new QuerySyntaxException(
        column, "write the metric's name before the braces, and one query for each metric");
  }

  private Syntax series(int column, String metric, Selector selector) {
    boolean isOfAlerts = metric.equals(Syntax.Alerts.NAME);
    Syntax present =
        isOfAlerts
            ? new Syntax.Alerts(column, selector)
            : new Series(column, metric, selector, Duration.ZERO, Duration.ZERO);
    Duration window = Duration.ZERO;
    if (cursor.takeSymbol("[")) {
      window = cursor.duration();
      // A subquery of a selector that gives no step reads each sample, as its window does.
      if ((cursor.takeSymbol(":") && !cursor.seesSymbol("]")) || isOfAlerts) {
        return subquery(column, present, new Selector(List.of()), window);
      }
      cursor.expectSymbol("]");
    }
    Duration offset = offset();
    // An earlier release may have stored this of a server's series, and its catalog must still
    // open.
    if (isOfAlerts && !offset.isZero() && !wasAccepted) {
      throw present.refusal("give it a window too, as in last_over_time(ALERTS[1m] offset 1h)");
    }
    return offset.isZero() && isOfAlerts
        ? present
        : new Series(column, metric, selector, window, offset);
  }

  private Duration offset() {
    Duration offset = cursor.takeKeyword("offset") ? cursor.durationOrZero() : Duration.ZERO;
    if (cursor.seesSymbol("@")) {
      throw new QuerySyntaxException(cursor.column(), "a query is about now: use offset, not @");
    }
    return offset;
  }

  /** Null if neither word comes next, with a bracket after it. */
  private @Nullable LabelChoice labelChoice(String only, String allBut) {
    if (cursor.takeKeywordBeforeBracket(only)) {
      return LabelChoice.only(labels());
    }
    return cursor.takeKeywordBeforeBracket(allBut) ? LabelChoice.allBut(labels()) : null;
  }

  private List<String> labels() {
    SortedSet<String> labels = new TreeSet<>();
    list(
        "(",
        ")",
        () -> {
          if (labels.size() == MAX_LABELS) {
            throw cursor.expected("at most " + MAX_LABELS + " labels");
          }
          labels.add(cursor.name("a label's name"));
        });
    return List.copyOf(labels);
  }

  Selector selector() {
    List<Matcher> matchers = new ArrayList<>();
    if (cursor.seesSymbol("{")) {
      list(
          "{",
          "}",
          () -> {
            if (matchers.size() == MAX_MATCHERS) {
              throw cursor.expected("at most " + MAX_MATCHERS + " matchers");
            }
            matchers.add(matcher());
          });
    }
    return new Selector(matchers);
  }

  private Matcher matcher() {
    boolean isQuoted = cursor.seesString();
    String label = cursor.name("a label's name");
    if (isQuoted && (cursor.seesSymbol(",") || cursor.seesSymbol("}"))) {
      return new Matcher("__name__", Matcher.Operator.EQUALS, label);
    }
    for (Matcher.Operator operator : MATCHER_OPERATORS) {
      if (cursor.takeSymbol(operator.symbol())) {
        int column = cursor.column();
        Matcher matcher = new Matcher(label, operator, cursor.string("a value in quotes"));
        if (!wasAccepted) {
          checkPattern(matcher, column);
        }
        return matcher;
      }
    }
    throw cursor.expected("=, !=, =~ or !~");
  }

  private void checkPattern(Matcher matcher, int column) {
    stepsToCompile += matcher.stepsToCompile();
    if (stepsToCompile > Matcher.MAX_STEPS_TO_COMPILE) {
      throw new QuerySyntaxException(
          column,
          "it costs too much to compile the regular expressions; use fewer and shorter ones, without \\p, or list the values as a|b|c");
    }
    QuerySyntaxException.at(column, matcher::instructions);
  }

  /** Items with commas between them, and perhaps one after the last. */
  private void list(String opening, String closing, Runnable readItem) {
    cursor.expectSymbol(opening);
    while (!cursor.takeSymbol(closing)) {
      readItem.run();
      if (!cursor.seesSymbol(closing) && !cursor.takeSymbol(",")) {
        throw cursor.expected("\",\" or \"" + closing + "\"");
      }
    }
  }
}
