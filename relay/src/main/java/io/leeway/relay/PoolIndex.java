package io.leeway.relay;

import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.PoolPlan.Band;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.PoolPlan.Window;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.roster.Positions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A plan, arranged by source and by group, with its pools smallest first. */
final class PoolIndex {
  private final PoolPlan plan;
  private final List<Pool> pools;
  private final int[][] bySource;
  private final int[] metricsByPool;

  /** By metric, the sources whose agents' filters are used. Most plans have none. */
  private final Map<Integer, BitSet> filtered = new HashMap<>();

  private final Map<Positions, List<Window>> windowsByGroup;
  private final Map<Positions, List<Band>> bandsByGroup = new HashMap<>();
  private final Map<Positions, List<Integer>> byGroup = new HashMap<>();

  PoolIndex(PoolPlan plan, int sources) {
    this.plan = plan;
    this.pools =
        plan.pools().stream()
            .sorted(Comparator.comparingInt(pool -> pool.group().sources().size()))
            .toList();

    for (int pool = 0; pool < pools.size(); pool++) {
      Positions members = pools.get(pool).group().sources();
      byGroup.computeIfAbsent(members, absent -> new ArrayList<>()).add(pool);
    }
    this.metricsByPool = pools.stream().mapToInt(pool -> pool.group().metric()).toArray();
    this.bySource = indexBySource(pools, sources);
    for (Band band : plan.bands()) {
      bandsByGroup
          .computeIfAbsent(band.of().group().sources(), absent -> new ArrayList<>())
          .add(band);
    }
    this.windowsByGroup =
        plan.windows().stream().collect(Collectors.groupingBy(window -> window.group().sources()));
    for (SourceSet group : plan.filtered()) {
      group.sources().addTo(filtered.computeIfAbsent(group.metric(), metric -> new BitSet()));
    }
  }

  private static int[][] indexBySource(List<Pool> pools, int sources) {
    int[] counts = new int[sources];
    for (Pool pool : pools) {
      Positions members = pool.group().sources();
      for (int i = 0; i < members.size(); i++) {
        counts[members.get(i)]++;
      }
    }
    int[][] bySource = new int[sources][];
    Arrays.setAll(bySource, source -> new int[counts[source]]);
    int[] filled = new int[sources];
    for (int pool = 0; pool < pools.size(); pool++) {
      Positions members = pools.get(pool).group().sources();
      for (int i = 0; i < members.size(); i++) {
        int source = members.get(i);
        bySource[source][filled[source]++] = pool;
      }
    }
    return bySource;
  }

  PoolPlan plan() {
    return plan;
  }

  /** The other methods name pools by their places in this list. */
  List<Pool> pools() {
    return pools;
  }

  List<Band> bandsOver(Positions sources) {
    return bandsByGroup.getOrDefault(sources, List.of());
  }

  List<Window> windowsOver(Positions sources) {
    return windowsByGroup.getOrDefault(sources, List.of());
  }

  boolean isFiltered(int source, int metric) {
    BitSet sources = filtered.get(metric);
    return sources != null && sources.get(source);
  }

  int metricOf(int pool) {
    return metricsByPool[pool];
  }

  int[] containing(int source) {
    return bySource[source];
  }

  /** One for each metric that is summed over exactly these sources. */
  List<Integer> over(Positions sources) {
    return byGroup.getOrDefault(sources, List.of());
  }
}
