package io.leeway.catalog.state;

import static io.leeway.catalog.state.ZonePlacement.NOBODY;
import static io.leeway.protocol.time.CatalogTimes.AVOIDED_BY_ALL_US;
import static io.leeway.protocol.time.CatalogTimes.DISTANCE_PER_SHARE_MS;
import static io.leeway.protocol.time.CatalogTimes.DISTANCE_TOLERANCE_MS;

import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Chooses owners and successors by one cost: the round trip from the zone to a coordinator, plus a
 * charge for the load that the coordinator has already.
 *
 * <p>A zone moves only if that lowers its cost by more than a tolerance. Each such move lowers the
 * sum of load times distance over all zones, plus the charge on the square of each coordinator's
 * load. So while distances, sizes and membership stay as they are, moves come to an end, and no
 * series of them can lead back to where it began.
 */
final class Balancer {

  private final List<Zone> zones;
  private final List<ZonePlacement> placements;
  private final List<String> eligible;

  /** Each one's place among the eligible. */
  private final Map<String, Integer> indexes = new HashMap<>();

  private final long nowUs;
  private final Loads totals;

  /** These are the owners' loads as they would be after the moves that have been planned. */
  private final Map<String, Integer> loads;

  private final Map<String, Boolean> avoidedByAll = new HashMap<>();
  private final double fairShare;

  /**
   * Works on the placements, which are by zone number.
   *
   * @param eligible the coordinators that may own zones
   */
  Balancer(
      List<Zone> zones,
      List<ZonePlacement> placements,
      Loads totals,
      List<String> eligible,
      long nowUs) {
    this.zones = zones;
    this.placements = placements;
    this.eligible = eligible;
    eligible.forEach(id -> indexes.put(id, indexes.size()));
    this.nowUs = nowUs;
    this.totals = totals;
    totals.follow(zones, placements);
    this.loads = totals.byOwner();
    this.fairShare = (double) totals.total() / Math.max(1, eligible.size());
  }

  /**
   * Moves an evicted coordinator's zones. One that any zone has lately failed to reach gets them
   * only if there is no other choice, since their own relays may not have noticed the fault yet.
   */
  void failOver(String evicted) {
    List<String> reachable = eligible.stream().filter(id -> !isAvoidedByAll(id)).toList();
    for (Zone zone : zones) {
      if (of(zone).owner().equals(evicted)) {
        List<String> choices =
            reachable.stream().filter(id -> !of(zone).avoids(id, nowUs)).toList();
        place(zone, choices.isEmpty() ? eligible : choices);
      }
    }
  }

  void placeOrphan(Zone zone) {
    place(zone, eligible);
  }

  /** Gives a zone to its successor or, if that is not among the choices, to the cheapest. */
  private void place(Zone zone, List<String> choices) {
    String successor = of(zone).successor();
    move(zone, choices.contains(successor) ? successor : cheapest(choices, id -> cost(zone, id)));
  }

  private boolean isAvoidedByAll(String coordinator) {
    return avoidedByAll.computeIfAbsent(
        coordinator,
        id ->
            placements.stream()
                .anyMatch(zone -> zone.wasUnreachableWithin(id, AVOIDED_BY_ALL_US, nowUs)));
  }

  /** Whether a planned move of the zone is worth making. From a draining owner, any is. */
  boolean isWorthMoving(Zone zone, String target) {
    String owner = of(zone).owner();
    if (!eligible.contains(target) || !eligible.contains(owner)) {
      return eligible.contains(target);
    }
    return !of(zone).avoids(target, nowUs)
        && !isAvoidedByAll(target)
        && cost(zone, target) + DISTANCE_TOLERANCE_MS < cost(zone, owner);
  }

  void move(Zone zone, String target) {
    shiftLoad(zone, target);
    of(zone).moveTo(target);
    totals.recount(zone, of(zone));
  }

