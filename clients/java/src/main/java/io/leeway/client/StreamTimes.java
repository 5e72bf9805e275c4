package io.leeway.client;

import java.util.OptionalLong;

/** A watch's waits for one coordinator, which follow from the round trip to it. */
record StreamTimes(long roundTripUs) {
  /** A coordinator that has not been measured is taken to be as far as any on Earth. */
  private static final long UNMEASURED_US = 400_000;

  private static final long HEARTBEAT_US = 250_000;

  /** Three heartbeats and a little, which allows for a busy machine at either end. */
  private static final long SHORTEST_WAIT_US = 3 * HEARTBEAT_US + 50_000;

  private static final int MAX_OPENING_ROUNDS = 4;

  static StreamTimes of(OptionalLong measuredUs) {
    return new StreamTimes(Math.min(UNMEASURED_US, measuredUs.orElse(UNMEASURED_US)));
  }

  /**
   * After this long without a byte, another coordinator is tried beside this one. TCP finds that a
   * heartbeat was lost when the next one arrives, and takes a round trip and a quarter to repair
   * it.
   */
  long silenceUs() {
    return Math.max(SHORTEST_WAIT_US, 2 * HEARTBEAT_US + 50_000 + roundTripUs * 5 / 4);
  }

  /**
   * How long a new stream may take to connect, which is two round trips, and again to be answered.
   * It grows after each round in which every coordinator failed, in case they are only slow.
   */
  long openingUs(int failedRounds) {
    return SHORTEST_WAIT_US * Math.min(MAX_OPENING_ROUNDS, 1 + failedRounds) + 2 * roundTripUs;
  }

  /**
   * With more uncertainty about the coordinator's clock, answers could expire here before the next
   * arrived, so the stream is opened anew. No stream can have less than a round trip.
   */
  long maxClockUncertaintyUs() {
    return Math.max(400_000, roundTripUs + 200_000);
  }
}
