package io.leeway.simulation.trial;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Acknowledge;
import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Edit;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.LogEntry;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.catalog.state.TimeChange;
import io.leeway.coordinator.membership.NeededZones;
import io.leeway.link.Requirement;
import io.leeway.link.RequirementAsked;
import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.Clock;
import io.leeway.relay.RequiredRevision;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches every interleaving of a write and one other change, with a coordinator that lags and
 * relays that are told, recorded and restarted. Once the write may be acknowledged, no copy that
 * lacks it may pass the witnesses of a query that it changes.
 *
 * <p>The catalog, the relays' required revisions and the zones that a query needs are the product's
 * own. The coordinators' messages are not: each may arrive at any time, or never.
 */
public final class AcknowledgementSearch implements Runnable {
  private static final long NOW_US = World.START_US;
  private static final String LAGGARD = "c2";
  private static final int MOST_RECORDS = Integer.getInteger("search.records", 2);
  private static final int MOST_RESTARTS = Integer.getInteger("search.restarts", 1);
  private static final List<String> RELAYS = List.of("a1", "a2", "a3", "b1", "b2", "c1", "c2");

  /** Telling one of these would be just like telling its partner. */
  private static final Set<String> ALIKE = Set.of("b2", "c2");

  private static final List<Command> WRITES =
      List.of(
          put("a", "sum(load{site='a'}) within 0.5"),
          put("all", "sum(load) within 0.5"),
          new Command.DeleteQuery("a"),
          new Command.Retire(List.of("in-a")),
          new Command.Retire(List.of("in-b")),
          new FleetChange.StartMaintenance("w", List.of("in-a"), null, 600_000_000, ""),
          join("b", "a"),
          join("c", "a"),
          new FleetChange.Expect(List.of(server("awaited", "a"))),
          new Command.DeclareMetric(new Metric("load", "", 0, 50, 1)));

  private static final List<List<Command>> OTHER_CHANGES =
      List.of(
          List.of(),
          List.of(relays("a", "a2", "a3")),
          List.of(new Command.ForgetRelay("a", "a1")),
          List.of(pin("b", "a", "b")),
          List.of(pin("b", "elsewhere")),
          List.of(new Command.Enrol("c", List.of()), pin("c", "a"), relays("c", "c1", "c2")),
          List.of(put("a", "sum(load{site='b'}) within 1")),
          List.of(new Command.Forget(LAGGARD)));

  /** The log up to some entry. Logs that begin alike share those entries. */
  private static final class Log {
    final @Nullable Log parent;
    final Catalog catalog;
    final byte[] snapshot;
    final String last;
    final Map<Command, Log> next = new HashMap<>();
    final Map<Log, List<StandingQuery>> outdated = new HashMap<>();
    final Map<String, Map<BitSet, Boolean>> passes = new HashMap<>();

    Log(@Nullable Log parent, List<Command> commands) {
      CatalogReplica replica =
          new CatalogReplica(UNUSED, Clock.SYSTEM, new SplittableRandom(1), UNUSED);
      if (parent != null) {
        replica.onSnapshot(1, parent.snapshot);
      }
      replica.onEntry(2, LogEntry.encode(NOW_US, commands));
      this.parent = parent;
      this.catalog = replica.catalog();
      this.snapshot = catalog.toSnapshot();
      this.last = parent == null ? "" : commands.toString();
    }

    Log then(Command command) {
      return next.computeIfAbsent(command, first -> new Log(this, List.of(command)));
    }

    long revision() {
      return catalog.revision();
    }

    @Override
    public String toString() {
      return parent == null ? "" : parent + "\n  " + revision() + " " + last;
    }
  }

  /**
   * What a relay has been sent since it started. Only its latest write matters.
   *
   * @param current a revision that was current when it started
   */
  private record Relay(long current, boolean hasCurrent, long told) {
    long required() {
      RequiredRevision required = new RequiredRevision();
      required.raise(new Requirement(1, 0, told, false));
      if (hasCurrent) {
        required.raise(new Requirement(1, 0, current, true));
      }
      return required.replyTo(new RequirementAsked(1, 0, 1)).revision();
    }
  }

  /**
   * The whole cluster. The coordinator that writes has read all the log.
   *
   * @param written the log just after the write, if it has been made
   * @param made how many of the script's commands are in the log
   */
  private record State(
      Log head,
      Log lagging,
      @Nullable Log written,
      int made,
      List<Relay> relays,
      int records,
      int restarts) {}

  private static final class Unused implements CatalogLog, CatalogReplica.Observer {
    @Override
    public void append(byte[] entry) {}

    @Override
    public void confirm(long token) {}

