package io.leeway.catalog.state;

import io.leeway.protocol.time.CatalogTimes;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Says when a token is to leave a thing alone, because its writes keep making another token's
 * stale. The pause doubles each time, so that it comes to outlast the other's round trip.
 *
 * <p>Every coordinator learns it from the log, so the token pauses at all of them at once. No
 * outcome of a command depends on it, and so it is in no snapshot.
 */
final class WriteTurns {
  private static final int MOST_DOUBLINGS = 5;
  private static final int THINGS_KEPT = 20_000;

  /** One token's writes of a thing, since any other token wrote it. */
  private static final class Turn {
    final String writer;

    /** How many of them have made another token's write stale. */
    int overtakings;

    /** The sequences of the last of them, and of the last that made another's stale. */
    long last;

    long lastCounted;
    long countedAtUs;

    Turn(String writer) {
      this.writer = writer;
    }
  }

  /** By the thing, the least recently written first. */
  private final Map<String, Turn> turns = new LinkedHashMap<>();

  void onWritten(String thing, String writer, long sequence) {
    Turn last = turns.remove(thing);
    Turn turn = last != null && last.writer.equals(writer) ? last : new Turn(writer);
    turn.last = sequence;
    turns.put(thing, turn);
    if (turns.size() > THINGS_KEPT) {
      turns.remove(turns.keySet().iterator().next());
    }
  }

  /** A pause is only for another token's write to be judged, whatever comes of that. */
  void onFailed(String thing, String writer) {
    Turn turn = turns.get(thing);
    if (turn != null && !turn.writer.equals(writer)) {
      turn.overtakings = 0;
    }
  }

  /** Each write counts once, so stale tries cannot be repeated to keep its token out. */
  void onStale(String thing, WriteKey stale, long stampUs) {
    Turn turn = turns.get(thing);
    if (turn != null && wouldCount(thing, stale)) {
      turn.overtakings++;
      turn.lastCounted = turn.last;
      turn.countedAtUs = stampUs;
    }
  }

  /**
   * Returns whether a stale write would count against another token. It does not if its client has
   * yet to see the write that last counted, since no pause could let such a try succeed.
   */
  boolean wouldCount(String thing, WriteKey stale) {
    Turn turn = turns.get(thing);
    return turn != null
        && turn.lastCounted != turn.last
        && stale.sequence() >= turn.lastCounted
        && !turn.writer.equals(stale.writer());
  }

  /** One stale try is ordinary, since a client first names the last sequence that it heard of. */
  boolean mustPause(String thing, String writer, long nowUs) {
    Turn turn = turns.get(thing);
    return turn != null
        && turn.writer.equals(writer)
        && turn.overtakings >= 2
        && Math.abs(nowUs - turn.countedAtUs)
            < CatalogTimes.FIRST_WRITE_PAUSE_US << Math.min(MOST_DOUBLINGS, turn.overtakings - 2);
  }
}
