package io.leeway.coordinator.evidence;

import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.evidence.Applications.Application;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.StandIns;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The applications that the zones' owners have lately received, and whether this coordinator's
 * replica of the catalog has each. Until then a query that would include its server has no
 * interval.
 */
public final class PendingApplications {
  /** A relay repeats an application once a lease, for as long as its server means to join. */
  private static final int LEASES_KEPT = 2;

  /** Each query is matched with them all, so beyond this many a zone has room for only a few. */
  private static final int MOST_IN_ALL = 1_000;

  private static final int LEAST_IN_ZONE = 3;

  /** Its expiry is on the monotonic clock, so that a wrong wall clock cannot prolong it. */
  record Pending(Member member, long appliedUs, long toldAtUs, boolean isRecorded) {}

  private record ToldCrowd(Crowd crowd, long toldAtUs) {}

  private final Map<String, Map<String, Pending>> byZone = new TreeMap<>();
  private final Map<String, ToldCrowd> crowdsByZone = new TreeMap<>();
  private long changes;

  /* A coordinator polls very often, and a whole fleet may apply at once. */
  private @Nullable Roster checkedIn;
  private long changesChecked;
  private long checkAtUs = Long.MIN_VALUE;

  /**
   * Returns those of the applications for which it has room. A later application of a server
   * replaces one that the catalog lacks, and keeps its time.
   */
  public Applications add(Applications applications, long nowUs) {
    Map<String, Pending> byId =
        byZone.computeIfAbsent(applications.zone(), first -> new LinkedHashMap<>());
    int elsewhere = byZone.values().stream().mapToInt(Map::size).sum() - byId.size();
    int room = Math.max(LEAST_IN_ZONE, Math.min(Applications.MAX_IN_ZONE, MOST_IN_ALL - elsewhere));
    if (byId.size() + applications.all().size() > room) {
      byId.values().removeIf(Pending::isRecorded);
    }
    List<Application> taken = new ArrayList<>();
    for (Application one : applications.all()) {
      Pending earlier = byId.get(one.member().id());
      if (earlier != null || byId.size() < room) {
        long appliedUs =
            earlier == null || earlier.isRecorded()
                ? one.appliedUs()
                : Math.min(one.appliedUs(), earlier.appliedUs());
        byId.put(one.member().id(), new Pending(one.member(), appliedUs, nowUs, false));
        taken.add(one);
      }
    }
    changes += taken.size();
    if (applications.crowd() != null) {
      keep(applications.zone(), applications.crowd(), nowUs);
    }
    return new Applications(applications.zone(), taken, applications.crowd());
  }

  /**
   * Adds to a zone's crowd those of some servers that it has not taken, and returns the news with
   * that crowd.
   *
   * @param taken what {@link #add} has returned
   * @param unrecordable the applicants that the catalog has no room for
   */
  public Applications addCrowd(
      Applications taken, List<Member> unrecordable, Set<String> pinned, long nowUs) {
    Set<String> told = taken.all().stream().map(one -> one.member().id()).collect(toSet());
    List<Crowd> parts =
        unrecordable.stream().filter(one -> !told.contains(one.id())).map(Crowd::of).toList();
    if (parts.isEmpty()) {
      return taken;
    }
    ToldCrowd earlier = crowdsByZone.get(taken.zone());
    Crowd crowd = earlier == null ? parts.get(0) : earlier.crowd();
    for (Crowd part : parts) {
      crowd = crowd.and(part, pinned);
    }
    keep(taken.zone(), crowd, nowUs);
    return new Applications(taken.zone(), taken.all(), crowd);
  }

  /** Notes those that the catalog has, and forgets those that are no longer repeated. */
  public void poll(Catalog catalog, TimeFix now) {
    long oldestUs = now.monotonicUs() - LEASES_KEPT * catalog.settings().timetable().leaseUs();
    if (catalog.rosters().latest() == checkedIn
        && changes == changesChecked
        && now.monotonicUs() < checkAtUs) {
      return;
    }
    byZone.forEach(
        (zone, byId) -> {
          if (byId.values().removeIf(one -> one.toldAtUs() < oldestUs)) {
            changes++;
          }
          byId.replaceAll((id, one) -> checked(one, zone, catalog));
        });
    byZone.values().removeIf(Map::isEmpty);
    if (crowdsByZone.values().removeIf(one -> one.toldAtUs() < oldestUs)) {
      changes++;
    }
    checkedIn = catalog.rosters().latest();
    changesChecked = changes;
    checkAtUs = now.monotonicUs() + ReportTimes.ROSTER_BATCH_US;
  }

  /** Grows whenever one is added, recorded or forgotten. */
  long changes() {
    return changes;
  }

  /** Returns those that were made by an instant, by their ids. */
  Map<String, Pending> madeBy(long instantUs) {
    Map<String, Pending> byId = new TreeMap<>();
    byZone.values().stream()
        .flatMap(ofZone -> ofZone.values().stream())
        .filter(one -> one.appliedUs() <= instantUs)
        .forEach(one -> byId.putIfAbsent(one.member().id(), one));
    return byId;
  }

  List<Crowd> crowds() {
    return crowdsByZone.values().stream().map(ToldCrowd::crowd).toList();
  }

  private void keep(String zone, Crowd crowd, long nowUs) {
    crowdsByZone.put(zone, new ToldCrowd(crowd, nowUs));
    changes++;
  }

  private Pending checked(Pending one, String zone, Catalog catalog) {
    if (one.isRecorded() || !isRecorded(one.member(), zone, catalog)) {
      return one;
    }
    changes++;
    return new Pending(one.member(), one.appliedUs(), one.toldAtUs(), true);
  }

  private static boolean isRecorded(Member member, String zone, Catalog catalog) {
    Member inAnnex = StandIns.inAnnex(member, zone);
    return catalog.fleet().afterEnrolment(member, zone) == null
        || inAnnex.equals(catalog.rosters().member(inAnnex.id()));
  }
}
