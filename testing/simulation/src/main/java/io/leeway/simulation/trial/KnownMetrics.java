package io.leeway.simulation.trial;

import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.truth.Page;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Once the cluster has recovered, a metric that stays on a server's page reaches its profile. */
final class KnownMetrics {
  private static final int SPARE_BEATS = 3;

  private final TrialContext context;

  KnownMetrics(TrialContext context) {
    this.context = context;
  }

  /** Runs the world until the catalog has every such metric. */
  void await(Collection<Server> servers) {
    Map<String, Set<String>> lacking = new TreeMap<>();
    servers.stream()
        .filter(Server::isStaying)
        .forEach(server -> lacking.put(server.id(), metricsOnPageOf(server.id())));
    long beatUs = context.timetable().beatUs();
    long deadlineUs = context.nowUs() + CatalogTimes.PROFILE_WRITE_US + SPARE_BEATS * beatUs;
    while (stillLacksAny(lacking)) {
      if (context.nowUs() > deadlineUs) {
        throw new Violation(this, "the profiles lack these servers' metrics: " + lacking);
      }
      context.timeline().runUntil(context.nowUs() + beatUs);
    }
  }

  private boolean stillLacksAny(Map<String, Set<String>> lacking) {
    lacking.forEach(
        (server, metrics) -> {
          metrics.retainAll(metricsOnPageOf(server));
          metrics.removeIf(metric -> isInProfileOf(server, metric));
        });
    lacking.values().removeIf(Set::isEmpty);
    return !lacking.isEmpty();
  }

  /** Nothing is owed for twins, since either may be the one that is heard. */
  private Set<String> metricsOnPageOf(String server) {
    List<Page> pages = context.truth().pages().pagesAt(server, context.nowUs());
    return pages.size() > 1 || !pages.get(0).readable()
        ? new TreeSet<>()
        : pages.get(0).lines().stream()
            .map(Page.Line::metric)
            .collect(Collectors.toCollection(TreeSet::new));
  }

  private boolean isInProfileOf(String server, String metric) {
    Zone zone = context.catalog().rosters().zoneOf(server);
    ProfileRecord record = zone == null ? null : context.catalog().profiles().of(zone).of(server);
    return record != null && record.listed().hasName(metric);
  }
}
