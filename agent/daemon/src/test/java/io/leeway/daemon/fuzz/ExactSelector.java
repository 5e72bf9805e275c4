package io.leeway.daemon.fuzz;

import static io.leeway.protocol.expression.WindowCall.Function.DELTA;
import static io.leeway.protocol.expression.WindowCall.Function.IDELTA;
import static io.leeway.protocol.expression.WindowCall.Function.INCREASE;
import static io.leeway.protocol.expression.WindowCall.Function.IRATE;
import static io.leeway.protocol.expression.WindowCall.Function.RATE;

import io.leeway.daemon.fuzz.MessyInput.Sample;
import io.leeway.daemon.fuzz.MessyInput.Series;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out a selector or a window over one input from all its samples, by docs/series.md. */
final class ExactSelector {
  private static final long LONGEST_STEP_US = 2_000_000;

  private final MessyInput input;
  private final SeriesSelector selector;
  private final Choices choices;
  private final List<Sample> history;
  private final int end;

  ExactSelector(MessyInput input, SeriesSelector selector, Choices choices, long nowUs) {
    this.input = input;
    this.selector = selector;
    this.choices = choices;
    this.history = input.history(selector.metric());
    List<Integer> standing = input.standing(selector.metric(), nowUs);
    if (standing.isEmpty()) {
      throw new NoValue("an input cannot be read");
    }
    this.end = choices.pick(standing, input, selector.metric());
  }

  /** Whether the labels that the input gives to every series rule them all out. */
  static boolean rulesOut(MessyInput input, SeriesSelector selector) {
    Map<String, String> fixed = input.fullLabels(Map.of());
    return selector.matchers().stream()
        .anyMatch(matcher -> fixed.containsKey(matcher.label()) && !matches(matcher, fixed));
  }

  List<Series> instant() {
    List<Series> series = new ArrayList<>();
    selected(back(end, selector.offset(), selector))
        .forEach((labels, value) -> series.add(new Series(labels, value)));
    return series;
  }

  /**
   * Works out a function of each series' window.
   *
   * @param countsGaps whether a step counts if the window starts in the middle of it
   */
  List<Series> over(WindowCall call, boolean countsGaps) {
    int last = back(end, selector.offset(), call);
    boolean isOfLastStep = call.function() == IRATE || call.function() == IDELTA;
    int start = isOfLastStep ? Math.max(0, last - 1) : startOf(call, last);
    long reachUs = microseconds(call.window().plus(selector.offset()));
    Map<Map<String, String>, TreeMap<Integer, Real>> samples = new LinkedHashMap<>();
    for (int index = start; index <= last; index++) {
      for (Map.Entry<Map<String, String>, Real> one : selected(index).entrySet()) {
        samples.computeIfAbsent(one.getKey(), first -> new TreeMap<>()).put(index, one.getValue());
      }
    }
    if (countsGaps) {
      addSamplesBeforeGaps(samples, start, reachUs);
    }
    IntToLongFunction timeUs = index -> history.get(index).takenAtUs();
    List<Series> results = new ArrayList<>();
    samples.forEach(
        (labels, ofSeries) -> {
          ExactWindow window =
              new ExactWindow(
                  call,
                  ofSeries,
                  timeUs,
                  start,
                  last,
                  history.get(last).timeUs(),
                  input.startOf(labels));
          Real result = window.result();
          if (result != null) {
            results.add(new Series(labels, result));
          }
        });
    return results;
  }

  static long microseconds(Duration duration) {
    return duration.toNanos() / 1_000;
  }

  /** Adds the last sample of each series that was away at the window's start, if it has one. */
  private void addSamplesBeforeGaps(
      Map<Map<String, String>, TreeMap<Integer, Real>> samples, int start, long reachUs) {
    Map<Map<String, String>, TreeMap<Integer, Real>> away = new LinkedHashMap<>(samples);
    away.values().removeIf(ofSeries -> ofSeries.containsKey(start));
    for (int index = start - 1; index >= 0 && !away.isEmpty(); index--) {
      Map<Map<String, String>, Real> earlier = tryToSelect(index);
      if (earlier == null || ageUs(index, index + 1) > Math.max(LONGEST_STEP_US, reachUs / 5)) {
        return;
      }
      for (Map.Entry<Map<String, String>, Real> one : earlier.entrySet()) {
        TreeMap<Integer, Real> ofSeries = away.remove(one.getKey());
        if (ofSeries != null) {
          ofSeries.put(index, one.getValue());
        }
      }
    }
  }

  /** A window that counts samples may start exactly, and leaves out none that is well inside it. */
  private int startOf(WindowCall call, int last) {
    long spanUs = microseconds(call.window());
    List<Integer> starts = near(last, spanUs);
    if (!starts.isEmpty() && !List.of(RATE, INCREASE, DELTA).contains(call.function())) {
      int exact = IntStream.range(0, last).filter(it -> ageUs(it, last) >= spanUs).max().orElse(0);
      starts =
          Stream.concat(starts.stream(), Stream.of(exact))
              .filter(it -> input.maySkipSamples() || ageUs(it, last) >= spanUs - LONGEST_STEP_US)
              .distinct()
              .toList();
    }
    return pick(starts, last, List.of(call));
  }

  /** Picks a sample that is about so long before another. */
  private int back(int from, Duration span, Object question) {
    return span.isZero() ? from : pick(near(from, microseconds(span)), from, question);
  }

  private List<Integer> near(int from, long spanUs) {
    IntToLongFunction errorUs = index -> Math.abs(ageUs(index, from) - spanUs);
    long leastUs = IntStream.rangeClosed(0, from).mapToLong(errorUs).min().orElseThrow();
    long mostUs = input.maySkipSamples() ? spanUs / 2 : Math.min(leastUs + spanUs / 64, spanUs / 2);
    return IntStream.range(0, from)
        .filter(it -> errorUs.applyAsLong(it) <= mostUs)
        .boxed()
        .toList();
  }

  private int pick(List<Integer> near, int from, Object question) {
    if (!near.isEmpty()) {
      return choices.pick(near, input, question);
    } else if (history.stream().allMatch(sample -> sample.series().isEmpty())) {
      return from;
    }
    throw new NoValue("no sample is near the start of a window");
  }

  private long ageUs(int index, int from) {
    return history.get(from).timeUs() - history.get(index).timeUs();
  }

  private Map<Map<String, String>, Real> selected(int index) {
    Map<Map<String, String>, Real> selected = tryToSelect(index);
    if (selected == null) {
      throw new NoValue("one input has two series with equal labels");
    }
    return selected;
  }

  private @Nullable Map<Map<String, String>, Real> tryToSelect(int index) {
    Map<Map<String, String>, Real> selected = new LinkedHashMap<>();
    for (Series series : history.get(index).series()) {
      Map<String, String> labels = series.labels();
      if (selector.matchers().stream().allMatch(matcher -> matches(matcher, labels))
          && selected.put(labels, series.value()) != null) {
        return null;
      }
    }
    return selected;
  }

  private static boolean matches(LabelMatcher matcher, Map<String, String> labels) {
    String value = labels.getOrDefault(matcher.label(), "");
    return switch (matcher.kind()) {
      case EQUAL -> value.equals(matcher.value());
      case NOT_EQUAL -> !value.equals(matcher.value());
      case MATCHES -> value.matches(matcher.value());
      case NOT_MATCHES -> !value.matches(matcher.value());
    };
  }
}
