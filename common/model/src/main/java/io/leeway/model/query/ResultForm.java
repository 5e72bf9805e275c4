package io.leeway.model.query;

import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.protocol.expression.Operator;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What Prometheus's result of an expression has, and Leeway's answer leaves out. */
public final class ResultForm {
  private static final Set<String> KEEP_THE_NAME =
      Set.of("sort", "sort_desc", "last_over_time", "label_replace");

  private ResultForm() {}

  public static boolean isScalar(Syntax syntax) {
    return Shapes.isScalar(syntax);
  }

  /** Returns 1 if the series are to be in ascending order, -1 if descending, and otherwise 0. */
  public static int sortOrderOf(Syntax syntax) {
    return Boolean.compare(Shapes.isCallOf(syntax, "sort"), Shapes.isCallOf(syntax, "sort_desc"));
  }

  /** Returns the metric's name that every series of the result has, or null if there is none. */
  public static @Nullable String nameOf(Syntax syntax) {
    if (syntax instanceof Syntax.Series series) {
      return series.metric();
    } else if (syntax instanceof Reduce reduce) {
      return reduce.aggregate().isRanking() ? nameOf(reduce.operand()) : null;
    } else if (syntax instanceof Apply call) {
      return KEEP_THE_NAME.contains(call.function()) ? nameOf(call.operands().get(0)) : null;
    }
    return syntax instanceof Infix infix ? nameOfResult(infix) : null;
  }

  /** Returns whether each series of a result is one server's, if only through a window's past. */
  public static boolean keepsInstance(Expression expression) {
    return keepsServerLabel(expression, Schema.INSTANCE)
        || (!expression.lookups().isEmpty()
            && Shapes.keepsServerLabel(expression.syntax(), Schema.INSTANCE));
  }

  /** Returns whether each series of the result is one server's, and has this label of it. */
  public static boolean keepsServerLabel(Expression expression, String label) {
    Syntax listed =
        expression.syntax() instanceof Reduce top && top.aggregate().isRanking()
            ? top.operand()
            : expression.syntax();
    return Shapes.isPerServer(listed, expression.schema())
        && Shapes.keepsServerLabel(listed, label);
  }

  private static @Nullable String nameOfResult(Infix infix) {
    String left = nameOf(Shapes.isScalar(infix.left()) ? infix.right() : infix.left());
    return switch (infix.operator().kind()) {
      case ARITHMETIC, BOOL -> null;
      case SET ->
          infix.operator() != Operator.OR || Objects.equals(left, nameOf(infix.right()))
              ? left
              : null;
      case FILTER ->
          switch (infix.matching().cardinality()) {
            case ONE_TO_ONE -> infix.matching().on().keeps("__name__") ? left : null;
            case GROUP_LEFT -> left;
            case GROUP_RIGHT -> nameOf(infix.right());
          };
    };
  }
}
