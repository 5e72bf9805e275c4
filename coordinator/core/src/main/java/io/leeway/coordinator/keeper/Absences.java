package io.leeway.coordinator.keeper;

import io.leeway.protocol.time.StepTimes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Notes when each peer was out of touch. Both sides may have made steps in that time, which may
 * differ, so they compare them afterwards.
 */
final class Absences {
  /** A time that covers one peer's absence. */
  record Absence(String peer, long fromUs, long untilUs) {}

  /** By peer, the last time at which its steps were known to be arriving. */
  private final Map<String, Long> evenAtUs = new HashMap<>();

  /** By each peer whose steps have yet to be compared, when it was last out of touch. */
  private final Map<String, Long> awayAtUs = new HashMap<>();

  /** Returns the absences that have been over for long enough, each only once. */
  List<Absence> onTick(long nowUs, Set<String> inTouch) {
    inTouch.forEach(peer -> evenAtUs.putIfAbsent(peer, nowUs));
    List<Absence> over = new ArrayList<>(0);
    for (Map.Entry<String, Long> even : evenAtUs.entrySet()) {
      String peer = even.getKey();
      Long awayUs = awayAtUs.get(peer);
      if (!inTouch.contains(peer)) {
        awayAtUs.put(peer, nowUs);
      } else if (awayUs == null) {
        even.setValue(nowUs);
      } else if (Math.abs(nowUs - awayUs) > StepTimes.AROUND_A_CUT_US) {
        over.add(
            new Absence(peer, Math.min(even.getValue(), nowUs) - StepTimes.AROUND_A_CUT_US, nowUs));
        awayAtUs.remove(peer);
        even.setValue(nowUs);
      }
    }
    return over;
  }
}
