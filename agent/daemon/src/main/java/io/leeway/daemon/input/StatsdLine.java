package io.leeway.daemon.input;

import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.series.Labels;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of StatsD, with tags as DogStatsD or as Influx has them.
 *
 * <pre>
 * name:12|g    name:+3|g    name:1|c|@0.1    name:1:4|c|#code:200,ssl:on    name,code=200:35|ms
 * </pre>
 *
 * @param tags as they were written, each with an equals sign or a colon before its value
 * @param sampleRate NaN if it is out of range
 */
record StatsdLine(String name, String tags, Type type, List<String> values, double sampleRate) {
  enum Type {
    GAUGE,
    COUNTER,
    /** In milliseconds. */
    TIMER,
    DISTRIBUTION
  }

  private static final Map<String, Type> TYPES =
      Map.of(
          "g", Type.GAUGE,
          "c", Type.COUNTER,
          "ms", Type.TIMER,
          "h", Type.DISTRIBUTION,
          "d", Type.DISTRIBUTION);

  /** Null if it is not a metric, or is of a type that is not taken. */
  static @Nullable StatsdLine parse(String line) {
    int colon = line.indexOf(':');
    String[] fields = line.substring(colon + 1).strip().split("\\|", -1);
    Type type = fields.length > 1 ? TYPES.get(fields[1]) : null;
    if (colon <= 0 || type == null) {
      return null;
    }
    String[] head = line.substring(0, colon).split(",", 2);
    List<String> tags = new ArrayList<>(List.of(head).subList(1, head.length));
    double sampleRate = 1;
    for (int i = 2; i < fields.length; i++) {
      if (fields[i].startsWith("#")) {
        tags.add(fields[i].substring(1));
      } else if (fields[i].startsWith("@")) {
        double rate = number(fields[i].substring(1));
        sampleRate = rate > 0 && rate <= 1 ? rate : Double.NaN;
      }
    }
    List<String> values = List.of(fields[0].split(":", -1));
    return new StatsdLine(head[0], String.join(",", tags), type, values, sampleRate);
  }

  /** A tag without a value is left out. */
  Labels labels() {
    Map<String, String> labels = new HashMap<>();
    for (String tag : tags.split(",", -1)) {
      for (int at = 0; at < tag.length(); at++) {
        if (tag.charAt(at) == ':' || tag.charAt(at) == '=') {
          labels.put(PrometheusNames.of(tag.substring(0, at)), tag.substring(at + 1));
          break;
        }
      }
    }
    return Labels.of(labels);
  }

  /** A gauge's new value. A change to one that is unknown leaves it unknown. */
  double appliedTo(double gauge) {
    double result = gauge;
    for (String value : values) {
      boolean isChange = value.startsWith("+") || value.startsWith("-");
      result = isChange ? result + number(value) : number(value);
    }
    return result;
  }

  /** What it adds to a counter, allowing for sampling. NaN if it is nonsense. */
  double rise() {
    double sum = 0;
    for (String value : values) {
      sum += number(value);
    }
    return sum / sampleRate;
  }

  static double number(String text) {
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }
}
