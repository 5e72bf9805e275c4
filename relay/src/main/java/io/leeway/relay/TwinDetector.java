package io.leeway.relay;

import io.leeway.protocol.time.RunTimes;
import io.leeway.protocol.time.Timetable;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Notices that several agents have one id. An agent that has restarted cannot speak again as an
 * earlier incarnation, and one that has moved does not report again from its earlier address. If
 * either happens there are twins, and none of them counts for two leases.
 */
final class TwinDetector {
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final int REMEMBERED = 16;

  /** Clones of a running machine share an incarnation, and differ only in their addresses. */
  private record Speaker(long incarnation, InetSocketAddress address) {}

  /** When each earlier incarnation was replaced, oldest first. */
  private final Map<Long, Long> replacedIncarnations = new LinkedHashMap<>();

  /** When each earlier reporter was replaced, oldest first. */
  private final Map<Speaker, Long> replacedReporters = new LinkedHashMap<>();

  private @Nullable Speaker reporter;
  private long twinnedUntilUs = NEVER;

  private long doubtedUntilUs = NEVER;
  private long heardAtUs = Long.MAX_VALUE;

  boolean isTwinned(long nowUs) {
    return hasHeardTwins(nowUs) || nowUs < doubtedUntilUs;
  }

  boolean hasHeardTwins(long nowUs) {
    return nowUs < twinnedUntilUs;
  }

  /** What has become of earlier twins is known to the relay that has served meanwhile. */
  void onTakeover() {
    heardAtUs = Long.MAX_VALUE;
  }

  /** Forgets who has replaced whom, which another relay may since have seen undone. */
  void forgetReplaced() {
    replacedIncarnations.clear();
  }

  /** Takes it that there were twins when they were last heard, here or elsewhere. */
  void inheritDoubt(long nowUs, Timetable timetable) {
    doubtedUntilUs = nowUs + RunTimes.inheritedDoubtUs(timetable);
  }

  /** Takes note of any message of an incarnation. */
  void onHeard(long incarnation, long nowUs, Timetable timetable) {
    // A time in which no reporting twin was heard does not show that one has stopped.
    if (reporter != null
        && hasHeardTwins(heardAtUs)
        && nowUs - heardAtUs > timetable.answerLifetimeUs()) {
      inheritDoubt(nowUs, timetable);
    }
    heardAtUs = nowUs;
    if (!replacedIncarnations.isEmpty() && replacedIncarnations.containsKey(incarnation)) {
      markTwinned(nowUs, timetable);
    }
  }

  /** An incarnation that is served again is no longer an earlier one. */
  void onCurrent(long incarnation) {
    replacedIncarnations.remove(incarnation);
  }

  void onReplaced(long incarnation, long nowUs, Timetable timetable) {
    remember(replacedIncarnations, incarnation, nowUs, timetable);
  }

  /**
   * Returns whether the incarnation has changed its address. Hellos do not count here, since an
   * agent may send one to each of a relay's addresses.
   */
  boolean onReport(long incarnation, InetSocketAddress from, long nowUs, Timetable timetable) {
    Speaker speaker = new Speaker(incarnation, from);
    if (speaker.equals(reporter)) {
      return false;
    } else if (reporter != null) {
      Long replacedAtUs = replacedReporters.remove(speaker);
      // An agent may go back to an earlier address, but not so soon.
      if (replacedAtUs != null && isRecent(replacedAtUs, nowUs, timetable)) {
        markTwinned(nowUs, timetable);
      }
      remember(replacedReporters, reporter, nowUs, timetable);
    }
    boolean moved = reporter != null && reporter.incarnation() == incarnation;
    reporter = speaker;
    return moved;
  }

  /** More twins than are remembered show themselves by how quickly they replace each other. */
  private <T> void remember(Map<T, Long> replaced, T latest, long nowUs, Timetable timetable) {
    replaced.put(latest, nowUs);
    if (replaced.size() > REMEMBERED) {
      Iterator<Long> oldest = replaced.values().iterator();
      if (isRecent(oldest.next(), nowUs, timetable)) {
        markTwinned(nowUs, timetable);
      }
      oldest.remove();
    }
  }

  private static boolean isRecent(long atUs, long nowUs, Timetable timetable) {
    return nowUs - atUs < 2 * timetable.leaseUs();
  }

  void markTwinned(long nowUs, Timetable timetable) {
    twinnedUntilUs = nowUs + 2 * timetable.leaseUs();
  }
}
