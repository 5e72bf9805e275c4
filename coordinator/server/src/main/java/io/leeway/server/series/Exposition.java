package io.leeway.server.series;

import io.leeway.coordinator.answer.Answer;
import io.leeway.server.series.Series.Sample;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Current answers in Prometheus's text format.
 *
 * <p>The samples carry no timestamps. Prometheus ends an unstamped series at the first scrape that
 * lacks it, but would go on showing a stamped one for five minutes.
 */
public final class Exposition {
  private Exposition() {}

  public static String of(List<Answer> answers, long nowUs) {
    List<Sample> samples =
        answers.stream().flatMap(answer -> Series.samplesOf(answer).stream()).toList();
    StringBuilder text = new StringBuilder();
    for (Series series : Series.values()) {
      appendHeader(text, series);
      for (Sample sample : samples) {
        Double value = series.valueAt(nowUs, sample.point());
        if (value != null) {
          appendSample(text, series, sample.track(), value);
        }
      }
    }
    List<RankSeries.Entry> entries =
        answers.stream()
            .filter(answer -> nowUs < answer.expiresUs())
            .flatMap(answer -> RankSeries.entriesOf(answer).stream())
            .toList();
    for (RankSeries series : RankSeries.values()) {
      appendHeader(text, series);
      entries.forEach(entry -> appendSample(text, series, entry.track(), series.read(entry)));
    }
    return text.toString();
  }

  private static void appendHeader(StringBuilder text, MetricFamily family) {
    String name = family.metricName();
    text.append("# HELP " + name + " " + family.help() + "\n# TYPE " + name + " gauge\n");
  }

  private static void appendSample(
      StringBuilder text, MetricFamily family, Map<String, String> labels, double value) {
    text.append(family.metricName()).append(format(labels)).append(' ').append(value).append('\n');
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
