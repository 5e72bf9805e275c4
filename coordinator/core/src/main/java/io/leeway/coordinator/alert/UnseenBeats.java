package io.leeway.coordinator.alert;

import io.leeway.coordinator.answer.Silence;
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

  /** A replay stops waiting for missing members so long before its first beat is forgotten. */
  private static final int BEATS_TO_JUDGE = 4;

  private final NavigableMap<Long, UnseenBeat> byInstant = new TreeMap<>();
  private @Nullable Silence present;
  private long presentUs;
  private long nearlyForgottenUs;

  /** Takes each evaluation before its alerts are decided. */
  void follow(@Nullable Silence latest, long instantUs, Timetable timetable) {
    present = latest;
    presentUs = instantUs;
    nearlyForgottenUs = instantUs - (BeatValues.MAX_BEATS - BEATS_TO_JUDGE) * timetable.beatUs();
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
    }
    Replayer replayer = Replayer.of(now);
    if (replayer == null) {
      // A group may borrow series only for a beat or two, as while a zone is unheard.
      if (isDue) {
        replaysAmong(beats).forEach(Replay::giveUp);
        unasked.forEach(beat -> beat.decide(series -> UnseenBeat.Outcome.LOST));
      }
      return List.of();
    } else if (!unasked.isEmpty()) {
      Replay replay = new Replay(replayer, unasked, presentUs);
      unasked.forEach(beat -> beat.replay = replay);
    }
    List<Replay> replays = replaysAmong(beats);
    replays.forEach(
        replay ->
            replay.follow(
                replayer.terms(), now.missing(), isDue || replay.fromUs() <= nearlyForgottenUs));
    return replays;
  }

  private static List<Replay> replaysAmong(Collection<UnseenBeat> beats) {
    return beats.stream().map(beat -> beat.replay).filter(Objects::nonNull).distinct().toList();
  }

  private void keepHeard(UnseenBeat beat) {
    beat.heard = List.of();
    if (present != null
        && Replayer.of(present) != null
        && present.missing().stream().allMatch(missing -> missing.count() <= Replay.MAX_QUESTIONS)
        && byInstant.values().stream().mapToInt(UnseenBeat::cells).sum() < MAX_CELLS) {
      beat.heard = present.terms().stream().map(UnseenBeat.Heard::of).toList();
    }
  }
}
