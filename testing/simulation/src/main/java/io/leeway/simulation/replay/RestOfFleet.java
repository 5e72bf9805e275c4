package io.leeway.simulation.replay;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.LogEntry;
import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.simulation.world.World;
import io.leeway.workload.Change;
import io.leeway.workload.Fleet;
import io.leeway.workload.Metric;
import io.leeway.workload.Server;
import io.leeway.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers of the {@link StandInPeers}. They have no agents, so their changes are written
 * straight to the catalog's log, and their values are taken to be spread as the real servers' are.
 */
final class RestOfFleet {
  private static final int MOST_BINS = 16;

  private record Run(Member member, int zone, long number) {}

  private final World world;
  private final Workload workload;
  private final Fleet fleet;
  private final MemberMetrics metrics;
  private final CatalogReplica replica;
  private final Map<String, Run> runs = new HashMap<>();
  private final Map<String, double[]> sortedValues = new HashMap<>();
  private final Map<String, Double> means = new HashMap<>();
  private final Set<String> silenced = new HashSet<>();

  /** The runs that have started, and that no beat's roster has described yet. */
  private final List<Run> joining = new ArrayList<>();

  private final List<Run> crashed = new ArrayList<>();

  /* These are the members that give no value at the present beat, in the same order. */
  private Zone absentees = Zone.empty(0, "");
  private final List<Absence> absences = new ArrayList<>();

  RestOfFleet(World world, Workload workload, Fleet fleet) {
    this.world = world;
    this.workload = workload;
    this.fleet = fleet;
    this.metrics = MemberMetrics.of(workload.gauges().stream().map(Metric::name).toList());
    this.replica =
        world
            .log()
            .witness(
                new CatalogReplica.Observer() {
                  @Override
                  public void onApplied(Command command) {}

                  @Override
                  public void onReplaced() {}
                });
  }

  /** Returns a copy of the catalog that shares no index with the real coordinator's. */
  CatalogReplica replica() {
    return replica;
  }

  Catalog catalog() {
    return replica.catalog();
  }

  void commit(Command command) {
    commit(List.of(command));
  }

  private void commit(List<Command> commands) {
    world.log().commit(LogEntry.encode(world.timeline().nowUs(), commands));
  }

  List<Member> originalsOf(io.leeway.workload.Zone zone, Fleet servers) {
    return zone.sources().stream()
        .filter(servers::isOriginal)
        .map(source -> describe(servers.server(source)))
        .toList();
  }

  void enrol() {
    for (var zone :
        io.leeway.workload.Zone.group(fleet, io.leeway.workload.Zone.DEFAULT_LEAST_SOURCES)) {
      int number = catalog().rosters().latest().zones().size();
      zone.sources().stream()
          .filter(source -> !fleet.changesOf(source).isEmpty())
          .map(fleet::server)
          .forEach(server -> runs.put(server.id(), new Run(describe(server), number, 1)));
      List<RunClaim> claims =
          originalsOf(zone, fleet).stream()
              .map(member -> claimOf(new Run(member, number, 1), false))
              .toList();
      commit(
          List.of(
              new Command.Enrol(zone.name(), List.of()),
              new FleetChange.PinZone(zone.name(), new Pins(zone.pins(fleet))),
              new FleetChange.RecordRuns(zone.name(), claims)));
    }
  }

  /** These peers fall behind, so they send no evidence and record no more claims. */
  void silence(List<String> peers) {
    silenced.addAll(peers);
  }

  boolean isSilenced(String peer) {
    return silenced.contains(peer);
  }

  /** Makes a step's changes, and takes its values from so many real servers. */
  void onStep(int step, int realServers) {
    sample(step, realServers);
    Map<String, List<Command>> byOwner = new TreeMap<>();
    for (Change change : fleet.changes()) {
      Run run = change.step() == step ? make(change) : null;
      if (run != null) {
        Zone zone = catalog().rosters().latest().zones().get(run.zone());
        byOwner
            .computeIfAbsent(catalog().placement().of(zone).owner(), first -> new ArrayList<>())
            .add(
                new FleetChange.RecordRuns(
                    zone.name(), List.of(claimOf(run, change.kind() == Change.Kind.LEAVE))));
      }
    }
    byOwner.keySet().removeAll(silenced);
    byOwner.values().forEach(this::commit);
  }

  void sample(int step, int realServers) {
    for (int index = 0; index < workload.gauges().size(); index++) {
      int metric = index;
      double[] values =
          IntStream.range(0, realServers)
              .mapToDouble(source -> workload.values().get(step, source, metric))
              .sorted()
              .toArray();
      sortedValues.put(workload.gauges().get(metric).name(), values);
      means.put(workload.gauges().get(metric).name(), Arrays.stream(values).average().orElse(0));
    }
  }

