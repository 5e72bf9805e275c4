package io.leeway.workload.judge;

import io.leeway.workload.Workload;
import io.leeway.workload.series.Exporters;
import io.leeway.workload.series.LabelSet;
import io.leeway.workload.series.Matcher;
import io.leeway.workload.series.MetricName;
import io.leeway.workload.series.Rate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The aggregates of the fleet's series at one instant after another. Each is a single number,
 * unless some member was being handed a step's values at the instant: then either step counts. Any
 * thread may ask, between the calls of {@link #moveTo}.
 */
final class SeriesTruth {
  /** Beyond the longest window, for a server whose handover was slow. */
  private static final int SPARE_STEPS = 4;

  private static final int NO_KEY = -1;

  /** Adds one server's values at a step to an array, by the numbers of their keys. */
  private interface Reading {
    void addTo(double[] sums, SeriesHistory server, int step);
  }

  private record Selection(List<Matcher> matchers, String keyLabel) {}

  /** The values of the key label, and for each set of labels the number of its own, if selected. */
  private record Keys(List<String> names, int[] byLabelSet) {}

  private final Truth truth;
  private final long stepUs;
  private final List<SeriesHistory> servers;
  private final List<LabelSet> labelSets;
  private final Map<Selection, Keys> keys = new ConcurrentHashMap<>();
  private final int[] oldestSteps;
  private final int[] newestSteps;

  SeriesTruth(Workload workload, Truth truth, long longestWindowUs) {
    this.truth = truth;
    this.stepUs = workload.outline().stepUs();
    Exporters exporters = workload.exporters().orElseThrow();
    int stepsKept = stepsIn(longestWindowUs) + SPARE_STEPS;
    this.servers =
        IntStream.range(0, workload.fleet().size())
            .parallel()
            .mapToObj(source -> new SeriesHistory(exporters.create(source), stepsKept))
            .toList();
    this.labelSets = exporters.labelSets();
    this.oldestSteps = new int[servers.size()];
    this.newestSteps = new int[servers.size()];
  }

  /** Instants must not go back. */
  void moveTo(long instantUs) {
    IntStream.range(0, servers.size())
        .parallel()
        .forEach(
            source -> {
              oldestSteps[source] = truth.oldestStep(source, instantUs);
              newestSteps[source] = truth.newestStep(source, instantUs);
              if (newestSteps[source] - oldestSteps[source] >= SPARE_STEPS) {
                throw new IllegalArgumentException("the clock slack is too large for series");
              }
              servers.get(source).advanceTo(newestSteps[source]);
            });
  }

  /**
   * Whether every member may have been read for long enough to fill the window. If the step that
   * fills it was being handed over, only that step counts.
   */
  boolean isDefined(int[] members, long windowUs) {
    int steps = stepsIn(windowUs);
    return Arrays.stream(members).allMatch(source -> newestSteps[source] >= steps);
  }

  Range sum(Rate rate, int[] members) {
    return sumBy("", rate, members).getOrDefault("", new Range(0, 0));
  }

  /**
   * A rate is a counter's rise since the sample nearest to the start of the window, over the time
   * since that sample. Keys whose sum is zero are left out.
   */
  Map<String, Range> sumBy(String label, Rate rate, int[] members) {
    Keys selected = keysOf(rate.matchers(), label);
    int steps = stepsIn(rate.seconds() * 1_000_000L);
    double seconds = steps * stepUs / 1e6;
    return total(
        selected.names(),
        members,
        steps,
        (sums, server, step) -> {
          SeriesHistory.Table table = server.of(rate.metric());
          for (int series = 0; series < table.labelSets.length; series++) {
            int key = selected.byLabelSet()[table.labelSets[series]];
            if (key != NO_KEY) {
              sums[key] += (table.get(step, series) - table.get(step - steps, series)) / seconds;
            }
          }
        });
  }

  Range countFullFilesystems(Matcher matcher, double threshold, int[] members) {
    Keys selected = keysOf(List.of(matcher), "");
    Reading count =
        (sums, server, step) -> {
          SeriesHistory.Table free = server.of(MetricName.FILESYSTEM_AVAILABLE);
          SeriesHistory.Table size = server.of(MetricName.FILESYSTEM_SIZE);
          for (int series = 0; series < free.labelSets.length; series++) {
            if (selected.byLabelSet()[free.labelSets[series]] != NO_KEY
                && free.get(step, series) / size.get(step, series) < threshold) {
              sums[0]++;
            }
          }
        };
    return total(List.of(""), members, 0, count).getOrDefault("", new Range(0, 0));
  }

  Range mostMemoryUsed(int[] members) {
    double lo = Double.NEGATIVE_INFINITY;
    double hi = Double.NEGATIVE_INFINITY;
    for (int source : members) {
      SeriesHistory.Table free = servers.get(source).of(MetricName.MEMORY_AVAILABLE);
      SeriesHistory.Table size = servers.get(source).of(MetricName.MEMORY_TOTAL);
      double least = Double.POSITIVE_INFINITY;
      for (int step = Math.max(0, oldestSteps[source]); step <= newestSteps[source]; step++) {
        double used = 1 - free.get(step, 0) / size.get(step, 0);
        least = Math.min(least, used);
        hi = Math.max(hi, used);
      }
      lo = Math.max(lo, least);
    }
    return new Range(lo, hi).allowingForRounding();
  }

  private Map<String, Range> total(
      List<String> names, int[] members, int firstStep, Reading reading) {
    double[] certain = new double[names.size()];
    double[] least = new double[names.size()];
    double[] most = new double[names.size()];
    for (int source : members) {
      int oldest = Math.max(firstStep, oldestSteps[source]);
      if (oldest == newestSteps[source]) {
        reading.addTo(certain, servers.get(source), oldest);
      } else {
        addExtremes(source, oldest, reading, least, most);
      }
    }
    Map<String, Range> sums = new HashMap<>();
    for (int key = 0; key < names.size(); key++) {
      if (certain[key] + most[key] > 0) {
        Range sum = new Range(certain[key] + least[key], certain[key] + most[key]);
        sums.put(names.get(key), sum.allowingForRounding());
      }
    }
    return sums;
  }

  private void addExtremes(int source, int oldest, Reading reading, double[] least, double[] most) {
    List<double[]> candidates = new ArrayList<>();
    for (int step = oldest; step <= newestSteps[source]; step++) {
      double[] values = new double[least.length];
      reading.addTo(values, servers.get(source), step);
      candidates.add(values);
    }
    for (int key = 0; key < least.length; key++) {
      double lo = Double.POSITIVE_INFINITY;
      double hi = Double.NEGATIVE_INFINITY;
      for (double[] values : candidates) {
        lo = Math.min(lo, values[key]);
        hi = Math.max(hi, values[key]);
      }
      least[key] += lo;
      most[key] += hi;
    }
  }

  private Keys keysOf(List<Matcher> matchers, String keyLabel) {
    return keys.computeIfAbsent(new Selection(matchers, keyLabel), this::number);
  }

  private Keys number(Selection selection) {
    List<String> names = new ArrayList<>();
    Map<String, Integer> numbers = new HashMap<>();
    int[] byLabelSet = new int[labelSets.size()];
    Arrays.fill(byLabelSet, NO_KEY);
    for (LabelSet series : labelSets) {
      if (selection.matchers().stream().allMatch(matcher -> matcher.passes(series))) {
        String name = series.get(selection.keyLabel());
        if (numbers.putIfAbsent(name, names.size()) == null) {
          names.add(name);
        }
        byLabelSet[series.index()] = numbers.getOrDefault(name, NO_KEY);
      }
    }
    return new Keys(names, byLabelSet);
  }

  private int stepsIn(long windowUs) {
    return (int) Math.round((double) windowUs / stepUs);
  }
}
