package io.leeway.server.alerting;

import io.leeway.catalog.state.PageEnds;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Schema;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Holds back the ends that could close a page of a region that is cut off. Both sides may reach one
 * Alertmanager, which knows a page only by its labels.
 */
final class HeldEnds {
  /** A region renews its page within 15 s, and two readings of Alertmanager then show that. */
  private static final Duration HOLD = Duration.ofSeconds(45);

  /** Since when each end has been held, by its version. */
  private Map<Long, Instant> heldSince = Map.of();

  /** The versions of the ends that have been in doubt since a region went out of reach. */
  private final Set<Long> doubted = new HashSet<>();

  /**
   * Tests whether an end could close a region's page. That stays so when the region is heard again,
   * since its firings have yet to be told.
   */
  Predicate<PageEnds.End> inDoubt(AlertSnapshot snapshot) {
    if (!snapshot.mayRegionPageAlone()) {
      doubted.clear();
      return end -> false;
    }
    Predicate<PageEnds.End> isOfRegion = mayBeOfARegion(snapshot);
    Set<Long> before = Set.copyOf(doubted);
    doubted.clear();
    snapshot.ends().stream()
        .filter(end -> before.contains(end.page().version()) || isOfRegion.test(end))
        .forEach(end -> doubted.add(end.page().version()));
    return end -> doubted.contains(end.page().version());
  }

  /**
   * Returns those of the due ends that may go now.
   *
   * @param isOvertaken tests whether a later page with an end's labels has been posted since
   */
  List<PageEnds.End> released(
      List<PageEnds.End> due, AlertSnapshot snapshot, Predicate<PageEnds.End> isOvertaken) {
    Predicate<PageEnds.End> isInDoubt = inDoubt(snapshot);
    Map<Long, Instant> stillHeld = new HashMap<>();
    List<PageEnds.End> released = new ArrayList<>();
    for (PageEnds.End end : due) {
      if (isInDoubt.test(end)) {
        Instant since = heldSince.getOrDefault(end.page().version(), snapshot.now());
        stillHeld.put(end.page().version(), since);
        if (Duration.between(since, snapshot.now()).abs().compareTo(HOLD) < 0
            || isOvertaken.test(end)) {
          continue;
        }
      }
      released.add(end);
    }
    heldSince = stillHeld;
    return released;
  }

  /** Tests whether an end's group may have members in a region that may be paging by itself. */
  private static Predicate<PageEnds.End> mayBeOfARegion(AlertSnapshot snapshot) {
    Map<String, Map<Labels, Result>> results = new HashMap<>();
    return end -> {
      AlertSnapshot.Entry alert = snapshot.alerts().get(end.query());
      if (alert == null) {
        return true;
      }
      Labels group = end.page().labels();
      Result result =
          results
              .computeIfAbsent(end.query(), first -> alert.results())
              .getOrDefault(group, alert.answer().result());
      MissingMembers missing = result.coverage().missing();
      String own = group.get(Schema.INSTANCE);
      boolean isOfOneServer =
          !own.isEmpty()
              && !alert.query().query().expression().replacedLabels().contains(Schema.INSTANCE);
      return result.status() == Status.UNAVAILABLE
          || (missing.count() > 0
              && missing.reason().compareTo(Reason.ZONE_SILENT) >= 0
              && (!isOfOneServer || missing.mayInclude(own)));
    };
  }
}
