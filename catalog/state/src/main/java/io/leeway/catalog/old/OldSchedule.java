package io.leeway.catalog.old;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The beats from which an old catalog's rosters were to count. Maintenance counted from the latest
 * of them, if that was later than its own command's beat.
 */
final class OldSchedule {
  private static final int MAX_PROPOSALS = 8;

  /**
   * One version of the roster.
   *
   * @param firstEndUs when the first of its sources was to leave maintenance
   */
  record Version(long revision, long startUs, long firstEndUs) {
    private Version from(long otherStartUs) {
      return new Version(revision, otherStartUs, firstEndUs);
    }
  }

  /** Oldest first. Versions before 6 had none. */
  private final Deque<Version> proposals = new ArrayDeque<>();

  private Version settled = new Version(0, Long.MIN_VALUE, Long.MAX_VALUE);

  long latestStartUs() {
    return proposals.isEmpty() ? settled.startUs : proposals.getLast().startUs;
  }

  /** Takes one of a snapshot's versions, which must come in order. */
  void restore(Version version, boolean isSettled) {
    if (isSettled) {
      settled = version;
    } else {
      proposals.add(version);
    }
  }

  /** Takes a change of the roster, which counts no earlier than the one before it. */
  void advance(Version next, int protocolVersion) {
    Version inTurn = next.from(Math.max(next.startUs, latestStartUs()));
    if (protocolVersion >= 6) {
      propose(inTurn);
    } else {
      settled = inTurn;
    }
  }

  /** Proposes the latest roster for an earlier beat than a wrong clock gave it. */
  void reschedule(Occasion now) {
    Version latest = proposals.isEmpty() ? settled : proposals.getLast();
    propose(new Version(now.revision(), now.ownStartUs(), latest.firstEndUs));
  }

  /** Settles the proposals up to a revision, and postpones those that were seen too late. */
  void settle(long revision, long seenUs, Occasion now) {
    while (!proposals.isEmpty() && proposals.getFirst().revision <= revision) {
      Version first = proposals.removeFirst();
      boolean hadExpired = Math.max(settled.startUs, settled.firstEndUs) <= first.startUs;
      settled = seenUs < first.startUs || hadExpired ? first : first.from(now.beatAfter(seenUs));
      for (int left = proposals.size(); left > 0; left--) {
        Version later = proposals.removeFirst();
        proposals.add(later.from(Math.max(later.startUs, settled.startUs)));
      }
    }
  }

  private void propose(Version next) {
    while (!proposals.isEmpty()
        && (proposals.getLast().startUs > next.startUs
            || (proposals.getLast().startUs == next.startUs && proposals.size() > 1)
            || proposals.size() >= MAX_PROPOSALS)) {
      proposals.removeLast();
    }
    proposals.add(next);
  }
}