  /**
   * The moves that are worth making, best first, as targets by zone number. No zone is moved, but
   * the loads are changed, so the balancer is of no further use.
   */
  Map<Integer, String> plan(List<String> targets) {
    double[] savedMs = zones.stream().mapToDouble(this::distanceToSaveMs).toArray();
    List<Zone> bestFirst = new ArrayList<>(zones);
    bestFirst.sort(
        Comparator.<Zone>comparingDouble(zone -> savedMs[zone.number()])
            .thenComparingInt(Zone::size)
            .reversed());
    Map<Integer, String> plan = new LinkedHashMap<>();
    for (Zone zone : bestFirst) {
      List<String> choices = eligible.contains(of(zone).owner()) ? targets : eligible;
      List<String> better = choices.stream().filter(id -> isWorthMoving(zone, id)).toList();
      if (!better.isEmpty()) {
        String target = cheapest(better, id -> cost(zone, id));
        shiftLoad(zone, target);
        plan.put(zone.number(), target);
      }
    }
    return plan;
  }

  /**
   * Gives each of some zones the successor that would cost least if its owner failed. One that is
   * nearly as good is kept, since a change has the relays open new links.
   */
  void chooseSuccessors(List<Zone> some) {
    double[] chargesMs =
        eligible.stream().mapToDouble(id -> chargeMs(loads.getOrDefault(id, 0))).toArray();
    Map<String, int[]> inheritedByOwner = new HashMap<>();
    for (Zone zone : some) {
      int[] inherited = inheritedByOwner.computeIfAbsent(of(zone).owner(), this::inheritedFrom);
      String successor = cheapestSuccessor(of(zone), Loads.of(zone), chargesMs, inherited);
      if (!successor.equals(of(zone).successor())) {
        of(zone).succeedWith(successor);
        totals.recount(zone, of(zone));
        inheritedByOwner.remove(of(zone).owner());
      }
    }
  }

  /** Returns the load that each of the eligible would take over from an owner. */
  private int[] inheritedFrom(String owner) {
    return eligible.stream().mapToInt(id -> totals.inherited(owner, id)).toArray();
  }

  /** Every move runs this for every zone, so it works on arrays in the order of the eligible. */
  private String cheapestSuccessor(
      ZonePlacement placed, int load, double[] chargesMs, int[] inherited) {
    int owner = indexes.getOrDefault(placed.owner(), -1);
    int successor = indexes.getOrDefault(placed.successor(), -1);
    int[] distancesMs = placed.distancesMs(indexes);
    String cheapest = NOBODY;
    double leastMs = Double.POSITIVE_INFINITY;
    for (int index = 0; index < distancesMs.length; index++) {

      double costMs =
          distancesMs[index]
              + chargesMs[index]
              + chargeMs(inherited[index] - (index == successor ? load : 0))
              - (index == successor ? DISTANCE_TOLERANCE_MS : 0);
      if (costMs < leastMs && index != owner && !placed.avoids(eligible.get(index), nowUs)) {
        cheapest = eligible.get(index);
        leastMs = costMs;
      }
    }
    return cheapest;
  }

  /** In steps of the tolerance, so that noise in the measurements does not decide the order. */
  private int distanceToSaveMs(Zone zone) {
    int nearestMs = eligible.stream().mapToInt(of(zone)::distanceMs).min().orElse(0);
    int savedMs = of(zone).distanceMs(of(zone).owner()) - nearestMs;
    return savedMs - savedMs % DISTANCE_TOLERANCE_MS;
  }

  private double cost(Zone zone, String coordinator) {
    int own = coordinator.equals(of(zone).owner()) ? Loads.of(zone) : 0;
    return of(zone).distanceMs(coordinator) + chargeMs(loads.getOrDefault(coordinator, 0) - own);
  }

  private double chargeMs(int load) {
    return (double) DISTANCE_PER_SHARE_MS * load / fairShare;
  }

  private void shiftLoad(Zone zone, String target) {
    loads.merge(of(zone).owner(), -Loads.of(zone), Integer::sum);
    loads.merge(target, Loads.of(zone), Integer::sum);
  }

  private ZonePlacement of(Zone zone) {
    return placements.get(zone.number());
  }

  private static String cheapest(List<String> coordinators, ToDoubleFunction<String> cost) {
    return coordinators.stream().min(Comparator.comparingDouble(cost)).orElse(NOBODY);
  }
}
