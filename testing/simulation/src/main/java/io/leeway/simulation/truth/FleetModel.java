package io.leeway.simulation.truth;

import static io.leeway.simulation.truth.Biography.NEVER;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.link.Route;
import io.leeway.link.RunRecords;
import io.leeway.link.evidence.Digest;
import io.leeway.model.membership.RunState;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.truth.Biography.RelayLife;
import io.leeway.simulation.world.AgentRun;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says who belongs in an answer, from what agents and operators did. It never reads the roster.
 *
 * <pre>
 * must be counted or missing   a run that said that it was ready, or that a reachable relay heard,
 *                              until it says goodbye, is retired, or may have been succeeded
 * may be counted               a run that was alive at the instant
 * may be missing               any run that has spoken, and any server in the inventory
 * must not be there            anyone else, and a run whose end the cluster has had time to record
 * </pre>
 */
public final class FleetModel implements Wiretap {
  /** A healthy cluster needs so many beats to record a change, and to count by it. */
  private static final int BEATS_TO_RECORD = 4;

  /** An operator's request, which may take effect at any time until it has ended. */
  private static final class Request {
    final long askedUs;
    long endedUs = NEVER;

    Request(long askedUs) {
      this.askedUs = askedUs;
    }
  }

  private final Timeline timeline;
  private final Disturbances disturbances = new Disturbances();
  private final Map<String, List<Biography>> byId = new TreeMap<>();
  private final Map<Long, Biography> byIncarnation = new HashMap<>();
  private final Map<String, List<Request>> retirements = new HashMap<>();
  private final Map<Request, FleetChange.StartMaintenance> maintenance = new HashMap<>();

  /** By id, all the labels that an inventory has given a server. */
  private final Map<String, Set<Map<String, String>>> everExpected = new HashMap<>();

  /** By instant, the relays whose digests of it have reached a coordinator. */
  private final NavigableMap<Long, Set<RelayLife>> digested = new TreeMap<>();

  /** When each relay was first told that its zone has no owner. */
  private final Map<RelayLife, Long> ownerlessUs = new HashMap<>();

  private long longestBeatUs = Timetable.DEFAULT.beatUs();
  private long shortestLeaseUs = Timetable.DEFAULT.leaseUs();

  FleetModel(Timeline timeline) {
    this.timeline = timeline;
  }

  public Disturbances disturbances() {
    return disturbances;
  }

  /** Takes what an operator asks for, and returns what to run once the request has ended. */
  public Runnable onRequest(Command command) {
    if (command instanceof Command.Retire retire) {
      return onRetirement(retire.sources());
    } else if (command instanceof FleetChange.Expect expect) {
      expect
          .sources()
          .forEach(
              member ->
                  everExpected
                      .computeIfAbsent(member.id(), first -> new HashSet<>())
                      .add(member.labels()));
    } else if (command instanceof FleetChange.StartMaintenance start) {
      Request request = new Request(timeline.nowUs());
      maintenance.put(request, start);
      return () -> request.endedUs = timeline.nowUs();
    } else if (command instanceof Command.Configure configure) {
      longestBeatUs = Math.max(longestBeatUs, configure.settings().timetable().beatUs());
      shortestLeaseUs = Math.min(shortestLeaseUs, configure.settings().timetable().leaseUs());
    }
    return () -> {};
  }

  /** An automatic retirement is taken as an operator's. {@code RetirementLimits} checks those. */
  void onCommitted(Command command) {
    if (command instanceof FleetChange.RetireSilent retire) {
      onRetirement(retire.sources()).run();
    }
  }

