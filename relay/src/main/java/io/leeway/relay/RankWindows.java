package io.leeway.relay;

import io.leeway.link.evidence.PoolPlan.Window;
import io.leeway.link.evidence.Ranks;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Ticks;
import io.leeway.relay.evidence.InstantSamples;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Chooses the windows about which a group's ranks are reported. */
final class RankWindows {
  private RankWindows() {}

  static List<Window> of(List<Window> wanted, InstantSamples samples) {
    List<Window> windows = new ArrayList<>();
    for (Window window : wanted) {
      List<Interval> readings = samples.readings(window.group());
      // A lone source is passed on instead.
      if (window.group().sources().size() > 1
          && !readings.isEmpty()
          && windows.size() < Ranks.MAX_PER_GROUP) {
        windows.add(
            new Window(window.group(), choose(window, readings), window.detail(), window.q()));
      }
    }
    return windows;
  }

  private static Interval choose(Window window, List<Interval> readings) {
    if (Double.isNaN(window.q())) {
      Interval expected = window.expected();
      return new Interval(Ticks.clamp(expected.lo()), Ticks.clamp(expected.hi()));
    }
    // Rounding must not raise the rank: 0.07 times 100 is more than 7 in binary.
    double rank = Math.ceil(window.q() * readings.size() - 1e-9);
    int place = (int) Math.max(0, Math.min(readings.size(), rank) - 1);
    return readings.stream().sorted(Comparator.comparingLong(Interval::middle)).toList().get(place);
  }
}
