package io.leeway.simulation.truth;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Every value that was handed to a source. Twins share an id, and each has a series of its own. */
public final class Values {
  /** The values of one server. NaN stands for none, and the largest double for infinity. */
  public static final class Series {
    /** Several values can be set in one microsecond. Each was held, and the last one stands. */
    private final Map<String, NavigableMap<Long, List<Double>>> byMetric = new HashMap<>();

    private final long fromUs;
    private long untilUs = Long.MAX_VALUE;

    private Series(long fromUs) {
      this.fromUs = fromUs;
    }

    public void add(String metric, long atUs, double value) {
      byMetric
          .computeIfAbsent(metric, name -> new TreeMap<>())
          .computeIfAbsent(atUs, at -> new ArrayList<>(1))
          .add(finite(value));
    }

    /** The server is gone for good. */
    public void end(long atUs) {
      untilUs = atUs;
    }

    private void addHeld(String metric, long firstUs, long lastUs, List<Double> held) {
      if (lastUs < fromUs || firstUs > untilUs) {
        return;
      }
      NavigableMap<Long, List<Double>> values =
          byMetric.getOrDefault(metric, Collections.emptyNavigableMap());
      Map.Entry<Long, List<Double>> latest = values.floorEntry(firstUs);
      List<Double> set = latest == null ? List.of(Double.NaN) : latest.getValue();
      held.add(set.get(set.size() - 1));
      if (firstUs < lastUs) {
        values.subMap(firstUs, false, lastUs, true).values().forEach(held::addAll);
      }
    }
  }

  private final Map<String, List<Series>> bySource = new HashMap<>();

  /** Returns a value as it is kept here, with the largest double in place of infinity. */
  public static double finite(double value) {
    return Math.max(-Double.MAX_VALUE, Math.min(Double.MAX_VALUE, value));
  }

  public Series open(String source, long atUs) {
    Series series = new Series(atUs);
    bySource.computeIfAbsent(source, id -> new ArrayList<>()).add(series);
    return series;
  }

  /** All that any server with this id held from one instant to another, inclusive. */
  List<Double> held(String source, String metric, long fromUs, long untilUs) {
    List<Double> held = new ArrayList<>();
    for (Series series : bySource.getOrDefault(source, List.of())) {
      series.addHeld(metric, fromUs, untilUs, held);
    }
    return held.isEmpty() ? List.of(Double.NaN) : held;
  }
}
