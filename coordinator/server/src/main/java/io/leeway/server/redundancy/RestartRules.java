package io.leeway.server.redundancy;

import io.leeway.catalog.zookeeper.MemberHealth;
import io.leeway.coordinator.frame.SurveyReply;
import io.leeway.coordinator.frame.SurveyReply.RelayReport;
import io.leeway.coordinator.survey.Survey;
import io.leeway.protocol.seal.Expiry;
import io.leeway.server.redundancy.ProcessStatus.Role;
import io.leeway.server.redundancy.ProcessStatus.State;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what is safe to restart: a process without which all answers go on. Whatever is not known to
 * be ready is taken not to be.
 */
final class RestartRules {
  /** With fewer, the others are no majority. */
  static final int REDUNDANT_CATALOG = 3;

  private RestartRules() {}

  /** A majority of the others would not do, since a member is sure to rejoin only if all are up. */
  static List<ProcessStatus> ofCatalog(List<MemberHealth> health) {
    List<ProcessStatus> members = health.stream().map(RestartRules::describe).toList();
    String ofAll =
        members.size() < REDUNDANT_CATALOG
            ? "the catalog has no majority without it, so all writes would stop"
            : null;
    return members.stream()
        .map(
            member ->
                member.withObstacle(
                    first(unseenMembers(health), ofAll, firstNotReady(others(members, member)))))
        .toList();
  }

  /** Says so if the catalog has more members than this coordinator was given. */
  static @Nullable String unseenMembers(List<MemberHealth> health) {
    int size = health.stream().mapToInt(MemberHealth::ensembleSize).max().orElse(0);
    return size <= health.size()
        ? null
        : "the catalog has %d members, and this coordinator sees only the %d that it was given: restart it with them all"
            .formatted(size, health.size());
  }

  /**
   * @param relays of all zones, since one that has a coordinator's id runs in that process
   */
  static List<ProcessStatus> ofCoordinators(
      List<Survey.Coordinator> surveyed, List<Survey.Zone> zones, List<ProcessStatus> relays) {
    List<ProcessStatus> coordinators = surveyed.stream().map(RestartRules::describe).toList();
    return coordinators.stream()
        .map(
            one ->
                one.withObstacle(
                    first(
                        firstNotReady(others(coordinators, one)),
                        lackOfSuccessor(one, surveyed),
                        strandedZone(one, zones),
                        lackOfCopies(surveyed),
                        obstacleOfOwnRelay(one, relays))))
        .toList();
  }

  static List<ProcessStatus> ofRelays(Survey.Zone zone) {
    SortedMap<String, ProcessStatus> byId = new TreeMap<>();
    List<RelayReport> connected = zone.connected();
    State absent = connected == null ? State.UNKNOWN : State.DOWN;
    zone.known().forEach(id -> byId.put(id, relay(zone, id, absent, List.of())));
    if (connected != null) {
      connected.forEach(one -> byId.put(one.id(), relay(zone, one.id(), stateOf(one), one.keys())));
    }
    List<ProcessStatus> relays = List.copyOf(byId.values());
    return relays.stream()
        .map(one -> one.withObstacle(lackOfPartner(others(relays, one))))
        .toList();
  }

  private static @Nullable String lackOfPartner(List<ProcessStatus> others) {
    if (others.isEmpty()) {
      return "it is its zone's only relay";
    }
    return others.stream().anyMatch(other -> other.state().isReady())
        ? null
        : firstNotReady(others);
  }

  private static @Nullable String lackOfSuccessor(
      ProcessStatus coordinator, List<Survey.Coordinator> all) {
    boolean hasSuccessor =
        all.stream()
            .map(Survey.Coordinator::entry)
            .anyMatch(other -> !other.id().equals(coordinator.name()) && !other.draining());
    return hasSuccessor ? null : "no other coordinator could take its zones";
  }

  private static @Nullable String strandedZone(ProcessStatus coordinator, List<Survey.Zone> zones) {
    return zones.stream()
        .filter(zone -> coordinator.name().equals(zone.onlyCoordinator()))
        .map(
            zone ->
                "the relays of zone %s have lately reached no other coordinator"
                    .formatted(zone.name()))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable String first(@Nullable String... obstacles) {
    return Stream.of(obstacles).filter(Objects::nonNull).findFirst().orElse(null);
  }

  /**
   * Disks are replaced in turn by this verdict, and a restart would also begin the copying anew.
   */
  private static @Nullable String lackOfCopies(List<Survey.Coordinator> all) {
    return all.stream()
            .map(Survey.Coordinator::reply)
            .anyMatch(one -> one != null && one.mayLackCopies())
        ? "some history may be on one disk only, until the coordinators have copied it again"
        : null;
  }

  private static @Nullable String obstacleOfOwnRelay(
      ProcessStatus coordinator, List<ProcessStatus> relays) {
    return relays.stream()
        .filter(relay -> relay.obstacle() != null)
        .filter(relay -> relay.name().equals(relay.zone() + "/" + coordinator.name()))
        .map(relay -> "it runs %s: %s".formatted(relay.title(), relay.obstacle()))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable String firstNotReady(List<ProcessStatus> processes) {
    return processes.stream()
        .filter(process -> !process.state().isReady())
        .map(ProcessStatus::condition)
        .findFirst()
        .orElse(null);
  }

  private static List<ProcessStatus> others(List<ProcessStatus> all, ProcessStatus one) {
    return all.stream().filter(other -> !other.name().equals(one.name())).toList();
  }

  private static ProcessStatus describe(MemberHealth member) {
    State state = member.serving() ? State.UP : State.DOWN;
    return new ProcessStatus(Role.CATALOG, member.address(), null, state, null, member.keys());
  }

  private static ProcessStatus describe(Survey.Coordinator coordinator) {
    SurveyReply reply = coordinator.reply();
    return new ProcessStatus(
        Role.COORDINATOR,
        coordinator.entry().id(),
        null,
        stateOf(coordinator),
        null,
        reply == null ? List.of() : reply.keys());
  }

  private static ProcessStatus relay(Survey.Zone zone, String id, State state, List<Expiry> keys) {
    return new ProcessStatus(Role.RELAY, zone.name() + "/" + id, zone.name(), state, null, keys);
  }

  private static State stateOf(Survey.Coordinator coordinator) {
    SurveyReply reply = coordinator.reply();
    if (reply == null) {
      return coordinator.reachable() ? State.UNKNOWN : State.DOWN;
    } else if (!reply.healthy()) {
      return State.UNHEALTHY;
    }
    return coordinator.entry().active() ? State.UP : State.STARTING;
  }

  private static State stateOf(RelayReport relay) {
    return switch (relay.duty()) {
      case ACTIVE -> State.UP;
      case STANDBY -> State.STANDBY;
      case STARTING -> State.STARTING;
      case DEAF -> State.UNHEALTHY;
    };
  }
}