    @Override
    public void compact(long index, byte[] snapshot) {}

    @Override
    public void onApplied(Command command) {}

    @Override
    public void onReplaced() {}
  }

  private static final Unused UNUSED = new Unused();

  private long states;
  private long acknowledgedThroughWitnesses;

  @Override
  public void run() {
    for (Command write : WRITES) {
      for (List<Command> other : OTHER_CHANGES) {
        search(Stream.concat(other.stream(), Stream.of(write)).toList(), write);
        if (other.size() == 1) {
          search(List.of(write, other.get(0)), write);
        }
      }
    }
  }

  long states() {
    return states;
  }

  /** Returns in how many states the write was acknowledged, though a copy lacked it. */
  long acknowledgedThroughWitnesses() {
    return acknowledgedThroughWitnesses;
  }

  private void search(List<Command> script, Command write) {
    Log start = start();
    Log whole = script.stream().reduce(start, Log::then, (one, other) -> other);
    if (write instanceof FleetChange.RecordRuns && whole.catalog.rosters().member("new") == null) {
      return;
    }
    Relay fresh = new Relay(start.revision(), true, 0);
    State first = new State(start, start, null, 0, RELAYS.stream().map(id -> fresh).toList(), 0, 0);
    Set<State> seen = new HashSet<>(Set.of(first));
    for (Deque<State> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
      State state = open.remove();
      check(state, write);
      successors(state, script, write).stream().filter(seen::add).forEach(open::add);
    }
    states += seen.size();
  }

  private static List<State> successors(State now, List<Command> script, Command write) {
    List<State> next = new ArrayList<>();
    Log head = now.head();
    if (now.made() < script.size()) {
      Command command = script.get(now.made());
      Log written = command.equals(write) ? head.then(command) : now.written();
      next.add(
          new State(
              head.then(command),
              now.lagging(),
              written,
              now.made() + 1,
              now.relays(),
              now.records(),
              now.restarts()));
    }
    if (!head.catalog.rosters().isSettledUpTo(head.revision())) {
      next.add(
          with(
              now,
              head.then(new TimeChange.SettleRoster(head.revision(), NOW_US)),
              now.relays(),
              0,
              0));
    }
    for (Log read = head; read != now.lagging(); read = requireNonNull(read.parent)) {
      if (read.parent == now.lagging()) {
        next.add(
            new State(
                head,
                read,
                now.written(),
                now.made(),
                now.relays(),
                now.records(),
                now.restarts()));
      }
    }
    if (head.catalog.pending().earliestRevision() <= floorOf(now) && now.records() < MOST_RECORDS) {
      next.add(with(now, head.then(new Acknowledge(floorOf(now), List.of())), now.relays(), 1, 0));
    }
    for (int index = 0; index < RELAYS.size(); index++) {
      addStepsOfRelay(now, index, next);
    }
    return next;
  }

  /** A relay that is told and not recorded only refuses more, so the two are one step. */
  private static void addStepsOfRelay(State now, int index, List<State> next) {
    String id = RELAYS.get(index);
    Relay relay = now.relays().get(index);
    Catalog catalog = now.head().catalog;
    Zone zone = catalog.rosters().zoneNamed(id.substring(0, 1));
    long revision = catalog.pending().latestRevision();
    if (zone != null
        && now.records() < MOST_RECORDS
        && !ALIKE.contains(id)
        && catalog.pending().wouldHelp(zone.number(), id, revision)) {
      var required = new Acknowledge.Required(zone.number(), id, revision);
      Log recorded = now.head().then(new Acknowledge(0, List.of(required)));
      Relay told = new Relay(relay.current(), relay.hasCurrent(), revision);
      next.add(with(now, recorded, replaced(now, index, told), 1, 0));
    }
    if (!relay.hasCurrent()) {
      Relay greeted = new Relay(relay.current(), true, relay.told());
      next.add(with(now, now.head(), replaced(now, index, greeted), 0, 0));
    } else if (relay.told() > now.lagging().revision() && now.restarts() < MOST_RESTARTS) {
      Relay restarted = new Relay(now.head().revision(), false, 0);
      next.add(with(now, now.head(), replaced(now, index, restarted), 0, 1));
    }
  }

