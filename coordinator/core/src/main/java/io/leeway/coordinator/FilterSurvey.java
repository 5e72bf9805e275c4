package io.leeway.coordinator;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How wide a query's filters and pools are beside the noise of what they hold, in the zones that
 * one coordinator owns. It is for operators: no answer depends on it. Of a ratio it shows the
 * numerator.
 *
 * <p>Widths are from end to end, and noise is the deviation of a move from one beat to the next.
 * Both are in the metric's unit, and as of each source's last update.
 *
 * @param members the query's, in all zones
 * @param ownedMembers those in zones whose relay is in session with this coordinator
 * @param sources those of them whose noise is known, thinned out evenly if they are many
 * @param pools one for each group in each zone, up to a limit, for a pooled sum, a max or a min
 */
public record FilterSurvey(
    String coordinator,
    String unit,
    int members,
    int ownedMembers,
    List<SourceFilter> sources,
    List<ZonePool> pools) {

  static final int MAX_LISTED = 400;

  /**
   * The estimate for a value that has stopped moving decays for ever. Below this it counts as 0.
   */
  private static final double LEAST_NOISE_TICKS = 0.01;

  /** A source has one filter for each metric, which all its queries share. */
  public record SourceFilter(String source, double noise, double width) {}

  /** The noise is that of the sum, taking the sources to move independently. */
  public record ZonePool(String zone, int members, double noise, double width) {}

  private record Owned(RelaySession relaySession, SourceSet group) {}

  static FilterSurvey of(
      String coordinator,
      LiveQuery query,
      Roster roster,
      RosterScanner scanner,
      Map<Integer, RelaySession> relaySessions) {
    Term term = query.standing().query().expression().terms().get(0);
    // A query may have been suspended because this search takes too long.
    MemberSet selected = query.isSuspended() ? MemberSet.NONE : scanner.findMembers(term, roster);
    int index = roster.metricIndex(term.metric());
    if (index < 0) {
      return new FilterSurvey(coordinator, "", selected.members(), 0, List.of(), List.of());
    }
    List<Owned> zones = new ArrayList<>();
    for (Slice slice : selected.slices()) {
      RelaySession relaySession = relaySessions.get(slice.zone().number());
      if (relaySession != null && relaySession.matches(roster)) {
        zones.add(new Owned(relaySession, new SourceSet(index, slice.positions())));
      }
    }
    Metric metric = roster.metrics().get(index);
    int owned = zones.stream().mapToInt(zone -> zone.group().sources().size()).sum();
    return new FilterSurvey(
        coordinator,
        metric.unit(),
        selected.members(),
        owned,
        filters(zones, 1 + (owned - 1) / MAX_LISTED, metric.tick()),
        term.reduction() instanceof Extreme extreme
            ? groupFilters(zones, extreme, metric)
            : pools(zones, summed(query, term.metric(), roster), metric.tick()));
  }

  private static List<SourceFilter> filters(List<Owned> zones, int stride, double tick) {
    List<SourceFilter> filters = new ArrayList<>();
    int passed = 0;
    for (Owned zone : zones) {
      for (int i = 0; i < zone.group().sources().size(); i++) {
        int source = zone.group().sources().get(i);
        Sample sample = zone.relaySession().last(source, zone.group().metric());
        if (passed++ % stride == 0 && sample != null && Float.isFinite(sample.noise())) {
          String id = zone.relaySession().zone().members().get(source).id();
          filters.add(new SourceFilter(id, noiseOf(sample) * tick, sample.filter().width() * tick));
        }
      }
    }
    return filters;
  }

  /** The sets of sources over which the query's groups add up a metric, by zone number. */
  private static Map<Integer, Set<SourceSet>> summed(
      LiveQuery query, String metric, Roster roster) {
    Map<Integer, Set<SourceSet>> byZone = new HashMap<>();
    for (LiveTerm term : query.terms()) {
      if (term.reduction() == Reduction.SUM && term.term().metric().equals(metric)) {
        for (Slice slice : term.resolveMembers(roster).slices()) {
          byZone
              .computeIfAbsent(slice.zone().number(), number -> new HashSet<>())
              .add(new SourceSet(roster.metricIndex(metric), slice.positions()));
        }
      }
    }
    return byZone;
  }

  private static List<ZonePool> pools(
      List<Owned> zones, Map<Integer, Set<SourceSet>> summed, double tick) {
    List<ZonePool> pools = new ArrayList<>();
    for (Owned zone : zones) {
      Set<SourceSet> wanted = summed.getOrDefault(zone.relaySession().zone().number(), Set.of());
      zone.relaySession().latestPlan().pools().stream()
          .filter(pool -> wanted.contains(pool.group()))
          .limit(MAX_LISTED - pools.size())
          .forEach(pool -> pools.add(measure(pool, zone.relaySession(), tick)));
    }
    return pools;
  }

  private static double noiseOf(Sample sample) {
    return sample.noise() < LEAST_NOISE_TICKS ? 0 : sample.noise();
  }

  /** A max or a min has one filter for its members in each zone, beside their greatest noise. */
  private static List<ZonePool> groupFilters(List<Owned> zones, Extreme extreme, Metric metric) {
    List<ZonePool> filters = new ArrayList<>();
    for (Owned zone : zones.subList(0, Math.min(MAX_LISTED, zones.size()))) {
      RelaySession session = zone.relaySession();
      SourceSet group = zone.group();
      Interval filter = session.filter(new GroupExtreme(group, extreme));
      Interval range = metric.anyValue();
      long width = (filter.overlaps(range) ? filter.intersection(range) : filter).width();
      double noise =
          group.sources().stream()
              .mapToObj(source -> session.last(source, group.metric()))
              .filter(sample -> sample != null && Float.isFinite(sample.noise()))
              .mapToDouble(sample -> requireNonNull(sample).noise())
              .max()
              .orElse(0);
      filters.add(
          new ZonePool(
              session.zone().name(),
              group.sources().size(),
              noise * metric.tick(),
              width * metric.tick()));
    }
    return filters;
  }

  private static ZonePool measure(Pool pool, RelaySession relaySession, double tick) {
    SourceSet group = pool.group();
    long centres = 0;
    double variance = 0;
    for (int i = 0; i < group.sources().size(); i++) {
      Sample sample = relaySession.last(group.sources().get(i), group.metric());
      if (sample != null) {
        centres += sample.centre();
        variance += Float.isFinite(sample.noise()) ? Math.pow(noiseOf(sample), 2) : 0;
      }
    }
    return new ZonePool(
        relaySession.zone().name(),
        group.sources().size(),
        Math.sqrt(variance) * tick,
        2 * tick * pool.slackAt(centres));
  }
}
