package io.leeway.cli.client;

import io.leeway.model.query.QuerySyntaxException;
import io.leeway.model.query.ResultForm;
import io.leeway.model.query.Syntax;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Spells as templates what an alerting rule can say and a query's labels cannot. */
final class AlertTemplates {
  /** A query's label cannot be empty, but a rule's can, to remove that label of its series. */
  static final String EMPTY = "{{``}}";

  private static final Pattern ACTION = Pattern.compile("(?s)\\{\\{.*?}}");
  private static final Pattern METRIC_NAME =
      Pattern.compile(
          "(\\$labels|\\$?\\.Labels)\\.__name__\\b|index\\s+(\\$labels|\\$?\\.Labels)\\s+\"__name__\"");

  private AlertTemplates() {}

  /** Answers do not name their metric, so a template is given the name that the rule implies. */
  static String withMetricName(String template, String expression) {
    String name = readsMetricName(template) ? metricNameOf(expression) : null;
    return name == null
        ? template
        : ACTION
            .matcher(template)
            .replaceAll(it -> Matcher.quoteReplacement(named(it.group(), name)));
  }

  static boolean readsMetricName(String template) {
    return METRIC_NAME.matcher(template).find();
  }

  private static String named(String action, String name) {
    return METRIC_NAME.matcher(action).replaceAll(Matcher.quoteReplacement("`" + name + "`"));
  }

  private static @Nullable String metricNameOf(String expression) {
    try {
      return ResultForm.nameOf(Syntax.parse(expression));
    } catch (QuerySyntaxException | IndexOutOfBoundsException refusedWithItsRule) {
      return null;
    }
  }
}
