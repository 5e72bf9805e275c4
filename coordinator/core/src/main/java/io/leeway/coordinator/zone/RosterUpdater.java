package io.leeway.coordinator.zone;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Amendment;
import io.leeway.catalog.state.Amendment.Seat;
import io.leeway.catalog.state.AsOwner;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.Enrol;
import io.leeway.catalog.state.Edit;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.RecordedRuns;
import io.leeway.link.OverheardRuns;
import io.leeway.link.RunRecords;
import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.membership.RunId;
import io.leeway.model.membership.RunState;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TokenBucket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proposes the claims of a zone's relay to the catalog, and words the catalog's answers. */
public final class RosterUpdater {
  private static final Logger LOG = LoggerFactory.getLogger(RosterUpdater.class);

  /** So that a command fits a log entry however long the labels are. */
  private static final int MEMBERS_PER_COMMAND = 300;

  /**
   * How much one zone's claims may put in the log, so that they cannot crowd out other writes. The
   * largest zone fits the burst three times, and a relay repeats whatever is dropped.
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
   * Further claims wait until the log has taken these, since a whole fleet claims at once and other
   * writes must not queue behind it.
   */
  private static final int MAX_SUBMITTED_RUNS = 1_000;

  /** Every coordinator applies the claims of all, so a large cluster shares this many out. */
  private static final int MAX_SUBMITTED_RUNS_IN_ALL = 4_000;

  /** Claims beyond these are dropped, and their relays repeat them. */
  private static final int MAX_PROPOSED_RUNS = 20_000;

  /** Decides whether there is time now for a zone's new runs, beside those on their way. */
  public interface Pacer {
    boolean admit(int runs, int onTheirWay);
  }

  /** One command, the runs whose claims it has, and how many of those are not goodbyes. */
  private record Proposal(Command command, List<RunId> runs, int arrivals) {}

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
  private final Predicate<String> isPending;
  private final Pacer pacer;

  private final Set<String> opening = new HashSet<>();

  private final Set<String> pinning = new HashSet<>();

  /** The runs whose claims have been proposed, and have no outcome yet. */
  private final Set<RunId> proposed = new HashSet<>();

  /** By zone, in the order of arrival. Each zone has one turn, so that none holds the others up. */
  private final Map<String, List<Proposal>> waiting = new LinkedHashMap<>();

  private int submittedRuns;
  private boolean isSubmitting;
  private final Map<String, Allowance> allowances = new HashMap<>();
  private final RosterLimits limits;
  private final TokenBucket warnings;

  /** Takes the test of whether a thing has a write that may not be acknowledged yet. */
  public RosterUpdater(
      CatalogReplica replica, Predicate<String> isPending, Pacer pacer, long nowUs) {
    this.isPending = isPending;
    this.pacer = pacer;
    this.replica = replica;
    this.limits = new RosterLimits(replica::catalog);
    this.warnings = new TokenBucket(10, 0.1, nowUs);
  }

  void open(String zone) {
    if (opening.add(zone)) {
      replica.submit("", new Enrol(zone, List.of()), outcome -> opening.remove(zone));
    }
  }

  /** Returns whether the catalog has a zone's pins, and proposes them if not. */
  boolean recordPins(Zone zone, Pins pins) {
    if (runs().pinsOf(zone.name()).equals(pins)) {
      return true;
    } else if (pinning.add(zone.name())) {
      replica.submit(
          "",
          asOwnerOf(zone, new FleetChange.PinZone(zone.name(), pins)),
          outcome -> pinning.remove(zone.name()));
    }
    return false;
  }

  /**
   * Leaves out the claims that are waiting for the log. A relay repeats them at every beat while a
   * fleet enrols, and they are answered once they have been applied.
   */
  List<RunClaim> withoutProposed(List<RunClaim> claims) {
    return proposed.isEmpty()
        ? claims
        : claims.stream()
            .filter(claim -> claim.leaving() || !proposed.contains(claim.run()))
            .toList();
  }

  /**
   * Proposes those of a zone's claims that would change the catalog. This coordinator must own the
   * zone.
   */
  void propose(Zone zone, List<RunClaim> claims, TimeFix now) {
    if (waiting.containsKey(zone.name())) {
      return;
    }
    long nowUs = now.monotonicUs();
    Allowance allowance = allowances.computeIfAbsent(zone.name(), first -> new Allowance(nowUs));
    List<RunClaim> news =
        claims.stream()
            .filter(claim -> !proposed.contains(claim.run()) && isNews(zone, claim, now))
            .limit(Math.max(0, MAX_PROPOSED_RUNS - proposed.size()))
            .toList();
    for (FleetChange.RecordRuns command :
        inBatches(news, some -> new FleetChange.RecordRuns(zone.name(), some))) {
      if (allowance.tryTake(command, nowUs)) {
        List<RunId> ids = command.claims().stream().map(RunClaim::run).toList();
        int arrivals = (int) command.claims().stream().filter(claim -> !claim.leaving()).count();
        proposed.addAll(ids);
        waiting
            .computeIfAbsent(zone.name(), first -> new ArrayList<>())
            .add(new Proposal(asOwnerOf(zone, command), ids, arrivals));
      }
    }
    submitWaiting();
  }

