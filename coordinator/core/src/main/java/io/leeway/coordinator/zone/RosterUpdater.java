package io.leeway.coordinator.zone;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.AsOwner;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Command.Retire;
import io.leeway.catalog.state.FleetChange.TurnAway;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.SourceTimes;
import io.leeway.coordinator.evidence.Applications;
import io.leeway.coordinator.evidence.Applications.Application;
import io.leeway.link.RosterRequests;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.StandIns;
import io.leeway.model.roster.StandIns.Cause;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.TokenBucket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proposes changes to the roster for the agents that apply to join or to leave. */
public final class RosterUpdater {
  private static final Logger LOG = LoggerFactory.getLogger(RosterUpdater.class);

  /** So that a command fits a log entry however long the labels are. */
  private static final int MEMBERS_PER_COMMAND = 300;

  /**
   * How much one zone's roster requests may put in the log, so that they cannot crowd out other
   * writes. The largest zone fits the burst three times, and a relay applies again for whatever is
   * dropped.
   */
  private static final int COMMANDS_IN_A_BURST = 200;

  private static final int COMMANDS_PER_SECOND = 20;

  /**
   * The same in bytes. The burst holds the largest zone with the longest labels that agents can
   * send.
   */
  private static final int BYTES_IN_A_BURST = 32 << 20;

  private static final int BYTES_PER_SECOND = 64 << 10;

  /**
   * Further applications are dropped until the log has taken these. A whole fleet applies at once,
   * and again every second, which is far more than the coordinators can apply.
   */
  private static final int MAX_PROPOSED_MEMBERS = 1_000;

  /** So many, five times a second, leave room within the commands that a zone may propose. */
  private static final int MOST_DATED_APART = 3;

  private record Allowance(TokenBucket commands, TokenBucket bytes) {
    Allowance(long nowUs) {
      this(
          new TokenBucket(COMMANDS_IN_A_BURST, COMMANDS_PER_SECOND, nowUs),
          new TokenBucket(BYTES_IN_A_BURST, BYTES_PER_SECOND, nowUs));
    }

    boolean tryTake(Command command, long nowUs) {
      return commands.tryTake(nowUs) && bytes.tryTake(Command.WIRE.encode(command).length, nowUs);
    }
  }

  private final CatalogReplica replica;

  private final Set<String> opening = new HashSet<>();

  /** The ids of the sources whose enrolments have been proposed, and have no outcome yet. */
  private final Set<String> proposed = new HashSet<>();

  private final Map<String, Allowance> allowances = new HashMap<>();
  private final RosterLimits limits;
  private final TokenBucket warnings;

  public RosterUpdater(CatalogReplica replica, long nowUs) {
    this.replica = replica;
    this.limits = new RosterLimits(replica::catalog);
    this.warnings = new TokenBucket(10, 0.1, nowUs);
  }

  void open(String zone) {
    if (opening.add(zone)) {
      replica.submit("", new Enrol(zone, List.of()), outcome -> opening.remove(zone));
    }
  }

  /** Only for a zone that this coordinator owns, by its copy of the catalog. */
  void onApplications(String zone, RosterRequests applications, TimeFix now) {
    long nowUs = now.monotonicUs();
    Allowance allowance = allowances.computeIfAbsent(zone, first -> new Allowance(nowUs));
    Map<Boolean, List<Application>> byRoom =
        lackingFromCatalog(zone, applications, now)
            .filter(one -> !proposed.contains(one.member().id()))
            .limit(Math.max(0, MAX_PROPOSED_MEMBERS - proposed.size()))
            .collect(Collectors.partitioningBy(one -> hasRoomFor(one.member(), zone, nowUs)));
    for (Enrol enrol : enrolments(zone, byRoom.getOrDefault(true, List.of()), now)) {
      if (allowance.tryTake(enrol, nowUs)) {
        propose(asOwnerOf(zone, enrol), enrol.members());
      }
    }
    List<Member> turnedAway =
        byRoom.getOrDefault(false, List.of()).stream()
            .map(Application::member)
            .filter(member -> replica.catalog().fleet().isNewsToAnnex(member, zone))
            .toList();
    for (TurnAway full :
        inBatches(
            limits.fittingAnnexOf(zone, turnedAway),
            membersPerCommand(turnedAway),
            members -> new TurnAway(zone, members))) {
      if (allowance.tryTake(full, nowUs)) {
        propose(asOwnerOf(zone, full), full.applicants());
      }
    }
    // A server may have come back while its request waited. If not, it asks again or stays missing.
    long oldestUs = now.time().earliestUs() - Timetable.LONGEST_ROUND_TRIP_US;
    if (applications.leavingByUs() < oldestUs) {
      return;
    }
    List<String> leaving = applications.leaving().stream().filter(id -> isIn(id, zone)).toList();
    long askedUs = Math.max(oldestUs, applications.leavingByUs() - applications.doubtUs());
    for (Retire retire : inBatches(leaving, some -> new Retire(some, askedUs))) {
      if (allowance.tryTake(retire, nowUs)) {
        replica.propose(asOwnerOf(zone, retire));
      }
    }
  }

