package io.leeway.daemon.fuzz;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Random values and labels, among them those that arithmetic and renaming get wrong. */
final class Wild {
  private static final List<Double> GLITCHES =
      List.of(0x1p64, 1e100, -1e100, 1e308, 1e-320, 0x1p53, -1.0, 0.0);
  private static final List<Double> NOT_FINITE =
      List.of(Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
  private static final List<String> CLASHING =
      List.of("job", "exported_job", "site", "instance", "exported_instance");

  final SplittableRandom random;

  /** Whether senders also do the honest things that can pass for something else. */
  private final boolean setsTraps;

  Wild(long seed, boolean setsTraps) {
    this.random = new SplittableRandom(seed);
    this.setsTraps = setsTraps;
  }

  boolean setsTraps() {
    return setsTraps;
  }

  /** Draws nothing in a history without traps, so that its seed keeps its meaning. */
  boolean trapsOneIn(int times) {
    return setsTraps && oneIn(times);
  }

  boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  <T> T oneOf(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  /** Returns a small whole number or a tenth of one, so that values are often equal. */
  double ordinary() {
    return random.nextInt(12) / (oneIn(3) ? 10.0 : 1);
  }

  double glitch() {
    return oneOf(GLITCHES);
  }

  double anyGlitch() {
    return oneIn(4) ? oneOf(NOT_FINITE) : glitch();
  }

  /** Returns labels with a value for {@code k}, and perhaps some that the agent must rename. */
  Map<String, String> labels(String k) {
    Map<String, String> labels = new TreeMap<>(Map.of("k", k));
    while (oneIn(3)) {
      labels.put(oneOf(CLASHING), oneOf(List.of("a", "b")));
    }
    return labels;
  }
}
