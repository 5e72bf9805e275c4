package io.leeway.coordinator.answer;

import io.leeway.catalog.state.Episode;
import io.leeway.protocol.time.Timetable;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether some missing member holds an open {@link Episode}. Any that is not excused does,
 * unless it has been shown to be innocent. Only a condition that one member makes hold can show
 * that, by failing while the member reports, and only for as long as it is seen to go on failing.
 */
final class EpisodeHolders {
  /** Those that have been missing at each of the latest failures in a row, or null if none was. */
  private @Nullable Set<String> unheard;

  /** The same before the latest instant, which may be evaluated again. */
  private @Nullable Set<String> unheardBefore;

  private long latestUs = Long.MIN_VALUE;

  /** The condition has held, so anyone may be at fault again. */
  void forgetInnocence() {
    unheard = null;
    unheardBefore = null;
  }

  /** Nobody stays innocent, unless a later evaluation of the instant finds that it failed. */
  void onUndecided(long instantUs, Timetable timetable) {
    advanceTo(instantUs, timetable);
    unheard = null;
  }

  /** Takes in a failure of the condition, and returns whether the episode outlasts it. */
  boolean remainAfterFailure(
      Episode episode,
      MissingMembers overlooked,
      boolean eachByItself,
      long instantUs,
      Timetable timetable) {
    if (!overlooked.areAllListed()) {
      onUndecided(instantUs, timetable);
      return true;
    }
    Set<String> holders = overlooked.besides(episode.excused()).collect(Collectors.toSet());
    if (eachByItself && instantUs >= Math.max(latestUs, episode.firedUs())) {
      advanceTo(instantUs, timetable);
      if (unheardBefore != null) {
        holders.retainAll(unheardBefore);
      }
      unheard = holders;
    }
    return !holders.isEmpty();
  }

  private void advanceTo(long instantUs, Timetable timetable) {
    if (instantUs != latestUs) {
      boolean follows = timetable.beatAtOrBefore(instantUs - 1) <= latestUs && latestUs < instantUs;
      unheardBefore = follows ? unheard : null;
      latestUs = Math.max(latestUs, instantUs);
    }
  }
}
