package io.leeway.simulation.trial;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Term;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.invariant.Violation;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.List;
import java.util.function.Predicate;

/**
 * Within 5 s of a cut, each side that has a coordinator answers the queries of its own sites as
 * well as before. Within 10 s of healing, the cluster has recovered. Long leases and links get
 * longer.
 */
final class UsableRegion {
  private static final long USABLE_WITHIN_US = 5_000_000;
  private static final long NORMAL_WITHIN_US = 10_000_000;
  private static final int BEATS_TO_PROVE_IT = 3;

  /**
   * A trial's regions are not nearer to their own coordinators than to others, so their relays may
   * have to try each that is beyond the cut, after the owner and the successor.
   */
  private static final long EACH_TRY_US = LivenessTimes.UNMEASURED.relaySuspectsAfterUs();

  /** A relay dials a coordinator, and then a session begins and its plans are made. */
  private static final int ROUND_TRIPS = 10;

  private final TrialContext context;
  private final Fleet fleet;
  private final Recovery recovery;

  UsableRegion(TrialContext context, Fleet fleet, Recovery recovery) {
    this.context = context;
    this.fleet = fleet;
    this.recovery = recovery;
  }

  /** Takes a cluster that has recovered. */
  void check(RegionCuts cuts, SeededRandom random) {
    context.timeline().runUntil(context.nowUs() + random.between(0, context.timetable().beatUs()));
    RegionCuts.Region region = cuts.drawRegion();
    context.trace().note("a region is cut off");
    Runnable heal = cuts.cutOff(region);
    recovery.setCatalogCut(true);
    int inside = region.hosts().size();
    int beyond = Math.max(inside, context.world().coordinators().size() - inside);
    long beatUs = runFor(USABLE_WITHIN_US + EACH_TRY_US * Math.max(0, beyond - 2));
    for (int beat = 0; beat < BEATS_TO_PROVE_IT; beat++) {
      checkSide(region::test, region.zones()::contains, beatUs);
      checkSide(host -> !region.test(host), zone -> !region.zones().contains(zone), beatUs);
      beatUs = context.timetable().beatAfter(beatUs);
      context.timeline().runUntil(beatUs + recovery.lookAfterUs());
    }
    context.trace().note("the cut heals");
    heal.run();
    recovery.setCatalogCut(false);
    recovery
        .complaints(runFor(NORMAL_WITHIN_US))
        .findFirst()
        .ifPresent(
            complaint -> {
              throw new Violation(this, "the cut has healed, yet " + complaint);
            });
  }

  /** Lets time pass, and returns the last beat whose answers are due. */
  private long runFor(long usualUs) {
    long scaledUs = usualUs * context.timetable().beatUs() / Timetable.DEFAULT.beatUs();
    context
        .timeline()
        .runUntil(context.nowUs() + scaledUs + ROUND_TRIPS * context.scale().longestRoundTripUs());
    return context.timetable().beatAtOrBefore(context.nowUs() - recovery.lookAfterUs());
  }

  private void checkSide(Predicate<CoordinatorHost> isHere, Predicate<String> zones, long beatUs) {
    List<CoordinatorHost> hosts = context.world().coordinators().stream().filter(isHere).toList();
    for (StandingQuery query : context.catalog().queries().values()) {
      List<String> sites = fleet.zones().stream().filter(zone -> maySelect(query, zone)).toList();
      if (!sites.isEmpty()
          && sites.stream()
              .allMatch(zones.and(zone -> context.world().relaysOf(zone).size() > 1))) {
        hosts.stream()
            .filter(host -> recovery.mustAnswer(host, query))
            .filter(host -> !recovery.isGood(host.coordinatorApi().latest(query), query, beatUs))
            .findFirst()
            .ifPresent(
                host -> {
                  throw new Violation(
                      this,
                      "%s is with all the sites of %s, yet answers %s"
                          .formatted(host, query.query(), host.coordinatorApi().latest(query)));
                });
      }
    }
  }

  private static boolean maySelect(StandingQuery query, String site) {
    return query.query().expression().terms().stream()
        .map(Term::selector)
        .anyMatch(
            selector ->
                selector.matchers().stream()
                    .allMatch(test -> !test.label().equals("site") || test.accepts(site)));
  }
}