  /** Relays and copies only move on, so a state that follows an acknowledgement also shows one. */
  private void check(State now, Command write) {
    Log written = now.written();
    Catalog head = now.head().catalog;
    if (written == null
        || !head.rosters().isSettledUpTo(written.revision())
        || thingsOf(write, head).stream()
            .anyMatch(thing -> head.pending().isPending(thing, written.revision(), floorOf(now)))) {
      return;
    }
    Log copy = now.lagging();
    if (copy.catalog.placement().coordinator(LAGGARD) == null) {
      // A coordinator that knows it is forgotten asks no witness.
      return;
    }
    List<StandingQuery> outdated =
        copy.outdated.computeIfAbsent(
            written,
            first ->
                copy.catalog.queries().values().stream()
                    .filter(query -> isOutdated(query, copy, written))
                    .toList());
    acknowledgedThroughWitnesses += outdated.isEmpty() ? 0 : 1;
    for (StandingQuery query : outdated) {
      if (copy.passes
          .computeIfAbsent(query.id(), first -> new LinkedHashMap<>())
          .computeIfAbsent(
              witnessedZones(now),
              zones ->
                  new NeededZones().areAllAmong(zones, query.query().expression(), copy.catalog))) {
        throw new Violation(
            this,
            "%s is answered at %d with %s, after:%s"
                .formatted(query.id(), copy.revision(), now.relays(), now.head()));
      }
    }
  }

  private static List<String> thingsOf(Command write, Catalog catalog) {
    return write instanceof FleetChange.RecordRuns runs
        ? List.of(Edit.ofSource(runs.claims().get(0).member().id()))
        : catalog.thingsOf(write);
  }

  private static boolean isOutdated(StandingQuery query, Log copy, Log written) {
    Catalog before = requireNonNull(written.parent).catalog;
    Catalog after = written.catalog;
    if (copy.revision() < written.revision()
        && revisionIn(before, query.id()) != revisionIn(after, query.id())) {
      return true;
    }
    Roster old = before.rosters().latest();
    Roster changed = after.rosters().latest();
    return requireNonNull(copy.catalog.rosters().settledAt(Long.MAX_VALUE)).version()
            < changed.version()
        && (!old.metrics().equals(changed.metrics())
            || !TrueValue.members(query.query(), old)
                .equals(TrueValue.members(query.query(), changed)));
  }

  private static long revisionIn(Catalog catalog, String id) {
    StandingQuery query = catalog.queries().get(id);
    return query == null ? 0 : query.revision();
  }

  private static BitSet witnessedZones(State now) {
    Catalog copy = now.lagging().catalog;
    BitSet zones = new BitSet();
    for (Zone zone : copy.rosters().latest().zones()) {
      List<String> witnesses = copy.witnessesOf(zone.name());
      zones.set(
          zone.number(),
          !witnesses.isEmpty()
              && witnesses.stream()
                  .allMatch(
                      id -> now.relays().get(RELAYS.indexOf(id)).required() <= copy.revision()));
    }
    return zones;
  }

  private static long floorOf(State now) {
    return now.head()
        .catalog
        .appliedByAll(id -> (id.equals(LAGGARD) ? now.lagging() : now.head()).revision());
  }

  private static State with(State now, Log head, List<Relay> relays, int records, int restarts) {
    return new State(
        head,
        now.lagging(),
        now.written(),
        now.made(),
        relays,
        now.records() + records,
        now.restarts() + restarts);
  }

  private static List<Relay> replaced(State now, int index, Relay relay) {
    List<Relay> relays = new ArrayList<>(now.relays());
    relays.set(index, relay);
    return relays;
  }

  private static Log start() {
    return new Log(
        null,
        List.of(
            new Command.Announce("c1", "c1", "c1"),
            new Command.Announce(LAGGARD, LAGGARD, LAGGARD),
            new Command.DeclareMetric(new Metric("load", "", 0, 100, 1)),
            new Command.Enrol("a", List.of(server("in-a", "a"))),
            new Command.Enrol("b", List.of(server("in-b", "b"))),
            new TimeChange.SettleRoster(Long.MAX_VALUE, NOW_US),
            pin("a", "a"),
            pin("b", "b"),
            put("a", "sum(load{site='a'}) within 1"),
            put("all", "sum(load) within 1"),
            put("a or b", "sum(load{site=~'a|b'}) within 1"),
            relays("a", "a1", "a2"),
            relays("b", "b1", "b2")));
  }

  private static Command put(String id, String query) {
    return new Command.PutQuery(id, Query.parse(query));
  }

  private static Command pin(String zone, String... sites) {
    return new FleetChange.PinZone(zone, new Pins(new TreeMap<>(Map.of("site", List.of(sites)))));
  }

  private static Command relays(String zone, String... ids) {
    return new Command.RecordRelays(Map.of(zone, List.of(ids)));
  }

  private static Command join(String zone, String site) {
    return new FleetChange.RecordRuns(
        zone, List.of(new RunClaim(server("new", site), 1, 1, NOW_US, false)));
  }

  private static Member server(String id, String site) {
    return new Member(id, new TreeMap<>(Map.of("site", site)));
  }
}
