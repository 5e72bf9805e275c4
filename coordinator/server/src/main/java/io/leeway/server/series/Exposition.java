package io.leeway.server.series;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Answer;
import io.leeway.server.series.Series.Sample;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Current answers in Prometheus's text format.
 *
 * <p>The samples carry no timestamps. Prometheus ends an unstamped series at the first scrape that
 * lacks it, but would go on showing a stamped one for five minutes.
 */
public final class Exposition {
  /** The text is copied several times on its way out, and two scrapes may be made at once. */
  static final long MAX_CHARACTERS = Runtime.getRuntime().maxMemory() / 32;

  /** The format wants the samples of one family together. */
  private final Map<MetricFamily, StringBuilder> families = new LinkedHashMap<>();

  private long charactersLeft;

  private Exposition(long maxCharacters) {
    charactersLeft = maxCharacters;
    Stream.of(Series.values()).forEach(this::addHeader);
    Stream.of(RankSeries.values()).forEach(this::addHeader);
  }

  /** Throws {@link IllegalArgumentException} if the text would take too much of the heap. */
  public static String of(List<Answer> answers, long nowUs) {
    return of(answers, nowUs, MAX_CHARACTERS);
  }

  static String of(List<Answer> answers, long nowUs, long maxCharacters) {
    Exposition exposition = new Exposition(maxCharacters);
    answers.forEach(answer -> exposition.add(answer, nowUs));
    return String.join("", exposition.families.values());
  }

  private void add(Answer answer, long nowUs) {
    for (Sample sample : Series.samplesOf(answer)) {
      String labels = format(sample.track());
      for (Series series : Series.values()) {
        Double value = series.valueAt(nowUs, sample.point());
        if (value != null) {
          addSample(series, labels, value);
        }
      }
    }
    if (nowUs < answer.expiresUs()) {
      for (RankSeries.Entry entry : RankSeries.entriesOf(answer)) {
        for (RankSeries series : RankSeries.values()) {
          addSample(series, format(entry.track()), series.read(entry));
        }
      }
    }
  }

  private void addHeader(MetricFamily family) {
    String name = family.metricName();
    String header = "# HELP " + name + " " + family.help() + "\n# TYPE " + name + " gauge\n";
    families.put(family, new StringBuilder(header));
  }

  private void addSample(MetricFamily family, String labels, double value) {
    String line = family.metricName() + labels + " " + value + "\n";
    charactersLeft -= line.length();
    if (charactersLeft < 0) {
      throw new IllegalArgumentException(
          "these answers are too large for one scrape; name fewer, with the parameter query");
    }
    requireNonNull(families.get(family)).append(line);
  }

  private static String format(Map<String, String> labels) {
    return labels.entrySet().stream()
        .map(label -> label.getKey() + "=" + quote(label.getValue()))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String quote(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }
}
