package io.leeway.server.http.cluster;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.ClusterOverview;
import io.leeway.coordinator.ClusterOverview.CoordinatorStatus;
import io.leeway.coordinator.ClusterOverview.ZoneState;
import io.leeway.coordinator.admission.MemoryUse;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.evidence.OutlierRegistry.Breach;
import io.leeway.coordinator.load.LoadStatus;
import io.leeway.coordinator.survey.Survey;
import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.wire.Versions;
import io.leeway.server.redundancy.ProcessStatus;
import io.leeway.server.redundancy.Redundancy;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster as one coordinator sees it. */
record StatusJson(
    String coordinator,
    boolean healthy,
    boolean ready,
    @Nullable String problem,
    List<String> problems,
    List<String> warnings,
    long nowUs,
    int sources,
    int silentSources,
    int joiningSources,
    int unenrolledSources,
    int sourcesInMaintenance,
    ClusterOverview.Retirements retirements,
    int queries,
    Answers answers,
    int usableAnswers,
    MemoryUse queryMemory,
    LoadJson load,
    List<CoordinatorJson> coordinators,
    List<ZoneJson> zones,
    List<Survey.Region> regions,
    List<ProcessJson> processes,
    List<OutOfRangeJson> outOfRange) {
  record OutOfRangeJson(String metric, int sources, List<String> examples) {
    private static final int MAX_EXAMPLES = 10;

    static OutOfRangeJson of(Breach breach) {
      List<String> sources = breach.sources();
      return new OutOfRangeJson(
          breach.metric(), sources.size(), sources.stream().limit(MAX_EXAMPLES).toList());
    }
  }

  record Answers(int bounded, int widened, int unavailable) {}

  record CoordinatorJson(
      String id,
      String http,
      boolean active,
      boolean draining,
      boolean reachable,
      int protocol,
      int zones,
      int sources,
      @Nullable Integer headroomPercent) {}

  record ZoneJson(String name, @Nullable String owner, int sources, int silent) {}

  record ProcessJson(
      ProcessStatus.Role role,
      String name,
      @Nullable String zone,
      ProcessStatus.State state,
      boolean safeToRestart,
      @Nullable String reason,
      Map<String, Long> expiresUs) {
    static ProcessJson of(ProcessStatus process) {
      Map<String, Long> expiresUs = new TreeMap<>();
      for (Expiry expiry : process.keys()) {
        expiresUs.put(
            expiry.key().name().toLowerCase(Locale.ROOT),
            TimeUnit.SECONDS.toMicros(expiry.at().getEpochSecond()));
      }
      return new ProcessJson(
          process.role(),
          process.name(),
          process.zone(),
          process.state(),
          process.obstacle() == null,
          process.obstacle(),
          expiresUs);
    }
  }

  private static final int MAX_REFUSED_RUNS = 10;
  private static final int MAX_SLOWED_QUERIES = 10;

  static StatusJson of(ClusterOverview overview, Redundancy redundancy, long nowUs) {
    List<ZoneJson> zones =
        overview.zones().stream()
            .filter(state -> state.zone().size() > 0 || !state.zone().isOfUnenrolled())
            .map(StatusJson::describe)
            .toList();
    Map<Status, Integer> answers = overview.answers();
    LoadJson load = LoadJson.of(overview.load(), overview.budgets());
    return new StatusJson(
        overview.coordinator(),
        overview.problem() == null && redundancy.problems().isEmpty(),
        overview.problem() == null,
        overview.problem(),
        redundancy.problems(),
        Stream.of(
                load.warnings(overview.load().isStrained()),
                refusedRuns(overview),
                slowedQueries(overview),
                redundancy.warnings().stream())
            .flatMap(warnings -> warnings)
            .toList(),
        nowUs,
        zones.stream().mapToInt(ZoneJson::sources).sum(),
        zones.stream().mapToInt(ZoneJson::silent).sum(),
        overview.joiningSources(),
        overview.unenrolledSources(),
        overview.sourcesInMaintenance(),
        overview.retirements(),
        answers.values().stream().mapToInt(Integer::intValue).sum(),
        new Answers(
            answers.getOrDefault(Status.BOUNDED, 0),
            answers.getOrDefault(Status.WIDENED, 0),
            answers.getOrDefault(Status.UNAVAILABLE, 0)),
        overview.usableAnswers(),
        overview.queryMemory(),
        load,
        overview.coordinators().stream()
            .map(status -> describe(status, zones, overview.load()))
            .toList(),
        zones,
        redundancy.regions(),
        redundancy.processes().stream().map(ProcessJson::of).toList(),
        overview.outOfRange().stream().map(OutOfRangeJson::of).toList());
  }

  private static Stream<String> refusedRuns(ClusterOverview overview) {
    return overview.undescribed().entrySet().stream()
        .flatMap(ofZone -> refusedIn(ofZone.getKey(), ofZone.getValue()).stream())
        .limit(MAX_REFUSED_RUNS);
  }

  /** Returns a warning for each state that needs an operator, which names the first run in it. */
  private static List<String> refusedIn(String zone, UndescribedRuns list) {
    Map<RunState, List<String>> idsByState = new EnumMap<>(RunState.class);
    list.named().stream()
        .filter(run -> run.state().isRefused() || run.state() == RunState.TWIN)
        .forEach(
            run ->
                idsByState
                    .computeIfAbsent(run.state(), first -> new ArrayList<>())
                    .add(run.member().id()));
    List<String> warnings = new ArrayList<>();
    idsByState.forEach(
        (state, ids) -> {
          String others = ids.size() == 1 ? "" : ", with " + (ids.size() - 1) + " more";
          warnings.add(
              "%s is missing in zone %s%s, since %s"
                  .formatted(ids.get(0), zone, others, state.explanation()));
        });
    if (list.unnamed() > 0) {
      warnings.add(
          "zone %s has too many servers that are not enrolled to name them all, so the queries that may select them are unavailable"
              .formatted(zone));
    }
    if (list.hasWrongTokens()) {
      warnings.add(
          "zone %s has refused a join token that is revoked or not its own, and no answer misses that server"
              .formatted(zone));
    }
    return warnings;
  }

  private static Stream<String> slowedQueries(ClusterOverview overview) {
    return overview.slowedQueries().entrySet().stream()
        .limit(MAX_SLOWED_QUERIES)
        .map(
            query ->
                "query %s has gained too many members for its \"every\", so its answers a beat are cut to %d"
                    .formatted(query.getKey(), query.getValue()));
  }

  private static ZoneJson describe(ZoneState state) {
    return new ZoneJson(
        state.zone().name(), state.owner(), state.zone().size(), state.silent().cardinality());
  }

  private static CoordinatorJson describe(
      CoordinatorStatus status, List<ZoneJson> zones, LoadStatus load) {
    CoordinatorEntry entry = status.entry();
    List<ZoneJson> owned = zones.stream().filter(zone -> entry.id().equals(zone.owner())).toList();
    return new CoordinatorJson(
        entry.id(),
        entry.httpAddress(),
        entry.active(),
        entry.draining(),
        status.reachable(),
        Versions.CURRENT,
        owned.size(),
        owned.stream().mapToInt(ZoneJson::sources).sum(),
        load.headroomPercentById().get(entry.id()));
  }
}
