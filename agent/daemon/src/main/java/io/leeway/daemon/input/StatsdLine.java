package io.leeway.daemon.input;

import io.leeway.agent.instrument.ExactSum;
import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.series.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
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

  private static final Pattern SEPARATOR = Pattern.compile("[:=]");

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

  /** Returns its labels, or null if two tags make one label. A tag without a value is left out. */
  @Nullable Labels labels() {
    Map<String, String> labels = new HashMap<>();
    for (String tag : tagSet()) {
      String[] nameAndValue = SEPARATOR.split(tag, 2);
      if (nameAndValue.length == 2
          && labels.put(PrometheusNames.of(nameAndValue[0]), nameAndValue[1]) != null) {
        return null;
      }
    }
    return Labels.of(labels);
  }

  /** Returns its tags as the sender has them, in no order. */
  Set<String> tagSet() {
    return Set.copyOf(Arrays.asList(tags.split(",", -1)));
  }

  /** Returns a gauge's new value. A change to one that is unknown, or null, leaves it unknown. */
  @Nullable ExactSum appliedTo(@Nullable ExactSum gauge) {
    ExactSum result = gauge;
    for (String value : values) {
      if (!value.startsWith("+") && !value.startsWith("-")) {
        result = new ExactSum();
      }
      if (result != null) {
        result.add(number(value));
      }
    }
    return result;
  }

  /** What it adds to a counter, allowing for sampling. NaN if it is nonsense. */
  double rise() {
    return ExactSum.of(numbers()) / sampleRate;
  }

  List<Double> numbers() {
    return values.stream().map(StatsdLine::number).toList();
  }

  private static double number(String text) {
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }
}
