package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.allocation.FilterConstraints.Need;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.zone.OwnedZone;
import io.leeway.link.FilterRules.ForSource;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.PoolPlan.Band;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.PoolPlan.Window;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Metric;
import io.leeway.model.metric.Ticks;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.FilterRule;
import io.leeway.protocol.time.TokenBucket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One zone's part of a plan, while it is being drawn up. */
public final class ZonePlanBuilder {
  private record Imposed(Ceiling ceiling, SourceSet group) {}

  private final OwnedZone ownedZone;
  private final RelaySession relaySession;

  /** By metric and source, the order in which a term visits them. */
  private final @Nullable FilterConstraints[][] limits;

  private final Map<SourceSet, AllocationUnit> units = new LinkedHashMap<>();
  private final Map<GroupExtreme, Band> bands = new LinkedHashMap<>();
  private final Map<Integer, BitSet> filtered = new TreeMap<>();
  private final List<Window> windows = new ArrayList<>();
  private final List<Imposed> ceilings = new ArrayList<>();
  private List<Pool> pools;

  /** By source. Both are copied at the start, since digests go on arriving while a plan is made. */
  private final @Nullable Sample[][] samples;

  private final List<List<FilterRule>> rules = new ArrayList<>();

  ZonePlanBuilder(OwnedZone ownedZone, RelaySession relaySession) {
    this.ownedZone = ownedZone;
    this.relaySession = relaySession;
    this.pools = relaySession.latestPlan().pools();
    this.limits = new FilterConstraints[relaySession.metrics().size()][relaySession.zone().size()];
    this.samples = new Sample[relaySession.zone().size()][limits.length];
    for (int source = 0; source < samples.length; source++) {
      rules.add(ownedZone.rulesOf(source));
      for (int metric = 0; metric < limits.length; metric++) {
        samples[source][metric] = relaySession.last(source, metric);
      }
    }
  }

  /** The last one passed on, or null if nothing is known of the value. */
  @Nullable Sample sample(int source, int metric) {
    return samples[source][metric];
  }

  public RelaySession relaySession() {
    return relaySession;
  }

  public Collection<AllocationUnit> units() {
    return units.values();
  }

  /** Null if nothing is known of the value. */
  public @Nullable FilterConstraints limits(int source, int metric) {
    if (limits[metric][source] == null) {
      Sample sample = sample(source, metric);
      if (sample != null) {
        limits[metric][source] =
            new FilterConstraints(sample, rule(source, metric), relaySession.metrics().get(metric));
      }
    }
    return limits[metric][source];
  }

  /** The rule in force, as far as is known. */
  private FilterRule rule(int source, int metric) {
    return metric < rules.get(source).size() ? rules.get(source).get(metric) : FilterRule.EXACT;
  }

  /** Sums with the same members here share one unit. Null if nothing is known of any member. */
  @Nullable AllocationUnit findOrCreateUnit(SourceSet group) {
    return units.computeIfAbsent(group, this::measure);
  }

  /** Makes each unit a pool. Otherwise the last plan's pools stay. */
  void poolUnits() {
    pools = units().stream().map(unit -> new Pool(unit.group, unit.reach(1))).toList();
  }

  /** Queries that have the same members here share the strictest of their bands. */
  void follow(Band band) {
    bands.merge(band.of(), band, ZonePlanBuilder::stricter);
  }

  void follow(Window window) {
    windows.add(window);
  }

  /**
   * Ceilings are applied with the zone's orders, while its values are in the processor's cache. A
   * fleet-wide term would otherwise visit every zone's in turn.
   */
  void impose(Ceiling ceiling, SourceSet group) {
    ceilings.add(new Imposed(ceiling, group));
  }

  /** Has the relay pass on these values' own filters. */
  public void useFilters(SourceSet group) {
    group.sources().addTo(filtered.computeIfAbsent(group.metric(), metric -> new BitSet()));
  }

