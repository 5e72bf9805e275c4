package io.leeway.core.coordinator;

import io.leeway.core.admission.Admission;
import io.leeway.core.admission.Quote;
import io.leeway.core.answer.Answer;
import io.leeway.core.answer.Status;
import io.leeway.core.catalog.Catalog;
import io.leeway.core.catalog.CatalogReplica;
import io.leeway.core.catalog.Command;
import io.leeway.core.catalog.Command.Drain;
import io.leeway.core.catalog.Command.PutQuery;
import io.leeway.core.catalog.Outcome;
import io.leeway.core.catalog.Placement;
import io.leeway.core.catalog.Seat;
import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.cluster.Fitness;
import io.leeway.core.cluster.Peers;
import io.leeway.core.coordinator.Overview.Colleague;
import io.leeway.core.coordinator.Overview.ZoneState;
import io.leeway.core.explain.Canvass;
import io.leeway.core.explain.Inquiries;
import io.leeway.core.link.Refresh;
import io.leeway.core.query.Query;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Zone;
import io.leeway.core.round.Attendance;
import io.leeway.core.round.Bulletin;
import io.leeway.core.round.Rounds;
import io.leeway.core.terms.LiveQuery;
import io.leeway.core.terms.TermBook;
import io.leeway.core.zone.Switchboard;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.WallClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All that clients and operators can ask of a coordinator. Use it on the coordinator's thread. */
public final class Desk {
  private static final int MAX_DEFERRED = 100;

  private final String id;
  private final WallClock wallClock;
  private final CatalogReplica replica;
  private final Admission admission;
  private final Peers peers;
  private final Fitness fitness;
  private final Switchboard switchboard;
  private final TermBook book;
  private final Bulletin bulletin;
  private final Rounds rounds;
  private final Inquiries inquiries;
  private final FreshBudget freshBudget;
  private final Deque<Runnable> whenQuiet = new ArrayDeque<>();

  Desk(
      String id,
      WallClock wallClock,
      CatalogReplica replica,
      Admission admission,
      Peers peers,
      Fitness fitness,
      Switchboard switchboard,
      TermBook book,
      Bulletin bulletin,
      Rounds rounds,
      Inquiries inquiries) {
    this.id = id;
    this.wallClock = wallClock;
    this.replica = replica;
    this.admission = admission;
    this.peers = peers;
    this.fitness = fitness;
    this.switchboard = switchboard;
    this.book = book;
    this.bulletin = bulletin;
    this.rounds = rounds;
    this.inquiries = inquiries;
    this.freshBudget = new FreshBudget(wallClock.read().monotonicUs());
  }

  public String id() {
    return id;
  }

  /**
   * As far as it has been heard of. Read it after {@link #whenCurrent} to be sure of the latest.
   */
  public Catalog catalog() {
    return replica.catalog();
  }

  /** Calls back with true once the catalog holds all that was committed before this call. */
  public void whenCurrent(Consumer<Boolean> done) {
    replica.whenCurrent(done);
  }

  /**
   * Changes the catalog, and calls back once.
   *
   * @param key the same for each retry of one write, so that it takes effect only once
   */
  public void submit(String key, Command command, Consumer<Outcome> done) {
    if (!fitness.trustsClock() || (command instanceof Drain && whenQuiet.size() >= MAX_DEFERRED)) {
      String problem = Objects.requireNonNullElse(fitness.problem(), "it is busy");
      done.accept(Outcome.failed(Outcome.Kind.UNCERTAIN, "try another coordinator: " + problem));
    } else if (command instanceof Drain) {
      whenQuiet.add(() -> replica.submit(key, command, done));
    } else if (command instanceof PutQuery put) {
      admission.submit(key, put, done);
    } else {
      replica.submit(key, command, done);
    }
  }

  /** The latest that the time may be. */
  public long nowUs() {
    return wallClock.read().time().latestUs();
  }

  /** Why clients should turn to another coordinator, or null if they need not. */
  public @Nullable String problem() {
    Seat seat = catalog().placement().seat(id);
    if (!fitness.isFit()) {
      return fitness.problem();
    } else if (seat == null || !seat.active()) {
      return "it is waiting to join the other coordinators";
    }
    return seat.draining() ? "it is draining" : null;
  }

  public Answer latest(StandingQuery query) {
    return bulletin.latest(query, nowUs());
  }

  /**
   * Has a query answered for an instant just ahead, through the audience.
   *
   * @return that instant, or nothing if there is no such query or fresh answers have cost too much
   */
  public OptionalLong refresh(String queryId) {
    TimeFix now = wallClock.read();
    LiveQuery query = book.query(queryId);
    Roster roster = rounds.rosterInFocus(now);
    if (query == null
        || !fitness.isFit()
        || !freshBudget.tryTake(query.membersIn(roster), roster, now.monotonicUs())) {
      return OptionalLong.empty();
    }
    Refresh refresh = new Refresh(rounds.freshInstantUs(now), queryId);
    peers.broadcast(refresh);
    rounds.onRefresh(refresh, now);
    return OptionalLong.of(refresh.instantUs());
  }

  /**
   * Gathers what it takes to explain a query, and calls back once: with nothing if it is busy. The
   * probes come out of the budget for fresh answers, and without them older readings are used.
   */
  public void canvass(Query query, Consumer<Optional<Canvass>> done) {
    TimeFix now = wallClock.read();
    Roster roster = rounds.rosterInFocus(now);
    inquiries.ask(
        query,
        roster,
        members -> freshBudget.tryTake(members, roster, now.monotonicUs()),
        now,
        done);
  }

  /** The catalog must have no problem with the query's expression. */
  public Quote quote(Query query, String owner) {
    return admission.quote(query, owner);
  }

  public Overview overview() {
    Placement placement = catalog().placement();
    long nowUs = nowUs();
    Map<Status, Integer> answers = new EnumMap<>(Status.class);
    for (Status status : Status.values()) {
      answers.put(status, 0);
    }
    for (StandingQuery query : catalog().queries().values()) {
      answers.merge(bulletin.latest(query, nowUs).status(), 1, Integer::sum);
    }
    List<Colleague> colleagues =
        placement.seats().stream()
            .map(
                seat ->
                    new Colleague(seat, peers.isInTouch(seat.id(), wallClock.read().monotonicUs())))
            .toList();
    Attendance attendance = rounds.attendance();
    List<ZoneState> zones = new ArrayList<>();
    for (Zone zone : attendance.roster().zones()) {
      Seat owner = placement.ownerOf(zone.number());
      zones.add(new ZoneState(zone, owner == null ? null : owner.id(), attendance.silentIn(zone)));
    }
    int growth = catalog().rosters().latest().sources() - attendance.roster().sources();
    return new Overview(
        id,
        problem(),
        Math.max(0, growth),
        answers,
        admission.use(),
        colleagues,
        zones,
        rounds.outliers().breaches(attendance.roster()));
  }

  /** Empty if there is no such query. */
  public Optional<FilterSurvey> surveyFilters(String queryId) {
    Roster roster = rounds.rosterInFocus(wallClock.read());
    return Optional.ofNullable(book.query(queryId))
        .map(query -> FilterSurvey.of(id, query, roster, switchboard.mirrors()));
  }

  /** Zones can move now without costing an answer, so the drains that were held back are made. */
  void onQuiet() {
    while (!whenQuiet.isEmpty()) {
      whenQuiet.remove().run();
    }
  }
}
