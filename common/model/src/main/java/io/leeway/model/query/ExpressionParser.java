package io.leeway.model.query;

import com.google.re2j.PatternSyntaxException;
import io.leeway.model.metric.Threshold;
import io.leeway.model.query.Matcher.Operator;
import io.leeway.model.reduction.Count;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the part of a query that is spelled as in PromQL.
 *
 * <pre>
 * expression = call ["/" call]
 * call       = aggregate [by] "(" [number ","] metric [selector] [threshold] ")" [by]
 * by         = "by" "(" label {"," label} ")"
 * selector   = "{" [matcher {"," matcher} [","]] "}"
 * matcher    = label ("=" | "!=" | "=~" | "!~") string
 * threshold  = ("&gt;" | "&gt;=" | "&lt;" | "&lt;=") number
 * </pre>
 */
final class ExpressionParser {
  private static final int MAX_GROUP_LABELS = 8;
  private static final int MAX_MATCHERS = 16;

  /** Longer symbols come before their prefixes. */
  private static final List<Operator> OPERATORS =
      List.of(Operator.MATCHES, Operator.EQUALS, Operator.DIFFERS, Operator.MISMATCHES);

  private final Cursor cursor;

  ExpressionParser(Cursor cursor) {
    this.cursor = cursor;
  }

  Expression expression() {
    int firstColumn = cursor.column();
    Expression first = call();
    if (!cursor.takeSymbol("/")) {
      return first;
    }
    int secondColumn = cursor.column();
    Expression second = call();
    if (first.aggregate() != Aggregate.SUM || second.aggregate() != Aggregate.SUM) {
      throw new QuerySyntaxException(
          first.aggregate() != Aggregate.SUM ? firstColumn : secondColumn,
          "expected sum, since only a sum can be divided, and only by a sum");
    }
    if (!first.by().equals(second.by())) {
      throw new QuerySyntaxException(secondColumn, "expected the same \"by\" on both sums");
    }
    List<Term> terms = List.of(first.terms().get(0), second.terms().get(0));
    return new Expression(Aggregate.SUM, terms, first.by());
  }

  /** Null if no comparison comes next. */
  @Nullable Threshold threshold() {
    for (Threshold.Operator operator : Threshold.Operator.values()) {
      if (cursor.takeSymbol(operator.symbol())) {
        return new Threshold(operator, cursor.number("a threshold").doubleValue());
      }
    }
    return null;
  }

  private Expression call() {
    Aggregate aggregate = aggregate();
    List<String> by = by();
    cursor.expectSymbol("(");
    Term term =
        switch (aggregate) {
          case SUM, AVG -> term(Reduction.SUM);
          case MIN -> term(Reduction.MIN);
          case MAX -> term(Reduction.MAX);
          case QUANTILE -> term(quantile());
          case TOPK -> term(top(1));
          case BOTTOMK -> term(top(-1));
          case COUNT -> count();
        };
    cursor.expectSymbol(")");
    return new Expression(aggregate, List.of(term), by.isEmpty() ? by() : by);
  }

  private Aggregate aggregate() {
    for (Aggregate aggregate : Aggregate.values()) {
      if (cursor.takeWord(aggregate.toString())) {
        return aggregate;
      }
    }
    throw cursor.expected("one of " + Arrays.toString(Aggregate.values()));
  }

  private List<String> by() {
    if (!cursor.takeWord("by")) {
      return List.of();
    }
    SortedSet<String> labels = new TreeSet<>();
    cursor.expectSymbol("(");
    do {
      if (labels.size() == MAX_GROUP_LABELS) {
        throw cursor.expected("at most " + MAX_GROUP_LABELS + " labels");
      }
      labels.add(cursor.identifier("a label's name"));
    } while (cursor.takeSymbol(","));
    cursor.expectSymbol(")");
    return List.copyOf(labels);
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

  private TopK top(int direction) {
    int column = cursor.column();
    double k = cursor.number("how many to list, such as 5").doubleValue();
    if (k < 1 || k > TopK.MAX_K || k != Math.rint(k)) {
      throw new QuerySyntaxException(column, "expected a whole number from 1 to " + TopK.MAX_K);
    }
    cursor.expectSymbol(",");
    return new TopK((int) k, direction);
  }

  private Term count() {
    String metric = cursor.identifier("a metric's name");
    Selector selector = selector();
    Threshold threshold = threshold();
    if (threshold == null) {
      throw cursor.expected("what to count, such as \"> 5\"");
    }
    return new Term(new Count(threshold), metric, selector);
  }

  private Term term(Reduction reduction) {
    return new Term(reduction, cursor.identifier("a metric's name"), selector());
  }

  Selector selector() {
    List<Matcher> matchers = new ArrayList<>();
    if (cursor.takeSymbol("{")) {
      while (!cursor.takeSymbol("}")) {
        if (matchers.size() == MAX_MATCHERS) {
          throw cursor.expected("at most " + MAX_MATCHERS + " matchers");
        }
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
}
