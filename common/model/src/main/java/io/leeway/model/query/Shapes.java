package io.leeway.model.query;

import io.leeway.model.formula.Calendar;
import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.model.query.Syntax.Series;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.PackedLabels;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What can be told of an expression from its text. */
final class Shapes {
  /** These ask about all the servers' series at once, though an agent has them too. */
  private static final Set<String> FLEET_WIDE =
      Set.of("scalar", "vector", "absent", "absent_over_time", "histogram_quantile");

  private Shapes() {}

  /** Whether its value is a number without labels. */
  static boolean isScalar(Syntax syntax) {
    return syntax instanceof Syntax.Literal
        || isCallOf(syntax, "time")
        || isCallOf(syntax, "scalar")
        || (syntax instanceof Infix infix && isScalar(infix.left()) && isScalar(infix.right()));
  }

  static boolean isCallOf(Syntax syntax, String function) {
    return syntax instanceof Apply call && call.function().equals(function);
  }

  static boolean sorts(Syntax syntax) {
    return isCallOf(syntax, "sort") || isCallOf(syntax, "sort_desc");
  }

  /** Whether each of its series depends on one server only, so that agents can evaluate it. */
  static boolean isPerServer(Syntax syntax, Schema schema) {
    return syntax.parts().allMatch(part -> staysOnServer(part, schema));
  }

  private static boolean staysOnServer(Syntax syntax, Schema schema) {
    if (syntax instanceof Reduce reduce) {
      return reduce.parameter() == null
          && reduce.zero() != Syntax.Zero.KEPT
          && schema.keepsServersApart(reduce.by());
    } else if (syntax instanceof Infix infix) {
      return schema.keepsServersApart(infix.matching().on()) || joinsSeriesOfOneServer(infix);
    } else if (isCallOf(syntax, "histogram_quantile")) {
      return isOfEachClassicHistogram(syntax);
    }
    return !replaces(syntax, Schema.INSTANCE)
        && !Subqueries.isLookup(syntax)
        && !(syntax instanceof Apply call
            && (FLEET_WIDE.contains(call.function()) || Calendar.has(call.function())));
  }

  /** Returns true if every selector names the same server, and the result keeps that name. */
  private static boolean joinsSeriesOfOneServer(Infix infix) {
    boolean keepsInstance =
        infix.operator().kind() == Operator.Kind.SET
            || infix.matching().cardinality() != Matching.Cardinality.ONE_TO_ONE;
    if (!keepsInstance || labelsOf(infix.left()) != null || labelsOf(infix.right()) != null) {
      return false;
    }
    List<String> servers =
        infix
            .parts()
            .filter(Series.class::isInstance)
            .map(part -> serverOf((Series) part))
            .distinct()
            .toList();
    return servers.size() == 1 && !servers.contains("");
  }

  private static String serverOf(Series series) {
    return series.selector().matchers().stream()
        .filter(test -> test.label().equals(Schema.INSTANCE))
        .flatMap(test -> Stream.ofNullable(test.onlyValue()))
        .findFirst()
        .orElse("");
  }

  static boolean isOfEachClassicHistogram(Syntax quantile) {
    return quantile.operands().size() == 2
        && labelsOf(quantile.operands().get(1)) == null
        && quantile
            .parts()
            .allMatch(
                part ->
                    !(part instanceof Series series)
                        || series.metric().contains(Normalizer.BUCKETS));
  }

  /** Whether it asks if something holds, which makes a query an alert. */
  static boolean isCondition(Syntax syntax) {
    if (!(syntax instanceof Infix infix)) {
      return isCallOf(syntax, "absent") || isCallOf(syntax, "absent_over_time");
    }
    return switch (infix.operator().kind()) {
      case FILTER -> true;
      case BOOL -> false;
      case SET -> isCondition(infix.left()) || isCondition(infix.right());
      // Rules often multiply a condition by an info metric, to add labels to the alert.
      case ARITHMETIC ->
          infix.matching().cardinality() == Matching.Cardinality.GROUP_LEFT
              && isCondition(infix.left());
    };
  }

  /** Whether some series in it is not inside an aggregate that lists its labels. */
  static boolean hasUnaggregatedSeries(Syntax syntax) {
    if (syntax instanceof Reduce reduce && reduce.by().mode() == LabelChoice.Mode.ONLY) {
      return false;
    }
    return syntax instanceof Series
        || syntax.operands().stream().anyMatch(Shapes::hasUnaggregatedSeries);
  }

  /** The labels that it tests or groups by. */
  static List<String> namedLabels(Syntax syntax) {
    return syntax.parts().flatMap(Shapes::labelsNamedBy).distinct().toList();
  }

