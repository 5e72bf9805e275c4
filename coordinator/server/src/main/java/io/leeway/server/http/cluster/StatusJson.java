package io.leeway.server.http.cluster;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.coordinator.ClusterOverview;
import io.leeway.coordinator.ClusterOverview.CoordinatorStatus;
import io.leeway.coordinator.ClusterOverview.ZoneState;
import io.leeway.coordinator.admission.MemoryUse;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.evidence.OutlierRegistry.Breach;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.StandIns;
import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.wire.Versions;
import io.leeway.server.redundancy.ProcessStatus;
import io.leeway.server.redundancy.Redundancy;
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
    List<CoordinatorJson> coordinators,
    List<ZoneJson> zones,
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
      int sources) {}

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

  private static final int MAX_STAND_INS = 10;
  private static final int MAX_SLOWED_QUERIES = 10;

  static StatusJson of(ClusterOverview overview, Redundancy redundancy, long nowUs) {
    List<ZoneJson> zones =
        overview.zones().stream()
            .filter(state -> state.zone().size() > 0 || !state.zone().isOfUnenrolled())
            .map(StatusJson::describe)
            .toList();
    Map<Status, Integer> answers = overview.answers();
    return new StatusJson(
        overview.coordinator(),
        overview.problem() == null && redundancy.problems().isEmpty(),
        overview.problem() == null,
        overview.problem(),
        redundancy.problems(),
        Stream.of(standIns(overview), slowedQueries(overview), redundancy.warnings().stream())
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
        overview.coordinators().stream().map(status -> describe(status, zones)).toList(),
        zones,
        redundancy.processes().stream().map(ProcessJson::of).toList(),
        overview.outOfRange().stream().map(OutOfRangeJson::of).toList());
  }

  private static Stream<String> standIns(ClusterOverview overview) {
    return Stream.concat(
            overview.zones().stream().map(ZoneState::zone),
            overview.latestRoster().zones().stream())
        .flatMap(zone -> zone.members().stream())
        .map(Member::id)
        .filter(StandIns::isStandIn)
        .distinct()
        .limit(MAX_STAND_INS)
        .map(id -> id + " is missing, since " + whyRefused(id));
  }

  private static String whyRefused(String standIn) {
    return switch (requireNonNull(StandIns.causeOf(standIn))) {
      case LABELS -> "its zone's pins rule out its server's labels: correct the labels or the pins";
      case NEW_LABELS ->
          "its zone's pins rule out its server's new labels: correct the labels or the pins, or retire this one if its server has gone";
      case DUPLICATE ->
          "its server has the id of one in another zone: rename the server, or retire the other if the server has moved";
      case FULL ->
          "its server's zone is full: retire some sources or split the zone, and retire this one if its server has gone";
    };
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

  private static CoordinatorJson describe(CoordinatorStatus status, List<ZoneJson> zones) {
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
        owned.stream().mapToInt(ZoneJson::sources).sum());
  }
}
