package io.leeway.daemon.input;

import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page in Prometheus's text format or in OpenMetrics. Of a metric that is not wanted it
 * reads only the name, and labels that were on the page before are not parsed again. Exemplars and
 * comments other than types are ignored, and so is a line that only repeats another.
 */
final class PageParser {
  /** The metric that the agent itself adds for each page. */
  static final String UP = "up";

  private static final String TYPE = "TYPE";
  private static final Set<String> COUNTING_TYPES = Set.of("counter", "histogram", "summary");

  /** What the latest line of a series said. A line without a timestamp has NaN for it. */
  static final class Sample {
    private final String series;
    private final String metric;
    private final Labels labels;

    /** How its usual line begins. It is null until it is remembered, or if its text is damaged. */
    private byte @Nullable [] opening;

    private double value;
    private double stampS;
    private boolean isOnPage;

    /** The series that followed this one on its page, and so is likely to on the next. */
    private @Nullable Sample next;

    private Sample(String metric, String series) {
      this.metric = metric;
      this.series = series;
      this.labels = Labels.of(SeriesName.parse(series).labels());
    }

    /** Takes a line, and returns false if that only repeats an earlier one of the same page. */
    private boolean take(double nextValue, double nextStampS) {
      boolean isRepeat =
          isOnPage
              && Double.compare(value, nextValue) == 0
              && Double.compare(stampS, nextStampS) == 0;
      value = nextValue;
      stampS = nextStampS;
      return !isRepeat;
    }
  }

  private final Scrape.Builder scrape;
  private final double nowS;
  private final Map<String, Sample> samples;
  private BiConsumer<String, String> types = (name, type) -> {};
  private SeriesFilter filter = SeriesFilter.NONE;

  /** This tests the series of the present metric. It is null if the filter leaves all out. */
  private @Nullable Predicate<Labels> stays;

  /** The metrics by which the exporter's health is judged, and their series that are left out. */
  private Predicate<String> showsHealth = name -> false;

  private final Scrape.Builder unpublished;
  private boolean isOfHealth;

  private @Nullable Sample last;
  private @Nullable Sample expected;

  /** Each metric's count of lines, by the hash of its name, since names may be long. */
  private final Map<Integer, int[]> lineCounts = new HashMap<>();

  private int[] lineCount = {0};
  private String metric = "";
  private boolean wanted;
  private boolean isSpare;
  private boolean isAmongSamples;

  /** How the lines of the present metric begin, if it has several and they need only be counted. */
  private byte @Nullable [] unwantedOpening;

  private boolean hasCounters;
  private boolean hasText;
  private boolean hasSample;
  private long parsedBytes;
  private long spareBytes;
  private boolean isBlank = true;
  private @Nullable String problem;

  /**
   * Begins a page.
   *
   * @param samples what the parser keeps from page to page, by each series' text up to its closing
   *     brace
   */
  PageParser(Scrape.Builder scrape, Map<String, Sample> samples, long wallUs) {
    this.nowS = wallUs / 1e6;
    this.scrape = scrape;
    this.samples = samples;
    this.unpublished = new Scrape.Builder(any -> true, any -> true, scrape.maxBytes());
    // A failed read keeps the labels, so that the recording need not hold a second copy of them.
    if (samples.values().stream().anyMatch(sample -> sample.isOnPage)) {
      samples.values().removeIf(sample -> !sample.isOnPage);
    }
    for (Sample sample : samples.values()) {
      sample.isOnPage = false;
    }
  }

  /** Has the listener told each metric's type, which comes before the metric's lines. */
  PageParser tellingTypesTo(BiConsumer<String, String> listener) {
    types = listener;
    return this;
  }

  /** Has a filter leave series out. Those of the metrics that show health are kept apart. */
  PageParser leavingOut(SeriesFilter unwanted, Predicate<String> ofHealth) {
    showsHealth = ofHealth;
    filter = unwanted;
    return this;
  }

  /**
   * A line that is wrong makes its metric unknown.
   *
   * @throws IllegalArgumentException if it does not even start with a name
   */
  void onLine(String text) {
    String line = text.strip();
    isAmongSamples = false;
    unwantedOpening = null;
    isBlank &= line.isEmpty();
    if (line.isEmpty() || line.charAt(0) == '#') {
      // A page whose lines end in carriage returns alone would pass for one comment.
      hasText |= line.indexOf('\r') >= 0;
      readType(line);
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
      isAmongSamples = wanted;
    } else if (stays == null && isOfHealth) {
      try {
        readSeries(line, nameEnd);
      } catch (IllegalArgumentException e) {
        unpublished.unknown(metric, Unknown.MALFORMED);
      }
    } else if (hasSample && nameEnd > 0 && lineCount[0] > 1) {
      unwantedOpening = (metric + "{").getBytes(StandardCharsets.US_ASCII);
    }
  }