  /** Returns the first of the applications that the catalog lacks, for the other coordinators. */
  Applications newsIn(String zone, RosterRequests applications, TimeFix now) {
    return new Applications(
        zone,
        lackingFromCatalog(zone, applications, now).limit(Applications.MAX_IN_ZONE).toList(),
        null);
  }

  /** Returns the ids of the applicants that have been retired since their relay heard them. */
  List<String> outdatedIn(String zone, RosterRequests applications, TimeFix now) {
    return Stream.concat(applications.joining().stream(), applications.refused().stream())
        .map(Member::id)
        .filter(id -> isOutdated(id, zone, applications, now))
        .toList();
  }

  /**
   * Returns the applicants that the catalog lacks, and has no room for even in the zone's annex.
   */
  List<Member> unrecordableIn(String zone, RosterRequests applications, TimeFix now) {
    Zone known = rosters().zoneNamed(zone);
    boolean isFull = known != null && (known.size() >= Zone.MAX_SOURCES || limits.isFull(known));
    if (!isFull) {
      return List.of();
    }
    return lackingFromCatalog(zone, applications, now)
        .map(Application::member)
        .filter(member -> !isOnRosterAsDescribed(StandIns.inAnnex(member, zone)))
        .filter(member -> !hasRoomFor(member, zone, now.monotonicUs()) && !fitsAnnex(member, zone))
        .toList();
  }

  private boolean fitsAnnex(Member member, String zone) {
    return replica.catalog().fleet().isNewsToAnnex(member, zone)
        && !limits.fittingAnnexOf(zone, List.of(member)).isEmpty();
  }

  /** Whether the catalog lacks an application, and can take the server or its stand-in. */
  boolean canRecord(Member applicant, String zone, RosterRequests applications, TimeFix now) {
    Member member =
        stands(applicant, zone, applications, now)
            ? toEnrol(applicant, zone, applications.pins(), now.monotonicUs())
            : null;
    return member != null
        && (hasRoomFor(member, zone, now.monotonicUs()) || fitsAnnex(member, zone));
  }

  /** Each has the server, or its stand-in if it is refused. */
  private Stream<Application> lackingFromCatalog(
      String zone, RosterRequests applications, TimeFix now) {
    return Stream.of(
            lackingAmong(
                applications.joining().stream(),
                member -> toEnrol(member, zone, applications.pins(), now.monotonicUs()),
                zone,
                applications,
                now),
            lackingAmong(
                applications.refused().stream(),
                member -> standInFor(member, zone, causeOfRefusing(member.id(), zone)),
                zone,
                applications,
                now),
            unrecordedTwins(zone, applications, now))
        .flatMap(Function.identity());
  }

