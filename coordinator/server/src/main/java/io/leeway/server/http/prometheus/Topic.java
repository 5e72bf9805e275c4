package io.leeway.server.http.prometheus;

import java.util.List;
import java.util.regex.Pattern;

/** Tells whether some PromQL is about the answers of standing queries, or about the fleet. */
final class Topic {
  private static final Pattern NAMES_ANSWERS = Pattern.compile("(^|[^\\w:])leeway_query_");
  private static final Pattern NAMES_A_METRIC =
      Pattern.compile("[{,]\\s*(__name__\\s*=[^~]|\"[^\"]*\"\\s*[,}])");

  private static final Pattern NAMES_A_QUERY = Pattern.compile("[{,]\\s*query\\s*=");

  private Topic() {}

  /** A selector that names no metric is about the answers too, since no agent could evaluate it. */
  static boolean isAnswers(String promql) {
    return NAMES_ANSWERS.matcher(promql).find() || namesNoMetric(promql);
  }

  /** Returns a warning if a selector of the answers may have been meant for the fleet. */
  static List<String> warningsOf(String promql) {
    return namesNoMetric(promql)
            && !NAMES_ANSWERS.matcher(promql).find()
            && !NAMES_A_QUERY.matcher(promql).find()
        ? List.of(
            "a selector that names no metric reads only the answers of registered queries; to read the servers' series, name one metric")
        : List.of();
  }

  private static boolean namesNoMetric(String promql) {
    return promql.strip().startsWith("{") && !NAMES_A_METRIC.matcher(promql).find();
  }
}
