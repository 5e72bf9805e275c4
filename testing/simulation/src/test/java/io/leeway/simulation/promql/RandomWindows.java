package io.leeway.simulation.promql;

import io.leeway.simulation.promql.RandomPromql.Question;
import io.leeway.simulation.trial.SeededRandom;
import java.util.List;

/** Random PromQL about {@link RandomHistories}, in the forms that dashboards and rules use. */
final class RandomWindows {
  /** This stands for the window of a function of the steps between samples. */
  private static final String OF_STEPS = "[STEPS]";

  /** This stands for the window of a function of the samples themselves. */
  private static final String OF_SAMPLES = "[SAMPLES]";

  private final SeededRandom random;

  RandomWindows(SeededRandom random) {
    this.random = random;
  }

  /** Gives lengths in seconds to the windows of a question from {@link #next}. */
  static Question withWindows(Question question, int ofSteps, int ofSamples) {
    String ranked = question.ranked();
    return new Question(
        withWindows(question.text(), ofSteps, ofSamples),
        ranked == null ? null : withWindows(ranked, ofSteps, ofSamples));
  }

  private static String withWindows(String text, int ofSteps, int ofSamples) {
    return text.replace(OF_STEPS, "[" + ofSteps + "s]").replace(OF_SAMPLES, "[" + ofSamples + "s]");
  }

  Question next() {
    String by = pick("", "", " by (site)", " by (code)", " by (instance)");
    if (random.of(0.1)) {
      String ranked = random.of(0.5) ? ofEachSeries() : "sum by (code, site) (" + window() + ")";
      return new Question(pick("topk", "bottomk") + "(2, " + ranked + ")", ranked);
    }
    String value =
        switch (random.count(0, 7)) {
          case 0 -> ofEachSeries();
          case 1 -> "count" + by + " (" + condition(ofEachSeries()) + ")";
          case 2, 3 -> betweenRates("sum" + by);
          case 4 ->
              "histogram_quantile(%s, sum by (le%s) (%s(took_bucket%s)))"
                  .formatted(
                      pick("0.25", "0.5", "0.99", "1"), pick("", ", site"), rate(), OF_STEPS);
          default -> pick("sum", "max", "min", "avg") + by + " (" + ofEachSeries() + ")";
        };
    return new Question(random.of(0.5) ? condition(value) : value, null);
  }

  private String ofEachSeries() {
    return switch (random.count(0, 7)) {
      case 0 -> betweenRates("sum by (instance)");
      case 1 -> "%1$s(rare_total%2$s) / (%1$s(calls_total%2$s) > 0)".formatted(rate(), OF_STEPS);
      case 2 -> selector("lag");
      default -> window();
    };
  }

  private String betweenRates(String sum) {
    String form = sum + " (" + rate() + "(calls_total%s" + OF_STEPS + "))";
    return pick("X / ALL", "X / ALL", "ALL - X", "X / (X + Y)", "(ALL - X) / ALL")
        .replace("ALL", form.formatted(""))
        .replace("X", form.formatted("{code=\"x\"}"))
        .replace("Y", form.formatted("{code=\"y\"}"));
  }

  private String window() {
    return switch (random.count(0, 5)) {
      case 0 -> pick("delta", "idelta", "changes") + "(" + selector("level") + OF_STEPS + ")";
      case 1 ->
          pick("min", "max", "avg", "sum", "count", "last")
              + ("_over_time(" + selector(pick("level", "lag")) + OF_SAMPLES + ")");
      case 2 ->
          random.of(0.5)
              ? pick("deriv", "stddev_over_time") + "(" + selector("level") + OF_SAMPLES + ")"
              : "resets(" + selector("calls_total") + OF_STEPS + ")";
      default -> rate() + "(" + selector(pick("calls_total", "rare_total")) + OF_STEPS + ")";
    };
  }

  private String selector(String metric) {
    return metric + pick("", "", "", "", "{code=\"x\"}", "{site=\"x\"}", "{code=\"none\"}");
  }

  private String rate() {
    return pick("rate", "rate", "increase", "increase", "irate");
  }

  private String condition(String operand) {
    return "("
        + operand
        + ")"
        + pick(" > ", " < ", " >= ", " <= ", " == ")
        + pick("0", "1", "1", "2");
  }

  private String pick(String... choices) {
    return random.pick(List.of(choices));
  }
}
