package io.leeway.coordinator.zone;

import io.leeway.link.OverheardRuns;
import io.leeway.model.membership.RunId;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The members of one zone whose servers a standby hears. The active relay may find them silent, but
 * they have not gone, so they are not retired for that.
 */
final class OverheardSources {
  /** For each silent member, since when the standbys have sought it and heard nothing of it. */
  private Map<String, Long> unheardSinceUs = new HashMap<>();

  /** Takes all the members that the standbys are now asked to seek. */
  void onSought(List<String> silent, long nowUs) {
    Map<String, Long> before = unheardSinceUs;
    unheardSinceUs = new HashMap<>();
    silent.forEach(id -> unheardSinceUs.put(id, before.getOrDefault(id, nowUs)));
  }

  void add(OverheardRuns ofStandby, long nowUs) {
    onHeard(
        ofStandby.runs().stream()
            .filter(run -> run.number() != RunId.UNKNOWN)
            .map(run -> run.member().id())
            .toList(),
        nowUs);
  }

  void onHeard(List<String> ids, long nowUs) {
    ids.forEach(id -> unheardSinceUs.replace(id, nowUs));
  }

  /** It may be any member that has not been sought for long enough. */
  boolean mayInclude(String id, Timetable timetable, long nowUs) {
    return nowUs - unheardSinceUs.getOrDefault(id, nowUs) <= keptForUs(timetable);
  }

  /** A standby passes on a hello once a lease, and one hello may be lost. */
  private static long keptForUs(Timetable timetable) {
    return 2 * timetable.leaseUs() + 2 * ClockTimes.LONGEST_HELLO_RETRY_US;
  }
}
