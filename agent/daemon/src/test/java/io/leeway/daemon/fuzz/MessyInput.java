package io.leeway.daemon.fuzz;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Something that feeds one of the daemon's inputs, and remembers all that was true of it. */
interface MessyInput {
  String COUNTER = "c_total";
  String GAUGE = "g";

  /** What a total that is found late has counted already. */
  double OLD_TOTAL = 1e9;

  /** A series, with all its labels. */
  record Series(Map<String, String> labels, Real value) {}

  /** All of one metric, which was asked for at one time and may have been taken a little later. */
  record Sample(long timeUs, long takenAtUs, List<Series> series) {}

  /** Has the agent read whatever has happened by now. */
  void advanceTo(long nowUs);

  /** Returns the labels that say where its series are from. */
  Map<String, String> origin();

  /** Returns every sample of a metric that a window may use, oldest first. */
  List<Sample> history(String metric);

  /** Returns the samples that may stand now, by index. If none may, the metric must be unknown. */
  List<Integer> standing(String metric, long nowUs);

  /**
   * Returns what a counter held at the sample before its first, or null if it counts from its
   * first.
   */
  @Nullable Real startOf(Map<String, String> labels);

  /** Whether the agent may have had to skip samples, and so start a window farther off. */
  default boolean maySkipSamples() {
    return false;
  }

  /** Makes a sample of series that have only their own labels. */
  default Sample sampleOf(long timeUs, List<Series> own) {
    return new Sample(
        timeUs,
        timeUs,
        own.stream().map(it -> new Series(fullLabels(it.labels()), it.value())).toList());
  }

  default Map<String, String> fullLabels(Map<String, String> own) {
    return withOrigin(own, withOrigin(origin(), ExactEvaluator.SERVER));
  }

  /** Follows Prometheus, which renames the labels that clash in the order of their lengths. */
  private static Map<String, String> withOrigin(Map<String, String> own, Map<String, String> from) {
    Map<String, String> labels = new TreeMap<>(own);
    labels.putAll(from);
    own.keySet().stream()
        .filter(from::containsKey)
        .sorted((first, second) -> first.length() - second.length())
        .forEach(
            name -> {
              String free = name;
              while (labels.containsKey(free)) {
                free = "exported_" + free;
              }
              labels.put(free, own.get(name));
            });
    return labels;
  }
}