  /** Submits the claims that have waited for the log or for time, as far as they now may go. */
  public void submitWaiting() {
    // A refusal calls back at once, which must not nest a call for each zone.
    if (isSubmitting || waiting.isEmpty()) {
      return;
    }
    isSubmitting = true;
    int coordinators = Math.max(1, replica.catalog().placement().coordinators().size());
    int most = Math.min(MAX_SUBMITTED_RUNS, MAX_SUBMITTED_RUNS_IN_ALL / coordinators);
    for (String zone : List.copyOf(waiting.keySet())) {
      if (submittedRuns >= most) {
        break;
      }
      int arrivals = requireNonNull(waiting.get(zone)).stream().mapToInt(Proposal::arrivals).sum();
      if (pacer.admit(arrivals, submittedRuns)) {
        requireNonNull(waiting.remove(zone)).forEach(this::submit);
      }
    }
    isSubmitting = false;
  }

  private void submit(Proposal proposal) {
    submittedRuns += proposal.runs().size();
    replica.submitPatiently(
        proposal.command(),
        outcome -> {
          submittedRuns -= proposal.runs().size();
          proposal.runs().forEach(proposed::remove);
          submitWaiting();
        });
  }

  /** Returns what the catalog has made of some claims so far. */
  RunRecords answer(Zone zone, List<RunClaim> claims, TimeFix now) {
    RunRecords answer =
        new RunRecords(false, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (RunClaim claim : claims) {
      RunId run = claim.run();
      if (claim.leaving() && (isRemovalUnsettled(run.source(), zone) || isHeld(run.source()))) {
        continue;
      }
      RunState state = judge(zone, claim, now);
      if (isSettled(run.source(), zone) && !isHeld(run.source())) {
        answer.records().add(recordOf(run.source(), zone));
      }
      if (claim.leaving() ? runs().hasHonoured(zone.name(), claim) : state == RunState.ENDED) {
        long endedUs =
            claim.leaving() ? now.time().latestUs() : runs().endedAtUs(run, soundUntilUs(now));
        answer.endings().add(new RunRecords.Ending(run, endedUs));
      } else if (state.isRefused() || state == RunState.TWIN) {
        answer.refusals().add(new RunRecords.Refusal(run, state));
      }
      if (state.isRefused() && warnings.tryTake(now.monotonicUs())) {
        LOG.warn(
            "{} in zone {} is missing, since {}", run.source(), zone.name(), state.explanation());
      }
    }
    return answer;
  }

  /** Returns the news that some of a zone's sources have been retired as of a time. */
  RunRecords describeRetirements(Zone zone, List<String> sources, long atUs, TimeFix now) {
    long soundUs = Math.min(atUs, soundUntilUs(now));
    List<RunRecords.Ending> endings =
        sources.stream().map(id -> new RunRecords.Ending(RunId.anyOf(id), soundUs)).toList();
    return new RunRecords(
        false,
        sources.stream()
            .filter(id -> isSettled(id, zone) && !isHeld(id))
            .map(id -> recordOf(id, zone))
            .toList(),
        endings,
        List.of());
  }

  /**
   * Leaves out the runs that have ended since a standby heard them. Its word may have waited here
   * for longer than the active relay remembers an ending.
   */
  OverheardRuns withoutEnded(OverheardRuns told, TimeFix now) {
    return new OverheardRuns(
        told.runs().stream()
            .filter(
                run ->
                    run.number() == RunId.UNKNOWN
                        || run.leaving()
                        || run.heardUs()
                            >= runs()
                                .endedAtUs(
                                    new RunId(run.member().id(), run.number()), soundUntilUs(now)))
            .toList());
  }

  /** Returns whether a source was lately retired. A goodbye or a successor ends only one run. */
  boolean wasRetired(String source) {
    return runs().wasRetired(source);
  }

  /** Returns whether a zone's latest amendment has a member's goodbye, or its successor. */
  boolean hasLeftUnrecorded(Member member, int zone) {
    Seat seat = amendmentOf(zone).joined().get(member.id());
    return amendmentOf(zone).left().containsKey(member.id())
        || (seat != null && seat.replaced().equals(member.fingerprint()));
  }

  private Amendment amendmentOf(int zone) {
    return replica.catalog().rosters().amendments().latestOf(zone);
  }

  /** Returns all of a zone's records. */
  RunRecords describeAll(Zone zone) {
    List<String> settled =
        zone.members().stream().map(Member::id).filter(id -> isSettled(id, zone)).toList();
    List<RunId> records =
        settled.stream()
            .filter(id -> !isHeld(id))
            .map(runs()::of)
            .filter(run -> run.number() != RunId.UNKNOWN)
            .toList();
    List<String> restored = records.stream().map(RunId::source).filter(runs()::isRestored).toList();
    Stream<String> leaving =
        settledVersionOf(zone).members().stream()
            .map(Member::id)
            .filter(id -> zone.positionOf(id) < 0 && !wasRetired(id));
    List<String> withheld = Stream.concat(settled.stream().filter(this::isHeld), leaving).toList();
    return new RunRecords(true, records, List.of(), List.of(), restored, withheld);
  }

  /** Returns the records, or the lack of one, of those ids that need no longer be withheld. */
  List<RunId> describeReleased(Zone zone, Collection<String> withheld) {
    return withheld.stream()
        .filter(id -> isSettled(id, zone) && !isRemovalUnsettled(id, zone) && !isHeld(id))
        .map(id -> recordOf(id, zone))
        .toList();
  }

  /** An agent is not told that it is ready or retired while its record is a pending write. */
  boolean isHeld(String source) {
    return replica.catalog().pending().hasWitnesses() && isPending.test(Edit.ofSource(source));
  }

  /**
   * Returns false while a source's record is in a roster that may yet be postponed. Relays are not
   * told of such a record, since it would make its agent ready.
   */
  private boolean isSettled(String source, Zone zone) {
    // Such a server is on its relay's roster already, and would be ready before its record counts.
    Seat seat = amendmentOf(zone.number()).joined().get(source);
    if (seat != null && !seat.replacesRecordIn(zone)) {
      return false;
    }
    Zone settled = settledVersionOf(zone);
    int position = zone.positionOf(source);
    int inSettled = settled.positionOf(source);
    return position < 0
        || (inSettled >= 0 && settled.member(inSettled).equals(zone.member(position)));
  }

  /**
   * Answers go on without a removal that is not settled. Until it is, the relay must repeat the
   * goodbye, so that the zone can be amended, and must give the agent no receipt.
   */
  private boolean isRemovalUnsettled(String source, Zone zone) {
    return zone.positionOf(source) < 0 && settledVersionOf(zone).positionOf(source) >= 0;
  }

  private Zone settledVersionOf(Zone zone) {
    return requireNonNull(replica.catalog().rosters().settledAt(Long.MAX_VALUE)).versionOf(zone);
  }

  /** A zone is told nothing of another zone's records. */
  private RunId recordOf(String source, Zone zone) {
    return zone.positionOf(source) >= 0 ? runs().of(source) : RunId.anyOf(source);
  }

  /** Returns whether the catalog would make a record for a run that is not leaving. */
  boolean wouldRecord(Zone zone, RunClaim claim, TimeFix now) {
    return claim.number() != RunId.UNKNOWN
        && RosterLimits.fitsAHello(claim.member())
        && judge(replica.catalog().rosters().amended(zone), claim, now) == RunState.RECORDED;
  }

  private boolean isNews(Zone zone, RunClaim claim, TimeFix now) {
    boolean isUnanswered =
        claim.leaving()
            ? !runs().hasHonoured(zone.name(), claim)
            : !runs().isRecorded(zone.name(), claim)
                && judge(zone, claim, now) == RunState.RECORDED;
    return isUnanswered
        && claim.number() != RunId.UNKNOWN
        && RosterLimits.fitsAHello(claim.member());
  }

  /** Judges a claim as the catalog will, and also by the room that its zone has. */
  private RunState judge(Zone zone, RunClaim claim, TimeFix now) {
    RunState state = runs().judge(zone.name(), claim, soundUntilUs(now));
    boolean isFull =
        limits.isFull(zone)
            || (zone.size() >= Zone.MAX_SOURCES && zone.positionOf(claim.member().id()) < 0);
    return state == RunState.RECORDED
            && isFull
            && !replica.catalog().fleet().describes(claim.member())
        ? RunState.ZONE_FULL
        : state;
  }

  private long soundUntilUs(TimeFix now) {
    return replica
        .catalog()
        .settings()
        .timetable()
        .beatAfter(now.time().latestUs() + CatalogTimes.ROSTER_NOTICE_US);
  }

  private Command asOwnerOf(Zone zone, Command command) {
    return AsOwner.ofZones(List.of(zone), command, replica.catalog());
  }

  static <T, C extends Command> List<C> inBatches(List<T> items, Function<List<T>, C> command) {
    List<C> commands = new ArrayList<>();
    for (int from = 0; from < items.size(); from += MEMBERS_PER_COMMAND) {
      int to = Math.min(items.size(), from + MEMBERS_PER_COMMAND);
      commands.add(command.apply(List.copyOf(items.subList(from, to))));
    }
    return commands;
  }

  private RecordedRuns runs() {
    return replica.catalog().fleet().runs();
  }
}
