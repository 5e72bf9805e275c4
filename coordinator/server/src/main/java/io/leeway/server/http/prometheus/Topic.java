package io.leeway.server.http.prometheus;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Tells whether some PromQL is about the answers of standing queries, or about the fleet. It goes
 * by an outline of the text, since to parse it could hold up the API's thread.
 */
final class Topic {
  private static final Pattern STRING_OR_COMMENT =
      Pattern.compile("\"(?:[^\"\\\\]|\\\\.)*+\"?|'(?:[^'\\\\]|\\\\.)*+'?|`[^`]*+`?|#.*+");
  private static final Pattern MENTIONS_ANSWERS = Pattern.compile("(^|[^\\w:])leeway_query_");

  private static final Pattern NAMES_ANSWERS =
      Pattern.compile("(^|[^\\w:])leeway_query_|([{,]|__name__\"?\\s*+=~?)\\s*+\"answers\"");
  private static final Pattern NAMES_A_METRIC =
      Pattern.compile("[{,]\\s*+(\"?__name__\"?\\s*+=[^~]|\"\\w*+\"\\s*+[,}])");
  private static final Pattern NAMES_A_QUERY = Pattern.compile("[{,]\\s*+\"?query\"?\\s*+=");

  private Topic() {}

  /** A selector that names no metric is about the answers too, since no agent could evaluate it. */
  static boolean isAnswers(String promql) {
    String outline = outlineOf(promql);
    return NAMES_ANSWERS.matcher(outline).find() || namesNoMetric(outline);
  }

  /** Returns a warning if a selector of the answers may have been meant for the fleet. */
  static List<String> warningsOf(String promql) {
    String outline = outlineOf(promql);
    return namesNoMetric(outline)
            && !NAMES_ANSWERS.matcher(outline).find()
            && !NAMES_A_QUERY.matcher(outline).find()
        ? List.of(
            "a selector that names no metric reads only the answers of registered queries; to read the servers' series, name one metric")
        : List.of();
  }

  private static boolean namesNoMetric(String outline) {
    return outline.startsWith("{") && !NAMES_A_METRIC.matcher(outline).find();
  }

  /** Drops comments, and leaves of each string only a word in double quotes that says its kind. */
  private static String outlineOf(String promql) {
    return STRING_OR_COMMENT.matcher(promql).replaceAll(Topic::standInFor).strip();
  }

  private static String standInFor(MatchResult found) {
    String text = found.group();
    if (text.startsWith("#")) {
      return "";
    } else if (text.matches(".(__name__|query).")) {
      return '"' + text.substring(1, text.length() - 1) + '"';
    }
    return MENTIONS_ANSWERS.matcher(text).find() ? "\"answers\"" : "\"other\"";
  }
}
