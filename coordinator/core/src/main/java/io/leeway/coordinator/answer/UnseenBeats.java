package io.leeway.coordinator.answer;

import io.leeway.protocol.datagram.BeatValues;
import io.leeway.protocol.time.Timetable;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Lets the groups of series of one group of members share the beats that their waits lacked. */
final class UnseenBeats {
  /** Beyond these, what was heard at a beat is not kept, and is asked for again. */
  private static final int MAX_CELLS = 5_000;

  private final NavigableMap<Long, UnseenBeat> byInstant = new TreeMap<>();
  private @Nullable Silence present;
  private long presentUs;

  /** Takes each evaluation before its alerts are decided. */
  void follow(@Nullable Silence latest, long instantUs, Timetable timetable) {
    present = latest;
    presentUs = instantUs;
    if (!byInstant.isEmpty()) {
      byInstant.headMap(instantUs - BeatValues.MAX_BEATS * timetable.beatUs()).clear();
      UnseenBeat again = byInstant.get(instantUs);
      if (again != null && again.isUnasked()) {
        keepHeard(again);
      }
    }
  }

  /** Lets go of the evaluation, which holds its instant's partials. */
  void release() {
    present = null;
  }

  UnseenBeat at(long beatUs) {
    UnseenBeat beat = byInstant.get(beatUs);
    if (beat == null) {
      beat = new UnseenBeat(beatUs);
      byInstant.put(beatUs, beat);
      if (beatUs == presentUs) {
        keepHeard(beat);
      }
    }
    return beat;
  }

  /**
   * At a beat at which a condition holds, returns the replays that will judge some earlier ones.
   */
  List<Replay> replaysOf(Collection<UnseenBeat> beats, boolean isDue) {
    Silence now = present;
    List<UnseenBeat> unasked = beats.stream().filter(UnseenBeat::isUnasked).toList();
    if (now == null) {
      return List.of();
    } else if (!unasked.isEmpty()) {
      begin(now.replayer(), unasked);
    }
    List<Replay> replays =
        beats.stream().map(beat -> beat.replay).filter(Objects::nonNull).distinct().toList();
    replays.forEach(replay -> replay.follow(now.missing(), isDue));
    return replays;
  }

  private void begin(@Nullable Replayer replayer, List<UnseenBeat> beats) {
    if (replayer == null) {
      beats.forEach(beat -> beat.decide(series -> UnseenBeat.Outcome.UNTOLD));
    } else {
      Replay replay = new Replay(replayer, beats, presentUs);
      beats.forEach(beat -> beat.replay = replay);
    }
  }

  private void keepHeard(UnseenBeat beat) {
    beat.heard = List.of();
    if (present != null
        && present.replayer() != null
        && present.missing().stream().allMatch(missing -> missing.count() <= Replay.MAX_QUESTIONS)
        && byInstant.values().stream().mapToInt(UnseenBeat::cells).sum() < MAX_CELLS) {
      beat.heard = present.heard();
    }
  }
}
