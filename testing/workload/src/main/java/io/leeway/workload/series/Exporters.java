package io.leeway.workload.series;

import io.leeway.workload.Fault;
import io.leeway.workload.Fleet;
import io.leeway.workload.Outline;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** Makes each server's {@link Exporter}, alike in every process. Any thread may call. */
public final class Exporters {
  /** On average. */
  public static final int SERIES_EACH = 200;

  private static final double DEMAND_MEMORY = 0.97;
  private static final double DEMAND_SPREAD = 0.05;

  /**
   * What the servers of a site have in common.
   *
   * @param demand for each step, as a multiple of the usual
   * @param originSeconds the median time that the origin takes to answer
   * @param firstCustomer shifts the popular customers, for the part of its traffic that is local
   */
  record Site(double[] demand, double originSeconds, int firstCustomer) {}

  private record Surge(Fault fault, BitSet sources) {}

  private final Fleet fleet;
  private final Outline outline;
  private final long seed;
  private final Map<String, Site> sites = new ConcurrentHashMap<>();
  private final Map<Map<String, String>, LabelSet> interned = new ConcurrentHashMap<>();
  private final List<LabelSet> labelSets = new ArrayList<>();

  private final List<Surge> surges;

  /** Of the faults, only surges change what exporters show. */
  public Exporters(Fleet fleet, Outline outline, long seed, List<Fault> faults) {
    this.surges =
        faults.stream()
            .filter(fault -> fault.kind() == Fault.Kind.SURGE)
            .map(fault -> new Surge(fault, fleet.select(fault.sources())))
            .toList();
    this.fleet = fleet;
    this.outline = outline;
    this.seed = seed;
  }

  public Exporter create(int source) {
    Site site = sites.computeIfAbsent(fleet.server(source).site(), this::newSite);
    List<Fault> own =
        surges.stream().filter(surge -> surge.sources().get(source)).map(Surge::fault).toList();
    return new CacheServer(outline, site, this::intern, randomFor(source), own).exporter();
  }

  /** Those of all the exporters that have been created. */
  public synchronized List<LabelSet> labelSets() {
    return List.copyOf(labelSets);
  }

  private LabelSet intern(Map<String, String> labels) {
    return interned.computeIfAbsent(labels, this::add);
  }

  private synchronized LabelSet add(Map<String, String> labels) {
    LabelSet added = new LabelSet(labelSets.size(), labels);
    labelSets.add(added);
    return added;
  }

  private Site newSite(String name) {
    SplittableRandom random = randomFor(~(long) name.hashCode() << Integer.SIZE);
    double[] demand = new double[outline.steps()];
    double deviation = random.nextGaussian();
    for (int step = 0; step < demand.length; step++) {
      deviation *= DEMAND_MEMORY;
      deviation += Math.sqrt(1 - DEMAND_MEMORY * DEMAND_MEMORY) * random.nextGaussian();
      demand[step] = StrictMath.exp(DEMAND_SPREAD * deviation);
    }
    return new Site(
        demand,
        0.06 * StrictMath.exp(0.5 * random.nextGaussian()),
        random.nextInt(Customers.COUNT));
  }

  private SplittableRandom randomFor(long key) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() ^ key).split();
  }
}
