package io.leeway.coordinator.admission;

import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Admits new queries only in the time that the answers leave. Putting a query takes every
 * coordinator about twenty times as long as answering it at a beat, so a burst that would fit once
 * it stands can overload the cluster while it arrives. See journal/pacing-by-time.md.
 */
public final class PutPacer {
  /** Each token may put so many queries whatever the time, unless its own are shed. */
  private static final int PUTS_IN_A_BURST = 32;

  /** A token regains so many of those at each beat. */
  private static final int PUTS_AT_EACH_BEAT = 4;

  /** Every coordinator applies every put, so more coordinators than this share those two out. */
  private static final int FEW_COORDINATORS = 4;

  /** A cluster with fewer queries is not paced, since a new one is slow until it is compiled. */
  private static final int FEW_QUERIES = 1_000;

  /** A put searches the whole fleet, so in a larger one than this fewer queries go unpaced. */
  private static final long FEW_SERVERS = 60_000;

  /** But any cluster is paced for so many beats after it has had to shed. */
  private static final int BEATS_OF_CAUTION = 60;

  /** For so many beats after shedding, the headroom still leaves out the queries that resume. */
  private static final int BEATS_TO_RESUME = 2;

  /** Tells whether the coordinators have time for more work. */
  public interface Time {
    /** Returns zero if there is time now for so many puts, and otherwise how long to wait. */
    long waitUsFor(int puts);
  }

  private final QueryBudget budget;

  /** How much of its burst each token has used. */
  private final Map<String, Integer> usedByOwner = new HashMap<>();

  private Time time = puts -> 0;
  private Set<String> shedOwners = Set.of();
  private Set<String> criticalShedOwners = Set.of();
  private int putsInFlight;
  private int cautiousBeats;
  private int coordinators = 1;
  private boolean isFleetLarge;
  private int burst = PUTS_IN_A_BURST;
  private int regained = PUTS_AT_EACH_BEAT;
  private long unpacedQueries = FEW_QUERIES;

  public PutPacer(QueryBudget budget) {
    this.budget = budget;
  }

  public void setTime(Time time) {
    this.time = time;
  }

  /** Takes the size of the cluster. */
  public void setSize(int coordinators, int servers) {
    isFleetLarge = servers > 2 * FEW_SERVERS;
    this.coordinators = coordinators;
    int sharers = Math.max(FEW_COORDINATORS, coordinators);
    burst = Math.max(1, PUTS_IN_A_BURST * FEW_COORDINATORS / sharers);
    regained = Math.max(1, PUTS_AT_EACH_BEAT * FEW_COORDINATORS / sharers);
    unpacedQueries = FEW_QUERIES * FEW_SERVERS / Math.max(FEW_SERVERS, servers);
  }

  /** Takes the tokens that have a query shed at a beat, and those that have a critical one shed. */
  public void onBeat(Set<String> shedOwners, Set<String> criticalShedOwners) {
    this.shedOwners = shedOwners;
    this.criticalShedOwners = criticalShedOwners;
    cautiousBeats = shedOwners.isEmpty() ? Math.max(0, cautiousBeats - 1) : BEATS_OF_CAUTION;
    usedByOwner.replaceAll((owner, used) -> used - regained);
    // A token whose puts have piled up must not have saved a burst for them.
    shedOwners.forEach(owner -> usedByOwner.merge(owner, burst - regained, Math::max));
    usedByOwner.values().removeIf(used -> used <= 0);
  }

  /** Returns the refusal that a token's new or costlier query meets now, or null. */
  @Nullable Outcome refusalOf(String owner, boolean isCritical) {
    if (wouldBeShed(owner, isCritical)) {
      return Outcome.busy(
          "the coordinators are overloaded, and are shedding queries like this one; delete some, or add coordinators",
          LivenessTimes.OVERLOADED_RETRY_US);
    }
    // Where each put is dear, so are those that may be on their way from any coordinator.
    long queries = budget.registeredQueries() + (isFleetLarge ? putsInFlight * coordinators : 0);
    if ((queries < unpacedQueries && cautiousBeats == 0)
        || usedByOwner.getOrDefault(owner, 0) < burst) {
      return null;
    }
    boolean isResuming =
        shedOwners.isEmpty() && cautiousBeats >= BEATS_OF_CAUTION - BEATS_TO_RESUME;
    long waitUs = isResuming ? Timetable.DEFAULT.beatUs() : time.waitUsFor(putsInFlight + 1);
    return waitUs == 0
        ? null
        : Outcome.busy(
            "the coordinators have little headroom, and take new queries a few at a beat", waitUs);
  }

  /** Counts a put that was not refused, and returns what must be run once it has an outcome. */
  Runnable onAdmitted(String owner) {
    usedByOwner.merge(owner, 1, (used, one) -> Math.min(burst, used + one));
    putsInFlight++;
    return () -> putsInFlight--;
  }

  private boolean wouldBeShed(String owner, boolean isCritical) {
    if (owner.equals(StandingQuery.QUESTION_OWNER)) {
      return !shedOwners.isEmpty();
    }
    return (isCritical ? criticalShedOwners : shedOwners).contains(owner);
  }
}
