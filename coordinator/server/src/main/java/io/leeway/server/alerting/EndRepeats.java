package io.leeway.server.alerting;

import io.leeway.catalog.state.PageEnds;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the ends that one Alertmanager has taken, and should be sent again. */
final class EndRepeats {
  /** An end is repeated until it is this old, for an Alertmanager whose clock is behind. */
  static final Duration MAX_CLOCK_LAG = Duration.ofMinutes(15);

  private static final Duration LEAST_REPEAT_INTERVAL = Mirror.RESEND_INTERVAL.multipliedBy(2);

  private final String receiver;
  private final String receiverOfRepeats;

  /** The versions of the ends whose pages it still holds, or null if it could not be read. */
  private @Nullable Set<Long> undone;

  /** When each delivered end was last repeated from here, or else first seen, by its version. */
  private Map<Long, Instant> endsSeenAt = new HashMap<>();

  EndRepeats(String receiver, String receiverOfRepeats) {
    this.receiver = receiver;
    this.receiverOfRepeats = receiverOfRepeats;
  }

  void onRead(@Nullable Set<Long> versionsUndone) {
    undone = versionsUndone;
  }

  /** Takes a test of the ends that could close a page of a region that is cut off. */
  List<PageEnds.End> due(AlertSnapshot snapshot, Predicate<PageEnds.End> mayCloseAnother) {
    Set<Long> versions = undone;
    return versions == null
        ? dueUnread(snapshot).stream().filter(mayCloseAnother.negate()).toList()
        : snapshot.ends().stream()
            .filter(end -> versions.contains(end.page().version()))
            .filter(end -> end.receivers().contains(receiver))
            .toList();
  }

  void onTaken(List<PageEnds.End> ends, Instant now) {
    for (PageEnds.End end : ends) {
      if (undone == null) {
        endsSeenAt.put(end.page().version(), now);
      } else {
        undone.remove(end.page().version());
      }
    }
  }

  /**
   * Returns the ends that may be needed again. A start that was on its way may have undone the
   * first, and its sender may have stopped since. No such start is still being sent after the
   * interval, and the catalog records that repetition, so any coordinator can make it.
   *
   * <p>Alertmanager also ignores an end until its own clock has reached it. So each is repeated,
   * with its first date, whenever its age has doubled.
   */
  private List<PageEnds.End> dueUnread(AlertSnapshot snapshot) {
    Map<Long, Instant> seenAt = new HashMap<>();
    List<PageEnds.End> due = new ArrayList<>();
    Instant now = snapshot.now();
    for (PageEnds.End end : snapshot.ends()) {
      if (end.receivers().contains(receiver)) {
        Instant at = endsSeenAt.getOrDefault(end.page().version(), now);
        seenAt.put(end.page().version(), at);
        Duration ageThen = Duration.between(snapshot.pastInstantOf(end.page().atUs()), at);
        boolean hasDoubled =
            ageThen.compareTo(MAX_CLOCK_LAG) < 0
                && !now.isBefore(at.plus(Collections.max(List.of(ageThen, LEAST_REPEAT_INTERVAL))));
        if (Mirror.isOld(at, now) && (hasDoubled || !end.receivers().contains(receiverOfRepeats))) {
          due.add(end);
        }
      }
    }
    endsSeenAt = seenAt;
    return due;
  }
}
