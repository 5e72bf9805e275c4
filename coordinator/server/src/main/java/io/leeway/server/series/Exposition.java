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
      String name = series.metricName();
      text.append("# HELP " + name + " " + series.help() + "\n# TYPE " + name + " gauge\n");
      for (Sample sample : samples) {
        Double value = series.valueAt(nowUs, sample.point());
        if (value != null) {
          text.append(name).append(format(sample.track())).append(' ').append(value).append('\n');
        }
      }
    }
    return text.toString();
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