  /** Finds who is absent and who is undescribed under a beat's roster. */
  void onBeat(Roster roster) {
    joining.removeIf(run -> run.member().equals(recordOf(run, roster)));
    crashed.removeIf(run -> recordOf(run, roster) == null);
    SortedMap<String, Run> absent = new TreeMap<>();
    Stream.concat(joining.stream(), crashed.stream())
        .filter(run -> recordOf(run, roster) != null)
        .forEach(run -> absent.put(run.member().id(), run));
    absentees =
        Zone.ofUndescribed(
            roster,
            absent.values().stream().map(run -> requireNonNull(recordOf(run, roster))).toList());
    absences.clear();
    absent.forEach(
        (id, run) ->
            absences.add(
                new Absence(
                    run.zone(),
                    Positions.only(roster.zones().get(run.zone()).positionOf(id)),
                    run.number() == 1 ? Reason.SOURCE_SILENT : Reason.VALUE_UNKNOWN,
                    false)));
  }

  List<Partial.Covered> describe(BitSet zones) {
    Map<Integer, List<UndescribedRun>> lists = new HashMap<>();
    joining.stream()
        .filter(run -> zones.get(run.zone()))
        .forEach(
            run -> lists.computeIfAbsent(run.zone(), first -> new ArrayList<>()).add(listed(run)));
    Map<Integer, BitSet> silent = new HashMap<>();
    absences.forEach(
        absence ->
            absence.sources().addTo(silent.computeIfAbsent(absence.zone(), first -> new BitSet())));
    return zones.stream()
        .mapToObj(
            zone ->
                new Partial.Covered(
                    zone,
                    silent.getOrDefault(zone, new BitSet()),
                    new BitSet(),
                    List.of(),
                    UndescribedRuns.of(lists.getOrDefault(zone, List.of()))))
        .toList();
  }

  /** Returns a likely summary of a term, which has so many members in these zones. */
  TermSummary summarise(Term term, int members, BitSet zones) {
    List<Absence> absent =
        absentees.findMembers(term).stream()
            .mapToObj(absences::get)
            .filter(absence -> zones.get(absence.zone()))
            .toList();
    int reporting = members - absent.size();
    return reporting == 0
        ? TermSummary.ofAbsent(absent)
        : new TermSummary(
            reporting,
            term.reduction().combination(),
            valuesOf(term, reporting),
            Double.NaN,
            true,
            absent);
  }

  private KeyedSummary valuesOf(Term term, int members) {
    double[] sorted = requireNonNull(sortedValues.get(term.metric()));
    Combination combination = term.reduction().combination();
    if (combination == Combination.DISTRIBUTION) {
      return binsOf(sorted, members);
    }
    int fromEnd = sorted.length / (members + 1);
    double value =
        combination.adds()
            ? members * requireNonNull(means.get(term.metric()))
            : sorted[combination.direction() > 0 ? sorted.length - 1 - fromEnd : fromEnd];
    return KeyedSummary.of(new KeyedValue(Key.NONE, value, value, members, members));
  }

  private static KeyedSummary binsOf(double[] sorted, int members) {
    int bins = Math.min(members, MOST_BINS);
    SortedMap<Key, Integer> counts = new TreeMap<>();
    for (int bin = 0; bin < bins; bin++) {
      double value = sorted[sorted.length * (2 * bin + 1) / (2 * bins)];
      counts.merge(Key.NONE.withEdges(value, value), (members + bin) / bins, Integer::sum);
    }
    List<KeyedValue> cells = new ArrayList<>();
    counts.forEach((key, count) -> cells.add(new KeyedValue(key, count, count, count, count)));
    return new KeyedSummary(cells, null);
  }

  /** Returns the run that has a claim to make, if there is one. */
  private @Nullable Run make(Change change) {
    Run run = requireNonNull(runs.get(change.id()));
    if (change.kind() == Change.Kind.RELABEL) {
      run = new Run(run.member().withLabels(change.labels()), run.zone(), run.number() + 1);
      runs.put(change.id(), run);
    }
    switch (change.kind()) {
      case JOIN, RELABEL -> joining.add(run);
      case CRASH -> crashed.add(run);
      case RETIRE -> commit(new Command.Retire(List.of(change.id())));
      case LEAVE -> {}
    }
    return change.kind() == Change.Kind.CRASH || change.kind() == Change.Kind.RETIRE ? null : run;
  }

  private UndescribedRun listed(Run run) {
    UndescribedRun listed = new UndescribedRun(run.member(), RunState.JOINING);
    catalog()
        .rosters()
        .latest()
        .metrics()
        .forEach(metric -> listed.noteCompared(metric, false, false));
    return listed;
  }

  private RunClaim claimOf(Run run, boolean leaving) {
    return new RunClaim(
        run.member(),
        run.number(),
        Math.max(1, run.number() - 1),
        world.timeline().nowUs(),
        leaving);
  }

  private Member describe(Server server) {
    return new Member(server.id(), new TreeMap<>(server.labels()), Limits.NONE, metrics);
  }

  private static @Nullable Member recordOf(Run run, Roster roster) {
    Zone zone = roster.zones().get(run.zone());
    int position = zone.positionOf(run.member().id());
    return position < 0 ? null : zone.member(position);
  }
}
