package io.leeway.core.query;

import com.google.re2j.PatternSyntaxException;
import io.leeway.core.query.Matcher.Operator;
import io.leeway.core.reduction.Quantile;
import io.leeway.core.reduction.Reduction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads a query by recursive descent.
 *
 * <pre>
 * query    = aggregate "(" [number ","] metric [selector] ")" bound ["every" number ("ms" | "s")]
 * selector = "{" [matcher {"," matcher} [","]] "}"
 * matcher  = label ("=" | "!=" | "=~" | "!~") string
 * bound    = ("within" | "width") amount ["or" amount]
 * amount   = number ["%"]
 * </pre>
 */
final class QueryParser {
  private static final int LONGEST_QUERY = 16_384;
  private static final long SHORTEST_EVERY_MS = 200;
  private static final long LONGEST_EVERY_MS = 3_600_000;

  /** Longer symbols come before their prefixes. */
  private static final List<Operator> OPERATORS =
      List.of(Operator.MATCHES, Operator.EQUALS, Operator.DIFFERS, Operator.MISMATCHES);

  private final Cursor cursor;

  QueryParser(String text) {
    if (text.length() > LONGEST_QUERY) {
      throw new QuerySyntaxException(
          LONGEST_QUERY, "a query can have at most " + LONGEST_QUERY + " characters");
    }
    this.cursor = new Cursor(text);
  }

  Query query() {
    Aggregate aggregate = aggregate();
    Term term = term(aggregate);
    Bound bound = bound();
    long everyUs = cursor.takeWord("every") ? everyUs() : Query.EVERY_BEAT;
    if (!cursor.atEnd()) {
      throw cursor.expected("the end of the query");
    }
    return new Query(aggregate, term, bound, everyUs);
  }

  private Aggregate aggregate() {
    for (Aggregate aggregate : Aggregate.values()) {
      if (cursor.takeWord(aggregate.toString())) {
        return aggregate;
      }
    }
    throw cursor.expected("one of " + Arrays.toString(Aggregate.values()));
  }

  private Term term(Aggregate aggregate) {
    cursor.expectSymbol("(");
    Reduction reduction =
        switch (aggregate) {
          case SUM, AVG -> Reduction.SUM;
          case MIN -> Reduction.MIN;
          case MAX -> Reduction.MAX;
          case QUANTILE -> quantile();
        };
    String metric = cursor.identifier("a metric's name");
    Selector selector = selector();
    cursor.expectSymbol(")");
    return new Term(reduction, metric, selector);
  }

  private Quantile quantile() {
    int column = cursor.column();
    BigDecimal q = cursor.number("a quantile from 0 to 1, such as 0.99");
    if (q.signum() < 0 || q.compareTo(BigDecimal.ONE) > 0) {
      throw new QuerySyntaxException(column, "a quantile is from 0 to 1: write 0.99 for the 99th");
    }
    cursor.expectSymbol(",");
    return new Quantile(q);
  }

  Selector loneSelector() {
    Selector selector = selector();
    if (!cursor.atEnd()) {
      throw cursor.expected("the end of the selector");
    }
    return selector;
  }

  private Selector selector() {
    List<Matcher> matchers = new ArrayList<>();
    if (cursor.takeSymbol("{")) {
      while (!cursor.takeSymbol("}")) {
        matchers.add(matcher());
        if (cursor.takeSymbol("}")) {
          break;
        }
        if (!cursor.takeSymbol(",")) {
          throw cursor.expected("\",\" or \"}\"");
        }
      }
    }
    return new Selector(matchers);
  }

  private Matcher matcher() {
    String label = cursor.identifier("a label's name");
    for (Operator operator : OPERATORS) {
      if (cursor.takeSymbol(operator.symbol())) {
        int column = cursor.column();
        try {
          return new Matcher(label, operator, cursor.string("a value in quotes"));
        } catch (PatternSyntaxException e) {
          throw new QuerySyntaxException(column, "a bad regular expression: " + e.getDescription());
        }
      }
    }
    throw cursor.expected("=, !=, =~ or !~");
  }

  private Bound bound() {
    boolean endToEnd = cursor.takeWord("width");
    if (!endToEnd && !cursor.takeWord("within")) {
      throw cursor.expected("a bound, such as \"within 1%\", \"within 0.5\" or \"width 1\"");
    }
    double absolute = 0;
    double relative = 0;
    do {
      int column = cursor.column();
      BigDecimal amount = cursor.number("a number");
      if (amount.signum() <= 0) {
        throw new QuerySyntaxException(column, "a bound must be more than zero");
      }
      if (cursor.takeSymbol("%")) {
        relative = Math.max(relative, amount.movePointLeft(2).doubleValue());
      } else {
        absolute = Math.max(absolute, amount.doubleValue());
      }
    } while (cursor.takeWord("or"));
    return endToEnd ? new Bound(absolute / 2, relative / 2) : new Bound(absolute, relative);
  }

  private long everyUs() {
    int column = cursor.column();
    BigDecimal amount = cursor.number("a time, such as 450ms");
    boolean inMillis = cursor.takeWord("ms");
    if (!inMillis && !cursor.takeWord("s")) {
      throw cursor.expected("\"ms\" or \"s\"");
    }
    double millis = (inMillis ? amount : amount.movePointRight(3)).doubleValue();
    if (millis < SHORTEST_EVERY_MS || millis > LONGEST_EVERY_MS) {
      throw new QuerySyntaxException(column, "\"every\" must be between 200ms and an hour");
    }
    return (long) millis * 1_000;
  }
}
