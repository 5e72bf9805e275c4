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
 * exemplars are ignored, and so is a line that only repeats another.
 */
final class PageParser {
  /** The metric that the agent itself adds for each page. */
  static final String UP = "up";

  /** What a line says of its series. A line without a timestamp has NaN for it. */
  record Sample(Labels labels, double value, double stampS) {}

  private final Scrape.Builder scrape;
  private final double nowS;
  private final Map<String, Sample> earlier;
  private final Map<String, Sample> parsed = new HashMap<>();

  /** Each metric's count of lines, by the hash of its name, since names may be long. */
  private final Map<Integer, int[]> lineCounts = new HashMap<>();

  private int[] lineCount = {0};
  private String metric = "";
  private boolean wanted;
  private boolean isSpare;
  private boolean hasText;
  private boolean hasSample;
  private long parsedBytes;
  private long spareBytes;
  private boolean isBlank = true;
  private @Nullable String problem;

  /** Takes the {@link #samples} of the page before, and the wall clock. */
  PageParser(Scrape.Builder scrape, Map<String, Sample> earlier, long wallUs) {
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
      // A page whose lines end in carriage returns alone would pass for one comment.
      hasText |= line.indexOf('\r') >= 0;
      return;
    }
    int nameEnd = line.charAt(0) == '{' ? readQuotedName(line) : readName(line);
    lineCount[0]++;
    hasText = true;
    hasSample = hasSample || looksLikeSample(line, nameEnd);
    if (wanted) {
      try {
        readSeries(line, nameEnd);
      } catch (IllegalArgumentException e) {
        refuse(Unknown.MALFORMED, "a line of " + metric + " is wrong: " + e.getMessage());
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
  Map<String, Sample> samples() {
    return parsed;
  }

  int linesOf(String name) {
    int[] count = lineCounts.get(name.hashCode());
    return count == null ? 0 : count[0];
  }

  /** Describes the last line that was wrong, if any was. */
  @Nullable String problem() {
    return problem;
  }

  private void refuse(Unknown reason, String explanation) {
    problem = isSpare ? problem : explanation;
    scrape.unknown(metric, reason);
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
      beginMetric(line.substring(0, end));
    }
    return metric.length();
  }

  /** Returns 0, since a quoted name stands among the labels. */
  private int readQuotedName(String line) {
    beginMetric(SeriesName.parse(line.substring(0, afterClosingBrace(line, 0))).name());
    return 0;
  }

  private void beginMetric(String name) {
    metric = name;
    wanted = scrape.accepts(name);
    isSpare = !scrape.wants(name);
    lineCount = lineCounts.getOrDefault(name.hashCode(), new int[1]);
    if (lineCounts.size() < 2 * SeriesLimits.SERIES_PER_INPUT) {
      lineCounts.put(name.hashCode(), lineCount);
    }
  }

  private void readSeries(String line, int nameEnd) {
    int start = skipBlanks(line, nameEnd);
    String series = metric;
    if (line.startsWith("{", start)) {
      series = line.substring(0, afterClosingBrace(line, start));
      start = skipBlanks(line, series.length());
    } else if (start == nameEnd) {
      throw new IllegalArgumentException("its name does not end at a blank or a brace");
    }
    String value = wordAt(line, start);
    String timestamp = wordAt(line, skipBlanks(line, start + value.length()));
    boolean isStamped = !timestamp.isEmpty() && !timestamp.startsWith("#");
    Sample sample =
        new Sample(labelsOf(series), number(value), isStamped ? seconds(timestamp) : Double.NaN);
    if (isStamped && !isCurrent(sample.stampS())) {
      refuse(
          Unknown.INPUT_FAILED, "a sample of " + metric + " is stamped over five minutes from now");
    } else if (!sample.equals(remember(series, sample))) {
      scrape.add(metric, sample.labels(), sample.value());
      if (isStamped) {
        scrape.stampLast(metric, Math.round(sample.stampS() * 1e6));
      }
    }
  }

  /**
   * OpenMetrics counts in seconds, and the text format in milliseconds. No time could be either.
   */
  private double seconds(String timestamp) {
    double number = number(timestamp);
    return isCurrent(number) ? number : number / 1_000;
  }

  private boolean isCurrent(double stampS) {
    return Math.abs(stampS - nowS) <= Staleness.CURRENT_FOR_S;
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
    Sample before = earlier.get(series);
    return before == null ? Labels.of(SeriesName.parse(series).labels()) : before.labels();
  }

  /** Returns what an earlier line of this page said of the series, if that is known. */
  private @Nullable Sample remember(String series, Sample sample) {
    // Counting the text again leaves room for the page before, which is held beside this one.
    long bytes = sample.labels().bytes() + (long) series.length();
    spareBytes += isSpare ? bytes : 0;
    parsedBytes += isSpare ? 0 : bytes;
    boolean hasRoom =
        isSpare ? spareBytes <= scrape.maxBytes() / 2 : parsedBytes <= scrape.maxBytes();
    return hasRoom ? parsed.put(series, sample) : null;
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
