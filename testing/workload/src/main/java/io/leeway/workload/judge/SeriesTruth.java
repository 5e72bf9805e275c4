package io.leeway.workload.judge;

import io.leeway.workload.Workload;
import io.leeway.workload.series.Exporters;
import io.leeway.workload.series.LabelSet;
import io.leeway.workload.series.Matcher;
import io.leeway.workload.series.MetricName;
import io.leeway.workload.series.Rate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The aggregates of the fleet's series at one instant after another. Each is a single number,
 * unless some member was being handed a step's values at the instant: then either step counts. It
 * is a range, too, if the members are in doubt. Any thread may ask, between the calls of {@link
 * #moveTo}.
 */
final class SeriesTruth {
  /** Beyond the longest window, for a server whose handover was slow. */
  private static final int SPARE_STEPS = 4;

  private record Sum(String label, Rate rate, Choice members) {}

  private record Selection(List<Matcher> matchers, String keyLabel) {}

  /** The values of the key label, and for each set of labels the number of its own, if selected. */
  private record Keys(List<String> names, int[] byLabelSet) {}

  private final Truth truth;
  private final long stepUs;
  private final List<SeriesHistory> servers;
  private final List<LabelSet> labelSets;
  private final Map<Selection, Keys> keys = new ConcurrentHashMap<>();
  private final Map<Sum, Map<String, Range>> sumsOfTheInstant = new ConcurrentHashMap<>();

  /** By what is added up, each server's cells. Hundreds of sums have the same server. */
  private final Map<List<?>, AtomicReferenceArray<double[]>> cellsOfTheInstant =
      new ConcurrentHashMap<>();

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
    sumsOfTheInstant.clear();
    cellsOfTheInstant.clear();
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
  boolean isDefined(Choice members, long windowUs) {
    int steps = stepsIn(windowUs);
    return haveRead(members.sure, steps) && haveRead(members.possible, steps);
  }

  private boolean haveRead(int[] sources, int steps) {
    for (int source : sources) {
      if (newestSteps[source] < steps) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a server surely showed one of a rate's series within its window. */
  boolean hasSeries(Rate rate, int source) {
    SeriesHistory.Table table = servers.get(source).of(rate.metric());
    int[] selected = keysOf(rate.matchers(), "").byLabelSet();
    int first = Math.max(0, newestSteps[source] - stepsIn(rate.seconds() * 1_000_000L) + 1);
    for (int series = 0; series < table.labelSets.length; series++) {
      for (int step = first; step <= oldestSteps[source]; step++) {
        if (selected[table.labelSets[series]] != KeyedSums.NO_KEY && table.shows(step, series)) {
          return true;
        }
      }
    }
    return false;
  }

  Range sum(Rate rate, Choice members) {
    return sumBy("", rate, members).getOrDefault("", new Range(0, 0));
  }

  /**
   * A rate is a counter's rise since the sample nearest to the start of the window, over the time
   * since that sample. Keys whose sum is zero are left out.
   */
  Map<String, Range> sumBy(String label, Rate rate, Choice members) {
    return sumsOfTheInstant.computeIfAbsent(new Sum(label, rate, members), this::addUp);
  }

  Range countFullFilesystems(Matcher matcher, double threshold, Choice members) {
    Function<SeriesHistory, KeyedSums.Reading> isFull =
        server -> {
          SeriesHistory.Table free = server.of(MetricName.FILESYSTEM_AVAILABLE);
          SeriesHistory.Table size = server.of(MetricName.FILESYSTEM_SIZE);
          return (step, series) ->
              free.get(step, series) / size.get(step, series) < threshold ? 1 : 0;
        };
    return total(
            List.of(matcher, threshold),
            MetricName.FILESYSTEM_AVAILABLE,
            keysOf(List.of(matcher), ""),
            members,
            0,
            isFull)
        .getOrDefault("", new Range(0, 0));
  }

  Range mostMemoryUsed(Choice members) {
    List<Range> possible =
        Arrays.stream(members.possible)
            .mapToObj(this::memoryUsed)
            .sorted(Comparator.comparingDouble(Range::lo))
            .toList();
    double lo =
        members.fewest == 0 ? Double.NEGATIVE_INFINITY : possible.get(members.fewest - 1).lo();
    double hi = possible.stream().mapToDouble(Range::hi).max().orElse(Double.NEGATIVE_INFINITY);
    for (int source : members.sure) {
      Range used = memoryUsed(source);
      lo = Math.max(lo, used.lo());
      hi = Math.max(hi, used.hi());
    }
    return new Range(Math.max(0, lo), hi).allowingForRounding();
  }

  private Range memoryUsed(int source) {
    SeriesHistory.Table free = servers.get(source).of(MetricName.MEMORY_AVAILABLE);
    SeriesHistory.Table size = servers.get(source).of(MetricName.MEMORY_TOTAL);
    double lo = Double.POSITIVE_INFINITY;
    double hi = Double.NEGATIVE_INFINITY;
    for (int step = Math.max(0, oldestSteps[source]); step <= newestSteps[source]; step++) {
      double used = 1 - free.get(step, 0) / size.get(step, 0);
      lo = Math.min(lo, used);
      hi = Math.max(hi, used);
    }
    return new Range(lo, hi);
  }

  private Map<String, Range> addUp(Sum sum) {
    Rate rate = sum.rate();
    int steps = stepsIn(rate.seconds() * 1_000_000L);
    double seconds = steps * stepUs / 1e6;
    return total(
        List.of(sum.label(), rate),
        rate.metric(),
        keysOf(rate.matchers(), sum.label()),
        sum.members(),
        steps,
        server -> {
          SeriesHistory.Table table = server.of(rate.metric());
          return (step, series) ->
              (table.get(step, series) - table.get(step - steps, series)) / seconds;
        });
  }

  private Map<String, Range> total(
      List<?> summand,
      MetricName metric,
      Keys selected,
      Choice members,
      int firstStep,
      Function<SeriesHistory, KeyedSums.Reading> reading) {
    AtomicReferenceArray<double[]> known =
        cellsOfTheInstant.computeIfAbsent(
            summand, first -> new AtomicReferenceArray<>(servers.size()));
    KeyedSums sums = new KeyedSums(selected.names().size());
    int[] sources = Choice.join(members.sure, members.possible);
    for (int i = 0; i < sources.length; i++) {
      int source = sources[i];
      double[] cells = known.get(source);
      if (cells == null) {
        SeriesHistory server = servers.get(source);
        int[] labelSets = server.of(metric).labelSets;
        int[] keyBySeries = new int[labelSets.length];
        Arrays.setAll(keyBySeries, series -> selected.byLabelSet()[labelSets[series]]);
        int oldest = Math.max(firstStep, oldestSteps[source]);
        cells = KeyedSums.cellsOf(keyBySeries, reading.apply(server), oldest, newestSteps[source]);
        known.lazySet(source, cells);
      }
      sums.add(cells, i < members.sure.length);
    }
    Map<String, Range> byName = new HashMap<>();
    for (int key = 0; key < selected.names().size(); key++) {
      Range sum = sums.sum(key, members);
      if (sum.hi() > 0) {
        byName.put(selected.names().get(key), sum);
      }
    }
    return byName;
  }

  private Keys keysOf(List<Matcher> matchers, String keyLabel) {
    return keys.computeIfAbsent(new Selection(matchers, keyLabel), this::number);
  }

  private Keys number(Selection selection) {
    List<String> names = new ArrayList<>();
    Map<String, Integer> numbers = new HashMap<>();
    int[] byLabelSet = new int[labelSets.size()];
    Arrays.fill(byLabelSet, KeyedSums.NO_KEY);
    for (LabelSet series : labelSets) {
      if (selection.matchers().stream().allMatch(matcher -> matcher.passes(series))) {
        String name = series.get(selection.keyLabel());
        if (numbers.putIfAbsent(name, names.size()) == null) {
          names.add(name);
        }
        byLabelSet[series.index()] = numbers.getOrDefault(name, KeyedSums.NO_KEY);
      }
    }
    return new Keys(names, byLabelSet);
  }

  private int stepsIn(long windowUs) {
    return (int) Math.round((double) windowUs / stepUs);
  }
}
