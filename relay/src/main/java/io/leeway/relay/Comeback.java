package io.leeway.relay;

import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Timetable;

/**
 * When a relay last heard an enrolled source anew: as another run, or after a silence. A retirement
 * that was decided before then may still be on its way, so the comeback stands as an application
 * for some time. It has its own date, by which the zone's owner tells whether it is the later.
 */
final class Comeback {
  private long atUs;
  private long standsUntilUs = Long.MIN_VALUE;

  /** If an earlier run asked this relay to leave, a retirement is expected, however late. */
  void note(boolean hadAskedToLeave, long nowUs, Timetable timetable) {
    long keptUs =
        hadAskedToLeave
            ? CatalogTimes.APPLICANTS_KEPT_US
            : CatalogTimes.lateRetirementUs(timetable);
    atUs = nowUs;
    standsUntilUs = Math.max(standsUntilUs, nowUs + keptUs);
  }

  boolean stands(long nowUs) {
    return nowUs < standsUntilUs;
  }

  long atUs() {
    return atUs;
  }
}