  /** Like orders, it is dropped if the session has ended meanwhile. */
  void sendPlan() {
    List<SourceSet> values = new ArrayList<>();
    filtered.forEach((metric, sources) -> values.add(new SourceSet(metric, Positions.of(sources))));
    PoolPlan last = relaySession.latestPlan();
    PoolPlan wanted = new PoolPlan(last.id(), pools, List.copyOf(bands.values()), windows, values);
    if (ownedZone.relaySession() == relaySession && !wanted.equals(last)) {
      ownedZone.send(
          relaySession.record(wanted.pools(), wanted.bands(), wanted.windows(), wanted.filtered()));
    }
  }

  private static Band stricter(Band one, Band other) {
    OptionalLong level = OptionalLong.empty();
    if (one.level().isPresent() && other.level().isPresent()) {
      long a = one.level().getAsLong();
      long b = other.level().getAsLong();
      level = OptionalLong.of(one.of().extreme().direction() > 0 ? Math.min(a, b) : Math.max(a, b));
    }
    double at = one.level().orElse(other.level().orElse(1));
    return new Band(
        one.of(),
        level,
        one.halfWidth().at(at) <= other.halfWidth().at(at) ? one.halfWidth() : other.halfWidth());
  }

  /** Sends the orders that the budget allows, the urgent ones first. */
  void sendOrders(TokenBucket orderBudget, long nowUs) {
    ceilings.forEach(imposed -> apply(imposed.ceiling(), imposed.group()));
    List<Integer> useful = new ArrayList<>();
    List<Integer> chosen = new ArrayList<>();
    for (int source = 0; source < samples.length; source++) {
      Need need = need(source);
      if (need != Need.NONE) {
        (need == Need.URGENT ? chosen : useful).add(source);
      }
    }
    chosen.addAll(useful);
    List<ForSource> orders = new ArrayList<>();
    for (int i = 0; i < chosen.size() && orderBudget.tryTake(nowUs); i++) {
      orders.add(new ForSource(chosen.get(i), wantedRules(chosen.get(i))));
    }
    if (ownedZone.relaySession() == relaySession) {
      ownedZone.order(orders);
    }
  }

  private void apply(Ceiling ceiling, SourceSet group) {
    for (int i = 0; i < group.sources().size(); i++) {
      FilterConstraints constraints = limits(group.sources().get(i), group.metric());
      if (constraints != null) {
        ceiling.applyTo(constraints);
      }
    }
  }

  private Need need(int source) {
    Need most = Need.NONE;
    for (int metric = 0; metric < relaySession.metrics().size(); metric++) {
      most = most.or(need(source, metric));
    }
    return most;
  }

  private Need need(int source, int metric) {
    FilterConstraints wanted = limits(source, metric);
    return wanted == null ? Need.NONE : wanted.need();
  }

  /** A rule that will do is left alone, since a changed filter costs a report. */
  private List<FilterRule> wantedRules(int source) {
    List<FilterRule> wanted = new ArrayList<>();
    for (int metric = 0; metric < relaySession.metrics().size(); metric++) {
      boolean keep = need(source, metric) == Need.NONE;
      wanted.add(keep ? rule(source, metric) : requireNonNull(limits(source, metric)).rule());
    }
    return wanted;
  }

  private @Nullable AllocationUnit measure(SourceSet group) {
    Metric metric = relaySession.metrics().get(group.metric());
    double leastNoise = metric.resolution() / metric.tick() / 2;
    double variance = 0;
    double total = 0;
    for (int i = 0; i < group.sources().size(); i++) {
      int source = group.sources().get(i);
      if (sample(source, group.metric()) != null) {
        double noise = Math.sqrt(relaySession.variance(source, group.metric()));
        noise = Math.min(Math.max(noise, leastNoise), (double) Ticks.LIMIT);
        variance += noise * noise;
        total += (double) relaySession.centre(source, group.metric());
      }
    }
    if (variance == 0) {
      return null;
    }
    return new AllocationUnit(this, group, Math.sqrt(variance), Math.abs(total), metric.min() >= 0);
  }
}
