package io.leeway.relay;

import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.time.TokenBucket;

/** The share of its zone's budgets that one source can use, so that its neighbours keep theirs. */
final class SourceLimits {
  /** More than one instant can take, and well under the smallest zone's budget of 50 a beat. */
  private static final int ASKS_AT_ONCE = 30;

  private static final int ASKS_PER_SECOND = 10;

  /** An agent raises one alarm a second at most, but the network may deliver several together. */
  private static final int ALARMS_AT_ONCE = 5;

  private static final int ALARMS_PER_SECOND = 1;

  /** Enough for several gauges in a surge. */
  private static final int MOVES_AT_ONCE = 32;

  private static final int MOVES_PER_SECOND = 16;

  /** Enough for all the pieces of the largest report, a hundred times a second. */
  private static final int DATAGRAMS_PER_SECOND = 2_000;

  /** Those that are dropped are asked for at the next beat. */
  private static final int STREAKS_PER_SECOND = 100;

  private final TokenBucket datagrams;
  private final TokenBucket asks;
  private final TokenBucket alarms;
  private final TokenBucket moves;
  private final TokenBucket streakRequests;
  private final TokenBucket streaks;

  SourceLimits(long nowUs) {
    this.datagrams = new TokenBucket(DATAGRAMS_PER_SECOND, DATAGRAMS_PER_SECOND, nowUs);
    this.streakRequests = new TokenBucket(STREAKS_PER_SECOND, STREAKS_PER_SECOND, nowUs);
    this.streaks = new TokenBucket(STREAKS_PER_SECOND, STREAKS_PER_SECOND, nowUs);
    this.asks = new TokenBucket(ASKS_AT_ONCE, ASKS_PER_SECOND, nowUs);
    this.alarms = new TokenBucket(ALARMS_AT_ONCE, ALARMS_PER_SECOND, nowUs);
    this.moves = new TokenBucket(MOVES_AT_ONCE, MOVES_PER_SECOND, nowUs);
  }

  boolean mayBeHeard(long nowUs) {
    return datagrams.tryTake(nowUs);
  }

  boolean mayAskAgain(long nowUs) {
    return asks.tryTake(nowUs);
  }

  boolean mayAskOfThePast(long nowUs) {
    return streakRequests.tryTake(nowUs);
  }

  boolean mayTellOfThePast(long nowUs) {
    return streaks.tryTake(nowUs);
  }

  boolean mayMove(Move move, long nowUs) {
    return (move.isAlarm() ? alarms : moves).tryTake(nowUs);
  }
}