  /**
   * Takes the lines that have only a plain number after the series that came next on the page
   * before. It stays within one metric, and returns where the first other line begins.
   */
  int takeUsualLines(byte[] bytes, int from, int count) {
    if (unwantedOpening != null) {
      return skipLines(unwantedOpening, bytes, from, count);
    }
    int start = from;
    while (isAmongSamples && expected != null && expected.metric.equals(metric)) {
      Sample sample = expected;
      byte[] opening = sample.opening;
      int valueAt = opening == null ? count : start + opening.length;
      int end = valueAt;
      while (end < count && isPartOfNumber(bytes[end])) {
        end++;
      }
      if (opening == null
          || end >= count
          || bytes[end] != '\n'
          || !Arrays.equals(bytes, start, valueAt, opening, 0, opening.length)) {
        break;
      }
      try {
        add(
            sample,
            Double.parseDouble(
                new String(bytes, valueAt, end - valueAt, StandardCharsets.ISO_8859_1)),
            Double.NaN);
      } catch (NumberFormatException e) {
        break;
      }
      lineCount[0]++;
      start = end + 1;
    }
    return start;
  }

  /** Counts the lines that begin in a certain way, and returns where the first other begins. */
  private int skipLines(byte[] opening, byte[] bytes, int from, int count) {
    int start = from;
    while (start + opening.length < count
        && Arrays.equals(bytes, start, start + opening.length, opening, 0, opening.length)) {
      int end = start + opening.length;
      while (end < count && bytes[end] != '\n') {
        end++;
      }
      if (end == count) {
        break;
      }
      lineCount[0]++;
      start = end + 1;
    }
    return start;
  }

  /** Whether the page is something else, such as a health check's {@code OK}. */
  boolean hasTextButNoSample() {
    return hasText && !hasSample;
  }

  /** Whether it has not even a comment, as when an exporter is starting or has lost its data. */
  boolean isBlank() {
    return isBlank;
  }

  /** Returns about how much memory it keeps for the next page, of the metrics that are wanted. */
  long rememberedBytes() {
    return Math.min(parsedBytes, scrape.maxBytes());
  }

  /** Returns the series that show the exporter's health, and that the filter has left out. */
  Scrape unpublished() {
    return unpublished.build();
  }

  boolean hasCounters() {
    return hasCounters;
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

  private void readType(String comment) {
    int start = skipBlanks(comment, 1);
    int typeAt = Math.max(comment.lastIndexOf(' '), comment.lastIndexOf('\t'));
    if (wordAt(comment, start).equals(TYPE) && typeAt > start) {
      String name = comment.substring(start + TYPE.length(), typeAt).strip();
      boolean isQuoted = name.length() > 1 && name.startsWith("\"") && name.endsWith("\"");
      String type = comment.substring(typeAt + 1).toLowerCase(Locale.ROOT);
      hasCounters |= COUNTING_TYPES.contains(type);
      types.accept(isQuoted ? name.substring(1, name.length() - 1) : name, type);
    }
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
    metric = name.intern();
    stays = filter.of(name);
    isOfHealth = showsHealth.test(name);
    wanted = stays != null && scrape.accepts(name);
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
    Sample sample = sampleOf(series);
    if (stays == null || !stays.test(sample.labels)) {
      if (isOfHealth) {
        unpublished.add(metric, sample.labels, number(value));
      }
      return;
    }
    double number = number(value);
    double stampS = isStamped ? seconds(timestamp) : Double.NaN;
    if (isStamped && !isCurrent(stampS)) {
      refuse(
          Unknown.INPUT_FAILED, "a sample of " + metric + " is stamped over five minutes from now");
    } else {
      add(sample, number, stampS);
    }
  }

  private void add(Sample sample, double value, double stampS) {
    if (sample.take(value, stampS)) {
      if (scrape.add(metric, sample.labels, value).holdsLastOf(metric)) {
        remember(sample);
      }
      if (!Double.isNaN(stampS)) {
        scrape.stampLast(metric, Math.round(stampS * 1e6));
      }
    }
  }

  private static boolean isPartOfNumber(byte next) {
    return (next >= '0' && next <= '9') || next == '.' || next == 'e' || next == '+' || next == '-';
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

  private Sample sampleOf(String series) {
    Sample known = samples.get(series);
    return known == null ? new Sample(metric, series) : known;
  }

  private void remember(Sample sample) {
    // Counting the text again leaves room for the page before, which is held beside this one.
    long bytes = sample.labels.bytes() + (long) sample.series.length();
    spareBytes += isSpare ? bytes : 0;
    parsedBytes += isSpare ? 0 : bytes;
    boolean hasRoom =
        isSpare ? spareBytes <= scrape.maxBytes() / 2 : parsedBytes <= scrape.maxBytes();
    if (!hasRoom || sample.isOnPage) {
      return;
    } else if (sample != expected) {
      samples.put(sample.series, sample);
    }
    if (sample.opening == null && WireWriter.isWellFormed(sample.series)) {
      sample.opening = (sample.series + " ").getBytes(StandardCharsets.UTF_8);
    }
    if (last != null) {
      last.next = sample;
    }
    sample.isOnPage = true;
    last = sample;
    expected = sample.next;
    sample.next = null;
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
