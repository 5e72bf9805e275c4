package io.leeway.coordinator.alert;

import io.leeway.model.formula.Labels;
import io.leeway.protocol.datagram.BeatValues;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What agents have told of the beats that one group's wait lacked. Beats go by their numbers. */
final class ReplayedWait {
  private final UnseenBeats shared;
  private final Labels series;
  private final long beatUs;
  private final NavigableMap<Long, UnseenBeat> awaited = new TreeMap<>();
  private final Map<Long, AlertHistory.Verdict> doubted = new TreeMap<>();

  /** Each beat after {@link #untoldBeat}, up to this one, was seen, has been told or is awaited. */
  private long notedBeat;

  private long untoldBeat;
  private long brokenBeat;
  private long lostBeat;

  /** The coordinator that recorded the wait has allowed for the beats that were lost up to this. */
  private final long judgedBeat;

  /** Vouches for no beat before the first. */
  ReplayedWait(
      UnseenBeats shared,
      Labels series,
      long beatUs,
      long firstBeat,
      long notedBeat,
      long judgedBeat) {
    this.shared = shared;
    this.series = series;
    this.beatUs = beatUs;
    this.untoldBeat = firstBeat - 1;
    this.notedBeat = notedBeat;
    this.judgedBeat = judgedBeat;
  }

  /**
   * Takes a beat that has been evaluated, perhaps again.
   *
   * @param wasWaiting whether the catalog has had the wait since before a beat
   */
  void note(long beat, AlertHistory.Verdict verdict, long firstOfWindow, LongPredicate wasWaiting) {
    long oldest = Math.max(firstOfWindow, beat - BeatValues.MAX_BEATS + 1);
    if (notedBeat + 1 < oldest) {
      lose(oldest - 1);
    }
    for (long missed = Math.max(notedBeat + 1, oldest); missed < beat; missed++) {
      await(missed, wasWaiting);
    }
    if (!verdict.isUnseen()) {
      awaited.remove(beat);
    } else if (beat > notedBeat) {
      await(beat, wasWaiting);
    }
    if (verdict.isDoubted()) {
      doubted.put(beat, verdict);
    }
    notedBeat = Math.max(notedBeat, beat);
    takeOutcomes();
    while (!awaited.isEmpty() && awaited.firstKey() < oldest) {
      lose(awaited.pollFirstEntry().getKey());
    }
    if (!doubted.isEmpty()) {
      doubted.keySet().retainAll(awaited.keySet());
    }
  }

  /**
   * Returns the replays that it awaits between two beats. The condition must hold at the second.
   *
   * @param isDue whether the alert would fire if those beats were left out
   */
  List<Replay> replaysBetween(long restarted, long present, boolean isDue) {
    if (awaited.isEmpty()) {
      return List.of();
    }
    Collection<UnseenBeat> past = awaited.subMap(Math.min(restarted, present), present).values();
    return past.isEmpty() ? List.of() : shared.replaysOf(past, isDue);
  }

  /** Returns the latest beat that was told to have broken the wait, or zero. */
  long brokenBeat() {
    return brokenBeat;
  }

  /** Returns the latest beat whose samples nobody can replay, or zero. */
  long lostBeat() {
    return lostBeat;
  }

  boolean awaitsAnyFrom(long beat) {
    return awaited.ceilingKey(beat) != null;
  }

  boolean hasHeld(long firstBeat, long lastBeat) {
    return Math.max(untoldBeat, brokenBeat) < firstBeat
        && lastBeat <= notedBeat
        && !awaitsAnyFrom(firstBeat);
  }

  private void await(long beat, LongPredicate wasWaiting) {
    if (wasWaiting.test(beat)) {
      awaited.put(beat, shared.at(beat * beatUs));
    } else {
      untoldBeat = Math.max(untoldBeat, beat);
    }
  }

  private void lose(long beat) {
    leaveOut(beat);
    lostBeat = beat > judgedBeat ? Math.max(lostBeat, beat) : lostBeat;
  }

  private void leaveOut(long beat) {
    untoldBeat = Math.max(untoldBeat, beat);
    brokenBeat = doubted.containsKey(beat) ? Math.max(brokenBeat, beat) : brokenBeat;
  }

  private void takeOutcomes() {
    awaited.replaceAll(
        (beat, unseen) ->
            outcomeOf(unseen) == UnseenBeat.Outcome.TOO_WIDE ? unseen.ofEveryMember() : unseen);
    awaited.forEach(
        (beat, unseen) -> {
          if (outcomeOf(unseen) == UnseenBeat.Outcome.BROKEN) {
            brokenBeat = Math.max(brokenBeat, beat);
          } else if (outcomeOf(unseen) == UnseenBeat.Outcome.UNSAMPLED) {
            doubted.remove(beat, AlertHistory.Verdict.DOUBTED);
            leaveOut(beat);
          } else if (outcomeOf(unseen) == UnseenBeat.Outcome.UNTOLD) {
            leaveOut(beat);
          } else if (outcomeOf(unseen) == UnseenBeat.Outcome.LOST) {
            lose(beat);
          }
        });
    awaited.values().removeIf(unseen -> unseen.outcomes != null);
  }

  private UnseenBeat.@Nullable Outcome outcomeOf(UnseenBeat beat) {
    return beat.outcomes == null ? null : beat.outcomes.apply(series);
  }
}
