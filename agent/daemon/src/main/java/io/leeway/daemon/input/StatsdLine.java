package io.leeway.daemon.input;

import io.leeway.agent.instrument.ExactSum;
import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.SeriesLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One line of StatsD, with tags as DogStatsD or as Influx has them.
 *
 * <pre>
 * name:12|g    name:+3|g    name:1|c|@0.1    name:1:4|c|#code:200,ssl:on    name,code=200:35|ms
 * name:10|ms:20|ms|@0.5
 * </pre>
 *
 * @param tags as they were written, each with an equals sign or a colon before its value
 * @param origin DogStatsD's fields that name the sender's container, which make no label
 * @param sampleRate NaN if it is out of range
 */
record StatsdLine(
    String name, String tags, String origin, Type type, List<String> values, double sampleRate) {
  enum Type {
    GAUGE,
    COUNTER,
    /** In milliseconds. */
    TIMER,
    DISTRIBUTION,
    /** Only its name is known: it is of another type, such as a set, or cannot be parsed. */
    UNREADABLE
  }

  static final int LONGEST_TAGS = 2 * SeriesLimits.LABEL_CHARACTERS;

  private static final Pattern TYPED_VALUE = Pattern.compile(":[^:|]++\\|[a-z]++(?:\\|@[^:|]++)?");
  private static final Pattern SEPARATOR = Pattern.compile("[:=]");

  /** A name with the tags of Librato, Graphite or SignalFx, which would pass for another name. */
  private static final Pattern OTHER_TAGS = Pattern.compile("([^#;\\[]++)[^=]++=");

  private static final Map<String, Type> TYPES =
      Map.of(
          "g", Type.GAUGE,
          "c", Type.COUNTER,
          "ms", Type.TIMER,
          "h", Type.DISTRIBUTION,
          "d", Type.DISTRIBUTION);

  /**
   * Returns a line for each value that has a type of its own. There is none if the text names no
   * metric, as DogStatsD's events and service checks do not.
   */
  static List<StatsdLine> parse(String text) {
    String line = text.strip();
    int nameEnd = 0;
    while (nameEnd < line.length() && ",:|".indexOf(line.charAt(nameEnd)) < 0) {
      nameEnd++;
    }
    if (nameEnd == 0 || line.startsWith("_e{") || line.startsWith("_sc|")) {
      return List.of();
    }
    String name = line.substring(0, nameEnd);
    Matcher otherTags = OTHER_TAGS.matcher(name);
    if (otherTags.lookingAt()) {
      return List.of(unreadable(otherTags.group(1)));
    }
    List<StatsdLine> lines = new ArrayList<>(1);
    for (String rest : splitTypedValues(line.substring(nameEnd))) {
      StatsdLine parsed = parseAfter(name, rest);
      if (parsed == null) {
        return List.of(unreadable(name));
      }
      lines.add(parsed);
    }
    return lines;
  }

  /** Cuts {@code :1|c:2|c} into {@code :1|c} and {@code :2|c}, each with all the line's tags. */
  private static List<String> splitTypedValues(String rest) {
    int start = Math.max(0, rest.indexOf(':'));
    int end = start;
    List<String> values = new ArrayList<>();
    for (Matcher value = TYPED_VALUE.matcher(rest);
        value.region(end, rest.length()).lookingAt();
        end = value.end()) {
      values.add(value.group());
    }
    if (values.size() < 2 || start + rest.length() - end > LONGEST_TAGS) {
      return List.of(rest);
    }
    String before = rest.substring(0, start);
    String after = rest.substring(end);
    return values.stream().map(value -> before + value + after).toList();
  }

  private static StatsdLine unreadable(String name) {
    return new StatsdLine(name, "", "", Type.UNREADABLE, List.of(), 1);
  }

  /** Returns null unless every part of the line is understood, and can be in only one way. */
  private static @Nullable StatsdLine parseAfter(String name, String rest) {
    String[] fields = rest.split("\\|", -1);
    List<String> head = List.of(fields[0].split(":", -1));
    Type type = fields.length > 1 ? TYPES.get(fields[1]) : null;
    boolean hasInfluxTags = rest.startsWith(",");
    // After Influx's tags, a second colon may be in a tag's value as well as between two values.
    if (type == null || head.size() < 2 || (hasInfluxTags && head.size() > 2)) {
      return null;
    }
    List<String> tags = new ArrayList<>();
    if (hasInfluxTags) {
      tags.add(head.get(0).substring(1));
    }
    StringBuilder origin = new StringBuilder();
    double sampleRate = 1;
    for (int i = 2; i < fields.length; i++) {
      if (fields[i].startsWith("#")) {
        tags.add(fields[i].substring(1));
      } else if (fields[i].startsWith("@")) {
        double rate = number(fields[i].substring(1));
        sampleRate = rate > 0 && rate <= 1 ? rate : Double.NaN;
      } else if (fields[i].startsWith("c:") || fields[i].startsWith("e:")) {
        origin.append('|').append(fields[i]);
      } else if (!fields[i].isEmpty() && !fields[i].startsWith("card:")) {
        return null;
      }
    }
    return new StatsdLine(
        name,
        String.join(",", tags),
        origin.toString(),
        type,
        head.subList(1, head.size()),
        sampleRate);
  }

  /**
   * Returns its labels. A tag without a value is left out, and the values of tags that make one
   * label are sorted and joined.
   */
  Labels labels() {
    Map<String, SortedSet<String>> valuesByName = new HashMap<>();
    for (String tag : tagSet()) {
      String[] nameAndValue = SEPARATOR.split(tag, 2);
      if (nameAndValue.length == 2) {
        valuesByName
            .computeIfAbsent(PrometheusNames.of(nameAndValue[0]), first -> new TreeSet<>())
            .add(nameAndValue[1]);
      }
    }
    Map<String, String> labels = new HashMap<>();
    valuesByName.forEach(
        (label, all) -> all.forEach(value -> labels.merge(label, value, PrometheusNames::join)));
    return Labels.of(labels);
  }

  /** Returns its tags as the sender has them, in no order. */
  Set<String> tagSet() {
    return Set.copyOf(Arrays.asList(tags.split(",", -1)));
  }

  /** What it adds to a counter, allowing for sampling. NaN if it is nonsense or has a fall. */
  double rise() {
    List<Double> numbers = numbers();
    boolean hasFall = type == Type.COUNTER && numbers.stream().anyMatch(number -> number < 0);
    return hasFall ? Double.NaN : ExactSum.of(numbers) / sampleRate;
  }

  List<Double> numbers() {
    return values.stream().map(StatsdLine::number).toList();
  }

  /** Returns NaN for anything but a finite number. Java's parser alone would take {@code 1d}. */
  static double number(String text) {
    if (text.isEmpty() || Character.isLetter(text.charAt(text.length() - 1))) {
      return Double.NaN;
    }
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }
}
