package io.leeway.coordinator.answer;

import io.leeway.catalog.state.Episode;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether some missing member holds an open {@link Episode}. Any that is not excused does,
 * unless it has been shown to be innocent. Only a condition that one member makes hold can show
 * that, by failing while the member reports, and only for as long as it is seen to go on failing.
 */
final class EpisodeHolders {
  private static final long UNHEARD = Long.MIN_VALUE;

  /**
   * For each member that the latest failure overlooked, the first of the failures in a row at which
   * it was missing, or {@link #UNHEARD} if it was at all of them. It is null if there was none.
   */
  private @Nullable Map<String, Long> missingFromUs;

  /** The same before the latest instant, which may be evaluated again. */
  private @Nullable Map<String, Long> before;

  private long latestUs = Long.MIN_VALUE;

  /** The condition has held, so anyone may be at fault again. */
  void forgetInnocence() {
    missingFromUs = null;
    before = null;
  }

  /** Nobody stays innocent, unless a later evaluation of the instant finds that it failed. */
  void onUndecided(long instantUs, Timetable timetable) {
    advanceTo(instantUs, timetable);
    missingFromUs = null;
  }

  /**
   * Takes in a failure of the condition. Returns nothing if the episode outlasts it, and otherwise
   * the instant by which its end is dated. That is when the first of the innocent went missing,
   * since another coordinator may have heard that one at fault from then on.
   */
  OptionalLong endAfterFailure(
      Episode episode,
      MissingMembers overlooked,
      boolean eachByItself,
      long instantUs,
      Timetable timetable) {
    if (!overlooked.areAllListed()) {
      onUndecided(instantUs, timetable);
      return OptionalLong.empty();
    }
    Stream<String> suspects = overlooked.besides(episode.excused());
    if (!eachByItself || instantUs < Math.max(latestUs, episode.firedUs())) {
      return suspects.findAny().isPresent() ? OptionalLong.empty() : OptionalLong.of(instantUs);
    }
    advanceTo(instantUs, timetable);
    // The excused are counted too, since another coordinator may yet hear one of them at fault.
    Map<String, Long> fromUs = new HashMap<>();
    for (String id : overlooked.sources()) {
      fromUs.put(id, before == null ? UNHEARD : before.getOrDefault(id, instantUs));
    }
    missingFromUs = fromUs;
    long earliestUs =
        suspects.mapToLong(id -> fromUs.getOrDefault(id, UNHEARD)).reduce(instantUs, Math::min);
    boolean mayBeAtFault = earliestUs < instantUs && earliestUs <= episode.firedAgainUs();
    return earliestUs == UNHEARD || mayBeAtFault
        ? OptionalLong.empty()
        : OptionalLong.of(earliestUs);
  }

  private void advanceTo(long instantUs, Timetable timetable) {
    if (instantUs != latestUs) {
      boolean follows = timetable.beatAtOrBefore(instantUs - 1) <= latestUs && latestUs < instantUs;
      before = follows ? missingFromUs : null;
      latestUs = Math.max(latestUs, instantUs);
    }
  }
}