  @Override
  public void onSent(Host from, Host to, MessageCodec.Message message) {
    AgentRun run = from instanceof SourceHost source ? source.run() : null;
    if (run != null
        && message instanceof Hello hello
        && !byIncarnation.containsKey(hello.incarnation())) {
      Biography biography = new Biography(run, hello.hasInputs());
      byIncarnation.put(hello.incarnation(), biography);
      byId.computeIfAbsent(biography.id(), id -> new ArrayList<>()).add(biography);
    }
  }

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    long nowUs = timeline.nowUs();
    if (to instanceof RelayHost relay && from instanceof SourceHost source) {
      runsOf(source.config().id()).stream()
          .filter(one -> one.run == source.run())
          .forEach(one -> one.noteHeard(RelayLife.of(relay), nowUs));
      Biography greeter =
          message instanceof Hello hello ? byIncarnation.get(hello.incarnation()) : null;
      if (greeter != null) {
        greeter.greetedUs.putIfAbsent(RelayLife.of(relay), nowUs);
        greeter.lastNamedUs = nowUs;
      }
      if (message instanceof Report report && byIncarnation.containsKey(report.incarnation())) {
        byIncarnation.get(report.incarnation()).noteReadings(report, nowUs);
      } else if (message instanceof Move move && byIncarnation.containsKey(move.incarnation())) {
        byIncarnation.get(move.incarnation()).noteMove(move, nowUs);
      }
      Biography leaver = leaverIn(message);
      if (leaver != null) {
        leaver.saidGoodbye = true;
      }
      if (leaver != null && wasServing(RelayLife.of(relay), nowUs)) {
        leaver.goodbyeHeardUs = Math.min(leaver.goodbyeHeardUs, nowUs);
      }
    } else if (from instanceof RelayHost relay && message instanceof Digest digest) {
      digested
          .computeIfAbsent(digest.instantUs(), first -> new HashSet<>())
          .add(RelayLife.of(relay));
    } else if (to instanceof RelayHost relay && message instanceof Route route) {
      if (route.owner().isEmpty()) {
        ownerlessUs.putIfAbsent(RelayLife.of(relay), nowUs);
      }
    } else if (message instanceof RunRecords records) {
      records.refusals().stream()
          .filter(refusal -> refusal.state() == RunState.ID_TAKEN)
          .flatMap(refusal -> Stream.ofNullable(byIncarnation.get(refusal.run().number())))
          .forEach(run -> run.wasRefused = true);
    } else if (message instanceof Order order) {
      // A wiretap sees a message just before the agent does.
      timeline.after(0, () -> runsOf(order.source()).forEach(run -> run.noteReadiness(nowUs)));
    }
  }

  /**
   * Returns who must be counted or missing at an instant. Each list has one run, and then those
   * that may have succeeded it. An answer must go by at least one run of each list.
   *
   * @param beatUs the last beat by the instant. A run that is only heard is missing from a beat on
   * @param evidentZones the zones whose digests the answer is known to have used
   * @param silentZones the zones that the answer says it has not heard from
   */
  public List<List<Biography>> requiredAt(
      long instantUs, long beatUs, Set<String> evidentZones, Set<String> silentZones) {
    return byId.values().stream()
        .flatMap(List::stream)
        .filter(
            run ->
                wasReady(run, instantUs)
                    || wasHeard(run, instantUs, beatUs, evidentZones, silentZones))
        .map(run -> withSuccessors(run, instantUs))
        .filter(runs -> runs.stream().noneMatch(one -> one.run.isLeaving()))
        .toList();
  }

  /** Returns whether an operator has asked for maintenance that may hold a server at an instant. */
  public boolean mayBeInMaintenance(String id, long instantUs) {
    return maintenance.entrySet().stream()
        .filter(
            window ->
                window.getValue().selector() != null || window.getValue().sources().contains(id))
        .anyMatch(
            window ->
                window.getKey().endedUs
                    >= instantUs
                        - window.getValue().durationUs()
                        - BEATS_TO_RECORD * longestBeatUs);
  }

  /** Returns whether a server's only run has said a goodbye that must end it, with no operator. */
  public boolean leavesByItself(String id) {
    List<Biography> runs = runsOf(id);
    return runs.size() == 1
        && runs.get(0).goodbyeHeardUs != NEVER
        && disturbances.wereHostsHealthy(runs.get(0).goodbyeHeardUs, timeline.nowUs());
  }

  /** Returns the runs of a server that could have reported for an instant. */
  public Stream<Biography> aliveAt(String id, long instantUs) {
    return runsOf(id).stream().filter(one -> one.run.endedUs() >= instantUs);
  }

  /** Returns whether an answer for an instant may have a member with this id and these labels. */
  public boolean allows(String id, Map<String, String> labels, long instantUs) {
    return everExpected.getOrDefault(id, Set.of()).contains(labels)
        || runsOf(id).stream()
            .anyMatch(run -> run.labels().equals(labels) && !isOver(run, instantUs));
  }

  /**
   * Returns the configs of a server's runs, but for those that had a ready successor by an instant.
   * A run whose delayed datagram came after that successor's start is a twin to the relay that read
   * it.
   */
  public Stream<SourceConfig> unsucceededAt(String id, long instantUs) {
    return runsOf(id).stream()
        .filter(
            one ->
                runsOf(id).stream()
                    .noneMatch(
                        other ->
                            precedes(one, other)
                                && one.lastNamedUs <= other.run.startedUs()
                                && other.readyUs.lower(instantUs) != null))
        .map(one -> one.run.config());
  }

  /**
   * Returns whether each of some servers can tell what it read at a beat, since one run of it has
   * lived from before then, and has been heard since a later instant.
   */
  public boolean canAllRecall(Predicate<Biography> isAsked, long beatUs, long laterUs) {
    return byId.values().stream()
        .flatMap(List::stream)
        .filter(one -> isAsked.test(one) && one.run.endedUs() >= beatUs)
        .allMatch(one -> one.startedUs() < beatUs && one.heardUs.ceiling(laterUs) != null);
  }

  /**
   * Returns the run that holds a record at an instant, which is the last with its labels to have
   * turned ready. A later run can have taken the record only by succeeding that one.
   */
  public Optional<Biography> holderOf(Member record, long instantUs) {
    return runsOf(record.id()).stream()
        .filter(one -> one.labels().equals(record.labels()) && one.readyUs.lower(instantUs) != null)
        .max(Comparator.comparing(one -> Objects.requireNonNull(one.readyUs.lower(instantUs))));
  }

  /**
   * Returns whether a run may have taken the place of a record's holder. It must have been heard in
   * the holder's time, and the holder must have ended, left, or gone unheard for a lease at an
   * active relay that heard the other meanwhile.
   */
  public boolean maySucceed(Biography next, Biography holder) {
    long nowUs = timeline.nowUs();
    return next != holder
        && next.lastNamedUs >= holder.startedUs()
        && (holder.run.endedUs() <= nowUs
            || holder.saidGoodbye
            || next.heardByUs.entrySet().stream()
                .anyMatch(
                    heard ->
                        heard.getValue().stream()
                            .filter(atUs -> wasServing(heard.getKey(), atUs))
                            .map(atUs -> holder.silenceAroundUs(heard.getKey(), atUs, nowUs))
                            .anyMatch(silenceUs -> silenceUs >= shortestLeaseUs)));
  }

  public boolean isEmpty() {
    return byId.isEmpty();
  }

  public List<Biography> runsOf(String id) {
    return byId.getOrDefault(id, List.of());
  }

  /** Returns the runs that have a record's id, labels and gauges. An open record names none. */
  List<Biography> runsNamedBy(Member record) {
    return record.metrics().open()
        ? List.of()
        : runsOf(ClaimedMembers.idOf(record.id())).stream()
            .filter(one -> one.labels().equals(record.labels()))
            .filter(
                one ->
                    Set.copyOf(one.run.config().gauges())
                        .equals(Set.copyOf(record.metrics().declared())))
            .toList();
  }

  /** Returns whether a record keeps a gauge, and a run of its id has really had that. */
  boolean countsWithGauge(Member record, String gauge) {
    return record.metrics().names().contains(gauge)
        && runsOf(ClaimedMembers.idOf(record.id())).stream()
            .anyMatch(one -> one.run.config().gauges().contains(gauge));
  }

  /** Returns whether any run has been refused this id. */
  boolean wasRefused(String id) {
    return runsOf(id).stream().anyMatch(run -> run.wasRefused);
  }

  private boolean wasReady(Biography run, long instantUs) {
    Long readyUs = run.readyUs.lower(instantUs);
    // A run can turn ready again between its next retirement and the beat from which that counts.
    long noticeUs = CatalogTimes.ROSTER_NOTICE_US + longestBeatUs;
    return readyUs != null
        && !mayBeRetiredSince(
            run, readyUs.equals(run.readyUs.first()) ? run.run.startedUs() : readyUs - noticeUs);
  }

  /**
   * A relay is reachable whenever the answer used its digest. It is also while no fault is at work,
   * unless the answer names its zone as unheard, which a long link is enough for.
   */
  private boolean wasHeard(
      Biography run,
      long instantUs,
      long beatUs,
      Set<String> evidentZones,
      Set<String> silentZones) {
    // A refused run leaves its relay's list after two leases of silence.
    long heardUs = Objects.requireNonNullElse(run.heardUs.floor(beatUs), run.lastNamedUs);
    boolean mayBeDropped = run.wasRefused && heardUs + 2 * shortestLeaseUs <= timeline.nowUs();
    return !mayBeDropped
        && !mayBeRetiredSince(run, run.run.startedUs())
        && run.greetedUs.entrySet().stream()
            .filter(greeting -> greeting.getValue() < beatUs)
            .anyMatch(
                greeting ->
                    (wasServing(greeting.getKey(), greeting.getValue())
                            && !silentZones.contains(greeting.getKey().host().zone())
                            && disturbances.wereHostsHealthy(greeting.getValue(), timeline.nowUs()))
                        || (!silentZones.contains(greeting.getKey().host().zone())
                            && wasHeardInANewZone(greeting.getKey(), greeting.getValue(), beatUs))
                        || (run.run.endedUs() == NEVER
                            && evidentZones.contains(greeting.getKey().host().zone())
                            && spokeAlone(greeting.getKey(), instantUs)));
  }

  /** The relay of a new zone is reachable too, and has two beats in which to tell of a run. */
  private boolean wasHeardInANewZone(RelayLife relay, long greetedUs, long beatUs) {
    Long toldUs = ownerlessUs.get(relay);
    return toldUs != null
        && Math.max(toldUs, greetedUs) + 2 * longestBeatUs < beatUs
        && disturbances.wereHostsHealthy(Math.min(toldUs, greetedUs), timeline.nowUs());
  }

  private boolean wasServing(RelayLife relay, long atUs) {
    return digested.subMap(atUs - longestBeatUs, atUs).values().stream()
        .anyMatch(relays -> relays.contains(relay));
  }

  private boolean spokeAlone(RelayLife relay, long instantUs) {
    return digested.getOrDefault(instantUs, Set.of()).stream()
        .filter(other -> other.host().zone().equals(relay.host().zone()))
        .toList()
        .equals(List.of(relay));
  }

  /** Another run can take the place of one that is dead or out of reach, or is just like itself. */
  private List<Biography> withSuccessors(Biography one, long instantUs) {
    boolean mayBeSilent =
        one.run.endedUs() != NEVER
            || !disturbances.wereHostsHealthy(one.run.startedUs(), timeline.nowUs());
    Stream<Biography> successors =
        runsOf(one.id()).stream()
            .filter(other -> other != one && !precedes(other, one))
            .filter(
                other ->
                    mayBeSilent
                        || other.labels().equals(one.labels())
                        || seemsToRestart(one, other, instantUs));
    return Stream.concat(Stream.of(one), successors).toList();
  }

  /** Until a new run is heard again, nobody can tell a later twin of it from its restart. */
  private static boolean seemsToRestart(Biography one, Biography other, long instantUs) {
    Long lastHeardUs = one.heardUs.floor(instantUs);
    return one.readyUs.isEmpty() && lastHeardUs != null && lastHeardUs <= other.run.startedUs();
  }

  private static boolean precedes(Biography earlier, Biography later) {
    return !earlier.readyUs.isEmpty() && earlier.run.endedUs() <= later.run.startedUs();
  }

  /** News of an end may be lost with a host, but must outlast any outage of the catalog. */
  private boolean isOver(Biography one, long instantUs) {
    long knownUs = one.run.endedUs() < instantUs ? endKnownUs(one) : NEVER;
    if (knownUs == NEVER) {
      return false;
    }
    long recordedUs =
        disturbances.endOfCalmUs(
            Math.max(knownUs, one.run.endedUs()), BEATS_TO_RECORD * longestBeatUs);
    return recordedUs < instantUs
        && disturbances.wereHostsHealthy(Math.min(knownUs, one.run.endedUs()), recordedUs);
  }

  /** Returns when a relay heard its goodbye, or it was retired or succeeded after its death. */
  private long endKnownUs(Biography one) {
    Stream<Long> retiredUs =
        retirements.getOrDefault(one.id(), List.of()).stream()
            .filter(
                retirement ->
                    !one.readyUs.isEmpty()
                        && retirement.askedUs > one.run.endedUs() + 2 * longestBeatUs)
            .map(retirement -> retirement.endedUs);
    Stream<Long> succeededUs =
        runsOf(one.id()).stream()
            .filter(other -> precedes(one, other))
            .flatMap(other -> other.readyUs.stream());
    return Stream.concat(retiredUs, succeededUs).reduce(one.goodbyeHeardUs, Math::min);
  }

  private boolean mayBeRetiredSince(Biography run, long sinceUs) {
    return retirements.getOrDefault(run.id(), List.of()).stream()
        .anyMatch(retirement -> retirement.endedUs >= sinceUs);
  }

  private Runnable onRetirement(List<String> ids) {
    Request retirement = new Request(timeline.nowUs());
    ids.forEach(id -> retirements.computeIfAbsent(id, first -> new ArrayList<>()).add(retirement));
    return () -> retirement.endedUs = timeline.nowUs();
  }

  private @Nullable Biography leaverIn(MessageCodec.Message message) {
    if (message instanceof Hello hello && hello.leaving()) {
      return byIncarnation.get(hello.incarnation());
    }
    return message instanceof Report report && report.leaving()
        ? byIncarnation.get(report.incarnation())
        : null;
  }
}