  static Stream<String> labelsNamedBy(Syntax part) {
    if (part instanceof Series series) {
      return series.selector().matchers().stream().map(Matcher::label);
    } else if (part instanceof Infix infix) {
      // In a query of declared metrics, "id" is taken for the server's wherever it stands.
      Matching matching = infix.matching();
      return Stream.concat(matching.on().labels().stream(), matching.copied().stream())
          .filter(Schema.ID::equals);
    }
    return part instanceof Reduce reduce ? reduce.by().labels().stream() : Stream.empty();
  }

  /** Whether every series of a per-server expression still has this label of its server. */
  static boolean keepsServerLabel(Syntax syntax, String label) {
    if (syntax instanceof Reduce reduce) {
      return reduce.by().keeps(label) && keepsServerLabel(reduce.operand(), label);
    } else if (syntax instanceof Infix infix && infix.operator() != Operator.OR) {
      Syntax origin = originOf(label, infix);
      return origin != null && keepsServerLabel(origin, label);
    } else if (syntax instanceof Syntax.Subquery past) {
      return keepsServerLabel(past.inner(), label);
    }
    return !replaces(syntax, label)
        && !(isCallOf(syntax, "histogram_quantile") && label.equals(HistogramQuantile.EDGE))
        && syntax.operands().stream().allMatch(operand -> keepsServerLabel(operand, label));
  }

  /** The operand from which an operator's result takes a label. Null if it drops the label. */
  private static @Nullable Syntax originOf(String label, Infix infix) {
    if (isScalar(infix.left())) {
      return infix.right();
    }
    return infix.operator().kind() == Operator.Kind.SET
        ? infix.left()
        : infix.matching().originOf(label, infix.left(), infix.right());
  }

  /** Whether it is a call of {@code label_replace} or {@code label_join} that sets this label. */
  static boolean replaces(Syntax syntax, String label) {
    return relabels(syntax)
        && syntax.operands().size() > 1
        && syntax.operands().get(1) instanceof Syntax.Text target
        && target.value().equals(label);
  }

  static boolean relabels(Syntax syntax) {
    return isCallOf(syntax, "label_replace") || isCallOf(syntax, "label_join");
  }

  /** The labels that its result has. Null if they depend on the series that servers have. */
  static @Nullable List<String> labelsOf(Syntax syntax) {
    if (syntax instanceof Reduce reduce) {
      return reduce.aggregate().isRanking() ? labelsOf(reduce.operand()) : groupingOf(reduce);
    } else if (syntax instanceof Infix infix) {
      return labelsOfResult(infix);
    } else if (syntax instanceof Syntax.Subquery subquery) {
      return labelsOf(subquery.inner());
    } else if (isCallOf(syntax, PackedLabels.NAME) || syntax instanceof Syntax.Alerts) {
      return null;
    } else if (isCallOf(syntax, "histogram_quantile") && syntax.operands().size() > 1) {
      LabelChoice allButEdge = LabelChoice.allBut(List.of(HistogramQuantile.EDGE));
      return keep(allButEdge, labelsOf(syntax.operands().get(1)));
    } else if (syntax instanceof Apply call && !call.operands().isEmpty()) {
      List<String> labels = labelsOf(call.operands().get(0));
      boolean relabels = relabels(call) && call.operands().size() > 1;
      return relabels && call.operands().get(1) instanceof Syntax.Text target
          ? union(labels, List.of(target.value()))
          : labels;
    }
    return syntax instanceof Series ? null : List.of();
  }

  /**
   * The labels by which an aggregate groups. Null if they depend on the series that servers have.
   */
  static @Nullable List<String> groupingOf(Reduce reduce) {
    return keep(reduce.by(), labelsOf(reduce.operand()));
  }

  private static @Nullable List<String> labelsOfResult(Infix infix) {
    List<String> left = labelsOf(infix.left());
    List<String> right = labelsOf(infix.right());
    Matching matching = infix.matching();
    if (isScalar(infix.left()) || isScalar(infix.right())) {
      return isScalar(infix.left()) ? right : left;
    } else if (infix.operator().kind() == Operator.Kind.SET) {
      return infix.operator() == Operator.OR ? union(left, right) : left;
    }
    return switch (matching.cardinality()) {
      case ONE_TO_ONE -> keep(matching.on(), left == null ? right : left);
      case GROUP_LEFT -> union(left, matching.copied());
      case GROUP_RIGHT -> union(right, matching.copied());
    };
  }

  private static @Nullable List<String> keep(LabelChoice choice, @Nullable List<String> labels) {
    if (choice.mode() == LabelChoice.Mode.ONLY) {
      return choice.labels();
    }
    return labels == null ? null : labels.stream().filter(choice::keeps).toList();
  }

  static @Nullable List<String> union(@Nullable List<String> one, @Nullable List<String> other) {
    if (one == null || other == null) {
      return null;
    }
    return Stream.concat(one.stream(), other.stream()).distinct().sorted().toList();
  }
}