  /**
   * Returns the stand-ins that the roster lacks for twins that its entries do not describe. Twins
   * show themselves in their reports, just after a beat, and that beat must miss them too. So each
   * is dated as early as it may be.
   */
  private Stream<Application> unrecordedTwins(
      String zone, RosterRequests applications, TimeFix now) {
    long oldestUs = now.time().earliestUs() - Timetable.LONGEST_ROUND_TRIP_US;
    return applications.twins().stream()
        .filter(twin -> isIn(twin.id(), zone))
        .filter(twin -> !isOnRosterAsDescribed(twin))
        .filter(twin -> stands(twin, zone, applications, now))
        .collect(Collectors.groupingBy(Member::id, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(
            unlike ->
                standInsFor(unlike, zone).stream()
                    .filter(one -> replica.catalog().fleet().afterEnrolment(one, zone) != null)
                    .map(
                        one ->
                            new Application(
                                one,
                                Math.min(oldestUs, dateOf(unlike.get(0), applications, now)))));
  }

  /**
   * Gives the twins of one source a stand-in each, while there are ids for them. Each keeps the one
   * that describes it. A stand-in that describes none of them is replaced last, since its twin may
   * only be silent.
   */
  private List<Member> standInsFor(List<Member> twins, String zone) {
    List<String> ids = new ArrayList<>(StandIns.idsOfTwins(twins.get(0).id(), zone));
    ids.sort(Comparator.comparing(id -> rosters().zoneOf(id) != null));
    List<Member> standIns = new ArrayList<>();
    List<Member> unplaced = new ArrayList<>();
    for (Member twin : twins) {
      ids.stream()
          .map(id -> StandIns.named(id, twin))
          .filter(this::isOnRosterAsDescribed)
          .findFirst()
          .ifPresentOrElse(standIns::add, () -> unplaced.add(twin));
    }
    standIns.forEach(standIn -> ids.remove(standIn.id()));
    for (int next = 0; next < Math.min(unplaced.size(), ids.size()); next++) {
      standIns.add(StandIns.named(ids.get(next), unplaced.get(next)));
    }
    return standIns;
  }

  private boolean isOnRosterAsDescribed(Member member) {
    Member entry = rosters().member(member.id());
    return entry != null && entry.fingerprint() == member.fingerprint();
  }

  private Cause causeOfRefusing(String id, String zone) {
    boolean wasEnrolled =
        isIn(id, zone) || rosters().zoneOf(StandIns.idOf(id, zone, Cause.NEW_LABELS)) != null;
    return wasEnrolled ? Cause.NEW_LABELS : Cause.LABELS;
  }

  private Stream<Application> lackingAmong(
      Stream<Member> applicants,
      Function<Member, @Nullable Member> toRecord,
      String zone,
      RosterRequests applications,
      TimeFix now) {
    return applicants
        .filter(applicant -> stands(applicant, zone, applications, now))
        .flatMap(
            applicant ->
                Stream.ofNullable(toRecord.apply(applicant))
                    .map(member -> new Application(member, dateOf(applicant, applications, now))));
  }

  private boolean stands(Member applicant, String zone, RosterRequests applications, TimeFix now) {
    return RosterLimits.fitsAHello(applicant)
        && !isOutdated(applicant.id(), zone, applications, now);
  }

  /** Returns the earliest that its relay can have heard it. */
  private static long dateOf(Member applicant, RosterRequests applications, TimeFix now) {
    return Math.min(now.time().earliestUs(), applications.heardFromUs(applicant.id()));
  }

  /**
   * A command has one date. A few servers keep their own, and a crowd has its earliest. No date is
   * before an instant that may have been answered without them, whose members must not change.
   */
  private static List<Enrol> enrolments(String zone, List<Application> joining, TimeFix now) {
    long oldestUs = now.time().earliestUs() - Timetable.LONGEST_ROUND_TRIP_US;
    SortedMap<Long, List<Member>> byDate = new TreeMap<>();
    long earliestUs = joining.stream().mapToLong(Application::appliedUs).min().orElse(0);
    for (Application one : joining) {
      long dateUs = joining.size() <= MOST_DATED_APART ? one.appliedUs() : earliestUs;
      byDate
          .computeIfAbsent(Math.max(oldestUs, dateUs), first -> new ArrayList<>())
          .add(one.member());
    }
    List<Enrol> all = new ArrayList<>();
    byDate.forEach(
        (dateUs, members) ->
            all.addAll(
                inBatches(
                    members, membersPerCommand(members), some -> new Enrol(zone, some, dateUs))));
    return all;
  }

  /** Whether a server or its stand-in has been retired since its relay last heard it. */
  private boolean isOutdated(String id, String zone, RosterRequests applications, TimeFix now) {
    long heardByUs = applications.heardByUs().getOrDefault(id, Long.MAX_VALUE);
    SourceTimes retirements = replica.catalog().fleet().retirementTimes();
    return Stream.concat(Stream.of(id), StandIns.idsOf(id, zone).stream())
        .anyMatch(one -> retirements.isAfter(one, heardByUs, now.time().latestUs()));
  }

  /** A stand-in's id comes on top of what fits a hello. */
  private static int membersPerCommand(List<Member> members) {
    int mostBytes = 0;
    for (Member member : members) {
      int idBytes = StandIns.isStandIn(member.id()) ? StandIns.MAX_ID_BYTES : 0;
      mostBytes = Math.max(mostBytes, idBytes);
    }
    return MEMBERS_PER_COMMAND * Datagram.MAX_BYTES / (Datagram.MAX_BYTES + mostBytes);
  }

  private boolean hasRoomFor(Member member, String zone, long nowUs) {
    Zone known = rosters().zoneNamed(zone);
    boolean isFull =
        known != null
            && (limits.isFull(known)
                || (known.size() >= Zone.MAX_SOURCES && !isIn(member.id(), zone)));
    if (isFull && warnings.tryTake(nowUs)) {
      LOG.warn(
          "zone {} has so many sources, or they have so many names and labels of their own, that it"
              + " can enrol no more; retire some, or split the zone",
          zone);
    }
    return !isFull;
  }

  private Command asOwnerOf(String zone, Command command) {
    List<Zone> known = Stream.ofNullable(rosters().zoneNamed(zone)).toList();
    return AsOwner.ofZones(known, command, replica.catalog());
  }

  private void propose(Command command, List<Member> members) {
    List<String> ids = members.stream().map(Member::id).toList();
    proposed.addAll(ids);
    replica.submit("", command, outcome -> ids.forEach(proposed::remove));
  }

  /** Returns the applicant, or its stand-in if it is refused, or null if the roster has that. */
  private @Nullable Member toEnrol(
      Member applicant, String zone, Map<String, Set<String>> pins, long nowUs) {
    Catalog catalog = replica.catalog();
    String elsewhere = placeElsewhere(applicant.id(), zone, pins);
    if (elsewhere == null) {
      return catalog.fleet().afterEnrolment(applicant, zone) != null ? applicant : null;
    }
    if (warnings.tryTake(nowUs)) {
      LOG.warn(
          "an agent in zone {} claims the id {}, which is {}. It is not counted: give it an id of"
              + " its own or, if the server has moved, retire the old source and correct any inventory",
          zone,
          applicant.id(),
          elsewhere);
    }
    return standInFor(applicant, zone, Cause.DUPLICATE);
  }

  /** Returns null if the roster has the stand-in, as its server now describes itself. */
  private @Nullable Member standInFor(Member applicant, String zone, Cause cause) {
    Catalog catalog = replica.catalog();
    Member standIn = StandIns.of(applicant, zone, cause);

    return catalog.fleet().afterEnrolment(standIn, zone) == null ? null : standIn;
  }

  /** Where the roster has a source, if that is beyond what a zone may speak for; otherwise null. */
  private @Nullable String placeElsewhere(String id, String zone, Map<String, Set<String>> pins) {
    Zone home = rosters().zoneOf(id);
    if (StandIns.isStandIn(id)) {
      return "reserved for stand-ins";
    } else if (home == null || home.name().equals(zone)) {
      return null;
    } else if (!home.isOfUnenrolled()) {
      return "enrolled in zone " + home.name();
    }
    // A retired source's entry also has labels from its former agent, which say nothing of now.
    Member expected = requireNonNull(replica.catalog().fleet().inventory().get(id));
    for (Map.Entry<String, String> label : expected.labels().entrySet()) {
      Set<String> allowed = pins.get(label.getKey());
      if (allowed != null && !label.getValue().isEmpty() && !allowed.contains(label.getValue())) {
        return "expected with " + label + ", beyond the zone's pins";
      }
    }
    return null;
  }

  private boolean isIn(String source, String zone) {
    Zone home = rosters().zoneOf(source);
    return home != null && home.name().equals(zone);
  }

  static <T, C extends Command> List<C> inBatches(List<T> items, Function<List<T>, C> command) {
    return inBatches(items, MEMBERS_PER_COMMAND, command);
  }

  private static <T, C extends Command> List<C> inBatches(
      List<T> items, int size, Function<List<T>, C> command) {
    List<C> commands = new ArrayList<>();
    for (int from = 0; from < items.size(); from += size) {
      int to = Math.min(items.size(), from + size);
      commands.add(command.apply(List.copyOf(items.subList(from, to))));
    }
    return commands;
  }

  private RosterHistory rosters() {
    return replica.catalog().rosters();
  }
}
