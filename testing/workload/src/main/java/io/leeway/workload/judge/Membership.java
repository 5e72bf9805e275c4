package io.leeway.workload.judge;

import io.leeway.workload.Fleet;
import io.leeway.workload.Selector;
import io.leeway.workload.Server;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Who was a member of what, and when. Any thread may ask, once the answers have been noted. */
final class Membership {
  private record Grouping(Selector selector, List<String> by) {}

  private record SiteAt(String site, long instantUs) {}

  private final Fleet fleet;
  private final List<Tenure> tenures;

  /** Has each tenure's labels at that tenure's index, so that selectors can pick among them. */
  private final Fleet runs;

  private final BitSet changing = new BitSet();
  private final Map<String, Integer> sourceById = new HashMap<>();
  private final Map<Selector, Cohort> cohorts = new ConcurrentHashMap<>();
  private final Map<Grouping, Map<Map<String, String>, Cohort>> groups = new ConcurrentHashMap<>();
  private final Set<SiteAt> sitesInDoubt = new HashSet<>();

  Membership(Fleet fleet, List<Tenure> tenures) {
    this.fleet = fleet;
    this.tenures = tenures;
    this.runs = new Fleet(tenures.stream().map(Tenure::server).toList());
    tenures.forEach(tenure -> changing.set(tenure.source()));
    fleet.servers().forEach(server -> sourceById.put(server.id(), sourceById.size()));
  }

  /** Returns a negative number if the workload has no source with this id. */
  int indexOf(String id) {
    return sourceById.getOrDefault(id, -1);
  }

  Cohort select(Selector selector) {
    return cohorts.computeIfAbsent(selector, this::newCohort);
  }

  /** Returns every group that ever has a member, by its labels. Without {@code by} there is one. */
  Map<Map<String, String>, Cohort> group(Selector selector, List<String> by) {
    return by.isEmpty()
        ? Map.of(Map.of(), select(selector))
        : groups.computeIfAbsent(new Grouping(selector, by), this::newGroups);
  }

  /**
   * Notes whom an answer misses. If one is a server that never changes, its relay may have gone
   * unheard at that instant, and nobody can know of a run that only that relay has heard.
   */
  void noteMissing(long instantUs, List<String> ids) {
    for (String id : ids) {
      int source = indexOf(id);
      if (source >= 0 && !changing.get(source)) {
        sitesInDoubt.add(new SiteAt(fleet.server(source).site(), instantUs));
      }
    }
  }

  /**
   * Returns whether an answer of this instant must count the run or miss it. A relabelled server is
   * missed under its old labels until it is ready, and meanwhile only keeps the new ones from being
   * bounded.
   */
  boolean requires(Tenure tenure, long instantUs, Attendance.Claim claim) {
    if (claim == Attendance.Claim.UNCONFIRMED) {
      return false;
    }
    return tenure.listed().holds(instantUs)
        || (tenure.heard().holds(instantUs)
            && (claim == Attendance.Claim.BOUNDED || tenure.run() == 0)
            && !sitesInDoubt.contains(new SiteAt(tenure.server().site(), instantUs)));
  }

  /**
   * Returns a test for the runs that only a silent zone may know of. Such a run is not ready, and
   * the answer has enough unnamed missing for all of the query's members at its site.
   */
  Predicate<Tenure> mayBeInUnnamedZone(Cohort cohort, long instantUs, Attendance said) {
    Set<String> named = Set.copyOf(said.named());
    Map<String, Long> unnamedBySite =
        cohort
            .sources(run -> run.listed().holds(instantUs))
            .mapToObj(fleet::server)
            .filter(server -> !named.contains(server.id()))
            .collect(Collectors.groupingBy(Server::site, Collectors.counting()));
    int room = said.missing() - said.named().size();
    return run ->
        !run.listed().holds(instantUs)
            && unnamedBySite.getOrDefault(run.server().site(), 0L) <= room;
  }

  private Cohort newCohort(Selector selector) {
    BitSet steady = fleet.select(selector);
    steady.andNot(changing);
    return new Cohort(
        steady.stream().toArray(), runs.select(selector).stream().mapToObj(tenures::get).toList());
  }

  private Map<Map<String, String>, Cohort> newGroups(Grouping grouping) {
    Function<Server, Map<String, String>> labelsOf =
        server -> grouping.by().stream().collect(Collectors.toMap(label -> label, server::label));
    Map<Map<String, String>, List<Integer>> steady =
        Arrays.stream(select(grouping.selector()).steady)
            .boxed()
            .collect(Collectors.groupingBy(source -> labelsOf.apply(fleet.server(source))));
    Map<Map<String, String>, List<Tenure>> others =
        runs.select(grouping.selector()).stream()
            .mapToObj(tenures::get)
            .collect(Collectors.groupingBy(tenure -> labelsOf.apply(tenure.server())));
    return Stream.concat(steady.keySet().stream(), others.keySet().stream())
        .distinct()
        .collect(
            Collectors.toMap(
                labels -> labels,
                labels ->
                    new Cohort(
                        steady.getOrDefault(labels, List.of()).stream()
                            .mapToInt(it -> it)
                            .toArray(),
                        others.getOrDefault(labels, List.of()))));
  }
}
