package io.leeway.model.query;

import io.leeway.model.formula.Calendar;
import io.leeway.model.query.Syntax.Apply;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.WindowCall;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** PromQL's functions: those that can be used, their arguments, and advice about the others. */
final class Functions {
  private static final String USE_BUCKETS =
      "use the histogram's NAME_bucket, NAME_sum and NAME_count series";

  private static final Map<String, String> ADVICE =
      Map.ofEntries(
          Map.entry("quantile_over_time", "use histogram_quantile, or max_over_time"),
          Map.entry("avg_or_zero_over_time", "give it a subquery, as in sum(m)[1h:1m]"),
          Map.entry("timestamp", "a server whose values are old is reported as missing"),
          Map.entry("holt_winters", "use predict_linear or avg_over_time"),
          Map.entry("histogram_count", USE_BUCKETS),
          Map.entry("histogram_sum", USE_BUCKETS),
          Map.entry("histogram_avg", USE_BUCKETS),
          Map.entry("histogram_fraction", USE_BUCKETS));

  private Functions() {}

  /** Null unless it is a function of a window. */
  static WindowCall.@Nullable Function overWindow(Apply call) {
    return Arrays.stream(WindowCall.Function.values())
        .filter(function -> function.text().equals(call.function()))
        .findAny()
        .orElse(null);
  }

  /** Refuses the call unless it is of a function of present values. */
  static Call.Function ofValues(Apply call) {
    String advice =
        ADVICE.getOrDefault(
            call.function(),
            "use one of " + Arrays.toString(Aggregate.values()) + ", or see docs/queries.md");
    return Arrays.stream(Call.Function.values())
        .filter(function -> function != Call.Function.ABOVE)
        .filter(function -> function.text().equals(call.function()))
        .findAny()
        .orElseThrow(() -> call.refusal(call.function() + " is not supported: " + advice));
  }

  /** With defaults filled in. Refuses an unknown function, or the wrong number of arguments. */
  static List<Syntax> argumentsOf(Apply call) {
    List<Syntax> given = call.operands();
    if (Shapes.isCallOf(call, "round") && given.size() == 1) {
      return List.of(given.get(0), new Syntax.Literal(call.column(), BigDecimal.ONE));
    } else if (Calendar.has(call.function()) && given.isEmpty()) {
      Syntax now = new Apply(call.column(), "time", List.of());
      return List.of(new Apply(call.column(), "vector", List.of(now)));
    }
    int wanted = arityOf(call);
    if (given.size() != wanted) {
      throw call.refusal(
          "%s takes %d argument%s".formatted(call.function(), wanted, wanted == 1 ? "" : "s"));
    }
    return given;
  }

  /** The arguments after the first, which must be strings. */
  static List<String> textsOf(Apply call) {
    List<String> texts = new ArrayList<>();
    for (Syntax argument : call.operands().subList(1, call.operands().size())) {
      if (!(argument instanceof Syntax.Text text)) {
        throw argument.refusal("expected a string in quotes");
      }
      texts.add(text.value());
    }
    return texts;
  }

  private static int arityOf(Apply call) {
    return switch (call.function()) {
      case "sort", "sort_desc", "absent_over_time" -> 1;
      case "histogram_quantile", "predict_linear" -> 2;
      case "label_replace" -> 5;
      case "label_join" -> Math.max(3, call.operands().size());
      default ->
          overWindow(call) == null && !Calendar.has(call.function())
              ? ofValues(call).parameters().size()
              : 1;
    };
  }
}
