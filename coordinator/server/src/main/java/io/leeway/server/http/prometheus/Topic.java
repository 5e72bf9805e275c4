package io.leeway.server.http.prometheus;

import java.util.regex.Pattern;

/** Tells whether some PromQL is about the answers of standing queries, or about the fleet. */
final class Topic {
  private static final Pattern NAMES_ANSWERS = Pattern.compile("(^|[^\\w:])leeway_query_");
  private static final Pattern NAMES_A_METRIC =
      Pattern.compile("[{,]\\s*(__name__\\s*=[^~]|\"[^\"]*\"\\s*[,}])");

  private Topic() {}

  /** A selector that names no metric is about the answers too, since no agent could evaluate it. */
  static boolean isAnswers(String promql) {
    return NAMES_ANSWERS.matcher(promql).find()
        || (promql.strip().startsWith("{") && !NAMES_A_METRIC.matcher(promql).find());
  }
}
