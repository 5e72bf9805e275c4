package io.leeway.coordinator.admission;

import static java.util.stream.Collectors.groupingBy;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Query;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Limits the {@linkplain WorkMeter steps} that queries take of the coordinator's thread at each
 * beat. A query's steps are those that its {@link Cost} predicts, and those that were measured when
 * it was lately evaluated. An ordinary query takes so few that it is never suspended. The rest draw
 * on their token's share.
 */
public final class TimeBudget {
  private static final long ORDINARY_STEPS = 300;

  /** A token's share has room for 10,000 queries of so many steps, and they are served first. */
  private static final long MODEST_STEPS = 2_300;

  private static final long STEPS_PER_QUERY = 1_000_000;

  /** A token's 10,000 queries of series take up to 16 million while their servers warm up. */
  private static final long STEPS_PER_TOKEN = 20_000_000;

  /** Nothing else can run during an evaluation, so its steps beyond this count four times. */
  private static final long LONG_STEPS = 30_000;

  private static final long SURCHARGE = 3;

  /** A firing group is remembered and sent on, so a token may have only about 30,000 of them. */
  private static final long STEPS_PER_FIRING_GROUP = 600;

  /** An ordinary alert must not become suspendable at the moment when it fires. */
  private static final int ORDINARY_FIRING_GROUPS = 5;

  /** Tokens that use less than this are not told apart when queries are put in order. */
  private static final long LIGHT_STEPS = 1_000_000;

  /**
   * A measurement loses an eighth at each evaluation, unless the new one is higher. A query that
   * has just been resumed has no series yet, and must not be taken for cheap.
   */
  private static final int DECAY = 8;

  /** In every 32 beats, which is about a minute, each token has one suspended query tried again. */
  private static final int BEATS_PER_RETRY = 32;

  private final TimeShares shares =
      new TimeShares(chargeFor(MODEST_STEPS), chargeFor(STEPS_PER_QUERY), STEPS_PER_TOKEN);
  private final Map<String, Long> predicted = new HashMap<>();

  /** Of one evaluation. */
  private final Map<String, Long> measured = new HashMap<>();

  /** Of the queries that had more firing groups than the ordinary. */
  private final Map<String, Long> extraFiringGroups = new HashMap<>();

  /**
   * Once a token has spent its share, its queries may take no more than they lately did, or than is
   * modest.
   */
  public WorkMeter meterFor(StandingQuery standing) {
    long forOne = STEPS_PER_QUERY / instantsOf(standing.query());
    long steps = stepsMeasured(standing.id());
    if (steps > forOne) {
      return new WorkMeter(0);
    }
    boolean hasRoom = shares.hasRoomFor(standing.owner(), 0);
    return new WorkMeter(hasRoom ? forOne : Math.max(steps, MODEST_STEPS));
  }

  /** Takes in the steps of an evaluation, whether it was completed or cut off. */
  public void record(StandingQuery standing, WorkMeter meter) {
    long before = stepsMeasured(standing.id());
    long steps = Math.max(meter.steps(), meter.hasOverrun() ? before : before - before / DECAY);
    if (steps != before) {
      measured.put(standing.id(), steps);
      shares.update(standing, chargeOf(standing));
    }
  }

  /** Takes in how many of an alert's groups fire, which counts against its token alone. */
  public void recordFiring(StandingQuery standing, long groups) {
    long extra = Math.max(0, groups - ORDINARY_FIRING_GROUPS);
    if (extra != extraFiringGroups.getOrDefault(standing.id(), 0L)) {
      extraFiringGroups.put(standing.id(), extra);
      shares.update(standing, chargeOf(standing));
    }
  }

  /** What has been measured of one query, for the budget of another thread. */
  public record Measurement(long steps, long extraFiringGroups) {
    public static final Measurement NONE = new Measurement(0, 0);

    /** Returns whether it differs from another by more than a measurement loses in one beat. */
    public boolean isFarFrom(Measurement other) {
      return Math.abs(steps - other.steps) > Math.max(ORDINARY_STEPS, other.steps / DECAY)
          || extraFiringGroups != other.extraFiringGroups;
    }
  }

