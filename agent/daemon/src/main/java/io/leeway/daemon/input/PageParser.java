package io.leeway.daemon.input;

import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesLimits;
import io.leeway.protocol.expression.Unknown;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page in Prometheus's text format or in OpenMetrics. Of a metric that is not wanted it
 * reads only the name, and labels that were on the page before are not parsed again. Comments and
 * exemplars are ignored, and a timestamp only shows that a sample is not current.
 */
final class PageParser {
  /** The metric that the agent itself adds for each page. */
  static final String UP = "up";

  private final Scrape.Builder scrape;
  private final double nowS;
  private final Map<String, Labels> earlier;
  private final Map<String, Labels> parsed = new HashMap<>();
  private String metric = "";
  private boolean wanted;
  private boolean hasText;
  private boolean hasSample;
  private long parsedBytes;
  private boolean isBlank = true;
  private @Nullable String problem;

  /** Takes the {@link #parsedLabels} of the page before, and the wall clock. */
  PageParser(Scrape.Builder scrape, Map<String, Labels> earlier, long wallUs) {
    this.nowS = wallUs / 1e6;
    this.scrape = scrape;
    this.earlier = earlier;
  }

  /**
   * A line that is wrong makes its metric unknown.
   *
   * @throws IllegalArgumentException if it does not even start with a name
   */
  void onLine(String text) {
    String line = text.strip();
    isBlank &= line.isEmpty();
    if (line.isEmpty() || line.charAt(0) == '#') {
      return;
    }
    int nameEnd = readName(line);
    hasText = true;
    hasSample = hasSample || looksLikeSample(line, nameEnd);
    if (wanted) {
      try {
        readSeries(line, nameEnd);
      } catch (IllegalArgumentException e) {
        problem = "a line of " + metric + " is wrong: " + e.getMessage();
        scrape.unknown(metric, Unknown.MALFORMED);
      }
      wanted = scrape.accepts(metric);
    }
  }

  /** Whether the page is something else, such as a health check's {@code OK}. */
  boolean hasTextButNoSample() {
    return hasText && !hasSample;
  }

  /** Whether it has not even a comment, as when an exporter is starting or has lost its data. */
  boolean isBlank() {
    return isBlank;
  }

  /** By the text of each series, from its name to its closing brace. */
  Map<String, Labels> parsedLabels() {
    return parsed;
  }

  /** Describes the last line that was wrong, if any was. */
  @Nullable String problem() {
    return problem;
  }

  private int readName(String line) {
    if (metric.isEmpty() || !line.startsWith(metric) || isNamePart(line, metric.length())) {
      int end = 0;
      while (isNamePart(line, end)) {
        end++;
      }
      if (end == 0) {
        throw new IllegalArgumentException("the page is not in Prometheus's text format");
      }
      metric = line.substring(0, end);
      wanted = scrape.accepts(metric);
    }
    return metric.length();
  }

  private void readSeries(String line, int nameEnd) {
    int start = skipBlanks(line, nameEnd);
    Labels labels = Labels.NONE;
    if (line.startsWith("{", start)) {
      int end = afterClosingBrace(line, start);
      labels = labelsOf(line.substring(0, end));
      start = skipBlanks(line, end);
    } else if (start == nameEnd) {
      throw new IllegalArgumentException("its name does not end at a blank or a brace");
    }
    String value = wordAt(line, start);
    String timestamp = wordAt(line, skipBlanks(line, start + value.length()));
    if (timestamp.isEmpty() || timestamp.startsWith("#") || isCurrent(number(timestamp))) {
      scrape.add(metric, labels, number(value));
    } else {
      problem = "a sample of " + metric + " is stamped over five minutes from now";
      scrape.unknown(metric, Unknown.INPUT_FAILED);
    }
  }

  /**
   * OpenMetrics counts in seconds, and the text format in milliseconds. No time could be either.
   */
  private boolean isCurrent(double timestamp) {
    return Math.abs(timestamp - nowS) <= Staleness.CURRENT_FOR_S
        || Math.abs(timestamp / 1_000 - nowS) <= Staleness.CURRENT_FOR_S;
  }

  private static boolean looksLikeSample(String line, int nameEnd) {
    int start = skipBlanks(line, nameEnd);
    if (line.startsWith("{", start)) {
      return true;
    }
    try {
      String value = wordAt(line, start);
      String timestamp = wordAt(line, skipBlanks(line, start + value.length()));
      number(value);
      if (!timestamp.isEmpty() && !timestamp.startsWith("#")) {
        number(timestamp);
      }
      return start > nameEnd;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private static String wordAt(String line, int start) {
    int end = start;
    while (end < line.length() && !Character.isWhitespace(line.charAt(end))) {
      end++;
    }
    return line.substring(start, end);
  }

  private Labels labelsOf(String series) {
    Labels labels = earlier.get(series);
    if (labels == null) {
      labels = Labels.of(SeriesName.parse(series).labels());
    }
    // Counting the text again leaves room for the page before, which is held beside this one.
    parsedBytes += labels.bytes() + series.length();
    if (parsed.size() < SeriesLimits.SERIES_PER_INPUT && parsedBytes <= scrape.maxBytes()) {
      parsed.put(series, labels);
    }
    return labels;
  }

  private static int afterClosingBrace(String line, int from) {
    boolean quoted = false;
    for (int at = from; at < line.length(); at++) {
      char next = line.charAt(at);
      if (next == '\\') {
        at++;
      } else if (next == '"') {
        quoted = !quoted;
      } else if (next == '}' && !quoted) {
        return at + 1;
      }
    }
    return line.length();
  }

  private static double number(String text) {
    if (text.isEmpty() || !Character.isLetter(text.charAt(text.length() - 1))) {
      return Double.parseDouble(text);
    }
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      case "nan" -> Double.NaN;
      default -> throw new IllegalArgumentException("its value is not a number");
    };
  }

  private static boolean isNamePart(String line, int at) {
    return at < line.length() && PrometheusNames.isAllowed(line.charAt(at));
  }

  private static int skipBlanks(String line, int from) {
    int at = from;
    while (at < line.length() && Character.isWhitespace(line.charAt(at))) {
      at++;
    }
    return at;
  }
}
