package io.leeway.coordinator.admission;

import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.protocol.time.LivenessTimes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Admits new queries no faster than their cost can be measured. At each beat they may take half of
 * the headroom that is spare, at the price that the registered queries have shown. Costs are
 * counted in predicted bytes, which grow with a query's members and groups as its work does.
 */
public final class PutPacer {
  /**
   * Each token may put so many queries in a beat whatever the headroom, unless its own are shed.
   */
  private static final int PUTS_OF_EACH_TOKEN = 32;

  /** A cluster with fewer queries is not paced, since its load says little of what queries cost. */
  private static final int FEW_QUERIES = 1_000;

  /**
   * The work that no query causes is priced as so many bytes of queries, or a cluster that has none
   * could admit none.
   */
  private static final long BYTES_OF_OTHER_WORK = 10_000_000;

  /**
   * The cluster's load at one beat.
   *
   * @param share the share of its time that the busiest coordinator needed
   * @param spare the share that is left, beyond what is kept in reserve
   * @param shedOwners the tokens that have a query shed
   * @param criticalShedOwners those of them that have a critical query shed
   */
  public record Load(
      double share, double spare, Set<String> shedOwners, Set<String> criticalShedOwners) {
    static final Load NONE = new Load(0, 1, Set.of(), Set.of());
  }

  private final QueryBudget budget;
  private final Map<String, Integer> putsByOwner = new HashMap<>();

  /** The tokens that have used up this beat's allowance. */
  private final Set<String> waitingOwners = new HashSet<>();

  private Load load = Load.NONE;
  private long ceilingBytes = Long.MAX_VALUE;
  private long nextBeatAtUs;

  public PutPacer(QueryBudget budget) {
    this.budget = budget;
  }

  /** Renews the allowance, until the next beat comes at a time on the monotonic clock. */
  public void onBeat(Load measured, long untilUs) {
    load = measured;
    nextBeatAtUs = untilUs;
    putsByOwner.clear();
    waitingOwners.clear();
    long registered = budget.registeredInAll().bytes();
    double growth = load.shedOwners().isEmpty() ? load.spare() / 2 / load.share() : 0;
    ceilingBytes = (long) (registered + growth * (registered + BYTES_OF_OTHER_WORK));
  }

  /**
   * Counts a put of a new or costlier query, and returns null, or else returns its refusal.
   *
   * @param pending the puts that have been admitted here and have no outcome yet, this one included
   */
  @Nullable Outcome refusalOf(String owner, boolean isCritical, Account pending, long nowUs) {
    boolean fits =
        putsByOwner.merge(owner, 1, Integer::sum) <= PUTS_OF_EACH_TOKEN
            || budget.registeredQueries() < FEW_QUERIES
            || budget.registeredInAll().fitsWith(pending, ceilingBytes);
    if (!fits) {
      waitingOwners.add(owner);
    }
    return refusalAtAnyCost(owner, isCritical, nowUs);
  }

  /** Returns the refusal that a token's new query would meet however little it cost, or null. */
  @Nullable Outcome refusalAtAnyCost(String owner, boolean isCritical, long nowUs) {
    if (wouldBeShed(owner, isCritical)) {
      return Outcome.busy(
          "the coordinators are overloaded, and are shedding queries like this one; delete some, or add coordinators",
          LivenessTimes.OVERLOADED_RETRY_US);
    } else if (waitingOwners.contains(owner)) {
      return Outcome.busy(
          "the coordinators have little headroom, and take new queries a few at a beat",
          Math.max(0, nextBeatAtUs - nowUs));
    }
    return null;
  }

  private boolean wouldBeShed(String owner, boolean isCritical) {
    if (owner.equals(StandingQuery.QUESTION_OWNER)) {
      return !load.shedOwners().isEmpty();
    }
    return (isCritical ? load.criticalShedOwners() : load.shedOwners()).contains(owner);
  }
}