  public Measurement measurementOf(String id) {
    return new Measurement(stepsMeasured(id), extraFiringGroups.getOrDefault(id, 0L));
  }

  /** Takes in what the thread that evaluates a query has measured. */
  public void adopt(StandingQuery standing, Measurement measurement) {
    measured.put(standing.id(), measurement.steps());
    extraFiringGroups.put(standing.id(), measurement.extraFiringGroups());
    shares.update(standing, chargeOf(standing));
  }

  /** About what it takes to evaluate a query once. It is zero until that has been tried. */
  public long stepsMeasured(String id) {
    return measured.getOrDefault(id, 0L);
  }

  /** Whether an evaluation of it holds the thread for more than a few milliseconds. */
  public boolean isLong(String id) {
    return stepsMeasured(id) > LONG_STEPS;
  }

  /**
   * Queries of a lower rank are answered first, so that a token's load delays only itself and
   * busier tokens. The rank rises with each doubling of the load, and long queries come last, but
   * for questions.
   */
  public int rankOf(StandingQuery standing) {
    if (standing.isQuestion()) {
      return Long.SIZE + 1;
    }
    long load = shares.servedOf(standing.owner()) / LIGHT_STEPS;
    return isLong(standing.id()) ? Long.SIZE : Long.SIZE - Long.numberOfLeadingZeros(load);
  }

  /** Forgets the measurements of the suspended queries whose turn it is to be tried again. */
  public void onBeatClosed(long beatNumber) {
    if (beatNumber % BEATS_PER_RETRY != 0) {
      return;
    }
    Map<String, List<StandingQuery>> byOwner =
        shares.suspendedOldestFirst().stream()
            .filter(standing -> measured.containsKey(standing.id()))
            .collect(groupingBy(StandingQuery::owner));
    for (List<StandingQuery> waiting : byOwner.values()) {
      StandingQuery next = waiting.get(Math.floorMod(beatNumber / BEATS_PER_RETRY, waiting.size()));
      forget(next);
    }
  }

  /** Forgets the measurements of a query that is no longer answered here. */
  public void forget(StandingQuery standing) {
    measured.remove(standing.id());
    extraFiringGroups.remove(standing.id());
    shares.update(standing, chargeOf(standing));
  }

  List<BudgetUse> budgets() {
    return shares.budgets("evaluation_steps");
  }

  boolean hasRoomForAnyQuery() {
    return shares.hasRoomFor("", chargeFor(STEPS_PER_QUERY));
  }

  boolean serves(String id) {
    return shares.serves(id);
  }

  /** Serves a query that is new or revised only if it fits. */
  void put(StandingQuery standing, Cost cost) {
    predicted.put(standing.id(), cost.steps());
    shares.put(standing, chargeOf(standing));
  }

  void reprice(StandingQuery standing, Cost cost) {
    predicted.put(standing.id(), cost.steps());
    shares.update(standing, chargeOf(standing));
  }

  void remove(String id) {
    predicted.remove(id);
    measured.remove(id);
    extraFiringGroups.remove(id);
    shares.remove(id);
  }

  Set<String> suspended() {
    return shares.suspended();
  }

  /** Decides afresh, and returns the ids of the queries that it suspends or resumes. */
  Set<String> review() {
    return shares.review();
  }

  static boolean isTooCostly(Query query, Cost cost) {
    return cost.steps() * instantsOf(query) > STEPS_PER_QUERY;
  }

  private long chargeOf(StandingQuery standing) {
    long once = predicted.getOrDefault(standing.id(), 0L) + stepsMeasured(standing.id());
    return chargeFor(once * instantsOf(standing.query()))
        + STEPS_PER_FIRING_GROUP * extraFiringGroups.getOrDefault(standing.id(), 0L);
  }

  private static long chargeFor(long steps) {
    return Math.max(0, steps - ORDINARY_STEPS) + SURCHARGE * Math.max(0, steps - LONG_STEPS);
  }

  private static int instantsOf(Query query) {
    return Timetable.DEFAULT.partsNoLongerThan(query.everyUs());
  }
}
